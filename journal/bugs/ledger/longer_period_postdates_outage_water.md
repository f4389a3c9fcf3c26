# A returning device dated outage water to a future cycle

A model tester quadrupled the period while a device was cut off, and restarted that device before its return (`longer_period_postdates_outage_water`). The agent dated 21 of 187 reports to a cycle that began two minutes after their water had flowed. The error grows with the time for which the device has missed the change.

## Cause

An agent treats its clock as behind if its disk is marked with a later cycle, and then dates outage water to that cycle. The mark had only a number, which the former schedule had advanced too fast. It stayed until the next round confirmed the boot.

## Fix

The mark also has the time at which its cycle started, and the agent compares that. A mark of an earlier release has only its number, until the first confirmed boot replaces it.

## Test

`outage_water_keeps_its_time_at_a_device_that_has_missed_a_change_to_a_longer_period` in `crates/nexmoor-core/src/delivery/tests.rs`.

## Cost

7 bytes in the stored state.
