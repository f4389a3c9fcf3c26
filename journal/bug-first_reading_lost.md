# A device was present without its first reading

Found by a model tester at the first start of 40 and of 60 real agents with 10% loss. Three devices stored their only reading 2 to 3 s before the window's end. The binding round neither counted them nor listed them as `absent`.

**Cause.** A device that starts in the window first sends a provisional record without a reading. If its successor misses the roll call, the leader took the device for an idle one, since it had no reading of the previous cycle either. A device that was off has none.
The simulator shows that with a dropped record. Why the real records were late was not traced: six traced first starts of 40 agents counted every reading.

**Fix.** After the window, every device whose latest record is provisional is `absent`, and its reading counts in the next round.
The first fix exempted running devices without a reading in the previous cycle, and so left the bug open for them.

**Tests.** `a_device_that_has_just_started_is_absent_if_its_first_reading_is_lost` and `an_idle_device_is_absent_if_its_first_reading_is_lost`, which both failed before.
On 24 running agents, an idle leaf took a reading while it was cut off. It was present before the fix, and `absent` after it.

**Cost.** Congestion can make a device without readings absent. A `period` below `deadline` leaves no time for the records at the window's end, so the rule does not apply there.
