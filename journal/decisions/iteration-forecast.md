# Predicting iterations in the planner

## Problem

The planner counted one sweep for every stage. For a SONATA stage it printed 2.2 s and 11.5 kB; the stage ran for the whole cycle, sent 3 MB
and stayed partial. `tracked_gradient` ended a cycle on 20 processes at a bound of 2e-6, and `gradient_descent` never settles. A user learned all
that only by running the mesh.

## Options

| option | for | against |
| --- | --- | --- |
| a formula for each method, from the Laplacian's spectral gap (not built) | instant at any size | seven formulas with fitted constants, none for a user's processor; the power method depends on another gap |
| the simulator (not built) | exact for given readings | the planner has no readings, and would depend on the testbed |
| run the `Processor` centrally in lockstep (shipped) | one mechanism for all processors, with their real checks | random inputs; up to 2.5 s a stage |

In one iteration every device updates once, and each link delivers with its planned loss. Two constants turn iterations into seconds and bytes. They
were fitted on the first two columns below and on two more meshes. The last two columns are new meshes. Cells are predicted / simulated seconds on `calm`.

| method | 20 devices | 100 devices | 30 devices, new | 100 devices, new |
| --- | --- | --- | --- | --- |
| `push_sum` | 26 / 58 | 203 / 182 | 40 / 38 | 319 / 253 |
| `push_flow` | 84 / 123 | 462 / partial | 86 / 86 | 603 / partial |
| `admm` | 23 / 28 | 51 / 47 | 28 / 28 | 56 / 46 |
| `sonata`, step 2.6 / (n L) | 249 / 206 | 1,039 / partial | 232 / 267 | 2,016 / partial |
| `gradient_descent` | never / partial | 17,000 / partial | never / partial | 40,000 / partial |
| `cola` | 70 / 92 | 308 / partial at 20 devices | 45 / 93 | 406 / partial |
| `power_method` | 18 / 53 | 66 / 129 | 16 / 77 | 327 / 122 |

At 1,000 devices the run is cut short and extrapolated: `admm` gives 122 / 107 s and 770 / 630 kB. The power method is the worst, probably because its gap
depends on the sampled diagonal and its progress on the timing of the checks.

## Wrong guesses

- **One message for each link and iteration.** The bytes came out at half of the simulator's, since devices do not wait for replies. Hence the second constant.
- **Dropping a message that equals the last one**, as the runtime does, left the power method silent for good: it predicted "never" for stages that settle in 53 s.
- **The runtime's own relative error.** Independent random inputs put regression coefficients near 0, where a relative error is hardest to reach. It predicted 236 s
  for a 12-device stage that took under 79. The model now divides by the largest element.
- **One threshold for the warning.** Four runs predicted at 220 to 236 s of the 255 available ended partial. The warning now starts at two thirds.

## The tracking step size

The first fix for `tracked_gradient` was a smaller constant, 2.6 in place of 4 in c / (n L). It won on the three meshes that it was chosen on, and lost on two of the next four.
The prediction ranked the two steps as the simulator did in 7 of 8 comparisons, so the planner now tries six steps and keeps the one with the fewest iterations.

| mesh (devices, seed) | c = 4 | c = 2.6 | chosen by the planner |
| --- | --- | --- | --- |
| 20, 1 | partial | 208 s | partial at 2e-6 |
| 20, 2 | 270 s | 232 s | 222 s |
| 20, 3 | 285 s | 246 s | 237 s |
| 20, 4 | 190 s | 195 s | 253 s |
| 20, 5 | 214 s | 187 s | 206 s |
| 20, 6 | 128 s | 191 s | 128 s |
| 30, 4 | 185 s | partial | 185 s |
| 50, 1 | no answer | partial | 216 s |

It adds up to 1.7 s of planning. It is no cure: the method stays about seven times slower than `admm`, and on the first mesh the model picks the wrong step.
`gradient_descent` was left biased, since removing the bias is what gradient tracking is.

## Many samples for each device

An array is plain input fields `x_0`, `x_1` and so on, so no stored or wire format changed and each element keeps its limits. The price is the limit of
256 numbers. Submitting sufficient statistics would lift it for the squared loss alone, and a corrupt device could then submit a matrix that no samples give.
The proximal step was a scalar bisection, which exists only for one sample. Coordinate ascent on the samples' slopes replaces it for any number.
