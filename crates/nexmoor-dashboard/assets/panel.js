// The side panel: water, the on-time history, the farms and the devices to check.

import { createBalance } from "./allotments.js";
import {
  createButton,
  createChips,
  createElement,
  createTableRow,
  createVolumeLine,
  formatCount,
  formatFarm,
  formatName,
  formatQuantity,
  formatTime,
  formatUnknownWater,
  getElement,
  renderIfChanged,
  REPORTED_KEYS,
} from "./dom.js";

const MAX_LISTED_COUNT = 200;

/** The key in a snapshot and the title of each list of devices. */
export const DEVICE_LISTS = [
  ["missing", "Missing: the round waits for them"],
  ["excluded", "Excluded: sent corrupt data"],
  ["partial", "Held back: may not use their result"],
  ["absent", "Absent: did not answer"],
  ["no_reading", "No valid reading"],
  ["stale", "Stale sensor"],
  ["suspended", "Suspended"],
  ["stopped", "Stopped by the test"],
];

const OUTCOMES = {
  on_time: "on time",
  late: "late",
  untimed: "finished at an unknown time",
  failed: "no full result",
  running: "running",
  no_round: "no scheduled round",
  unknown: "no result known",
};

export const formatOutcome = ({ outcome, duration_s }) =>
  OUTCOMES[outcome] +
  (duration_s === null || outcome === "failed" ? "" : `, took ${duration_s.toFixed(1)} s`);

export const listFarmNodes = ({ devices }, name) =>
  [...devices.keys()].filter((node) => devices[node].group === name);

const createRow = (left, right) =>
  createElement(
    "div",
    { className: "row" },
    createElement("span", {}, left),
    createElement("span", { className: "muted" }, right),
  );
const createBar = (fraction) =>
  createElement(
    "div",
    { className: "bar" },
    createElement("div", { style: { width: `${100 * Math.min(1, fraction)}%` } }),
  );

export class Panel {
  #lists = new Map();

  /** `onSelect` takes `{ node }` or `{ farm }`. */
  constructor(mesh, allotments, onSelect) {
    Object.assign(this, { mesh, allotments, onSelect, waterUnit: mesh.stages[mesh.allocation_stage]?.unit });
  }

  renderSnapshot(snapshot) {
    const { mesh } = this;
    this.#renderWater(snapshot);
    this.allotments.renderSnapshot(snapshot);
    this.#renderRound(snapshot);
    this.#renderHistory(snapshot.history);
    this.#renderFarms(snapshot);
    for (const [key, title] of DEVICE_LISTS) {
      if (key !== "stopped" || mesh.is_replay || mesh.can_inject_faults)
        this.#renderList(key, title, snapshot[key]);
    }
    if (snapshot.health) this.#renderList("problems", "Report a problem", snapshot.health.problem_nodes);
    this.#renderList("sparse", "Fewer than 3 radio neighbors", mesh.sparse);
    this.#renderList("weak", "Too few links to outvote a faulty neighbor", mesh.weak);
  }

  #renderWater({ water, gap_volumes }) {
    const { mesh, waterUnit } = this;
    getElement("water").hidden = waterUnit === undefined;
    document.body.classList.toggle("earlier-water", water?.is_current === false);
    getElement("water-round").textContent = water
      ? `${water.is_current ? "scheduled round" : "an earlier cycle,"} at ${formatTime(water.time_s, mesh.is_replay)}`
      : "";
    renderIfChanged(getElement("quota"), [water?.sum, water?.quota, gap_volumes], () => {
      if (water === null) return [createVolumeLine(gap_volumes, waterUnit, REPORTED_KEYS) ?? "No figure."];
      const { sum, quota } = water;
      const fraction = quota > 0 ? sum.released / quota : 0;
      const text = `${formatQuantity(sum.released, waterUnit, 6)} released of ${formatQuantity(quota, waterUnit, 6)}`;
      return [
        createRow(createElement("b", {}, text), `${(100 * fraction).toFixed(1)}%`),
        createBar(fraction),
        formatUnknownWater(sum, waterUnit),
        createVolumeLine(sum.volumes, waterUnit) ?? "",
      ];
    });
  }

  #describeExtraRound({ quota, failure }) {
    const limit = quota === null ? "" : ` Its quota is ${formatQuantity(quota, this.waterUnit, 6)}.`;
    return `Valves act only on scheduled rounds, so this one hands out nothing.${limit} ${failure ?? ""}`;
  }

  #renderRound({ round, extra_round, stages }) {
    const { mesh } = this;
    getElement("round").textContent = round
      ? `${round.is_binding ? "scheduled" : "extra"} round at ${formatTime(round.time_s, mesh.is_replay)}`
      : "none";
    getElement("note").textContent = extra_round ? this.#describeExtraRound(extra_round) : "";
    const counts = stages.map((stage) => stage.settled_count);
    renderIfChanged(getElement("stages"), counts, () =>
      counts.flatMap((count, index) =>
        count === null
          ? []
          : [
              createRow(
                formatName(mesh.stages[index].name),
                `${formatCount(count)} of ${formatCount(mesh.devices.length)} final`,
              ),
            ],
      ),
    );
  }

  #renderHistory(history) {
    const { deadline_s, is_replay } = this.mesh;
    const onTimeCount = history.filter((cycle) => cycle.outcome === "on_time").length;
    getElement("on-time").textContent = `${onTimeCount} of ${history.length} within ${deadline_s} s`;
    const createColumn = (cycle) => {
      const { start_s, duration_s, outcome } = cycle;
      const title = `${formatTime(start_s, is_replay)}: ${formatOutcome(cycle)}`;
      const percent = outcome === "failed" ? 100 : (50 * (duration_s ?? Infinity)) / deadline_s;
      const style = { height: `${Math.min(100, percent)}%` };
      return createElement("div", {
        className: outcome,
        role: "img",
        title,
        ariaLabel: title,
        style,
      });
    };
    renderIfChanged(
      getElement("history"),
      history.map((cycle) => [cycle.start_s, formatOutcome(cycle)]),
      () => history.map(createColumn),
    );
  }

  #renderFarms(snapshot) {
    const { farms, balances } = snapshot;
    const [hasWater, hasBalances] = [this.waterUnit !== undefined, this.mesh.allotments.length > 0];
    const createFarmBalance = (name) => {
      const group = this.allotments.findLimitingGroup(snapshot, listFarmNodes(this.mesh, name));
      return group ? createBalance(group) : "";
    };
    const createCount = (count) =>
      createElement("span", { className: count > 0 ? "alert" : "muted" }, formatCount(count));
    const createWater = (sum) =>
      createElement(
        "span",
        { className: "water", title: sum ? formatUnknownWater(sum, this.waterUnit) : "" },
        formatQuantity(sum?.released ?? null, this.waterUnit, 4) + (sum?.unknown_count > 0 ? " + ?" : ""),
      );
    const createFarmRow = ({ name, water, fault_count, stale_count }) =>
      createTableRow([
        createButton(formatFarm(name), () => this.onSelect({ farm: name })),
        ...(hasWater ? [createWater(water)] : []),
        ...(hasBalances ? [createFarmBalance(name)] : []),
        createCount(fault_count),
        createCount(stale_count),
      ]);
    const countFaults = (farm) => farm.fault_count + farm.stale_count;
    const compareFarms = (first, second) =>
      countFaults(second) - countFaults(first) ||
      first.name.localeCompare(second.name, "en", { numeric: true });
    const titles = [...(hasWater ? ["Water"] : []), ...(hasBalances ? ["Balance"] : [])];
    renderIfChanged(getElement("farms"), [farms, balances], () => [
      createTableRow(["Farm", ...titles, "To check", "Stale sensors"], "th"),
      ...farms.toSorted(compareFarms).map(createFarmRow),
    ]);
  }

  /** `nodes` is null if the list is unknown. */
  #renderList(key, title, nodes) {
    if (!this.#lists.has(key))
      this.#lists.set(key, getElement("lists").appendChild(createElement("details", { id: `list-${key}` })));
    renderIfChanged(this.#lists.get(key), nodes, () => {
      const summary = createElement("summary", {}, title, createElement("b", {}, formatCount(nodes?.length)));
      if (!nodes?.length) return [summary];
      const buttons = nodes
        .slice(0, MAX_LISTED_COUNT)
        .map((node) => createButton(this.mesh.devices[node].name, () => this.onSelect({ node })));
      if (nodes.length > MAX_LISTED_COUNT) buttons.push(`and ${nodes.length - MAX_LISTED_COUNT} more`);
      return [summary, createChips(buttons)];
    });
  }
}
