# Suspending a farm produced sites that could not sign

A model tester found it on 25 agents, with no fault. The replacements were so scattered that no two had a common neighbor, and [the missing repair](../rounds/two_sites_lost.md) made that permanent.

## Fix

Placement only preferred such a pair. Now a site or a root is adopted only if its live members meet its threshold. If no addition achieves that, it is selected anew, and otherwise it keeps its members.
If fewer than two sites work even then, the others are dissolved, and are formed again when devices return.

## Test

`resilience::committees::repair::a_suspension_yields_only_sites_that_can_sign` suspends each farm of six meshes, among them the tester's. Its first version passed without the fix, because the simulator
ignores an injected `Suspend` fault; it now submits the list. It fails if the check of the threshold is removed. The tester's script passes with and without its trigger.

## Cost

A region may run on one site, which needs a quorum of its members for a batch.
