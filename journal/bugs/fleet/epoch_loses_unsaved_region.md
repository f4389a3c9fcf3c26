# An epoch without a region's sites loses an unsaved state (`epoch_loses_unsaved_region`, open)

Found by a model tester on 72 real agents. All 15 site members of one region died 6 s after the window, when every device had its answers. An epoch that declared them lost gave `state_lost`.
A suspension at the same moment kept the state, and so did the epoch with a period of 30 s and a failure 26 s after the window.

## Cause

By the code, the backup has the table that the binding round has read, but only site members compute the next state. A running log gives the region a new site, which does that. A log migration only selects among stored states.

## Not fixed

Backup members would have to fetch the round's results and compute the next state too, which adds traffic to every cycle. That was not measured.

## Test

`fleet::state::recovery::known_issue_an_epoch_loses_the_state_if_the_sites_of_a_region_fail_before_they_save`.
