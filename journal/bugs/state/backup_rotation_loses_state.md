# A rotation from an outdated backup lost the heads or the balances

A model tester rotated the operator key from a backup that was one plan old (`backup_rotation_loses_heads.py` and `backup_rotation_loses_balances.py`). That plan had only sorted the devices, or moved a valve to another farm. The command said that the state continues, and the answers were `state_lost`.

**Cause.** After a manifest that is no ancestor, a stage is lost if the earlier state lacks any of its keys. That included deferred terms of 0, and each device's copy of its group's previous balance, whose keys named a device.

**Fix.** A stage says which keys are optional, so only a missing head or usage loses it. A previous balance has its group's key. A moved or added valve therefore reads the true previous balance too, where it had read the whole allotment for a cycle.

**Test.** `fleet::state::recovery::a_rotation_from_an_outdated_backup_keeps_the_heads_and_the_balances`.
