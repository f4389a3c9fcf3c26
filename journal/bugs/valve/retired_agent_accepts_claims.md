# A retired agent refused reports, but not claims

A model tester found this by reading. An agent that resumes with a stored retirement refuses reports with 503 `device_retired`, since no replica may take them. `claim_cycle` had no such check, so a valve could get water that it could not report.

Claims now get the same refusal. The test is `a_plan_that_retires_a_third_of_the_council_waits_for_the_state`.

## The example controller went on delivering

Once the retired agent had exited, the example controller could not tell that from a failed agent. With `--outage-m3-per-hour`, it delivered outage water for ever, which no agent could report.

The status now has `is_retiring` from the stored manifest until the switch, which is at least six phase timeouts after the first news of it. The controller reads the status every 5 s, stops its outage water, and keeps that in a file for its later runs. Test: `test_a_retired_device_delivers_no_outage_water_until_an_agent_runs_on_it_again`.

| rejected | reason |
| --- | --- |
| No outage water without an agent | A failed agent is the outage that this water is for. |
| The retired agent keeps serving refusals. | Supervisors rely on its exit code 4. |

A controller that is off during the whole of that time still takes the agent for failed.
