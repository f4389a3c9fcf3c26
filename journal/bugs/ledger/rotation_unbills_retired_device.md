# After a key rotation, a retired device's reports were refused

A model tester retired a device and rotated the operator key while the recorder was stopped (`rotation_unbills_retired_device`). That device was billed nothing.

## Cause

The recorder tried the 32 versions below the running one, and a rotation skips 100,000.

## Fix

It also tries every manifest that its ledger holds. A new ledger still lacks a manifest from before the rotation.

## Test

`a_retired_device_is_billed_although_the_manifest_has_skipped_many_versions` in `crates/nexmoor-ledger/tests/ledger/reports.rs`. The script passes with and without its trigger.

## Cost

A report that no manifest verifies makes the recorder read each stored manifest once.
