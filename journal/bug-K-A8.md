# A cycle that no holder keeps never reaches the ledger

Open. The manual admitted it: the sites keep a round in memory for 90 minutes, so it is lost if all holders of a region restart first, if no recorder saw its manifest, or if none runs for that long.
The ledger then says `not_recorded`, and `export` and `verify` exit with 3, so no bill is wrong in silence.

Six other causes of lost cycles are fixed, beginning with [the jump of the clocks](bug-clock_jump_no_round.md) and [the moved sites](bug-record_loses_moved_sites.md).

No bounded store can outlast every absence of the recorder, and no round may depend on one. The restart can be fixed: each holder would write its parts and each former manifest to a
second store beside the state's two slots, about 10 kB in each cycle by estimate. Putting them into the state would rewrite up to 2 MiB before every vote. There was no time to build and test that store.

`crates/nexmoor-ledger/tests/ledger/holders.rs`: `known_issue_a_cycle_is_lost_if_all_its_holders_restart_before_it_is_recorded` shows it.
