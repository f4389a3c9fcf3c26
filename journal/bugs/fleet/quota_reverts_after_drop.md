# A quota reverted after `--drop-parameters`

Found by a model tester on running agents. After `rotate-key daily --drop-parameters` and a new quota of 2, a returning device brought back a superseded quota of 15 that operator.key had signed.

The mesh had forgotten the versions, and that key's orders stayed valid. `--drop-parameters` now raises the [floor](quota_reverts_after_epoch.md) and [revokes every order below it](rotation_loses_retained.md). Those entries have the tests and the cost.
