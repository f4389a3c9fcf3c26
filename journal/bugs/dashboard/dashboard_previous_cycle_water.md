# The dashboard said that an infeasible cycle had released water

Found by a model tester on running agents, in [the clause](../rounds/previous_cycle_lacks_stage.md) on a failed stage. It lasted until the cycle's figures were fetched.

## Cause

The cause came from the current cycle's result, and the clause from the figures, which were still the previous cycle's. By reading, the latest recorded cycle was also called the previous one after an outage.

## Fix

The clause appears only if the water shown is the current cycle's. After a gap, the sentence speaks of the latest known cycle.

## Test

Both unit tests in `crates/nexmoor-dashboard/src/snapshot.rs` failed without the fix.

## Cost

None.
