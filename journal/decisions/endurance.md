# Thousands of cycles with lasting faults

**Problem.** The fault search runs four cycles, and the soak's faults all heal. So neither met [dead successors](../bugs/rounds/dead_devices_elected.md) or [the growing chain](../bugs/rounds/council_chain_growth.md).

`tests/endurance` runs 48 devices for 2,000 cycles of 300 s. Devices die for good, farms stay off for up to two days, disks fill or are wiped, clocks step, and the operator suspends, replaces and rotates.
An event is drawn only if it leaves a quorum of the devices and of the council, a root and a site member of each region. The test asserts one result for a round, one binding round for a cycle, that a device never goes back,
that each total lies between the acknowledged and the submitted inputs, a state below 40 kB, and a binding answer at every connected device from the second cycle after an event. Two runs of 150 cycles, 47 s of CPU, are in CI.

## Results

Of seeds 1 to 8, five passed all 2,000 cycles (1, 4, 6, 7 and 8), on builds before the last fix below. Seeds 2, 3 and 5 each stopped at a quiet cycle without a binding round. Seed 4 had 375 events, and its largest state 11,444 bytes. No run broke a safety rule.

| finding | state |
| --- | --- |
| A member with a full disk answered probes, so it was never replaced (seeds 2, 3 and 7). | Seen before disk faults were handled. |
| After `plan --replace`, a device whose up-to-date neighbors are all new knows none of their keys, and never gets the manifest. | Open. The test hands it the manifest, as the operator must. |
| A device with a full disk cannot store a new manifest, and then relays nothing. | The test counts it as off. |
| Seed 2, cycle 118: the first proposer and collecting leader was cut off with one neighbor, and no later round had a quorum. The stand-in with the evidence lost its turn just before it would have carried the region. | Fixed: a site that cannot sign and has live members now counts as impaired, so its region is carried at once and repaired without a quorum. That seed then passed the cycle; there is no scripted test. |
| Seed 2, cycle 163, with 13 of 48 devices dead. Seed 3, cycle 1,172, and seed 5, cycles 415 and 864, before that fix. | Open, not traced. No connected device had a binding answer. |

After [the fix for returning members](../bugs/rounds/full_disks_return_to_council.md), seeds 2, 3, 5 and the 20 new seeds 9 to 28 each passed all 2,000 cycles.
The failures in the last row were never traced, so it is unknown which change ended them, or whether the random streams only shifted.

On bbc035d with the four commits up to 6068601, the new seeds 101 to 106 each passed all 2,000 cycles. The time did not suffice for 20.

On 273bcce, the 20 new seeds 201 to 220 each passed all 2,000 cycles.
