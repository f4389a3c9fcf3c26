# An overtaken submission replaced a later one (K40)

**Found by** a model's review of the journal, as the [remainder](abandoned_submission_overwrites.md#rejected-and-remaining) of an earlier bug.

**How it showed.** A client gives up on 0.75 and leaves its connection open, and gets a 200 for 0.25 on another. The mesh then counts 0.75. On real agents, that took a pause of the agent, or a body that arrived late.

**Cause.** Inputs were applied in the order in which the server finished reading them. It reads established connections before new ones.

**Fix.** Inputs and deletions take effect in the order in which their headers reached the device, by the kernel's receive timestamps (`arrival.rs`). An overtaken input is validated, and then counts as stored and at once replaced: it shares the replies of the later one.
The timestamps are wall-clock times, so a request counts as earlier only if it also is on the monotonic clock. The first version derived that time from the timestamp too, which [a step defeats](backward_step_discards_later_input.md).

| rejected option | why |
| --- | --- |
| Order by the time of the read. | It covers the late body. After a pause, both requests wait in the kernel, and the reads have the wrong order. |
| Order by the time of the connection. | A kept-alive connection is older than every other, so its new inputs would be discarded. |
| Refuse an input that overlaps another. | Concurrent clients would get errors for no fault of theirs. |

## What the agent cannot detect

| history | what the client does | what the agent receives | right input |
| --- | --- | --- | --- |
| 1 | It sends A, which a proxy holds whole. It gives up, and sends B. | B, and after its reply A | B |
| 2 | It sends B, gets the reply, and sends A. | the same bytes at the same times | A |

Only the client knows the difference. A sequence number in the request would tell the agent, and would be a new part of the API; it was not built. The kernel also keeps only the later timestamp when it merges two unread segments of one connection. At a paused agent, an earlier request whose body came last won in 10 of 15 trials.

**Cost.** The dependency `nix`, and one `recvmsg` more after each request. With 32 clients, a request took 80 µs of CPU time in the dev profile, against 86 µs in the release build of f040e541, on a loaded machine.

**Tests.** `a_submission_on_an_open_connection_does_not_replace_one_that_arrived_later` and `a_submission_with_a_late_body_does_not_replace_an_acknowledged_one`, on real agents.
