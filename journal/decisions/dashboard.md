# Drawing 4,000 devices

The map must stay smooth at 4,000 devices and 7,400 links, on a laptop that may have no GPU acceleration. The measure is the time
between animation frames while zooming on every frame, in headless Chromium at 1440 x 860 with software rasterization. The
machine's load average was above 100 on 32 cores for both rows at 4,000 devices.

| drawing | devices | median | longest |
| --- | --- | --- | --- |
| Redraw on every frame: sprites for devices, one path for links, a prerendered image for farms | 1,000 | 16.7 ms | 33.3 ms |
| The same | 4,000 | 33.2 ms | 83.3 ms |
| Scale the last image while the view moves, and redraw 100 ms after it rests (chosen) | 4,000 | 16.7 ms | 16.8 ms |

Sprites and a cached farm image were expected to be enough, and they missed every second frame. Scaling the last image costs a
blurred or blank margin during the gesture, so meshes below 800 devices are still redrawn on every frame. SVG (11,000 elements)
and WebGL (which needs a GPU or a slow emulation) were not built.

The server derives every state and explanation, and the page only draws. A replay is therefore a binary search per device in
the same code that follows a live cluster, and the texts have one source, the agent's. The page polls with one request in flight,
so a slow browser builds no queue.
