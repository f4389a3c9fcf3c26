# One neighbor with a full disk kept a device from getting any standby copy

A model tester filled the disk of one device (`one_neighbor_blocks_copy`). A neighbor with three other links then got its 200 after 3 s, with `is_replicated` false. Its disk was lost and the full device restarted, and the ledger billed 4.5 of 6 m³.

## Cause

The full device kept the copy in memory, and waited in silence for a write that never ended. The sender passes over a silent neighbor only after several timeouts, which take over 3 s on Wi-SUN. It began with the same neighbor in each cycle.

## Fix

A neighbor replies `Unable` once any copy has waited 1 s for its write, and the sender turns to the next at once. The core measures that wait itself, so the rule covers a hung disk too. My first attempt refused only a request that arrived after that wait. It passed on real processes, but under the simulated radio the first report's repetition came too late.
The neighbor keeps the copy in memory all the same, since a fleet's disks may fill together.

## Test

`a_report_gets_its_copy_although_any_one_neighbor_has_a_full_disk`.
