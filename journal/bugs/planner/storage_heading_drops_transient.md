# Another heading for the storage made a transient aquifer steady

Found by a model tester on running agents (`storage_heading_drops_transient`). With the heading `Storage (ft2)`, the plan also dropped `initial_head_m`, and the first head settled at the equilibrium of 12 m instead of 20 m.

**Cause.** The two columns were required together in one direction only.

**Fix.** `initial_head_m` without `storage_m2` is refused, and with it the script's plan. A plan that lacks both ends the stored heads, which [needs consent](../fleet/K3.md).

**Test.** `initial_heads_without_a_column_of_storage_are_refused`.

**Cost.** A steady model's file must not have the column `initial_head_m`.
