# After a move of the ledger, MQTT replaced allocations with 0

A model tester moved the ledger while `mqtt` ran (`mqtt_zeroes_allocation_after_rotation`). Up to 56 of 60 last messages had an `allocated` of 0.

## Cause

The new file gets the reports before their rounds. The publisher sent them as those of a cycle without a round, and later skipped that round as published.

## Fix

The cursor remembers each cycle that had reports and no round, and publishes it once it is recorded. Until then, it sends nothing for a cycle whose round it has published.

## Test

`reports_that_precede_their_rounds_in_a_new_ledger_zero_no_published_allocation` in `crates/nexmoor/tests/cluster/mqtt.rs`. The script passes with and without its trigger.

## Cost

Those rounds are published twice.
