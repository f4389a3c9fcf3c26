# Heads settled 2.1 m off, within their valid ranges, when a stream ran dry

Found by a model tester who tried to break this release's ranges for routed boundaries. A lake whose outlet stops did the same.

**Cause.** The ranges were extrapolated from one MODFLOW run that raised the heads by 0.1 m. A stream's stage hardly changes until its flow is used up, and then its leakage stops. A small probe in the other direction cannot see that.

**Fix.** The probe only proposes the limits. MODFLOW then runs at the lower and at the upper limit, and each is halved until the error there is within `boundary_tolerance_m`. The error grows with each head's change, so the limits bound it.

**Test.** `test_heads_are_out_of_range_before_a_stream_runs_dry`. Without the fix, heads in range were 0.735 m off.

**Cost.** An import with routed boundaries runs MODFLOW 2 to 32 more times, and its ranges can be narrower.

**A first version** let those runs pass the other limits, such as a seepage face. That error then narrowed ranges for no reason, which `test_the_ranges_end_at_the_levels_of_streams_lakes_seepage_and_reduced_wells` showed. The runs now stay within them.
