# Votes without signers accumulated in a collector

Found by reading `VoteCollector`. No release has the bug.

**Cause.** The collector keeps aggregated votes unchecked, and bounds their number by requiring disjoint signers. A vote with an empty list of signers is disjoint from all.
Any device could therefore add such votes until the leader's next retry. One of them invalidated the sum, so the leader checked every vote singly. No invalid certificate resulted.

**Fix.** The collector drops a vote without signers.

**Test.** `a_vote_without_signers_is_neither_kept_nor_checked`.
