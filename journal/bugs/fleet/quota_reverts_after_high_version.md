# A quota reverted after a rotation had dropped an implausible version

Found by a model tester on running agents. A stolen daily key signed version 2⁶⁴ − 1. After the rotation, an acknowledged quota of 2 gave way to an older one of 15 when a device returned.

## Cause

The rotation forgot the version without raising the floor, so the next order had version 1.

## Fix

A rotation raises the floor if the agent holds an implausible version.

## Test

`a_quota_after_a_dropped_implausible_version_outranks_the_superseded_ones` in `crates/nexmoor/tests/agent/order_history.rs` checks the new order's version.

## Rejected and remaining

Raising the floor in every rotation would break each program that chooses its versions. So an implausible version that is first signed between `rotate-key` and the switch raises no floor. Rotating with `--drop-parameters` always does.

## Cost

None.
