# The importer accepted heads that were NaN

A model tester's random model (`mf_four.py`) crashes mf6 with a floating-point exception. Its import had no ranges and no tolerance, and heads that were 0.1 m off.

**Cause.** The shared library does not trap such errors, and its test for convergence passes on NaN. Every comparison for a range was then false.

**Fix.** Any run whose heads or conductances are not finite is an error.

**Test.** `test_a_model_whose_heads_diverge_is_refused`.
