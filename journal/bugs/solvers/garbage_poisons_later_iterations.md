# Three seconds of garbage kept an iteration partial for many cycles

**Found by** a model tester, with the script `garbage_poisons_later_iterations`. One of nine devices sent 1e300 while `admm` iterated, and was repaired. Three cycles later the iterates were still about 1e266.

**Cause.** Each round started from the state of the previous one, whatever its check had shown. A linear method removes only 2 to 20 decades in a cycle.

**Fix.** A host drops a stage's saved states when that stage ends with an error, or unsettled with a bound of at least half its answer. Such a state is not known to be better than a cold start. The rule is in the hosting layer, so it covers custom processors too.

| option | why not |
| --- | --- |
| Start only from a settled round. | A stage that needs slightly more than a cycle from a cold start would never settle. |
| Refuse values beyond a bound on the optimum. | A target without limits has no such bound, and each processor would need its own. |

**Test.** `garbage_in_one_cycle_does_not_disturb_the_iteration_of_the_next`, for `admm` and `gradient_tracking`. Without the fix, the next cycle ended at 2e280.

**Cost.** The round that meets the garbage stays partial. The next one starts cold.
