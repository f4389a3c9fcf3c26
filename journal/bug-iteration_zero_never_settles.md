# An iteration whose exact answer is 0 never settled

Found by a model tester on running agents: a `cola` stage whose `lasso` makes every element 0, and a `push_sum` mean of 1, -1, 0.5 and -0.5, stayed `not_converged`.

**Cause.** An answer of all zeros needs an error bound of exactly 0, and both bounds have a rounding term.

**Fix.** If all answers are 0, `Processor::is_zero_exact` may prove that they have no error. `cola` does so if the candidate is the misfit of x = 0, and no |column · target| is within rounding of `lasso`.
A ledger takes an iteration's conclusion from its certificate, so recorded cycles are unaffected.

**Failed attempt.** Sending the largest |column · target| in each check of that candidate settled too. But in a mesh with two earlier agents of four, such a check never concluded, and it can also precede a result other than 0.

**Test.** `cola_settles_if_the_lasso_makes_every_element_zero`. The tester's script passes.

**Cost.** One more number in the check of a device that is within rounding of `lasso`. Where half of the agents lack this fix, an all-zero stage stays `in_progress` in place of `not_converged`; another stage settled in that run.

## Still open

The gossip mean needs an exact sum in its check of 0, which earlier agents would not reproduce either. We did not build that. `known_issue_a_gossip_mean_that_cancels_to_zero_stays_partial` shows it.
