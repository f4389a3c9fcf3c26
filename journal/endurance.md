# Thousands of cycles with lasting faults

**Problem.** The fault search runs four cycles, and the soak's faults all heal. So neither met [dead successors](bug-dead_devices_elected.md) or [the growing chain](bug-council_chain_growth.md).

`tests/endurance` runs 48 devices for 2,000 cycles of 300 s. Devices die for good, farms stay off for up to two days, disks fill or are wiped, clocks step, and the operator suspends, replaces and rotates.
An event is drawn only if it leaves a quorum of the devices and of the council, a root and a site member of each region. The test asserts one result for a round, one binding round for a cycle, that a device never goes back,
that each total lies between the acknowledged and the submitted inputs, a state below 40 kB, and a binding answer at every connected device from the second cycle after an event. Two runs of 150 cycles, 47 s of CPU, are in CI.

## Results

Seeds 4, 6 and 8, which have one region, passed all 2,000 cycles. Seed 4 had 375 events, and its largest state 11,444 bytes. No run broke a safety rule.

| finding | state |
| --- | --- |
| A member with a full disk answered probes, so it was never replaced (seeds 2, 3 and 7). | Seen before disk faults were handled. |
| After `plan --replace`, a device whose up-to-date neighbors are all new knows none of their keys, and never gets the manifest. | Open. The test hands it the manifest, as the operator must. |
| A device with a full disk cannot store a new manifest, and then relays nothing. | The test counts it as off. |
| Seed 5, cycle 864: with 13 devices off and a collecting site that could not sign, eight live devices stayed unheard for two cycles, so no round had a quorum. | Not traced. Without a quorum, a region's sites stay while two can sign. |
