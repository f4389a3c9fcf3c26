# `Deployment` turned a standby link into an ordinary one

Found by a model tester (`deployment_drops_standby_links`). With `graph.add_edge(a, b, standby=True)`, the plan had an ordinary link, so routes and committees relied on it.

**Cause.** links.csv got only the attributes `loss` and `delay_ms`. That list predated standby links.

**Fix.** The list has `standby`. Writing every attribute would pass on a graph's unrelated ones, such as `weight`.

**Test.** `test_a_standby_edge_becomes_a_standby_link` fails without the fix.

The tester also saw `from_irrigation` refuse a graph with a repeater, since it demands a recharge for each node. That is an error and loses nothing, and is not fixed.
