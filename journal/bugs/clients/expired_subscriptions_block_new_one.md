# Expired subscriptions blocked a new one

Found by a model tester on the release binary of 4e73ac9. After a device's 64 subscriptions to one publisher had expired, its next one got 409 "already serves 256 subscriptions".

## Cause

A subscription expires after 30 s without notice to the publisher, whose lease lasts 120 s and counted against that subscriber's 64.

## Fix

A device holds at most 64 subscriptions to a publisher, so a request for a further lease shows that one has expired. It replaces that subscriber's oldest lease, if it is newer than that one, so a replayed request replaces no later lease.

## Test

`crates/nexmoor-testbed/tests/simulation/pubsub/expiry.rs`, in which the new subscription got no value without the fix.

## Rejected and remaining

A cancellation at expiry can be lost, and a restarted subscriber sends none.

## Cost

If the oldest lease is a live one, it misses values until its next renewal, at most 15 s later.
