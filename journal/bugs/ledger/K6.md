# A confirmed report was on one disk only (K6)

A review of the manual found this. The 200 of `POST /v1/deliveries` followed the local write, and a replica got the report up to a cycle later. A disk that was lost in that time took the report with it, and no reply said so.

## Why the 200 cannot wait for a copy

The released manual promises that a cut-off agent stores outage water, and its clients take anything but a 200 for a failure. A cut-off device has only its own disk. So no design gives that 200 and a second copy.
An immediate copy to a neighbor would narrow the window in a healthy mesh. But valves close at the end of their cycle, so it would add two frames for each device to the input window and the binding round. It was not built.

## Fix

The reply states what is saved. `is_replicated` is true once a replica or the collector has acknowledged that very entry. With `timeout_s`, the request waits for that, and gets a 200 or a 202, as an input does. A request without it is answered as before.

The flag is stored in the receipt. Comparing sequence numbers would have been wrong, since the replicated sequence also passes the entries that move to the history during a long outage.

## Tests

`a_report_that_is_confirmed_as_replicated_outlasts_its_disk_and_no_other_is_confirmed_so` wipes the disk at the instant of each kind of reply. It replaces the known issue's test. `a_report_with_a_timeout_gets_a_200_only_once_another_device_has_it` runs real agents.

## What remains

A report that is not yet replicated is still lost with its disk. Under a claim, its allocation is then `unconfirmed`.
