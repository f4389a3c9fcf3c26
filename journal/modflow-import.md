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
