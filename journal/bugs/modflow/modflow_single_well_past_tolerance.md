# One busy well took a settled head beyond `head_tolerance_m`

Found by a model tester on real agents.

**How it showed.** In a transient unconfined model, one of 16 wells pumped far more than the others, and its head was 0.61 m off. 10 of 278 random models exceeded 0.55 m, with up to 0.81 m.

**Cause.** The importer confirmed the range only with all wells at their limits. Little water then flows between their cells, so the change of transmissivity hardly shows.

**Fix.** A convertible cell's range ends where the second-order error of Dupuit flow reaches the tolerance. Further runs take each of up to 8 groups of wells to its limit while the others stop.
All runs must stay within three quarters of the tolerance. That margin is empirical: no finite set of runs bounds an arbitrary model.

**Failed attempts.** They were checked at 10 vertices of each model's valid allocations, from a linear program.

- Taking a well to the widest limit and clipping every head made each pattern like that of all wells: 0.91 m. A well now stops where it alone takes any head out of range.
- Without the margin, mixed patterns reached 0.57 m.
- Shrinking only the fall left no range if the rise of the stopped wells caused the error.

**Test.** `test_one_well_at_its_limit_is_within_the_tolerance_of_modflow` failed before the fix. The 10 models are within 0.34 m at those vertices, and the tester's heads are `out_of_range` on real agents.
`test_the_valid_range_follows_the_type_of_the_cell` checks the rule for the thickness, so it passes a tolerance that does not bind, and then checks the narrower ranges of the default.

**Cost.** Up to 8 more runs of MODFLOW for a model that is not linear, and more where a limit shrinks. The wells' ranges are narrower.
