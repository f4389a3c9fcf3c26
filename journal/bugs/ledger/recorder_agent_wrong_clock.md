# `record` stored nothing through an agent with a wrong clock

A model tester set the clock of the recorder's agent, a leaf, 2 hours off. 0 of 6 cycles were recorded, without a message.

## Cause

The cycles to fetch followed from that clock alone.

## Fix

The recorder also covers the 90 minutes before the latest certified binding cycle. A pause between attempts ends when the clock is set back. The mesh time now comes from the council in this case too, but the recorder does not rely on that.

## Test

`crates/nexmoor-ledger/tests/ledger/clocks.rs`: `records_through_a_leaf_whose_clock_is_hours_off` shifts the agent's reports, and failed without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

None.
