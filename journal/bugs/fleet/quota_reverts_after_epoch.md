# A quota of a new epoch reverted when a lost device returned

Found by a model tester on the release binary of 4e73ac9. The survivors had missed two changes of the quota. In the new epoch, 2 m3 was acknowledged, and a returning device brought back 15 m3.

## Cause

The client signed the survivors' highest version plus 1, which was lower than the lost device's.

## Fix

The manifest has a floor for versions (`manifest/order_rules.rs`). The planner raises it by 2^43 whenever the running devices may lack a version that another device holds: in an epoch, when a parameter is removed or its limits narrow, and with `--drop-parameters`.
The clients sign above it, and the API refuses a new order that does not exceed it. Earlier orders still spread, so an acknowledged one [comes back](K-A13.md) if none has followed it.

## Test

`crates/nexmoor/tests/agent/order_history.rs`: `a_quota_of_a_new_epoch_outranks_those_of_the_lost_devices`, which settled on 15 without the fix.

## Rejected and remaining

An unsigned manifest version beside each order could be forged by a corrupt relay, and a signed one would break offline signing. The manifest version in the high bits of the version would pass 2^53, the limit of JavaScript, at the first rotation of the operator key.
The step exceeds the Unix times in milliseconds that earlier releases and `--sign-only` use as versions. A version above it that a program chose, and that no survivor holds, still outranks the epoch's orders.

## Cost

A field in manifest format 4. After such a manifest, a program that chooses versions itself gets a 409 until it signs above `order_version_floor`. Versions stay below 2^53 for 1,023 such manifests, and take up to 8 bytes in each round's header.
