# Open: planning is slow on a large random graph

Found by a model, by reading the project's records.

**Symptom.** 50,000 devices with 250,000 random links [took over 200 s](../../decisions/input-files.md#limits), and 1 MiB of nested TOML tables took 871 MB. The latter was not measured again.

**Cause.** By that entry, shortest-path searches stay local only in a geometric graph, as a radio mesh is, and a parsed TOML document takes up to 800 times its size.

**State.** Both inputs are still within the [limits](../../../docs/reference/configuration.md#limits). No fix was attempted.

**Measured** by a model: the CPU time of `nexmoor plan` on 4f0df1f, on saturated cores.

| devices | grid | five random links for each device |
| --- | --- | --- |
| 5,000 | 2.7 s | 4.3 s |
| 10,000 | 6.6 s | 14 s |
| 50,000 | 98 s | 264 s |

**Test.** `known_issue_planning_is_slow_with_random_links`, which is ignored for its CPU time. It measures real time, so its result depends on the machine.
