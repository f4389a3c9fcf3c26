# Suspending an unreachable region lost the state of the whole mesh (K2)

Found by a model that read the manual, and reproduced in the simulator and on 96 real agents.

## Cause

Only a region's three sites held its table. If none answered, the documented remedy replaced that table by an empty one. A region without a state made the stage lost everywhere, the next binding round wrote that into every table,
and the returning holders dropped the former table.

## Fix

In a workflow with state, two site members of the next region keep a backup of each decided table. A region whose sites are all dead gets a new site, which fetches the table by its hash. Its devices are then merely absent, and may be suspended or not.
A table with state is never replaced. That also closes the lead that a region which is suspended while healthy loses its table in any later round that cannot read it.

## Cost

Two further copies of each decided table's difference cross to the next region, twice in a cycle, and each backup member stores one more region. A workflow without state, or with one region, sends nothing more.

If the backup is outdated too, a suspension no longer restarts the rounds, not even those of stages without state. The remedies are a returning holder, which keeps the state, or an epoch, which loses it.

## Test

`fleet::state::recovery::suspending_a_region_whose_sites_are_all_unreachable_keeps_the_state`.
