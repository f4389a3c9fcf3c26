// Maps a snapshot to one symbol per device, by state, by an input field or by a stage's value, and draws the legend.

import {
  createElement,
  formatCount,
  formatName,
  formatQuantity,
  getElement,
  renderIfChanged,
} from "./dom.js";
import { CORRUPT_RING, RAMP_COLORS, STATES, createSprite } from "./symbols.js";

const SETTLED_SYMBOLS = RAMP_COLORS.map((color) => ({ color, shape: "circle", size: 1.35 }));
const UNSETTLED_SYMBOLS = RAMP_COLORS.map((color) => ({
  title: "Not final",
  color,
  shape: "triangle",
  size: 1.5,
}));
/** A device in one of these states keeps its symbol in every layer. */
const OVERRIDING_STATES = ["excluded", "absent", "missing", "suspended", "no_reading", "stopped"];

/** Returns the layers of `mesh`. A layer without `getColumn` shows states. */
export function listLayers(mesh) {
  const getInputs = (snapshot) => ({ values: snapshot.first_inputs, unsettled: [] });
  return [
    { name: "state" },
    ...mesh.inputs.slice(0, 1).map((input) => ({ ...input, getColumn: getInputs })),
    ...mesh.stages.map((stage, index) => ({ ...stage, getColumn: (snapshot) => snapshot.stages[index] })),
  ];
}

/** Colors by rank, so that one outlier does not flatten the scale. Returns the symbols, and the minimum, median and maximum. */
function colorValues({ values, unsettled }, states) {
  const isColored = (value, node) => value !== null && !OVERRIDING_STATES.includes(states[node]);
  const sorted = Float64Array.from(values.filter(isColored)).sort();
  const [ranks, unsettledNodes] = [new Map(), new Set(unsettled)];
  sorted.forEach((value, index) => ranks.set(value, ranks.has(value) ? ranks.get(value) + 0.5 : index + 0.5));
  const symbols = values.map((value, node) => {
    if (!isColored(value, node))
      return STATES[OVERRIDING_STATES.includes(states[node]) ? states[node] : "no_value"];
    const ramp = unsettledNodes.has(node) ? UNSETTLED_SYMBOLS : SETTLED_SYMBOLS;
    return ramp[Math.floor((ranks.get(value) / sorted.length) * ramp.length)];
  });
  return { symbols, marks: sorted.length ? [sorted[0], sorted[sorted.length >> 1], sorted.at(-1)] : null };
}

function createScale({ name, unit }, marks, isExtra) {
  const texts = marks.map((value, index) =>
    createElement("span", {}, (index === 1 ? "median " : "") + formatQuantity(value, unit, 4)),
  );
  const ramp = createElement("div", {
    className: "ramp",
    style: { background: `linear-gradient(90deg, ${RAMP_COLORS})` },
  });
  return [
    createElement("b", {}, formatName(name) + (isExtra ? " (extra round)" : "")),
    createElement("div", { id: "scale" }, ramp, createElement("div", { className: "row" }, ...texts)),
  ];
}

/** Returns the symbol of each device, and updates the legend. */
export function applyLayer(layer, mesh, snapshot) {
  const { symbols, marks } = layer.getColumn
    ? colorValues(layer.getColumn(snapshot), snapshot.states)
    : { symbols: snapshot.states.map((state) => STATES[state]), marks: null };
  const counts = [...Object.values(STATES), UNSETTLED_SYMBOLS[RAMP_COLORS.length >> 1]].map((symbol) => [
    symbol,
    symbols.filter(({ title }) => title === symbol.title).length,
  ]);
  counts.push([
    { ...CORRUPT_RING, title: mesh.observer === null ? "Corrupted by the test" : "Suspected" },
    snapshot.corrupt.length,
  ]);
  const createEntry = ([symbol, count]) =>
    createElement(
      "span",
      {},
      createSprite(symbol, 10),
      symbol.title,
      createElement("b", {}, formatCount(count)),
    );
  const isExtra = snapshot.extra_round !== null;
  renderIfChanged(getElement("legend"), [layer.name, marks, counts, isExtra], () => [
    ...(marks ? createScale(layer, marks, isExtra) : []),
    ...counts.filter(([, count]) => count > 0).map(createEntry),
  ]);
  return symbols;
}
