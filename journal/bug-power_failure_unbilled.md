# Open: after a power failure, a delivered cycle is not billed

Found by a model tester who read the [fix that added receipts](bug-released_after_cycle_end.md), which caused it. All 12 agents were killed after the allocation and before the recorder had the cycle. `export` gave 0 of 18 m³ and exited with 0;
4e73ac9 billed all 18.

**Cause.** That of [region_unbilled](bug-region_unbilled.md): receipts are only in memory. Its fix makes `export` name the cycle and exit with 3, and its expected-fail test shows the loss. This script was not run again.

**Also seen, and not traced.** With an input window of 2 s, the cycle became `not_recorded`, where 4e73ac9 recovered it. And if the agents first start in a cycle's last seconds, its round has no receipts, so `verify` exits with 3 on a new ledger.

**Why the receipts stay.** Without them the ledger silently billed 55% too much under frequent outages. Now it bills too little after a restart, and says so.

**Fix to try.** Store each device's receipts with its state.
