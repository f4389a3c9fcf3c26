# What else used the radio during the binding round?

The figures are from the [account](round-account.md) of `valley` on Wi-SUN.

## The flood of a configuration

The first binding round excludes the corrupt devices, and so replaces members. Its decision was flooded as soon as the sites began to release the outcomes. At 4,000 devices that was 18 MB of messages beside 4.6 MB of outcomes.
The first cycle took 109 s, and the later ones 85 s. Its proposal was only 3 s later than theirs.

The flood already had the lowest priority, but a priority orders only one device's queue, and does not prevent collisions.

| option | result |
| --- | --- |
| Hold the flood at each relay until that has its outcome | It would follow the outcomes by one hop, and still collide with them. Not built. |
| Flood on a spanning tree | It needs a second mechanism for the devices behind a failed tree link. Not built. |
| **Start the flood one crossing time after the originator's own outcome** | At 1,000 devices, no such message remains in the binding round unless that takes over a round timeout. |

Only a binding round's configuration waits, since the next round is minutes away. That of a recovery may be what the binding round needs.
The gain in seconds was not measured by itself, since the configuration became a difference of 180 B at the same time.

## A corrupt leaf

A device whose only neighbor accuses it is absent in every round. Its link passes a record now and then, since that may prove its fault. The leader took such a late reading for a straggler, unless it knew the device to be unreachable, and it rarely did.

In seed 2 of 1,000 devices, every cycle thus had a second round, and the busiest device sent 214 and 207 kB. Those records now start no round, and it sent 132 and 111 kB. Other changes of that time left seed 1 at about 100 kB.

## Delivery reports of a carried region

Each device of a carried region is absent, and so reports that it has offered its allocation. In seed 1 of 4,000 devices, 500 such reports and their acknowledgments were 3.6 MB, and they left just as the second round began, which those devices need.
That round took 50 s from its proposal to the last device. A device now holds its reports until its input is acknowledged, or for a round timeout after the window, and the round took 21 s.
That is one run each, on builds that also differ in the root's waits. The reports still cost their bytes: the busiest device sent 790 kB in that cycle.
