# Why is the first cycle late when devices fail at its start?

[Failure detection](../../docs/internals/failures.md#a-relay-or-a-link-dies) describes the result. Times are seconds after the window's end, for `mixed` on Wi-SUN. Each figure is one simulation.

## Problem

With 1,000 devices, seeds 90800 to 90804 were 78% on time. All five lost their whole first cycle, which is two thirds of the missing share. In each, 4 to 17% of the devices die as the first window opens, 10 s after the agents have booted.
No earlier round has listed those devices or taught anybody a route around them.

## What the traces showed

| finding | evidence in seed 90802 |
| --- | --- |
| A link to a dead neighbor failed far later than the 4 to 10 s of a quiet radio. | Of 134 such links, half had failed after 9 s, three quarters after 15 s, and the last after 26 s. |
| The cause was congestion, which half of those devices had been told of. | It doubles the probes that a verdict needs, and spaces them seconds apart. The neighbor's test has its own timeout, but that was 12 s in a young session, plus the queueing allowance, and it rerouted nothing that already waited. |
| A collecting leader without an outcome did not poll by its own clock. | Its shard waited for the storing leader's request, and three of those arrived after the window, after a wait on a dead link. |
| The root gave up on a quorum that was seconds away. | [Seed 90818 with 250 devices](../bugs/rounds/late_answers_close_no_batch.md) |

## Options

The first cycle of the twelve seeds from 90802 to 90839 in which 2 to 12% of the devices die and over 83% stay connected:

| rules | on time | median answer, geometric mean |
| --- | --- | --- |
| none | 21% | 46 s |
| A: a collecting leader polls unasked, and the root waits for a reachable quorum | 28% | 38 s |
| A, and 8 s between the probes of a failed link | 31% | 43 s |
| A, and an oracle that gives every device all link reports at once | 52% | 31 s |
| **A, a verdict 3.6 s after the cycle's test, and a later heartbeat** | 53% | 32 s |
| the same with a verdict after 2.7 s | 55% | 33 s |
| the 3.6 s, and [the handovers](../bugs/rounds/leader_without_site_keeps_its_work.md) | 52% | 31 s |

The heartbeat to all 16 proposers used to leave together with a late proposal, ahead of its votes. It now waits until two thirds of the next proposer's timeout have passed. Its own gain was not measured.

I had planned to gossip a map of the failed links, since the oracle was the best row of the first experiment. The local verdict gains as much, and needs no message and no trust.

[An earlier rule](deadline-under-faults.md#a-stalled-link) that judged any silence by its length caused hundreds of false alarms, since a jammed neighbor cannot transmit. This one applies only to the test at the start of a cycle. Both ends send then, and the window's traffic has not begun.
Two cycles of 1,000 devices with uneven links, busy sensors and no failure had two failed links with it, and one without.

## Results

The share of answers on time over all eight cycles, with the rules above and the fixes that they link to:

| devices | seeds | before | after |
| --- | --- | --- | --- |
| 250 | 90810 to 90821 | 94.7% | 98.3% |
| 250 | 90822 to 90845 | 97.5% | 98.6% |
| 1,000 | 90800 to 90804 | 78.3% | 85.2% |
| 1,000 | 90805 to 90807, 90810 and 90811 | 85.0% | 88.2% |

The target of 95% is missed with 1,000 devices. I traced seeds of these ranges while I chose the rules, so fresh seeds may gain less. Seeds 90808 and 90809 were at 100% before, and were not repeated.
With 250 devices no cycle is lost any longer, but two seeds got worse: 90836 fell from 99.6 to 91.8%, and 90840 from 99.9 to 93.4%.
Both scenarios were then run with eight simulation seeds, before these rules and some commits after them. 90840 was at least 99.9% on time in all 16 runs, so its loss was chance.
90836 had at least 99.6% before, and 50, 95.6 and 96.4% in three runs afterwards. The one of those that was traced showed [an older bug](../bugs/rounds/returning_device_keeps_previous_configuration.md), which depends on when the configurations are decided. No new rule appeared in that trace, but eight runs do not exclude that one makes the bug likelier.
The first cycle after the faults is still late at some devices: at 5% in seed 90817, where an extra round's outcome spreads during the window, and at 16% in seed 90836, whose replaced collecting site is scattered.

## What failed

- **Rarer probes of dead neighbors.** Each costs eight attempts of the MAC, in which the device cannot receive, so I expected a gain. The row above shows none.
- **Probing a silent region's sites at the cutoff,** and not after 46 s, if its leader has confirmed no request. In seed 11413 the probes began 30 s sooner and ended later, after 133 s instead of 115 s. The root learns of an island one link after another, and only the repeated requests had taught it the first ones.

## What stands in the way

- Where a tenth of the devices die, the committees that were planned for the whole mesh lie 30 to 50 hops apart, and a batch or a vote takes 5 to 20 s. Those cycles stay late with the oracle too. The committees move or are replaced only after a decision.
- A shard that is late for the forecast can make the guess miss, and the phases then cost 7 to 20 s.
- If two sites of a region die, a round without a result has to replace them first, which takes about two minutes.
