# Two proposers delayed the round after a stall

**Found** in the seeds 57 and 213 of `nexmoor search --wisun`, and when one further message changed the timing of a test on the `ideal` medium.

**Symptom.** In that test of five devices, 18 of 63 seeds settled after over 30 s.

**Cause.** The council cannot vote for longer than a round timeout, so the second proposer begins its turn. Once votes are possible again, both have a view open, and each answers a refusal with a new view.
A member defers both requests until its current view is two local timeouts old, and then enters whichever it meets first. So the council split again and again.

**Fix.** Only the rival yields: after a refusal, it waits four local timeouts before it changes its view. The first proposer's view then gets every member and both votes.
That wait counts from the first refusal and is not renewed, so a corrupt first proposer cannot prolong it.

| rule | late seeds of 63 |
| --- | --- |
| none | 18 |
| the rival waits from its second view change on | 18 |
| the rival waits before each view change | 0 |

A rival that yields whenever the first proposer asks for votes would let a corrupt one block every round. A wait of both proposers would let a corrupt rival do so.

**Cost.** A corrupt first proposer that opens views delays each view change of a rival by up to four local timeouts.

**Test.** `two_proposers_do_not_interrupt_each_other_after_a_stall` was the expected failure.
