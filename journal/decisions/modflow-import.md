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

The model runs as a [copy of its own files](../bugs/modflow/modflow_period_dropped.md), and flopy locates the wells. The library runs in a child process, since it exits on an input error. We expected its
message on standard output and got an empty error; it is in `mfsim.stdout`. One more outer iteration after convergence formulates the equations at the solution.

The model's own pumping is the point of linearization. Its wells are subtracted from the right-hand side afterwards, instead of being removed before the run,
which would linearize about an unpumped aquifer.

## Results

A confined model matches to 1e-7 m. With fixed thicknesses, the error was 10% of the
change in head even for small changes, because the regional flow passes through the changed thickness too; on Freyberg, heads in range were 2.3 m off. Turning `NEWTON` on would change the calibrated model,
by its upstream weighting. So the worker takes the derivative of MODFLOW's own conductances by finite differences, one formulation for each color of the grid. That gave 0.42 m with the same ranges. XT3D keeps fixed thicknesses.

The planner factors each cell of the mesh densely, up to 1,800 rows, so a small district cannot hold a regional model. The importer then eliminates all cells without a well.
That is exact but dense, so it is the default only where the result is smaller.

## Valid heads

A head settled 3.6 m above the bottom of a cell that MODFLOW dries, so the cell's bottom is no usable limit. By Dupuit, a thickness b with a linear drawdown s becomes
sqrt(b² − 2bs), which is 0 at s = b/2. At s = 0.2 b the linear head is 0.025 b too high.

| option | assessment |
| --- | --- |
| a warning beside a settled head | Clients act on the label alone. Not built. |
| search each well's limit with MODFLOW | About 8 runs for each well, and the limit still depends on the other wells. Not built. |
| each device checks its own well against a fraction of the saturated thickness | The first design. While one well was dry, the others settled up to 3.2 m off, and no boundary was checked. |
| a second stage that checks the heads | The unchecked stage would still settle, and a stage sees only the wells' rows. Not built. |
| a range for every row, and no head while any is outside | Chosen. The Jacobi methods check it with their residual. In `direct` no zone knows its values until the phase has ended, so a second phase reads the first one's details. |

A boundary's range ends at the nearest level at which its slope changes, which the worker reads from the library. A rigorous margin beyond that level needs the inverse of the matrix without
the boundaries, and is about 0 in a river valley. The margin is therefore local: `boundary_tolerance_m` times the share of the cell's diagonal that stays. One violation withholds every head, however distant;
limiting that needs each row's influence on each well, which is dense.

The Freyberg model (Freyberg, 1988), as converted in the USGS's flopy (`examples/data/mf6-freyberg`), with bottoms rounded to 1 cm and conductivities to two or three digits; 200 log-normal rates at its six wells, of which 49 dry a cell or do not converge:

| linearization | `max_thickness_change` | runs in range | of those, dry | largest error in range |
| --- | --- | --- | --- | --- |
| fixed thicknesses | 0.2 | 95 | 0 | 2.3 m |
| fixed thicknesses | 0.1 | 37 | 0 | 0.52 m |
| tangent | 0.2 | 71 | 0 | 0.42 m |
| tangent | 0.15 (chosen) | 47 | 0 | 0.22 m |
| tangent | 0.1 | 27 | 0 | 0.07 m |

Condensing, which narrows the wells' ranges, cost at most one of those runs.

## A new period

A manifest applies from its switch, and its period only minutes later, so an aquifer for the new period read the old cycles' volumes as the wrong rate. Keeping both aquifers would double the manifest.
The stage holds the period of its files instead, and divides by the length of the round's cycle.

## Transient imports

A model tester found transient imports settled 0.3 to 18 m from MODFLOW under a tolerance of 0.1 m, in [six ways](../bugs/modflow/transient_import_drifts.md). Each passed the confirming runs, because those took one time step.

| option | assessment |
| --- | --- |
| A rule for each package | Three of the six are slips in the storage, and got one. No rule covers the state of a lake or of the unsaturated zone. |
| Confirm with the steady equations too | Covers the sill, but no storage term, and a closed basin has no steady solution. Not built. |
| Replay a season of real cycles | 50,000 steps for each run, and slow aquifers need years. Not built. |
| Steps that double in length, in both MODFLOW and the linear system | Chosen. 22 steps reach 40 years. Both take the same steps, so the error of discretization cancels. |

A probe is a history of heads, not of rates: the wells are held at their lowest valid head from the first step, and the other heads are cut to their ranges. MODFLOW gets the inflows that this history needs.
No history in range has lower heads at any time, so one run stands for every rate. A second phase stops the wells, since UZF and lakes do not recover along the path of their fall.

MODFLOW must keep the imported step's boundaries meanwhile. The worker solves the prepared step again and again with other lengths, and restores the step's time before each evaluation of the time series.
Setting `ISS` to 0 is not enough after a steady period, since UZF sets up its waves only when a stress period begins. So the copy loses its later periods, and gets an empty transient one.

Narrowing cannot help if MODFLOW's heads move while the linear ones stand still, so the first run holds every head, and the import is refused if that fails.
The confirmation adds about ten runs to an import whose ranges hold, and up to about thirty otherwise. The sill's first well now ends at 18.64 m, against 15.75 m before and 18.71 m for its steady period.

## Faults of the first importer

It advanced by time, which does not identify a stress period of length 0; it now reads MODFLOW's period counter. Terms that MODFLOW keeps on the right-hand side
(XT3D `RHS`, explicit ghost nodes) did not respond to pumping, which cost 0.13 m; the temporary copy makes them implicit.

## Error against MODFLOW

The largest error against MODFLOW 6.8.1, on the [test valley](../../python/tests/modflow_valley.py) of 705 cells, at least 20 m of saturated thickness and 30 devices:

| pumping, relative to the model's | largest change of an unconfined head | confined | unconfined, fixed thicknesses | unconfined | unconfined, with `NEWTON` |
| --- | --- | --- | --- | --- | --- |
| 0 | 1.8 m | 2e-8 m | 0.20 m | 0.068 m | 0.059 m |
| 1 | 0 | 2e-8 m | 1e-7 m | 1e-7 m | 2e-6 m |
| 1.1 | 0.18 m | 2e-8 m | 0.019 m | 0.0008 m | 0.0006 m |
| 1.5 | 0.9 m | 2e-8 m | 0.090 m | 0.020 m | 0.015 m |
| 2 | 1.8 m | 2e-8 m | 0.17 m | 0.084 m | 0.062 m |
| 4 | 5.4 m | 2e-8 m | 1.2 m | 1.0 m, out of range | 0.66 m |
