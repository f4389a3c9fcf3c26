# Replies to repeated records outlasted an overload

A model found it in the `overload` scenario with 1,000 devices on Wi-SUN, where half of all frames are lost until 40 s before cycle 3. No device was on time in that cycle.

**Trace.** On seed 1, `--trace-rounds` showed a `PollShard` that took 51 s for 9 hops, 40 s of them on one link. It waited behind outcomes of the previous cycle, of about 500 bytes each, which the storing leader had sent to single devices. Each answered a signed record that a collecting leader had forwarded.

**Cause.** A collecting leader forwarded a repeated record after any outcome, as evidence that its device had missed that outcome. Under congestion that inference failed in two ways:

- The outcome was of an earlier round than the record's, and had only been slow.
- The device had repeated the record while the outcome was still in a queue.

The forwarded records delayed the running round, and the replies filled the links of the next one. The airtime budget of rounds was the first suspect, but the late round had started on time.

**Fix.** The leader forwards a repeated record only after an outcome of at least the round of the poll under which it was batched, and only once the reported queueing delay has passed since that outcome. That delay is at most a round's timeout.

Before and after, on commit 76ab0559:

| Seed | On time in cycle 3, of 1,000 | Last binding answer | `Record` bytes in the binding round of cycle 2 |
| --- | --- | --- | --- |
| 1 | 0 to 858 | 68.7 to 30.9 s | 6.0 to 2.4 MB |
| 2 | 0 to 954 | 46.1 to 28.4 s | 3.1 to 1.3 MB |
| 8502 | 0 to 984 | 37.6 to 30.3 s | not compared |

The two conditions were not measured separately. On seed 1, `streaming` and `rain` with 1,000 devices have the same on-time counts and bytes as before.

**Test.** `a_repeated_record_is_not_forwarded_until_an_outcome_can_have_acknowledged_it` has a case for each condition.

**What that left.** At commit b9b00771, all devices were on time on these seeds. With the fix on commit 9cc48360, 1,000, 0 and 0 are, with the last binding answers at 29.5, 45.6 and 50.3 s, so the table's gain depends on how the overload's last round ends. On both late seeds that round reached into the window. Seed 8502 still had 368 kB of single outcomes, and seed 2 had 218 kB of tables. That commit was not run without the fix.

In the table's runs, the binding round lacks 2 to 69 devices, and a second round settles at 47 to 54 s. Their traces show these remaining causes:

- Seed 1: a device's limit on records held its reading until 12.6 s after the window.
- Seed 2: site members that have missed several rounds fetch whole tables of 5 kB, each for itself, during the input window. A shard's batch took 10 s for 12 hops.
- Seed 8502: the previous round's outcome arrives until 8 s before the window's end, and a shard's batch took 7 s for 15 hops.

**Second fix.** Those rounds reached into the window because the links took heavy loss for failures, and reported no congestion. [Metastable failures](../../decisions/metastable-failures.md#the-overload-that-only-the-radio-saw) has the rules and their figures.
