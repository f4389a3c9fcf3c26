# Sorting and adding a device in one plan mirrored the aquifer

Found by a model tester, on a strip with equal couplings and a river at one end: a head settled at 21.4 m for 1.4.

**Cause.** Once a row was added, no diagonal entry was compared, so the unchanged matrix passed as one that had been reordered with the devices.

**Fix.** Only the diagonal of a row that is coupled to an added one may differ. And if the matrix also fits the unchanged order, it proves nothing, and the plan is refused.

**Test.** `sorting_and_adding_a_device_in_one_plan_does_not_mirror_the_aquifer` in `tests/aquifer.rs`.

**Cost.** An ambiguous plan needs a wells.csv.
