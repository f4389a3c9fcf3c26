# One oversized release filled every disk

A model tester staged a release of 26 MB for devices with the documented 22 MiB. They fetched blocks until nothing was free, could not store the next manifest, and had no space for the metadata of the release that should cancel it.

**Cause.** Only the archive's writes respected the state's reserve, and a superseded release was removed after its successor had been written.

**Fix.** The same check of the free space now precedes a release's missing blocks as a whole, and each part of its extraction. A release that does not fit is refused with that cause. A superseded staged release is removed first.

**Cost.** Such a device relays no blocks, so those behind it stay unstaged, as `stage-release` shows.

**Test.** `a_release_that_does_not_fit_is_refused_before_its_first_block_and_a_higher_one_replaces_it`.
