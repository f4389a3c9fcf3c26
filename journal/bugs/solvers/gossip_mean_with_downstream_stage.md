# A gossip mean that nearly cancels was late if another stage read it

Found by a model tester on six running agents. Inputs near 1 with a sum of 3e-6 settled after 199 s, against 2 s without the downstream stage.

**Cause.** [The exact sum](iteration_zero_never_settles.md) was requested only if the check's rounding exceeded `tolerance`. The stage iterates until `target_error`, which is 1e-4 times that if another stage reads it.

**Fix.** The rounding is compared with half of `target_error`. The other half is left for the candidate's own error.

**Test.** `a_gossip_mean_with_a_downstream_stage_settles_if_its_inputs_nearly_cancel`, which failed before. On running agents, sums of 1e-6, 3e-6 and 1e-5 settle in 12 s, and 1e-4 and 3e-4 in 3 s.

**Cost.** More inputs get the exact phase, which a site of an earlier build cannot complete. We did not run a mixed mesh with these inputs.
