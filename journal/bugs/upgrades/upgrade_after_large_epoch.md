# An upgraded mesh never decided if its epoch had left few devices

Found by a model tester on running agents. A mesh of 7fad743 with 20 devices had an epoch that lost 13, all of which had returned. After the upgrade, the proposer answered no request and allocated 100 MB/s.

**Cause.** The first configuration had [an empty second root](../fleet/epoch_planner_panics.md). Every device refused the decided succession as malformed, and the proposer kept sending it to itself.

**Fix.** An empty second root is omitted under every manifest. No stored decision can rest on such a configuration.

**Test.** `an_epoch_of_an_earlier_release_has_no_empty_committee`. It failed before, and the tester's script passes.

**Cost.** None.
