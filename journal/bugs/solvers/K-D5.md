# Corrupt firmware cost per-device Jacobi its cycles (partly open)

Found by a model, by reading the project's records.

**Symptom.** `jacobi` did not converge while a device ran `huge_version`, `oscillating_host`, `replay` (1 s) or `item_flood`. With `sleeper`, 2 of 20 seeds missed the first cycle.

**Cause.** Not traced for this entry.

**State.** The tests are in `crates/nexmoor-testbed/tests/simulation/corrupt_firmware.rs`. Those of `per_device_jacobi` run one seed of 40 devices.

| firmware | test |
| --- | --- |
| `huge_version`, `replay` (1 s) | They have [the full checks again](K-G6.md), which allow no missed cycle. No entry names a change that fixed them. |
| `oscillating_host`, `sleeper` | They have the full checks. `sleeper` is open on other seeds, as below. |
| `item_flood` | Open: a round takes about a minute. `known_issue_an_item_flood_exceeds_the_traffic_limit_of_jacobi_in_some_runs` is expected to fail, and the passing test still allows two missed cycles. |

**`sleeper`.** A model ran seeds 1 to 20 on 1fa3ab6, with up to four such devices among 40. Seeds 3 and 10 missed the first cycle, which lasts 90 s. Seeds 2, 4, 7 and 13 settled it after 43 to 62 s, and an honest device sent 406 to 651 kB in a cycle, against the limit of 400.
The other 14 passed. No answer was wrong. `known_issue_a_device_that_turns_corrupt_during_per_device_jacobi_delays_the_cycle` is expected to fail.

**`replay` (1 s).** It is open too: its test had passed by its seed. See [marginal-tests](../../decisions/marginal-tests.md#devices-that-send-a-second-late).

**Since then,** a solve now turns to `direct` as soon as another attempt would miss the deadline ([jacobi-round](../../decisions/jacobi-round.md)).
