# A cycle can last longer than its critical path

Found by a model reviewer of the code. **Open.** A trace starts at the recorder's agent, the regions' leaders and the ends of faulty links, so a device elsewhere may settle after the deadline in an `on_time` cycle.
One that misses the whole cycle says so in its delivery report, which makes the cycle `late`. Standby links are not measured either.

**Attempt.** The trace also started at the devices farthest from the leaders and from each other. The table has the last device's time minus the explained duration, as the median and the maximum of 12 cycles: seeds 1 to 4 of a grid with links of 100 ms.

| devices, loss | as it is | 1 farthest | 4 farthest |
| --- | --- | --- | --- |
| 25, none | 0.08, 0.17 s | 0.01, 0.09 s | 0, 0 s |
| 64, none | 0, 0.12 s | 0, 0.09 s | 0, 0.05 s |
| 25, 20% | 0.30, 0.95 s | 0.20, 0.37 s | 0, 0.51 s |
| 64, 20% | 0.70, 2.33 s | 0.33, 2.71 s | 0.31, 3.14 s |

I expected depth to decide. Under loss the last device is the one whose frames were lost, wherever it is, and the maximum did not fall. The change was dropped.

**Left to try.** Each late device could push a health report. In a cycle that is late everywhere, that is one report from every device and another at the recovery, so it needs a maximum that is aggregated up the tree.

**Test.** `known_issue_a_cycle_lasts_longer_than_its_critical_path_on_lossy_links`.
