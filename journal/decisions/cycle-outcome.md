# The latest cycle, and whether it was on time

## Problem

Five views read one ledger. "Latest" was the highest round in the dashboard and MQTT's `cycle`, the highest start in the metrics, and the highest traced cycle in `explain`. "On time" used the critical path in some of them, and a failed stage counted in one.
Testers saw [no alert with every device dead](../bugs/monitoring/metrics_frozen_after_clock_step.md), and [a green cycle without water](../bugs/monitoring/views_disagree_on_late_cycles.md).

## The outcome

`health/outcome.rs` derives it when a cycle is read, since the path and the devices' statements arrive after the round. A stored column would have needed corrections and a check in `verify`.
The cost is that a scrape reads the latest cycle's rows and reports, where it read three columns; that was not timed at 4,000 devices.

A path without a result made the old alert fire and left `explain` content. It is what a recorder traces while its own agent is cut off, so it now counts only if the regions' duration is unknown.
MQTT cannot be asked again, so it repeats a recent cycle whose outcome has changed.

## The latest health report

Rounds have an order without a clock. Reports and paths have only dates.

| option | why not, or why |
| --- | --- |
| the order of insertion | A holder's page brings older reports after the sweep's newer one. |
| ignore dates after the latest cycle | No report would count in an outage, and the false dates return when the time reaches them. |
| ignore dates after the reader's clock | They return too, and the office's clock may be the wrong one. |
| delete future rows at each write | One recorder whose agent is in 1970 would delete the whole history. |
| **the writer marks the latest row, and a row in its future loses the mark** | chosen: two small tables, which earlier releases ignore |

A holder keeps future reports after the correction. The recorder used to date those to the present, so each restart of it would have made them current again. It now discards them and asks the device.
If only the recorder's agent is behind, all pushed reports are discarded, and the sweep of 64 devices in a cycle is the only source.

## What `explain` shows by default

I first made it the latest cycle and nothing else. With a dead device and a period of 3 s, that cycle had no path in 40 of 40 calls, since a trace ends after the next round. So the latest traced cycle follows it, and the exit code covers both, as `NexmoorCycleLate` does.
