# An epoch missed the table of a replaced site (K14)

Found by a model that read the journal, and reproduced in the simulator. A site had moved. The council and all planned site members then lost their disks. The epoch dropped an acknowledged input that the new members held.

## Cause

Only the council and the planned site members were asked, and empty disks name nobody.

## Fix

If the council has reported empty disks, the neighbors of the planned site members must report too. The first fix also required those members to be empty, and so missed a replacement if their disks were outdated. Each names the region's present site members.
Asking every device of the region would make any dead valve block the epoch. A replacement is still missed if those neighbors are all empty or outdated too.

## Cost

Such an epoch waits for those neighbors, unless they are declared lost.

## Test

`fleet::epochs::an_epoch_asks_a_moved_site_that_no_planned_member_names` and `an_epoch_asks_a_moved_site_whose_predecessors_have_outdated_disks`.
