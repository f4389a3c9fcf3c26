# A date check kept a reading out of the binding round

**Found by** a model tester, on 49 running agents with `max_input_age`. Three of the collecting site's five members died. Devices that booted and took a reading in the next window were `absent`, and their earlier readings counted.

**Cause.** A regression of [the date check](area_in_1970_drops_input.md). A device polls only its first site, and without a result it withheld its record for a round timeout, past the roll call.

**Fix.** An input does not wait if the mesh time is in the cycle that the log binds next, or if a roll call polls its device and the mesh time is not behind a binding round that the device holds. The clock poll continues, and its result dates the input again.

**Failed attempt.** The first version needed such a round. It passed on 16 simulated devices and failed on the 49 agents, so the test now uses a device outside the committees.

**Test.** `a_date_check_without_a_result_keeps_no_reading_out_of_the_binding_round`, whose version with 16 devices failed before.
On the 49 agents, the binding round now counts the new readings.

**Cost.** A roll call can take a wrong date from a device deep inside an area of wrong clocks, while its clock poll runs. That round may then not count the input, and the date stays if the device dies before the poll ends.
