# The launcher made the agents' clocks jump

Found by a model tester, in a trace of 4,000 real agents: 8 to 11 s passed between the prepare and the commit ballot of the first cycle, and about 40 s on Wi-SUN at 1,000.

**Cause.** The launcher shifts each agent's wall clock, and knows the shift only once all agents are ready. Until then that clock stood still, while the agent's monotonic clock ran. An agent that had waited over 3 s saw a backward step, so every council member polled the clocks.
A restart had the opposite error: the wall clock showed the time of the spawn, and then leapt forward.

**Fix.** The hooks state the monotonic time at which the event loop starts, so both clocks advance by the same amount.

**Test.** `the_monotonic_clock_of_an_agent_follows_its_wall_clock_through_a_slow_launch`.
