# Open: recoveries of 40 real agents take over 30 s

Found by the [audit](audit.md), after crashes and lost disks.

**Wait or airtime?** Waits, so bugs, as far as [slow_failover](bug-slow_failover.md), [record_lost_after_receipt](bug-record_lost_after_receipt.md) and [late_recoveries](bug-late_recoveries.md) explain them. Those have the fixes, the tests and what is open. The audit's own runs were not traced.
