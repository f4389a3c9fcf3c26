# The fault search

## Problem

The named scenarios put a few faults on a large mesh, where spare witnesses and routes hide most defects. The search does the
opposite: small meshes, small cells, and up to 12 groups of faults and calls whose times cluster inside rounds and on one device.
Each run is judged by the history checker, by the simulator's monitors, and by two liveness checks. A greedy minimizer
reduced most failures to one to three faults.

## The replicated protocol

The search now checks finality and binding rounds, excuses no lost disk unless `input_replicas = 0`, and prefers committee members as victims. It has run
on few seeds so far: in the `dev` profile, on an overloaded machine, a small seed took from under 1 s to minutes, and a large one 14 to 223 s.
Seeds with flooding firmware were skipped. A seed without the quorums that a round needs is checked for safety only.

| seeds | finished | passed (of those, safety only) | history | late or unsettled | skipped | stopped unfinished |
| --- | --- | --- | --- | --- | --- | --- |
| from 0, with the first two fixes below | 228 | 220 (45) | 0 | 8 | 12 | 5 |
| from 1,000, with most fixes | 137 | 133 (34) | 1 | 3 | 4 | 6 |
| from 2,000, with all, and 15 s for each seed | 205 | 202 (39) | 2 | 1 | 19 | 50 |
| large, from 0, with most fixes | 5 | 5 (1) | 0 | 0 | 0 | 2 |

| found by | cause | fix |
| --- | --- | --- |
| 102 | A repaired device took a false input with its own version for its latest one, and settled. | Equal versions must have equal values. |
| 133 | A report of a failed link stayed in force, and a repaired leaf got no reply for three cycles. Two relays had died, which probably lost the next version. | A repetition whose trail contradicts a report fetches the newer version. |
| a test that passed although 5 of 9 replicas were dead | A replacement term began with the round that decided it. An earlier record for that round made an entry complete, although the old term could acknowledge a newer input. | The term begins one round later. |
| `collude`, `sleeper` | A relay that garbles outcomes still delivers, so routes kept it: 1 to 10 of about 30 devices missed the cycle. | Its trail gets a lasting penalty, which alone gave up to 37 s and left one device unsettled. The device also fetches at once. |
| `stuck`, `mutate` | No round followed a repaired device's input, or the end of its accusations. | Both mark the region as unread. |
| 193 | An iterate for a far round blocked its slot after the repair, so Jacobi never converged again. | A nearer round replaces it. |
| 1004 | A history showed a replica read for a suspended device. By reading the code: it showed none for a region that never released a decided round. | Reads are reported at the decision, without suspended devices. |
| `huge_round` | Each request for a far round fetched its author's decisions: 1,154 kB at the busiest device. | One fetch a second gave 1,127 kB. One open fetch for each author gives 684 kB, and the limit is 400. |

| still failing | cause |
| --- | --- |
| 2232 | **Safety.** Three of four disks are lost. The empty disks attest round 1 to each other, and a round settles without their acknowledged inputs. |
| 2160 | A device stays suspended by `absence_timeout` in a second round. The checker restarts its timeout at the first, which does not list it as absent. |
| 2010 | All lose power between a lock and its decision. Open votes block attestations, so no device is present and nothing is proposed until the next cycle. Sending the lock with `Start` settled it in 7.9 s, but made a chain of 12 late, so it is not used. Attesting despite prepare votes did not help this seed. |
| 6 | With three empty disks, competing proposers interrupt each other's views for more than 25 s. |
| 1124 | Apparently a repaired device's neighbors ignore it for a period, and with one empty disk no quorum remains. |
| 64, 75, 116, 164, 233, 1078 | Late. The traces of 75, 116 and 164 show several leaders in each of several tiny regions; 75 and 164 later passed with no fix aimed at them. |
| 163, 1107 | Unsettled with corrupt firmware. Not diagnosed. |
| 1001, 1018, 1063, 1095, 1100 | Traffic stays so high that the run did not finish in two minutes. Not diagnosed. |

The sections below describe the protocol of release 0.1.0. Their seeds no longer replay.

## Cost of a seed

| change | per seed |
| --- | --- |
| first version | 2.5 s of wall time on a loaded machine |
| no refinement of the allocation's price sketch for up to 60 contributors (it was about 65% of the profile) | 0.46 s of wall time |
| 94% of meshes of at most 14 devices, the last cycle right after recovery, and native code generation (measured together) | 0.15 s of CPU time |

## Defects

Seeds marked * belong to the first distribution of mesh sizes and no longer replay. `resilience::search` replays
many of the others. Any change to the protocol shifts the timing of every seed, so the tests in `resilience::` also script several of the later cases.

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
| 22938, 101808, 115612 | A device acknowledged a quota just after its only neighbor died. It became absent, and rounds settled on the previous quota. | The reply waits for [confirmations](rounds.md#acknowledging-a-parameter). |
| 145878 | Three of four devices lost their disks, counted rounds from 1 again, and signed unmarked records for a round that had settled. Two settled on wrong shares. | A mesh of up to 128 devices always marks such records. |
| 120258 | A corrupt device signed a record two rounds ahead. It arrived early, so it escaped the check for an outdated input and was counted. | Records that arrive early are checked again when their round begins. |
| 129281 | As 18358, but the old round's roots arrived after the listening time, 20 ms before the news of the next round. | The listening time also runs from the first census with a quorum. |
| 112387 | A repaired device's record waited behind the flood that its firmware had queued, so it became absent although reachable. | A device drops its own unsent fetches when it enters a round. |
| 177589 | A restarted device waited 10 s for a dead neighbor and 9 s for two fetches, and became absent although reachable. | Both waits are shorter once a census with a quorum misses the device in question. |
| 108351 | In a one-way partition, witnesses that missed a device carried its timeout into the next round, although the other side had settled with it. | The timeout restarts when that census arrives. If it arrives too late, the case remains. The seed had stopped failing before the fix, which is therefore untested. |
| 184448 | A device with an empty disk and a clock set back acknowledged an input while the only neighbor with its earlier one was cut off. It restarted again and took the earlier input, whose version was higher. | Lineages; see below. |
| 302182 | Five restarts in half a second took the incarnation, then in seconds, past a correct clock. After a wipe it restarted lower, and a host was given that version in a later round. Inputs were open to the same regression. | Incarnations count milliseconds, for one more byte in a version. Excusing the case in the monitor was tried first, and is reverted. |
| 313862 | A device resumed from a pause, was counted before the leaf behind it, and for 17 ms settled on a census that listed that leaf as absent. This was first taken for an error of the checker, but the leaf was reachable from that device, and most pause lengths reproduced it. | A device that is counted again waits one sweep time for the missing devices that were connected to it. None of 150 pause lengths fails now. This is a timeout, not a proof. |
| 102987 | Promise 3: a device with many neighbors queued repeated and flooded aggregates on every link while another flooded items. The limit of 1 MiB applied to each link. | It applies to all links together, and the fullest one evicts. |

**Lineages.** The first input on a state without one gets a random lineage of 4 bytes, which later inputs inherit. The disk marks that lineage as
unreconciled until every neighbor has sent a hello and the device is no longer rejoining. While the mark is set, the local input wins against a higher
version of another lineage. The mark alone was rejected by reasoning: a stale disk from that interval would also have won against its own successors,
and with one dead neighbor the interval never ends. The lineage alone was rejected too: any disk from before a wipe would have won against an input stored after it.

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
| 102248, 107676, 120583, 168594, 183585 | Corrupt firmware dropped or garbled a request for a round, its return, a hello or a parameter, and after the repair nothing repeated it. | Each is repeated while its effect is missing. |
| 107443, 108655, 137307, 148948, 154932, 100752 | Parts of a chain left a round at different times, and waited for each other in turn. | See [leaving a round together](rounds.md#leaving-a-round-together). |
| 100073 | A device that had restarted 15 s before heard of a round by its certificate, so it could not sign and needed another round. | After the listening time it signs for the next round, marked as rejoining. |
| 100702, 126413, 147499, 188282, 193467 | A site was lost at the end of a chain, and each round stalled out just before its deliveries turned to a spare site. | A mesh with spare sites escalates after one root timeout instead of two, and uses them from the fourth repetition. |

**Spare sites.** Any witnesses with an independent pair already made a valid certificate, so only the addressing was missing. Every device derives
one spare site around each device from the manifest's links, with ids after the zones', so neither the manifest nor a message grew. From its fourth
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

| code | seeds | failures | of those, safety |
| --- | --- | --- | --- |
| before any fix, under the first distribution and without the allowances above | 0 to 497 | 18 | |
| with spare sites | 100,000 to 119,999 | 41 | 5 |
| with the confirmations of parameters, the first changes to leaving a round, and Jacobi on regions | the same | 5 | 1 |
| then on new seeds, with fixes after each range | 120,000 to 199,999 | 14, 11, 8 and 7 in each 20,000 | 5, 1, 1 and 1 |
| with all but the last two fixes | 100,000 to 119,999 | 8 | 1 |
| with all but the last | 300,000 to 319,999 | 12 | 2 |
| with lineages, milliseconds and the joint limit of the links | 400,000 to 403,999 | 1 | 0 |
| with the wait of a returning device too | 404,000 to 407,999 | 2 | 0 |
| the same, on `8f9f149` | 500,000 to 519,999 | 6 | 0 |

Of the 41, 17 were late only in the last stage, and went away with [Jacobi's redesign](block-jacobi.md). Each new range still found a new cause, so
more remain than are listed here.

| seeds | failure |
| --- | --- |
| 132106 | A quorum loses its disks while cut off from the rest, and counts rounds from 1 again. It first misses the device in its own round 1, at 50.2 s, and settles round 2 without it at 72.5 s, after more than the timeout of 20 s. The checker takes round 1 for the one that settled at 1.3 s, and so sees a wait of 2.4 s. The check is unchanged, and `a_quorum_that_lost_its_disks_waits_for_the_whole_absence_timeout` tests the wait itself. |
| 107292, 131123, 147038, 157450 | Every honest device loses its disk, so only a corrupt one holds the quota, and answers stay `missing_parameter`. No protocol can settle while its firmware is corrupt; after a repair, this one waits for the next round. Seed 400572 is the same, and 303807 and 319462 look alike. The schedule should count corrupt devices among those that lose state; it is unchanged so that the seeds stay comparable. |
| 101014 | The root's site is lost at the end of a chain of 22 devices. It settles 4 s late. |
| 108333 | A device dies on a chain of 24, where 1.5 stall timeouts are 50 s, and so exceed its `absence_timeout` of 20 s by the whole 30 s. That floor is what keeps reachable devices from becoming absent. The seed itself no longer fails. |
| 157224 | With `witness_count = 4`, two of the root's six witnesses are dead and one is corrupt, and no round settles. Not diagnosed further. |
| 302998 | There is no fault. One device submits 11 times in 13 s and uses up `rounds_per_device`, so its last input waits for the next period. The search does not allow for that limit. |
| 304729 | A device that floods requests for rounds takes one neighbor into round 21 while the other two refuse, apparently because its budget is spent with them. Two of five cannot finish the round, so they stay `in_progress` for 81 s, until the next scheduled start. |
| 104295, 104737, 112511, 171996 | Late in the last stage, by 1 to 6 s. Not diagnosed. |
| 507219, 501224 | Forced Jacobi with `region_size = 0` and cells of two, so that the blocks are tiny. The first settles after 206 s, with three devices dead; the second is late with every fault minimized away. |
| 500879, 501085, 509368, 511638 | Late or unsettled. Not diagnosed. |
| 112376, 301384, 316679, 405632, 406256 | Late or unsettled. Not diagnosed. |
| 118633, 305136, 316827, 317362, 318677 | These were late or unsettled, and stopped failing with no fix aimed at them, so their causes probably remain. |

Three cases are known from reading only. A *stale* disk continues its lineage, so with a clock set back the sequence of 184448 still loses the input; so does an
empty disk that first recovers an older copy. Detecting such a fork would take each input's ancestry over all boots. Conversely, a snapshot with the
mark set wins against a later lineage, which takes a wipe, an input before any neighbor has shown a copy, and then the restore of that snapshot.

In a mesh of more than 128 devices, those that all lose their disks while cut off, and see a scheduled round 1 begin while the rest
of the mesh is still in its own round 1, sign unmarked second records.

## 8,076 new seeds on ea19019

7,697 passed, and 30 did not finish in 30 s of wall time. No settled value differed from the central solver's, given the inputs that its round read.

| failure | count | first seeds |
| --- | --- | --- |
| `History(Absence)` | 10 | 20045, 20841, 22148, 90124, 90258, 91064, 92353, 110120, 110187, 111333 |
| `History(MissingRecord)` | 18 | 20828, 21569, 22322, 90379, 91082, 91165, 91353, 91969, 92525, 92772 |
| `History(StaleInput)` | 8 | 20239, 20400, 20920, 21530, 22236, 91894, 92472, 110342 |
| `LastCycle` | 24 | 20842, 22150, 22154, 22179, 22369, 90003, 91646, 92027, 92032, 92084 |
| `Monitor` | 2 | 22111, 92480 |
| `Recovery` | 287 | 20051, 20084, 20089, 20114, 20140, 20148, 20150, 20156, 20157, 20167 |

Seeds 20239, 20400, 20920, 21530, 22111, 22236 and 91894 minimize to three of four disks lost at once, as 2232 does.
Seed 92472 needs only three of seven clocks set back by 1,000,000 s, which is within the assumptions. `MissingRecord` matches [the gap in the history](overload.md#reads-that-the-history-lacks),
but was not traced seed by seed. The other failures are not diagnosed, so each `StaleInput`, `Absence` and `Monitor` seed is a possible safety defect.
