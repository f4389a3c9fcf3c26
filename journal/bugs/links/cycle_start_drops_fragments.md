# A long item was dropped while it arrived

Found by running `an_epoch_recovers_each_regions_table_after_the_loss_of_every_council_disk` on other seeds, since it had once failed on an intermediate commit. It failed on 10 of 150.
In the traced run, all 32 fragments of the prepare request reached the seven distant council members, and none of them voted until its repetition 7 s later.

## Cause

Once in each cycle, a device dropped all incomplete items, to free those that had lost a fragment. That included one whose fragments were arriving at that moment, and all devices do it at about the same time. Any fragmented item could be hit.

## Fix

Only an item that has had no fragment since the previous such time is dropped.

## Test

`only_an_item_that_is_idle_between_two_expiries_is_dropped`. The simulation above also failed on its own seed once reports were two bytes longer, and passes with the fix.

## Cost

An incomplete item stays in memory for one more cycle, within the same limit of 256,000 bytes.
