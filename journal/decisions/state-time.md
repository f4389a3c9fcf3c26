# The time of a stored state

A state was stamped with a cycle number, and every stage took the difference to the present one at face value. Model testers showed four consequences on running agents: wrong clocks refilled allotments, a new period scaled the pumping, long gaps had an unbounded error, and so had long runs.

## Wrong clocks

A step back behind the state's time has two explanations: the clocks are behind now, or they were ahead before. No device can tell which.

| option | after clocks that were behind | after clocks that were ahead |
| --- | --- | --- |
| Store the larger of the two cycles, and go on allocating. | The usage is right unless a reset lies in the outage. The heads are not: the pumping comes before the outage's steps instead of after them. | No reset and no skipped step happens until the time has caught up, and all of it is settled. |
| The same, with the pumping's response in a second vector that is added after the outage's steps. | Nearly right. Cycles of 1970 have another phase than true ones, so "right clocks" define no exact result. | as above |
| Keep a checkpoint from before each gap, and undo the gap. | no effect | Right, at twice the state's size for ever, since clocks may return at any time. A second outage at the return is still unknown. |
| Bind no cycle below the state's. | right | No stage ever gets a binding round, and no answer says why. |
| **Bind it, and make the stages partial that would change the state.** | right, without an operator | partial, with the remedy |

The last is the only one that is exact, since nothing is allocated that the state would have to place in time. It costs the water while the clocks are wrong. An allotment is exempt if no reset lies between the two times.

My first version recorded the step only in binding rounds. That misses clocks which were ahead for longer than their error: they return into cycles that are used, so no round binds until they have passed the state's time, and the heads settle wrong. Every round's header now carries the step, and a repeated cycle gets a round for that purpose.

A model tester then found three ways in which this stopped the water for good without need: [an exact correction](../bugs/state/exact_correction_stops_irrigation.md), [a late one](../bugs/state/late_correction_stops_irrigation.md) and [an allotment's later resets](../bugs/state/allotment_stays_stopped_after_resets.md).

A round that binds nothing has a time that a corrupt site can shift by two round timeouts. So it records only a step of over three, and a smaller one into used cycles goes unnoticed.

## Gaps

With `E = (S + A)⁻¹ S`, a gap of n cycles is `Eⁿ`, and a round has 64 phases. `Eⁿ` is a smooth function of the operator `W` of one step of about n / 20 cycles, so a Chebyshev series in `W` converges by a factor of about 2.4 for each solve, whatever n is. Cycles of several lengths only change that function.

These are the degrees for a truncation of 1e-11, with the step of `W` at n / 16. The rate is the fastest decay in one cycle, by Gershgorin's bound.

| n | rate 0.001 | 0.03 | 1 | unbounded |
| --- | --- | --- | --- | --- |
| 17 | 9 | 9 | 13 | 17 |
| 144 | 8 | 10 | 23 | 25 |
| 1,000 | 8 | 19 | 26 | 27 |
| 100,000 | 23 | 27 | 27 | 27 |

A step of n / 4 needs up to 37, and n / 32 up to 28. On 16 rows with heads of 50 m, the true error after a gap of 144 was under 1e-11 m, and after 50,000 cycles under 8e-9 m. The bounds grew by up to 6e-9 and 6e-6 m.
The bound of a gap is computed from the last polynomials, which grow if an eigenvalue is not real. It is an estimate, and not a proof: it was at least 25 times the true error in every trial, also with advection.

Rejected: catching up over several rounds would never finish a winter, and adding the old discretization error to the bound would leave the heads partial for ever.

## Accumulated error

In a diagonally dominant system, a step does not amplify the largest error. So the sum of the steps' bounds is a bound, and the state carries it in 4 bytes. A year has 105,120 steps, so each may add about 1e-12.

| method | a year's bound, relative to the head |
| --- | --- |
| `direct` phases, 105,120 steps in a closed basin with storages that differ 100-fold | 2.6e-9, with a true error of 4e-12 |
| speculated `direct`, extrapolated from 12 cycles of 12 devices | 4e-8 |
| `jacobi`, likewise | 2e-9 |
| `block_jacobi`, likewise | 5e-8 |

The former rounding of stored heads alone would have added 2e-7 a year, and the former target of 1e-9 for a step 1e-4.

## Compatibility

All of this changes results, so it applies from `numerics_version` 3. A manifest of an earlier release keeps its numerics, and its bugs, until the operator plans again. On 12 real agents, a mesh of f040e541 kept its heads and balances through the upgrade and the next plan, and `verify` recomputed all 18 recorded cycles: old ones, a failed stage, a gap of 300 cycles and clocks that were behind. The solver plan keeps format 3: the gains of another step length follow from the planned ones.
