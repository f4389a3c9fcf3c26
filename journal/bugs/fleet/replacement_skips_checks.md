# A replacement spread a plan that every other agent refused

**Fixed.** A model tester found it on real agents. It is a regression of [the key notices](new_key_strands_device.md).

**Symptom.** `update-manifest` at a newly installed replacement exited with 0. Its plan then stopped the rounds, or started an unsubmitted epoch.

**Cause.** The replacement already runs that manifest and knows no other, so it checks nothing. The submission enabled its key notices.

**Fix.** Only the succession enables them.

**Test.** `a_replacement_spreads_no_plan_that_the_running_mesh_has_not_checked` fails without the fix. It replaces a new test that required exactly this spreading, and so was wrong.

**Cost.** A plan must be submitted at a device of the running mesh, as in 0.3.0.
