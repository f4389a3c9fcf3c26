# The fix for late first starts did not reach an upgraded mesh

**Found by** a model tester, on running agents. A mesh of 0.3.0 ran with 7 of 10 devices and was upgraded. One device failed, the other three started with their tokens, and no round followed.

**Cause.** A decision of 0.3.0 has no list of [unstarted members](bug-staggered_first_start.md), which reads as an empty one.

**Why the log cannot infer the list.** Such a decision shows only who is absent now. Listing those would let the copied token of a device that has voted for years count again.

**Remedy.** The changelog has an upgrade step for a mesh whose installation is unfinished: `plan` and `update-manifest`. A new manifest's log starts with a full list. With that step added, the tester's script settled with 9 of 10 devices running.
The script without it still shows the stall, and the project has no test of the step.
