# A crash during a binding Jacobi iteration holds newer inputs back

Found by the audit, which saw newer inputs wait for 23 s, and once for 30.1 s.

**Cause.** A host that returns needs a new basis. A new basis waits for the binding iteration, which lacks that host until it has stalled.

**Fixed for `auto`,** which [counts that stall](../testbed/short_audit_late.md) when it chooses the solver.

**Open with `method = "jacobi"`.** Ending the binding iteration at once would cost that cycle its heads, so the wait was kept. This wait has no test of its own; [K-E4](K-E4.md) has the test of Jacobi's deadline.

**Since then,** the binding iteration now goes on beside later rounds, so no decision waits for it ([jacobi-round](../../decisions/jacobi-round.md)).
