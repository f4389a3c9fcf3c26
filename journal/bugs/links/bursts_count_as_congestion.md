# A burst of a few seconds counts as congestion

A model found it by comparing [two tests](../../decisions/marginal-tests-of-the-round.md#collecting-sites-lost-sites-and-floods) with commit 8b27465 on many random streams.

| recovery, on a radio declared as `hopping` | 8b27465 | with congestion control | the same, with its reports ignored |
| --- | --- | --- | --- |
| A proposer of 40 devices restarts, and no frames collide: median time to the answer | 16.2 s | 19.6 s | 16.4 s |
| A partition of 30 devices heals 8 s before the window ends: runs that are bound within 25 s | 23 of 32 | 27 of 64 | 51 of 64 |

**Cause.** A delay of 2 s counts as [congestion](../../decisions/metastable-failures.md) for 8 s, in which the device and those that hear of it keep one frame in flight and extend their timeouts.
The restarted proposer queues 10 kB of the previous round, which is an estimated 3.4 s. After the partition, queues of about 1 kB have a message that has waited 4 s. Neither load lasts.

**Wrong guess.** That the queue for a dead neighbor was counted. Leaving it out changed no run of the first recovery.

**Failed attempt.** One frame in flight only while the link measures contention restored the first recovery. But the measurement lapses where frames do collide, which changed 4 of 6 sets of runs, and it misses a radio without carrier sense.

**Higher thresholds.** Each was tried by itself, and neither is in use. The search ran only on up to 40 devices, and the waiting time was introduced for larger meshes.

| threshold where frames collide | partitions bound within 25 s, of 64 | search for metastable failures, seeds 0 to 59 |
| --- | --- | --- |
| unchanged | 27 | seed 34 fails |
| twice the delay | 40 | seeds 6 and 34 fail |
| twice the waiting time only | 41 | seed 34 fails |

The last one also failed `hidden_terminals_stop_no_round`, which is marginal: without it, that test passed on 2 of 3 streams.

**Fix.** A burst and a standing queue differ in duration, not in length, which is why higher thresholds traded one test against another. On `hopping`, a queue now counts only after it has been long for 8 s without interruption.
Passes of 12 random streams, with the tests in their form of 8b27465:

| least duration | restarted proposer, 17 s | reading during a partition | batch from before the window's end | hidden terminals |
| --- | --- | --- | --- | --- |
| 0 s | 4 | 6 | 8 | 8 |
| 2 s | 9 | 5 | 10 | 11 |
| 4 s | 9 | 6 | 11 | 8 |
| **8 s** | 9 | 9 | 12 | 9 |

Those are the rates of 8b27465. The same rule on every medium was worse: on `shared`, the undisturbed cycles of search seed 3006 took 230 s instead of 27 s. A burst on one channel does not drain by itself.
