# Open: the planner's prediction can be too low

Found by a model, by reading the project's records. The state below is by reading the code, the tests and the journal; nothing was run.

**Symptom.** On `hopping`, a mesh of 4,000 devices [took 211 s against a predicted 99 s](link-prediction.md). The manual of 0.3.0 gave factors of 0.4 to 5 for `power_method`. So `plan` may omit its warning about the deadline.

**Cause.** Not traced. On `hopping`, meshes with equal predictions differ threefold, so no factor fits them all.

**State.** No fix was attempted for this entry, and it has no test of its own. The figures were not measured again for it.
