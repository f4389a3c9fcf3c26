# A restart and a late input during the binding iteration delay the restarted device (open)

Found by a model tester on a build between 0.3.0 and 0.4.0. With `method = "jacobi"`, the restarted device got its binding allocation after 52 s, and after 2 s without the late input.

## Cause

By the tester's reading, the iteration waits for the restarted host, whose boot needs a round. With the input, that round has a new basis, which waits for the iteration.

## Attempts

Letting a recovery's round end the binding iteration was tried on 20 simulated devices. The restarted device got its allocation after 19 s instead of 75 s. But another device, which had had its binding heads after 65 s,
did not get them in 200 s, since hosts run only the latest round's units. That is worse, so it was dropped.

A round could confirm boots and defer new inputs. That was not tried.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/limits.rs`: `known_issue_a_late_input_keeps_a_restarted_host_from_its_binding_allocation`.

## Cost

None.
