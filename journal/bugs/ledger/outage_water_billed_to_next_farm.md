# Water of a cycle without a round went to the device's later farm

A model tester moved a cut-off device to another farm (`outage_water_billed_to_next_farm`). 1.5 of its 2 m³ from before that plan were billed to the new farm.

## Cause

Without a recorded round, the farm came from the manifest under which the report arrived.

## Fix

Each entry has the manifest version that its device ran. The ledger limits it to the versions of the recorded cycles around the gap, since the device may have missed a switch, and takes the farm from that manifest.
The last recorded cycle alone would have been wrong for a recorder that was stopped across the move.

## Test

`water_of_a_cycle_without_a_round_is_billed_to_the_farm_that_its_device_had_then` in `crates/nexmoor-ledger/tests/ledger/reports.rs`. The script passes with and without its trigger.

## Cost

None. Reports of earlier releases keep the farm under which they arrived.
