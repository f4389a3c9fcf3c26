# The backoff of earlier clock polls delayed the check of a step

**Found by** a model tester, on 18 real agents with `input_replicas = 0` (`steps_keep_poll_backoff`). All clocks stepped forward in each cycle of 30 s. From the fifth step on the binding round was late, and two cycles had none, with 13 devices `missing`.
The build from before [the check of an answer's time](../rounds/K41_summary_from_the_future.md) bound every cycle. In a mesh with replicas, one device stayed a period behind for a minute, and offered the previous cycle's binding round.

**Cause.** The interval between polls doubles while they correct nothing, up to 32 phase timeouts. A poll after a step of all clocks only confirms the new time, so each step doubled it, as any failed poll does.
The check of the next step waited for that interval, and without replicas so did the device's answer. A device that holds a polled time keeps it until its next poll.

**Fix.** A jump of the neighborhood's median resets the backoff. Two polls are still a phase timeout apart, which bounds what a flapping clock can cost.

**Test.** `the_polls_after_earlier_steps_delay_no_check_of_a_further_step` fails without the fix.
