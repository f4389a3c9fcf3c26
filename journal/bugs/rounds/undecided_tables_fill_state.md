# The tables of an undecided round filled the stored state

**Found by** a model tester, on running agents. While a round stayed undecided, its tables accumulated until the stored state reached its limit of 1 MiB, and rounds stopped.

**Cause.** A member keeps each table that it has signed until the round is decided. It limited their number for each leader and region, but not their bytes, and a member with a full state can store no vote.

**Fix.** Beyond 768 KiB of tables, a member stores only one for each region and round. A leader that is refused repeats a stored table, as at [its limit of tables](crash_loop_table_limit.md), and the decision frees the rest.

**Test.** `the_tables_of_an_undecided_round_leave_room_for_its_votes`. On 48 running agents with 256 fields, six council members were off for 21 cycles, and the regions' leaders failed in turn.
Before the fix, five agents could no longer write their state, although the rounds of that run resumed with the council. With the fix, the largest state had 790 kB, no write failed, and the rounds resumed.

**Wrong guess.** A simulated outage of 60 cycles without failed leaders reached only 733 kB, so it shows nothing.

**Cost.** At the limit, newer records wait for the round after the undecided one.
