# The loss of two sites of the only region stopped the mesh

A model tester found it on 60 agents, where one farm or two devices sufficed. A batch needs a second site, so the region was carried and every device was absent. A round without a quorum of present devices repaired nothing,
and under a period of 40 s no round was decided at all.

## Fix

The council's quorum already excludes a second side, so a round now repairs without a quorum of devices. In that case it leaves the sites of a region alone while two of them can sign and no other is partly dead ([why](endurance.md)), so that a partition does not pull them away from their devices.
If a roll call has had no quorum for three quarters of a round timeout, the root [probes](bug-dead_devices_elected.md) the site members of the unheard regions. Once it has certified that they are impaired in that way, it carries them at once, and that round replaces the members.

If no site can sign, the one with the most live members is repaired, and fetches the table from any member. The others stay, so that a returning holder is still asked. Without a live member nothing changes.

## Test

`resilience::committees::repair::the_only_region_survives_the_loss_of_two_or_of_three_sites` failed without the fix. The tester's script passes with and without its trigger.

## Cost

One partial round before the binding one. A loss between two roll calls is noticed only at the next. Letting one site's quorum store the table was not tried, since it would weaken T3.

## Open: the repair takes about two minutes

The script waits 120 s, and failed in 2 of 5 runs on 9a64926, 1 of 4 on 5ca621d and 0 of 5 on c43ac2c. We first took that for a new, lasting stall. But runs that passed settled just before that limit, on the earliest build too.
In 80 simulated runs of that mesh, the next round always came, after up to 138 s. The wait is not traced. `known_issue_the_loss_of_a_farm_with_two_sites_delays_the_next_round` shows it.
