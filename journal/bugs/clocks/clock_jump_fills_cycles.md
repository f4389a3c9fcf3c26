# One corrected clock step used up every cycle in between

**Found by** a model tester, on running agents. After two outages of 12 hours, all clocks ran an hour ahead for one round. No cycle was bound after their correction.

**Cause.** The list of used cycles held three ranges and filled its smallest gap, which was the hour in the future.

**Fix.** It holds five ranges, and fills a gap before the cycle being bound: the one that is shortest for its distance from that cycle. Filling the oldest, as the tester proposed, would fill the future hour
as soon as the mesh skips a few cycles while it is ahead.

**Test.** `earlier_gaps_do_not_use_up_the_cycles_before_a_step`, which failed before. It includes such skips, and a cycle of 1970.

**Cost.** Up to 16 bytes in a decision. A bounded list has to forget something: a mesh that stays ahead for long, and meanwhile has four outages that are long for their age, can still lose the gap.
