# The status acknowledged an input that the reply did not

**Fixed.** A model tester found it on real agents. It is a regression of [the fix for unsubmitted plans](../fleet/unsubmitted_plan_blocks_mesh.md).

**Symptom.** A device alone ran a plan with `input_replicas = 0`. An input got a 202, but the status showed it as acknowledged. Under the next plan, the mesh settled on the older input.

**Cause.** The status had its own copy of the rule for local acknowledgments, which that fix had not changed.

**Fix.** The core states the acknowledged version, by the rule of the reply.

**Test.** `the_status_acknowledges_no_input_under_an_undecided_plan_without_replicas`, on real agents. It fails without the fix.

**Cost.** None.
