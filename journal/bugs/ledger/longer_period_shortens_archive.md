# A longer period cut the 72 hours of rounds

A model tester stopped the recorder, and changed the period from 10 s to 10 minutes (`longer_period_shortens_archive`). Cycles that were four hours old stayed `not_recorded`.

## Cause

The holders and the recorder divided 72 hours by the present period, and applied that count to the former, shorter cycles.

## Fix

Both count the cycles of the last 72 hours by the schedule.

## Test

`a_longer_period_keeps_72_hours_of_the_former_cycles`.
