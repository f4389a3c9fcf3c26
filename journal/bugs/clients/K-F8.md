# Subscriptions failed in a run of the audit

Listed by the [audit](../../decisions/audit.md) for `committees`, seed 3, without an explanation.

**Measured.** A model ran that phase and seed twice on 4f0df1f, on saturated cores. One run had no violation. In the other, all five subscribers of one publisher got no new value within 30 s of a fault.

**Cause.** By the audit's record, that publisher had just restarted, and the mesh's recovery was late too, at 30.9 s. Until a round had confirmed its boot, it had no version, and replied 202 to publications.
Its first 200 came 32.3 s after the fault, and the subscriber that we followed had a new value 3.5 s later. So this is an effect of [late recoveries](../rounds/late_recoveries.md), which have the tests. The first run had late recoveries too.
