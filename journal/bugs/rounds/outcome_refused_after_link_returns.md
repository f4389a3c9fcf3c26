# A neighbor got no outcome after its link had returned

`an_outcome_that_arrives_cycles_late_is_overdue` failed after unrelated changes of timing: the cut-off device asked its neighbor for the later outcome, and got no reply.

**Cause.** A device sends each outcome to a neighbor once. One that arrives as a repair is passed on unasked, also over a dead link, and that counted as the one copy. The device then had to reach a site.

**Fix.** A link that returns may ask again.

**Test.** That one, unchanged.
