# A device that was off missed its neighbor's new address (open if the neighbor is replaced too)

Found by a model tester on running agents. A leaf was off while a fleet change moved its neighbor. It stayed on the former manifest, with `neighbor_unresponsive`.

## Cause

An agent dropped the datagrams of every address that its running manifest does not list.

## Fix

An agent tries a handshake from an unknown address with the keys of its unresponsive neighbors, at most four times a second. If one fits, it uses that address beside the listed one, until the listed one is heard or the manifest changes.
The handshake may be a replay, which then gets copies of encrypted frames and takes nothing from the listed address.

If both ends have moved, each sends to an address that the other does not have. So while a neighbor is unresponsive, an agent also probes the addresses that its archived manifests give that neighbor's key.
It omits an address that the running manifest gives to any device, which would report a key mismatch.

## Tests

`a_device_that_was_off_reaches_a_neighbor_with_a_new_address` and `a_device_that_was_off_reaches_a_neighbor_if_both_have_new_addresses`, which were expected failures, and `a_restarted_agent_probes_the_former_address_of_a_neighbor`. All run agent processes.

## Remaining

A [neighbor with a new key](new_key_strands_device.md) is fixed apart. A device still has no link if each neighbor has a new key, and either end a new address: a replacement has no earlier manifest, and no known key authenticates the handshake.
`known_issue_a_device_that_was_off_does_not_reach_a_neighbor_with_a_new_key_and_address` shows it.
Trying the source of any failed handshake as the address of each silent neighbor would cover part of that, but a retired device that still runs would then cause false key mismatches. The former addresses in the manifest would change its format. Neither was tried.

The archive holds three former manifests, or those of the last 90 minutes, so an older address is not probed.
`known_issue_four_fleet_changes_drop_the_address_of_a_device_that_is_off` shows that loss in a simulation, which has no sockets.

## Cost

Frames to such a neighbor are sent to each of its addresses, and the pacing counts them once. An agent decodes its former manifests at each start and switch.
