# A device whose neighbors were all replaced kept the former manifest

Found by a model while it fixed [the case of a new address](address_change_strands_device.md).

## Cause

A handshake needs both static keys, and the new key was only in the manifest that the device lacked.

## Fix

A device answers an initiation that fails authentication with a key notice: its link key and its manifest version. A neighbor with an earlier version, whose own link to that address is unresponsive, opens one further link to that key.
It takes only transfer messages from it, and sends only requests for chunks. The operator's signature authenticates the manifest. The configured link stays, so a forged notice cannot displace it.

A notice is sent only once the device holds the manifest's succession. Otherwise installing a replacement would submit its plan, without the checks of `update-manifest`.

## Tests

`a_device_that_was_off_reaches_a_neighbor_with_a_new_key`, on agent processes. It replaces an expected failure that never submitted its plan.
The simulator cannot show the case, since a replacement there does not take over an address.

## Cost

A new frame of 49 bytes, at most once a second for each neighbor. Whoever can send from a silent neighbor's address gets acknowledgments, can occupy the unverified link, and can deliver a manifest that the operator key has signed, without a device key.
A succession that itself needs the stranded device took [a further fix](plan_stuck_behind_replacement.md).
