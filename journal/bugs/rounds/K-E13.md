# Open: some seeds of the fault search are late or never settle

Found by the [fault search](../../decisions/fault-search.md): 10 seeds in 2,766. Those seeds were not traced, and hold only for their commit.

**Wait or airtime?** Mostly waits, by the [traces of later seeds](../../decisions/fault-search.md#the-last-runs-before-040): a postponed failover, proposers that interrupt each other, and corrupt leaders. One of those seeds saturates the radio.

**Test.** `known_issue_some_seeds_settle_late_on_wisun`. Four seeds with corrupt firmware now pass, as `the_traced_seeds_with_corrupt_firmware_keep_every_promise`.
The last was 1300479, in which a crash makes a repaired device a cut vertex. It began to pass with the [readmission of such devices](../links/flooder_needed_by_council.md), among other changes; the cause was not isolated.
