# The same cycles were late or on time, depending on the recorder's agent

Found by a model tester: of 47 cycles, a ledger had none on time, and a page through a central agent 46.

**How I knew the cause.** Nine recorders on one mesh of 18 agents stored 2.1 to 3.4 s for the same cycles, in two groups. The last device had its answer after 2.6 to 2.9 s. So some holders stated a time after every device had the result.

**Cause.** A holder stated when its own computation was complete. The members of a site that does not lead the round finish theirs about half a second after the outcome has reached their own device. A recorder takes the copy of the nearest holder.

**Fix.** A holder states the earlier of the two times, so no duration exceeds that of the last device. Holders still differ by the hops between them. The critical path adds the way down.

**Test.** `no_holder_states_a_duration_beyond_the_last_device` failed with 2.93 s against 2.43 s.
