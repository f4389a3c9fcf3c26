# The fix for late first starts did not reach an upgraded mesh

**Found by** a model tester, on running agents. A mesh of 0.3.0 ran with 7 of 10 devices and was upgraded. One device failed, the other three started with their tokens, and no round followed.

**Cause.** A decision of 0.3.0 has no list of [unstarted members](bug-staggered_first_start.md), which reads as an empty one.

**Why the log cannot infer the list.** Such a decision shows only who is absent now. Listing those would let the copied token of a device that has voted for years count again.

**Remedy.** The changelog has an upgrade step for a mesh whose installation is unfinished: `plan` and `update-manifest`. A new manifest's log starts with a full list. With that step added, the tester's script settled with 9 of 10 devices running.
The script without it still shows the stall.

**Tests.** `devices_that_first_start_after_an_upgrade_and_a_new_manifest_restore_the_quorum` and `known_issue_devices_that_first_start_after_an_upgrade_do_not_restore_the_quorum`, on states of 0.3.0.

**Fix to try.** A council member with a token fetches the latest outcome, and votes in the next round if that lists it as `absent` with the entry tag of a blank entry. It needs no format change.
