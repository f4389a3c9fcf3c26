// The card of the selected device or farm.

import { createBalanceTable } from "./allotments.js";
import {
  createButton,
  createChips,
  createElement,
  createTableRow,
  createVolumeLine,
  formatCount,
  formatDuration,
  formatFarm,
  formatName,
  formatQuantity,
  formatUnknownWater,
  getElement,
  renderIfChanged,
} from "./dom.js";
import { createDeviceHealth } from "./health.js";
import { DEVICE_LISTS, listFarmNodes } from "./panel.js";
import { STATES } from "./symbols.js";

const RELEASE_TEXTS = {
  released: "",
  unknown: "release unknown",
  withheld: "not released",
  pending: "not computed yet",
};

export class Card {
  #section = getElement("card");
  // A part of its own, so that its arrival does not rebuild the buttons under the pointer.
  #detail = createElement("div");
  #shownSelection = null;

  /**
   * `onSelect` takes `{ node }`, `{ farm }` or, for no selection, `{}`. `onFault(command)` injects a fault,
   * and `onReport(farm)` lists a farm's cycles.
   */
  constructor(mesh, neighbors, allotments, { onSelect, onFault, onReport }) {
    Object.assign(this, { mesh, neighbors, allotments, onSelect, onFault, onReport });
    this.waterUnit = mesh.stages[mesh.allocation_stage]?.unit;
  }

  /** The figures come from `snapshot`. `detail` adds the cause and the reading, and is null until it has arrived. */
  renderSelection(selection, detail, snapshot) {
    const { node, farm } = selection;
    this.#section.hidden = node === undefined && farm === undefined;
    if (node !== undefined) this.#renderDevice(node, snapshot);
    renderIfChanged(this.#detail, detail, () => (detail ? this.#createDetail(detail) : []));
    if (farm !== undefined) this.#renderFarm(farm, snapshot);
    if (selection !== this.#shownSelection) this.#section.scrollIntoView({ block: "nearest" });
    this.#shownSelection = selection;
  }

  #createHeading(...children) {
    const close = createElement(
      "button",
      { className: "close", ariaLabel: "Close", onclick: () => this.onSelect({}) },
      "×",
    );
    return createElement("div", { className: "row" }, createElement("h3", {}, ...children), close);
  }

  #createDeviceChips(nodes) {
    return createChips(
      nodes.map((node) => createButton(this.mesh.devices[node].name, () => this.onSelect({ node }))),
    );
  }

  #createWaterLine(amount, remark) {
    if (this.waterUnit === undefined) return null;
    const parts = [amount === null ? "" : formatQuantity(amount, this.waterUnit), remark].filter(Boolean);
    const text = parts.join(", ") || "no figure";
    return createElement("p", { className: "water" }, "Water: ", createElement("b", {}, text));
  }

  #renderFarm(name, snapshot) {
    const { devices } = this.mesh;
    const { water } = snapshot.farms.find((farm) => farm.name === name);
    const lists = DEVICE_LISTS.map(([key, title]) => [
      title,
      (snapshot[key] ?? []).filter((node) => devices[node].group === name),
    ]);
    const nodes = listFarmNodes(this.mesh, name);
    const groups = this.allotments.listGroups(snapshot, nodes);
    renderIfChanged(this.#section, [name, water, lists, groups], () => [
      this.#createHeading(createElement("bdi", {}, formatFarm(name))),
      createElement("div", { className: "muted" }, `Devices: ${formatCount(nodes.length)}`),
      this.#createWaterLine(water?.released ?? null, ""),
      createVolumeLine(water?.volumes, this.waterUnit),
      water?.unknown_count > 0 ? createElement("p", {}, formatUnknownWater(water, this.waterUnit)) : null,
      createBalanceTable(groups),
      this.waterUnit === undefined
        ? null
        : createChips([createButton("This farm's water by cycle", () => this.onReport(name))]),
      ...lists
        .filter(([, nodes]) => nodes.length > 0)
        .flatMap(([title, nodes]) => [createElement("h2", {}, title), this.#createDeviceChips(nodes)]),
    ]);
  }

  #createDetail({ cause, remedy, input, input_age_s, health }) {
    const advice = remedy ? createElement("p", {}, createElement("b", {}, "What to do: "), remedy) : null;
    const fields = input.map(
      (value, index) => `${this.mesh.inputs[index].name}\u00a0${formatQuantity(value, "", 6)}`,
    );
    const age = input_age_s === null ? "" : `, ${formatDuration(input_age_s)} old`;
    return [
      createElement("div", { className: "explanation" }, createElement("p", {}, cause), advice),
      fields.length
        ? createElement("p", { className: "muted" }, `Reading${age}: ${fields.join(", ")}`)
        : null,
      ...createDeviceHealth(health),
    ];
  }

  #renderDevice(node, snapshot) {
    const { mesh } = this;
    const { name, group } = mesh.devices[node];
    const cutNeighbors = snapshot.cut_links.filter((link) => link.includes(node)).flat();
    const [isStopped, isCorrupt] = [snapshot.stopped, snapshot.corrupt].map((nodes) => nodes.includes(node));
    const [state, water] = [snapshot.states[node], snapshot.water?.devices[node]];
    const rows = snapshot.stages.map(({ values, unsettled, empty }, index) => [
      formatName(mesh.stages[index].name),
      (values[node] === null ? empty.includes(node) : !unsettled.includes(node)) ? "final" : "not final",
      empty.includes(node) ? "none" : formatQuantity(values[node], mesh.stages[index].unit, 6),
    ]);
    const groups = this.allotments.listGroups(snapshot, [node]);
    const isExtra = snapshot.extra_round !== null;
    const data = [node, state, water, rows, groups, isExtra, cutNeighbors, isStopped, isCorrupt];
    renderIfChanged(this.#section, data, () => {
      const { title, color } = STATES[state];
      const badge = createElement("span", { className: "badge", style: { background: color } }, title);
      return [
        this.#createHeading("Device ", createElement("bdi", {}, name), badge),
        group ? createChips([createButton(formatFarm(group), () => this.onSelect({ farm: group }))]) : null,
        this.#createWaterLine(water?.amount ?? null, RELEASE_TEXTS[water?.release]),
        createVolumeLine(water?.volumes, this.waterUnit),
        this.#detail,
        isExtra ? createElement("h2", {}, "Extra round, which hands out nothing") : null,
        snapshot.round && createElement("table", {}, ...rows.map((cells) => createTableRow(cells))),
        createBalanceTable(groups),
        createElement("h2", {}, "Radio neighbors"),
        this.#createDeviceChips(this.neighbors[node]),
        ...(mesh.can_inject_faults
          ? this.#createFaultControls(node, this.neighbors[node], cutNeighbors, isStopped, isCorrupt)
          : []),
      ];
    });
  }

  #createFaultControls(node, neighbors, cutNeighbors, isStopped, isCorrupt) {
    const getName = (other) => this.mesh.devices[other].name;
    const createControl = (text, action, extra = {}) =>
      createButton(text, () => this.onFault({ action, device: getName(node), ...extra }));
    const createLinkControl = (other) => {
      const [verb, action] = cutNeighbors.includes(other) ? ["Restore", "restore_link"] : ["Cut", "cut_link"];
      return createControl(`${verb} link to ${getName(other)}`, action, { neighbor: getName(other) });
    };
    const controls = [
      isStopped ? createControl("Restart", "restart") : createControl("Kill", "kill"),
      isCorrupt ? createControl("Repair", "repair") : createControl("Corrupt", "corrupt"),
    ];
    return [
      createElement("h2", {}, "Inject a fault"),
      createChips([...controls, ...neighbors.map(createLinkControl)], "faults"),
    ];
  }
}
