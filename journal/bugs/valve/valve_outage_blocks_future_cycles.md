# Outage water under a wrong clock blocked later cycles

Found by a model tester on running agents. A device that was cut off, with a clock 120 s ahead, delivered outage water. After its return it skipped six cycles whose water its agent offered.

**Cause.** The controller remembered those deliveries by the wrong clock's cycle numbers.

**Fix.** It remembers the latest outage delivery by its boot clock, and converts that with the current mesh time. That also blocks the cycle in which the delivery really fell.

**Test.** `test_outage_water_under_a_wrong_time_blocks_only_its_true_cycle`, which failed before.

**Cost.** A forward step of the mesh time just after an outage delivery can skip the next cycle.
