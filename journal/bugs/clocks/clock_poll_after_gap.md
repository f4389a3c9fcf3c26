# After an unbound cycle, the council polled the clocks before it voted, and missed the next cycle too

Found by restoring a [test that had been loosened](../rounds/roll_call_skips_poll_after_partition.md). A partition left one cycle of 45 s unbound, and 33 s after it had healed, the next had no binding round either.

**Cause.** Counting the messages in steps of 2 s showed over 1,000 for clock polls, from the moment of the first `Prepare`. Against wrong clocks after a restart, each council member polled the sample before it voted for a cycle after a gap, unless it had
polled since its start. Right clocks never poll, so every member did so after its first outage, all at once, on a radio that was still recovering.

**Wrong guess.** That signers had refused a summary whose time had aged in the queues, which starts polls too.

**Fix.** A cycle that the log binds while a member's time is in it confirms that time. Only a member that has seen no such cycle since its start, or whose clocks have jumped, still polls.

**Test.** `a_reading_that_is_stored_during_a_partition_counts_or_its_device_is_absent`. Its predecessor, then an expected failure, failed without the fix on another assertion: "the cycle has no binding round".

**Cost.** One flag.
