// Loads the mesh, then polls snapshots. At most one refresh is in flight, so a slow server builds no queue.

import { Allotments } from "./allotments.js";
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
import { partitionLinks, renderHealth } from "./health.js";
import { applyLayer, listLayers } from "./layers.js";
import { MeshMap } from "./map.js";
import { Panel } from "./panel.js";
import { Report } from "./report.js";
import { attachSearch } from "./search.js";
import { STATES } from "./symbols.js";

const LIVE_INTERVAL_MS = 500;
const REPLAY_INTERVAL_MS = 2000;
const FRAME_INTERVAL_MS = 60;

const waitForDelay = (delayMs) => new Promise((resolve) => setTimeout(resolve, delayMs));

function showStatus(status, sentence, isOutOfDate) {
  getElement("status").className = status;
  renderIfChanged(getElement("sentence"), sentence, () => [sentence]);
  document.body.classList.toggle("out-of-date", isOutOfDate);
}

/** A server that refuses the page's time has been replaced by one with a live source. */
function reloadIfRefused(error, timeS) {
  if (error.code === "invalid_request" && timeS !== null) location.reload();
}

async function loadMesh(timeS) {
  for (;;) {
    const mesh = await requestJson(`mesh${formatTimeQuery(timeS)}`).catch((error) => {
      reloadIfRefused(error, timeS);
      showStatus("fault", `${error.message} Trying again.`, true);
    });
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
  detail: null,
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
const allotments = new Allotments(mesh);
const panel = new Panel(mesh, allotments, revealSelection);
const farmNames = geometry.farms.map((farm) => farm.name);
const clock = new Clock(mesh, savedTimeS, () => (state.needsRefresh = true));
const report = new Report(mesh, farmNames, (timeS) => clock.setTime(timeS));
const openReport = (options) => state.snapshot && report.openDialog(state.snapshot, options);
const card = new Card(mesh, geometry.neighbors, allotments, {
  onSelect: revealSelection,
  onReport: (farm) => openReport({ farm }),
  onFault: (command) =>
    sendCommand(
      "faults",
      command,
      command.action === "repair"
        ? `Its neighbors may distrust a repaired device for up to ${formatDuration(mesh.period_s)}.`
        : "The change shows in the next round.",
    ),
});

/** Draws what the user has chosen from the last snapshot, so it works while the server does not answer. */
function renderChoices() {
  const { layer, selection, snapshot, detail } = state;
  if (snapshot === null) return;
  map.updateScene({ symbols: applyLayer(layer, mesh, snapshot) });
  card.renderSelection(
    selection,
    detail?.node === selection.node ? (detail?.content ?? null) : null,
    snapshot,
  );
}

function setSelection(selection) {
  Object.assign(state, { selection, needsRefresh: true });
  map.updateScene({ selected: selection.node ?? null });
  renderChoices();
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

function renderView(snapshot, detail) {
  // Node indexes are valid for one layout only. A ledger's slider passes from one to the next.
  if (snapshot.layout_id !== mesh.id) {
    if (!mesh.is_replay) clock.saveTime(snapshot.interval_s?.[0] ?? 0);
    return location.reload();
  }
  Object.assign(state, { snapshot, detail, receivedAtS: Date.now() / 1000 });
  if (snapshot.round?.time_s > state.command?.timeS) state.command = null;
  showStatus(snapshot.cycle.status, snapshot.cycle.sentence, snapshot.is_out_of_contact);
  const countdown = snapshot.interval_s
    ? ""
    : `Next scheduled round in ${formatDuration(snapshot.next_round_in_s)}.`;
  getElement("countdown").textContent = `${state.command?.message ?? ""} ${countdown}`;
  getElement("show-last").hidden = snapshot.last_recorded_s === null;
  const [failedLinks, poorLinks] = partitionLinks(snapshot.health);
  map.updateScene({ cutLinks: [...snapshot.cut_links, ...failedLinks], poorLinks, corrupt: snapshot.corrupt });
  renderHealth(mesh, snapshot.health, revealSelection);
  // Without a recorded round, the reports are those of an earlier cycle.
  document.body.classList.toggle("earlier-health", snapshot.round === null);
  clock.renderSnapshot(snapshot);
  panel.renderSnapshot(snapshot);
  renderChoices();
}

async function refreshView() {
  const [{ node }, timeS] = [state.selection, clock.timeS];
  const query = formatTimeQuery(timeS);
  let snapshot, content;
  try {
    snapshot = await requestJson(`snapshot${query}`);
    if (node !== undefined && snapshot.layout_id === mesh.id)
      content = await requestJson(`devices/${node}${query}`);
  } catch (error) {
    reloadIfRefused(error, timeS);
    return showStatus("fault", `Out of date since ${formatTime(state.receivedAtS)}. ${error.message}`, true);
  }
  renderView(snapshot, content?.layout_id === mesh.id ? { node, content } : null);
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
    state.layer = layer;
    renderChoices();
  };
  getElement("layers").append(button);
}
getElement("zoom-in").onclick = () => map.zoomView(1.6);
getElement("zoom-out").onclick = () => map.zoomView(1 / 1.6);
getElement("zoom-fit").onclick = () => map.fitView();
getElement("run-round").hidden = !mesh.can_inject_faults;
getElement("run-round").onclick = () => sendCommand("rounds", {}, "A round has been requested.");
getElement("show-last").onclick = () => clock.setTime(state.snapshot.last_recorded_s);
getElement("list-water").onclick = () => openReport({});
getElement("list-late").onclick = () => openReport({ isLateOnly: true });
attachSearch(names, farmNames, revealSelection);

for (let refreshedAtMs = 0; ; await waitForDelay(FRAME_INTERVAL_MS)) {
  clock.advancePlayback();
  const intervalMs = mesh.is_replay ? REPLAY_INTERVAL_MS : LIVE_INTERVAL_MS;
  if (document.hidden || !(state.needsRefresh || performance.now() - refreshedAtMs > intervalMs)) continue;
  state.needsRefresh = false;
  await refreshView();
  refreshedAtMs = performance.now();
}
