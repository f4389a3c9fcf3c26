# MQTT missed an old correction under a short period (K18)

A review of the manual found this. The cursor watches the last 2,016 published cycles for corrections and filled gaps.

A recorder adds or corrects only a round that the sites still hold, which is for 90 minutes. So the limit lost messages under a period below 2.7 s. Delivery reports have their own cursor, and no limit.

## Fix

The cursor watches at least three hours of cycles. The test is `tracks_every_cycle_that_a_recorder_can_still_add_under_a_short_period`.

## What remains

- A round that waits in `LEDGER.pending` for a week, while a second recorder fills the same file, is not published.
- A broker that discards a message by its access rules still acknowledges it in MQTT 3.1.1, so no publisher can tell.
