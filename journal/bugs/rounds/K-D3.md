# Not reproduced: one first cycle of 1,000 real processes failed

Seen by the benchmark `python3 benchmarks/run.py --only cluster --seeds 105` on 4e73ac9: 708 of 980 inputs were acknowledged, and 915 devices stayed unsettled.

A model ran that scenario on 1,000 processes of 71e82da, on a loaded machine. Every input was acknowledged, and all 915 required devices settled in both cycles, within 19.8 and 16.9 s.
The benchmark's runs of seeds 101 to 105 on an earlier build of 0.4.0 had no failure either. The cause is not known, and there is no test.
