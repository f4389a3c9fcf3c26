# Routes and committees that follow the links

## Problem

Committees were placed once, on the planned links. In `field`, an eighth of the links are dead or end at a dead or corrupt device, and in `dusk` up to a quarter. [Earlier oracles](late-cycles.md) had shown that only a whole new plan met the deadline after a cut through the center.
The design that followed had three parts: link state that the log decides, routes that follow it, and committees that move by it. We measured each before building it.

## What each remedy could gain

We made one cycle's faults of `field` permanent, and gave the product oracles. All times are on Wi-SUN, until the last device has its binding answer.

4,000 devices, seeds 1 to 4, the mean of two later cycles each:

| oracle | time |
| --- | --- |
| none | 40.2 s |
| every route avoids every dead link | 39.1 s |
| and all committees are placed on the working links, with the same zones | 36.3 s |
| a whole new plan for the connected devices | 34.9 s |

Single cycles differed by up to 11 s for other reasons, mostly timeouts. So we also counted hops, which have no noise, and used more seeds of 1,000 devices.

| 1,000 devices | first cycle | later cycles |
| --- | --- | --- |
| no oracle, 8 seeds | 34.8 s | 21.2 s |
| every device knows every failure, 12 s into the first window | 29.6 s | 21.6 s |

**Link state that every device holds gains nothing after the first cycle.** A report already travels back along the traffic that meets its failure, and lasts 12 periods. The paths of a round hardly change, so one cycle teaches them.
A decided link state would arrive a cycle late, which is exactly when it is no longer needed. It would also lag behind the links that fail for a few minutes. We did not build it.

| way to share it | cost at 4,000 devices, by count |
| --- | --- |
| flood the signed reports | 80 kB on every link at first, and 14 kB in each cycle |
| a mask in each record, through the tables to the proposal | 0.5 kB at first on the critical path, where the first cycle is already late |
| **reports to the collecting leader, which the proposer asks after a late cycle** | a few hops for each change, and 10 kB at the proposer for a survey |

## Which committees have to move

A model counted the hops of a round on the working links: up from the farthest collecting leader, and down to 95% of the devices. It took 67 snapshots of the faults of 20 meshes. A hop costs about 0.12 s. Means, with the 80th percentile in parentheses:

| committees may move to | `field`, 4,000 | `dusk`, 1,000 | `dusk`, 4,000 |
| --- | --- | --- | --- |
| nowhere | 122 (138) | 95 (123) | 132 (147) |
| another order of a region's three sites | 116 (137) | 79 (98) | 120 (132) |
| and 3 further centers | 112 (126) | 79 (98) | 120 (129) |
| and 3 further sites in each region | 108 (112) | 73 (80) | 113 (125) |
| **and a site of each region beside each center** | 102 (105) | 66 (75) | 108 (119) |
| the same with 6 further centers, and 5 further sites | 100 (104) | 64 (68) | 106 (114) |

A round of a faultless mesh of 4,000 takes about 96 hops. We had expected the center to matter most. It gains little by itself, since a cut usually runs through a region too, and the round then crosses it between the shards and the first site.
Seven centers would exceed the bound on collusion: each has a probability of 2.2e-5, and four have 8.8e-5. Centers half a radius apart were worse than those a third apart, 106 hops against 102.

Collecting sites stay. Up to 2% of the devices of `field`, and 9% of `dusk`, are over 15 hops from theirs. Those shards are split, so no position is near all of their devices.

## Who chooses, and on what evidence

| option | verdict |
| --- | --- |
| Place the committees freely on the reported links. | Colluders could report links as dead until the center lies on them. |
| Every endorser recomputes the placement from signed reports. | The proposer can omit any report, so it chooses anyway. The evidence would take 80 kB. |
| **The manifest lists whole committees, and the proposer chooses among them.** | Any choice is within the bound, so no report needs a proof. An endorser checks only that the members are present, and the hold. |

The manifest lists members and not anchors, so a move draws nobody. Absent members are replaced afterwards, under the existing rule R1. That kept the move out of the probes for evictions.

## Result

The time of the last device, in the two cycles after a move and without one:

| mesh | hops gained by the search | with the move | without |
| --- | --- | --- | --- |
| a ring of 120 that is cut at its center, on `ideal` | 218 | 14.9 and 16.1 s | 47.5 s in the cycle before it |
| `dusk`, 1,000, seed 1, with its faults as they come | over 48 | 56.7 and 43.1 s, then 52.2 s | 59.7 and 83.8 s, then 98.5 s |
| `dusk`, 1,000, seed 1 | over 48 | 45.4 and 39.4 s | 70.9 and 47.5 s |
| `dusk`, 1,000, seed 5 | 53 | 51.3 and 33.7 s | 33.9 and 30.1 s |
| `dusk`, 1,000, seed 7 | another order of three sites | 25.1 and 21.1 s | 19.2 and 18.6 s |
| `field`, 4,000, seed 4 | 15 | 58.6 and 33.3 s | 65.6 and 39.0 s |

**A move pays only for a large detour.** Equal runs differ by up to 10 s here, and the small moves gained nothing beyond that. The first cycle after a move is often later, since the new leaders have yet to learn their routes.
The count of hops also ignores bottlenecks: in seed 5, the new first site lay behind a relay that a shard's records already filled. So a move must now gain 48 hops. That excludes nearly all moves in `field`, whose rounds the model could shorten by 20 hops.

Each row is one pair of runs. Those of `dusk` and `field` had a [test for lossy links](poor-links.md#a-test-on-the-idle-radio) that was then dropped, and whose false alarms added to the noise. Even the large moves left `dusk` late.

Two ideas remain untested: a cost for links that several regions share, and sending the survey to the new leaders.

On later code, with faster failure detection, knowing the failures no longer shortened the first cycle either. Nine or ten seeds of 1,000 devices took 29.4 s, against 28.1 s if the roots and storing sites knew every failure, and 31.3 s if they knew those within 6 hops.

## Wrong guesses

- **That one new site for each move suffices.** A mesh then stayed in a local minimum, and could not return to its plan. A move now takes up to two decisions, each with one new site.
- **That a fixed preference for the plan brings a healed mesh back.** On a ring, an alternate was 14 hops better by the model than the plan. A moved mesh now returns whenever failures add at most 16 hops to it.
- **That a reported link can be left out of the search.** A poor bridge then hid every region from the proposer. With a finite cost, a leader that had just died looked far away and caused a move, so a device without any working link now counts as absent.
- **That a new site can fetch its table like a new member.** All five members fetched 6.5 kB over the same long path, and repeated that. The queues lasted into the next window and made working links look failed, which caused a further move: 127 s for a cycle that took 30 s without any move.
  Only the leader fetches now, a new site must gain more, and nothing moves during congestion or late in the cycle.
- **That the survey may start when the reports do.** It then saw the failures of the previous cycle.
- **That a round timeout shows that the radio is free.** Reports then joined the traffic of a stalled round. They now wait for the device's own result.
- **That a started survey is a finished one.** One that the end of the cycle cut short blocked the next for 8 cycles.
- **That slower probes of dead links free the air.** With 10 s between them, the first cycle of 8 seeds took 38.1 s instead of 34.8 s, and later ones the same.
- **That the collecting leader should have the reports during the window.** The first cycle of 8 seeds took 43.1 s instead of 44.6 s, which is within the noise.

## Evidence for a move

At first no endorser checked a move's cause, so a corrupt proposer could move the committees at will, even to a council that had been cut off since the last full poll.

| option | verdict |
| --- | --- |
| Each endorser checks that its own result was late. | At 4,000 devices every result follows half of the deadline, so the check would always pass. |
| Each endorser runs its own survey. | Up to seven more surveys, once the hedge asks the spare signers. |
| The request for the endorsement carries the replies. | About 15 kB, sent again with each repetition. |
| **The proposer passes the signed replies to its root once, and only before a move.** | Chosen. It can omit replies, which only hides failures. |

An endorser accepts any move if the replies justify one, since only the proposer knows which new members have stayed silent. The proposer no longer adds the failed links that it alone knows, which no endorser could confirm.

The second step of a move used to follow a round's time after the first, whether or not a new site had fetched the table. A manifest switch could then find no holder. That step is now a full poll, and a region changes its sites only if one of its devices is present, which takes a batch at two current sites.
Taking one step in each cycle would have proved the same with less code, but costs a further late cycle.

## Standby links

A standby link only carries traffic. Letting it make two signers neighbors while both ends confirm it would need that confirmation in every certificate's verifier, the ledger's included. Never counting it needs nothing, and is at least as safe.

| how a source learns that a standby link is up | verdict |
| --- | --- |
| Both ends flood a report. | 110 kB on every link if a tenth of the links appear, and again for each restarted device. |
| **It assumes so, and an end reports otherwise as for any failed link.** | No new message. A link that is down costs one detour, and only where failures have made it attractive. |

Its cost in a route is that of the best planned path between its ends, on top of its own. A fixed penalty would draw the traffic of a healthy mesh to every link that saves more than that.

We replaced a tenth of the links of 1,000 devices on Wi-SUN, a minute before a cycle. In three seeds, 27 to 53 devices then had no planned path left. Every device was on time in that cycle, after 21 to 25 s, against 15 to 22 s before. So were 60 real agents on one machine.
