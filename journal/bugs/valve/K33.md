# A valve with streaming readings got no water from a custom allocation (K33)

**Found by** a model's review of the manual. If the stage's `maximum` was unset or named an upstream stage other than a statistic, every claim after a new reading failed with `input_outdated`.

**Cause.** The agent limits a grant by its latest input, and read that limit from the input alone. We had [concluded](K32.md) that anything else needs a further round. That was wrong: a device computes its own value of every stage from the round's results and its input, and it can do so for another input.

**Fix.** The agent evaluates the upstream stages for the latest input under the binding round's results, and reads `maximum` and `demand` from those. Without either setting, it evaluates the allocation itself. The grant never exceeds the round's share, so the quota holds.

**Not chosen.** Evaluating the built-in allocation too would give each valve the lower of two noisy shares, although a newer `level` forbids no water.

**What remains.** The claim is still refused if a stage has no value for the new input, or if the manifest has switched since the round, which leaves only that round's answers. A value that a cell has computed, such as a head, stays that of the counted input.

**Tests.** `a_newer_input_limits_a_grant_through_an_upstream_stage` and `a_custom_allocation_grants_at_most_its_value_for_a_newer_input` failed before the fix.
