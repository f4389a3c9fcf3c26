# A step of an area's clocks expired its acknowledged inputs

**Found by** a model tester, on running agents. With `max_input_age = "1h"`, a chain of 10 of 32 devices was cut off for 17 s, and its clocks stepped back by two hours.
The next binding round lacked 6 or 7 of its inputs, which were 45 s old. It was a regression of [dating inputs again](boot_in_1970_expires_fresh_input.md).

**Cause.** A device inside the area sees no neighbor that disagrees. It followed the step, dated its input two hours back, and that record reached the table before the correction reached the device.

**Fix.** A device lowers the date only while its mesh time follows a reference, and polls if it has none. A later date expires nothing, so it still takes effect at once.
The table cannot simply refuse earlier dates: an input would then outlive its age after a true step back, or after the correction of a step forward.

**Test.** `an_unconfirmed_step_of_an_area_expires_no_input`, which failed before. Its first version checked the time of the chain's last device, which holds its former mesh time after a step of its own clock.

The tester's script then counted all 32 inputs, in one run with the step and one without.

**Cost.** With `max_input_age`, a poll by each device after a step back. Until it is answered, the input keeps its later date. No format changes.
