# A preview omitted the next cycle's reset

Found by a model tester on running agents (`preview_omits_reset`). In the last cycle before a reset, a further round settled on the balance 0.2, and the next binding round had 5.0 with the same inputs.

**Cause.** A round that binds nothing was computed for the cycle of its own time, also if that cycle was already bound.

**Fix.** It is then computed for the next cycle.

**Test.** `a_preview_includes_the_next_cycles_reset`.

**Cost.** None.
