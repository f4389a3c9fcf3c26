# A flooder stayed cut off after its repair

**Partly open.** Found by the fault search.

**Symptom.** A neighbor that flooded was shut out until the cycle ended, even once it was repaired.

**Cause.** The shut-out had no other end.

**Fix.** It ends when the budget has refilled in two cases. A device whose rounds are stalled readmits the neighbor, which serves a quorum that needs it. And a neighbor that has restarted, as it does for new firmware, is
readmitted [as after a crash loop](crash_loop_shuts_link.md).

**Tests.** `a_neighbor_whose_flood_has_stopped_is_readmitted_if_the_round_needs_it`, and `resilience::floods::a_flooder_settles_after_a_restart_with_repaired_firmware`.

**What remains.** A flooder that stops without a restart, and that no round needs, settles only in the next cycle: `known_issue_a_flooder_that_stops_without_a_restart_settles`.
Its silence proves nothing, since a flooder that is shut out sends little anyway. Readmitting every silent flooder made that test pass, and three tests of floods exceed their traffic limits, by 2.5 to 25 times.

**Cost.** None beyond that of the crash loop's fix.

**A corrected test.** The first test also asserted that no round had bound when the flood ended. But a flooder that is shut out pauses, is readmitted, and may get its record through, so that depended on the random streams. It now asserts
that 10 s into the cycle, and runs with a flood that ends there as well as with the original one.
