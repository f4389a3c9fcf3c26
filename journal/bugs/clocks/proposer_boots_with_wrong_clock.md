# A proposer that booted with a past clock delayed the binding round

Found by a model tester on 40 and 60 running agents with default settings. The first proposer restarted near the window's end, an hour behind or in 1970. The round took 32 to 61 s, against 6 to 15 s with the right clock.

**Cause.** Before it had its neighbors' time, it planned the scheduled round of a past cycle. It kept that plan for a round timeout, as is right for a round that outlasts its cycle. The other proposers waited, since it was reachable.

**Fix.** A plan is dropped at once if the council would not bind its cycle: that is, if the cycle ended over two round timeouts ago.

**Test.** `a_proposer_that_restarts_with_a_past_clock_does_not_delay_the_binding_round`. Its rounds took up to 16.5 s before the fix, and take up to 6.7 s, against 5 s with the right clock.

**Cost.** None.
