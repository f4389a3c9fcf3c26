# Wells: who holds a row, and where a device pumps

## The problem

One mapping, device to row, had three jobs: which device computes a row, where its water is withdrawn, and which head it reads.
Its key was the position in nodes.csv. Three settled answers to the wrong problem followed, and no error bound could show them,
because the solver was right about the system that it was given.

| action | result |
| --- | --- |
| `row_devices = [0,0,0,0,1,2]`, allocations 2, 0.25 and 0.25 | 8.5 m³ withdrawn instead of 2.5; with `[1,2]`, 0.5 |
| retire a device as documented, by deleting its row and column | That is a fixed head of 0. A neighbor fell from 45.6 to 19.8. |
| sort nodes.csv | every device pumps at another's row, with only a warning |

The old solver test for several rows per device built its reference with the same broadcast, so it confirmed the error.

## Reaching another device's row

Two devices may pump from one model cell and lie in different zones. A stage sees a device's input only in that device's cell, and
returns only that cell's values.

| option | assessment |
| --- | --- |
| Require a device to hold its wells' rows | Fails whenever two devices share a cell, which is normal: 4,000 devices on 700 cells. |
| Raise shared rows to the devices' common ancestor in the dissection | Small for `direct`. Jacobi would need new messages for inputs and answers, and new terms in its check. Not built. |
| Append a transfer row and a copy row for each such well | Both methods, their messages and their stored plans stay as they are. Chosen. |

The appended rows are leaves of the coupling graph and are scaled by a power of two, so the original solution is exactly unchanged.

We expected that the solvers would need no change at all. That was wrong twice.

1. A relative error has a floor of 0.001 of the largest value. A transfer value is not a head, and if recharge cancels a large withdrawal it
   exceeds every head and would loosen all bounds. Both methods now leave transfer rows out of that lower bound.
2. Jacobi still settled, but its stopping bound no longer contracted, because a row with 16 transfer ghosts is not diagonally dominant.

| appended rows at the edge of a subdomain | 144 devices on 9 rows | 1,296 devices on 144 rows | three cases of random wells |
| --- | --- | --- | --- |
| are ghosts | 5 sweeps | 7,850 publications | 5 sweeps in the first |
| transfer rows are solved | 1 sweep | 444 | 5 sweeps in one: without overlap, a copy ghost has a gain of exactly 1 |
| both kinds are solved | 1 sweep | 818, with one less overlap | 1 sweep in all |

The appended rows also used up the share of the system that a subdomain may have, so that limit now counts original rows only.

With `direct`, on `calm` with 4,000 devices (one cycle, each passing `nexmoor check`):

| aquifer | plan | manifest | slowest device | median bytes |
| --- | --- | --- | --- | --- |
| 4,000 rows, no wells | 1.4 s | 664 kB | 16.5 s | 11.6 kB |
| 729 cells | 1.2 s | 537 kB | 15.9 s | 11.8 kB |
| 22,500 cells | 8.6 s | 2,095 kB | 19.6 s | 12.2 kB |

Without wells, a scalar at a device with several rows or none is refused. Splitting it evenly would conserve the water and still put it in the wrong
cells. A stored manifest with such a stage opens, and that stage is partial.

## Retiring and sorting

Existing directories have no wells file, and their format says that row k is the k-th device. Only the previous manifest knows the earlier order.

| option | assessment |
| --- | --- |
| a `retired` column in nodes.csv | does nothing for sorting |
| take the order of recharge.csv | changes existing directories, since any order was allowed; it only gives a note |
| carry the rows from manifest to manifest | Hidden state: `simulate` and `plan` would read one directory as two aquifers. |
| refuse until the user writes wells.csv | safe, but the user must recover an order that the sort destroyed |
| derive wells.csv from the previous manifest and save it with the inputs | Chosen. The directory alone describes the aquifer again. |

Deriving is unambiguous only while the matrix is unchanged, so any other edit of it together with a reordering is refused, unless it is the same
permutation. A name in wells.csv that is not a device is taken as retired. A misspelling is still caught, since the real device then has no well.

After a retirement in a 30-device pilot, on real processes, all 29 heads equalled those of a simulation in which that device pumps nothing.

## A side effect on distribution

The first retirement at 1,000 devices took 86 s to reach every device, against 47 s before, although only 37 kB changed instead of 34. The shares
are a run of 1.0, which gives identical chunks of the largest size, and each slot of the download window fetched its own copy.
Requesting equal chunks once gave 58 s, and 107 s instead of 222 s at 4,000 devices.

## Left as it is

A first plan cannot know that nodes.csv was sorted. `power_method` still takes its matrix by position, with the warning.
