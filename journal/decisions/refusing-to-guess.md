# The planner refuses to guess

Three known issues gave settled, wrong answers from files that looked valid: a misspelled farm escaped its cap, a sorted nodes.csv moved every well, and a nonlinear aquifer was off by up to a default tolerance that nobody had chosen.
Each had been left open by the same argument: the right and the wrong files are identical, so no rule can tell them apart. That is true, but it only shows that the operator must say which one is meant.

## Groups

| option | result |
| --- | --- |
| Refuse an uncapped name that resembles a capped one (edit distance, shared words, short labels). | It took 40 lines and 20 examples, and missed `HC` for `Hollow Creek`. Deleted. |
| **Require a row, a cap or `none`, for every group of a capped column.** | Chosen. Every misspelling is an unlisted group. A district that caps 3 of 60 farms adds 57 rows once, and the error lists them. |

The caps.csv files beside the fixtures of earlier releases got those rows, as the upgrade step asks. Their plans and states are unchanged.

## Rows

| option | result |
| --- | --- |
| Always require wells.csv. | Safe, but it breaks every documented directory and every generated scenario. |
| Note a recharge.csv in another order. | The former behavior. A note does not stop a wrong answer. |
| **Keep the order of nodes.csv unless other evidence contradicts it.** | Chosen, with `--rows-in-node-order` as the declaration. |

One piece of evidence is the order of recharge.csv. The other is geometry: an aquifer couples nearby cells. For up to 256 rows, the planner ranks each coupled device by its distance. The sum of those ranks is
refused if it is closer to that of random pairs than to that of nearest neighbors, and only if those two are twelve standard deviations apart, so a mesh below about 25 devices gets no verdict. Six was a wrong guess: it refused a correct
mesh of 12, whose sum lay up to 74% of the way to random. From 24 devices on, 120 generated meshes of each size reached at most 39%. Ranks need no length scale, so farms of
different density do not matter, and missing positions tie at rank 0. A sort that keeps most neighbors together, with a recharge.csv that was sorted too, still passes. Which row is whose thus remains an assumption.

The planner also used to accept a changed matrix if it looked like a permutation of the previous one. That heuristic is deleted, and such a plan needs the declaration.

## Nonlinear models

No linear system removes the error of second order, so the remedy is consent and disclosure: `head_tolerance_m` has no default, and each answer repeats it. Adding it to `error_bound` was rejected, since that bound is relative and
proven, while the tolerance is absolute and measured on sample pumping patterns. Every such answer would also have been partial.
