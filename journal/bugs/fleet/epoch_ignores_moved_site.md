# An epoch lost an input that a moved site held

Found by a model tester on running agents. A site had moved, since its planned members were suspended. The council and the other two sites then lost their disks. The new epoch settled on a superseded input, although the moved site's five intact disks held the acknowledged one.

## Cause

There were two.

- A recovery refutes an input that too many disks lack, so that a corrupt device cannot forge one. It counted every disk with a table, also those of former members, and emptied disks, which can fetch an old table from the former members before the switch.
- Only council members named the sites. If their disks were empty at the switch, the epoch asked only the planned members.

## Fix

Each device stores the present site members of its region, and names them in a recovery. A report says whether its device had left its site. The tables of such a device, and of an emptied disk, supply inputs but refute none.

## Test

`outdated_tables_do_not_refute_the_input_that_a_moved_site_holds` and `an_epoch_asks_a_moved_site_that_no_council_member_names` in `crates/nexmoor-testbed/tests/simulation/fleet/epochs.rs`, and `former_members_and_emptied_disks_refute_no_input` in `succession/tests.rs`. With the naming alone, both simulations failed.

## Wrong guess

The finding named only the second cause, and fixing that changed nothing on running agents. The sizes of the state files showed that the moved site did hold the tables, which left the selection. A first test moved all three sites, and passed without any fix.

## Cost

About 10 bytes of stored state for each site member of the region. A recovery also waits for the present site members, unless they are declared lost. Fewer disks can refute a forged input. A former member that was off when its site moved still counts as a member.
