# A hung agent cost every third cycle its outage water

Found by a model tester on running agents, with SIGSTOP and a period of 24 s.

**Cause.** The last request could start 5 s before the cycle's end, and its timeout was 5 s too. It then returned in the next cycle.

**Fix.** That margin is derived from the timeout, and exceeds it by 1 s. The tester's script passes.

**Test.** `test_a_hung_agent_causes_outage_water_in_every_cycle`, which failed before.

**Cost.** In an outage, the wait for the binding round ends 1 s earlier.

## Periods up to 20 s

The margin is at most a quarter of the period, so these still skipped outage water. With `--outage-m3`, the controller now sets `Agent.timeout_s` to at most a fifth of each cycle.

**Test.** `test_a_hung_agent_causes_outage_water_in_every_short_cycle`, which failed before for five periods from 2 to 20 s. The tester's script passes with 6, 12 and 20 s.

**Cost.** With `--outage-m3` and a period below 25 s, a slow agent counts as failed sooner.
