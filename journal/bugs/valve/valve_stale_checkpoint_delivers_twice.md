# Two spellings of the agent's address delivered a cycle twice

Found by a model tester on running agents. A service stopped, a manual run with `localhost` delivered the cycle, and the restarted service delivered it again. The checkpoint, itself a fix, caused this.

**Cause.** The checkpoint's name held the address as typed, so the manual run left the service's statement in place. A run that could not open the file did the same.

**Fix.** The file is named by the device's name, which the agent reports. A run that cannot read it delivers nothing in the two cycles that it may name, until a write has succeeded.

**Test.** `test_all_spellings_of_an_address_share_one_checkpoint` and `test_a_run_that_cannot_open_the_checkpoint_causes_no_second_delivery`, which failed before.

**Cost.** A checkpoint under the former name is not read, which can skip one cycle.

## Sensor files in two directories

The same sequence delivered twice if the manual run had its sensor file in another directory, since the checkpoint lay beside that file.

**Fix.** The path depends on no argument, user or environment variable: it is in `/var/tmp`, and named by the mesh's id and the device. The mark of outage water that was delivered without an agent had the same fault, and now has a copy beside the checkpoint.

**Rejected.** The agent's `stored_version` would reveal another run's submission, but its sequence is 0 after a restart of the agent. A home directory differs between a service and a manual run.

**Tests.** The three `test_a_run_with_another_directory_*`, and `test_the_checkpoint_of_another_mesh_permits_no_delivery`. All failed before. On six running agents, the sequence delivered twice before the fix, and once after it.

**Cost.** One request at the start, through the new `Agent.get_mesh_id`. Runs must see the same `/var/tmp`, which separate containers do not: `test_a_run_with_another_state_directory_causes_no_second_delivery` is expected to fail. The last run sees the same files and replies whether or not the other one took place. Where a reboot erases it, a round that arrived meanwhile is skipped.

**Closed.** The agent grants each cycle once, and the example has [no checkpoint](../../decisions/billing.md). That test now passes.
