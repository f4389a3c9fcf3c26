# A suspension kept dead council members from being replaced

A model tester suspended 4 of 20 running devices, and then stopped six others, two at a time. No seat was refilled, and the rounds stopped with 14 devices connected.

**Cause.** Placement treated "suspended" and "unresponsive" alike, as failed. With no other candidate left, it kept the failed members that it had, although a suspended device votes and a dead one does not.

**Fix.** Seats that no working device can take go to suspended devices that answer a probe. No round lists a suspended device as absent, so such members are probed, and are replaced in turn if they stop.
Preferring them in general was rejected: an operator often suspends devices that are about to be removed.

**Test.** `suspended_devices_that_run_take_the_seats_of_dead_council_members`.
