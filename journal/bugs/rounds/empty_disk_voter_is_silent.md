# A voter on an empty disk cost a hedge delay, and each spare another

**Found** by `nexmoor search --wisun`, seed 67, with aggregated signatures: three of twelve devices are wiped.

**Symptom.** A prepare ballot took 12 s on an idle radio.

**Cause.** A council member may not vote until a decision has confirmed its disk, and it did not answer meanwhile. The proposer asked one spare after the hedge delay. That one could not vote either, and neither could the next, which was asked after twice that delay.
The first timeout, which asks everybody, was extended by the congestion of the restart.

**Fix.** Such a member replies `Postponed`, once to each proposer in a round. That reply, or a signer's refusal, ends the hedge delay of any certificate. A mesh that asks every member at once needs no such reply. The member stays a recipient, since an outcome may confirm its disk a moment later.

The first form replied once for each ballot, and remembered only the latest. Two deferred ballots then made the agent loop, which seven existing tests showed.

**Test.** `a_voter_on_an_empty_disk_is_replaced_after_one_round_trip`: 0.73 s, against 1.46 s before and 0.70 s with whole disks.
