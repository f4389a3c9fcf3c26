# A client that half-closes gets no reply

Found by a model tester on running agents. After `shutdown(SHUT_WR)`, as `nc -N` and `socat` do it, 0 of 20 requests got a reply. curl, BusyBox wget and Python are not affected, and nothing confirmed is lost. 4e73ac9 did not reply either.

## Cause

The agent takes the end of the client's stream as a closed connection.

## Why it stays

A client that half-closes and waits, and one that gives up and closes, send the same FIN. The first needs its request applied. For the second, that would [replace its later submission](abandoned_submission_overwrites.md), and its wait would [keep a connection](abandoned_waits_fill_connections.md).
Only a write tells them apart, and it is the reply. docs/reference/api.md now says that a half-close counts as a close.

`known_issue_a_client_that_half_closes_gets_no_reply` is expected to fail.
