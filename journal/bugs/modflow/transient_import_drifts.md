# Transient imports settled up to 18 m from MODFLOW

**Found by** two model testers, who compared settled heads with the mf6 program under `head_tolerance_m=0.1`.

| model | error | cause | fix |
| --- | --- | --- | --- |
| convertible storage, from a steady stress period (`district/modflow_storage_ignores_top`) | 1.2 m | `ICONVERT` was read only in a transient period, so no range ended at the top. | A transient import always reads it. |
| dry cells under `NEWTON` (`district/modflow_dry_cells_store_water`) | 0.4 m | A cell above the water table had its specific yield. | It stores nothing, and a convertible storage's range also ends at the bottom. |
| a basin behind a sill, from a transient period (`district/modflow_range_checks_one_step`) | 0.45 m | The confirming runs took one time step, which storage dominates. | They [take many](../../decisions/modflow-import.md#transient-imports). |
| a lake that is not at equilibrium | 0.65 m | The worker removed the storage term with `ISS = 1`, which also moved the lake to its steady stage. | It switches off only STO. A lake that drifts beyond the tolerance is refused. |
| UZF | 0.3 m | The unsaturated zone stores water, and its wetting front arrives later. | The runs narrow the ranges, or refuse the model. |
| TVS | 18 m | The mesh's storage is constant. | A later change by TVS or TVK is refused, and the runs judge one in the imported step. |

**Test:** `python/tests/test_modflow_transient.py` imports ten models, and compares each with mf6 over 120 steps of even and of random seasonal pumping, at the largest rate that stays in range and at three times that.
Four further models must be refused, and mf6 confirms that their heads move by themselves.
