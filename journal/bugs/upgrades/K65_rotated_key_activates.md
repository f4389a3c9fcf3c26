# A rotated-out operator key activated a release (K65)

A model reviewer found it in the code. An activation lists its own voters, so the holder of a former key needed only a release that names that key, and one key of any device.

**Cause.** A device verified an activation against the release's header alone, so that one which has missed manifests can follow.

**Fix.** A device takes no metadata of a release whose operator key its manifest has rotated out, and gives no vote for it. The header now states its key's generation, so a key from a missed rotation is still accepted. [The options](../../decisions/outdated-releases.md).

**Cost.** After a rotation, a new or wiped device refuses the running release unless its installed executable is that one. The operator signs and stages it again, and `rotate-key` says so. A device whose manifest still has the former key cannot detect the rotation.

**Tests.** `a_rotated_out_key_activates_nothing`, `a_pending_activation_gets_no_vote_after_a_rotation`, `a_device_that_missed_a_rotation_follows_the_next_release`.
