# A valve's reports were never overdue after one without a grant

A model tester found this by reading, and a simulation confirmed it. If no replica listed a valve's later reports, the recorder never asked the valve, and `export` exited with 0 without their water.

## Cause

`has_valve` read only the device's last report, which may hold nothing but outage water or missed cycles.

## Fix

It follows the sequence numbers back to a grant, or to the disk's first report. It does so only for a device that has reported water, so a mesh without valves reads no more than before.
My first attempt took any reported water as proof of a valve. A device that has never claimed adds no entry for each cycle, so its exports were incomplete for a while without a reason.

## Test

`the_reports_of_a_valve_are_overdue_after_one_without_a_grant`.
