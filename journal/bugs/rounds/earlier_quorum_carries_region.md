# A cycle was bound on the previous cycle's poll

**Found** by the scorecard: `mixed` with 250 devices on Wi-SUN, seed 90817, lost cycle 2 although every device was connected.

**Symptom.** The binding round listed nobody as absent, and counted the readings of cycle 1.

**Cause.** A partition healed 42 s before the end of cycle 1. The root had a quorum 16 s before that end, waited for further announced batches, and proposed nothing. So the same round was planned again for cycle 2.
Its gathering kept the time of that quorum, and so carried the only region after 13 s, with the summary of the earlier poll.

**Fix.** The gathering starts anew with each cycle. A binding round with a quorum also stops waiting two round times before its cycle ends. In that seed, cycle 2 now counts its own readings, and is on time at 86% of the devices. Cycle 1 still gets no binding answer: its proposal leaves 271 s after the window.

**Tests.** `the_quorum_of_an_earlier_cycle_carries_no_region` and `a_binding_round_with_a_quorum_waits_for_no_notice_at_the_end_of_its_cycle`.
