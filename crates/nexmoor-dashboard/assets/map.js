// The canvas map: pan, zoom, hit testing and drawing. Farms and links are redrawn only when the view changes.

import { formatFarm } from "./dom.js";
import { attachGestures } from "./gestures.js";
import { CORRUPT_RING, createSprite } from "./symbols.js";

const CLICK_TOLERANCE_PX = 4;
// While the view of a larger mesh moves, the last image is scaled, and it is redrawn once the view rests.
const MIN_DEFERRED_DEVICE_COUNT = 800;
const REDRAW_DELAY_MS = 100;

export class MeshMap {
  scene = { symbols: [], selected: null, cutLinks: [], poorLinks: [], corrupt: [] };
  #background = document.createElement("canvas");
  #sprites = new Map();
  #image = document.createElement("canvas");
  #drawnView = null;
  #isSceneChanged = true;
  #isFramePending = false;
  #redrawTimer = null;
  #isFitted = true;

  /** `onSelect(node)` and `onHover(node, x, y)` receive null where there is no device. */
  constructor(canvas, geometry, names, onSelect, onHover) {
    Object.assign(this, { canvas, geometry, names });
    this.fitView();
    new ResizeObserver(() => (this.#isFitted ? this.fitView() : this.#setView({ ...this.view }))).observe(
      canvas,
    );
    attachGestures(canvas, {
      onTap: (x, y) => onSelect(this.findNode(x, y)),
      onHover: (position) => (position ? onHover(this.findNode(...position), ...position) : onHover(null)),
      onPan: (x, y) => this.#setView({ scale: this.view.scale, x: this.view.x + x, y: this.view.y + y }),
      onZoom: (factor, x, y) => this.zoomView(factor, x, y),
    });
  }

  #getFittedScale() {
    const { bounds } = this.geometry;
    return Math.max(
      1e-9,
      Math.min(
        (this.canvas.clientWidth - 24) / bounds.width,
        (this.canvas.clientHeight - 100) / bounds.height,
      ),
    );
  }

  #setView(view) {
    this.view = view;
    this.#isFitted = false;
    if (this.names.length < MIN_DEFERRED_DEVICE_COUNT) return this.updateScene({});
    clearTimeout(this.#redrawTimer);
    this.#redrawTimer = setTimeout(() => this.updateScene({}), REDRAW_DELAY_MS);
    this.#requestFrame();
  }

  #centerView([east, south], scale) {
    this.#setView({
      scale,
      x: this.canvas.clientWidth / 2 - east * scale,
      y: this.canvas.clientHeight / 2 - south * scale,
    });
  }

  fitView() {
    const { left, top, width, height } = this.geometry.bounds;
    this.#centerView([left + width / 2, top + height / 2], this.#getFittedScale());
    this.#isFitted = true;
  }

  zoomView(factor, x = this.canvas.clientWidth / 2, y = this.canvas.clientHeight / 2) {
    const fitted = this.#getFittedScale();
    const scale = Math.max(
      fitted / 2,
      Math.min(this.view.scale * factor, Math.max(fitted, 300 / this.geometry.spacing)),
    );
    const ratio = scale / this.view.scale;
    this.#setView({ scale, x: x - (x - this.view.x) * ratio, y: y - (y - this.view.y) * ratio });
  }

  /** Zooms to `node`, unless the whole mesh is already legible. */
  revealNode(node) {
    const scale = 40 / this.geometry.spacing;
    if (!this.#isFitted || this.view.scale < scale / 2)
      this.#centerView(this.geometry.positions[node], Math.max(scale, this.view.scale));
  }

  revealFarm({ x, y, count }) {
    const scale =
      Math.min(this.canvas.clientWidth, this.canvas.clientHeight) /
      (2 * Math.sqrt(count) * this.geometry.spacing);
    this.#centerView([x, y], Math.max(scale, this.#getFittedScale()));
  }

  getScreenPosition(node) {
    const [east, south] = this.geometry.positions[node];
    return [east * this.view.scale + this.view.x, south * this.view.scale + this.view.y];
  }

  #getRadius() {
    return Math.round(4 * Math.max(1.5, Math.min(11, 0.21 * this.geometry.spacing * this.view.scale))) / 4;
  }

  findNode(x, y) {
    let [nearest, limit] = [null, this.#getRadius() + 8];
    for (let node = 0; node < this.names.length; node++) {
      const [nodeX, nodeY] = this.getScreenPosition(node);
      const distance = Math.hypot(nodeX - x, nodeY - y);
      if (distance < limit) [nearest, limit] = [node, distance];
    }
    return nearest;
  }

  updateScene(changes) {
    Object.assign(this.scene, changes);
    this.#isSceneChanged = true;
    this.#requestFrame();
  }

  #requestFrame() {
    if (this.#isFramePending) return;
    this.#isFramePending = true;
    requestAnimationFrame(() => {
      this.#isFramePending = false;
      if (this.#isSceneChanged) this.#drawScene();
      this.#isSceneChanged = false;
      const { scale, x, y } = this.#drawnView;
      const [context, ratio] = [this.canvas.getContext("2d"), this.view.scale / scale];
      const offsets = [this.view.x - x * ratio, this.view.y - y * ratio].map(
        (offset) => offset * devicePixelRatio,
      );
      context.clearRect(0, 0, this.canvas.width, this.canvas.height);
      context.drawImage(this.#image, ...offsets, this.#image.width * ratio, this.#image.height * ratio);
    });
  }

  #isVisible([x, y], margin) {
    return x > -margin && y > -margin && x < this.width + margin && y < this.height + margin;
  }

  #strokeLinks(context, links, color, lineWidth, dashes = []) {
    Object.assign(context, { strokeStyle: color, lineWidth });
    context.setLineDash(dashes);
    context.beginPath();
    for (const [first, second] of links) {
      context.moveTo(...this.getScreenPosition(first));
      context.lineTo(...this.getScreenPosition(second));
    }
    context.stroke();
    context.setLineDash([]);
  }

  #drawBackground() {
    const { bounds, farmImage, links } = this.geometry;
    const { scale, x, y } = this.view;
    [this.width, this.height] = [this.canvas.clientWidth, this.canvas.clientHeight];
    for (const canvas of [this.canvas, this.#background, this.#image]) {
      canvas.width = Math.max(1, this.width * devicePixelRatio);
      canvas.height = Math.max(1, this.height * devicePixelRatio);
    }
    const context = this.#background.getContext("2d");
    context.scale(devicePixelRatio, devicePixelRatio);
    context.drawImage(
      farmImage,
      x + bounds.left * scale,
      y + bounds.top * scale,
      bounds.width * scale,
      bounds.height * scale,
    );
    const visibleLinks = links.filter((link) =>
      link.some((node) => this.#isVisible(this.getScreenPosition(node), 600)),
    );
    // A line of at most one device pixel is rasterized several times faster than a wider one.
    this.#strokeLinks(
      context,
      visibleLinks,
      "#8d9c96",
      Math.min(1 / devicePixelRatio, this.#getRadius() / 4),
    );
  }

  #drawScene() {
    if (this.#drawnView !== this.view) this.#drawBackground();
    this.#drawnView = this.view;
    const { symbols, selected, cutLinks, poorLinks, corrupt } = this.scene;
    const context = this.#image.getContext("2d");
    const radius = this.#getRadius();
    context.resetTransform();
    context.clearRect(0, 0, this.canvas.width, this.canvas.height);
    context.drawImage(this.#background, 0, 0);
    context.scale(devicePixelRatio, devicePixelRatio);
    if (selected !== null)
      this.#strokeLinks(
        context,
        this.geometry.neighbors[selected].map((other) => [selected, other]),
        "#1d2a2e",
        2,
      );
    this.#strokeLinks(context, poorLinks, "#e08a00", 5);
    this.#strokeLinks(context, cutLinks, "#c62f3e", 3, [5, 4]);
    context.resetTransform();
    symbols.forEach((symbol, node) => {
      const position = this.getScreenPosition(node);
      if (!this.#isVisible(position, 20)) return;
      const sprite = this.#getSprite(symbol, radius * devicePixelRatio);
      const [x, y] = position.map((coordinate) =>
        Math.round(coordinate * devicePixelRatio - sprite.width / 2),
      );
      context.drawImage(sprite, x, y);
    });
    context.scale(devicePixelRatio, devicePixelRatio);
    for (const node of corrupt) this.#strokeRing(context, node, 2.1 * radius, CORRUPT_RING.color, 1);
    if (selected !== null) this.#strokeRing(context, selected, 1.7 * radius + 4, "#1d2a2e", 2);
    this.#drawLabels(context, radius);
  }

  #getSprite(symbol, radius) {
    if (this.#sprites.get(symbol)?.radius !== radius)
      this.#sprites.set(symbol, { radius, sprite: createSprite(symbol, radius) });
    return this.#sprites.get(symbol).sprite;
  }

  #strokeRing(context, node, radius, strokeStyle, lineWidth) {
    Object.assign(context, { strokeStyle, lineWidth });
    context.beginPath();
    context.arc(...this.getScreenPosition(node), radius, 0, 2 * Math.PI);
    context.stroke();
  }

  #drawLabels(context, radius) {
    const { farms, spacing } = this.geometry;
    const { scale, x, y } = this.view;
    Object.assign(context, {
      textAlign: "center",
      lineJoin: "round",
      lineWidth: 3.5,
      strokeStyle: "#f6f6f0e0",
    });
    const drawText = (text, position) => {
      if (!this.#isVisible(position, 60)) return;
      context.strokeText(text, ...position, 160);
      context.fillText(text, ...position, 160);
    };
    Object.assign(context, { font: "11px system-ui, sans-serif", fillStyle: "#1d2a2e" });
    if (spacing * scale > 60) {
      this.names.forEach((name, node) => {
        const [nodeX, nodeY] = this.getScreenPosition(node);
        drawText(name, [nodeX, nodeY + 1.4 * radius + 11]);
      });
    }
    Object.assign(context, { font: "600 12px system-ui, sans-serif", fillStyle: "#3e4d42" });
    for (const farm of farms.filter(({ count }) => Math.sqrt(count) * spacing * scale > 110)) {
      drawText(farm.name && formatFarm(farm.name), [farm.x * scale + x, farm.y * scale + y]);
    }
  }
}
