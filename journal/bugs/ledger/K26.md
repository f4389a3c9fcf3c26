# Outage water under a wrong clock was billed in the wrong period (K26)

A review of the manual found this. A cut-off device dates outage water by its own clock. If that was ahead, the water was billed in a later cycle, and the agent refused the claim of that cycle.

## Fix

The agent remembers the monotonic time of each such report. Its next binding round confirms the mesh time, and so gives the true time of the water. If that differs by over a period, it appends a `Redated` entry, which cancels the first one, and the delivery with its true time.

Rewriting the entry was rejected. A replica on the cut-off side may already hold it, and the ledger would then bill it in both cycles. The pair of entries gives the same bill in any order of arrival.

## Test

`outage_water_under_a_wrong_clock_is_billed_in_its_true_cycle_and_blocks_no_later_claim`.

## After a restart

No clock measures the time across a restart, and the wall clock may have been set during it. Moving all unconfirmed water by the new boot's error would spoil right dates, so the rule needs a proof.
If an earlier boot has dated water to after the true start of this one, its clock was wrong. Its water then moves by this boot's error, unless that puts it before the last confirmed cycle on the disk. This needs no further stored field.

`outage_water_under_a_clock_that_is_ahead_is_billed_in_its_true_cycle_after_a_restart` was the known issue's test, and has a second offset now.

## What remains

A wrong date that is possible stays, as does one whose clock was set during the restart: `known_issue_outage_water_under_a_clock_that_is_behind_stays_misdated_after_a_restart`.
