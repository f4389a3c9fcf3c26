# Five tests that were eased when ended cycles stopped binding

A second reader found that five ledger tests had become weaker since commit f040e541.

`an_old_report_of_a_substitute_replica_moves_no_earlier_volume_into_a_new_ledger` simulates its seven failures again, and now requires exactly one delivery for each recorded cycle. It no longer requires that the old report is fetched, since a new ledger does not list reports of that age. The version that inserts rows stays as a test of the totals of earlier releases.

The four tests in `gaps.rs` had periods that are shorter than their rounds. They passed since a round could bind a cycle that had ended, which is now excluded. Each was run at periods from its former one up:

| test | former period | result at that, and at longer ones | period now |
| --- | --- | --- | --- |
| rounds that outlast the period, 10 to 79 settled of 90 | 1.25 s | the test fails; 4 at 1.75 s, 56 at 2 s | 2 s |
| readings in every short cycle, 54 valid of 60 | 2 s | 24; 48 at 2.25 s, 58 at 2.5 s | 2.5 s |
| a holder in a saturated mesh | 1.25 s | the test fails up to 2 s | 2.5 s |
| another device in a saturated mesh | 3 s | the test fails; every round is recorded from 3.5 s on | 4.5 s |

So no former period can return. The last test was set to 3.5 s for a few minutes. After an unrelated change of timing, only 9 rounds settled there, and it needs 10 to say anything about the recorder.

The former periods are back beside those, as four tests that are expected to fail with "too few cycles are bound". They show a limit of the rounds, and none of the recorder.

**Later.** The last test has its 3 s again. It passed by chance at first, until [three causes](../rounds/short_period_demotes_leaders.md) of the unbound cycles were removed.
