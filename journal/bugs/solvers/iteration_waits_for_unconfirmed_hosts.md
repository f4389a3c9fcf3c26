# The binding iteration waited for hosts that waited for it (fixed)

The [fault search](../../decisions/fault-search.md) found it in seeds 4006880 and 4019826. In the first, no device is corrupt, and the next round was held for 273 s.

**Cause.** A restarted device hosts no unit until a round confirms its boot. If that round needs a new basis, it waits for the binding iteration.
Once a unit has moved, the members wait a whole timeout for every missing commit. With small cells, units moved from one restarted host to the next.

**Fix.** A device whose boot is unconfirmed after a round timeout sends an empty commit for each of its units in such a phase. The check treats it as missing, and moves the unit. No format changes.

**Test.** `the_binding_iteration_waits_for_no_unconfirmed_host` runs both seeds, which fail without the fix. They now settle 88 and 139 s after the last fault.
Of the 800 seeds from 4,006,000, four change, and each settles sooner.

**Failed attempt.** Three scripted tests restarted a device's neighbors, its cell, or most of the mesh, on 8 to 40 devices with the default cell size. All 33 runs took the same time with and without the fix.
In the two that were traced, the units moved to confirmed hosts, and the time was that of the iteration itself. So the test uses seeds.
Twelve running agents, nine of which restarted, did not show the bug either. With default cells, the binding heads took 61 s on b722bf3 and 47 s with the fix, untraced.
With `cell_size = 2`, they stayed `in_progress` with and without it, while the allocation took 4 s. That matches the known issue of a restarted proposer.

**Cost.** One signed commit for each declined unit. A boot that is confirmed later in that phase no longer saves the attempt.

## Still open

The boots [still wait](../rounds/restart_with_late_input_stalls.md#still-open) until the iteration ends. In those scripts, the restarted devices had all binding answers after 52 to 181 s, and in four runs not within 250 s. Those four were not traced.

**Since then,** the binding iteration now goes on beside later rounds, so no decision waits for it, and the empty commits are gone ([jacobi-round](../../decisions/jacobi-round.md)).
