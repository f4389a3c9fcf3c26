# The correction of a release that exits did not fit

Found by a model tester on real agents (`correction_does_not_fit`). The devices had the documented space for two releases. Release 1 ran, and release 2 exited at each start, so they fell back. They refused release 3 for its size, and no command removed release 2. Every device needed a visit.

**Cause.** The store kept the running, the decided and the staged release. The decided one left only once its successor was decided, which needs that successor on the disks of the council.

**Fix.** If a write of a release finds the disk full, a release that has failed its starts gives up its blocks and its executable. Its metadata stays, since that proves to a wiped neighbor that release 1 is outdated. While a higher release is staged, it is not fetched again.

I did not delete it as soon as any higher release appears. Five power failures in one cycle also end a probation, and that device would then stay on the earlier release for as long as the operator leaves the next one staged.

**Test.** `a_correction_takes_the_space_of_the_release_that_exits_at_its_start` failed before the fix. It covers the blocks, the executable, and the import at the operator's device.
