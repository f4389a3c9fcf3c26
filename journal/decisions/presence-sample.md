# An extra round checks its quorum with a sample

**Problem.** A round without a full poll takes `absent` from the latest one. A model tester cut 17 of 40 real agents off after a binding round, and 30 s later the other 23 settled a new round with 40 contributors ([the bug](../bugs/rounds/extra_round_settles_without_quorum.md)).
Idle links are tested once in a cycle, so no device knew of the cut. Some message has to cross the mesh before such a round.

## Options

One client submits an input 110 s after the window, and waits. The simulations use `valley` with seed 0. Bytes are those of all devices in the following 65 s, and of the busiest one.
The full poll is a call with `fresh=true`, which takes the same steps: a batch and a summary, and then the poll.

| devices, medium | no check | full poll | sample of 40 (chosen) |
| --- | --- | --- | --- |
| 250, `ideal` | 4.8 s, 882 kB, 41 kB | 9.4 s, 1,476 kB, 46 kB | 6.9 s, 1,011 kB, 40 kB |
| 250, Wi-SUN `hopping` | 10.9 s, 1,199 kB, 37 kB | 25.8 s, 2,785 kB, 84 kB | 13.2 s, 1,540 kB, 54 kB |
| 1,000, `ideal` | 7.7 s, 3,518 kB, 51 kB | 13.4 s, 5,897 kB, 51 kB | 10.8 s, 3,742 kB, 52 kB |
| 1,000, Wi-SUN `hopping` | 12.5 s, 4,652 kB, 31 kB | 27.9 s, 10,201 kB, 77 kB | 17.7 s, 5,222 kB, 41 kB |

The first two columns were measured on a slightly earlier commit, without the airtime reserve. Seed 1 gave them the same ratios. We did not measure 4,000 devices.

- **A full poll once the latest one is old.** This was our first plan, since it takes ten lines and also updates `absent`. It doubles the time and the bytes on Wi-SUN. At 1,000 devices a late input would already use up the promised 30 s.
- **Link reports alone.** They cost nothing, and do not find this cut, since no traffic crosses the failed links.
- **A periodic multicast to all devices**, whose failed links are reported to the proposer. Not built: it adds no time to a round, but every device pays for it in every cycle, and each lasting fault causes detours ten times as often.
- **A sample in which any silent device causes a full poll.** Not built: in an ordinary hour some sampled device is often dead, and each such round would wait for two timeouts and a full poll. It would still miss a single dead device among 1,000.
- **A sample that has to show the quorum.** Chosen. The proposer goes on as soon as enough devices have answered, so a few dead or slow ones cost nothing.

## The rule

A full poll or a passed sample is valid for the larger of `deadline` and the round timeout. So the round for the late readings of a cycle needs no sample, and neither does a round that keeps its input snapshot.
The required number of answers follows from the hypergeometric distribution: 27 of 40 in a mesh of 40 devices, which is exact, and 34 of 40 in one of 1,000. The sample has 80 devices if a tenth of 40 could not stay silent. If so few devices were present that no sample can show the quorum, the round is a full poll at once.
The probes belong to an admitted round, so they stay within its airtime budget.

No safety rule rests on the sample. The council's quorum keeps two sides from both deciding, and every binding round is a full poll.

## What failed first

The first form was held back, together with [three rules for late window readings](../bugs/rounds/window_reading_missed_without_fault.md), since the four together failed three fault tests. A switch for each rule showed that the check alone was the cause.
The table has the nine colliding cases of `undecided_rounds` on seeds 1 to 12. They have a period of 45 s, and a partition that heals in the next window.

| rules | lost cycles of 108 |
| --- | --- |
| all but the check | 1 |
| all | 18 |
| all, and a failed check starts no full poll near the scheduled one | 1 |

A failed check had started a full poll shortly before the scheduled one. The round now waits for the scheduled one instead, and draws a new sample when a link returns. These cases lose the same one cycle without that new sample.

Seed 3 of `search --sharded` restarts all devices under a `quorum` of 0.9, and took 31 s. It passes since three further changes, which were not measured apart: recent records of a quorum replace the sample, a thin margin doubles it, and the error probability is 0.01 in place of 0.001.

The sample at first included suspended and excluded devices, which a full poll does not need for its quorum, and it also ran for a round without a result. `the_suspension_of_a_region_whose_sites_have_died_meets_the_deadline` failed until both were left out.

## Cost under faults

`mixed` with 250 devices on Wi-SUN, seeds 61001 to 61008, had 91.7% timely answers with the check and [two rules of the submitter](record-traffic.md), and 92.4% without the three.
The loss is in seed 61004, in which 169 to 171 devices were connected and the quorum is 167. No sample can show that margin, so two extra rounds waited 2 and 3 minutes, and a later cycle was bound after 211 s instead of 11 s. We kept the check, since such a side would otherwise settle whether or not it has the quorum.
A threshold at the sample's point estimate would avoid those waits, and was not built: a large side just below the quorum would pass half of the time.

## Later

[Three mistakes](../bugs/rounds/earlier_records_count_as_presence.md) in the count of recent records and in the new sample after a returning link were fixed later.
That count [was then removed](../bugs/rounds/held_records_count_as_presence.md), since a leader can hold a record for minutes.

## Still open

While the quorum holds, an extra round's `absent` is that of the latest full poll (`known_issue_an_extra_round_lists_a_device_that_has_failed_since_the_full_poll_as_absent`). The inputs of those devices count either way.
A device that fails on an idle link sends nothing, and neither does a healthy one, so only a poll of all devices can list it. That doubles the round, as the table shows. Waiting for the whole sample would do so only in meshes of up to 40, and is what `an_extra_round_needs_no_full_poll_while_the_quorum_is_connected` rules out.

We later built that ([the patch](../../experiments/complete_presence_sample.patch)): a sample of all present devices requires every answer, and otherwise starts a full poll. `absent` was then right in the expected failure, and of the fault tests that we ran, only that test of the quorum failed.
But a client then waits for the probes of a dead leaf, and for the poll. On 40 devices, with seed 1:

| medium | no failure | one dead leaf | 13 dead leaves |
| --- | --- | --- | --- |
| `ideal` | 3.6 s | 10.1 s | 10.0 s |
| `hopping` | 7.3 s | 24.2 s | 21.4 s |

The guarantees say that nobody waits for an unreachable device, no value changes, and a larger mesh gains nothing. So the patch is not in the product.

A cut within the validity of a poll goes unnoticed too. Starting the probes with a batch's notice could hide their time, and was not tried.
