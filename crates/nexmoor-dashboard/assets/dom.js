// Builds elements. Strings only ever become text nodes, so a device or farm name cannot become markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tag, properties = {}, ...children) {
  const { style, ...rest } = properties;
  const element = Object.assign(document.createElement(tag), rest);
  Object.assign(element.style, style);
  element.append(...children.filter((child) => child !== null));
  return element;
}

const renderedKeys = new WeakMap();
const deferredFrames = new WeakMap();

/** Rebuilds `element` only if `data` changed, so that a refresh does not interrupt a click or move the focus. */
export function renderIfChanged(element, data, buildChildren) {
  const key = JSON.stringify(data);
  cancelAnimationFrame(deferredFrames.get(element));
  if (renderedKeys.get(element) === key) return;
  // A button that is replaced between its press and its release gets no click.
  if (element.querySelector("button:active")) {
    const retryRendering = () => renderIfChanged(element, data, buildChildren);
    deferredFrames.set(element, requestAnimationFrame(retryRendering));
    return;
  }
  renderedKeys.set(element, key);
  element.replaceChildren(...buildChildren().filter((child) => child !== null));
}

/** Rounds only the fraction, since a zero in place of an integer digit reads as exact. */
export function formatNumber(value, digitCount = 5) {
  const options = {
    maximumSignificantDigits: digitCount,
    maximumFractionDigits: 0,
    roundingPriority: "morePrecision",
  };
  return value === null ? "–" : value.toLocaleString("en", options);
}

export const formatName = (name) => name.replaceAll("_", " ");
export const formatFarm = (name) => (/^\d+$/.test(name) ? `Farm ${name}` : name || "No farm");
export const formatCount = (count) => count?.toLocaleString("en") ?? "unknown";
export const formatQuantity = (value, unit, digitCount = 5) =>
  formatNumber(value, digitCount) + (unit && value !== null ? `\u00a0${unit}` : "");

export function formatDuration(seconds) {
  const whole = Math.ceil(seconds);
  if (whole < 60) return `${whole} s`;
  if (whole < 3600) return `${Math.floor(whole / 60)} min ${whole % 60} s`;
  return whole < 172800 ? `${Math.round(whole / 3600)} h` : `${Math.round(whole / 86400)} days`;
}

/** Formats a Unix time in the browser's time zone, or the time from the start of a replay. */
export function formatTime(timeS, isReplay = false) {
  if (isReplay) return `${timeS.toFixed(1)} s`;
  const date = new Date(timeS * 1000);
  const dateStyle = date.toDateString() === new Date().toDateString() ? undefined : "medium";
  return date.toLocaleString("en", { dateStyle, timeStyle: "medium", hourCycle: "h23" });
}

export const getTimeZoneName = () => Intl.DateTimeFormat().resolvedOptions().timeZone;

/** Converts a Unix time to the value of a `datetime-local` input, in the browser's time zone. */
export function formatInputTime(timeS) {
  const offsetS = 60 * new Date(timeS * 1000).getTimezoneOffset();
  return new Date((timeS - offsetS) * 1000).toISOString().slice(0, 19);
}

/** Returns the time in a `datetime-local` or `number` input, or NaN. */
export const parseInputTime = (input) =>
  Math.max(0, input.type === "number" ? input.valueAsNumber : new Date(input.value).getTime() / 1000);

export const VOLUME_KEYS = ["allocated", "delivered", "unconfirmed"];
/** The volumes that need no recorded round. */
export const REPORTED_KEYS = ["delivered", "unconfirmed"];

/** Describes the water whose release is unknown in `sum`, or returns an empty string. */
export function formatUnknownWater({ unknown, unknown_count }, unit) {
  if (unknown_count === 0) return "";
  const devices = `${formatCount(unknown_count)} ${unknown_count === 1 ? "device" : "devices"}`;
  return `Release unknown at ${devices}${unknown > 0 ? `: ${formatQuantity(unknown, unit)} more` : ""}.`;
}

/** Returns the line with the figures that `nexmoor export` bills, or null if the source has no reports. */
export function createVolumeLine(volumes, unit, keys = VOLUME_KEYS) {
  if (!volumes || unit === undefined) return null;
  const parts = keys.map((key) => `${formatQuantity(volumes[key], unit, 6)} ${key}`);
  const note = volumes.recovered > 0 ? `. ${describeRecoveredVolume(volumes.recovered, unit)}` : "";
  return createElement("p", { className: "volumes" }, parts.join(", ") + note);
}

export const describeRecoveredVolume = (volume, unit) =>
  `${formatQuantity(volume, unit, 6)} of the delivered water come from lost reports of earlier cycles, in which they may also be unconfirmed.`;

export const createButton = (text, onclick) => createElement("button", { onclick }, text);
export const createChips = (buttons, className = "") =>
  createElement("div", { className: `chips ${className}` }, ...buttons);
export const createTableRow = (cells, tag = "td") =>
  createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
