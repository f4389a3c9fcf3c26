// The card of the selected device or farm.

import {
  createButton,
  createChips,
  createElement,
  createTableRow,
  formatCount,
  formatDuration,
  formatFarm,
  formatName,
  formatQuantity,
  getElement,
  renderIfChanged,
} from "./dom.js";
import { DEVICE_LISTS } from "./panel.js";
import { STATES } from "./symbols.js";

export class Card {
  #section = getElement("card");
  #shownSelection = null;

  /** `onSelect` takes `{ node }`, `{ farm }` or, for no selection, `{}`. `onFault(command)` injects a fault. */
  constructor(mesh, neighbors, onSelect, onFault) {
    Object.assign(this, { mesh, neighbors, onSelect, onFault });
  }

  renderSelection(selection, detail, snapshot) {
    const { node, farm } = selection;
    this.#section.hidden = node === undefined && farm === undefined;
    if (node !== undefined) this.#renderDevice(node, detail, snapshot);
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

  #createWaterLine(value, isSettled = true) {
    const stage = this.mesh.stages[this.mesh.allocation_stage];
    if (!stage) return null;
    const text =
      value === null ? "no figure" : formatQuantity(value, stage.unit) + (isSettled ? "" : ", not released");
    return createElement("p", { className: "water" }, "Water: ", createElement("b", {}, text));
  }

  #renderFarm(name, snapshot) {
    const { devices } = this.mesh;
    const { water } = snapshot.farms.find((farm) => farm.name === name);
    const lists = DEVICE_LISTS.map(([key, title]) => [
      title,
      (snapshot[key] ?? []).filter((node) => devices[node].group === name),
    ]);
    renderIfChanged(this.#section, [name, water, lists], () => [
      this.#createHeading(createElement("bdi", {}, formatFarm(name))),
      createElement(
        "div",
        { className: "muted" },
        `Devices: ${formatCount(devices.filter(({ group }) => group === name).length)}`,
      ),
      this.#createWaterLine(water),
      ...lists
        .filter(([, nodes]) => nodes.length > 0)
        .flatMap(([title, nodes]) => [createElement("h2", {}, title), this.#createDeviceChips(nodes)]),
    ]);
  }

  #renderDevice(node, detail, snapshot) {
    const { mesh } = this;
    const { name, group } = mesh.devices[node];
    const cutNeighbors = snapshot.cut_links.filter((link) => link.includes(node)).flat();
    const [isStopped, isCorrupt] = [snapshot.stopped, snapshot.corrupt].map((nodes) => nodes.includes(node));
    renderIfChanged(this.#section, [node, detail, cutNeighbors, isStopped, isCorrupt], () => {
      const { title, color } = STATES[detail.state];
      const badge = createElement("span", { className: "badge", style: { background: color } }, title);
      const remedy = detail.remedy
        ? createElement("p", {}, createElement("b", {}, "What to do: "), detail.remedy)
        : null;
      const rows = detail.answers.map(({ is_settled, value }, index) => [
        formatName(mesh.stages[index].name),
        is_settled ? "final" : "not final",
        formatQuantity(value, mesh.stages[index].unit, 6),
      ]);
      const fields = detail.input.map(
        (value, index) => `${mesh.inputs[index].name}\u00a0${formatQuantity(value, "", 6)}`,
      );
      const age = detail.input_age_s === null ? "" : `, ${formatDuration(detail.input_age_s)} old`;
      const allocation = detail.answers[mesh.allocation_stage];
      return [
        this.#createHeading("Device ", createElement("bdi", {}, name), badge),
        group ? createChips([createButton(formatFarm(group), () => this.onSelect({ farm: group }))]) : null,
        this.#createWaterLine(allocation?.value ?? null, allocation?.is_settled),
        createElement("div", { className: "explanation" }, createElement("p", {}, detail.cause), remedy),
        createElement("table", {}, ...rows.map((cells) => createTableRow(cells))),
        fields.length
          ? createElement("p", { className: "muted" }, `Reading${age}: ${fields.join(", ")}`)
          : null,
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
