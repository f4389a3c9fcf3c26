# Open: two proposers delay the round after a stall

**Found** in the seeds 57 and 213 of `nexmoor search --wisun`, and when one further message changed the timing of a test on the `ideal` medium.

**Symptom.** In that test of five devices, 2 of 16 seeds settle after 34 to 35 s instead of 18 to 26 s.

**Cause.** The council cannot vote for longer than a round timeout, so the second proposer begins its turn. Once votes are possible again, both have a view open, and each answers a refusal with a new view.
Two views that open within one hop's time split the members, who then leave neither for two local timeouts. In the trace that happened at 53, 57 and 59 s, and the decision came at 69 s.

**Why it is open.** A rival that yields whenever the first proposer asks for votes would let a corrupt first proposer block every round. The first proposer already leaves a rival its first view, but that had passed during the stall.
Counting that view from the end of the stall, or a random delay before a view change, might suffice. Neither was built.

**Test.** `known_issue_two_proposers_delay_the_round_after_a_stall`.
