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

## One shared channel

A mesh with masts sent 6 MB of frames for 1.3 MB of messages, with as many probes as data frames. A link whose frames timed out suspended its data and probed, and the probes collided too.
Smaller frames were worse. A pause of the whole device, a longer backoff, slower probes and shorter lifetimes of messages each failed to recover it.
Keeping the data flowing for 8 s of congestion did. It gained nothing under MAC retries, so it applies only without them.

## Wrong guesses

- **That the budget needs no bound on its gap.** Without one, an overload of requests delayed rounds after its end.
- **That the links limit the storm.** Neither a wider window during congestion nor slower probes changed it clearly.
- **That fewer probes into a partition shorten its recovery.** Along a canal, one repeated probe made 492 devices answer as the partition healed. Probing only 16 unreachable devices, and the others once they were reachable, doubled those bytes, since every root member then probed them in groups of 64.
- **That delivery reports can yield to congestion.** Holding them back while a device knows of congestion left their bytes unchanged.

## Open

| single seeds on Wi-SUN | before | now |
| --- | --- | --- |
| storm, 4,000 devices, worst cycle | 82 s | 62 s |
| blackout, 4,000 | 124 s | 57 s |
| partition of a canal, 1,000 | never | 238 s |

Along the canal, the replies to probes delay the binding round. Then 8 MB of delivery reports jam the links that the second round needs, and the timeouts grow with that congestion.

A brownout of 1,000 devices takes 80 to 116 s. A round without a quorum of devices is proposed just as they return, and a full poll of every region follows.
Root members then probe hundreds of candidates, and routes stay up to 98 hops long after the healing.

`nexmoor search --metastable --max-nodes 150` fails 3 of the 30 seeds from 7100 on, and seeds 7014, 7016 and 7026. None broke a safety rule, and none is traced.
After `overload` at 1,000 devices on Wi-SUN, the first quiet cycle is [late on two of three seeds](../bugs/rounds/repeated_records_outlast_overload.md), and the second is on time.

Two masts with 24 hidden terminals and a window of 5 s take 26 s on average, and over 30 s in 4 of 20 cycles. Seven other settings of the backoff and the window were slower, and a shorter limit of the backoff stopped the rounds.
