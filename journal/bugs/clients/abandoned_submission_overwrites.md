# An abandoned submission replaced a later one

Found by a model tester on the release binary of 4e73ac9. While the agent was paused, a client submitted 0.9 on a new connection, timed out and closed it, and then submitted 0.1 on a kept-alive one. It got a 200 for 0.1, and the mesh settled on 0.9.

## Cause

The server reads established connections before it accepts new ones, and applied a request whose client had already left.

## Fix

The event loop runs no command of a request whose connection is closed. It polls the socket for `POLLRDHUP` immediately before the command, on the thread that applies all commands in turn.
If a client closes one request before it sends the next, the first therefore runs before the second or never. The check is in `call_driver`, so it also covers deletions, publications, orders and manifests.

## Test

`crates/nexmoor/tests/agent/request_limits.rs`: `an_abandoned_submission_does_not_replace_a_later_one`. Without the fix the input is the abandoned one.

## Rejected and remaining

A check in the handler, on the API's thread, would leave a gap before the command is queued. A precondition in the request would protect only clients that use it.
A client that gives up without closing its connection, or whose proxy delays the close, has two concurrent requests, which may still apply in either order.

## Cost

One `poll` call for each command, not measured. A client that closes its sending side before the reply is treated as gone.
