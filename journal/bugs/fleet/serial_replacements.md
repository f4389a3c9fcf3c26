# One plan for each replaced device started a second log

**Found by.** A model tester, on agent processes of 4e73ac9.

**Symptom.** After three plans that each replaced one of four devices, the new devices bound the current cycle again, without the remaining device's input or the quota.

**Cause.** The planner filled vacancies among the endorsers with devices of earlier plans that had never run. Their first-start tokens truly showed that they had never voted, and that passed for proof that nobody had. Replacing all devices in one plan had the same effect.

**Fix.** A manifest carries the founders: what remains of the first manifest's council, with its original quorum. Only their reports show that no round was ever decided. Once a quorum of them is retired, that is never shown: the succession is a recovery, which waits for every member and counts the cycles so far as used. Whether most reports name a retired council is now judged by those that know a decision.

**Rejected.** Filling no vacancy. The endorsers would shrink to one device, which could then forge a checkpoint.

**Test.** `devices_that_are_replaced_by_one_plan_each_do_not_start_a_second_log` and `a_fleet_that_is_replaced_as_a_whole_binds_no_cycle_again`.

**Cost.** A few bytes in the manifest. A mesh that has never run, and whose later plans have dropped two thirds of its first council, starts only with all committee members, and has no binding round in its first cycle. Plan into a new directory instead. For a manifest of 0.3.0, its endorsers stand for the founders.
