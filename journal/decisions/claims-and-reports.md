# Claims at the agent, and the replication of reports

## The problem

Each valve controller had to prevent a second delivery by itself, from round numbers and a checkpoint file. Model testers made the example skip billed cycles after two reboots, and deliver twice with another state directory.
The agent's receipts stated only what it had offered, and a recorder had to ask the device itself, which failed once that was suspended or retired. [The ledger's side](billing.md) has its own entry.

## When a disk may grant

A model explored three cycles with up to four restarts, each on the intact disk, an empty one or an image.

| rule | result |
| --- | --- |
| Store only the last claim | An image from an earlier cycle grants the current one again. In the simulator, so do an empty and a damaged disk if the check is removed. |
| Grant only in a boot that was confirmed by the binding round | Safe against every image, but any restart between the round and the claim skips the cycle, and restarts are common. |
| Such a boot marks the cycle as open on the disk | Chosen. It fails only for an image of the same cycle, which nobody can tell from a restart. |

The mark holds a round beside the cycle, so that no clock decides which rounds it covers. Writing it in every cycle would add a write to every device of every mesh. So only a disk with claims starts that write, and on any other the next write, usually that of a reading, carries it.

A grant is limited by the stage's `maximum` and `demand` for the latest stored input. The share is not recomputed, which would need the round's price and upstream values.
The first version read only `maximum`, so a newer demand of 0 still got the whole share. It also granted 0 wherever `maximum` was an upstream stage, which silently left a valve with streaming readings dry in every cycle.
A statistic of the fleet now keeps the round's value. Any other upstream stage may depend on the newer input, so that claim is refused with its remedy, and the cycle stays unclaimed.

Water without a claim was first dated by the clock alone. A cut-off device that had booted in 1970 then reported it for a cycle that no export covers. The open mark is now the earliest current cycle, and a date over a year back is refused.

A report is final. Progress reports would let a crashed valve's last one look complete, and `delivered` plus `unconfirmed` would no longer bound the water.

## What a report holds

| option | cost or flaw |
| --- | --- |
| A field in each record | It is on the binding round's path, where 6 more bytes for each device had cost about 9 s. Not built. |
| One total for each device | A restored disk lowers it, and later volumes then hide below the former maximum. |
| A total for each boot, with the last 90 minutes of entries | A replica needs only the latest report, but each has over 800 bytes. Not built. |
| A total for each boot, with the unacknowledged entries | Chosen. A claim with its delivery takes 134 bytes, of which 64 are the signature. |

An offer is reported only where the round would mislead: at an absent or accusing device that got the result, and at one that missed it. A report of every offer would cost a mesh without valves as much as one with them.

## Where the copies are

[Batches](report-batches.md) have since replaced this path in large meshes. The figures are from the former example `delivery_traffic`: `valley` with 1,000 devices, of which about 910 get a grant, on the ideal medium, seed 1, cycles 2 to 4.

| replicas | kB that a device sends in a cycle, with valves | median time to the recorder | fullest replica after four cycles |
| --- | --- | --- | --- |
| no reports | 15.5 to 16.0 | | |
| two members of the collecting site | 24.3 to 25.0 | 44 s | 218 kB |
| one of those, and one of a computing site | 27.4 to 28.1 | 82 s | 93 kB |

The second is chosen. A site's members are adjacent, so the first would lose both copies with one farm, often with the device itself. The guess that the long way to the computing site dominates was wrong: it adds only a third to the reports' traffic.

Reports nearly double the mean traffic, but in the idle part of the cycle. The time to settle stayed between 10.1 and 13.7 s in all three seeds, with and without them. On the hopping medium, one seed took 31 to 37 s without reports, and 33 to 46 s with them;
a run on an earlier build had 37 to 56 s and 33 to 38 s, so that difference is within the scatter. There the recorder got 3,632 deliveries within 204 s each. Two others never arrived. Both were from devices with corrupt firmware, whose neighbors relay nothing for them.
Meshes of 4,000 devices were not measured. Aggregating the signatures and the acknowledgments of a cell would be the next saving.

## How a recorder finds them

| option | flaw |
| --- | --- |
| Read one replica of each region | It may lack or withhold a report, and turning to another repeats the whole download. |
| Ask each device | It fails for exactly the devices that matter. |
| Read every replica's index of 8-byte hashes, and download each report once | Chosen. It adds 2.5 to 3.4 kB for each device and cycle. |

A recorder knows only the current replicas, so a former one hands its reports over. A device that is no replica by its own configuration refuses them, since two devices with different configurations would otherwise pass a report back and forth, and could both delete it.
The new replica may lack the manifest of a retired signer. It stores such a report unverified, within the sender's share of the space, and the recorder verifies it.

## Tests

`deliveries::` in the simulator, `claims::` on running agents, and `delivery::tests` in the core. Each of six mutations failed the test meant for it: no check of the disk's history, no open mark, no input limit, an acknowledgment before the write, no handover, and no pause for the binding round.
A test with random crashes, pauses, partitions and one device that loses its disks passed on 40 seeds of 15 cycles with 24 devices.
