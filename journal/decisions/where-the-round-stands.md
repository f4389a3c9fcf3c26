# Which cases still miss their targets?

Each part of the round was tuned on its own seeds and on its own build. This entry measures all of them together, at commit 6e8b567e, on seeds that none had used. Its scenarios come from an independent generator, and an independent checker found no violation.
"Before" is commit b9b00771 on other seeds, so only large differences mean anything.

| case | before | now | target |
| --- | --- | --- | --- |
| `valley`, 4,000, Wi-SUN, first cycle of five seeds | 39, 37, 35, 66, 41 s | 53, 57, 35, 26, 28 s; 443 kB | 30 s; 200 kB |
| the same, ten later cycles | 24 to 33 s; 224 kB | 20 to 27 s; 172 kB | 30 s; 200 kB |
| `field`, 4,000, Wi-SUN, five seeds | 31% on time; 1,149 kB | 72%; 1,518 kB | 95%; 560 kB |

The other cases had one seed before, and two now. All are on Wi-SUN unless they say otherwise.

| case | before | now | target |
| --- | --- | --- | --- |
| `valley`, 1,000; 10,000 | 26; 119 s | 19 to 23; 75 to 83 s | 18; 45 s |
| `steady`, 4,000 | 117 s | 32 and 60 s | 36 s |
| `storm`; `blackout`, 4,000 | 82; 124 s | 79 to 104; 89 to 102 s | 40; 45 s |
| `brownout`; `canal`, 1,000 | 124 s; never | 71 to 105 s; 134 s and never | 30; 40 s |
| `field`; `dusk`; `rain`, 1,000 | 84%; 45%; 67% | 93%; 72%; 90% | 99%; 97%; 97% |
| `streaming`, 1,000 | 0% | 65% | 99% |
| the two cycles after an `overload`, 1,000 | 100% | **25%** | 99% |
| Jacobi, 1,000; on `ideal`, 4,000 | 128; 47 s | 53 to 54; 28 to 34 s | 60; 30 s |
| `valley`; `storm` on `ideal`, 4,000 | 13; 35 s | 15 to 18; 34 to 45 s | 13; 25 s |
| `valley`, 4,000, on `hopping`; at 50 kbit/s | 38; 37 s | 36 to 43; 40 to 42 s | 30; 40 s |
| `valley`, 1,000, on `shared` | 43 s | 32 and 101 s | 35 s |

## What that shows

- On these seeds, every warm cycle of 4,000 devices meets 30 s and 200 kB. The cases that are judged by their worst cycle hardly moved, since that is the first cycle, or one with a second round.
- The first cycle is late in four of five runs of `field`, which costs 10 of the missing 28 points. Nearly all of the rest is two runs that turn late from their fifth or sixth cycle on.
- The recovery from an overload has regressed. [Its cause](../bugs/rounds/repeated_records_outlast_overload.md) is only partly removed.
- Gains on the tuning seeds did not all carry over. `blackout` took 57 s there, and `storm` 62 s. One seed of a case with a heavy tail says little, and each change was judged on one to four.

In two traces of late first cycles, the regions' forecasts reached the root 9 s after the window's end, so no summary was signed before 10 s. One region then took another 10 to 16 s, after a repeated poll in one trace and a fetch of its batch in the other.

## After the work on stragglers and recoveries

The same cases at commit f66229a6, on the seeds 9601 to 9605, which nobody had used. The independent checker found no violation.

| case | 6e8b567e | f66229a6 | target |
| --- | --- | --- | --- |
| `valley`, 4,000, first cycle of five seeds | 53, 57, 35, 26, 28 s | **25.4, 23.6, 26.2, 25.5, 25.1 s** | 30 s |
| its busiest device | 443 kB | 160, 184, 245, 145, 179 kB | 200 kB |
| its ten later cycles | 20 to 27 s; 172 kB | 19 to 23 s; 145 kB | 30 s; 200 kB |
| `field`, 4,000, five seeds | 72%; 1,518 kB | 86.8%; 1,641 kB | 95%; 560 kB |

The other cases have the first two seeds. Bold meets the target.

| case | 6e8b567e | f66229a6 | target |
| --- | --- | --- | --- |
| `valley`, 1,000; 10,000 | 19 to 23; 75 to 83 s | 15 and 26; 45 and 58 s | 18; 45 s |
| `steady`, 4,000 | 32 and 60 s | **30 and 33 s** | 36 s |
| `storm`; `blackout`, 4,000 | 79 to 104; 89 to 102 s | 62 to 63; 61 to 63 s | 40; 45 s |
| `brownout`; `canal`, 1,000 | 71 to 105 s; 134 s and never | 80 to 83; 49 and 116 s | 30; 40 s |
| `field`; `dusk`; `rain`, 1,000 | 93%; 72%; 90% | **100%**; 95.6%; **100%** | 99%; 97%; 97% |
| `streaming`, 1,000 | 65% | 51% and 100% | 99% |
| after an `overload`, 1,000 | 25% | **100%** | 99% |
| Jacobi, 1,000; on `ideal`, 4,000; five seeds | 53 to 54; 28 to 34 s | 38 to 66; 23 to 31 s | 60; 30 s |
| Jacobi with a transient aquifer, 4,000; five seeds | 50 to 73 s | 35 to 55 s, then 32 to 35 s | 40 s |
| `field`; `dusk` on `ideal`, 4,000; one seed | 98.0%; 99.3% | **99.2%; 99.9%** | 99%; 98% |
| `valley`; `storm` on `ideal`, 4,000 | 15 to 18; 34 to 45 s | **11 to 12; 21 to 22 s** | 13; 25 s |
| `valley`, 4,000, on `hopping`; at 50 kbit/s | 36 to 43; 40 to 42 s | 26.1 and 30.4; **30 s** | 30; 40 s |
| `valley`, 1,000, on `shared` | 32 and 101 s | 26 and 51 s | 35 s |

Both ordinary Jacobi cases met their targets on the first two seeds, and each missed on one of the next three, which ran on 3056bf26. So a bold figure of two seeds is weak evidence.
The transient case also ran on that commit, with only the simulator's own checks.

**Those five seeds of `valley` were lucky.** On a build of a few commits earlier, the first cycles of the seeds 41 to 54 took 24 to 29 s eleven times, and 31, 39 and 40 s otherwise. Five of the 14 exceeded 200 kB.
The project's own generator gives 21 to 32 s on five seeds. So about one first cycle in five is still late.

Each of those three late cycles has items that took far longer than their routes need: 14 s for an offer over 14 hops, 11 s for a summary over 26, and 7.5 s for a batch over 3. No role was waiting for a timeout of its own.
Those hops were not traced, but earlier ones of that kind were links that backed off after collisions. A second copy of the round's few critical items on a disjoint path is the next thing to try.

In `field`, three of the five first cycles have no device on time, which costs 7.5 of the 13 missing points. One run turns late in its last two cycles, which costs 5.

## The fault search

`nexmoor search --seeds 9500000..9501500` broke no safety rule, and 10 seeds were late. With `--sharded`, one of 400 was. Commit b9b00771 had 11 of 3,500, so the rate may have doubled. None is traced. The first row and 9501414 pass on that commit, and 9500165 and 9500171 fail there too.

| seeds | symptom |
| --- | --- |
| 9500342, 9500635, 9500926 | The last stage of a binding round stays `in_progress`. |
| 9500165, 9500171, 9501414 | A device does not settle within the run: it lacks another's input, has an `input_conflict`, or is catching up. |
| 9500532, 9500879, 9501106, 9501402 | The recovery takes 30 to 43 s. |

Eight of these ten pass now, though any change reshuffles a seed. Only 9501414 is tied to a [fix](recovery-rounds.md#a-reused-summary-that-the-proposer-had-led).
In 9500171, a device loses its disk and restarts again before its boot is confirmed, so nothing orders its two inputs. In 9500532, a device with an empty disk misses the first round, and waits 44 s for the scheduled one.
Seed 9401913 takes about 180 s, and is not traced.

With the [fix of a hang](../bugs/rounds/proposer_spins_on_notices.md) that the work on recoveries had introduced, 1,960 new seeds and 240 sharded ones broke no safety rule, and two were late. The target of 20,000 seeds has not been run.
