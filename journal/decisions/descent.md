# From the last summary to the last device

## Problem

On Wi-SUN at 4,000 devices, this part of a round took 12.4 s in a warm cycle and 15.4 s in a first one, which was half of the whole. The target was 9 s. **It is not met.**

## Method

A temporary patch logged every message that an agent handed to a link, and every attempt of the MAC with its outcome. Scripts followed the slowest item hop by hop.
All times count from the moment at which the proposer holds the last summary. They are means over `valley`, seeds 1 to 4: 4 to 8 cycles at 4,000 devices (standard error about 0.4 s), or 28 warm cycles at 1,000 (about 0.2 s).
The way up changed between the rows, and so did the timeouts, so a difference below 0.5 s proves little.

## The roofline

Two chains must both reach the farthest device, 35 hops to its site and about 22 further. An undisturbed hop takes 60 ms for a small frame, and 105 ms for 500 to 700 bytes.

| chain | steps | floor | measured before |
| --- | --- | --- | --- |
| parts | endorsement 0.35 s, to the site 3.7 s, check and solve 0.15 s, the site's queue 0.5 s, to the device 2.3 s | 7.0 s | 10.8 s |
| signatures | decision 2.4 s, to the site 2.1 s, the site's vote 0.3 s, to the device 1.5 s | 6.3 s | 12.4 s |

The rest is the maximum over several hundred hops. Two hidden senders that start within one frame's time collide in all 8 attempts of the MAC, and the link repeats the frame 1 to 1.7 s later. About 1% of the hops meet that, and each device stalls for 3% of the time.
The items are near their own floor: a part has 175 bytes of heads, 102 of tags, 61 of proof and 110 of mesh-wide values.

## What gained

| change | evidence | gain |
| --- | --- | --- |
| Of a summary's four recipients, at most the proposer confirms it, and none until 20 s after the window. | 32 confirmations crossed the proposer's radio during the vote. | with the next row, at 4,000: decision 6.1 to 4.5 s, whole 12.4 to 11.8 s |
| A part that crosses the council waits for the vote, 2 s at most. | The nearest site's parts entered the council 1 s after the endorsement. | at 1,000: decision 5.7 to 4.3 s, whole 9.9 to 9.8 s |
| **The links serve their peers in the order in which the data was queued.** | The transport queued the longest branch first, and the scheduler's round robin by peer index ignored that. | at 4,000: proposal at the last site 6.2 to 4.8 s; whole 11.7 to 11.2 s, first cycle 14.6 to 11.9 s |
| Routes avoid excluded devices, and no part is addressed to them. | In a first cycle, a part tried each failed link of a corrupt device in turn. | longest path in a shard, first cycle: 17 to 12.5 hops |
| A lone vote asks for a prompt acknowledgment. | The link's timeout includes the 0.3 s of a lazy one. | at 1,000: decision 4.5 to 4.1 s, whole 9.4 to 9.1 s |
| The request for the release, the spare decisions and the next proposer's probes wait until the wave has passed. | 130 copies of 700 bytes left the center while its parts arrived. | not measured alone |
| A first cycle is forecast about 3 s after the window. | Half of the readings had arrived, so the box listed 540 to 910 devices. | 340 to 480 devices; summaries of 700 to 1,100 bytes became 590 to 750. The time did not change measurably. |

## Result

| `valley` | before | after | on seeds that were not used for tuning |
| --- | --- | --- | --- |
| 4,000 devices, warm | 12.4 s | 11.2 s | 11.5 s (seeds 11 and 12) |
| 4,000 devices, first cycle | 15.4 s | 11.2 s | 11.4, 12.8 and **51 s** (seeds 11 to 13) |
| 1,000 devices, warm | 9.9 s | 9.1 s | 7.0 and 8.6 s (seed 11) |
| 4,000 devices, ideal radio | | 5.5 to 5.9 s (seed 1) | |

On seed 13, the round before the window is proposed only 22 s before the window's end. The binding round then takes a phase, and one site repeats its outcomes. That was not traced further.
The busiest device sends 110 to 140 kB in a warm cycle, and 200 to 290 kB in a first one (460 kB on seed 13). The target was 200 kB.
Readings with full 64-bit fractions take 9.9 s in one warm cycle, so they cost nothing measurable on the way down.

**At 10,000 devices, a warm cycle still takes a phase,** and this part takes 35 s of its 49 s (seed 1). The guess reaches the sites 2.6 to 8.8 s after the window, and the summaries are signed at 4 to 8 s. They have only 410 bytes, so they probably lack the coefficients.

## What did not

| option | result |
| --- | --- |
| One spanning tree for each region, without the collecting leaders, so that each device receives from one neighbor | 13.2 against 12.4 s. Collisions between parts nearly ended, but acknowledgments took their place, and the site sent up to 18 copies since shards straddled its branches. |
| One wave: every part waits for its signatures | 13.0 against 11.8 s |
| One tree with few branches for the proposal and the ballots | 11.3 to 11.9 s, within the noise. Its voters were up to 13 hops away. |
| The link's timeout times 0.6 for critical frames; prompt acknowledgments for all of them; acknowledgments after 0.6 s | 10.2, 10.5 and 11.1 against 9.8 s at 1,000 |
| Critical frames paced at 0.6 of the usual interval | 9.5 against 9.8 s, within the noise |
| A weight of 5 instead of 1.5 for the council's depth in the root's anchor | 10.0 against 10.1 s. The limit of 4 members in a farm keeps the depth at 4 to 6 hops. |

I had expected the spanning tree to win, and the council's depth to matter. The vote takes 2.4 s undisturbed, and loses about one frame and meets one or two stalls in each round.

These were not built:

- **The endorsement merged with the prepare vote** saves 0.4 s. But a log migration attests prepared proposals, so one without an endorsement could be decided.
- **Devices verify the decision themselves**, and the site signs early. That gains at most 1 s, since the parts then decide, and an input would be acknowledged before a site has stored the decision.
- **Coefficients that travel ahead of the summary**, so that only a flood of 300 bytes and the decision remain. That is the only option that could reach 7.5 s. Each device would need its row of the region's inverse, and the error bound a new proof.
- **Longer entry tags.** Each further byte adds 62 bytes to a part, or about 0.25 s by estimate, so they keep their 12 bits.

## A second attempt

A log of every MAC attempt on the way down (4,000 devices, seed 3) showed that 58% of the frames are acknowledgments, probes and announcements. 1.8% of those are lost, against 0.4% of the parts. So four of five link timeouts follow a lost acknowledgment.
An oracle that delivers those frames without airtime takes a first cycle from 26.5 to 22.5 s and from 233 to 159 kB (seeds 1 to 4). But in a warm cycle the way down keeps its 10.6 s, so they matter on the way up.

Every hop of over 1.8 s that I read had two frames that met at one device, usually parts of different shards. About 12% of the devices receive parts from two neighbors: from a shard's route and their own shard's tree, or from two trees.

Each variant below was switched on at random in 24 runs of `valley` with 1,000 devices, together with its complement, and its effect comes from a regression on the switches and the seed. The figure is the change of the time from the proposal to the last device.

| variant | effect | kept |
| --- | --- | --- |
| Each shard is entered at one device, which spreads the part on a tree inside the shard, so that no device has two senders | -0.2 ± 0.4 s | no |
| Parts do not wait for the council's vote | -0.39 ± 0.17 s in three experiments, with a decision 0.7 s later | with two regions; more have distant sites that wait for the decision |
| The offer's delta goes to the summary's signers in one multicast | -0.7 ± 0.4 s for the whole round | yes |
| A relay sends all copies of the signatures before it checks them | -0.1 ± 0.3 s | no |
| Critical frames at 0.7 of the usual interval | -0.6 ± 0.4 and +0.6 ± 0.4 s | no |
| New critical data ignores a link's pause after a collision | +0.4 ± 0.3 s | no |
| The site spaces the parts on one link 280 ms apart | -0.3 ± 0.3 s | no: at 4,000 devices and 350 ms, a region's last device was 0.5 s later on eight paired seeds |
| Ballots at the critical priority | +0.4 ± 0.4 s | no |

On its first four seeds, the first variant looked 1.3 s faster, and I nearly kept it. Those seeds' reference runs were merely slow.
What remains is the length of the chain. The council's eleventh member is up to 7 hops from the proposer, and the two votes cross that distance four times, in 3 s. The median device then waits for the decision, and not for its part.

At 4,000 devices, a first cycle still has 4 to 14 transmissions on the way down that take over 2 s for one hop. Most are on a site's trunks, where a train of parts meets a shard's own tree or the decision. Entering each shard at one device would remove those, and was not measured at that size.

**A healthy region was carried after a round with a phase.** The regions' cutoff left room for twice the previous round's phases, so in `steady` it fell to 10 s. The quorum arrived at 8.3 s, the region was carried at 12.4 s, and its summary came at 12.9 s.
Its devices settled after 86 s, and one relay sent 1.6 MB. With shards, the cutoff no longer depends on the phases. A region that really is silent then delays such a round by up to 4 s more.

**A replaced signer of the root lacked every summary.** The sites multicast their summaries to the planned signers, since they do not know that one has just turned corrupt. The proposer knew, but forwarded no summary that had arrived in such a multicast.
The replacement got them only after the hedge delay and a fetch. A leader now forwards shared operands to each signer that is not a planned one. On seed 31, the endorsement leaves 0.8 s after the proposal instead of 4.3 s.

**A second copy of the decision,** on a route to the distant sites that avoids the first one's relays, changed nothing on six seeds: the last device settled 14.0 s after the proposal either way.

## Misses and caps

A retry costs about 12 s. Under a cap on each of 60 farms, the first cycle extrapolated each group's total from one tangent. Its retry then listed up to a third of the devices, and often missed again.
The first summaries now carry a profile of each group. With an assumed error of 1%, 9 of 12 retries still missed, each by one or two groups, while they listed only 60 devices. The error is now 3%.

| 4,000 devices, binding round | before | after |
| --- | --- | --- |
| seed 1 | 167, 36, 27 s | 42, 27, 29 s |
| seed 2 | 48, 41, 39 s | 41 and 82 s in two builds, 32 s |

So a first cycle can still miss twice and take the ordinary phases. After the 41 s, a further round for 9 absent devices settled at 101 s. The 82 s come from a build in which tables were also fetched during the window.

In `field`, a region that is cut off before its first input made every later round miss. The forecast counted its devices as average ones. It now leaves out a device without any input that is unreachable, or whose shard is complete or has stayed silent since an earlier round.
The rounds of seed 2 no longer take a phase, but they are still late on the way up.

`steady` keeps its one phase. Its three columns would make each summary 1.3 to 2.2 kB, and the root already needs 3 to 9 s for eight of 850 bytes.
The request for the release had carried the phase result a second time, 950 bytes just behind the parts. It no longer does.
Seed 1 takes 43, 28 and 31 s instead of 117, 36 and 39 s. Seed 2 takes 45 and 34 s, so first cycles miss the target of 36 s.

## Open

Five seeds of `valley` with 4,000 devices that no change was tuned on (31 to 35, commit c148c8a8) take 33, 26, 27, 28 and 33 s in the first cycle, and 42, 21, 21, 22 and 27 s in the second. The busiest device sends 233 to 290 kB in the first.

| cause | evidence |
| --- | --- |
| Corrupt devices split a shard, so some of its devices are 45 to 53 hops from their collecting leader. Their records and their outcome both take that detour. | Both cycles of seeds 31 and 35. The signatures take 3 to 7 s, and the 42 s are a second round for two devices. The site could address such devices itself. |
| A voter is late, and its replacement first needs the whole proposal. | 4 s in the first cycle of seed 33. Seed 31 lost as much at a signer of the root, which is fixed since. |
| The decision meets the parts of nearer regions. | 6 to 8 s for 25 to 46 hops on seeds 21, 25 and 32 |
| Spare and new members fetch tables. | 16 to 41 kB of messages at the busiest device of four first cycles |

At 10,000 devices (seed 1), no cycle takes a phase any longer, but the cycles take 68 and 52 s, against 84 and 48 s before. With the values between the regions, the proposal has 1.7 kB, and reaches the last site 24 to 30 s after it has left.
Meanwhile about 20 repeated summaries arrive, and the proposer sends 15 kB of whole decisions, which lengthens that jam. A site needs only its own region's part of those values, and a summary's timeout should allow for the proposal's way back. Neither is built.
