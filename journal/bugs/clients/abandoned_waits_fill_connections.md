# Abandoned waits kept their connections

Found by a model tester on the release binary of 4e73ac9. After 320 clients had each started a long wait with a body and left, reads got 503 `too_many_connections`.

## Cause

hyper does not read a socket while bytes of it are unread, so it never saw the end of those streams.

## Fix

At the connection limit, the server first ends every connection whose peer has closed it, by the same `POLLRDHUP` check as for [abandoned submissions](abandoned_submission_overwrites.md).

## Test

`crates/nexmoor/tests/agent/request_limits.rs`: `abandoned_waits_free_their_connections`, which got a 503 without the fix.

## Rejected and remaining

Reading the body before the wait would miss other trailing bytes, such as a stray line break, which the test also sends.

## Cost

Up to 256 `poll` calls for each connection that arrives at the limit.
