# Open: recoveries of 40 real agents take over 30 s

Found by the [audit](../../decisions/audit.md), after crashes and lost disks.

**Wait or airtime?** Waits, so bugs, as far as [slow_failover](slow_failover.md), [record_lost_after_receipt](record_lost_after_receipt.md) and [late_recoveries](late_recoveries.md) explain them.
Those have the traces of such faults in the simulator, the fixes, the tests and what is open. The audit's own runs were not traced, and a seed does not replay the timing of real processes.

**Test.** `a_proposer_that_dies_shortly_before_an_input_window_meets_the_deadline` covers one of those waits.
