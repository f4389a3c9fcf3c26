# A restarted recorder lost the cycles before a fleet change

A model tester suspected it from the code, having seen one added link replace 14 of 15 holders. In the test below, three added links replace all of them while no recorder runs. The two cycles before the switch then stayed `not_recorded`, although their holders had them.

**Cause.** The recorder kept the previous manifest's holders [only in memory](record_loses_moved_sites.md).

**Fix.** It also asks the holders that the ledger names for its latest cycle under an earlier manifest.

That left [the manifests without a recorded cycle](recorder_misses_intermediate_holders.md).

**Test.** `a_restarted_recorder_asks_the_holders_of_the_previous_manifest`, which failed before. It has a real recorder and file, and simulated agents. A model tester confirmed the fix on running agents.

**Cost.** One query and one verification at each start and switch. For a cycle that nobody holds, up to 15 more devices are asked.
