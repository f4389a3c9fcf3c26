# Heads after a long gap had an error outside their bound (K21)

Found by a model's review of the docs. A gap of over 16 cycles was divided into longer backward Euler steps, and the heads were settled with the bound of the last step alone.

**Cause.** A round has at most 64 phases, and each step takes one.

**Fix.** The steps of a gap are one function of the matrix, and a Chebyshev polynomial in one long step reproduces it to 1e-11. Its truncation and rounding are part of the bound. [The decision](../../decisions/state-time.md#gaps) has the figures.

**Tests.** `heads_after_a_long_gap_are_those_of_one_step_for_each_cycle` and `the_bound_covers_the_steps_of_every_gap`.

**Cost.** A night of 144 cycles takes 11 to 27 phases instead of 10, depending on the storage, and the allocation is released only after them. A gap of 16 cycles takes 11 to 17 instead of 17.
