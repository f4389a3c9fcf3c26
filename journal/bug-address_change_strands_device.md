# A device that was off missed its neighbor's new address (open if both move)

Found by a model tester on running agents. A leaf was off while a fleet change moved its neighbor. It stayed on the former manifest, with `neighbor_unresponsive`.

## Cause

An agent dropped the datagrams of every address that its running manifest does not list.

## Fix

An agent tries a handshake from an unknown address with the keys of its unresponsive neighbors, at most four times a second. If one fits, it uses that address beside the listed one, until the listed one is heard or the manifest changes.
The handshake may be a replay, which then gets copies of encrypted frames and takes nothing from the listed address.

## Test

`a_device_that_was_off_reaches_a_neighbor_with_a_new_address`, which was an expected failure.

## Remaining

A [neighbor with a new key](bug-new_key_strands_device.md) is fixed apart. A device still has no link to the new manifest if its own address has changed too, or if each neighbor has both a new key and a new address.
If both ends have moved, each sends to an address that the other does not have, so no datagram arrives. A fix needs the former addresses in the manifest, and was not tried.
`known_issue_a_device_that_was_off_does_not_reach_a_neighbor_if_both_have_new_addresses` shows it.

## Cost

Frames to such a neighbor are sent twice, and the pacing counts them once.
