# One round for a recovery

## Problem

After a storm, 4,000 devices on Wi-SUN settled in 37 to 82 s, and 1,000 in 40 to 150 s. After a blackout, 4,000 took 124 s. All figures are single simulations.

## Traced causes

| cause | evidence | rule |
| --- | --- | --- |
| A second round for a few late devices waited for notices, and then for an airtime budget. | It was proposed 28 to 30 s after the first. On a canal, the predicted round exceeded the rest of the cycle, and none came. | Two priorities and one token bucket replace six levels. A notice expires after a round's time and two timeouts. |
| That round collected every region again. | 9 to 10 s went to regions that had not changed. | The proposal reuses their decided summaries. |
| A restarted device's record took 50 bytes in a shard's batch instead of 3. | It made the blackout's batches long. | Boots are packed in columns, at 9 to 20 bytes. |
| A stand-in for a storing leader polled its 500 devices directly. | 65 kB went into one relay, and the cycle took 150 s and 1.4 MB. | The stand-in asks the collecting sites for copies of their batches. |
| A shard behind a partition was withdrawn from its site, and polled directly after the healing. | 114 to 125 s with the stand-in's rule alone. | Only reachable devices are polled, and the shard returns to its site. |
| A repeated record left the shard, with its signature. | A city mesh of 2,000 devices forwarded nearly all records that way, and bound no later cycle. | It stays in the shard until an outcome shows that it is missing. |
| Requests to missing devices went to each directly. | A brownout leaves hundreds of them. | They pass through the collecting sites. |

The common cause is that each fallback left the shards, and so multiplied the bytes by 30 when the radio had the least room.

| 1,000 devices, the two cycles of a storm | seed 1 | seed 2 | seed 3 | seed 4 |
| --- | --- | --- | --- | --- |
| two priorities, reused summaries | 68, 70 s | 40, 53 s | 145, 68 s | 150, 87 s |
| and delegating stand-ins | 85, 69 s | 58, 64 s | 125, 59 s | 114, 88 s |
| and shards that keep their records | 81, 45 s | 47, 55 s | 41, 46 s | 44, 67 s |

The last row also has the [early batches](first-cycle.md), so its gain is not that of these rules alone.

## Fewer bytes and waits after an outage

With those rules, a brownout or a partition of 1,000 devices still took 90 to 230 s. The roofline is 25 to 30 s: the links return, one record goes up, one round runs, and its outcome comes down.
We traced each run with `--trace-file`, removed the largest wait or flow, and repeated that.

| cause | evidence | rule |
| --- | --- | --- |
| A restarted device held its reading for the scheduled round's outcome. | 35 s after the restart, 2.4 MB of second records needed another round. | The reading goes with the boot record. |
| Envelopes circled a dead area. | They took 50 to 175 hops and up to 100 s. Link tests and their reports made 41,000 hops. | A relay drops an envelope after 8 failed links, and a link test after 2. |
| A leader used up its batches of one round during the outage. | The returning devices waited for the next round. | The fourth batch waits for the proposer's request. |
| Each witness probed every device behind a partition. | The replies took 1.2 MB in 10 s as it healed. 14 witnesses of 24 devices congested a region. | Only 8 unreachable devices stay probed, and only the first signers are witnesses. |
| Delivery and health reports followed the first outcome at once. | They took 1.5 MB in 10 s. | They wait for three rounds' time. |
| Voters fetched the previous decision during the next round. | The first ballot took 13 s. | The proposer sends it as soon as another round is due. |
| A notice went to a proposer that had since lost its rank, or its confirmation was lost. | A held batch waited 41 s. | The notice is renewed and passed on. |
| The simulated operator repeated a quota that a partition had left pending. | Its successor needed a second round. | The operator corrects it with a higher revision, as the clients do. This changes the testbed, not the protocol. |

Seconds from the last fault to the last device, with 1,000 devices on Wi-SUN and the seeds from 1 on:

| build | brownout, first cycle | brownout, second cycle | canal | blackout |
| --- | --- | --- | --- | --- |
| before | 93, 154, 110 | 75, 7, 29 | 233, 124, 100 | 79, 59, 78 |
| the operator's correction, fewer probes, later reports | 104, 89, 64 | 67, 62, 38 | 95, 84, 73 | |
| and the reading with the boot record, the shared decision, the repeated notice | 70, 87, 47, 107 | 26, 40, 31, 13 | 59, 55, 46 | 53, 47, 55 |
| the same without the limit on detours | 120, 96, 65, 136 | 51, 21, 5, 43 | | |

The figures under [Open](#open) also include other changes of the links and the collection.

Five smaller rules remove bytes that the traces showed, but none changed the times by more than their noise: deltas that build on the previous batch's table, batches without the shard batches that a later one covers, fewer witnesses, the replacement of long learned paths, and fewer receipts in a burst.
The limit on detours and the delay of health reports broke three tests of small meshes, so they apply only to meshes with shards.

## A reused summary that the proposer had led

In seed 9501414 of the fault search, a round without a full poll got no endorsement for 40 s, until another proposer took over. Its signers fetched three reused summaries again and again.
They took a decided summary from its own leader for a late repetition, and dropped it. Here that leader was the proposer. They now store it from any source.

## One shared channel

A mesh with masts sent 6 MB of frames for 1.3 MB of messages, with as many probes as data frames. A link whose frames timed out suspended its data and probed, and the probes collided too.
Smaller frames were worse. A pause of the whole device, a longer backoff, slower probes and shorter lifetimes of messages each failed to recover it.
Keeping the data flowing for 8 s of congestion did. It gained nothing under MAC retries, so it applies only without them.

## Wrong guesses

- **That the budget needs no bound on its gap.** Without one, an overload of requests delayed rounds after its end.
- **That the links limit the storm.** Neither a wider window during congestion nor slower probes changed it clearly.
- **That fewer probes into a partition shorten its recovery.** Along a canal, one repeated probe made 492 devices answer as the partition healed. Probing only 16 unreachable devices, and the others once they were reachable, doubled those bytes, since every root member then probed them in groups of 64.
- **That only unresponsive devices need the limit of 8 probes.** On a long path, a witness's task ended before the third timeout, so it kept probing 360 devices. Their replies took 4 MB and 45 s. The limit now applies from the first timeout.
- **That a returning link announces a batch if any absent device is reachable.** One corrupt device then delayed a binding round by 14 s. The proposer now waits only if a sixth of a region may have returned.
- **That delivery reports can yield to congestion.** Holding them back while a device knows of congestion left their bytes unchanged.

## Open

Each figure is one simulation on Wi-SUN, in seconds. With an ideal radio, a storm of 4,000 devices takes 18 s (seed 1). The builds of the last column differ by a few commits.

| case | seeds | before the rules for outages | now |
| --- | --- | --- | --- |
| brownout, 1,000 devices, first cycle | 1 to 4 | 93, 154, 110, not run | 109, 49, 46, 81 |
| brownout, second cycle | 1 to 4 | 75, 7, 29, not run | 32, 5, 0, 1 |
| partition of a canal, 1,000 | 1 to 6 | 233, 124, 100, not run | 191, 46, 38, 39, 46, 62 |
| blackout, 1,000 | 1 to 3 | 79, 59, 78 | 38, 43, 43 |
| storm, 1,000, worst cycle | 1, 2 | 81, 65 | 40, 64 |
| blackout, 4,000 | 1 | 85 | 67 |
| storm, 4,000, worst cycle | 2 | 80 | 78 |

Most of these still miss 30 s. The traces show these causes:

- After a blackout, the records queue at the collecting and storing leaders, and the collection takes 26 to 36 s. Many shard batches hold only a few records.
- For about 20 s after an outage, outdated link reports make paths of 20 to 50 hops, and their withdrawals come in bursts.
- If a side of a partition replaces a site, the other side learns that configuration at about 1 s for each hop, with a challenge of every link. Along the canal this took 90 s and three rounds (seed 1).
- Most recoveries miss their guess and need a phase, which costs 8 s along a canal.
- One late device costs a further round, as when a lost record waits for its receipt to expire.

`nexmoor search --metastable --max-nodes 150` fails 3 of the 30 seeds from 7100 on, and seeds 7014, 7016 and 7026. None broke a safety rule, and none is traced.
After `overload` at 1,000 devices on Wi-SUN, the first quiet cycle is [late on two of three seeds](../bugs/rounds/repeated_records_outlast_overload.md), and the second is on time.

Two masts with 24 hidden terminals and a window of 5 s take 26 s on average, and over 30 s in 4 of 20 cycles. Seven other settings of the backoff and the window were slower, and a shorter limit of the backoff stopped the rounds.
