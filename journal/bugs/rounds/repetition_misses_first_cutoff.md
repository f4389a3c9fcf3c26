# A lost shard batch was repeated just after the first cycle's cutoff

A review of eased tests found it. `only_the_first_cycle_waits_past_the_usual_cutoff_for_the_last_batch_of_a_shard` loses a shard's batches for 10 s after the window, and expected no absent device in the first cycle. When pinned councils changed its timing, it failed, and was rewritten to measure only the cutoff.

**How it showed.** On two seeds, the batch left at 0.5 s, was repeated at 6.9 s after the storing leader's second poll, and again at 14.2 and 14.9 s. The region had closed at 12.7 and 13.1 s. So the longer cutoff of a first cycle delayed every device, and still left six without water.

**Cause.** The repetition's timeout of about 7 s was unrelated to the cutoff.

**Fix.** A call can have a `last_attempt_time`, at which its timeout expires unless the latest copy may still be on its way. Until a cycle is bound, a repeated shard batch has one at half a crossing of the mesh before the region's earliest cutoff. Later cycles close too soon for a second repetition.

**Cost.** At most one further copy of a batch, in the first cycle.

**Test.** The test above, in its first form. It failed before the fix.
