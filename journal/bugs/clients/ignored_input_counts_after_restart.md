# An ignored sensor counted after a restart

Found by a model tester on real agents (`ignored_input_counts_after_restart`).

**Evidence.** The operator ignored a stuck sensor. Its agent restarted before the next reading, which then arrived before that boot's first answer. The binding round counted a moisture of 0, and the device got 4 m³ instead of 2.58 m³. A withdrawal before the restart, or a wiped disk, did the same.

**Cause.** The device itself replaces an ignored reading by the last settled mean, which was only in memory. After a restart it fell back on the stored input, assuming that this was already replaced, and then on the reading.

**Fix.** The state has the mean of each ignored field, from the round that decides the command. Later values share other writes. The fallback on the stored input is gone.
If a reading arrives while no mean is known, the agent replaces it after its first settled answer, and the input keeps its age.

**The reverse case** (`repaired_sensor_stays_ignored`, found by a second model tester). The operator ran `--undo` while the device was off for the repair. Its disk still listed the field, so the boot's first reading, 0.05, counted as 0.25
until the next one. The agent now keeps the replaced readings in memory until the boot's first settled means, and restores each that is no longer ignored. That boot's first round still counts the mean.
`the_first_reading_of_a_boot_counts_if_the_device_was_off_while_the_operator_stopped_ignoring_it` fails without the fix.

**Tests.** `an_ignored_reading_does_not_count_after_a_restart` and `a_wiped_device_replaces_an_ignored_reading_after_its_first_round` fail without the fix.

A wiped disk knows neither the list nor the mean, which [took another fix](ignored_reading_of_unaware_device.md).
