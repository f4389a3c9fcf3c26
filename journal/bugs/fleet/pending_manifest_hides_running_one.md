# Open: a device that has missed a manifest waits for the next one

A model tester restored a device to an older manifest while a newer one was pending. It stayed `catching_up` for the 84 s until the switch. A device that was off during an update does the same.

**Cause.** A device offers and serves only its newest manifest, and holds one download. So the returning device gets the pending one, and cannot read the rounds of the one in between.

**Not fixed.** It would need a second transfer, with the version in every request for chunks, and two switches in a row. Switching early would not help, since the others still run the earlier manifest.
No answer is wrong. The device counts as absent until the switch.

**Test.** `known_issue_a_device_that_has_missed_a_manifest_waits_for_the_switch_to_a_pending_one`.
