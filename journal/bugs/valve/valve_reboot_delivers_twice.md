# The valve controller delivered a cycle twice after a reboot

Found by a model tester: with a clock that was behind at boot, 8 m³ were delivered under a quota of 6.

**Cause.** The only guard was to skip the cycle that the device's wall clock showed at the start.

**Fix.** The controller never reads the wall clock. It delivers only binding rounds above the latest round that its agent knew, once caught up, when the controller started, and each in ascending order.
An earlier run can only have delivered a round that the agent had offered, a restarted agent catches up in a later round than any that it knew (D5), and a cycle has one binding round. So no clock and no disk is involved.
For the cycle's times it uses the agent's `mesh_time_unix_s`, which is new in the status, and `CLOCK_BOOTTIME` in between.

**Not chosen.** A state file with the last delivered cycle needs a writable path by default, is lost with the disk, and as a maximum it would stall after a jump of the clocks.

**Test.** `test_a_reboot_with_a_clock_that_is_behind_delivers_no_cycle_twice`, in virtual time, also with an agent whose time is wrong.

**Cost.** One status request every 5 s. It [skipped billed cycles](valve_skips_billed_cycle.md). The example needs Linux, and an agent of 0.4.0.
