# Dead neighbors counted toward 3-robustness

Found by a model tester on real agents (`dead_neighbors_count_as_robust`).

**Evidence.** Under `weak_nodes = "always_partial"`, two of a device's three neighbors died. Three cycles later it listed both as `absent`, had one responsive link, and was `settled`. With the same two suspended, it was `weak_topology`. The values were right.

**Cause.** `Labels::find_weakness` removed only excluded, suspended and accused devices from the planned graph before it tested robustness.

**Fix.** It also removes the round's absent devices, and each neighbor whose link is unresponsive. Removing that neighbor instead of the link errs toward `partial`, and needs no second graph.
Under the default policy the test runs only beside a corrupt neighbor, so a dead neighbor alone still holds nobody back. A device does not know the failed links between other present devices, so those still count.

**Test.** `a_device_is_weak_while_its_third_neighbor_or_link_is_down` fails without the fix.
