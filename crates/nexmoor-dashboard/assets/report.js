// The dialog that lists the cycles of an interval, with a farm's water and its total.

import { requestJson } from "./api.js";
import {
  createButton,
  createElement,
  createTableRow,
  describeRecoveredVolume,
  formatCount,
  formatFarm,
  formatInputTime,
  formatQuantity,
  formatTime,
  getElement,
  getTimeZoneName,
  parseInputTime,
  REPORTED_KEYS,
  VOLUME_KEYS,
} from "./dom.js";
import { formatOutcome } from "./panel.js";

const TIMEOUT_MS = 180_000;

const sumValues = (cycles, getValue) => cycles.reduce((sum, cycle) => sum + getValue(cycle), 0);
const listVolumeKeys = (cycles) => (cycles.some((cycle) => cycle.water?.volumes) ? VOLUME_KEYS : []);
/** Returns null for a volume that only a recorded round can state. */
const getVolume = ({ has_round, water }, key) =>
  has_round || REPORTED_KEYS.includes(key) ? (water?.[key] ?? water?.volumes?.[key] ?? null) : null;
const formatCycleCount = (count) => `${formatCount(count)} ${count === 1 ? "cycle" : "cycles"}`;

export class Report {
  #inputs = ["report-from", "report-before"].map(getElement);
  #requestCount = 0;

  /** `onSelectTime(timeS)` shows a cycle on the map. */
  constructor(mesh, farmNames, onSelectTime) {
    Object.assign(this, { mesh, farmNames, onSelectTime, unit: mesh.stages[mesh.allocation_stage]?.unit });
    const titles = ["All farms", ...farmNames.map(formatFarm)];
    getElement("report-farm").append(...titles.map((title) => createElement("option", {}, title)));
    for (const input of this.#inputs)
      Object.assign(input, mesh.is_replay ? { type: "number", min: 0 } : { type: "datetime-local" }, {
        step: 1,
      });
    if (!mesh.is_replay)
      getElement("report-zone").textContent = `Times are in ${getTimeZoneName()}. An export's times and days are in UTC.`;
    const form = getElement("report-form");
    form.onchange = () => form.checkValidity() && this.#loadCycles();
    form.onsubmit = (event) => (event.preventDefault(), this.#loadCycles());
  }

  /** Lists the day that `snapshot` shows, or a whole replay. */
  openDialog(snapshot, { farm, isLateOnly = false }) {
    const date = new Date(snapshot.time_s * 1000);
    const getMidnight = (offset) =>
      new Date(date.getFullYear(), date.getMonth(), date.getDate() + offset) / 1000;
    const values = this.mesh.is_replay ? snapshot.interval_s : [0, 1].map(getMidnight).map(formatInputTime);
    this.#inputs.forEach((input, index) => (input.value = values[index]));
    getElement("report-farm").selectedIndex = this.farmNames.indexOf(farm) + 1;
    getElement("report-late").checked = isLateOnly;
    this.hasSlider = snapshot.interval_s !== null;
    getElement("report").showModal();
    this.#loadCycles();
  }

  async #loadCycles() {
    const [from_s, before_s] = this.#inputs.map(parseInputTime);
    const farm = this.farmNames[getElement("report-farm").selectedIndex - 1];
    const query = new URLSearchParams({ from_s, before_s, ...(farm === undefined ? {} : { farm }) });
    const requestCount = ++this.#requestCount;
    getElement("report-total").textContent = "Loading.";
    getElement("report-cycles").replaceChildren();
    const report = await requestJson(`report?${query}`, undefined, TIMEOUT_MS).catch((error) => error);
    if (requestCount !== this.#requestCount) return;
    if (report instanceof Error) getElement("report-total").textContent = report.message;
    else this.#renderCycles(report.cycles);
  }

  #describeTotal(cycles, allCycles) {
    const [count, allCount] = [cycles, allCycles].map((list) =>
      sumValues(list, (cycle) => cycle.cycle_count),
    );
    const sumVolumes = (key) => sumValues(cycles, (cycle) => getVolume(cycle, key) ?? 0);
    const describeSum = (key) => {
      const isUnknown =
        cycles.some(({ outcome }) => outcome === "unknown") &&
        cycles.every((cycle) => getVolume(cycle, key) === null);
      return `Total ${key}: ${isUnknown ? "unknown" : formatQuantity(sumVolumes(key), this.unit, 8)}.`;
    };
    const unknown = sumVolumes("unknown");
    const recovered = sumValues(cycles, (cycle) => cycle.water?.volumes?.recovered ?? 0);
    const missingCount = sumValues(cycles, (cycle) => (cycle.outcome === "unknown" ? cycle.cycle_count : 0));
    const isRunning = cycles.some((cycle) => cycle.outcome === "running" && cycle.water === null);
    const isUncertain = cycles.some((cycle) => cycle.water?.unknown_count > 0);
    return [
      count === allCount
        ? `${formatCycleCount(count)}.`
        : `${formatCount(count)} of ${formatCycleCount(allCount)}.`,
      this.unit === undefined ? "" : describeSum("released"),
      isUncertain
        ? `The release is unknown for ${unknown > 0 ? formatQuantity(unknown, this.unit, 6) : "some"} more.`
        : "",
      ...listVolumeKeys(cycles).map(describeSum),
      recovered > 0 ? `* ${describeRecoveredVolume(recovered, this.unit)}` : "",
      isRunning && this.unit !== undefined ? "The running cycle is not included." : "",
      missingCount > 0 ? `Incomplete: nothing is known of ${formatCycleCount(missingCount)}.` : "",
    ].join(" ");
  }

  #renderCycles(allCycles) {
    const { mesh, unit } = this;
    const isListed = ({ outcome }) =>
      !getElement("report-late").checked || !["on_time", "running"].includes(outcome);
    const cycles = allCycles.filter(isListed);
    const volumeKeys = listVolumeKeys(cycles);
    const volumeTitles = volumeKeys.map((key) => key[0].toUpperCase() + key.slice(1));
    const showCycle = (startS) => {
      getElement("report").close();
      // A replay shows a cycle's result only at its end.
      this.onSelectTime(mesh.is_replay ? startS + mesh.period_s - 0.1 : startS);
    };
    const createRow = (cycle) => {
      const { start_s, cycle_count, water } = cycle;
      const time = formatTime(start_s, mesh.is_replay);
      const unknown = water?.unknown_count > 0 ? formatQuantity(water.unknown || null, unit) : "";
      const formatVolume = (key) =>
        formatQuantity(getVolume(cycle, key), unit) +
        (key === "delivered" && water?.volumes?.recovered > 0 ? "\u00a0*" : "");
      return createTableRow([
        this.hasSlider ? createButton(time, () => showCycle(start_s)) : time,
        createElement(
          "span",
          { className: cycle.outcome === "on_time" ? "" : "alert" },
          formatOutcome(cycle) + (cycle_count > 1 ? `, ${formatCycleCount(cycle_count)}` : ""),
        ),
        ...(unit === undefined ? [] : [formatVolume("released"), unknown]),
        ...volumeKeys.map(formatVolume),
      ]);
    };
    getElement("report-total").textContent = this.#describeTotal(cycles, allCycles);
    getElement("report-cycles").classList.toggle("has-volumes", unit !== undefined && volumeKeys.length > 0);
    getElement("report-cycles").replaceChildren(
      createTableRow(
        ["Start", "Result", ...(unit === undefined ? [] : ["Released", "Release unknown"]), ...volumeTitles],
        "th",
      ),
      ...cycles.map(createRow),
    );
  }
}
