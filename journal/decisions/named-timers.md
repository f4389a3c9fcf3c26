# Every deadline names its timer

## The problem

About 100 calls of `poll_deadline` armed one anonymous timer from inside boolean expressions. A late answer did not show which wait had delayed it, and tests placed their faults at offsets in seconds, which one more byte on the radio can invalidate.

## Options

| option | assessment |
| --- | --- |
| One table owns all deadlines, and a layer sets and cancels its entries. | It is the cleaner end state. But many timers have an instance for each neighbor, region or request, and most deadlines are recomputed in each pass, so it would change behavior in every role. |
| Trace each call that returns true. | A deadline that has passed stays true in every later pass, so the trace would repeat it without end. |
| Trace each timer that the previous pass armed and whose deadline has come. | Each wait appears once, and no layer changes. |

I chose the third, by reasoning only. `tracing_changes_no_event` compares a traced run with an untraced one.

## Limits

- Two instances of a timer that expire in one pass give one event, which does not name the neighbor or the request.
- A deadline that had passed before any layer waited for it gives no event, since it delayed nothing.
- A new agent runs its first pass before its trace can be enabled. Later passes arm the same timers again.
- The links and the transfer of manifests keep their own timeouts.
