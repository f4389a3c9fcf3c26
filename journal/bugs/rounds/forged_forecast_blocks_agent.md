# A forged forecast blocked the agent that merged it

Found by reading the decoders that [forecasts](../../decisions/speculation.md) reach. No release has the bug.

**Cause.** A sketch's grid halves its resolution along the two axes in turn, until its encoding fits 160 bytes. The count of halvings saturates at 255, and then selects the same axis for ever.
Sketches used to arrive only in certified summaries, whose grids stay far below that count. A forecast is signed by one device. So one corrupt member of a site could send a grid with a high count and 100 rows, and the region's leader or the proposer never returned from encoding it.

**Fix.** A grid that reaches 255 halvings is sent empty, which costs the round a phase at most. The decoder also refuses more runs than 160 bytes can hold.

**Test.** `merging_a_forecast_with_a_forged_grid_terminates`, which timed out before the fix.
