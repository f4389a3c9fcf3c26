# A stuck sensor went unreported, or counted again

Found by a model reviewer of the code. A device that restarts at least every 12 hours never reported a stuck sensor. `suspend --replace` and `resume --all` ended every `ignore-input`.

**Cause.** The run of equal readings was in memory only. Ignored inputs are items of the list that those commands replace.

**Fix.** The run is stored with the input, in the same write. No clock is trusted across a restart, so that interval counts as one period.
Both commands keep the ignored inputs, unless they are signed offline or the list is unknown after an epoch.

**Test.** `a_stuck_sensor_is_reported_by_a_device_that_restarts_often` and `a_complete_list_of_devices_keeps_the_ignored_inputs`.
