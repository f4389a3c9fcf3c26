# A rotation from a backup retired the devices that were added since

Found by a model tester on running agents. Two added devices exited, and their acknowledged inputs were dropped, without a note.

## Cause

A new operator key need not continue the running manifest, and the agent named only the keys that it would make valid again.

## Fix

The agent also names the devices that such a manifest lacks, and takes it only with `--restore-devices`.

## Test

`a_rotation_from_a_backup_retires_an_added_device_only_on_request` in `crates/nexmoor/tests/agent/lineage.rs`.

## Cost

Removing the devices that a thief has added takes that flag.
