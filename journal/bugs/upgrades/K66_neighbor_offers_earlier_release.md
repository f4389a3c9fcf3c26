# A neighbor made a wiped device run an earlier release (K66)

A model reviewer found it in the code. A decided activation is valid for ever, and a wiped device ran the first that it had fetched whole. Its honest neighbors normally overtook that with their advertisements, but those can be late, lost or forged.

**Fix.** A device with a pending release asks each neighbor for a later decided one, with a nonce and a key of the two devices, and switches only after that survey. [The options](../../decisions/outdated-releases.md).

**Cost.** One request and one reply for each neighbor and start. A dead neighbor holds the transfer for 36 timeouts, which is 200 s on Wi-SUN, or for a period if fewer than two others answer. A device whose honest neighbors are all silent for that long, or as ignorant, sees the same history as in a mesh that runs the earlier release.

**Test.** `a_neighbor_cannot_make_a_wiped_device_run_an_earlier_release`.
