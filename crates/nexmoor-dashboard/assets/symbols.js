// The colors and shapes of devices. Each state has its own shape too, for readers who cannot tell the colors apart.

export const STATES = {
  unknown: { title: "Unknown", color: "#a9b3b3", shape: "circle", size: 0.7 },
  counted: { title: "Took part", color: "#7dbfae", shape: "circle", size: 0.8 },
  running: { title: "Computing", color: "#7fa6cf", shape: "circle", size: 0.8 },
  settled: { title: "Finished", color: "#17957f", shape: "circle", size: 1 },
  partial: { title: "Held back", color: "#e08a00", shape: "triangle", size: 1.25 },
  no_value: { title: "No value", color: "#a9b3b3", shape: "circle", size: 0.7 },
  no_reading: { title: "No valid reading", color: "#a35a1c", shape: "inverted_triangle", size: 1.4 },
  suspended: { title: "Suspended", color: "#5d6d71", shape: "bar", size: 1.4 },
  absent: { title: "Absent", color: "#6b5ca5", shape: "ring", size: 1.4 },
  missing: { title: "Missing", color: "#a63fb8", shape: "square", size: 1.3 },
  excluded: { title: "Excluded", color: "#c62f3e", shape: "diamond", size: 1.6 },
  stopped: { title: "Stopped", color: "#1d2a2e", shape: "cross", size: 1.4 },
};

/** The ring around a device that the testbed has corrupted, or that the attached agent suspects. */
export const CORRUPT_RING = { color: STATES.excluded.color, shape: "ring", size: 1.4 };

const RAMP = [
  [246, 222, 128],
  [142, 205, 150],
  [58, 165, 178],
  [42, 104, 172],
  [38, 42, 112],
];
export const RAMP_COLORS = Array.from({ length: 32 }, (_, step) => {
  const position = (step / 31) * (RAMP.length - 1);
  const index = Math.min(Math.floor(position), RAMP.length - 2);
  const channels = RAMP[index].map((low, k) =>
    Math.round(low + (RAMP[index + 1][k] - low) * (position - index)),
  );
  return `rgb(${channels})`;
});

const POLYGONS = {
  triangle: [
    [0, -1.1],
    [1, 0.75],
    [-1, 0.75],
  ],
  inverted_triangle: [
    [0, 1.1],
    [1, -0.75],
    [-1, -0.75],
  ],
  bar: [
    [-1, -0.35],
    [1, -0.35],
    [1, 0.35],
    [-1, 0.35],
  ],
  square: [
    [-0.8, -0.8],
    [0.8, -0.8],
    [0.8, 0.8],
    [-0.8, 0.8],
  ],
  diamond: [
    [0, -1],
    [1, 0],
    [0, 1],
    [-1, 0],
  ],
};

/** Draws one symbol, centered on (x, y). */
export function drawSymbol(context, { color, shape, size }, x, y, baseRadius) {
  const radius = baseRadius * size;
  context.fillStyle = context.strokeStyle = color;
  context.lineWidth = Math.max(1.3, radius / 2.4);
  context.beginPath();
  if (shape === "cross") {
    for (const sign of [-0.75, 0.75]) {
      context.moveTo(x - 0.75 * radius, y - sign * radius);
      context.lineTo(x + 0.75 * radius, y + sign * radius);
    }
  } else if (shape in POLYGONS) {
    for (const [east, south] of POLYGONS[shape]) context.lineTo(x + east * radius, y + south * radius);
  } else {
    context.arc(x, y, shape === "ring" ? 0.75 * radius : radius, 0, 2 * Math.PI);
  }
  if (shape === "cross" || shape === "ring") context.stroke();
  else context.fill();
}

/** Returns a square canvas that holds one symbol of `radius` device pixels. */
export function createSprite(symbol, radius) {
  const canvas = document.createElement("canvas");
  canvas.width = canvas.height = 2 * Math.ceil(1.15 * radius * symbol.size + 1);
  drawSymbol(canvas.getContext("2d"), symbol, canvas.width / 2, canvas.width / 2, radius);
  return canvas;
}
