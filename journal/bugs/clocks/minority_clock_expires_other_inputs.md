# Four wrong clocks expired the inputs of twelve other devices

**Found by** a model tester, on running agents. With `max_input_age = "1h"`, four of 16 devices around the first proposer ran two hours ahead, and a round settled with 4 contributors.

**Cause.** Only the site's and the root's signers checked a summary's time. They are adjacent, so they shared the error.

**Fix.** Each council member checks every summary's time against its own mesh time, and refuses explicitly. The [mesh time](minority_clock_ahead_stops_rounds.md) of the four is then corrected, and the round is built again.

**Wrong guess.** We expected the corrected mesh time to suffice. The script still failed with it alone, since a round takes less time than the correction.

**Test.** `wrong_clocks_at_the_leaders_expire_no_input`, which withholds the polls for 15 s.

**Cost.** Such a round waits for the correction.
