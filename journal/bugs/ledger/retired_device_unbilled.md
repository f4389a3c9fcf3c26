# A device that was retired while the recorder was down was unbilled

Found by a model tester on running agents. The recorder started after five fleet changes, each of which retired a running device. For two cycles, `export` named two devices as silent after their report, counted them as absent, and exited with 0. One of those cycles released 5.58 m³ of the 6 m³ that it had allocated.

The recorder cannot ask a retired device for its receipt, so only its neighbors can confirm it.

| cause | fix | test in `device_receipts.rs` |
| --- | --- | --- |
| A device announces an outcome only to neighbors that have not announced it, and a retired one sends no hello after the cycle. | Once it has stored its retirement, it announces its binding outcome to all of them. | `a_device_that_is_retired_while_the_recorder_is_down_is_billed` |
| Only the announcement of a complete outcome counted, and the switch ends an iteration. | At the switch, that of the last outcome counts. | `a_device_that_is_retired_during_the_iteration_is_billed` |
| A hello counted only under the cycle's manifest, so a switch also removed the evidence for devices that left later. | The sender's key gives its id in that manifest. | `neighbors_confirm_each_device_that_fails_after_a_cycle_with_a_fleet_change` |
| A retired device that nobody confirmed was taken for a failed one. | If it was retired while it kept its receipt, `export` and `verify` exit with 3. | `a_retired_device_that_no_neighbor_confirms_makes_its_cycle_incomplete` |

All four tests failed before. On 12 running agents with four retirements in four cycles, 78.5 of 88 m³ were billed before the fix, and all after it. That run revealed the third cause, which the first draft had missed.

**Rejected.** Handing the signed receipts to the neighbors would also cover a whole retired farm. It needs a new message, which earlier agents count as invalid.

**Cost.** A retiring device sends one message to each neighbor for each binding outcome. An agent keeps the former manifest in memory until its next offer. If a device fails between its report and the result, and is replaced [before a later cycle shows it absent](replaced_device_fails_verify.md), that cycle stays incomplete.

## Still open: a device that was absent in the round

A device is cut off during the round, gets the result later in the cycle, and is retired before a recorder has asked it. Its water is unbilled, and `export` does not name it.

A model found this after the fix, in three runs of 20 agents with 8 s cycles, about 100 faults each, fleet changes and stopped recorders. Of 2,501 deliveries, none was double, and three were unbilled in a ledger: this case, a second absent device that was not traced, and a device that was killed for its replacement just after its offer. Three offers in a cycle's last 50 ms were billed and not delivered.

**Why it stays.** A device that has restarted after the round sends the same announcement, and its valve [must skip that round](restarted_absent_device_unbilled.md). So the neighbors' receipts are equal in two histories that need different bills. Only the device's own receipt differs, and handing that over needs the new message. Exiting with 3 for every absent device that is retired would fail the export after each replacement of a dead one.

**Test.** `known_issue_an_absent_device_that_gets_the_result_and_is_retired_is_unbilled` is expected to fail.

**Closed.** Other devices hold the [reports](../../decisions/billing.md) of a retired one: `an_absent_device_that_gets_the_result_and_is_retired_is_billed`.
