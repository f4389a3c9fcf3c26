# Corrupt firmware cost per-device Jacobi its cycles (partly open)

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; nothing was run.

**Symptom.** `jacobi` did not converge while a device ran `huge_version`, `oscillating_host`, `replay` (1 s) or `item_flood`. With `sleeper`, 2 of 20 seeds missed the first cycle.

**Cause.** Not traced for this entry.

**State.** The tests are in `crates/nexmoor-testbed/tests/simulation/corrupt_firmware.rs`. Those of `per_device_jacobi` run one seed of 40 devices.

| firmware | test |
| --- | --- |
| `huge_version`, `replay` (1 s) | They have [the full checks again](bug-K-G6.md), which allow no missed cycle. No entry names a change that fixed them. |
| `oscillating_host`, `sleeper` | They have the full checks. No later run of the 20 seeds is recorded, so the miss under `sleeper` counts as open. |
| `item_flood` | Open: a round takes about a minute. `known_issue_an_item_flood_costs_per_device_jacobi_bounded_traffic` is expected to fail, and the passing test still allows two missed cycles. |
