# `explain` blamed a working link for a fleet change

Found by a model tester on running agents (`explain_blames_link_for_switch`).

**Cause.** The cause could only be a link, and links were rated while their ends were still switching.

**Fix.** The first cycle under a manifest names the switch, and a link only if it is degraded. For one period after a boot or a switch, a link that has not connected stays unmeasured. So a link that is dead at a start is `unknown` for one cycle.
My first guess, a grace of one round timeout, has no relation to the time between two devices' switches.

**Test.** `a_switch_makes_no_finished_cycle_late_and_is_the_cause_of_a_late_one`, and `a_link_that_has_not_connected_is_failed_only_after_a_period`.
