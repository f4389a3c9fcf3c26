# Open: 40,000 devices do not finish a cycle

Found by the project's own benchmark: `python3 benchmarks/run.py --only large --seeds 101`. On 4e73ac9, 0 of 39,200 devices were acknowledged, and 36,364 stayed unsettled. The planner accepts 50,000 devices.

**Cause.** Not traced. No fix was attempted, because the cooperative has a tenth of that size, and the bugs that lose data came first.

**Test.** `known_issue_40000_devices_miss_the_deadline` is ignored for its memory, and has not been run.
