# Choosing a method: Jacobi only where a failed check still fits

> The round protocol under these measurements (census, witnesses, replicas) is deleted code, succeeded by [one-log.md](one-log.md). The choice still holds.

## Problem

`auto` should use Jacobi wherever it meets the deadline. But its time has a long tail: one host that lies, or one slow
region, fails the check, and the round then needs the direct method as well.

## Decision

The planner predicts a sweep from the slowest path through the zones' sites and back, and the iteration by running the
hosts' own error bound in synchronous exchanges. The margin is not a percentage: Jacobi is chosen only if the earlier
sweeps, one attempt and a direct sweep together fit the deadline. A second attempt is allowed if there is time for it too.

Seconds on the acceptance scenarios, predicted / measured at the slowest device in the simulator:

| scenario, seed | earlier sweeps | direct | Jacobi | choice |
| --- | --- | --- | --- | --- |
| `valley` 1,000, 1 | 8.6 / 7.1 to 7.8 | 4.6 / 4.4 to 5.8 | 10.8 / 10.4 to 12.4 | Jacobi |
| `valley` 4,000, 1 | 12.8 / 13.1 to 13.8 | 6.9 / 6.5 to 7.8 | 14.5 / about 16 | direct |
| `valley` 4,000, 2 | 15.7 / about 18 | 8.4 / not run | 15.9 / about 26 | direct |
| `valley` 4,000, 3 | 12.8 / 11.7 to 12.6 | 6.9 / not run | 14.6 / 15.3 to 15.7 | direct |
| `steady` 4,000, 1 | 12.8 / 12.7 to 13.1 | 8.9 / 7.3 to 7.6 | 2,270 / not run | direct |
| `steady` 4,000, 2 | 15.7 / 18.7 to 19.6 | 10.8 / 9.6 to 11.3 | 2,780 / not run | direct |

The sweep's two constants were first guesses, and stayed. The iteration's first prediction, on idle links, was 8.2 s at
1,000 devices and 11.2 s at 4,000, which came within a second of choosing Jacobi at 4,000. The factor of 1.7 on the
iteration was fitted to seed 1 at both sizes. Seed 2 shows what the model cannot see, as it knows neither queues nor which
devices are corrupt. Without the margin, `auto` would have run Jacobi on seeds 1 and 3, and finished within 2 s of the deadline.

## The cost of this default

Jacobi was slower than the direct method in every run, and sent more: 19.5 s and 18 kB against 13.2 s and 13 kB on
`valley` at 1,000 devices. It saves only the agents' factors, under 1 MB, and `auto` holds those anyway. A user who wants
the shortest round sets `method = "direct"` or a shorter `deadline`.

## The margin was too small

On meshes that the model had not been fitted to, `auto` chose Jacobi and missed the 30 s deadline at 1,000 devices: 33.8 s on a dense
mesh, 30.9 s on `digimesh_900` and 33.8 s on `ieee802154_250`. In the dense mesh the allocation had settled after 4.6 s. The model follows
link delays and ignores queueing, and Jacobi's values congest the few links between farms. `auto` now requires time for 2.5 times
Jacobi's prediction. `valley` at 1,000 devices therefore uses `direct`.

## Both methods by mesh seed

`nexmoor simulate SCENARIO --set groundwater.method=METHOD` on the acceptance scenarios, with `wisun_fsk_150`, loss, stalls
and 2% corrupt devices. Times are virtual and cover the whole round, for the slowest device in the worst of three cycles.
Bytes are the median device's, for the whole cycle.

| scenario | method | seconds, by mesh seed | kB |
| --- | --- | --- | --- |
| `valley`, 1,000 | `direct` | 13.2 | 13 |
| `valley`, 1,000 | `jacobi` | 19.5 | 18 |
| `valley`, 4,000 | `direct` (the choice of `auto`) | 21.6 | 15 |
| `valley`, 4,000 | `jacobi` | 29.9, 44.2 (one cycle), 28.3 | 23 to 26 |
| `steady`, 1,000 | `direct` (the choice of `auto`) | 12.1 | 14 |
| `steady`, 4,000 | `direct` (the choice of `auto`) | 20.5, 30.9, 21.4 | 17 to 22 |

## After Jacobi moved to the regions

Everything above describes one host per cell. The model now starts each later sweep at the regions' sites, counts the rosters in the census, and
takes an exchange from the slowest pair of hosts. Its one factor on path times, 1.55, was fitted to `valley` at 4,000 devices, seeds 1 to 5.

The iteration no longer has the longest tail; the census does, with up to 1.6 times its prediction. So the margin of 1.5 applies to the whole
round: the earlier sweeps, an attempt whose check fails, and a direct sweep. A second attempt is allowed if it fits too.

| `valley`, seed 1; predicted / measured s | earlier sweeps | Jacobi | choice |
| --- | --- | --- | --- |
| 4,000 devices | 8.8 / 10.4 | 11.8 / about 11 | direct |

Jacobi alone meets 30 s at 4,000 devices, by 2 s or more. But one corrupt host made that round take 29.3 s on a fast seed, and a dead one 33 s,
while `direct` depends on no single device. So `auto` stays with `direct` there. It uses Jacobi at 1,000 devices, which costs about 2 s.

## Room for an outage

On five new seeds at 1,000 devices, the worst cycles took 9.4, 12.0, 20.7, 15.2 and 10.7 s with Jacobi, against 8.8, 9.5, 14.8, 13.5 and 9.8 s with `direct`.
All meet the deadline, but the third took 2.1 times its prediction. A margin of 2.5 still chose Jacobi for that very mesh, whose prediction is the lowest of
the ten that I planned. A margin of 3 chose `direct` for all five, but also for three of five meshes of 250 devices and for a test's mesh of 144, where Jacobi
has ample time. That would be `direct` under another name, so I left the rule alone.

Then `storm` on 1,000 processes took 31.2 and 34.7 s after the last fault with Jacobi, on a heavily loaded machine. The rule had budgeted for a healthy census, but the deadline
also holds after an outage, when the earlier sweeps take two to four times as long. They now count three times. That separates by the size of the mesh, as a larger
margin did not: all twelve meshes of 1,000 devices that I planned use `direct`, and all five of 250 use Jacobi. In the simulator the worst `storm` cycle of five seeds is
27.5 s against 30.2 s, and the mean 13.2 against 13.5 s, so the gain is small. The figures for 1,000 processes come from seeds that I had not seen.

## After Jacobi moved to the devices

Everything above describes what is now `block_jacobi`, which `auto` no longer uses. The model follows the committees' leaders. [Jacobi on every device](jacobi.md) waits for each of them,
so the attempt that has to fit is one that times out, not one that merely fails its check. On `valley`, predicted / measured seconds for the whole round, on meshes that the constants were not fitted to:

| devices | `direct` | `jacobi` |
| --- | --- | --- |
| 1,000 | 17.1 / 14.3 | 38.4 / 36.1 |
| 4,000 | 30.7 / not run | 54.0 / 60.0 |

Even without a fault Jacobi misses 30 s at 1,000 devices, and at 250 it has no time for one, so the default deadline gives `direct`.
