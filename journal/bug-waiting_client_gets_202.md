# A client that waits again and again gets a 202 (open)

Found by a model tester on the release binary of 4e73ac9. On 10 devices, the 13th waiting submission in a row got a 202 after 25 s.

## Cause

In the simulator on `hopping`, the first 8 to 10 submissions took 8 to 15 s, and the following ones 20 to 31 s. By reading, the airtime budget or `rounds_per_device` is then spent, and a round waits up to half of `deadline` after the last demand.

## Attempts

None. That wait is what keeps a client in a loop from using up the radio, and no message is lost in it. The input is stored, and a later round counts it.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/limits.rs`: `known_issue_a_client_that_waits_again_and_again_is_held_back`.

## Cost

None.
