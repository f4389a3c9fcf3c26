# A confirmed report was on one disk only (K6)

A review of the manual found this. The 200 of `POST /v1/deliveries` followed the local write, and a replica got the report up to a cycle later. A disk that was lost in that time took the report with it.

## A first fix that was none

The reply gained `is_replicated`, and `timeout_s` to wait for it. A plain request still got its 200 from one disk, and the known issue's test was replaced by one that asserted the loss. A second reader called that an easing.

## Fix

A neighbor writes a [standby copy](../../decisions/standby-copies.md) before the reply, and hands it to the replicas unless the device states that they have it. That also bills a device that dies after its report and is replaced.

## Tests

`a_confirmed_report_outlasts_its_disk_and_a_power_failure` wipes the disk at the reply, in the input window. `a_device_that_is_replaced_at_the_reply_to_its_report_is_billed`, `a_standby_copy_of_a_replicated_report_never_reaches_the_ledger`, and with real agents `a_report_without_a_timeout_gets_its_200_once_a_neighbor_has_it`.

## What remains

A device that no neighbor answers within 3 s has only its own disk, and still replies 200, with `is_replicated` false: `known_issue_a_confirmed_report_of_a_device_without_a_link_is_lost_with_its_disk`.
The same device is not billed if it is replaced: `known_issue_a_device_that_is_replaced_before_it_reaches_a_neighbor_is_not_billed`. Its former key may be a thief's, so no neighbor reads its report frames.
