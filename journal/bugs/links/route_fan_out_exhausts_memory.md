# One message made a distant agent allocate 1.6 GiB

Found by a model tester who reviewed the decoders, and played a corrupt device against running agents.

**Cause.** A route could list one neighbor 4,000 times as a child, and the relay cloned the item for each before the links' memory limit applied.

**Fix.** A route that holds a device twice is malformed, so a relay sends at most one copy on each link, and the first honest relay flags the sender. `Route::add_path` cuts loops out of a path, so no honest route is refused.
That also made the limit of 4,096 hops unnecessary, under which an honest relay of a larger mesh could have been accused.

**Test.** `a_route_that_repeats_a_device_is_not_relayed` in `tests/message_bounds.rs`: 9 kB allocated 180 MB before. The tester's script speaks the link protocol of 0.3.0, so I corrected a copy for the new prologue and echo.

## The other decoders and fan-outs

| what a message claims | bound |
| --- | --- |
| a table's size | [decoded only where needed](../rounds/table_decoding_blocks_agent.md) |
| the copies and holders in a derivation plan | It was unbounded and quadratic: a corrupt proposer's 50,000 empty lists, at one byte each, for each of 400 entries. It is now linear, and at most 1,024 (`a_plan_with_thousands_of_empty_copies_is_refused`). Found by reading; not run on agents. |
| a delta's columns | Each takes 2 bytes, for the rows of one region. |
| a run of ids in a `NodeSet` | The sets of a report or a plan are tested against the mesh before they are iterated, and a report has at most 33. |
| the dependencies of a fetch | 64 are answered. |
| fragments, lanes, deferred items, iterates | Each store has a limit in bytes. |

`mutants_of_real_messages_stay_within_the_bound` mutates messages of at least 25 kinds, and asserts that a device allocates at most 200 kB and 500 bytes for each byte. The sum of allocations stands for time, since it is deterministic.
It found nothing further. Its device has just started, so it reaches the decoders and the relay, and few of the committees' handlers.

**Cost.** A set insertion for each hop of a decoded route. No bytes.
