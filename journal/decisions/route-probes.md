# Probing routes before the round

> Describes deleted code: the first protocol. Successor: [overload.md](overload.md).

## Problem

On about one `valley` seed in six at 4,000 devices, the first cycle was 3 to 4 s slower than the later ones, and so was the worst cycle of all. Each
corrupt relay is caught by its neighbors long before the round, but the rest of the mesh hears of it only from the first census. One traced aggregate
met four such relays in turn, backtracked after each, and took 64 hops. Any relay that died since the last census has the same effect.

## Options

| option | verdict |
| --- | --- |
| Flood signed accusations | On paper: 80 accusations on 2.4 links a device are 15 kB, more than a whole cycle. |
| Flood unsigned hints | On paper: one corrupt device could bend every route. |
| An extra round at boot | On paper: half a cycle's bytes, and absence timeouts would start while devices are still being switched on. |
| Relays remember what passing envelopes found | On paper: the first envelope still explores, and a region's aggregates all leave at once. |
| **A small probe from each site to its parent's when the input window opens** | Chosen. |

The probe is returned only if it met a failed link, and its way back explores the detour too. The first attempt of the census aggregate starts out with
those links, and its retry interval counts the detour's hops.

## Result

`valley`, 4,000 devices, Jacobi, first cycle, 20 seeds. Probes add about 40 B of messages to a device.

| | mean | the three slow seeds |
| --- | --- | --- |
| without | 21.4 s | 25.3, 27.1, 28.1 s |
| probes | 21.1 s | 23.6, 23.8, 28.1 s |
| and the longer retry interval | 21.0 s | 23.8, 22.9, 28.6 s |

The third seed is the one that I had traced, and it gained nothing: its shortest sound route is 55 hops. The mean barely moves. The probes stay because the
target is the worst cycle.
