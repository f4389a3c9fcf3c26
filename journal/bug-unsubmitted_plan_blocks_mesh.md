# An unsubmitted plan without replicas makes absent devices missing (open)

Found by a model tester on running agents. A plan with `input_replicas = 0` was corrected before it was submitted. After the switch, a device that was off was `missing`. Release 0.3.0 kept it `absent`.

## Cause

The lineage records the last version without replicas, and a succession from an earlier log takes every entry as unknown.

## Test

`known_issue_an_unsubmitted_plan_without_replicas_makes_an_absent_device_missing` in `crates/nexmoor-testbed/tests/simulation/fleet/changes.rs`.

## Why it is open

No fix was tried. The reports cannot show that the plan never ran, since the silent device may be the only one that ran it. Undoing the rule would settle on a superseded input after a real change from `input_replicas = 0`, which is worse than this wait.

## Fix to try

The manifest has `replicated_versions`, which a succession trusts and the planner leaves empty. The planner may fill it only together with a second rule: a local write acknowledges once `Ancestry::confirmed_round` is of a log after those versions.
