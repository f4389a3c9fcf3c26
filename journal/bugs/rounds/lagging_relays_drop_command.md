# Lagging relays stopped the flood of a command

**Found** by the scorecard: `mixed` with 1,000 devices on Wi-SUN, seed 91910, lost cycle 5 although 84% of the devices were connected.

**Symptom.** The cycle was bound at 845 devices, on its own readings but with the quota of cycle 4. Its own quota had been submitted 106 s before the proposal. That command was not acknowledged yet, so no answer was wrong.

**Cause.** The mesh had been split for four cycles, and many devices had no outcome yet. Those that the trace shows at the flood's border held two commands for versions that had ended, and a device kept only the two lowest. They dropped the new command, and so did not relay it.
Some of them were the only relays between two parts of the mesh. The flood stopped at about 290 devices, and reached the proposer after 137 s, when the binding round's decision had freed the slots.

**Fix.** A device also keeps the highest version of a key. The two lowest still stay, so a version that never comes [blocks nothing](../../decisions/operator-commands.md). Such a version does occupy the third slot for good, and the flood can then stop as before.

**Cost.** One more stored command for each key, at a device that lags.

**Test.** `a_device_that_has_missed_several_decisions_keeps_the_latest_command`. No simulation shows the gain: the other seeds of this scenario did not lose their quota.

**Still open.** That seed still loses cycle 5, now without any binding round. [Another fix](new_boot_ignores_repeated_poll.md) changes its course from cycle 2 on, with or without this one. A third of the traffic is then records and a quarter shard batches, over paths of up to 60 hops,
and the only proposal leaves after 203 s. That is the [congestion under lasting faults](../../decisions/repair-traffic.md), and was not traced further. The simulation seeds 1 and 2 bind the cycle after 86 and 64 s.
