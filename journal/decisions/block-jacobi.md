# Jacobi: regions as blocks, an overlap condensed onto the cut, and convergence by a propagated bound

> The round protocol under these measurements (census, witnesses, replicas) is deleted code, succeeded by [one-log.md](one-log.md). The choice still holds.

The first design had one host per cell. Its record is [the second part](#the-first-design-one-host-per-cell); its error bound and its check remain.

## Problem

With cells as blocks, `valley` at 4,000 devices typically took 30 s and at worst 49.5 s, with 481 kB at the busiest device, against 19 s for
`direct`. No tuning could close that gap. The allocation had to reach the cells (15 s), the iteration took 5 to 18 s, and the check then
climbed from the cells and flooded back (10 s).

The witnesses of the 17 regions hold every input, and get the allocation's root within 1.7 s. With regions as blocks, Jacobi costs `direct`
plus the iteration. But a message between two of those hosts takes 1.3 s at the median and up to 3.5 s, so only two or three exchanges
are affordable, where the cells needed six.

## Options

| option | verdict |
| --- | --- |
| Deep overlap, sending its right-hand side | An overlap of 18 couplings has about 2,000 rows, or 10 kB for each host (estimate). |
| Robin or Schur-complement conditions between adjacent regions | Not built. It has no proof of asynchronous convergence for every H-matrix, and no cheap error bound. |
| Every host sends its condensed right-hand side to all | That is the direct method with the top of the tree replicated, and no iteration. |
| **Deep overlap, condensed by the sender** | Chosen. |

A peer's rows affect a host only through the few that touch another region. So the sender eliminates the rest of its part of the receiver's
overlap, and sends one number for each of those rows: 23 to 100 B. The receiver's solution is exactly that of restricted additive Schwarz, so the
convergence proof and the propagated bound carry over. Since the method stayed the same, I skipped the model and measured in the simulator.

## Each step

`valley` at 4,000 devices, first cycle. The link layer changed between the groups of rows, so compare only within a group.

| seeds 1 to 5, from the slowest allocation to the slowest answer | s |
| --- | --- |
| `direct` | 4.2 to 5.4 |
| regions, overlap 11 (the least for two exchanges) | 8.6 to 11.4 |
| overlap 14 | 9.7 to 12.2 |
| overlap 18 | 8.3 to 10.7 |
| overlap 26 | 8.8 to 9.8 |

I expected an overlap of 26 to save a whole exchange. It saved little, because a deeper overlap has more distant peers, and each host waited
for all of them before it solved. Two of the slowest messages then ran in series. Now a host solves at once, and its bound counts a silent peer
with the influence of that peer's unknown terms. Each message also says how accurate the reply must be, so a distant peer publishes once.

Mean seconds from the allocation's root, and mean of the busiest device:

| seeds | change | last commit | check's root | slowest answer | kB |
| --- | --- | --- | --- | --- | --- |
| 7 | overlap 5 | 9.0 | 11.1 | 16.1 | 145 |
| | overlap 11 | 5.8 | 8.0 | 13.1 | 141 |
| | overlap about 17 | 4.9 | 7.0 | 12.0 | 141 |
| | overlap 22 | 4.5 | 6.7 | 11.9 | 142 |
| | overlap 28 | 4.7 | 6.6 | 11.8 | 140 |
| 10 | overlap about 17 | 4.7 | 6.7 | 11.3 | 131 |
| | **and values and commits sent twice (`Critical`)** | 4.0 | 5.9 | 10.5 | 134 |
| | that with 4 bytes a value in place of 5 | 3.8 | 5.8 | 10.4 | 133 |
| | that with 5 bytes and **the stricter estimate below** | 4.4 | 6.6 | 11.0 | 137 |
| | and overlap 21 | 3.8 | 5.8 | 10.5 | 133 |
| | and **the deepest overlap within 2,500 rows and 16 peers** (18 to 20) | 4.3 | 6.2 | 10.8 | 139 |

Four bytes gain too little for the risk of a solution that crosses zero. The limit on rows keeps the largest heap, that of a host with two
units, at 466 kB in mid-iteration.

## What failed

- **No baseline.** I removed the approximate solution for the constant part, since ghosts 18 couplings away hardly matter. But a silent peer's
  ghosts were then wrong by 50, not by 1 as the bound assumed, and 9 of 20 runs failed their first check.
- **A bound that could rise.** The influence of a silent peer left out its interior ghosts, so a host's bound could grow when that peer first
  published. Peers reject a worse bound, and 2 of 15 runs waited for the timeout.
- **The initial error as a host's own change.** Checks passed with as little as a factor of 2 to spare. A cold start now uses its deviation from
  the baseline, which leaves a factor of 10 or more and costs 0.5 s.
- **At most 75% of the rows, whatever the size.** A mesh of 16 devices then iterated for over 30 s. Forcing a second exchange on every system was as
  bad: 10 of 3,000 seeds of the fault search were late, against 1 of 4,000 without it. A small, stiff system gains almost nothing from any overlap
  short of the whole.

## Failing hosts

One host of `valley` at 4,000 devices, seed 1. Seconds from the allocation's root to the root of the check that passes; 6 to 7 without a fault.

| fault | s |
| --- | --- |
| The host dies after the census; every unit starts over after the failed check | 25.6 |
| The same, but a check that fails for a timeout keeps the progress, and the timeout is 27% shorter | 19.2 |
| The host restarts while it iterates | 8.9 to 11.8 |
| The host biases its values and passes the self-test | 14.4 |

A standby host would save most of the timeout. I did not build it, as it doubles the devices that can spoil a check.

## Versions across restarts

Seeds 101825 and 104529 of the fault search gave a host an older version than one that it had used. I blamed the heuristic that guarded a
restarted host, and replaced it: a host uses a routed value only if the census counts a record of its current boot, or the value echoes its nonce.
Either proves that the value was signed after every one that an earlier boot used. `a_restarted_host_uses_no_replayed_value` fails without it.

That was not the cause of those two seeds. Their minimized schedules show a *publisher* that lost its disk and its clock, and so published a lower
incarnation in a later round. The version of a value now starts with its round, which is certified.
Comparing only that pair made the simulator's monitor blind to a lower incarnation in any later round, so it still checks the rest of the version,
and excuses only a publisher that has both a disk loss and a clock fault. In 4,000 new seeds that found one more cause, in 302182: five restarts
in half a second took the incarnation past a correct clock, and the disk was then lost. Incarnations therefore [count milliseconds](fault-search.md).

## Result

Three cycles each, checked by the independent checker, with no violation:

| `valley`, 4,000 | slowest device | median device | busiest device |
| --- | --- | --- | --- |
| cells, seeds 41 to 45 | up to 49.5 s | 29 kB | 481 kB |
| regions, seeds 41 to 45 | 18.0 to 28.0 s | 13 to 15 kB | 108 to 208 kB |
| regions, seeds 61 to 65 (not tuned to) | 18.9 to 22.8 s | 13 to 14 kB | 113 to 192 kB |
| `direct`, seeds 61 to 65, a slightly earlier build | 15.7 to 19.6 s | 12 kB | 85 to 125 kB |

The first row predates other changes to the protocol, which also sped up `direct`. The bytes leave out one cycle of seed 64 that has two rounds
with either method (27 and 240 kB). The busiest device sends 20 to 65 kB more than with `direct`: it is a bridge that the values or the details of
many regions cross. Without their second copies, the values cost it up to 25 kB less and the round about 1 s more.

The 16 x 16 grid of processes (five units, 23 exchanges) settles
in 0.6 to 0.7 s where cells took 2.5 to 3.7 s, both on a loaded machine. `steady` at 1,000 devices settles in 81 to 84 s. With `region_size = 0`, `valley` at
1,000 devices takes 20 to 21 s. At 100 devices the stage still takes 5 to 8 s, against 1 s for `direct`: its eight cells need five exchanges.

## The first design: one host per cell

### Problem

Jacobi must reach 1e-6 on `valley` at 4,000 devices in about 5 s and 8 kB per device, with 2% of the devices corrupt. It
must also know when to stop, since a failed check costs a sweep and a further attempt.

### Options in a model

`python3 experiments/solvers/iteration_model.py valley-4000`, seed 1, one run each. The model has delay, airtime, loss
and stalls, but no queues, and an observer stops it. Corrupt devices are removed, so their rows need detours.

| unit | s | kB per device | peers |
| --- | --- | --- | --- |
| point Jacobi | 17.4 | 52 | 3.4 |
| point Jacobi, no corrupt devices | 10.7 | 47 | 3.4 |
| Gaussian belief propagation | 5.5 | 26 | 3.4 |
| the same, no corrupt devices | 4.8 | 24 | 3.4 |
| cells, overlap 0 | 32.4 | 51 | 4.4 |
| cells, overlap 1 | 10.7 | 33 | 5.7 |
| cells, overlap 2 | 8.0 | 32 | 8.1 |
| cells, overlap 3 | 5.2 | 33 | 10.9 |
| cells, overlap 4 | 4.7 | 35 | 13.7 |
| cells, overlap 5 | 4.2 | 39 | 17.5 |

Each change alone. The base starts from the constant part's solution, publishes on change, and sends 8 bytes a value.
Differences of 0.3 s are within the noise of one run.

| change | point: s, kB | overlap 3: s, kB |
| --- | --- | --- |
| base | 17.4, 52 | 5.2, 33 |
| start from zero | 23.4, 70 | 6.5, 42 |
| warm start (allocations up to 20% lower) | 14.5, 42 | 4.4, 27 |
| publish at every update | 18.1, 89 | 4.9, 38 |
| 4 bytes a value (airtime only) | 17.6, 49 | 4.9, 22 |
| twice the rate | 16.5, 80 | 4.6, 52 |
| half the rate | 20.8, 44 | 5.8, 21 |

Plain block Jacobi is the worst: values cross a cell's border as slowly as before, and each exchange now takes several
hops. The overlap is the whole gain. Belief propagation is three times as fast as point Jacobi and suffers far less from
detours than I expected. It stays an experiment: it is no faster than cells with overlap, its messages assume a
symmetric matrix, and it needs a host for every single row of a failed device.

### When to publish and when to commit

Publishing on change costs 33 kB, four times the budget, because each of a dozen peers triggers an update. And a quiet
cell cannot tell convergence from a late peer. One mechanism solves both. Each publication carries a bound on its error as
a fraction of the initial error, and a host pushes its peers' bounds through its own influence matrix. It publishes when
its bound has improved by the square root of one exchange's gain, which cannot deadlock. It commits when the bound meets
the strictest target that it has heard. A host then publishes about 8 times, or 5 kB of messages per device.

In the simulator, on `valley` at 1,000 devices: the mean of 8 cycles over two meshes, from the median allocation to the
median groundwater answer, check included. The direct method takes 2.3 s.

| setting | s | worst bound at the check |
| --- | --- | --- |
| overlap 2 | 13.4 | 7e-9 |
| overlap 3 | 11.7 | 3e-8 |
| overlap 4 | 10.7 | 1e-7 |
| **overlap 5** | 10.3 | 1e-7 |
| overlap 4, publish at the fourth root of the gain | 10.9 | 9e-8 |
| overlap 4, publish at the gain to the power 0.9 | 11.8 | 2e-7 |
| overlap 4, stop publishing at 4 times the target | 11.1 | 1e-7 |
| overlap 4, target 3 times looser | 10.4 | 2e-7 |
| overlap 4, target 10 times looser | 11.5 | 1.1e-6, one failed check |

Overlaps 0 and 1 took 71 to 77 s and 22 to 26 s on one mesh. Updating every hop time instead of every three gained 0.4 s;
the runtime keeps three, since that rate also limits a stiff system's traffic. A looser target gains 0.3 s and risks 13 s,
so the target stays.

### What failed

- **Precision by the local target.** Cells far from a sign change committed 4-byte values and sent 5-byte residuals. That
  alone failed the check, whose bound is global. Commits and residuals now always have the precision for a value of 0.
- **The same target after a failure.** With a deliberately loose target, up to six attempts in a row failed. Each attempt
  now tightens it 4 times.
- **A timeout of twice the prediction, and moving every failed cell.** On seed 2 at 4,000 devices one region was still
  converging at the timeout. Its honest hosts moved, their values were then flooded, and the round took four attempts and
  135 s. With a longer timeout it passes the first check. Commits now say whether they timed out, and if any did, only
  cells without a valid commit move on every second attempt.

### What is still slow

The 5 s goal is missed. At 1,000 devices the median host commits after 5.3 s and the last after 6.4 s (overlap 4): an
exchange waits for the farthest peer, about 0.9 s, and gains about one decade. At 4,000 the stage takes 14 s on seeds 1
and 3, check included. On seed 2 it takes 23 to 26 s whatever the overlap (3 to 8), the update rate (1 to 8 hop times) or
the publishing threshold. There the median host commits after 6 s, but a tenth of them need 11 to 18 s. I suspect long,
shared detours around corrupt devices, but did not confirm it. Not tried: an overlap per cell, and sending fewer values
to peers with little influence.
