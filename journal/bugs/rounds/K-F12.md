# Not reproduced: the planner predicted half the real time

Found by a model, by reading the project's records. On `hopping`, a mesh of 4,000 devices [took 211 s against a predicted 99 s](../../decisions/link-prediction.md).

**Measured** by a model on 1fa3ab6, with two cycles of `valley` on `hopping` and `direct`:

| devices | seeds | predicted | simulated | largest ratio of simulated to predicted |
| --- | --- | --- | --- | --- |
| 100 | 1 to 3 | 16 to 18 s | 16 to 20 s | 1.25 |
| 300 | 1 to 30 | 33 to 40 s | 21 to 50 s | 1.37 |
| 1,000 | 1 to 7, 21, 22 | 42 to 53 s | 27 to 46 s | 1.08 |
| 4,000 | 21, which took 211 s, and 22 | 98, 102 s | 57 to 82 s | 0.83 |

Every mesh that missed 30 s was predicted to miss it. Which change removed the slow case is not known. The prediction remains an estimate, and its factors of 0.4 to 5 for `power_method` were not measured again.
