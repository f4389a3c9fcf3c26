# A change of the period after wrong clocks used up the coming cycles

Seed 2026 of the [operator histories](../../decisions/operator-histories.md) had clocks that were three hours ahead, later 400 days ahead, and then a new period. No round bound a cycle afterwards, and the answers were `round_overdue`.

**Cause.** A log migration unites the used cycles under the former and the new period, which made seven ranges. It filled gaps until five were left, and took the highest used cycle for the present. Seen from 400 days ahead, the next three hours are an old, short gap.

**Wrong guess.** The failure appeared with the shared time certificate, which a mesh of 18 devices does not use. A model of the ranges with this seed's cycles showed the filled gap. The seed itself was not traced.

**Fix.** A migration keeps up to 20 ranges. The next binding round, which knows the present cycle, reduces them.

**That fix was not enough.** The seed still failed when it was rerun. Its clocks went 400 days ahead a second time, and that round reduced the ranges. The gap with the true time was 79 cycles long and 288,000 cycles away, so it looked least likely to be needed.

**Second fix.** A gap's distance now counts only the used cycles since, which no step changes. A gap ahead has the distance 0, and no longer outranks every gap behind.

**Tests.** `a_migration_keeps_the_cycles_before_those_that_wrong_clocks_have_used` and `a_round_under_clocks_that_are_far_ahead_keeps_the_gap_of_the_true_time`.
