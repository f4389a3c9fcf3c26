# An iteration whose exact answer is 0 never settled

Found by a model tester on running agents: a `cola` stage whose `lasso` makes every element 0, and a `push_sum` mean of 1, -1, 0.5 and -0.5, stayed `not_converged`.

**Cause.** An answer of all zeros needs an error bound of exactly 0, and both bounds have a rounding term.

**Fix.** If all answers are 0, `Processor::is_zero_exact` may prove that they have no error. `cola` does so if the candidate is the misfit of x = 0, and no |column · target| is within rounding of `lasso`.
A ledger takes an iteration's conclusion from its certificate, so recorded cycles are unaffected.

**Failed attempt.** Sending the largest |column · target| in each check of that candidate settled too. But in a mesh with two earlier agents of four, such a check never concluded, and it can also precede a result other than 0.

**Test.** `cola_settles_if_the_lasso_makes_every_element_zero`. The tester's script passes.

**Cost.** One more number in the check of a device that is within rounding of `lasso`. Where half of the agents lack this fix, an all-zero stage stays `in_progress` in place of `not_converged`; another stage settled in that run.

## The gossip mean

If a failed check shows that its own rounding exceeds [half of `target_error`](gossip_mean_with_downstream_stage.md), `Processor::find_next_candidate` asks for one more check. That adds up the inputs exactly, as fixed-point digits, and its total gives the answer.
So a mean that nearly cancels settles too, such as that of 0.1, 0.2 and -0.3. Every other check is unchanged. The digits count only if they cover all contributors, since a site of an earlier build adds none.

**Test.** `a_gossip_mean_settles_if_its_inputs_cancel`, whose first case was expected to fail before. On four agent processes, both sets of inputs stayed partial with b722bf3, and settle with the fix.

**Cost.** For such inputs, one more phase with 67 more numbers in each aggregate. With two agents of b722bf3 among four, such a stage stayed `in_progress`; another stage, and the next round with other inputs, settled.

## The smallest such `lasso`

The check assumed a rounding error in every product, so it could not prove 0 where |column · target| equals `lasso`. It now computes that product in ball arithmetic, which has no radius if every operation is exact (`cola_settles_at_the_smallest_lasso_that_makes_every_element_zero`).
If the exact product exceeds `lasso` by less than its rounding, the optimum is not 0, and no double has a relative bound for it. That stage stays partial.
