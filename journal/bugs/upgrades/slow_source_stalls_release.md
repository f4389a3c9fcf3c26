# One slow neighbor delayed every second block of a release

Found by a model's review.

**Cause.** Sources took turns by block, and each reply reset the count of attempts. A neighbor that replied only to the last attempt never failed, and held every second block for up to 45 minutes on Wi-SUN: three days for 3 MB.

**Fix.** The next block comes from the source whose requests have had the lowest sum of timeouts. A deadline for each block was rejected, since an honest source's time grows with its number of neighbors and with loss.

**Test.** `a_slow_source_delays_a_release_by_one_transfer`, which failed before.
