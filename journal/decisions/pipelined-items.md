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
