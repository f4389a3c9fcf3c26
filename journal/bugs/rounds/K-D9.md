# Two locks of one round could block a succession

**Found by.** The project itself: [Fleet changes](../../decisions/fleet-changes.md) or the manual listed it as a limit.

**Symptom.** Two of seven members were down, and two others held locks on different proposals of one round. No checkpoint was selected.

**Cause.** A member that had switched could no longer learn that a later lock or a decision had superseded its own.

**Fix.** A member keeps its latest lock or decision across the switch, and sends it with its report. If the reports select nothing, the proposer shows each locked member the other ballots of that round. The member verifies them with the digest and council of its old manifest, and reports again without a lock that one of them supersedes. That is the rule by which it would have dropped the lock before the switch, so the selection is unchanged.

**Rejected.** Merging both checkpoints. The tables of a proposal that lost are dropped once the sites hold the decision, so the merge would wait for them.

**Test.** `a_member_that_has_missed_a_later_lock_gives_up_its_own_once_it_is_shown_that_lock`.

**Cost.** One certificate with each council member's report, and in its stored state until the succession. A council member also stores its council's keys, 512 bytes. The first version took them from the new manifest, and still stalled when that had replaced a signer of the later lock.
