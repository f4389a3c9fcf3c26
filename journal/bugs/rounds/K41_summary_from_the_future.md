# A corrupt leader dated a round's inputs ahead (K41)

**Found by** a model's review of the journal, as the cost of [an earlier fix](K-B5.md). The row has three parts.

## A time that is ahead: fixed

**How it showed.** In the simulator, a site signed a summary whose time was 9 s ahead. `inputs_fixed_unix_s` then claims inputs that were acknowledged after the round, and the answer becomes overdue later than it should.

**Cause.** The signers allowed two round timeouts in both directions, although only one direction needs that much.

**Fix.** A member signs no time that is ahead of its mesh time by more than three timeouts of a link, about 3 s. That is the difference between neighbors above which the clocks are polled. A smaller lie equals an honest leader's clock error.

**Cost.** An honest leader whose clock is further ahead is refused, and polls.

**Test.** `a_site_signs_no_summary_with_a_false_time`.

## A time that has passed: not detectable

In one history an honest leader reads its table at 12:00:00, and its request takes 15 s. In the other a corrupt one reads it at 12:00:15, and states 12:00:00. A signer gets the same bytes at the same time, and has to sign in the first.
The statement stays true, since the round counts every input that was acknowledged before the earlier time. The answer is overdue sooner.

## A polled device whose mesh time is ahead

With `input_replicas = 0`, [a device states when it answered](K-A5.md). If its neighborhood's clocks are ahead and its clock polls are lost, a corrupt member can poll it early, and the binding round misses an input that was acknowledged in the window.
The site could detect that if a poll carried a value that its members certify only after the window. That adds a signing step to every such round, and was not built.

**Cause.** A device stated its mesh time as evidence, whether or not anything had confirmed it.

**Fix.** Without replicas, a device checks its clock after each jump, and answers a poll once that check has ended. After a failed check its answer states no time, so a further round binds the cycle, as for a clock that is behind.

**Not chosen.** The site could discard a time that is ahead of its own. The attacker only has to hold the answer until that time has passed, so that misses every lead below a period.

**Failed attempt.** The first form also checked every clock after its start. Around a manifest switch, a device then answered without a time, probably because its poll had failed. The new log's first round had no earlier one to bound that time, so it was dated 1970 and overdue (`a_new_device_acknowledges_nothing_before_the_switch`).

**A device that starts among such clocks** sees no jump, and a test reproduced the same miss for it. So every device now checks its clock after its start too. A first round whose answers state no time takes the time of its summaries, and binds no cycle.
An answer also states no time after the one at which it is signed, since its poll may have arrived before a correction.

**Cost.** Without replicas, one clock poll by each device after its start and after a jump, which its next answer waits for.

**Test.** `an_early_answer_by_a_mesh_time_that_is_ahead_binds_no_cycle`, which was expected to fail before, and `an_early_answer_of_a_device_that_starts_among_clocks_that_are_ahead_binds_no_cycle`, which failed before the second fix.
