# The Processor trait: how an iteration gets a label

## Problem

A user writes an update rule in about 30 lines. Its answer may be called settled only on a real bound, while
neighbors restart and 2% of devices lie.

What happens with no protection was measured with `examples/failures/unprotected.py`: lockstep, no loss, the
`valley` scenario with seed 1, and the recharge as Jacobi's right-hand side. Relative error over honest devices,
as median / largest / share of devices above 1e-6:

| corrupt devices | point Jacobi, 1,000 | push-sum, 1,000 | point Jacobi, 4,000 | push-sum, 4,000 |
| --- | --- | --- | --- | --- |
| none | 3e-16 / 1e-15 / 0% | 2e-13 / 3e-13 / 0% | 3e-16 / 3e-15 / 0% | 2e-13 / 3e-13 / 0% |
| all 2% | NaN everywhere | NaN everywhere | NaN everywhere | NaN everywhere |
| without `nan` and `huge` | 1e-4 / 0.37 / 87% | 0.094 / 0.28 / 100% | 6e-4 / 0.74 / 96% | 0.059 / 0.19 / 100% |
| `covert` and `subtle_bias` only | 2e-6 / 1e-3 / 59% | 1.2e-4 at every device | 1e-6 / 2e-3 / 51% | 2.1e-4 at every device |

The third row is what a filter on implausible values would leave. The last matters most: push-sum agrees
perfectly on a wrong mean, so neither agreement nor "stopped changing" can be the test.

## Decisions

**Check a candidate against the signed inputs, and never the iteration's invariants.** The first plan was to mark
push-sum unverifiable, since the spread of its estimates bounds the error only if mass is conserved. But the check
sweep sees every record, so the sum of (input - candidate) is exact at no extra cost. The same holds for a gradient
norm, and for COLA once the candidate is the misfit vector and not the per-device elements. All built-in
iterations are therefore verifiable. With one device of 12 biasing its push-flow messages by 1e-3, the stage ends
`not_converged` with a stated bound of 8.76e-5, which is the true error to three digits. In the runtime, garbled
records get their devices excluded first: `valley` at 50 devices settles by push-sum in 75 s, with no violation.

The price is that a corrupt device that is not excluded can keep such a stage partial. The row of a linear system
can move to another host; a device's own iteration has no generic equivalent.

**Two sweeps an attempt.** The first waits for convergence and the second checks. Options for making a per-device
check about one vector, weighed and not all built:

- Passing boundary values up the zone tree takes one sweep, but a payload grows with the boundary times the
  dimension, and has a limit of 16,000 bytes.
- One additive hash that cancels over the mesh is smallest, but devices that choose their own values can search
  for a cancelling set (the generalized birthday attack).
- Shipped: one hash for each pair of linked cells, compared where they meet. About 24 bytes for each pair that
  crosses a zone's border.

The snapshot is appended to ordinary messages, so the iteration does not pause and the processor never sees a
gap in its neighbors' values.

**A median as the common candidate.** A device commits the first time it believes it has converged, which can be
far too early, and a restarted device is far off. A mean would inherit those errors.

**Stop before the cycle ends, and report the value with its bound.** Two wrong guesses here:

- The first budget assumed sweeps of 2 * sqrt(n) hops. It left out the runtime's fixed slack in each timeout,
  and on 12 devices with one corrupt a 60 s cycle ended with no answer at all. The budget now uses the runtime's
  own `Timing`; in a 300 s cycle the last check ends 240 to 275 s after the round starts.
- The check of a common candidate first planned no iteration, as it reads no commits. The runtime drops an
  iteration's state in a sweep that plans none, so that check now plans one with a zero timeout.

## Restart search

Eight processor configurations on the 12-device test mesh, with 20% loss, stalls, and four random crashes or
pauses of one or two devices each, on 150 seeds: 1,200 runs, twice. No settled answer was wrong and no bound was
below the true error. One run of the first 1,200 lost its cycle: the restarts held up a sweep until two devices
timed out into the next round, just before the others saw progress and stayed. Those then iterated against two
frozen neighbors, stuck at 1.1e-6, until the budget ended.
