# One corrupt device keeps a neighbor iteration partial (open)

The manual admitted it. A device that biases its messages and passes every self-test keeps `push_sum`, `push_flow`, `admm`, `gradient_tracking`, `cola` or `power_method` partial. So does an exclusion or suspension that splits the mesh. No wrong value settles, and the built-in workflow has no such stage.

## Cause

The check of most of these processors is one total over the mesh, such as the mean gradient. It shows that a candidate is wrong, but not which device is at fault, so no unit moves. Their peers are the active radio neighbors, so a split mesh converges to one value on each side.

## Why it is open

We made no attempt in code. Finding the device needs a residual for each link that a committee can check, which only `Scope::Coupled` has, or signed messages on every link. Moving units by bisection would take about 12 attempts at 4,000 devices, and route the values of half of the mesh. Joining a split mesh needs routed peers, on which each processor's proof of its bound would then rest.

## Test

`crates/nexmoor/tests/iterations/workflows.rs`: `known_issue_a_biased_device_that_is_not_excluded_keeps_a_neighbor_iteration_partial`. The split mesh has no test.

## Remedy

Suspend the device, or use a reducer or `linear_solve`, whose rounds turn to `direct`.
