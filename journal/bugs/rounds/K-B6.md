# A wiped council member could be made to count as intact

**Found by.** The project itself: [Fleet changes](../../decisions/fleet-changes.md) or the manual listed it as a limit.

**Symptom.** A corrupt device replayed an epoch's invitation and the lock of its succession to a member that was wiped later. The member voted, and then took its disk for complete in all later rounds, in which it may have voted before.

**Cause.** Nothing tied a vote of an empty disk to the time at which that disk began.

**Fix.** An empty disk draws and stores a nonce for its report, and the succession's proposal lists the nonces of its council. An invited disk votes only for a proposal that lists it, and counts as complete only once such a proposal is decided. That decision is younger than the disk, so the disk has all later votes.

**What remains.** A corrupt proposer can invite a wiped member to a new proposal for the succession's own round. The member's history is the same as if it had been wiped before the epoch, in which case it must vote. Only a signature of the operator on its nonce would tell them apart. The [assumptions](../../../docs/reference/guarantees.md#assumptions) state this.

**Test.** `a_wiped_member_does_not_vote_for_a_replayed_succession_of_an_epoch`.

**Cost.** 8 bytes for each empty disk in one proposal, and a field in the stored state. A member whose report is too late for the locked proposal does not vote on it.

**Closed** by [`nexmoor start`](../../decisions/first-start.md): invitations are gone, and only the operator's signature on a nonce admits an empty disk.
