# A wiped device still counted as staged

A model tester emptied a disk after the staging. `activate-release` succeeded without `--force`, while that device had only the first blocks.

**Cause.** The set of staged devices only grew.

**Fix.** A device whose neighbor shows twice that it lacks the release starts a new, empty revision of the set. Every device adds itself again.

**What failed.** The new revision first kept all other devices. Two removals in different locations then had the same revision, and their merge restored both devices, again and again.

**Cost.** The set spreads anew, and a device that is off counts as unstaged from then on.

**Test.** `a_device_that_loses_its_disk_counts_as_unstaged_until_it_has_the_release_again`.
