# Tests that passed by their seed

Any change of a message shifts the radio's random stream, and some seeded tests then fail. `benchmarks/pass_rates.py` runs a test on several streams, which tells a regression from a test that never held on every stream.
Each test below was measured on commit 8b27465 ("before") and after the change of messages ("after"). A model wrote the replacements.

## Traffic, pubsub and hosts

| test | passes of 24, before | after | replacement | fails when |
| --- | --- | --- | --- | --- |
| `per_device_jacobi::tolerates_huge_rounds` | 14 | 13 | 12 of 12 | not tried; see the next row |
| `fetches_of_a_round_that_does_not_exist_back_off`, new | | | 12 of 12 | equal fetches do not back off: 26 fetches instead of 7 |
| `start_floods_cost_only_the_rounds_that_the_default_policy_grants` | 8 | 8 | 12 of 12 | a short period does not scale the rounds: 11 rounds instead of 3 |
| `per_device_jacobi::tolerates_a_short_replay` | 22 | 23 | 20 of 20 | no fix is known to revert |
| `a_neighbor_has_the_newest_value_about_one_round_trip_after_a_stall` | 16 | 16 | 24 of 24 | a tag is sent every 0.75 hop times instead of 1.25 |
| `a_host_that_has_missed_its_phase_fetches_it` | 21 | 21 | 24 of 24 | the request for a commit causes no fetch |

None is a regression.

### The traffic limit under corrupt firmware

The table gives the bytes of the busiest honest device in its worst cycle, from `nexmoor simulate` on the test's mesh with different simulation seeds.

| fault | runs | median kB, before and after | maximum kB | runs above 400 kB |
| --- | --- | --- | --- | --- |
| `huge_round`, `jacobi` | 96 | 391, 385 | 625, 567 | 47, 46 |
| `start_flood`, `block_jacobi` | 24 | 325, 316 | 431, 424 | 1, 1 |
| `start_flood`, `direct` | 24 | 382, 381 | 532, 595 | 9, 8 |

The first 24 runs of `huge_round` had medians of 374 and 431 kB, which looked like a regression. 96 runs removed the difference.

The limit of 400 kB is about the median of two of these faults. The protocol does not keep it, so the excess is now a [known issue](../../docs/known-issues.md) with two expected failures.
A limit on the median of several runs would fail as often as one run does. Links without loss would meet the limit, but would make the test easier.
So the tests repeat the run, up to 16 times, until two runs have met the unchanged limit. Every run must pass all other checks, stay below 400 kB after the repair, and stay below 800 kB before it.

That catches only a large rise of the traffic, so each mechanism has its own assertion. A scripted test counts the fetches that 120 requests for future rounds cause.
The start flood's limit on rounds was 41 a cycle, which ignored the scaling by the period and held without it. It is now the 9 that the policy grants.

### Devices that send a second late

Under `replay` with an age of 1 s, the slower cycle of per-device `jacobi` took 42 to 85 s in 48 runs before, and 43 to 85 s after, in cycles of 90 s. A cycle was missed, or the traffic limit exceeded, in 8 of 80 runs before and 8 of 79 after.
The cause of the delay was not traced. It is a known issue with an expected failure.
The test now repeats the run, up to 16 times, until three more runs have passed its former checks than have failed them. Every run must have right answers, stay below 800 kB, and miss no cycle after the repair.
Three of five runs, and five of nine, failed on one stream of 20 or more, where 6 of 16 runs fail. On seven further streams, 7 of 112 do.

### The newest value after a stall

The test stalled a radio for 0.3 s in every 0.7 s, on links without loss. In a third of the runs, some delays were 0.2 to 0.26 s instead of 0.1 s.
The link infers contention from round trips of 1.2 to 2 times the median, which a frame that is sent near the end of a stall has, and then backs off after each timeout.
With that inference disabled, the longest delay of 72 runs was 0.107 s.

The test now leaves 1.5 s between stalls, in which punctual round trips outweigh that evidence. Its limits apply to the median of three runs, since jitter alone exceeded the limit of 0.105 s about once in 30 runs, and no delay may exceed two round trips.
The former workload remains as an expected failure, and in a test that keeps its limit on the median in three of five runs and allows no delay of 0.3 s. The inference is unchanged, since the delay is short and the scenarios stall a radio once in 10 s.

### The host that has missed its phase

The host also leads its site. In the failing runs it resumed that role, fetched the computation by itself and handed its commit to itself, so the test saw no commit although the round was 5 s faster.
The test also passed on 7 of 8 streams with its fix reverted, because any fetch of a computation ended the fault. Removing the loss made it fail on every stream.
The fault now also withholds aggregates, iterates, commits and fetches of outcomes, and ends only when the host fetches the phase for which its commit was requested.
