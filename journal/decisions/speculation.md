# Finishing the round in the summaries

**Problem.** After the summaries, the allocation and the solve took a phase each. In a trace of 4,000 devices on Wi-SUN, those two phases lasted from 40 to 66 s of an 85 s round.
[The manual](../../docs/internals/speculation.md) describes the mechanism. This entry has the options and the measurements.

## Each step's own gain

Seconds until the slowest device settles, for `valley` with 4,000 devices on Wi-SUN, seeds 1 to 3, cycles 0 / 1 / 2. All rows ran one build with parts turned off, while other work on the round was still under way.

| step | seed 1 | seed 2 | seed 3 | median of the cycles below 60 s |
| --- | --- | --- | --- | --- |
| two phases | 151 / 35 / 39 | 47 / 110 / 49 | 39 / 42 / 37 | 39.5 |
| no guess, and one retry for both stages | 118 / 82 / 37 | 38 / 33 / 134 | 31 / 33 / 33 | 33.0 |
| a guess from the previous decision | 125 / 116 / 36 | 38 / 27 / 106 | 31 / 33 / 28 | 32.2 |
| a guess from a forecast | 134 / 34 / 32 | 32 / 28 / 154 | 34 / 28 / 29 | 31.7 |

Every row has cycles above 80 s. Those that were traced had a late or carried region, and several rounds. So the gain is about 8 s, and the last two steps are within the noise of nine cycles.
The first phase overlaps the council's vote, which is why removing the second one gains most.

| case, seed 1 | two phases | speculation |
| --- | --- | --- |
| a cap on each of 60 farms | 128 / 72 / 76 | 140 / 62 / 35 |
| `steady` | 175 / 46 / 43 | 148 / 36 / 42 |

Under caps only the third cycle meets 45 s. The first misses its guess, so the second has the wide boxes of an extrapolation, and summaries of 1.3 kB.

## Decisions

| question | chosen | rejected |
| --- | --- | --- |
| Must all regions use one guess? | No. Each summary repeats its own, and the root tests every box. A late guess then costs no second summary. | One guess in the query, which makes a summary with an older one useless. |
| Where do the separators' heads travel? | In the proposal: 160 B for `valley`. The decision and a table then suffice for the outcome. | By digest, which needs a fetch and a recomputation after a root fails. |
| What does a forecast hold? | The allocation's sketch, on imputed readings: about 200 B, and no dependence on an earlier round. | Sums at the previous price: 24 B, but a second mechanism for the first cycle. Not built. |
| How does a listed device travel? | As its exact operands: about 6 B with decimal readings. | As a rounded hinge, which needs about 10 B for the same error. |
| Who handles a listed device in the solve? | The root eliminates its correction, so root members keep all fronts. | A column for each listed device in the summary. |
| What follows a miss? | One retry of both stages. | The two ordinary phases: 6 s more, by the table above. |

## What failed

- **A lower bound on the heads from groups of rows.** Heads may be rounded only relative to the smallest one, which the root cannot see. Grouping rows by their response to the boundary lost 20 m on `steady`, whose heads fall to 0.4 m, so half of the cycles missed.
  Now a region sends one level and one deviation, and the root extends the boundary's values itself. That hit in 20 of 20 cycles.
- **The same rounding bound for every matrix.** A region's own errors count 1 + N times in general, which put `steady` at 8e-8 against a limit of 7e-8. In an M-matrix they count once.
- **Three columns on `steady`.** Its heads may be near 0, so each of about 70 boundary rows took 115 bits, and a summary 1.3 to 2.2 kB. The warm cycles took 51 and 75 s, with late regions. With the solve in a phase of one column, they took 38 and 39 s.
  The limit of 40 rows lies between that case and `steady` at 1,000 devices, and is not tuned further.
- **Byte-aligned fields.** We expected bytes to matter little beside a frame's 170 B of overhead. But eight summaries of 2.4 kB took 50 s to reach the root, partly through repetitions.
  A bit stream cut the stages' data from 290 to 200 B in a warm cycle, from 700 to 490 B in the first, and from about 1,300 to 740 B under caps. A narrower first box then gave 410 B.
- **A fixed limit of a quarter of a region's devices.** Small meshes have wide boxes, so regions halved them. The first cycle at 1,000 devices then missed in 2 of 21 trials. The limit is now about 1,000 devices in all.
- **One retry under caps.** If almost every cap binds, the first round extrapolates far, and the retry missed in 19 of 21 trials. A second retry finished all of them.

## The guess and the critical path

A first cycle's guess waited for nearly all readings, since half of them give a box that lists twice as many devices. On `ideal`, the batches were then ready at 3.5 s and the guess arrived at 5.5 s.
First cycles of `valley` with 4,000 devices, in seconds until the slowest device:

| first cycle's forecast | `ideal`, seeds 1 and 2 | Wi-SUN, seeds 1, 2, 4 to 8 and 10 to 12 | allocation's data in a summary |
| --- | --- | --- | --- |
| from nearly all readings | 13.2, 14.6 | mean 26.8 | about 300 B |
| from the early batches only | | mean 27.9 on the first five, against 27.1 | 420 to 750 B |
| **both, and a summary takes the latest** | 11, 13 | mean 27.4 | either |

On Wi-SUN the slowest batch arrives after the refined guess anyway, and the differences are within the noise. Seed 3 needed a second round for two late records in both new variants.
Once the batches had become faster, the early forecast gained there too: on seeds 21 to 26, the proposal came at 12.7 instead of 14.8 s. At 50 kbit/s, seeds 1 and 3 settled in 29.1 instead of 31.1 s.
An early box lists about 22% of 4,000 devices, and the share grows with the inverse square root of their number. So a mesh below 3,000 devices sends no early forecast, and the limit at which a region halves its box rose from 1,000 devices in all to 1,400. A halved box covers only 1.75 standard deviations.

**One miss repeated itself in every later cycle.** At 10,000 devices and in `field`, warm cycles took a phase, and I first blamed a guess from the previous round that was too narrow. But the late regions' requests for a summary were 20 bytes shorter than the others: they had no guess at all.
If only some regions have the forecast's guess, those send no pre-aggregation and the others no reduction. The root then had neither a total nor a sketch, and stored no prediction. So the next round's late regions had no guess either, and did not wait for one, since a conclusion existed.
The root now predicts from the guess itself in that case, and a summary waits whenever it has no guess of its own.

**Three columns on `steady`, again.** With the limit of 40 rows lifted, the proposal came 7 s later in a warm cycle and the rest took 6 s less: 27 against 28 s, and 36 against 36 s in the first cycle (seed 1). The limit stays.

**Caps.** With a cap on each farm at 0.8 to 1.3 or at 0.7 to 1.0 times its proportional share, `speculation_hits` needs exactly one retry in 40 of 40 first cycles, and none in 36 of 36 later ones. Without any forecast, those caps cost at least one phase in every cycle.

## Hit rates

`speculation_hits` replays a scenario's readings without a network, so it shows no effect of lost messages or carried regions. Rounds that need no phase, for 4,000 devices:

| guess | `valley` | `rain` | `field` | `steady` | `valley` with caps |
| --- | --- | --- | --- | --- | --- |
| first cycle, forecast from 50% of the readings | 21 of 21 | 12 of 12 | 12 of 12 | 0 | 0 |
| later cycle, forecast from 50% | 20 of 20 | 11 of 11 | 11 of 11 | 0 | 20 of 20 |
| later cycle, no forecast | 20 of 20 | 10 of 11 | 10 of 11 | 0 | 19 of 20 |
| moisture step of 0.02 on half the mesh, forecast from 70% | 20 of 20 | 11 of 11 | 11 of 11 | 0 | 0 |
| the same step, no forecast | 0 | 0 | 0 | 0 | 0 |

Every other round in this table took one phase. The largest proven error was 9.5e-7, and a head takes 20.5 to 21.4 bits.

## Open

- A carried region keeps its old readings, which moves the mean out of a forecast's box.
- Under caps, a forecast predicts no group's price, and a retry's result does not reach the next guess.
- With priorities and maximums over six decades, capped rounds often take both retries and then the ordinary phases.
- A quota that equals a nonzero sum of the minimums can take one phase more than without speculation.
