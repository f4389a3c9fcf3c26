# Gradient tracking never moved on a single device

Found by a model tester on a running agent: the stage kept its initial value.

**Cause.** Only a neighbor's message triggers a step.

**Fix.** A device without active neighbors starts at the minimum of its own cost. The check is unchanged, so recorded cycles are unaffected.

**Test.** `gradient_tracking_settles_on_a_single_device`. The tester's script passes.

**Cost.** None known.
