# A short tag hid a false input in one of 1,023 rounds (K38)

**Found by** a model's review of the manual, which stated it as an assumption.

**How it showed.** Corrupt firmware signs another input under a record version that the agent remembers, and is removed without a restart. If the tags of the two entries collide, the device acknowledges its true input while the table counts the false one.

**Cause.** A [short tag](../../decisions/outcomes.md#how-short-a-tag-can-be) had 10 bits of a hash. Only that hash tells the two entries apart, since the site sees just one of them.

**Fix.** It has 30. A collision now takes such a repair and a chance of 1e-9, and the firmware cannot search for one, since the hash covers the round's inputs. A part may be 155 bytes larger, so that a shard still gets one part. The encoding states its width, so stored outcomes decode as before.

**Cost.** Seconds until the last device has settled, for `valley` with `--wisun` in the simulator, as the mean of all cycles:

| tag | 1,000 devices, 3 cycles of 4 seeds | 4,000 devices, 2 cycles of 2 seeds |
| --- | --- | --- |
| 12 bits | 16.9 | 22.3 |
| **32 bits** | 17.6 | 23.7 |
| 48 bits, as a long tag | 17.8 | 25.5 |

Single cycles differ from those with 12 bits by -3.8 to +3.7 s, so these few seeds give only the size of the cost. The median device sends about 2% more.
Long tags for all would remove the short ones and their rules, and were not worth the further time in a large mesh.

**Test.** `the_short_tag_of_a_false_input_never_matches_the_true_one`.

## What the new timing exposed

Two tests with one seed began to fail, and pass with tags of 12 and of 48 bits. I kept the width, since choosing it for a seed fixes nothing.

- `corrupt_firmware::tolerates_huge_rounds`: the busiest honest device sends 401.7 kB, and the limit is 400. Of seeds 1 to 12, two exceed the limit with 12 bits (up to 711 kB), and four with 32 (up to 552 kB).
  In three failing seeds the largest share is `Message::Configuration`: 259 to 652 messages of about 1 kB among 40 devices in one cycle. Whether those are repeated replacements or replies to hellos is not traced.
- `no_device_fetches_the_outcome_of_an_iteration_at_the_usual_loss` counts two fetches. It has also failed and passed again with unrelated changes.
