# Outage water under a wrong clock was billed in the wrong period (K26)

A review of the manual found this. A cut-off device dates outage water by its own clock. If that was ahead, the water was billed in a later cycle, and the agent refused the claim of that cycle.

## Fix

The agent remembers the monotonic time of each such report. Its next binding round confirms the mesh time, and so gives the true time of the water. If that differs by over a period, it appends a `Redated` entry, which cancels the first one, and the delivery with its true time.

Rewriting the entry was rejected. A replica on the cut-off side may already hold it, and the ledger would then bill it in both cycles. The pair of entries gives the same bill in any order of arrival.

## Test

`outage_water_under_a_wrong_clock_is_billed_in_its_true_cycle_and_blocks_no_later_claim`.

## After a restart

The first fix kept the monotonic times in memory. A second one moved an earlier boot's water only if that was dated to after the restart, on the belief that no clock measures the time across a restart.
That belief was wrong: the system's monotonic clock spans a restart of the agent, and the agent already read it for the ages of inputs. And a date that was raised to the last confirmed cycle had lost the clock's reading.

The stored state now lists each unconfirmed delivery with both readings.

| the restart | rule |
| --- | --- |
| of the agent | The monotonic clock gives the true time, whatever the device's clock did. |
| of the system, and the clock is ahead | The water moves by the present error. A power failure makes no clock gain time. |
| of the system, and the clock was before the last confirmed cycle | The same, since it was provably behind. |

No water moves to before the last confirmed cycle, or to after the restart.

Tests: `outage_water_under_any_clock_is_billed_in_its_true_cycle_after_a_restart_of_only_the_agent` and `outage_water_under_a_clock_that_is_ahead_or_provably_behind_is_billed_in_its_true_cycle_after_a_restart`. Both failed before.

**Cost.** About 65 bytes of the stored state for each unconfirmed or moved delivery, for at most 2,016 of them. A moved one stays for 14 days.

## What no rule can date

The system reboots, and the clock is then behind by an hour, but after the last confirmed cycle. Either it was behind during the delivery too, or it was right and stood still for an hour without power, as a saved clock does.
The disk and all later readings are equal in both histories, whose true dates differ by that hour. The second is the common one, so the date stays: `known_issue_outage_water_under_a_clock_that_is_slightly_behind_stays_misdated_after_a_reboot`.
The same holds for a wrong clock that is set during the reboot.
