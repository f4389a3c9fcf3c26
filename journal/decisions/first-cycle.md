# Why is the first cycle of 4,000 devices slow?

The causes below have since been traced and removed. [The way up](way-up.md#why-the-first-cycle-was-slow) has the result, and [stragglers](stragglers.md) the later ones.

Figures are for `valley` on Wi-SUN, in seconds from the end of the input window, from `nexmoor simulate --cycles 1 --trace-rounds`. The scenario and the simulation have the same seed.

## The problem

Warm cycles took 23 to 33 s, and the first took 30 to 118 s on ten seeds. In that cycle every input is new, and 2% of the devices have just turned corrupt.
The times fall into two groups. Six seeds needed one round and took 30 to 39 s. Four needed a second round and took 72 to 118 s.

## The traces

| seed | slowest device | what was late |
| --- | --- | --- |
| 5 | 118 s | The poll of collecting leader 998 arrived at 17 s. The round was proposed at 19 s with 73 absent devices. |
| 63 | 83 s | The poll of collecting leader 2942 arrived at 7 s, and its site first voted at 17 s. 69 devices were absent. |
| 61 | 76 s | The poll of collecting leader 3340 arrived at 5 s, and its records took up to 5 s over 3 or 4 hops. The region closed at 11 s, and 81 devices were absent. |
| 62 | 72 s | Some devices of a shard were about 20 hops from their leader 1795. It stopped waiting for them before their records arrived, from 9 s on. 12 were absent. |
| 4 | 39 s | The poll of collecting leader 1883 arrived at 4 s. The storing leader had to fetch two of its batches, and held the last at 20 s. |
| 1 | 32 s | A batch arrived at 10 s, and its fetch over 17 hops ended at 14 s. |

The rows for seeds 5, 63, 61, 62 and 4 take their arrival times from runs with longer waits, whose first seconds are the same.
None of these collecting leaders is corrupt. Each late poll was a repetition: the original of -20 s never arrived. Why it was lost is not traced.
Leaders 998, 2942 and 3340 also received a piece of the previous outcome between -3 and 6 s, so their paths were probably bad before the window.

## The causes, by seconds lost

| rank | cause | seeds | cost |
| --- | --- | --- | --- |
| 1 | A region closes without a slow shard. Its devices then need a second round, which is proposed 28 to 44 s after the first. | 5, 61, 63 | 31 to 73 s |
| 2 | A collecting leader stops waiting for devices that are only slow, with the same result. | 62 | about 40 s |
| 3 | One shard is slow, since its poll is lost or its radio is congested. The proposal then comes at 23 to 30 s, not at 15 s. | 4, 5, 7, 61, 63 | 8 to 15 s |
| 4 | Part of rank 3: without a poll, a leader packs against a predicted reference. If that is wrong, the storing leader fetches each batch again. | 1, 4, 5, 7, 61 | 4 to 9 s |

The way from the proposal to the last device takes a further 14 to 18 s. So the best first cycle, proposed at 14.4 s, still takes 30.2 s.

## The change

Until a mesh with collecting sites has bound a cycle, it waits longer (`log::awaits_late_sources`). A late shard gets half a round timeout. A late region gets the wait that applies once the deadline is missed.
Later cycles keep their waits, since there one bad farm must not make every device late. Meshes without collecting sites are unchanged.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 61 | 62 | 63 | mean |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| before | 31.7 | 30.2 | 32.6 | 39.3 | **118.0** | 31.9 | 30.3 | **75.8** | **72.3** | **82.6** | 54.5 |
| with the change | 31.7 | 30.2 | 32.6 | 37.4 | 44.8 | 31.9 | 38.6 | 44.9 | **115.4** | 42.1 | 45.0 |
| and without early batches | 43.4 | | | 38.8 | | | | 46.0 | **64.9** | 37.0 | |
| and without a predicted reference | 30.9 | 30.9 | 30.0 | 34.9 | **130.9** | 32.2 | 33.2 | 38.1 | **62.7** | 46.3 | 47.0 |

Bold marks a second round. The busiest device sent 470, 446 and 301 kB on seeds 5, 61 and 63, and now sends 237, 246 and 235 kB.
The first cycle of `field` at 1,000 devices has the same times before and after on seeds 1 to 4.

The change has costs:

- Seed 7 now waits 11 s for a shard whose late batch adds one device.
- Seed 62 has its second round either way. Its median device settles at 62 s, not 60 s, but the slowest get that outcome from their neighbors, up to 115 s. That tail is not traced.
- A region whose leader withholds its batch in the first cycle is carried later. That is not measured.

## What was tried and not kept

**No early batches.** The suspicion was that several batches for each shard, each forwarded to five signers, congest the storing sites. Without them, seed 63 gained 5 s and seed 1 lost 12 s. Seed 62 needs its second round with either setting.
That row used fixed waits of 25 s for a shard and 40 s for a region, which gave the same times as the change on these five seeds.

**No predicted reference unless most of its records have an input.** It removed the fetch from three of four critical paths, and the median of the ten seeds fell from 38.0 to 34.1 s.
But seed 5 needed a second round again: a record took 14 s over 5 hops, and its collecting leader stopped waiting at 8 s. The rule should follow a remedy for rank 2.

**Wrong guesses.** An earlier build had spent 85 s on seed 1 behind a stand-in storing leader. That takeover still occurs at -8 s, but is off the critical path. The guess reached the sites by 10 s wherever that was read, so late forecasts were no cause either.

## What to try next

1. Until a cycle is bound, let a collecting leader wait longer while several reachable devices are unheard. One or two silent devices must not cause that wait, since every seed has some.
2. Then drop the predicted reference, as above.
3. Start a shard's own poll at the beginning of the window, not about 4 s before its end. A shard whose poll is lost then sends its early batches on time.
4. Shorten the second round, which is the remedy for every cycle. Its devices resend their records at once, and it is proposed long after the first round has settled.
5. Shorten the way down. Without that, no first cycle is reliably under 30 s.
