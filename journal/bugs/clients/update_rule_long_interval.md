# A slow update rule never heard a neighbor

Found by a model tester on the release binary of 4e73ac9. With steps 31 s apart, every step got an empty mapping, without an error.

## Cause

Each step read without waiting, and the subscription had expired 30 s after the previous step.

## Fix

A thread renews the subscriptions every 10 s until the generator is closed.

## Test

`python/tests/test_update_rule.py`: `test_a_step_after_a_pause_longer_than_a_subscription_has_the_newest_value`, which failed without the fix.

## Rejected and remaining

Renewing only during `interval_s` would miss a caller that pauses between steps, as with one step in each cycle. Waiting for a value would let a dead neighbor delay every step.

## Cost

One thread for each rule, and the airtime of live subscriptions between steps.
