# A device that was removed and added again between two updates lost its suspension

Found by a model tester on running agents (`readded_device_loses_suspension`). One plan removed the suspended V3 and was never submitted. The next listed V3 again, with new keys, and V3 got water.

**Cause.** A log migration carries a suspension over by the device's key. The planner forgot a key as soon as one plan lacked its name.

**Fix.** A manifest keeps the names and keys of the devices that the last 16 plans have retired, and a new device of such a name counts as a replacement.
The agent also compares each submission with its suspension list. It asks for consent where a suspension would still end: after more plans than that, if a new name takes a suspended device's address, or if the mean of an ignored input is removed.

**Tests.** `a_device_that_one_plan_removes_and_the_next_adds_stays_suspended`, `a_suspended_device_is_renamed_only_with_consent`, `a_suspension_follows_a_name_through_plans_that_never_ran_or_its_end_is_a_loss` and `an_ignored_input_ends_with_the_mean_of_its_field`.

**Cost.** About 16 bytes of manifest for each retired device, for 16 plans.
