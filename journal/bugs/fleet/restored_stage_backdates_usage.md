# An earlier plan's date erased the usage that a later plan stated

Found by a model tester on running agents (`restored_stage_backdates_usage`). A plan brought allotments back with a `used_m3` of 8,500 of 9,000, and the balance settled as 9,000. An earlier plan had had allotments before the last
reset, and the mesh had either lifted them or never run that plan. No release had this bug.

**Cause.** A plan continues the history of a stage that an ancestor had, in case the mesh still holds its state. That history included `first_time_s`. A mesh without the state took the new `used_m3` with the old date, and applied
the reset between the two.

**Fix.** Every plan writes its own time, since the initial values are its own. A mesh that holds the state does not read it.

**Test.** `the_initial_values_have_the_time_of_the_latest_plan` fails without the fix.

**Cost.** The chunk with that setting differs in each plan, which is about 0.5 kB more to spread for each stage with state.
