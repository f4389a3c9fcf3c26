# A client that waits again and again gets a 202 (open)

Found by a model tester on the release binary of 4e73ac9. On 10 devices, the 13th waiting submission in a row got a 202 after 25 s.

## Cause

`rounds_per_device`, and not the airtime budget, as we first guessed. Beyond it, a submission is treated as if no client waited: its round follows a pause in the inputs and the previous round's stages, and in an input window it is the scheduled one.
In the simulator on `hopping`, the first 10 submissions took 8 to 11 s, and the next 8 took 20 to 23 s. With `rounds_per_device = 100`, all 18 took 7 to 12 s.
On 10 running agents on loopback, 16 submissions in a row each got a 200: in 2.1 s at first, and in up to 2.8 s from the tenth on.

## Attempts

None. A leader cannot tell a client in a loop from a corrupt device that sends the same records, so exempting new inputs would remove the bound that the setting documents. The input is stored, and a later round counts it.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/limits.rs`: `known_issue_a_client_that_waits_again_and_again_is_held_back`.

## Cost

None.
