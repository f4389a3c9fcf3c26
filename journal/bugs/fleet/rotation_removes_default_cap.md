# A rotation from a backup removed a cap that had its default

Found by a model tester on running agents. A cap was added in caps.csv after a backup. `rotate-key operator` from that backup reported no dropped parameter, and the farm then got 5.1 m3 against its cap of 1.

**Cause.** The check read the status's parameters, which omit one that nobody has set.

**Fix.** The rotation also refuses a plan that lacks or changes a default of the running manifest, unless a set value overrides it.

**Test.** `a_rotation_from_a_backup_changes_no_default_that_is_in_force`, on agent processes, failed without the fix. The tester's script passes.

**Cost.** After a thief has added or changed a default, the rotation needs `--drop-parameters`. A change of a cap's devices still only gets the warning that the plans differ.
