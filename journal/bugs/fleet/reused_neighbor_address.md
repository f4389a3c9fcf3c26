# A device that was off missed a neighbor at another neighbor's former address

**Fixed.** A model tester found it on running agents, while testing [the fix for new addresses](address_change_strands_device.md).

**Symptom.** A device was off while a fleet change gave one of its neighbors the address of another. It kept the former manifest, and got no answers.

**Cause.** A listed source address named the sender, so the handshake was tried only with the wrong neighbor's key. Only frames from unlisted addresses were identified by key.

**Fix.** A handshake from any address is tried with the keys of the unresponsive neighbors. An address may then belong to several neighbors: each of their links gets the frame, and authenticates it. Replacing the listed owner was rejected, since a replayed handshake with a forged source would then cut a working link.

**Test.** `a_device_that_was_off_reaches_neighbors_that_exchanged_addresses`, on real agents. It fails without the fix.

**Cost.** Ordinary handshakes now use the identification's budget too: at most four times a second, one attempt for each unresponsive neighbor. A frame from a shared address counts once for each link in the metrics.
