# The first plan after an upgrade dropped the deferred pumping of shared wells

A model tester interrupted an iteration of a mesh that ran f040e541, upgraded it, and started an epoch that retired six devices (`upgrade_drops_deferred_pumping.py`). The balances were right. The heads settled at over 1,100 times their `error_bound` from the exact ones.

**Cause.** Under numerics version 2, the key of an appended row's deferred term is a hash of its device's name and its position. The migration translated those hashes by the rows of the new manifest. A term was dropped if its device was retired or no longer had that position, and could reach another well.

**Fix.** The stage reads the well's row from the earlier device's own elements. Its copy rows' values have the keys of the wells' rows, and the terms are in the same order. So the translation needs neither manifest.

**Tests.** `fleet::state::unfinished_rounds::the_first_plan_after_an_upgrade_keeps_the_deferred_pumping_of_rows_that_it_moves`, and a unit test in `linear/storage.rs` for wells without a share.
