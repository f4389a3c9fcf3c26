# A device that was off misses its neighbor's new address (open)

Found by a model tester on running agents. A leaf was off while a fleet change moved its neighbor. It stayed on the former manifest, with `neighbor_unresponsive`. The same holds for a device whose neighbors all have new keys.

## Cause

An agent drops the datagrams of every address that its running manifest does not list.

## Test

`known_issue_a_device_that_was_off_does_not_reach_a_neighbor_with_a_new_address` in `crates/nexmoor/tests/agent/addresses.rs`.

## Why it is open

No fix was tried. It takes handshakes from unknown addresses, with a bound on their cost, and a way to answer there.
