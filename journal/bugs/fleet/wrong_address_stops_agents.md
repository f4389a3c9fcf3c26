# A mistyped address stopped an agent for good

Found by a model tester on running agents. A plan gave three devices addresses that they did not have. They exited at the switch and at every restart, so the corrected plan never reached them.

## Cause

The agent stored a manifest without trying its address, and failed only when it bound that.

## Fix

An agent stores a manifest that changes its address only if it can bind the new one. `update-manifest` at that agent fails with the cause. With a manifest from the neighbors, it shows `update_failed`, tries again every 5 s, and keeps the running manifest, under which the corrected plan reaches it.

## Test

`crates/nexmoor/tests/agent/addresses.rs`, whose wrong address is a port in use. Without the fix the manifest was stored.

## Rejected and remaining

Running the wrong manifest on the former socket would not bring the undo to two such neighbors, since each would expect the other at its wrong address.
An address that disappeared between the check and the switch [also ended the agent](K56.md).

## Cost

A device must have its new address before it can switch.
