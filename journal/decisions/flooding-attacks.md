# Valid messages that stop a round

> Describes deleted code: the first protocol. Successor: [protocol-review.md](protocol-review.md) and [overload.md](overload.md).

## Problem

A corrupt device can sign any number of valid messages. Running each firmware mode on 40 devices, with four corrupt ones at
the center, cycles of 90 s and an absence timeout of 15 s, showed six that stopped rounds without sending any garbage. A full
radio sends 1,690 kB in such a cycle, and an undisturbed device about 10 kB.

| mode | before (seed 1) | after (seeds 1 to 3) |
| --- | --- | --- |
| `interest_flood` | 1,560 kB at the median; nothing settled in the second cycle | 50 to 125 kB; settled in 9 to 23 s |
| `item_flood` | over 1 MiB pending after 11 s | 66 to 125 kB; 27 to 85 s |
| `misroute` | 1,615 kB; nothing settled in the second cycle | 29 to 71 kB; 9 to 55 s |
| `start_flood` | nothing settled in the second cycle | 4 to 10 s |
| `drop_routed`, Jacobi | the last stage never settled | 21 to 27 s |
| `huge_version` | never readmitted, and 140 kB a cycle after the repair | readmitted; 8 to 10 kB |

## Floods of items and requests

At first, traffic beyond a neighbor's share was sent last but never dropped, so backlogs grew until honest relays were
throttled too.

1. **Budgets with a penalty.** Floods, requests and a neighbor's own items each got 1/30 of the airtime, and dropped traffic
   was charged too, which cuts off a neighbor that persists. `interest_flood` fell to 285 to 330 kB in the first cycle and 72
   to 99 kB in the second. I abandoned it on reasoning alone: a thousand honest devices that repeat a request would keep the
   link next to a site cut off for ever.
2. **Budgets without a penalty**, with 1/8 of the airtime for floods: 180 to 400 kB, most of it floods. That share was far too
   large.
3. **A flood budget of 4 bytes a hop time**, which was added against congestion in outages. Alone, it fixes `misroute` (36 to
   57 kB). `item_flood` still filled the busiest radio (1,314 and 1,637 kB), and `interest_flood` did not finish one cycle in
   40 s of wall time.
4. **That, and small budgets for requests and for items that the neighbor signed itself.** Chosen. Whatever a corrupt device
   signs enters the mesh at its neighbors, so no table of signers is needed. Values of a running iteration are exempt, since an
   honest host's may take a tenth of the airtime. Throttled messages are dropped beyond a backlog of 32 kB.

With all changes on this page, 1,000-device runs of `valley` (Jacobi), `outage` and the first two cycles of `storm` gave the
same times and bytes as without, to the printed digit.

## Floods of start requests

Several devices request the same round, and each device charges it to the first request that it sees. After ten rounds some
devices refused a round that their neighbors had entered. They joined 4.6 s late, on a certificate, and by then the next round
had begun without them. Now only the requester's own neighbors apply its budget, and a relayed request gets the sum of theirs.

That alone still missed cycles on all three seeds. The next round began the moment one finished, before weak devices had their
neighbors' confirmations. A finished round now stays current for 12 hop times.

## A relay that drops

Records and aggregates are repeated as floods, but an iteration's values were always routed along the same path. A cell that
has moved, and its peers, now also flood their values. Flooding from the second move on, rather than the first, took 49 s
against 28 s on seed 3.

Seed 2 showed two more defects once floods had been made rarer. The dropping relays kept a third of the mesh out of the census, so
there was no quorum and floods waited for attempt 8, but each round timed out before that. The threshold now halves after each
unfinished round. The census then completed and the last stage still did not: a corrupt witness had assembled the root first, and the
honest witnesses discarded the details that they had computed when it arrived. They now keep and distribute them.

## The highest version

A device that had signed version (2^64 - 1, 2^64 - 1) could never exceed it. Refusing versions above a limit only moves the
problem to the limit. Recovery now ignores an incarnation above 2^63 instead, so whatever it does honor can be exceeded.

## Back to 400 kB

On seeds 1 to 10 the busiest honest device still sent up to 638 kB under `item_flood`, where seed 7 never settled, and 743 kB under
`interest_flood`. Each row is on top of the one before.

| change | `item_flood` | `interest_flood` |
| --- | --- | --- |
| Fetches are signed and count as own items; refused items are charged too, for up to 60 s | up to 705 kB; repaired devices listed as absent | up to 1,058 kB, and the same |
| Separate buckets for records, fetches and other items; half the burst; a penalty of 10 s | up to 340 kB; all settle | up to 586 kB; all settle |
| A flooded own item is charged four times | up to 398 kB | up to 546 kB; 4 of 10 seeds above 400 kB, in the first cycle only |

The first row failed because a muted device was missed, and then requested round after round. I guessed that link acknowledgments made up
the 586 kB; the frame count ruled that out. I then guessed the initial burst, but the last row, measured together with the relay audits,
gained little. A penalty is safe now that it applies only to what the
neighbor signed itself.

Under `start_flood`, four devices each spent their own ten rounds, and devices drifted out of step: 2 of 10 seeds missed a cycle and 8 had
unacknowledged inputs. A round is now charged to every neighbor that requested it. All ten seeds then settled and acknowledged, at up to 972 kB, since
the rounds now finish. Devices that take turns would still get ten rounds each.

## Pubsub

Pubsub envelopes were charged to no budget. They now have their own flood budget, and a relay drops them beyond a backlog of 32 kB. Under
`pubsub_flood` every round settles, in 3 to 28 s on ten seeds, but routed publications fill the remaining airtime (1,300 to 1,660 kB a cycle), as
an honest busy tag can.

## What remains

On seeds 101 to 120, 28 of 30 tests pass. The other two stop at their first seed above 400 kB, where every device still settles.

- `interest_flood`, seed 101: 500 kB in the first cycle. One suspect is floods that circulate, since a backlog can outlast the duplicate filter's 5 s.
- `start_flood` with `rounds_per_device = 2`, seed 107: 465 kB, where an undisturbed Jacobi round costs 130 kB.
- A device that stays just within its budgets, or that turns other devices' items into floods, uses up flood budget that honest floods share.
- Two adjacent corrupt devices that relay each other's items avoid the budgets for own items, and are held only to a third of the airtime.
