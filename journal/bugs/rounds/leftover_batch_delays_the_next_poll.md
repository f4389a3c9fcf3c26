# A batch without a round delayed the next scheduled round

**Found** in the traces of `mixed` with 1,000 devices on Wi-SUN (`simulate --trace-file`), seeds 61002 and 61010.

**Symptom.** A region's batch reached its second site, and was summarized only 8 to 17 s later. Up to 13 of 16 collecting leaders fetched their reference, of about 800 bytes, in one window.

**Cause.** A device that restarts late in a cycle closes a batch, for which the proposer starts no round any more. That batch stayed the base of everything in the same round:

- The storing leader sent no preview, and built the full poll's delta on that batch's table. The second site had dropped the table by then, since a batch of an earlier cycle expires, and fetched the whole delta after a timeout.
- The collecting leader predicted only the reference after all of its batches, which the decided table did not match.
- The batch's offer and its summary were repeated all through the window.
- The summarizing member still held that batch's query, so it had a summary certified that the root could not use.

**Fix.** The previews of a window build on the decided table. A collecting leader finds the reference after any of its last 12 batches. The repetitions end with the poll's start, and a full poll's batch updates the query without waiting for its offer.

**Test.** `a_batch_without_a_round_costs_the_next_poll_no_reference_and_no_preview`.
