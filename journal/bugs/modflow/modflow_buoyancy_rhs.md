# A model with buoyancy on the right-hand side settled on wrong heads

Found by a model tester on running agents. A confined model whose BUY package has `HHFORMULATION_RHS` settled 0.13 to 0.35 m from MODFLOW's heads, with an `error_bound` of 3e-7.

**Cause.** That option keeps the density terms out of the matrix, so they did not respond to pumping. The importer removed the like options of NPF and GNC from its copy, and not this one.

**Fix.** It removes this one too, which leaves MODFLOW's solution unchanged.

**Test.** `test_terms_on_the_right_hand_side_respond_to_pumping` has a case with BUY, which failed before. The tester's script passes.

**Cost.** None. Import such a model again.
