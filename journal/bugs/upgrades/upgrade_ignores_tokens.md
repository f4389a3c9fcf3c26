# The fix for late first starts did not reach an upgraded mesh

**Found by** a model tester, on running agents. A mesh of 0.3.0 ran with 7 of 10 devices and was upgraded. One device failed, the other three started with their tokens, and no round followed.

**Cause.** A decision of 0.3.0 has no list of [unstarted members](../fleet/staggered_first_start.md), which reads as an empty one.

**Why the log cannot infer the list.** Such a decision shows only who is absent now. Listing those would let the copied token of a device that has voted for years count again.

**Fix.** A council member whose token the latest decision does not list fetches that round's outcome. It votes in the next round if the outcome shows that no record has ever entered its entry.
A copied token finds its device's stamp there, and an entry that replaces a lost one is marked unknown.

**Test.** `devices_that_first_start_after_an_upgrade_restore_the_quorum`, on states of 0.3.0, was an expected failure. `copied_tokens_do_not_restore_the_quorum_after_an_upgrade` guards the other side.
On 10 running agents, no round followed in 60 s without the fix. With it they settled after 9 s, whether the member failed before or after the upgrade.

**Cost.** One fetch by such a member in each round until its boot is confirmed. No format changes.
