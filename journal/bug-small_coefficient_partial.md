# Open: one tiny coefficient keeps a whole `admm` stage partial

Found by a model tester who read the [fix for small elements](bug-small_element_error.md), which caused it. On the 20 devices of the solar farm, with one feature scaled by 1e-6 and no fault, logistic `admm` was `not_converged` in 3 of 3 cycles of one run.
4e73ac9 settled, but only to a bound relative to the largest element. One partial value was `[0, 0, 0]` instead of the best iterate.

**Cause,** by reading. The iteration now aims at the smallest element's relative error, and reaches its limit of time or airtime first.

**Why the fix stays.** The former answer was labeled settled while a small element missed its tolerance, which is worse than a partial one. No further fix was attempted, and there is no test yet.

The tester's unconfirmed leads: in the simulator, `sonata` on those devices stays partial after two cycles, and a `duty_cycle` of 0.025 with waiting clients stops even an independent mean. Deleting only a cycle's denying receipts may pass `verify`.
