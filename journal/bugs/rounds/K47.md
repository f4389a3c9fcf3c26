# Nothing bounded an agent's passes, and nothing restarted one that hung

**Found by** a model, by reading the entry on [a loop that hung the agent](proposer_spins_on_notices.md).

**Fix.** After 500 passes in one call, the next one waits for 0.1 s. The agent then still serves its links and clients, and logs an error. The simulator reports a violation and stops that agent, so a search names the seed and ends.

A hang within one pass needs a restart, so the systemd unit has a watchdog of two minutes. The API thread notifies it only after a call to the event loop has returned, which covers both threads.
The release loader keeps the process id and the environment, so a release continues the notifications. Ten of them in each timeout leave that release nearly the whole time to start.

**Tests.** `a_layer_that_requests_a_pass_in_each_pass_returns_to_the_driver`, and `an_idle_agent_keeps_notifying_the_watchdog_of_its_process` on a socket of its own. The unit was not run under systemd.
