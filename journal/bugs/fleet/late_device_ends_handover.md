# A switch overtook the save, or waited without a remedy (K5, K51, `late_device_ends_handover`)

A model tester showed on 36 real agents that a device which was off during `update-manifest`, and returned in a blackout, made the whole mesh switch without its state. K5 is the same for a manifest that is submitted during the outage.
K51 is the other side: if the old log could not go on, only a plan that discarded the state ended the wait.

## Cause

- A device that stored a manifest while its log was stopped took it for the log's repair, and switched by its timer.
- A waiting device took one switched neighbor as proof of the save. That neighbor may have had no way to wait, or may have been installed with the new manifest.
- The log migration looked only at decided tables, although the sites had usually computed the next state.

## Fix

The exception for a stopped log is gone. A device that knows of the save stores that with its switch, and floods `StateSaved`; only that, or a decision of the new log, releases a waiting device.
The repair of a stopped log is an epoch, which now [keeps the state](epoch_loses_state.md). If a switch still overtakes the save, the log migration takes the computed state from the site members' disks.

The tester suggested passing the handover's state on with the manifest. That fixes the script, and leaves K5.

## Cost

A plan that repairs a stopped log, as by new links, needs `--new-epoch` if the workflow has state. Each link carries one further message of 3 bytes in each session.

## Tests

In `fleet::state::aquifer`: `a_manifest_that_is_submitted_during_an_outage_does_not_lose_the_state`, `a_device_that_was_off_at_the_submission_does_not_end_the_wait_for_the_state` and `an_epoch_ends_the_wait_for_a_log_that_cannot_go_on_and_keeps_the_state`.
