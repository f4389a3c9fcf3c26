# A few clocks in 1970 took every binding round

**Found by** a model tester, on running agents. Three of 12 devices around the first proposer booted in 1970. Every round then bound a cycle of 1970, and the other nine never got a binding round.

**Cause and fix.** As in [the sibling](minority_clock_ahead_stops_rounds.md). In addition, the council accepted any past cycle while the current one was unbound. It now refuses one that ended over two round timeouts ago.

**Test.** `wrong_clocks_around_the_first_proposer_cost_no_acknowledgment_and_no_cycle`, with offsets of -25 s and -1e9 s.

**Cost.** A proposal that a partition has held up for that long is built again.
