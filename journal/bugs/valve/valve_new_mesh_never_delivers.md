# A running valve controller never delivered in a new mesh

Found by a model tester who read the [first fix](valve_reboot_delivers_twice.md) of the controller, which caused it.

**How it showed.** The device was installed in a new mesh while the controller ran on. It delivered nothing, and logged nothing.

**Cause.** The controller acts only on rounds above the last one that it has used. The rounds of a new mesh start again from 1.

**Fix.** An agent that has caught up knows every round that it has offered. So if its round is below the used one, the mesh is another, and the controller notes that round as it does at its start.

**Test.** `test_deliveries_resume_in_a_new_mesh_whose_rounds_start_again`, which failed before the fix.

**Cost.** None.
