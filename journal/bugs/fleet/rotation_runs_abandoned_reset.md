# A key rotation carried out the reset of a plan that never ran

Found by a model tester on running agents (`rotation_runs_abandoned_reset`). The operator planned `--set balance.state_version=1`, and never submitted it. A later `rotate-key` printed that the stored state continues, and a balance
of 1,000 settled as 9,000. After an abandoned plan that lifted the allotments, the rotation ended them. Both keys did so.

**Cause.** A rotation copies the last plan, with its `state_version` and its recorded consent. It has no input files from which it could tell that the operator had gone back.

**Fix.** `rotate-key` compares the rotation with the agent's manifest, counts a reset as a loss, and accepts only its own `--accept-loss`. So the script's rotation is refused, with three remedies.
Dropping the pending plan from the rotation was the other option. It would undo a pending revocation, and a plan that is already spreading.

**Test.** `a_rotation_carries_out_the_loss_of_a_plan_that_never_ran_only_with_its_own_consent` fails without the fix.

**Cost.** A repeated rotation needs its options again. With `--drop-parameters` and no agent in contact, the running manifest is unknown, and the last plan's consent still holds.
