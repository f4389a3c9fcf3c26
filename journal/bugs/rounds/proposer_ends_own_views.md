# A proposer kept ending its own views

**Fixed.** A model found it in a simulation of 24 devices on `hopping`, while it traced [a corrupt proposer](stealth_firmware_stops_rounds.md). Long after the repair, the only proposer went through views 64, 80, 96 and 112 of one round within a minute.

## Cause

A queued request of an earlier view arrived after the next view had opened. The member refused it and stated its view, which was the proposer's current one. The proposer counted that against the current view, and left it at the next timeout, which made further requests outdated.

## Fix

A refusal counts only for a ballot on which the device still asks for votes (`agreement/proposer.rs`).

## Test

`the_refusal_of_a_delayed_request_does_not_end_the_current_view` in `crates/nexmoor-testbed/tests/simulation/schedules/views.rs`, which fails without the fix. It ran in the simulator only.

## A wrong guess

It is not what kept that mesh's radio [saturated](../links/slow_radio_stays_saturated.md). At periods of 24 and 30 s, and without demotions, 5 of 6 runs bound no cycle in time after the repair, with and without this fix.

## Cost

A proposer learns of a later view only from a refusal of its current ballot.
