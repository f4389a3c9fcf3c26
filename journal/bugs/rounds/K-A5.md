# A corrupt member polled a device early

Found by a model's [review](../../decisions/protocol-review.md) of the protocol. With `input_replicas = 0`, a site member could use an early answer after the device had acknowledged a newer input.

## Cause

Nothing showed when an answer was signed.

## Fix

A device answers only once it knows that the previous round is decided, and states the time. A round with an answer from before the window's end defers its cycle, and states that earlier time as `inputs_fixed_unix_s`.
A second model read this change. It found that the time rests on the answering device's own mesh time, so a device whose mesh time is ahead can lose the protection for its own input. That case was not run.

## Test

`crates/nexmoor-testbed/tests/simulation/schedules/early_polls.rs`.

## Cost

An answer states a time, and a device whose clock is behind costs one more round.
