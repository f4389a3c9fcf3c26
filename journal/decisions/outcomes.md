# The way down: small parts, sent ahead of the decision

## Problem

In the [account of one round](late-cycles.md), the way from the root's last result to the last device took 18 of 61 s on `hopping`: 9.3 s to the collecting site, 1 s to sign, and 7.5 s to the devices.
Each device got two items, a certificate with the digests of all parts and then its part. A part spent 6 bytes on each device's tag, and the header repeated the list of excluded devices in every round.
With regions of 500 devices, all of that leaves through one site's radio.

## Method

A temporary patch logged each item where it was sent and where it arrived, and read a few constants from the environment. All figures are `valley` with `--wisun`.
The rest of the round changed throughout, so only the rows of one table can be compared. Two runs of one setting differ by about 1 s, and by several in a first cycle.

## Bytes

One item for each part, with a Merkle proof, came first, and I did not time that step alone. I then truncated the tags, which is unsound and bounds the gain. Seconds from the site's first send to the last device, at 1,000 devices in four regions; two warm cycles of seeds 1 and 2:

| tag | part | items | bytes of an item | last device |
| --- | --- | --- | --- | --- |
| 6 bytes | about 45 devices | 24 | 780 | 11.8, 12.1, 10.8, 13.1 |
| 2 bytes | about 55 | 18 | 670 | 8.6, 7.6, 10.2, 9.1 |
| 1 byte | about 55 | 18 | 610 | 6.7, 6.3, 6.9, 8.2 |
| 1 byte | about 13 | 75 | 490 | 13.7, 16.6, 18.3, 21.2 |
| 1 byte | about 85 (seed 1) and 120 (seed 2) | 12 and 8 | 720 and 830 | 6.2, 6.8, 12.5, 20.4 |

I had expected small parts to win, since a short frame crosses a hop sooner. They lose, because the links next to the site carry the header and the certificate once for each part. Parts beyond one shard gained nothing, and lost badly on one seed.

### How short a tag can be

| option | why not |
| --- | --- |
| A hash of 32 bits for every device | A relay that keeps a year of outcomes could confirm a new boot with a replay up to once in 2,500 restarts, which breaks D5. |
| Only the low bits of the sequence | It is exact for an honest boot. But the firmware modes `false_input` and `two_records` sign another input under the same version, and the simulator repairs them without a restart. The device would then settle on its own input while the table counts another. |
| A hash of 16 bits alone | Two of a device's records would collide in about every tenth round of 4,000 devices, and that device would have to fetch. |
| Send the 6-byte tags early, after the summary | It keeps every rule and also helps a boot round, but adds a third multicast to each device while the slower regions still send their batches. Not built. |
| **2 bits of the sequence and 10 of the hash, and 48 bits for a new boot** | Chosen. |

The device decides whether a short tag suffices, so the leader's choice of who gets a long one affects only speed, and signers need no earlier table to check it.
My first rule forgot devices that return after a manifest switch: they have a confirmed boot and hold no entry, and fetched after a timeout. Devices that were silent in the previous round now get a long tag too.

The membership travels as a symmetric difference, and the signatures cover the restored header, so only the leader needs the base. The lists took 45 bytes at 1,000 devices. I did not time this change alone.

## Trips

Once the summaries carry every result, the council's vote is the only thing between the endorsement and the outcome.

| option | verdict |
| --- | --- |
| The site waits for the decision, then signs and sends. | The baseline. |
| The site certifies a conditional outcome that names the proposal, and the decision is flooded to the devices. | The round model gains 3 s. But a device would acknowledge an input while no site has stored the decision, every device would verify two certificates, and a ballot would need a new digest. The model's flood takes 4.5 s on a tree that no relay breaks, and 15.8 s on all links. |
| **The parts travel unsigned, and only the signatures wait.** | Chosen. A certificate means what it meant before. The parts leave one signing earlier than in the previous option, and the signatures about 0.4 s later. |

Seconds from the endorsement to the last device, at 4,000 devices, in binding rounds whose guess hit. The decision's time is in parentheses:

| variant | seed 1 | seed 2 | from the decision, mean |
| --- | --- | --- | --- |
| as built | 12.4 (7.0), 14.8 (8.3) | 11.0 (3.7), 12.3 (5.4) | 6.5 |
| parts wait for the decision | 17.5 (9.1), 16.2 (8.1) | 14.1 (4.8), 14.9 (5.6) | 8.8 |
| no relay through the collecting leaders | 18.4 (12.8), 14.0 (8.3) | 12.6 (3.5), 12.2 (3.5) | 7.3 |
| unsigned parts at a lower priority | 11.6 (5.3) | 12.8 (5.8), 17.4 (4.5) | 8.7 |

So the early parts gain about 2.3 s, and do not slow the council. The relay gains 0.8 s, which is within the noise. It stays because the site has no proven path to any device, and because the route to a shard's devices, a byte for each, stays off the links next to the site.

The slowest devices are 40 to 50 hops from the proposer by way of the site and the relay, against a radius of 43 and 53 hops. One small flood takes 7.2 s on seed 2. The 6.5 s after the decision are therefore at the limit of this radio, and only a faster vote or a shorter mesh can gain more.

### The request and the signers

Once the council needed only 4 s, the decision was the critical item, and it crossed the parts of the nearer regions on its way. It shared its frames with the signed request for the release, which doubled them, and which a leader that has the endorsement does not need.
In first cycles, a corrupt member also made the proposer and the leader disagree on the first signers, so one of them had to fetch the table, which cost 4 s.

The request now follows after half a crossing time. The proposal goes to all five members, and whichever hold the table vote. I timed the two changes together, and other changes landed in between. Seconds from the endorsement to the last device:

| seed | before: first cycle, second | after | after, with the unsigned parts at a lower priority |
| --- | --- | --- | --- |
| 2 | 19.5, 13.4 | 21.2, 11.2 | 17.3, 14.0 |
| 3 | 13.9, 11.9 | 12.1, 11.1 | 12.1, 12.6 |

## Repairs

Short tags left one gap. A boot that had missed its first outcome got a short tag in the next round, could not use it, and waited 55 s for the repetition of its record: the slowest device of seed 1. It now fetches its entry when a short tag matches one of its records.

A device that missed its part waited a local timeout, and then had the site certify its whole entry. Its neighbors hold the same certified part, so it now asks one of them first, and passes the part on.

That exposed a dependency. A member that returned from a partition had learned of a missed decision only because it fetched its own outcome from its own site. Once a neighbor supplied the outcome, the member stayed behind until the next round. A member now fetches the decision of any outcome that it holds.

A leader ignores a first fetch while its release is on the way. Devices now fetch as soon as they cannot read their tags, so those fetches were always ignored, and each device waited for its own repetition. Repaired devices then returned in three rounds, which made `per_device_jacobi::tolerates_huge_versions` exceed its traffic limit on 2 of 4 random streams. A fetch of an entry is now always answered, and the test passes on 16 of 16.

A repeated record used to count as a fetch of the binding outcome too. After a carried region, hundreds of devices repeated their records, and the site certified the binding round for them cell by cell while the next round ran. A repeated record now asks only for the latest outcome.

## Phases

The proposer passed over a site that failed links had put 12 hops farther away than another. With shards, the summarizing site is that far away by design, so the phases of distant regions went to the site beside the root, which had to fetch the table first. That region's aggregate came 3 s after the others.

With `groundwater.value_bytes = 7`, which makes the solve take one phase, 4,000 devices settle in 42.5 and 33.1 s (seed 2, first and second cycle) and in 32.2 and 28.6 s (seed 3). The phase ends 6 to 10 s after the endorsement, and the last device follows 9 to 15 s later, since the parts cannot leave before the result.
