# The way down: regions evaluate their cells

> Describes deleted code: the first protocol. Successors: [one-log.md](one-log.md), whose sites still evaluate their cells, and [outcomes.md](outcomes.md).

## Problem

After the direct solver's last root was certified, the slowest of 4,000 devices needed 6.3 s more on `valley` and 9.1 s
on `steady`, although a small root floods the mesh in about 4.5 s. Each device back-substituted along its own path, so
it needed the detail of every level. The root's rode in the flood, which made that 1.1 kB long on `steady`, and took 8.2 s.
The next level's went to every device too, in one multicast for each 60 devices. Roots and details were 36 to 46 kB of the
messages of the device that relayed most, before second copies and retransmissions.

## Method

A temporary trace logged each message that an agent handed to a link. **Down** is the time from the last root's first
transmission to the last settled device, and **up** that from the allocation's root to the last root. Figures are means
over seeds, at 4,000 devices with `direct`. Means of five seeds differ by about 0.3 s for no reason. Routing and site
placement changed during this work, so only rows of one table can be compared. The first two tables count `covert`
devices too, which adds up to 0.3 s.

Rows marked *emulated* replaced a message's bytes on the radio by fewer, and kept its content in a table outside the
simulation. They bound what a format could gain before it is built.

## Decision

Details go only to the witnesses of the regions. Those hold the rest of their region's details already, since they computed
them. Once the root is known they call `Algorithm::evaluate_cell` for each cell, certify these **cell results** under a
hash of the root, and send each device one item. The flooded root has 288 B.

A device that gets no cell result fetches the details and calls the same function, so it gets the same bits. Hence the
second vote needs no repetition, and a downstream stage's witnesses may use either source.

Seeds 41 to 45; three cycles before, one after:

| | up | down | median; busiest |
| --- | --- | --- | --- |
| `valley`, details to every device | 4.1 s | 6.3 s | 14.9; 173 kB |
| `valley`, cell results, first version | 3.6 s | 7.3 s | 13.7; 159 kB |
| `steady`, details to every device | 4.8 s | 9.1 s | 17.1; 195 kB |
| `steady`, cell results, first version | 4.5 s | 7.9 s | 13.7; 169 kB |

I had estimated 5 s for `valley`, and the first version was slower there than what it replaced. The estimate assumed idle
links. But the regions' sites lie near the root, and the results of a quarter of the mesh then cross one bridge: about 20
messages of 650 B, each sent two or three times. A hop took 140 ms instead of 85. The old details had crossed earlier,
which is also why they slowed the sweep.

## What did not help

`valley`, seeds 41 to 45, one change each:

| change | down |
| --- | --- |
| none | 7.0 s |
| second copies to the last hop | 7.4 s |
| no second copies | 8.1 s |
| second copies only toward the farthest 30% of the devices | 7.4 s |
| one distributor in place of two | 7.2 s |
| one message a frame | 7.4 s |
| a list of targets in 10 B in place of 110 (emulated) | 7.4 s |
| through the distributors of each zone of 60 devices | 7.4 s |
| the same, with one certificate for two zones | 10.7 s (one run of 22.7 s, not diagnosed) |
| the same, with one certificate for the region | 9.8 s |

Sharing a certificate saves bytes, but relays store and forward, so the larger message loses more on each of 25 hops.

## What did: smaller messages, and one in a frame

Neither helps much alone, and that hid both for a while. Two messages of 480 B fit one frame, so the link packed them, and
they crossed every hop as 960 B. `valley`, seeds 1 to 5 and 41 to 45:

| message on the long branches | packed | one a frame |
| --- | --- | --- |
| 650 B | 6.9 s | 6.7 s |
| 470 B (emulated) | 6.8 s | 6.0 s |
| 310 B (emulated) | | 5.2 s |
| 90 B (emulated) | 4.9 s | |

The product reaches about 470 B in three ways:

- Results go to the two distributors of each zone of about 60 devices, so the long branch carries two targets (100 B less).
  With the emulated payload that took 6.1 s against 6.0 s for a short list of targets, and needs no new format.
- Values are multiples of a power of two, bit-packed as offsets from the cell's minimum. They may use half of the tolerance
  that the solver left. The error of an answer rose from 1e-11 to a few 1e-7, so this is off where values are computed on.
- The constant summary digest is left out (20 B). So are the digests that a receiver can compute (100 B, in the first version too).

With these, down is 5.8 s on `valley` and 6.4 s on `steady` on those ten seeds, and the flood alone takes 4.1 s. Roots and
details are 12 to 15 kB at the device that relays most.

## Not built

`steady`, the same ten seeds, against 6.5 s:

| option | down | why not |
| --- | --- | --- |
| the root's detail split by child, 620 B in place of 1,130 (emulated) | 6.1 s | It needs a second kind of node in the hash tree and a second error term, for 2% of a round. |
| results without a certificate, behind one shared head (emulated as 310 B) | 5.8 s | Relays would have to buffer what they cannot verify yet. The emulation also ignores waiting for the head. |
| the root's detail to four witnesses in place of five | 6.5 s | no gain |
| second copies of the root's detail to the last hop | 6.6 s | no gain |
| one distributor at the root | 6.7 s | no gain |

A sweep that follows an iteration still sends its details to the devices while it climbs, since they are the final values
already. Cell results took Jacobi 20.7 s against 20.2 s on `valley` (whole round, seeds 1, 41 and 42), for 12.3 against 13.6 kB.

## Tails and failures

In runs without crashes I found no honest device whose push was lost. The outliers that looked like that were `covert`
devices: suspects get no push, and fetch after the timeout. Most fetches are merely early, and go only to the neighbors.
A timeout half as long again removed 96% of them and 0.2 kB, but it also delays every real repair. At 40,000
devices the results queue on the bridges: down is 19 s against a flood of 11.5 s, and early fetches cost 0.9 kB and no time.
The timeout therefore grows with that queue's airtime, which adds 0.9 s at 4,000 devices.

Crashing witnesses of a region just after the allocation found two defects (200 devices, ideal links, 3 s without the crash):

| defect | fix | last device |
| --- | --- | --- |
| When the root overtook a witness's own certificate, it dropped its details and had to fetch them. | It keeps them, by digest. | 7 s to 4 s with the hub crashed; 7 s to 6 s in another region |
| Only two witnesses ever pushed. | Every witness pushes if the hub has not signed. | 10 s to 4 s, with both crashed |

The second fix costs nothing measurable without crashes (6.4 and 6.6 s). A crash that leaves the site no certificate at all
still costs about 30 s, nearly all of it before the root. Also pushing the cells' details to the devices in that case changed nothing.

Fetch attempts 0 to 2 had one attempt number on the radio, so relays dropped a repetition as a duplicate; they now differ.
A reply goes to the requester's whole cell and holds the whole path, so twelve equal replies become one. With every vote for
cell results dropped, the last of 200 devices settled after 9 s in place of 14 s.

## Result

Seeds 41 to 45, three cycles each. The whole round also gained from changes to the census, routing and placement.

| | down, mean (worst), before | after | round, worst, before | after |
| --- | --- | --- | --- | --- |
| `valley` | 6.0 s (7.6 s) | 6.1 s (8.0 s) | 27.9 s | 26.6 s |
| `steady` | 9.1 s (13.1 s) | 6.8 s (8.3 s) | 31.2 s | 24.9 s |

So on `valley` the way down is no faster. It gains there only through the sweep that details no longer congest, and in bytes:
roots and details fell from 36 to 13 kB at the device that relays most, and on `steady` from 46 to 15 kB.
