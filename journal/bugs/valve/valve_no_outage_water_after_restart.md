# A valve controller that started without its agent gave no outage water

Found by a model tester on running agents. It made no delivery in 60 s, against 8 without the restart. The controller of 4e73ac9 has the same loop.

**Cause.** It waited for the agent's schedule without a limit.

**Fix.** With `--outage-m3`, it saves the period in a file, and delivers once in each period of its boot clock until the agent answers. It cannot know those deliveries' cycles. So it first marks the file, and any run that finds the mark skips the cycle in which it reaches the agent.

**Test.** `test_a_start_without_the_agent_delivers_outage_water_once_in_each_cycle`, which failed before.

**Cost.** One more file. The ledger bills the skipped cycle if the agent offers it. A controller that has never reached its agent still delivers nothing.
