# A power failure at the end of an iteration lost the cycle

A model found it while it searched for a model tester's cycles that were `not_recorded` although devices had their water. All agents stopped within about 0.1 s after the first holder had the conclusion of `jacobi`.

**Cause.** The recorder took the certificates with that conclusion. Another region's holders had only provisional parts, without the iteration's details, so it refused them for good.

**Fix.** If a region's holders have failed twice and a copy was refused, the recorder removes the last iteration from the certificates. A [correction](provisional_copy_recorded.md) restores it if the details turn up.

**Test.** `a_power_failure_while_the_iteration_concludes_loses_no_delivered_allocation`. On 24 running agents that had offered 36 m³, the cycle was `not_recorded`, and is now billed in full.

**Cost.** Such a cycle has no heads, and `verify` exits with 3 if a device had them.
