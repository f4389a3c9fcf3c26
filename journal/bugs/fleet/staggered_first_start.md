# One failure during an installation stopped the new mesh

**Found by** three model testers, on running agents. Six of nine devices decided the first round, one of them failed, and the other three were then installed with their tokens. No further round was decided.

**Cause.** A token allowed a vote only in the log's first round. After that a disk needed an outcome with its boot, which needed its own vote.

**Fix.** Each decision lists the council members that no round of the log has heard: all of them before the first basis, and afterwards those that have been absent or missing ever since.
A token counts in the next round if the decision lists its device. That also covers devices that are added by a fleet change and start after its succession.

**Why not in any round.** All three testers proposed that. A [copied token](../rounds/K-A3.md) would then vote again in any round: nine reinstalled devices would take the decision of a tenth that had missed a round, and decide that round again.
The model checker finds that schedule (`the_checker_finds_two_decisions_if_a_token_allows_a_vote_in_any_round`), and none with the list, even if every token is copied.

**Tests.** `devices_that_start_after_a_failure_restore_the_quorum` failed before. `copied_tokens_do_not_vote_once_the_log_has_seen_their_devices` and `a_late_member_votes_beside_a_corrupt_one_or_beside_copies_of_every_token` guard the other side.

**Cost.** A few bytes in each decision while a planned member has never started. A log of an earlier release lists nobody, so its members [read their entries](../upgrades/upgrade_ignores_tokens.md). A member that votes before any round has heard it is still listed, and a copy of its token counts as a rolled-back disk.

## Again, after the tokens were removed

[`nexmoor start`](../../decisions/first-start.md) brought the bug back, and a passing test expected the epoch. The scripts `staggered_first_start`, `late_first_start` and `late_first_start_cannot_vote` showed it.

**Fix.** The start lists the [late members](../../decisions/late-members.md), which vote until a decision has heard them. A lock then needs enough other signers.

**Tests.** `devices_that_start_after_a_failure_restore_the_quorum` and `a_late_device_replaces_a_listed_one_that_fails_before_the_first_round`.
`reinstalled_late_devices_decide_no_round_again` and the model `late_members_that_vote_and_lose_their_disks_decide_no_round_again` guard the other side.
