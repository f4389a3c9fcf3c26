# An upgrade from 0.3.0 loses that cycle's iterated binding heads (open)

Found by a model tester, and repeated on 20 running agents with `jacobi`. The settled binding heads were `in_progress` after the upgrade, for the whole wait of 70 s. The binding mean and allocation returned unchanged, and the latest heads settled. With `direct`, the binding heads returned too.

**Cause.** Release 0.3.0 kept an iteration's values only in memory, so stopping it is the [power failure](../solvers/binding_iteration_lost.md) that this release survives.

**No fix.** No disk holds those values. A second iteration could stop at others, and one round would then have two settled results.

**Test.** None, since it would need that release to run the iteration.
