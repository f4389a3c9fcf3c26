# A site leader was missing after a switch

Found by running `retiring_a_dead_device_lets_a_mesh_without_replicas_settle` on other seeds, since it had once failed on an intermediate commit. It failed on 24 of 150.
The first round after the switch listed the site's leader as `missing`, and the mesh settled only in the next cycle: after 38 to 50 s in place of 22 s.

## Cause

A switch builds a new agent and hands it the running one's boot id. The new agent had already run one pass, and had signed a record under the boot id that it had drawn. A leader sends its record to itself, so that one survived.
It lists the real boot as its ancestor, so the leader's pool refused every later record of its own device, and the table took the unused boot.

## Fix

The new agent runs its first pass only after it has inherited that state.

## Test

`the_first_round_after_a_switch_without_replicas_misses_no_device`, which failed on its first seed without the fix.

## Cost

None.
