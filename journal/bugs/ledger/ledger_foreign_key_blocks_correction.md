# A user's foreign key blocked the correction of a bill

Found by a model tester on running agents. A table of tariffs referenced `cycles`. A device that got its water late stayed unbilled, and `export` exited with 0. With `ON DELETE CASCADE`, the correction deleted the tariff instead.

**Cause.** A correction deletes and inserts the cycle's rows, and the bundled SQLite enforces foreign keys by default.

**Fix.** The writer turns that off. The rows return with the same keys in the same transaction. The tester's script passes in both variants.

**Test.** `a_foreign_key_of_the_user_neither_blocks_a_correction_nor_loses_its_row`, which failed before.

**Cost.** None.
