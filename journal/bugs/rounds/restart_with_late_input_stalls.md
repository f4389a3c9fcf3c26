# A restart and a late input during the binding iteration delayed the restarted device

Found by a model tester. With `method = "jacobi"`, the restarted device got its binding allocation after 52 s, and after 2 s without the late input of another device.

**Cause.** The iteration waits for the restarted host, whose boot needs a round. With the input, that round has a new basis, which waits for the iteration.

**Fix.** While the binding round iterates, a collecting leader keeps new inputs out of its batches (`log/collector/deferral.rs`), so the boot's round keeps the basis.

**Test.** `a_late_input_keeps_no_restarted_host_from_its_binding_allocation` fails without the fix. On 16 running agents, the allocation took 67 s before the fix and 5 s with it.

**Failed attempt.** Letting a recovery's round end the binding iteration gave the restarted device its allocation after 19 s instead of 75 s, but no device its binding heads.

**Cost.** A late input's batch is certified after the iteration, instead of during it. Of 2,500 seeds of the fault search, 6 were late with this fix and the three related ones, and 5 without; the sixth took 34 s.

## Still open

The boot still waits if its own round needs a new basis: the restarted device has a new input itself or was absent, or a parameter has changed. See `its_own_late_input_does_not_keep_a_restarted_host_from_its_binding_allocation`.

**Since then,** the binding iteration now goes on beside later rounds, so no decision waits for it ([jacobi-round](../../decisions/jacobi-round.md)).
