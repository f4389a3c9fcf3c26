// Turns pointer events into taps, hovers, drags and pinches.

const CLICK_TOLERANCE_PX = 4;

/** Returns the midpoint of the first two `pointers`, and their distance. */
function measurePointers(pointers) {
  const [[x0, y0], [x1, y1] = [x0, y0]] = pointers.values();
  return { x: (x0 + x1) / 2, y: (y0 + y1) / 2, distance: Math.hypot(x1 - x0, y1 - y0) };
}

export function attachGestures(canvas, { onTap, onHover, onPan, onZoom }) {
  const pointers = new Map();
  let travelPx = 0;
  canvas.onpointerdown = ({ pointerId, offsetX, offsetY }) => {
    canvas.setPointerCapture(pointerId);
    travelPx = pointers.size === 0 ? 0 : Infinity;
    pointers.set(pointerId, [offsetX, offsetY]);
  };
  canvas.onpointermove = ({ pointerId, offsetX, offsetY }) => {
    onHover(pointers.size === 0 ? [offsetX, offsetY] : null);
    if (!pointers.has(pointerId)) return;
    const before = measurePointers(pointers);
    const after = measurePointers(pointers.set(pointerId, [offsetX, offsetY]));
    travelPx += Math.hypot(after.x - before.x, after.y - before.y);
    if (travelPx > CLICK_TOLERANCE_PX) onPan(after.x - before.x, after.y - before.y);
    if (before.distance > 0 && after.distance > 0) onZoom(after.distance / before.distance, after.x, after.y);
  };
  canvas.onpointerup = ({ pointerId, offsetX, offsetY }) => {
    if (pointers.delete(pointerId) && travelPx <= CLICK_TOLERANCE_PX) onTap(offsetX, offsetY);
  };
  canvas.onpointercancel = ({ pointerId }) => void pointers.delete(pointerId);
  canvas.onpointerleave = () => onHover(null);
  const handleWheel = (event) => {
    event.preventDefault();
    onZoom(Math.exp(-event.deltaY / 400), event.offsetX, event.offsetY);
  };
  canvas.addEventListener("wheel", handleWheel, { passive: false });
}
