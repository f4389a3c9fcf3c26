# A connected quorum was polled again and again without a result

**Found** in traces of `mixed` on Wi-SUN: seeds 90818 and 90842 with 250 devices, and 11413 with 1,000.

**Symptom.** A full poll closed a few seconds too early for a quorum, and the round was decided without a result. The next poll had to hear every device again, beside that round's outcomes. In one run, four such rounds used up the cycle.

**Causes.**

- The root waited for a quorum only until its cutoff, or for a batch that had been announced. A round without a result gains nothing there, since it replaces no collecting member.
- An answer that arrived after the second poll had closed had neither a new input nor a new boot, so it closed no further batch. In 11413, a leader held nearly all of its 473 answers for 70 s, while its summary had 272.

**Fix.** While a quorum is reachable and further devices are heard, the root waits, for up to two round timeouts. If a full poll closes without over a quarter of its region, the late answers close a batch until the cycle is bound.

**Cost.** A side that wrongly takes a quorum for reachable shows `missing_devices` up to three quarters of a round timeout later.

**Tests.** `a_binding_round_waits_for_a_reachable_quorum_while_further_devices_are_heard` and `a_late_answer_without_a_new_input_closes_a_batch_only_if_the_full_poll_lacks_many_devices`.
