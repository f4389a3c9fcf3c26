# The ledger kept a provisional copy of a round

Found by a model tester on running agents. A holder that had restarted during the iteration served its [provisional parts](power_failure_unbilled.md) while the other holders were unreachable.
The cycle then lacked the groundwater heads for good, `verify` exited with 3, and a second recorder had other rows.

**Cause.** The recorder takes an unfinished copy after one pass over the holders, so that the allocation is not lost, and corrected only receipts afterwards.

**Fix.** After the end of an unfinished cycle, it fetches three holders' copies, or every one if a receipt names a missing result, and replaces the cycle by one with more results.
The dashboard cached the cycle that it showed, so it missed every correction. Its cache now follows the size of the cycle's evidence.

**Tests.** `a_provisional_copy_in_the_ledger_is_replaced_once_another_holder_is_reachable` and `a_cycle_that_is_shown_follows_its_correction`.

On 12 running agents, `verify` exited with 3 two minutes after the holders were reachable again, and with 0 after the fix.

**Failed attempt.** Asking every holder for every unfinished cycle took several times a cycle's own airtime, and competed with the receipts. Results are now fetched only while nothing else is.

**Cost.** Three more copies of an unfinished cycle's certificates, about 2 kB each.
