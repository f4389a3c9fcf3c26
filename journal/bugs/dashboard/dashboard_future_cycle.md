# The dashboard showed a cycle from the future as finished

A model tester set the clocks a day ahead for one cycle. `dashboard --ledger` then said "This cycle is finished" with every agent dead, and `export` listed 21,592 future cycles as not recorded.

## Cause

The cycle that began last was taken as the latest.

## Fix

The latest cycle is the one with the highest round. If that one begins more than a period in the future, the page says that a clock is wrong. Gaps [end at that cycle](../clocks/clock_jump_no_round.md) too.

## Test

`crates/nexmoor/tests/cluster/dashboard_states.rs`: `a_cycle_in_the_future_is_not_shown_as_the_current_one` failed without the fix. The tester's script passes on running agents, with and without its trigger.

## Cost

Each poll scans the table `cycles`.
