# A decided binding round never reached the devices (fixed)

Seed 1302546 of the [fault search](../../decisions/fault-search.md) found it with a replaying leader. A crash suffices: the proposer, which also led the release, dies after the last conclusion. No other device got that cycle's binding answer.

**Cause.** The other proposers saw a complete round, and a device fetched an outcome only if a neighbor announced one.

**Fix.** A device that has held a decision for a round timeout without an outcome of its basis fetches it. Its neighbors then follow.

**Test.** `a_decided_round_reaches_the_devices_although_its_leader_sends_no_outcome`, which failed without the fix. On seven real agents, c43ac2c had not delivered the binding answers 35 s after the kill, and the fix took 23 s on busy cores.

**Cost.** Members send fetches when a release takes longer than a round timeout.
