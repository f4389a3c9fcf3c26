// Loads the mesh, then polls snapshots. At most one refresh is in flight, so a slow server builds no queue.

import { formatTimeQuery, requestJson } from "./api.js";
import { Card } from "./cards.js";
import { Clock, takeSavedTime } from "./clock.js";
import {
  createElement,
  formatCount,
  formatDuration,
  formatName,
  formatQuantity,
  formatTime,
  getElement,
  renderIfChanged,
} from "./dom.js";
import { buildGeometry } from "./geometry.js";
import { applyLayer, listLayers } from "./layers.js";
import { MeshMap } from "./map.js";
import { Panel } from "./panel.js";
import { attachSearch } from "./search.js";
import { STATES } from "./symbols.js";

const LIVE_INTERVAL_MS = 500;
const FRAME_INTERVAL_MS = 60;

const waitForDelay = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

function showStatus(status, sentence, isOutOfDate) {
  getElement("status").className = status;
  renderIfChanged(getElement("sentence"), sentence, () => [sentence]);
  document.body.classList.toggle("out-of-date", isOutOfDate);
}

async function loadMesh(timeS) {
  for (;;) {
    const mesh = await requestJson(`mesh${formatTimeQuery(timeS)}`).catch((error) =>
      showStatus("fault", `${error.message} Trying again.`, true),
    );
    if (mesh) return mesh;
    await waitForDelay(LIVE_INTERVAL_MS);
  }
}

const savedTimeS = takeSavedTime();
const mesh = await loadMesh(savedTimeS);
const geometry = buildGeometry(mesh);
const names = mesh.devices.map((device) => device.name);
const layers = listLayers(mesh);
const state = {
  layer: layers[0],
  selection: {},
  snapshot: null,
  needsRefresh: true,
  receivedAtS: Date.now() / 1000,
  command: null,
};
const map = new MeshMap(
  getElement("map"),
  geometry,
  names,
  (node) => setSelection(node === null ? {} : { node }),
  showTooltip,
);
const panel = new Panel(mesh, revealSelection);
const card = new Card(mesh, geometry.neighbors, revealSelection, (command) =>
  sendCommand(
    "faults",
    command,
    command.action === "repair"
      ? `Its neighbors may distrust a repaired device for up to ${formatDuration(mesh.period_s)}.`
      : "The change shows in the next round.",
  ),
);
const clock = new Clock(mesh, savedTimeS, () => (state.needsRefresh = true));

function setSelection(selection) {
  Object.assign(state, { selection, needsRefresh: true });
  map.updateScene({ selected: selection.node ?? null });
}

function revealSelection(selection) {
  setSelection(selection);
  if (selection.node !== undefined) map.revealNode(selection.node);
  if (selection.farm !== undefined)
    map.revealFarm(geometry.farms.find(({ name }) => name === selection.farm));
}

function showTooltip(node, x, y) {
  const { layer, snapshot } = state;
  const tooltip = getElement("tooltip");
  tooltip.hidden = node === null || snapshot === null;
  if (tooltip.hidden) return;
  const value = layer.getColumn?.(snapshot).values[node] ?? null;
  tooltip.textContent = `${names[node]}: ${STATES[snapshot.states[node]].title}${value === null ? "" : `, ${formatQuantity(value, layer.unit)}`}`;
  Object.assign(tooltip.style, { left: `${x + 14}px`, top: `${y + 14}px` });
}

/** Sends a command to the test cluster, and shows `confirmation` or the error until the next round. */
async function sendCommand(path, body, confirmation) {
  const timeS = state.snapshot?.time_s;
  const message = await requestJson(path, body).then(
    () => confirmation,
    (error) => error.message,
  );
  Object.assign(state, { command: { timeS, message }, needsRefresh: true });
}

function renderView(selection, snapshot, detail) {
  // Node indexes are valid for one manifest only.
  if (snapshot.manifest_version !== mesh.manifest_version) {
    clock.saveTime();
    return location.reload();
  }
  Object.assign(state, { snapshot, receivedAtS: Date.now() / 1000 });
  if (snapshot.round?.time_s > state.command?.timeS) state.command = null;
  showStatus(snapshot.cycle.status, snapshot.cycle.sentence, snapshot.is_out_of_contact);
  const countdown = snapshot.interval_s
    ? ""
    : `Next scheduled round in ${formatDuration(snapshot.next_round_in_s)}.`;
  getElement("countdown").textContent = `${state.command?.message ?? ""} ${countdown}`;
  map.updateScene({
    symbols: applyLayer(state.layer, mesh, snapshot),
    cutLinks: snapshot.cut_links,
    corrupt: snapshot.corrupt,
  });
  clock.renderSnapshot(snapshot);
  panel.renderSnapshot(snapshot);
  card.renderSelection(selection, detail, snapshot);
}

async function refreshView() {
  const [{ selection }, query] = [state, formatTimeQuery(clock.timeS)];
  let snapshot, detail;
  try {
    snapshot = await requestJson(`snapshot${query}`);
    if (selection.node !== undefined && snapshot.manifest_version === mesh.manifest_version)
      detail = await requestJson(`devices/${selection.node}${query}`);
  } catch (error) {
    return showStatus("fault", `Out of date since ${formatTime(state.receivedAtS)}. ${error.message}`, true);
  }
  renderView(selection, snapshot, detail);
}

getElement("source").textContent = `${mesh.title} · ${formatCount(names.length)} devices`;
for (const layer of layers) {
  const button = createElement(
    "button",
    { ariaPressed: String(layer === state.layer) },
    formatName(layer.name),
  );
  button.onclick = () => {
    for (const other of getElement("layers").children) other.ariaPressed = String(other === button);
    Object.assign(state, { layer, needsRefresh: true });
  };
  getElement("layers").append(button);
}
getElement("zoom-in").onclick = () => map.zoomView(1.6);
getElement("zoom-out").onclick = () => map.zoomView(1 / 1.6);
getElement("zoom-fit").onclick = () => map.fitView();
getElement("run-round").hidden = !mesh.can_inject_faults;
getElement("run-round").onclick = () => sendCommand("rounds", {}, "A round has been requested.");
attachSearch(
  names,
  geometry.farms.map((farm) => farm.name),
  revealSelection,
);

for (let refreshedAtMs = 0; ; await waitForDelay(FRAME_INTERVAL_MS)) {
  clock.advancePlayback();
  const isLive = !mesh.is_replay || document.body.classList.contains("out-of-date");
  if (
    document.hidden ||
    !(state.needsRefresh || (isLive && performance.now() - refreshedAtMs > LIVE_INTERVAL_MS))
  )
    continue;
  state.needsRefresh = false;
  await refreshView();
  refreshedAtMs = performance.now();
}
