# The first record of a restarted agent misdated its input

**Found by** a model tester, on 18 real agents with `max_input_age = 2000s` (`restart_after_step_drops_reading`). All clocks stepped forward by 80 minutes. Three devices then stored a reading in the window, and their agents restarted.
The binding round listed them as present, and their readings of 6 s as `dropped`. Without the restart, or without those readings, nothing was dropped.

**Cause.** An agent [measures an age across its restarts](K9_stored_input_expires_after_restart.md) on the system's clock. The driver stated that clock after `Agent::new`, whose first pass had already signed the boot's record.
That record had the date on the disk: the latest decided time, from before the step. A poll would have got a second record, but a record with a reading of the window answers the poll.
An input from before the device's first round has no date at all, so it expired in the boot's round without any step. The test of that case passed because it asked for a fresh round, which polls. The simulator has no system clock.

**Fix.** `AgentConfig` has the system's clock, so every record of a boot states the measured age.

**Test.** `the_first_record_of_a_restarted_agent_states_the_measured_age_of_its_input`, on real agents.
