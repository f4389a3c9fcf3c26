# A change of period was accepted although its transfer ended too late

Found by a model tester on running agents. A plan with a longer period and a new aquifer was accepted 58 s before its schedule began, and switched after 123 s. The next whole cycle had no binding round.

## Cause

The check assumed a switch after two round timeouts, but the activation delay grows with the changed chunks.

## Fix

The check adds the transfer time of the activation delay. For a manifest that is already stored, it takes the activation time.

## Test

`a_plan_whose_transfer_outlasts_its_schedule_delay_is_refused` in `crates/nexmoor/tests/agent/fleet.rs`.

## Cost

A large change may need a longer `--schedule-delay`.
