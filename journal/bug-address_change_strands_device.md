# A device that was off missed its neighbor's new address (open for new keys)

Found by a model tester on running agents. A leaf was off while a fleet change moved its neighbor. It stayed on the former manifest, with `neighbor_unresponsive`.

## Cause

An agent dropped the datagrams of every address that its running manifest does not list.

## Fix

An agent tries a handshake from an unknown address with the keys of its unresponsive neighbors, at most four times a second. If one fits, it uses that address beside the listed one, until the listed one is heard or the manifest changes.
The handshake may be a replay, which then gets copies of encrypted frames and takes nothing from the listed address.

## Test

`a_device_that_was_off_reaches_a_neighbor_with_a_new_address`, which was an expected failure.

## Remaining

A device has no link to the new manifest if all its neighbors have new keys, or if its own address has changed too. It would have to take a manifest from senders that it cannot authenticate.
`known_issue_a_device_that_was_off_does_not_reach_a_neighbor_with_a_new_key` shows the first.

## Cost

Frames to such a neighbor are sent twice, and the pacing counts them once.
