# A retired agent refused reports, but not claims

A model tester found this by reading. An agent that resumes with a stored retirement refuses reports with 503 `device_retired`, since no replica may take them. `claim_cycle` had no such check, so a valve could get water that it could not report.

Claims now get the same refusal. The test is `a_plan_that_retires_a_third_of_the_council_waits_for_the_state`.

## Open

Once the retired agent has exited, the example controller cannot tell that from a failed agent. With `--outage-m3-per-hour`, it delivers outage water, whose reports stay in its directory.
