# Lazy acknowledgments under MAC retries

## Problem

On Wi-SUN the MAC acknowledges and retries every frame, and the link acknowledged each one again. In the round model, at 4,000 devices in one phase, a cycle had 37,000 data frames, 32,000 acknowledgment frames and 28,000 collisions.
An acknowledgment frame carries 5 bytes and occupies about 24 ms with its MAC retries, against 49 ms for a frame of 300 bytes.

The [window of one frame](hidden-terminals.md) made that worse in two ways. A multicast waited for each child's acknowledgment before it served the next child. And on a chain A, B, C, the next frame of A left just when C acknowledged to B, and those two do not hear each other.
An oracle that delivered acknowledgments without airtime took the round from 23.2 to 18.7 s, so the acknowledgments were worth attacking.

## Options

Seconds until the last device of the modeled round, means of 18 rounds of `valley` on seeds 1 to 3. The standard error is about 0.3 s. Each row includes the previous bold rows.

| link rule | s | busiest device, kB |
| --- | --- | --- |
| one frame in flight, prompt acknowledgments | 23.2 | 98 |
| one frame on each link, not each device | 21.8 | 100 |
| **no window** | 21.2 | 106 |
| acknowledgments after 150 ms; **300 ms**; 600 ms; 900 ms | 19.3; 19.0 to 19.5; 19.6; 21.1 | 102; 98; 90; 83 |
| **a first pause of 0.4 collision times, and no second backoff by load** | 19.1 | 100 |
| **a timeout that allows for 70% of the MAC's retries** | 18.2 | 101 |
| **lower classes fill a frame, and a reported gap is retransmitted at once** | 17.6 | 103 |

The implementation measures 17.7 s and 100 kB. The delay is twice the occupancy of a full frame, so that it scales with the radio.

These gained nothing on top of it:

| variant | s | kB |
| --- | --- | --- |
| a gap of 100 or 200 ms between the frames of a link | 17.8; 18.2 | 101; 99 |
| two or four frames in flight on each link | 18.2; 17.7 | 99; 100 |
| a timeout of only 100 ms beyond the expected acknowledgment | 17.7 | 117 |
| that, without any pause after a timeout | 19.8 | 161 |
| that, with a second copy of each short critical frame | 22.2 | 137 |
| 500 ms for urgent data and 900 ms for normal data | 18.0 | 87 |
| no coalescing of normal data behind frames in flight | 18.9 | 134 |
| coalescing of critical data too | 21.1 | 98 |
| routes that ignore the load of their relays | 17.6 | 101 |

## Wrong guesses

- **That acknowledgments were not the cause,** as an earlier oracle had shown. That held without MAC retries and with 24 bytes of overhead.
- **That fewer acknowledgments would be the gain.** Their number fell by only 4%, since most links carry one frame at a time. The gain is that they leave after the flow has passed, and that nothing waits for them.
- **That the window could go everywhere.** Two masts with 12 hidden leaves each then took 31 to 50 s, against about 25 s. So background data always keeps the window, a device keeps it if it or a neighbor has more than six senders, and every device returns to it during congestion.
