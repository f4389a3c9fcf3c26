# A matrix with rows of very different scales was called singular

Found by a model tester: `nexmoor solve` refused [[0, 1e-8], [1e8, 0]].

**Cause.** The first row's entry is below the rounding error of the second row, so the first row became a part of its own. The test of row sums ignored entries outside the part, and the empty sum was 0.

**Fix.** A part is singular only if each entry that leaves it is within the rounding of its own row.

**Test.** `a_row_with_a_zero_diagonal_is_accepted_beside_a_much_larger_row`. The tester's script passes.

**Cost.** None known. Only the planner's refusal changes.
