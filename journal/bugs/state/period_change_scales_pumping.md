# After a change of `period`, an aquifer withdrew a multiple of the allocated water

Found by a model tester on running agents (`period_change_scales_pumping`, also with `--stated` and `--shorter`). From 10 s to 30 s, each cycle before the new period lowered the heads by 0.134 m instead of 0.045 m, under an `error_bound` of 5e-7. With a stated `period_s`, every later cycle was wrong. The extended cycle of a new `schedule_offset` had the same fault.

**Cause.** The pumping was converted to a flow by the cycle's length, and the storage term kept a step of one `period_s`.

**Fix.** Every step, skipped or not, has its cycle's length. The planned system is that of a regular cycle. A cycle of another length gets a direct solver of its own, whose gains are the planned ones times twice the ratio of the lengths. A deferred term is stored as a volume.

**Test.** `each_step_has_the_length_of_its_cycle_across_a_change_of_the_schedule`: a longer period, a shorter one, a new offset, and a blackout across the change.

**Cost.** Such a cycle neither speculates nor iterates, and its members factor a second matrix.
