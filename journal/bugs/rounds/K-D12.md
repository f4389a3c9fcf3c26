# A late switch to a longer period leaves cycles unbound (partly open)

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; only the tests were run.

**Symptom.** If the mesh switches after the new period has begun, it has no binding round until the new cycle numbers pass the former ones. A shorter period skips numbers.

**Cause.** Used cycles [carry over by time and by number](../../decisions/cycle-numbers.md#a-late-switch), so that no number is bound twice.

**State.** `update-manifest` refuses a late plan, and now [counts its transfer time](../fleet/late_schedule_accepted.md). A copied manifest or a delayed switch can still be late.
A [delayed switch](../fleet/K63.md) is fixed. A copied manifest is open; the manual has [the remedy](../../../docs/guides/operations.md#changing-the-period). `a_switch_after_the_new_period_began_repeats_no_number` asserts that no number repeats, and `known_issue_a_switch_after_a_longer_period_began_leaves_a_cycle_unbound` is expected to fail.
