# The recorder missed the cycles of a manifest that its ledger had never seen

Found by a model tester on running agents. Two switches each replaced all holders while `record` was down, and the cycles between them stayed `not_recorded`. One switch and a deleted ledger did the same.

**Cause.** The [first fix](restarted_recorder_lacks_holders.md) learned former holders only from recorded cycles.

**Fix.** The recorder also asks the planned holders of each manifest that its agent still holds, among the last 32 versions. A new operator key starts a distant range of versions, so before it only the ledger names holders.

**Test.** The second half of `a_restarted_recorder_asks_the_holders_of_the_previous_manifest`, which failed before.

**Cost.** Up to 32 local requests at each start and switch, and more devices to ask for a cycle that nobody holds.
