# A delayed switch to a longer period left whole periods without water

**Found by.** The project itself, as [a known issue](../rounds/K-D12.md).

**Symptom.** While a stored manifest with a longer period waited for its switch, the running log went on binding its short cycles. Each of those took the number of a long one, which then had no binding round.

**Cause.** The running log did not look at the stored manifest's schedule.

**Fix.** A proposer binds no cycle whose number the stored manifest gives to a later cycle.

**Test.** `a_stored_manifest_with_a_longer_period_keeps_the_numbers_of_its_cycles`.

**Cost.** The short cycles between the planned change of period and the switch get no water, as the new schedule intends.

**Open.** Numbers that were bound before the proposer had the manifest stay used, as when it is copied to the devices late. `known_issue_a_switch_after_a_longer_period_began_leaves_a_cycle_unbound` shows that.
