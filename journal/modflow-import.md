# Importing MODFLOW 6

## The problem

A hydrologist had to extract the matrix, remove the wells, and guess the signs and the units. MODFLOW's diagonal is negative, its flows are per model time
unit, and ours are per cycle. Each mistake gives a settled, wrong head.

## Where the equations come from

| option | assessment |
| --- | --- |
| Compute conductances from flopy's arrays | Needs no MODFLOW, but repeats its averaging, anisotropy, barriers, multipliers and time series. Each omission is silent. Not built. |
| Divide the budget file's flows by head differences | Undefined wherever two heads are equal. Not built. |
| Read the matrix and right-hand side from `libmf6` | Chosen. DISV, XT3D, storage and Newton needed no code of their own. |

flopy loads the model, locates the wells and writes a temporary copy. The library runs in a child process, since it exits on an input error. We expected its
message on standard output and got an empty error; it is in `mfsim.stdout`. One more outer iteration after convergence formulates the equations at the solution.

The model's own pumping is the point of linearization. Its wells are subtracted from the right-hand side afterwards, instead of being removed before the run,
which would linearize about an unpumped aquifer.

## Results

[docs/modflow.md](../docs/modflow.md#linearization-and-its-error) has the table. A confined model matches to 1e-7 m. With fixed thicknesses, the error is 10% of the
change in head even for small changes, because the regional flow passes through the changed thickness too. With Newton's Jacobian it is 0.3% at 10% more pumping
and 3% at twice the pumping. We do not turn Newton on for the user, since its upstream weighting changes the calibrated model.

The planner factors each cell of the mesh densely, up to 1,800 rows, so a small district cannot hold a regional model. The importer then eliminates all cells without a well.
That is exact but dense, so it is the default only where the result is smaller.

## Valid heads

A head settled 3.6 m above the bottom of a cell that MODFLOW dries, so the cell's bottom is no usable limit. By Dupuit, a thickness b with a linear drawdown s becomes
sqrt(b² − 2bs), which is 0 at s = b/2. At s = 0.2 b the linear head is 0.025 b too high.

| option | assessment |
| --- | --- |
| a warning beside a settled head | Clients act on the label alone. Not built. |
| search each well's limit with MODFLOW | About 8 runs for each well, and the limit still depends on the other wells. Not built. |
| a fraction of the saturated thickness, and a partial answer outside it | Chosen. It needs no run, and no change to the protocol. |

On the unconfined test valley, with 60 log-normal allocations and 29 wells' cells:

| model | heads in range | cells that MODFLOW dries, and those in range | largest error in range; of all wet cells |
| --- | --- | --- | --- |
| fixed thicknesses | 1,335 of 1,740 | 53, 0 | 0.60 m, or 3.2 m while another well's cell is dry; 13.7 m |
| `NEWTON` (6 runs did not converge) | 1,312 of 1,566 | 5, 0 | 0.45 m; 7.7 m |

## Faults of the first importer

It advanced by time, which does not identify a stress period of length 0; it now reads MODFLOW's period counter. Terms that MODFLOW keeps on the right-hand side
(XT3D `RHS`, explicit ghost nodes) did not respond to pumping, which cost 0.13 m; the temporary copy makes them implicit.

## Error against MODFLOW

The largest error against MODFLOW 6.8.1, on the [test valley](../python/tests/modflow_valley.py) of 705 cells, at least 20 m of saturated thickness and 30 devices:

| pumping, relative to the model's | largest change of an unconfined head | confined | unconfined | unconfined, with `NEWTON` |
| --- | --- | --- | --- | --- |
| 0 | 1.8 m | 2e-8 m | 0.20 m | 0.059 m |
| 1 | 0 | 2e-8 m | 1e-7 m | 2e-6 m |
| 1.1 | 0.18 m | 2e-8 m | 0.019 m | 0.0006 m |
| 1.5 | 0.9 m | 2e-8 m | 0.090 m | 0.015 m |
| 2 | 1.8 m | 2e-8 m | 0.17 m | 0.062 m |
| 4 | 5.4 m | 2e-8 m | 1.2 m | 0.66 m |

The valid ranges excluded all 58 dried cells of 114 runs on that valley. The heads within them were off by at most 0.6 m, or by 3.2 m while another well was dry, since MODFLOW then stops that well.
