# Not traced: one first cycle of 1,000 real processes failed

Seen by the benchmark `python3 benchmarks/run.py --only cluster --seeds 105` on 4e73ac9: 708 of 980 inputs were acknowledged, and 915 devices stayed unsettled.

The benchmark needs an idle machine, and has not been run on the corrected code. So there is no cause, fix or test. [Failed runs](../docs/performance.md) lists what the last measurement showed.
