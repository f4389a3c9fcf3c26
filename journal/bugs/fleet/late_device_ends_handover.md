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

## Further triggers

Model testers found these on real agents while the fix was under way.

| script | cause | fix |
| --- | --- | --- |
| `second_plan_deadlocks_switch` | Half the devices ran version 2, whose log had no decision, and all waited for a save before version 3. | A log without a decision has nothing to save, and `StateSaved` of version 2 releases the devices on version 1. |
| `large_retirement_skips_handover` | Retired council members did not count as reachable, so no device waited. | They count, and a retired member stays while it holds an unsaved decision or lock. |
| `stored_plan_waits_for_dead_link` | A cut-off farm waited for a neighbor of the former manifest, and a submission there changed nothing. | A submission at a device that is out of contact, and that gets a new neighbor, makes that device switch. It learns of the save over the new link. That still takes the operator. |
| `retired_agent_confirms_report`, `retired_device_keeps_report` | A retired device resumed the former manifest at every boot if the workflow had state, and never otherwise. | It resumes only while it holds an unsaved round or unsent reports. During such a boot it refuses reports with `device_retired`. My first version lacked that refusal, and failed the first script's control, whose device had an unsent entry. |

## Cost

A plan that repairs a stopped log, as by new links, needs `--new-epoch` if the workflow has state. Each link carries one further message of 3 bytes in each session.

## Tests

In `fleet::state::aquifer`: `a_manifest_that_is_submitted_during_an_outage_does_not_lose_the_state`, and `an_epoch_ends_the_wait_for_a_log_that_cannot_go_on_and_keeps_the_state`.
In `fleet::state::recovery`: `a_device_that_was_off_at_the_submission_*`, `a_second_plan_near_the_switch_*`, `a_plan_that_retires_a_third_*` and `a_cut_off_farm_*`.
The first versions of the first two passed without the fix: one late device was a committee member, and one outage was too short for any device to notice.
