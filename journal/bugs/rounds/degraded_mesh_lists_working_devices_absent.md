# Working devices stayed absent after more than ten were off

Found by a model tester on 72 running agents, as a regression. About 20 working devices were `absent` in each round, and one cycle had no binding answer.

**Cause.** Idle devices, and those with several readings, needed a final record at the window's end. A degraded mesh waits only 1.5 s for it, and those absences kept the mesh degraded.

**Fix.** [That change](second_reading_lost.md) was undone, so its two bugs are open again. The test is `several_readings_in_a_window_make_no_device_absent_on_a_slow_radio`.
