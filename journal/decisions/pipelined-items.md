# Long items across many hops

A relay forwards a message only once it has all of it. A batch of 2 kB crosses up to 44 hops, so its time was the product of its frames and its hops.

Slowest device on `valley` at 4,000 devices, mean of five seeds:

| variant | second cycle | first cycle |
| --- | --- | --- |
| **Split at the source, join at the targets; a second copy of a critical frame where it gains a quarter of its airtime** | 19.6 s | 21.7 s |
| No splitting | 20.1 s | 25.8 s |
| A second copy only where it gains its whole airtime | 21.3 s | |
| No second copy | 21.6 s | |

The first cycle gains most, since its batches hold every input in full. Relays stay stateless: a fragment is an ordinary item.

I expected the second copies to be a third of a small mesh's bytes. Without them, 40 devices sent 12% less and took 0.8 s longer, so they stay.

## Shorter fragments

In the sharded round, a proposal of 750 to 900 bytes crosses 35 hops with a route of about 130 bytes. With fragments of at least 400 bytes and four times the route, it travelled whole.
First cycles of `valley` at 4,000 devices, in seconds until the slowest device; each figure is one run:

| radio | seeds | before | proposals and summaries in 220 bytes | every item in 200 bytes, and twice the route |
| --- | --- | --- | --- | --- |
| `wisun_fsk_50`, frames of 200 bytes | 2 | 43.6 | 38.2 | **31.7** |
| `ideal` | 1, 2 | 13.2, 14.6 | **12.5, 14.3** | 13.8 on average |
| `hopping` without MAC retries | 1 | **31.9**; 139 kB | 32.2 | 31.9; 189 kB |

The slow radio sends as many frames either way, so its fragments cost only their headers. Where frames collide, each fragment meets the previous one at the next relay. So only radios with short frames split every item more finely, and the `ideal` medium only the proposal, which then reaches the last site 0.7 s sooner.
