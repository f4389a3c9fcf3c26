# One sensor error restarted the valve's outage time

Found by a model tester on running agents. One unreadable value stopped the outage water for another `--outage-after-s`, which is 6 hours by default.

**Cause.** A failed sensor gave the volume 0, which the loop took for a binding round.

**Fix.** Only a binding answer resets the time. After a sensor error the controller closes the valve, and then watches for that answer without a reading.

**Rejected.** Counting every such cycle as an outage would deliver outage water early after a long failure of the sensor. `test_cycles_with_a_binding_round_and_a_failed_sensor_are_no_outage` guards against that.

**Test.** `test_a_sensor_error_does_not_restart_the_outage_time`, which failed before.

**Cost.** A few requests in such a cycle.
