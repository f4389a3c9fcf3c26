# An iteration delayed or stopped the next binding round

A model tester found it on 24 to 36 real agents on Wi-SUN (`iteration_stops_rounds`). Beside an independent `push_sum` stage, the next cycle's allocation took 67 to 204 s instead of 10 s, or never came.

**Cause.** The stage's time limit counted estimated hops, not the clock. Its units sent once in a hop time, eight times what the medium carries, so its phases jammed the radio. Nothing ended them before the next decision, which needed that radio.

**Fix.** Each host stops its units at 90% of the cycle by the mesh time. A check of units of single devices that is unfinished at the cycle's end is dropped, unless the state between cycles waits for it. Those units send at the rate that the medium carries. [The measurements](../../decisions/airtime-reserve.md).

A model tester then traced allocations of 33 to 40 s in 3 of 6 simulated seeds. A site that waited for the next check fetched every earlier phase result again, 800 bytes each, and so did the replies to a request for a concluded phase. That congestion made a second proposer take over, which sent the history three more times. Fetches and replies now omit what the requester holds, and the phase results of an unfinished iteration on single devices are not spread. In 12 seeds the allocations then took 10 to 24 s.

**Cost.** An iteration that needs more than its cycle is partial, and stays `in_progress` if its last check is dropped. The next allocation is still up to 13 s later than without the stage. The planner's prediction does not know the new pace.

**Test.** `an_iteration_delays_no_later_binding_round`.
