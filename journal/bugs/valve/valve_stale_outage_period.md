# Outage water followed a former period

A lead from a model's reading, reproduced in virtual time only. After a change of `period` from 100 s to 300 s, a controller that started without its agent delivered outage water every 100 s.

**Cause.** It saved the length of the current cycle, although the schedule already had a longer segment. A run without `--outage-m3` did not update the file at all.

**Fix.** Every run that finds the file saves the longest current or planned cycle.

**Test.** `test_outage_water_without_the_agent_follows_a_longer_period`. Both cases failed before.

**Cost.** An outage that begins before the change has the longer interval from its start.

**Limit.** A controller cannot follow a change that is planned after its last contact with the agent: it has the same files and gets no reply, with and without that change.

**Closed.** Outage water is now [a rate](../../decisions/billing.md), which no period changes: `test_the_outage_water_of_an_hour_does_not_depend_on_the_period`.
