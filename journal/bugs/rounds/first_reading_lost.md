# A device was present without its first reading

Found by a model tester at the first start of 40 and of 60 real agents with 10% loss. Three devices stored their only reading 2 to 3 s before the window's end. The binding round neither counted them nor listed them as `absent`.

**Cause.** A device that starts in the window first sends a provisional record without a reading. If its successor misses the roll call, the leader took the device for an idle one, since it had no reading of the previous cycle either. A device that was off has none.
The simulator shows that with a dropped record. Why the real records were late was not traced: six traced first starts of 40 agents counted every reading.

**Fix.** Only a boot that the decided table holds can be idle. Any other such device is `absent`, and its reading counts in the next round.

**Test.** `a_device_that_has_just_started_is_absent_if_its_first_reading_is_lost`, which failed before.

**Cost.** Congestion can make a device without readings absent in the round that confirms its start.

**Open.** A running device that took no reading in the previous cycle is still present if its reading is lost, since congestion would otherwise make idle devices absent. See `known_issue_an_idle_device_is_present_although_its_first_reading_is_lost`.
Listing those devices as `absent` too was a [failed attempt](second_reading_lost.md#failed-attempt-every-provisional-record-needs-a-successor).

**Closed.** The idle device stays present, and its binding answer has `is_input_outdated` (`an_idle_device_is_present_and_reports_that_its_first_reading_is_lost`). See [No input is dropped or guessed in silence](../../decisions/input-losses.md).
