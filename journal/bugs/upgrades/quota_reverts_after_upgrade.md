# A quota reverted in an epoch that 0.3.0 had planned

Found by a model tester on running agents. The remaining devices of that epoch had missed changes of the quota. After the upgrade and before the next plan, 2 m³ was acknowledged. The lost devices then returned with 15 m³.

**Cause.** A manifest of 0.3.0 has no [floor for versions](../fleet/quota_reverts_after_epoch.md), so the client signed a lower version than the lost devices held.

**Fix.** Under any manifest with an epoch, the status reports an `order_version_floor` of at least 2^42. That exceeds Unix times in milliseconds, and lies below the floor of the next plan.

**Test.** `a_quota_outranks_those_of_the_devices_that_an_epoch_of_an_earlier_release_has_lost`, on an agent process. It failed before, and the tester's script passes.

**Cost.** Once a client has signed above that floor, a program that chooses versions must do so too. Until then the API accepts its lower ones, as 0.3.0 did.
