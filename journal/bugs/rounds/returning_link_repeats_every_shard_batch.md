# A returning link made every shard repeat its batches

**Found** in a log of the shard batches of `mixed` with 1,000 devices on Wi-SUN, seed 61003: within 3 s of the window's end, every shard of a region sent its earlier batches again, although all had arrived.

**Cause.** The storing leader's poll is not confirmed, and its timeout is delayed until a batch is overdue. Any link that returned ended that delay, like a backoff. The transport then repeated the poll's first copy, which lists no record as held, so each collecting leader took all of its batches for lost.

**Fix.** A poll that ends with a window keeps its timeout when a link returns. Its repetitions are then only those that the storing leader supplies, with the current list.

**Test.** `a_returning_link_repeats_no_poll_whose_batch_is_not_due`.
