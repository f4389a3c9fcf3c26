# The tag of an iteration could return to an earlier round

Found by reading `pipeline/hosting/mod.rs`, and not seen in a run. Once the binding iteration is overdue, a device runs its unit beside that of a later round.

**Cause.** Both units published their samples under `iterate:STAGE`. The tag's version increased, but its value, which states no round, could alternate between the two input snapshots. Settled answers were not affected.

**Fix.** A stage's tag gets no sample of a round before that of its latest sample.

**Test.** `a_tag_gets_no_sample_of_the_binding_round_after_one_of_a_later_round`.

The simulator's version monitor orders binding rounds and other rounds separately. It now also reports a value of another round after one of a later binding round, which that separation had left unchecked.
