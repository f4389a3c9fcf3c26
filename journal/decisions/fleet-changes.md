# Fleet changes

## The problem

A new manifest must reach every device with no coordinator while rounds go on. It has 179 kB at 1,000 devices and 716 kB at 4,000, which is 38 s of
airtime for one copy on `wisun_fsk_150`, and the mesh is dozens of hops across. Devices on two manifests cannot share a round, so for as long as both
are running, neither side is complete.

All figures are from `examples/fleet_change.rs` in `nexmoor-testbed`: `calm`, seed 1, one run each, the manifest handed to device 0. The protocol changed
between the tables, so compare rows within one. [The last section](#cost) has the final figures.

## The transfer

The signed file is a header and a hash tree of chunks in breadth-first order. That order makes a device's progress one number, the length of its verified
prefix, and a request one index. A device requests each chunk that its running manifest lacks from one neighbor, with 6 requests outstanding, and serves a
chunk as soon as it has verified it. The planner cuts the chunks (FastCDC) and the file records the boundaries, so the core needs no chunking library.

Retiring the middle one of 1,000 devices, each change alone:

| variant | to download | stored everywhere | sent per device: mean, busiest |
| --- | --- | --- | --- |
| as built: 512-byte chunks, 6 requests, a progress report every 4 hop times | 34 kB | 38 s | 81 kB, 323 kB |
| no reuse of chunks | 178 kB | 114 s | 379 kB, 1,220 kB |
| 1,024-byte chunks | 54 kB | 63 s | 114 kB, 448 kB |
| 3 requests | 34 kB | 37 s | 81 kB, 317 kB |
| 12 requests | 34 kB | 51 s | 80 kB, 314 kB |
| a progress report every 12 hop times | 34 kB | 50 s | 80 kB, 354 kB |

I expected progress reports to be a large part of the bytes, and they are not: a third as many saves nothing. Sent bytes are 2.1 to 2.4 times the download.
I did not break that down; lost frames, the small frames of the background priority, requests and acknowledgments all add to it. Three requests are as fast as
six; six stay so that one withheld chunk holds less of the window.

Bytes to download at 4,000 devices:

| variant | retire a device | remove a link |
| --- | --- | --- |
| as built | 73 kB | 6 kB |
| 256-byte chunks | 79 kB | 3 kB |
| 1,024-byte chunks | 88 kB | 8 kB |
| each link's ends stored next to its loss and delay | 104 kB | 4 kB |

Replacing a device changes 3 kB. Retiring one is dear because ids are indexes, so every later id in the links, zones and matrix changes. A binary patch
(bsdiff) should shrink that. I did not build it: a patch serves one base version, so devices that were off would still need this mechanism.

A corrupt neighbor cannot poison a download, since every chunk verifies. If it garbles or withholds a chunk, its requests move to any neighbor that has not
failed. Its own requests fill at most 6 link slots, and get at most 3 copies of the manifest an hour. In a 4,000-device transfer that overlapped a scheduled
round, that round took 16.6 s, against 18.8 s for the first round before it.

## When to switch

| option | outcome |
| --- | --- |
| As soon as a device has the manifest | Built and measured: at 1,000 devices nothing can settle for the whole transfer, 71 s from the submission against 32 s, and it took three rounds. |
| At a time that the operator signs | Not built. It fails on wrong clocks, and on a plan that is delivered late. |
| Once a counter shows that every device is ready | Not built. It costs a message per link for each hop of the diameter, and one corrupt or slow device holds it back. |
| A fixed delay after a device first saw the header | Chosen. The header crosses 1,000 devices in 2.5 s and 4,000 in 5 s, and so does the switch. No neighbor has a say in the delay. |

Every device computes the same delay from the running manifest and the changed chunks. My first constants, 4 sweep times and 12 airtimes, gave 97 s for a
4,000-device transfer that took 96 s. They are now 6 and 18; too long a delay costs only waiting. A device that is late, having been off, switches as soon as two
neighbors, or all responsive ones, run the new manifest.

## What a switch must carry

A switch that resets the committees' state loses the inputs of devices that are off, allows a binding round under each manifest, and makes wiped members look new.
[The protocol](../../docs/internals/manifest-changes.md) has the mechanism.

| question | options | choice |
| --- | --- | --- |
| Where does the old state come from? | The new manifest maps old ids to new ones; or each device stores keys beside its state. | The device. The planner's previous manifest may never have run. It takes about 10 bytes a device, so only council members index every region. |
| How is the last decision proved? | By old certificates, which need every old key; by a union that each signer checks against its own state; or by signed reports. | Reports. Commit 7fad743 used the union, which was safe while every entry bore its device's signature. Tables bear none, so a leader could add a forged one. With reports, the council repeats one pure function, and no plausibility timeout is needed. |
| What if only one member holds a lock? | Wait for a quorum that holds none; or let members vouch for what they prepared. | The second. With one more member down the first never ends. |
| Who derives the new tables? | The root; or each region's sites. | The sites. The root would fetch and forward every input. |
| When does an epoch stop looking for tables? | After a timeout; or once every member that is not declared lost has reported. | The second. With a timeout, nine wiped devices would settle without the tenth's table. The cost is that the operator must name each dead member. |
| How are the replicas of state format 2 authenticated? | By the devices' signatures; or by agreement. | Agreement. Without signatures, replicas mostly hold one identical table, which is fetched once. A corrupt replica that also leads can then make a silent device `missing`. |
| How are added devices kept from starting anew? | A special first council; or a further committee that must report. | The endorsers. A later plan inherits them, since after two plans in a row the added devices look like old ones. |

## What the review changed

The first version had no model. `tests/model_checking/succession.rs` now runs the selection on every set of reports, and finds the two stalls below when their fixes are taken out.

| fault | options | choice |
| --- | --- | --- |
| One device that was off during an epoch, and a later loss of the other disks, ran the epoch again on old tables. | Wait for every device in each epoch; require the operator's agent among the reporters; or let that agent invite the empty disks. | Invitations. The first has the operator name every dead device of 300, and the second needs a route from any device to each proposer. They also replaced the rule that one disk must be intact. |
| Without the council, one corrupt reporter could set every entry. | Signed entries; a majority of the holders; the device's own disk wins; or a bound from T3. | The bound. Signatures cost 64 bytes beside a delta of 3. A majority loses an input that one disk holds while the others lag, and the device's disk may be an old copy. The bound helps only while 12 of 15 site members remain. |
| A mesh that began with three devices kept three endorsers, one of which could forge a checkpoint. | Add endorsers as the mesh grows; or let the reporters' councils vouch too. | The second. The planner cannot know whether added devices have ever run. |
| With every member up, locks on two proposals, or a lock whose voters had prepared another since, selected nothing. | Adopt the later lock; drop the superseded one; keep more prepare votes. | The last two. An adopted lock can itself be older than the latest, and stalls four members in four views. |
| Two wiped disks of four need an epoch, which commit 7fad743 did not. | Let them vote once both intact members agree. | Kept. One of those two may be the corrupt member that four tolerate. |

## The time of a switch

Seconds from the first switch until every device has settled:

| variant | 100 devices | 1,000 devices | 4,000 devices |
| --- | --- | --- | --- |
| replicas and their handover, as in commit 7fad743 | 23 s | 43 s | not measured |
| reports and derived tables | 14 s | 32 s | 55 s |
| an epoch after every council disk was wiped | not measured | 39 s | 113 s |

At 4,000 devices the prepare request has 13 kB, and 43 kB in that epoch, for which 246 members report. At first no round followed an epoch until the next cycle, which took 231 s at
1,000 devices, so a succession now demands one.

On a ring of 20 with 20% loss, new handshakes took 7 to 13 s, and one seed of six had not settled after 36 s. So a device whose neighbors are unchanged keeps its link sessions.

## Known limits

- A device that restarts after it has stored the manifest runs it at once, and is missing until the others switch.
- A device serves only the newest manifest that it has heard of. If the one device that holds it fails early, the update [waits](../bugs/rounds/K-D11.md) for that device or for another `update-manifest`.
- The agent keeps the signed manifest in memory to serve it: 716 kB at 4,000 devices.
- A recovery [waits](../bugs/rounds/K-D10.md) for every table that a report lists. A corrupt device that withholds one must be declared lost.
- If every council disk is lost, the planned site members report, and [if their disks are empty](../bugs/fleet/epoch_misses_replaced_site.md), their neighbors.
- A parameter that a revoked key signs between `rotate-key` and the manifest's arrival is acknowledged and then dropped. No device can tell it from a thief's.
- A device that has missed the old manifest's binding round [cannot fetch it](../bugs/fleet/restart_after_switch_loses_binding.md) after the switch.

## Cost

In the simulator, on `calm` with `wisun_fsk_150` and 20% loss, with the manifest handed to device 0. Sent bytes include all overhead.
`cargo run --release -p nexmoor-testbed --example fleet_change -- 1000 retire` gives one row.

| devices | change | changed, of the manifest | stored everywhere | switch | from the first switch until all have settled | sent per device: mean, busiest |
| --- | --- | --- | --- | --- | --- | --- |
| 100 | retire a device | 7.4 of 19 kB | 11 s | 30 to 32 s | 14 s | 20 kB, 64 kB |
| 1,000 | replace a device | 2.9 of 178 kB | 15 s | 40 to 43 s | 32 s | 12 kB, 38 kB |
| 4,000 | replace a device | 2.6 of 712 kB | 35 s | 66 to 71 s | 55 s | 10 kB, 32 kB |
| 4,000 | a new epoch, with every council disk wiped | 0.8 of 712 kB | 26 s | 64 to 70 s | 113 s | 8 kB, 179 kB |
