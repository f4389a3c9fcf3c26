# Restarted signers lost the binding round of a Jacobi solve

Found by a model tester on the release binary of 4e73ac9. After two members of the collecting site had restarted, no restarted device got the binding allocation.

## Cause

An outcome held all stages, and an iteration's details were only in the signers' memory.

## Fix

A member fetches those details from another, and checks them against the conclusion's hash. If none has them, the latest round runs again at once, and the binding round's outcome is signed without the iterated stages.
Only members that lack the details sign such an outcome.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/binding_answers.rs`: `restarted_signers_fetch_the_values_of_an_iteration` and `the_stages_before_an_iteration_outlive_the_restart_of_its_whole_site`. Both failed without the fix. The script passes on running agents.

## Cost

After a whole site has restarted, a restarted device gets the binding allocation, but the iteration's values only from the next round. Its binding answer for that stage is `no_round`.
