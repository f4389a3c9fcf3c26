# `age_s` was too low after a pause of the publisher

Found by a model tester on the release binary of 4e73ac9. After pauses of 1.5 s, subscribers got an age of 1.88 s for values that were at least 3.07 s old.

## Cause

The event loop read the clock once for up to 64 datagrams. A lease request that arrived during the pause was answered with a time from before it was sent, and the subscriber kept that as a bound on the clock offset.

## Fix

The clock is read after each datagram is received.

## Test

`crates/nexmoor/tests/agent/arrival_time.rs` pauses the agent inside one frame and sends the next. Without the fix both frames had the same time.

## Cost

One clock read for each datagram.
