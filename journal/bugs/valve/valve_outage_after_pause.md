# A paused valve controller delivered outage water beside a binding round

Found by a model tester who read the [first fix](valve_outage_despite_binding_round.md) of the controller. The controller of 4e73ac9 passes the case, so that fix caused it.

**How it showed.** During an outage, the controller was paused until the last seconds of a cycle in which the mesh had recovered and allocated 0. It delivered the outage volume.

**Cause.** The wait for the binding round is a loop up to a time. A pause past that time skipped the loop's body, so the controller took "I did not ask" for "there is no round".

**Fix.** The last request always follows the end of the wait.

**Test.** `test_a_pause_until_the_end_of_a_bound_cycle_delivers_no_outage_water`, which failed before the fix.

**Cost.** One more request in a cycle without a binding round.
