# A wiped device never fetched the release after a manifest had lowered the frame size

Found by a model's review. The device runs its installed manifest, and cannot fetch a later one while its link version differs.

**Cause.** A reply that was shorter than the request's `max_length` ended the object. A source with smaller frames shortened every reply, so each block failed its hash. Those replies also exceeded the source's frame limit by their header.

**Fix.** A reply states `is_last`, and fits the source's frames. No release had frozen the former encoding. A device in service still refuses a short reply, or a corrupt source could stretch a block to 512 frames.

**Test.** `a_wiped_device_follows_although_a_later_manifest_has_changed_the_frame_size`, which failed before.
