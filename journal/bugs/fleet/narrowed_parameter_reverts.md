# A superseded quota returned after its minimum was raised

Found by a model tester on running agents. A device went off with the quota 9, and 0.5 was acknowledged. A plan set the minimum and the default to 1. When the device returned, 9 took effect.

Its cause, fix and test are those of [a lowered maximum](superseded_quota_returns.md). With that fix, this tester's script keeps the quota 1 on running agents.
