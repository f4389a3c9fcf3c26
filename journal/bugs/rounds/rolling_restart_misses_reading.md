# A reading missed the binding round after a rolling restart (open)

**Found by** a model tester's checker, once, on 60 real agents with shards. 55 devices restarted in turn, until 5 s into a window. One had restarted 5.5 s before that window, and stored a reading in its second second.
The binding round listed it as present and counted its earlier input. The device showed `newer_input`, and a further round counted the reading 11 s later.

The script `rolling_restart_misses_reading` showed the same in 1 of 3 runs of cc3574b1, and in none of 3 on the build of the first sighting. So the rule that leaves a boot to the scheduled round has not introduced it.

**Cause.** Untraced. The boot's record is not marked as unsolicited, so it may answer the next cycle's poll, while a restarting leader loses the record with the reading.

**Test.** None yet.
