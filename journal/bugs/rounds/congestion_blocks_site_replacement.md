# Congestion kept the dead sites that caused it

**Found** in the trace of `mixed` with 1,000 devices on Wi-SUN, seed 11413, which lost its first two cycles with 79% of the devices connected.

**Symptom.** One region had a single site that could sign. Four rounds without a result were decided, at 135 and 253 s in the first cycle and at 92 and 230 s in the second, before a summary of that region had records.

**Cause.** The region's shards kept sending batches to two stand-ins, across the proposer's relays. That congestion could end only with new sites, and two rules for congestion held those up:

- A congested proposer probed no reachable device outside the stalled region's sites. But every device of that region counts as absent, so a candidate must answer a probe before it gets a seat. The first candidates were probed at 214 s, in a pause of the congestion.
- A dead member is certified by three unanswered probes of each of four witnesses. Each timeout was extended by a round timeout of 62 s, also for a device behind failed links. The proposer's probes left at 57, 129, 155 and 195 s.

**Fix.** While a region has stalled, or the latest round lacks a quorum, the candidates are probed during congestion too. A reply to any of the three probes counts, so only the last waits for the queues, and only while some suspect is reachable.

| rules, one run each | cycle 0 | median answer in cycle 1 |
| --- | --- | --- |
| neither | lost | lost |
| no wait for unreachable suspects | lost | lost |
| candidates are probed | lost | lost |
| both | lost | 232 s |
| and one wait for three probes | lost, with the sites replaced at 140 s | 83 s |

**Cost.** A slow device is sooner taken for unresponsive. A probe that adds further devices starts its count again, so an earlier suspect can reach three timeouts without the extension. A late answer still clears it, and a wrong replacement changes no answer.

**Still open.** Cycle 0 of that seed was still lost with these rules. The proposer needs 60 s to pass eight dead members, and its probes begin at 47 s. The new first site then lies behind the same jam, with round trips of 20 to 30 s.
With [the later rules for the first window](../../decisions/failures-at-the-first-window.md), the median device has its binding answer after 202 s. The margin is small: some variants of those rules lost the cycle. Earlier probes did not help.
`known_issue_two_dead_sites_of_a_region_make_the_cycle_late` shows the delay with 96 devices, 99 s.

Seed 90703 loses its cycle 3 for another reason, which these rules do not touch. A partition, shade and rain leave about 690 connected devices for a quorum of 670. The summaries had 676 records after 52 s.
The first proposer had stopped leading at 34 s, for a reason that is not traced, and still answered the probes of the second. That one took its turn at 60 s and proposed at 127 s, since single messages took 10 to 30 s.
The first returned at 171 s, and the decision at 204 s bound nothing. A proposer that does not lead could refuse that probe, which would have saved up to 26 s.

**Tests.** `two_dead_sites_are_replaced_during_lasting_congestion` takes 33 s. It takes 71 s without the rule for the timeouts, and never ends without that for the candidates. `prompt_timeouts_wait_for_the_queues_once_and_only_for_a_reachable_recipient`.
