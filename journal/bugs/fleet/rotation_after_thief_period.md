# A rotation after a stolen key's shorter period bound cycles twice

Found by a model tester on running agents. A stolen operator key shortened `period`. The operator's rotation was refused with `late_schedule`, whose remedy needs a manifest that the operator never had. `--renumber` then bound four cycle numbers a second time.

## Cause

The rotation kept the operator's schedule, whose numbers the thief's had overtaken.

## Fix

`rotate-key operator` reads the agent's manifest, and `Policy::take_over_schedule` continues its numbers. Cycles no longer than the operator's period go on for the default schedule delay, and then that period returns.
Longer ones could stop the binding rounds for any time, so only their numbers are skipped, and the switch takes `--renumber`. Numbers above the Unix time in seconds are ignored, since they could overflow.

## Test

`a_rotation_continues_the_cycle_numbers_of_a_stolen_keys_shorter_period` in `crates/nexmoor/tests/agent/lineage.rs`, and the takeover tests in `manifest/schedule.rs`.

## Rejected

Keeping the thief's used cycle numbers would let a stolen key use up all future ones.

## Cost

The thief's period lasts up to 5 minutes after the rotation. A rotation that reaches no agent, or that precedes the thief's change, still has the operator's numbers; `update-manifest` refuses it, and the remedy is to rotate again.
