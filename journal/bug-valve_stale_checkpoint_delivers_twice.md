# Two spellings of the agent's address delivered a cycle twice

Found by a model tester on running agents. A service stopped, a manual run with `localhost` delivered the cycle, and the restarted service delivered it again. The checkpoint, itself a fix, caused this.

**Cause.** The checkpoint's name held the address as typed, so the manual run left the service's statement in place. A run that could not open the file did the same.

**Fix.** The file is named by the device's name, which the agent reports. A run that cannot read it delivers nothing in the two cycles that it may name, until a write has succeeded.

**Open.** Runs with sensor files in different directories share no checkpoint, and the agent does not know what a valve has delivered. `test_a_run_with_another_directory_causes_no_second_delivery` is expected to fail.

**Test.** `test_all_spellings_of_an_address_share_one_checkpoint` and `test_a_run_that_cannot_open_the_checkpoint_causes_no_second_delivery`, which failed before.

**Cost.** A checkpoint under the former name is not read, which can skip one cycle.
