// The faulty links, the causes of the late cycles, and a device's own report.

import {
  createButton,
  createElement,
  createTableRow,
  formatCount,
  formatName,
  formatTime,
  getElement,
  renderIfChanged,
} from "./dom.js";

const MAX_LISTED_COUNT = 20;

const formatQuality = ({ loss, delay_ms }) =>
  `${(100 * loss).toFixed(0)}%\u00a0loss, ${delay_ms.toFixed(0)}\u00a0ms`;

/** Returns the ends of the failed links, and those of the faulty links that work. */
export const partitionLinks = (health) =>
  [true, false].map((isFailed) =>
    (health?.faulty_links ?? [])
      .filter(({ condition }) => (condition === "failed") === isFailed)
      .map(({ nodes }) => nodes),
  );

function createLateCycle({ start_s, duration_s, cause, steps }, index) {
  const createStepRow = ({ kind, path, sent_s, arrived_s }) =>
    createTableRow([
      formatName(kind),
      ...[sent_s, arrived_s].map((timeS) => timeS?.toFixed(1) ?? ""),
      createElement(
        "span",
        { title: path.join(" > ") },
        path.length > 3 ? `${path[0]} to ${path.at(-1)}, ${path.length - 1}\u00a0hops` : path.join(" > "),
      ),
    ]);
  const table = createElement(
    "table",
    {},
    createTableRow(["Item", "Sent", "Arrived", "Route"], "th"),
    ...steps.map(createStepRow),
  );
  const result = duration_s === null ? "no result" : `${duration_s.toFixed(1)} s`;
  return createElement(
    "details",
    { open: index === 0 },
    createElement("summary", {}, `Late at ${formatTime(start_s)}`, createElement("b", {}, result)),
    createElement("p", {}, cause),
    createElement("details", {}, createElement("summary", {}, "Critical path, in seconds"), table),
  );
}

/** `health` is null if the source has no reports. `onSelect` takes `{ node }`. */
export function renderHealth(mesh, health, onSelect) {
  const [lateCycles, links] = [health?.late_cycles ?? [], health?.faulty_links ?? []];
  renderIfChanged(getElement("late-causes"), lateCycles, () => lateCycles.map(createLateCycle));
  getElement("health").hidden = health === null;
  if (health === null) return;
  const unknownCount = health.link_count - health.reported_link_count;
  getElement("link-counts").textContent =
    `${formatCount(health.reported_link_count - links.length)} of ${formatCount(health.link_count)} good` +
    (unknownCount > 0 ? `, ${formatCount(unknownCount)} unknown` : "");
  const createLinkLine = ({ nodes, condition, measured, planned }) => {
    const ends = nodes.map((node) => createButton(mesh.devices[node].name, () => onSelect({ node })));
    const quality = measured ? `: ${formatQuality(measured)} (planned: ${formatQuality(planned)})` : "";
    return createElement("p", { className: condition }, ends[0], " to ", ends[1], ` ${condition}${quality}`);
  };
  // A link that works badly delays rounds, and routes avoid a failed one.
  const sorted = links.toSorted((first, second) => (first.condition === "failed") - (second.condition === "failed"));
  renderIfChanged(getElement("faulty-links"), sorted, () => [
    ...sorted.slice(0, MAX_LISTED_COUNT).map(createLinkLine),
    sorted.length > MAX_LISTED_COUNT ? `and ${formatCount(sorted.length - MAX_LISTED_COUNT)} more` : null,
  ]);
}

/** Returns the elements of a device's card. `report` is null if the device has not reported. */
export function createDeviceHealth(report) {
  if (!report) return [];
  const { time_s, release, staged_release, problems, links } = report;
  const createLinkRow = ({ neighbor, condition, frame_count, measured }) =>
    createTableRow([
      `Link to ${neighbor}`,
      createElement("span", { className: condition === "good" ? "" : "alert" }, condition),
      condition === "failed" || frame_count === 0 ? "" : formatQuality(measured),
    ]);
  const staged = staged_release === null ? "" : `, ${staged_release} staged`;
  return [
    createElement("h2", {}, `Own report at ${formatTime(time_s)}`),
    createElement("p", { className: "muted" }, `Release ${release}${staged}`),
    ...problems.map((problem) => createElement("p", { className: "alert" }, `Problem: ${problem}.`)),
    createElement("table", { id: "device-links" }, ...links.map(createLinkRow)),
  ];
}
