# A large suspension blocked every fleet change (partly open)

Found by a model tester on running agents. With 18 of 24 running devices suspended, `update-manifest` refused a rotation, and also a plan with `--avoid`. Its message named retired members, and there were none.

**Cause.** The check takes a suspended device outside the sites and roots for down. It so concluded that the running council had no quorum.

**Fix.** A council that loses no member has the quorum that decides the current rounds, so that refusal needs a retirement.

**Limit.** A round does not show whether a suspended device runs. So a plan may still need `--avoid`, and one that retires a council member is refused until enough devices are resumed.

**Test.** `a_plan_that_retires_nobody_can_avoid_a_suspended_council`, which failed before.

**Cost.** None.
