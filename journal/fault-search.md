# The fault search

## Problem

The named scenarios put a few faults on a large mesh, where spare witnesses and routes hide most defects. The search does the
opposite: small meshes, small cells, and up to 12 groups of faults and calls whose times cluster inside rounds and on one device.
Each run is judged by the history checker, by the simulator's monitors, and by two liveness checks. A greedy minimizer
reduced most failures to one to three faults.

## Cost of a seed

| change | per seed |
| --- | --- |
| first version | 2.5 s of wall time on a loaded machine |
| no refinement of the allocation's price sketch for up to 60 contributors (it was about 65% of the profile) | 0.46 s of wall time |
| 94% of meshes of at most 14 devices, the last cycle right after recovery, and native code generation (measured together) | 0.15 s of CPU time |

## Defects

Seeds marked * belong to the first distribution of mesh sizes and no longer replay. `resilience::search` replays
twenty of the others.

### Wrong or premature settled answers

| seeds | cause | fix |
| --- | --- | --- |
| 254*, 2883 | A device stopped calling itself rejoining after listening for a while, even if its only neighbor had lost its disk too. It then signed a second record in a running round, took it for the counted one, and settled on a wrong share. Timing the wait from the last connection was not enough. | The wait only omits the mark, and only for a round that the device sees begin, in a mesh without a round or with an accepted one. It never permits a record in a running round. |
| 585* | After a stale disk, the root of an old round counted the recovered record, which cleared the same flag. | Only a counted record of this boot clears it, and a rejoining neighbor does not vouch for a device. |
| 262*, 289*, 919*, 1009* | After a mesh-wide loss of power, a settled round ran again and settled without a device that had not restarted: two allocations for one round. | A restored round starts no absence timeout, and its root's signers request a new round. |
| 7168 | A restarted device that joined every round late was forbidden to sign in each, and became absent although reachable. Permitting rounds that it had requested was not enough. | It may sign, marked as rejoining, once a census has missed it. |
| 3381, 8318 | A reachable device became absent, because it lagged in a round that had gone on without it, or because the wait ended before its record's first flood. | An absent device follows any neighbor, and the shortest wait is 1.5 stall timeouts. |
| 383, 9437 | A restarted host used a routed value that was older than one its earlier boot had used. Dropping values just after a connection was not enough. | In a restored round, a publisher's first routed value only sets a floor. This is not a proof: two overtaken values in order would still pass. |
| 18358, 20798 | Adjacent devices restarted on stale disks. One whose only neighbor was still catching up settled round 1 for 70 ms after it had settled round 2. | If every neighbor that greeted it is catching up too, a device labels a restored round `catching_up` for the listening time. This is a timeout, not a proof. |
| 506* | A recovered input with the same version as the local one replaced it. | The local one wins and gets a new version. |

### Rounds that stalled

| seeds | cause | fix |
| --- | --- | --- |
| 276, 1098, 2203 | Witnesses whose absence timeout had ended voted only for the accepted census. A restarted one could start its timeout only from a certified census. | They fall back to the unaccepted census until one is certified. |
| 620, 2411, 7958 | A witness that every certificate needed entered each round late, and the others left as soon as it arrived. | Records of the next round from two devices with a common neighbor waive the conditions for leaving. |
| 3190 | In a mesh of one cell, witnesses disagreed on a record with an old input, so nothing proved the round. | A second record is not screened, and after a stall the witnesses certify an empty census. |
| 774, 2782, 6677 | A device lacked a round's proof or its start request, and nothing repeated them. | A lagging neighbor is greeted again, a new proof is passed on, and a restored round brings neighbors along. |
| 2769 | A quota's entry device failed after flooding it. All answers were `newer_input`, and nobody requested a round. | Carriers request one. |
| 876, 1827, 963* | A Jacobi host lacked its cell's records, after a restart or because the census overtook them. | The host fetches them, and committed cells repeat their values while the check is late. |
| 3198 | A confirmation from a round with equal inputs suppressed a root. | Found independently and fixed by hashing the header too. |
| 13931, 14046 | Only planned witnesses certified, so three dead devices, or one with `witness_count = 2`, stalled a mesh of one cell for good. | Spare sites; see below. |
| 12918 | A restarted device could not sign in a round that its neighbors had left. The two rounds that its catch-up passed counted as unfinished, so it waited four stall timeouts, 55 s. | Without a record or a census, it follows any neighbor. Resetting the count instead fixed this seed and broke 6677, where a neighbor with the longer timeout was then left behind. |

**Spare sites.** Any witnesses with an independent pair already made a valid certificate, so only the addressing was missing. Every device derives
one spare site around each device from the manifest's links, with ids after the zones', so neither the manifest nor a message grew. From its sixth
repetition, an item goes to the sender's spare site if there is no root, and to the signers' if a spare site signed the root. Once a census has a
quorum, the first usable spare site is the active one. Each unfinished round lowers that repetition by one; without this, seed 22849 ended every
round before it. The limit of 64 devices is a choice, not a measurement: it keeps the islands of a large outage from adding traffic. The histories
of `valley` at 1,000 devices and `storm` at 100, seed 1, are byte for byte the same with and without these fixes.

The fetch of records took three tries. Fetching for every cell that a witness reduces slowed the first cycle under flooding firmware
from 29, 10 and 19 s to 82 s, never and 22 s on three seeds. Fetching only after a restart brought back stalls with no fault at all
(44 failures in 12,648 seeds). Only the host fetches now.

## Outside the promises

- **Every disk is lost**, cannot be written, or belongs to a dead device. Nothing then knows the rounds, the quota or the inputs, so
  the schedule always leaves one device intact.
- **A submission's device loses its state before a neighbor has the backup.** A submission must survive if its disk does, or if
  both the device and one neighbor that keeps its disk had no fault within 10 s of the acknowledgment.
- **A device that lost its disk signs a second record.** The census may count either, so an answer fails only if it is wrong under every choice.
- **Corrupt firmware reports a false input of its own.** That mode is left out, and two records differ by 1e-15.
- **Forced Jacobi on a stiff aquifer or the grid** has no deadline, so those cases use `auto` or `direct`.

## Still failing

Of seeds 0 to 19,999, 27 failed in the last full run, against 18 of the first 498 before any fix (under the first distribution and before the
allowances above). No seed settled on a wrong value. In about 2,700 the permanent faults forbid settling, so only safety is checked. Replayed after
the later fixes, 10 of the 27 still fail; 13 pass through other changes or shifted timing, without a diagnosis. Of the new seeds 20,000
to 22,999, 10 fail.

| seeds | failure |
| --- | --- |
| 22938 | Safety. A device acknowledges a quota 1.4 s after its only neighbor died for good. It becomes absent, and rounds settle on the previous quota. |
| 22849 | The root's site is cut off at the end of a chain. The first root of each round comes so late that the round ends at once, without a quorum. It settles after 162 s. |
| 21697, 21913 | Late by 4 s. The last stage takes 11 to 17 s, and the round with the current inputs or devices waits for the one before. |
| 576, 3381, 17556, 20798, 21300, 21649, 21953 | Late in the last stage, by up to 8 s where it was measured. Probably the same cause; not confirmed. |
| 22521 | A device with silent firmware loses its disk, and is missing until the next scheduled round although repaired. By reading, its request for a round was dropped, and only a new connection repeats one. |
| 782, 3470, 10735, 15920 | Unsettled after corrupt firmware was repaired. Not diagnosed. |
| 8537, 18256 | Unsettled while firmware stays corrupt. Not diagnosed. |
| 22974 | Late by 7 s in the allocation. Not diagnosed. |
| 7781 | The census stays incomplete, with no corrupt firmware. Not diagnosed. |

One case is known from reading only. Devices that all lose their disks while cut off, and see a scheduled round 1 begin while the rest
of the mesh is still in its own round 1, sign unmarked second records.

## New seeds on the nearly final code

Seeds 100,000 to 119,999 on `c6fb418`: 41 fail, and none settles on a value that is wrong for the inputs and quota that it names.

| count | failure |
| --- | --- |
| 36 | Late or unsettled after the faults stopped. Not diagnosed; in many only the last stage is late. |
| 2 | Seeds 101808 and 115612: a round uses the previous quota. In 115612 the device acknowledged the new one 0.25 s after a neighbor died for good, as in 22938. |
| 2 | Seeds 101825 and 104529: a Jacobi host is given a peer's value with an older version than one it had used. Fixed; see [jacobi.md](jacobi.md#versions-across-restarts). |
| 1 | Seed 112387: a reachable device is listed as absent. Not diagnosed. |
