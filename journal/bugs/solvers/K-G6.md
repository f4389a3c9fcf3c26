# Per-device Jacobi was exempt from the checks of three firmware modes

**Partly open.** Found by a model's review of the tests' history.

Under `replay` (1 s), `huge_version` and `item_flood`, the test allowed two missed cycles, and checked neither traffic nor acknowledgments.

The first two have the full checks again and pass, with 188 and 289 kB of the permitted 400 kB. Under `item_flood`, no cycle is missed, but a round takes 55 to 63 s, and the busiest honest device sends 640 kB.
The loose test stays for that mode, and `known_issue_an_item_flood_exceeds_the_traffic_limit_of_jacobi_in_some_runs` adds the checks of acknowledgments, readmission and traffic, and fails on the last. No fix was attempted.

**Since then,** a solve now turns to `direct` as soon as another attempt would miss the deadline ([jacobi-round](../../decisions/jacobi-round.md)).
