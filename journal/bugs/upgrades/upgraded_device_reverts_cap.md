# A device that missed the upgrade reverted a cap

Found by a model tester on running agents. Under 0.3.0, a cap was set twice, a device went off, and a plan removed the cap. After the upgrade it was added again and set to 1. The returning device brought back 5.

**Cause.** The [fix of that bug](../fleet/cap_reverts.md) raises the floor of the versions at the removal. A manifest of 0.3.0 has no floor, and no record of its removals.

**Fix.** The first plan after any but the first manifest of an earlier release raises the floor. In such a mesh, a plan that adds a parameter also revokes that name's earlier orders.

**Test.** `plans_outrank_the_orders_that_an_earlier_release_may_have_forgotten`, which failed before.

**Cost.** After those plans, an order that was signed offline and not yet submitted must be signed again.
