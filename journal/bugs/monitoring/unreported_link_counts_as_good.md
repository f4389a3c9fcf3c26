# A link without a report counted as good

Found by a model tester on running agents (`gap_fill_hides_faults`).

**Cause.** `Good` is the default condition, at the device and in the ledger. A device that is cut off also keeps its last report.

**Fix.** A link is `unknown` until an end has measured it, and while both ends are absent.

**Test.** `a_link_between_absent_devices_is_unknown`, and `the_metrics_start_on_a_locked_ledger_and_both_servers_close_idle_connections`.
