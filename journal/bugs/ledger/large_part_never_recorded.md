# The recorder could not fetch the rounds of a large aquifer

Found by a model tester, on 40 real agents with a transient aquifer of 17,600 rows and no fault. The ledger had 4 of 30 cycles, and `export` and `verify` exited with 3.

**Cause.** A download failed above 256 chunks, which is 230 kB, and the region's archived part had 279 kB. [The larger tables](../planner/large_model_refused.md) had raised the limit of an item, and this limit was a number of its own.

**Fix.** It now follows from the limit of an item, with as much again for the certificates. A corrupt holder can therefore make a recorder's agent hold 700 kB for a download, instead of 230 kB.

**Test.** `a_part_may_exceed_the_largest_table`, which compares only the limits. The tester's scenario ran again on real agents.
