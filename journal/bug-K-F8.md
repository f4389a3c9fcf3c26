# Open: two subscriptions failed in one run of the audit

Listed by the [audit](audit.md) for `committees`, seed 3, without an explanation.

**Wait or airtime?** Not sorted, and not traced. The [127 later recoveries](bug-late_recoveries.md) of real agents checked subscriptions too, and showed no violation.

No fix was attempted for this entry, and it has no test of its own.
