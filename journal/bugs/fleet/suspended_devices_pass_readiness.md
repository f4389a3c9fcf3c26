# A plan that needed dead, suspended devices was accepted

Found by a model tester on 8 running agents. Two were off and suspended, and a plan retired a third. `update-manifest` passed, and no round followed.

## Cause

The [check](planned_sites_down.md) takes a suspended device to run if it is still in a site or root. In a small mesh, every device always is.

## Fix

Such a device also counts as down if the link reports leave no path to it.

## Rejected

Counting every suspended device as down would refuse any plan of a small mesh in which a third of the devices run suspended.

## Test

`crates/nexmoor/tests/agent/lineage.rs`: `a_change_that_needs_a_suspended_device_which_is_down_is_refused`.

## Cost

None. An agent that has not yet got the link reports still accepts the plan.
