# An address that disappeared after its check stopped the agent

**Found by** a model, by reading the entry on [mistyped addresses](wrong_address_stops_agents.md). The agent exited at the switch and at every restart, so no corrected plan reached it.

**Cause.** Only an agent without a stored manifest listened on all addresses when its own did not bind, and only at its start.

**Fix.** Every bind has that fallback once the data directory has a manifest. The neighbors reply to the source of a handshake, so the device takes part and gets the next plan. It tries its address again each minute.

**Test.** `a_device_that_loses_its_new_address_before_the_switch_gets_the_corrected_plan`, which also restarts the agent.

**Not changed.** An agent still refuses an intact state that does not decode. Starting without it would discard inputs and reports that the right release can read.
