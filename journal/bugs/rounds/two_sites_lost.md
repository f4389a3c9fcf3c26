# The loss of two sites of the only region stopped the mesh

A model tester found it on 60 agents, where one farm or two devices sufficed. A batch needs a second site, so the region was carried and every device was absent. A round without a quorum of present devices repaired nothing,
and under a period of 40 s no round was decided at all.

## Fix

The council's quorum already excludes a second side, so a round now repairs without a quorum of devices. In that case it leaves the sites of a region alone while two of them can sign and no other is partly dead ([why](../../decisions/endurance.md)), so that a partition does not pull them away from their devices.
If a roll call has had no quorum for three quarters of a round timeout, the root [probes](dead_devices_elected.md) the site members of the unheard regions. Once it has certified that they are impaired in that way, it carries them at once, and that round replaces the members.

If no site can sign, the one with the most live members is repaired, and fetches the table from any member. The others stay, so that a returning holder is still asked. Without a live member nothing changes.

## Test

`resilience::committees::repair::the_only_region_survives_the_loss_of_two_or_of_three_sites` failed without the fix. The tester's script passes with and without its trigger.

## Cost

One partial round before the binding one. Letting one site's quorum store the table was not tried, since it would weaken T3.

## The repair waited for the next cycle

The script waits 120 s, and failed in 2 of 5 runs on 9a64926. We first took that for a new, lasting stall, but the runs that passed had settled just before the limit. A trace of one simulated run of 96 s, at a period of 40 s, showed these waits:

| wait | cause | fix |
| --- | --- | --- |
| 35 s, and up to a period | Only a summary tells the root of a demand, and no second site could certify one. | Site members report that their sites cannot store a batch. The root probes them, and starts a roll call if that would replace a member. |
| 10 s, twice | The probes began only after three quarters of a round timeout. | They begin with that report. |
| 18 s | Members, candidates and witnesses were probed one timeout after another, with a backoff. | An unreachable device goes to the witnesses at once, and the first three probes do not back off. |
| a round | The roll call gave up just before the probes ended, so its round replaced nobody. | The probes now end earlier. |
| 14 s | The second proposer opened a view on the first's endorsement at once, which split the council. | An endorsement counts as progress, and its author gets a phase timeout for its first view. A later proposer carries a disabled region that much later. |

A report only starts probes. An eviction still takes three unanswered probes of four root members, so a corrupt member or leader chooses no successor.

`resilience::collecting::lost_sites` has both periods. Seconds until every connected device had settled, in 20 simulated runs each:

| period | before | after |
| --- | --- | --- |
| 300 s | over 200 in every run | median 27.7, at most 30.7 |
| 40 s | median 73.6, at most 97.8 | median 28.5, at most 36.0 |

The 60 agents of the script, whose timeouts are longer, settled in 41 s twice, and in 39 s with the default period.

**Open.** That still misses 30 s. In the simulation, finding the farm's five failed links takes 6 s, the probes 9 s, and the two rounds 8 s.
`known_issue_the_loss_of_two_sites_misses_the_deadline_at_some_times_of_the_cycle` tries 20 times of the cycle, of which 5 took 30.1 to 34.7 s.

**Cost.** A member is evicted after about 8 s of silence instead of 12. The latest answers are partial between the two rounds.

**Failed attempt.** The first version reported from both sides of a partition, to both roots. When it healed, 400 replies to probes congested a mesh of 30 with collisions, and 40 of 60 seeds missed that cycle, against 34 without the reports and the earlier probes.
Now only a side with a quorum reports, and a witness stops probing a device that becomes reachable: 17 of 60 miss it.
