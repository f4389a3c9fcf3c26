# `update-manifest` called suspended council members "down"

A model tester's fuzzer met it once on running agents. The mesh still settled, and an epoch that declared some council members lost was refused, because three running members were suspended. The error said to restore them.

**Cause.** A round does not show whether a suspended device runs, so the check assumes that one outside the sites and roots does not.

**Fix.** The error names that cause, and `resume` as a remedy. The refusal stays: it protects a mesh that settles, and does not apply to a stalled one.

**Test.** None covers the wording. Six scripted runs with 12 to 20 agents and 3 to 9 suspended members were not refused.

**Cost.** None.
