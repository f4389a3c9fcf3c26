# Every value of release 0.4.0 had the same version

Found by a model tester on real agents (`delayed_quota_overrides_later_one`, `keep_values_signs_outdated_quota`).

**Evidence.** The office's agent was upgraded first and stored `quota_m3=20` with a 202. The operator then set 5 at an agent of 0.4.0, with a 200, and upgraded the rest. The mesh settled with 20, and no agent reported a refusal.
Likewise, a `suspend` at an agent that had missed a suspension under 0.4.0 removed it, and after a key rotation `--keep-values` signed such an agent's outdated quota.

**Cause.** A [command](../../decisions/operator-commands.md) names the version that it replaces, and an epoch's survivors compare their highest versions. Each value that 0.4.0 had decided counted as version 0, whichever change it was, so both comparisons passed for an agent that had missed changes.

**Fix.** The next round gives each inherited value its own round as the version, before any command applies. Version 0 then means only that a key has never been set. An agent that holds an inherited value shows a null version, so clients wait for that round.
If an epoch comes before it, an agent reports the round in which it last saw such a value as its latest change.

| option | why not |
| --- | --- |
| Use the version that the client of 0.4.0 chose. | It can equal a future round, and every comparison with the known round would need an exception. |
| Assign the versions in the log migration. | An upgraded mesh may run for long under its former manifest. |

**Cost.** In a mesh that still has such a value, a command that is pending during the upgrade is refused, and its agent reports that. So is a command for an empty list of 0.4.0 that is signed before the first upgraded round, since an agent cannot tell that list from one that was never set.

**Tests.** `a_command_that_has_missed_a_change_under_an_earlier_release_is_refused` and `a_value_of_an_earlier_release_has_no_version_and_is_not_offered_after_a_later_round`. Both fail without the fix.
