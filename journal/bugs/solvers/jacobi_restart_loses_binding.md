# Restarted signers lost the binding round of a Jacobi solve

Found by a model tester on the release binary of 4e73ac9. After two members of the collecting site had restarted, no restarted device got the binding allocation.

## Cause

An outcome held all stages, and an iteration's details were only in the signers' memory.

## Fix

A member fetches those details from another, and checks them against the conclusion's hash. If none has them, the latest round runs again at once, and the binding round's outcome is signed without the iterated stages.
Only members that lack the details sign such an outcome.

## Test

`crates/nexmoor-testbed/tests/simulation/resilience/collecting/binding_answers.rs`: `restarted_signers_fetch_the_values_of_an_iteration` and the first version of the test below. Both failed without the fix. The script passes on running agents.

| commit | test of a whole site | change |
| --- | --- | --- |
| 3234a58 | All members restart. One has its allocation within 30 s, and the mesh settles. | |
| 4dfae92 | `an_iteration_outlives_the_restart_of_its_whole_site` also requires the heads, which are now [stored](binding_iteration_lost.md). A second test wipes the members' disks, with the former assertions. | Stricter. |
| 7c53af2 | `the_stages_before_an_iteration_outlive_the_death_of_its_whole_site` replaces that second test: on another mesh, the members stay down, and a device outside the committees restarts. | Looser: no disk is wiped, and only that device must settle. |
| 1346045 | A fresh round and 120 s precede the restart. | Looser: the dead members are replaced before the 30 s begin. |
| now | Every live device must settle. The two dropped forms are expected failures. | A second model found both loosenings. |

## Still open

The binding allocation misses the 30 s if the whole site has just been lost. The second model measured these times in simulation. The delay was not traced, and no fix was tried.

| fault | time | test |
| --- | --- | --- |
| The members die as the device restarts. | 32.6 s on seed 1; 28.5 to 34.8 s on seeds 1 to 8, of which 6 are late | `a_device_that_restarts_as_its_whole_site_dies_gets_its_binding_answers` |
| All members lose their disks. | 30 to 45 s | `an_iteration_outlives_the_disks_of_its_whole_site` |

## Cost

After a whole site has died or lost its disks, a restarted device gets the binding allocation, but the iteration's values only from the next round. Its binding answer for that stage is `no_round`.

**Since then,** the leader of each other storing site now keeps a copy of the iteration's values ([jacobi-round](../../decisions/jacobi-round.md)).
