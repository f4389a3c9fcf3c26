# Two devices that were retired while cut off together were never billed

A model tester cut off two neighbors, let each report 2 m³, retired both, and restored their radios (`retired_pair_never_billed`). Each then ran beside a remaining neighbor. The ledger billed nothing in 3 of 3 runs, and `export` exited with 0. One device alone was billed.

## Cause

A device sent [report frames](retired_device_never_billed.md) only while a delivery had no acknowledgment. Each of the two was a replica, and had acknowledged the other's reports.

## Fix

A device with deliveries also sends them once no binding round reaches it, and acknowledgments do not postpone that. It starts at the cycle before its latest grant, since its whole history can take days to send.

The alternative was that a cut-off replica forwards what it holds. That replica need not have a remaining neighbor, and a receiver could no longer tie a message to one retired key.

## Cost

Every valve without a binding round now sends up to 1 kB in a period, if it has a silent neighbor. Before, only one with an unacknowledged delivery did. A device without deliveries still sends nothing.

## Test

`retired_devices_that_have_acknowledged_each_others_reports_are_billed`.
