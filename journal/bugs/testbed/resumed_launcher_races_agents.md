# A resumed launcher raced the agents of the killed one

Found by a model tester in 1 of 24 concurrent runs of `two_machines_share_a_scenario_and_a_killed_launcher_resumes`.

**Symptom.** The second launcher exited with "another agent is using this data directory".

**Cause.** The kernel kills a launcher's agents when it dies, but its own lock is free before they have exited.

**Fix.** The launcher locks each `agent.log` before it hands that file to an agent as standard error. The lock then lives exactly as long as the agent's process, and the next launcher waits for it.
Waiting on the data directory's lock instead would miss an agent that has been spawned and has not yet taken it.

**Test.** `a_resumed_launcher_waits_for_the_agents_of_the_killed_one`.

**Cost.** None.

## A third cause

With both causes fixed, 14 and then 16 of 24 concurrent runs on 8 cores still failed: "first-start: No such file or directory". The launcher syncs each device's files while its agents start, and tested that a token
exists before it opened it. An agent consumed it in between. It now opens the file and ignores its absence (`a_file_that_is_removed_concurrently_fails_no_sync`). After that, 24 of 24 runs passed.
