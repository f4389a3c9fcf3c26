# A parameter that was set during a rotation was dropped

The manual or the journal already admitted it. A model tester reproduced it on running agents.

It is [a value that was lost with the retained one](rotation_loses_retained.md), which has the cause, the fix, the test and the cost.
