# Open: a cycle of 40,000 devices takes minutes

Found by the project's own benchmark: `python3 benchmarks/run.py --only large --seeds 101`. On 4e73ac9, 0 of 39,200 devices were acknowledged, and 36,364 stayed unsettled. The planner accepts 50,000 devices.

**Cause.** Not traced. No fix was attempted, because the cooperative has a tenth of that size, and the bugs that lose data came first.

**With shards,** at commit 3764ad8d, the first cycle of seed 101 finishes on the `ideal` medium after 218 s, without a violation. The wait for the guess times out after 12 s, and each region fetches the endorsement of 4.5 kB over more than 100 hops.
That is one run, which took 25 CPU minutes and 13 GB. It was not repeated on later code.

**Test.** `known_issue_40000_devices_miss_the_deadline` is ignored for its memory, and has not been run.
