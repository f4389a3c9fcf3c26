# An unsubmitted plan without replicas made absent devices missing

Found by a model tester on running agents. A plan with `input_replicas = 0` was corrected before it was submitted. After the switch, a device that was off was `missing`. Release 0.3.0 kept it `absent`.

## Cause

The lineage [records the last version without replicas](replicas_change_drops_input.md), and a succession from an earlier log took every entry as unknown.

## Fix

The first manifest without replicas lists the versions before it in `replicated_versions`, and a succession trusts a checkpoint of those. In return, a local write acknowledges only once its device knows a decision of a later log.
By M1, a checkpoint of a listed version shows that no such decision exists.

## Rejected

Trusting that checkpoint without the second rule. The silent device may be the only one that ran the plan, and would have acknowledged an input that no table holds.

## Tests

`an_unsubmitted_plan_without_replicas_makes_no_absent_device_missing` was an expected failure. `a_local_write_acknowledges_only_once_a_log_without_replicas_has_a_decision` checks the second rule.
On 7 running agents, the device is `missing` without the fix and `absent` with it. After a plan without replicas that did run, it is still `missing`.

## Cost

After a change to `input_replicas = 0`, a device that lacks the succession, also after the loss of its disk, replies 202 until it has that. A mesh that began with the setting is unaffected. A few bytes in the manifest for each such change.
