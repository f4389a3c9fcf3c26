# Bugs

Each entry records one bug: how it showed, its cause, the fix with its test and cost, and what failed. The testers were models.
A name is that of the script that first showed the bug, or an id such as `K-A1`. An entry is marked **open** if it names a test that is still expected to fail, or if the [known issues](../../docs/known-issues.md) link to it.
An entry names its tests as they were at the time. A `known_issue_` test is renamed or removed when its bug is fixed.

## clients

- [K-C7](clients/K-C7.md): Open: relays do not ration pubsub by sender (**open**)
- [K-F8](clients/K-F8.md): Subscriptions failed in a run of the audit
- [K-F9](clients/K-F9.md): Open: subscriptions wait after a restart (**open**)
- [K40_overtaken_submission](clients/K40_overtaken_submission.md): An overtaken submission replaced a later one (K40)
- [abandoned_submission_overwrites](clients/abandoned_submission_overwrites.md): An abandoned submission replaced a later one
- [abandoned_waits_fill_connections](clients/abandoned_waits_fill_connections.md): Abandoned waits kept their connections
- [answer_wait_mixes_cycles](clients/answer_wait_mixes_cycles.md): `answer --wait` printed the stages of different rounds
- [backward_step_discards_later_input](clients/backward_step_discards_later_input.md): A backward step of the clock discarded the later of two inputs
- [client_reuses_closed_connection](clients/client_reuses_closed_connection.md): The Rust client's first call after a restart of the agent fails
- [deployment_drops_standby_links](clients/deployment_drops_standby_links.md): `Deployment` turned a standby link into an ordinary one
- [deployment_keeps_former_caps](clients/deployment_keeps_former_caps.md): `write_directory` left another deployment's caps in force
- [expired_subscriptions_block_new_one](clients/expired_subscriptions_block_new_one.md): Expired subscriptions blocked a new one
- [half_close_gets_no_reply](clients/half_close_gets_no_reply.md): A client that half-closes gets no reply (**open**)
- [half_close_reports_shutdown](clients/half_close_reports_shutdown.md): A half-closed connection was told that the agent is shutting down
- [ignored_input_counts_after_restart](clients/ignored_input_counts_after_restart.md): An ignored sensor counted after a restart
- [ignored_reading_of_unaware_device](clients/ignored_reading_of_unaware_device.md): A device that did not know the command had its ignored reading counted
- [input_read_as_submission_time](clients/input_read_as_submission_time.md): A simulation read an input field as the submission time
- [long_window_refuses_clients](clients/long_window_refuses_clients.md): An input window of an hour made the clients fail
- [nested_value_breaks_python_subscriber](clients/nested_value_breaks_python_subscriber.md): A neighbor's nested value raised `RecursionError`
- [numpy_dtype_truncated](clients/numpy_dtype_truncated.md): `Deployment` truncated some arrays to integers
- [openapi_dangling_reference](clients/openapi_dangling_reference.md): The OpenAPI description referred to an undefined schema
- [publisher_return](clients/publisher_return.md): A subscription waited for its backoff after its publisher's return
- [pubsub_age_after_pause](clients/pubsub_age_after_pause.md): `age_s` was too low after a pause of the publisher
- [pubsub_stale_backlog](clients/pubsub_stale_backlog.md): Copies of one tag queued behind the airtime budget (**open**)
- [python_value_errors](clients/python_value_errors.md): The Python client raised other errors than its own
- [roll_call_blocks_client](clients/roll_call_blocks_client.md): A roll call without a round blocked waiting clients until the next cycle
- [status_acknowledges_early](clients/status_acknowledges_early.md): The status acknowledged an input that the reply did not
- [tag_value_not_exported](clients/tag_value_not_exported.md): `Client::publish_value` took a type that no public crate exported
- [update_rule_agent_restart](clients/update_rule_agent_restart.md): `iterate_update_rule` did not survive a restart of its agent
- [update_rule_keeps_replaced_peer](clients/update_rule_keeps_replaced_peer.md): An update rule got a replaced device's value for ever
- [update_rule_long_interval](clients/update_rule_long_interval.md): A slow update rule never heard a neighbor
- [update_rule_retired_neighbor](clients/update_rule_retired_neighbor.md): A Python update rule ended when a neighbor was retired
- [wait_returns_at_cut_off_agent](clients/wait_returns_at_cut_off_agent.md): `update-manifest --wait` returns at an agent that is cut off
- [waiting_client_gets_202](clients/waiting_client_gets_202.md): A client that waits again and again gets a 202 (**open**)

## clocks

- [K55](clocks/K55.md): Cycles that repeat after a backward step of all clocks have no water (K55) (**open**)
- [K8_K34_step_changes_ages](clocks/K8_K34_step_changes_ages.md): A step of the clocks changed the ages of inputs (K8, K34) (**open**)
- [K9_stored_input_expires_after_restart](clocks/K9_stored_input_expires_after_restart.md): A stored input expired when its agent restarted (K9)
- [area_in_1970_drops_input](clocks/area_in_1970_drops_input.md): An input from deep inside an area in 1970 got a 200 and did not count
- [backoff_delays_check_of_a_step](clocks/backoff_delays_check_of_a_step.md): The backoff of earlier clock polls delayed the check of a step
- [backward_step_revives_expired_input](clocks/backward_step_revives_expired_input.md): A backward step of all clocks revived an expired input
- [backward_step_round_overdue](clocks/backward_step_round_overdue.md): A backward step of the clocks made every answer overdue
- [boot_in_1970_expires_fresh_input](clocks/boot_in_1970_expires_fresh_input.md): A reading from before the clock was set got a 200 and never counted
- [clock_correction_revives_expired_input](clocks/clock_correction_revives_expired_input.md): A correction of the clocks made an expired input count
- [clock_jump_fills_cycles](clocks/clock_jump_fills_cycles.md): One corrected clock step used up every cycle in between
- [clock_jump_no_round](clocks/clock_jump_no_round.md): Delivered cycles were "proven" to have had no round after a jump of the clocks
- [clock_poll_after_gap](clocks/clock_poll_after_gap.md): After an unbound cycle, the council polled the clocks before it voted, and missed the next cycle too
- [clock_step_expires_pending_input](clocks/clock_step_expires_pending_input.md): A clock step expired an input that no round had held
- [clock_step_lost_at_switch](clocks/clock_step_lost_at_switch.md): A manifest switch after a clock step dropped acknowledged inputs
- [clock_step_redates_input](clocks/clock_step_redates_input.md): A step of an area's clocks expired its acknowledged inputs
- [clock_step_suspends_early](clocks/clock_step_suspends_early.md): A clock step turned an `absence_timeout` of an hour into 41 s
- [corrected_backward_step_expires_inputs](clocks/corrected_backward_step_expires_inputs.md): The correction of a backward step expired recent inputs
- [date_check_omits_window_reading](clocks/date_check_omits_window_reading.md): A date check kept a reading out of the binding round
- [each_member_polls_at_dawn](clocks/each_member_polls_at_dawn.md): At dawn, each council member polled the clocks by itself
- [epoch_planner_clock](clocks/epoch_planner_clock.md): An epoch used up the cycles until its planner's time
- [false_backward_step](clocks/false_backward_step.md): The root endorsed backward steps of a false length
- [first_record_lacks_measured_age](clocks/first_record_lacks_measured_age.md): The first record of a restarted agent misdated its input
- [first_rounds_after_a_forward_step](clocks/first_rounds_after_a_forward_step.md): The first rounds after a forward step drop devices, or stall (**open**)
- [future_dated_input_never_expires](clocks/future_dated_input_never_expires.md): A restart kept an input's date in the future
- [late_proposal_starts_polls](clocks/late_proposal_starts_polls.md): A late proposal made the whole council poll the clocks
- [minority_clock_ahead_stops_rounds](clocks/minority_clock_ahead_stops_rounds.md): A few adjacent wrong clocks stopped the rounds
- [minority_clock_behind_takes_binding](clocks/minority_clock_behind_takes_binding.md): A few clocks in 1970 took every binding round
- [minority_clock_expires_other_inputs](clocks/minority_clock_expires_other_inputs.md): Four wrong clocks expired the inputs of twelve other devices
- [minority_clock_settles_wrong_state](clocks/minority_clock_settles_wrong_state.md): One site's wrong clocks gave a round with state its time
- [one_clock_step_extends_input](clocks/one_clock_step_extends_input.md): One device's clock step kept its input from expiring
- [partly_undone_step_drops_input](clocks/partly_undone_step_drops_input.md): A partly undone clock step expired a recent input
- [period_change_uses_up_coming_cycles](clocks/period_change_uses_up_coming_cycles.md): A change of the period after wrong clocks used up the coming cycles
- [proposer_boots_with_wrong_clock](clocks/proposer_boots_with_wrong_clock.md): A proposer that booted with a past clock delayed the binding round
- [replayed_time_proof](clocks/replayed_time_proof.md): A replayed proof of the time let a minority of clocks bind a future cycle
- [reset_clock_expires_fresh_input](clocks/reset_clock_expires_fresh_input.md): A reading from a reset clock can expire at once
- [restart_freezes_wrong_input_date](clocks/restart_freezes_wrong_input_date.md): A restart kept an input's date in the past
- [restart_revives_expired_input](clocks/restart_revives_expired_input.md): A restart revived an expired input
- [saved_clock_backdates_stored_input](clocks/saved_clock_backdates_stored_input.md): Saved clocks backdated a stored input
- [small_clock_lead_shortens_window](clocks/small_clock_lead_shortens_window.md): Three clocks that were seconds ahead shortened everybody's input window
- [small_clock_step_keeps_newer_input](clocks/small_clock_step_keeps_newer_input.md): A short clock step left a device partial with `newer_input`
- [undone_clock_step_extends_input](clocks/undone_clock_step_extends_input.md): An undone clock step extended an input's life

## dashboard

- [balances_have_no_names](dashboard/balances_have_no_names.md): A canal that had run out appeared nowhere
- [dashboard_future_cycle](dashboard/dashboard_future_cycle.md): The dashboard showed a cycle from the future as finished
- [dashboard_ignores_correction](dashboard/dashboard_ignores_correction.md): An open dashboard ignored a cycle's correction
- [dashboard_loses_click](dashboard/dashboard_loses_click.md): The dashboard lost a click while its card changed
- [dashboard_no_water_after_switch](dashboard/dashboard_no_water_after_switch.md): The dashboard had no water figure after a fleet change
- [dashboard_previous_cycle_water](dashboard/dashboard_previous_cycle_water.md): The dashboard said that an infeasible cycle had released water
- [dashboard_states](dashboard/dashboard_states.md): Ten states of the dashboard that the agents or the export contradicted
- [dashboard_unfinished_cycle](dashboard/dashboard_unfinished_cycle.md): The dashboard called a cycle without a stage's result finished
- [duration_depends_on_holder](dashboard/duration_depends_on_holder.md): The same cycles were late or on time, depending on the recorder's agent
- [empty_answer_is_computing](dashboard/empty_answer_is_computing.md): A farm without an allotment was "Computing" for ever
- [gap_shows_zero_allocation](dashboard/gap_shows_zero_allocation.md): A gap with reported water showed 0 m³ allocated
- [large_balance_is_rounded](dashboard/large_balance_is_rounded.md): A balance of 1,234,543.89 m³ read 1,234,540
- [lost_state_is_green](dashboard/lost_state_is_green.md): A lost state was a finished, on-time cycle
- [recovered_water_has_no_note](dashboard/recovered_water_has_no_note.md): Restored water read as a threefold overdraw
- [smaller_faults](dashboard/smaller_faults.md): Four smaller faults of the page

## fleet

- [K-A13](fleet/K-A13.md): An epoch can start with an older order
- [K-A6](fleet/K-A6.md): A parameter that was set during a rotation was dropped
- [K-A7](fleet/K-A7.md): `suspend` undid another change, and `rotate-key` retained an older value
- [K-F5](fleet/K-F5.md): Open: a device that restarts into a new manifest lacks that cycle's binding answer
- [K3](fleet/K3.md): A plan without a stage ended its state, even if it never ran
- [K39](fleet/K39.md): A cap passed to another farm, a moved cap lost its value, and `--set` was forgotten
- [K52](fleet/K52.md): Site members that failed after the check stalled a switch
- [K56](fleet/K56.md): An address that disappeared after its check stopped the agent
- [K57](fleet/K57.md): A full disk cut the mesh at the next manifest
- [K63](fleet/K63.md): A delayed switch to a longer period left whole periods without water (**open**)
- [abandoned_consent_drops_input](fleet/abandoned_consent_drops_input.md): The consent of an abandoned plan covered another loss
- [added_device_acknowledges_early](fleet/added_device_acknowledges_early.md): A binding round omitted an input that an added device had acknowledged
- [address_change_strands_device](fleet/address_change_strands_device.md): A device that was off missed its neighbor's new address (open if the neighbor is replaced too) (**open**)
- [alternating_epochs_revert_inputs](fleet/alternating_epochs_revert_inputs.md): Two epochs with opposite lost devices reverted an input
- [backup_epoch_has_stale_version](fleet/backup_epoch_has_stale_version.md): An epoch from a backup did not stop the lost devices
- [backup_plan_binds_cycle_twice](fleet/backup_plan_binds_cycle_twice.md): A plan from a backup bound a cycle twice
- [backup_plan_drops_acknowledged_input](fleet/backup_plan_drops_acknowledged_input.md): A plan from a backup dropped an acknowledged input
- [backup_plan_drops_cap](fleet/backup_plan_drops_cap.md): A plan from a backup removed a cap if it also raised the version floor
- [backup_rotation_drops_cap](fleet/backup_rotation_drops_cap.md): A rotation from a backup printed a cap as retained, and removed it
- [backup_rotation_drops_input](fleet/backup_rotation_drops_input.md): A rotation from a backup counted a silent device's older input
- [backup_rotation_forgets_epoch](fleet/backup_rotation_forgets_epoch.md): A rotation from a backup forgot an epoch
- [backup_rotation_loses_orders](fleet/backup_rotation_loses_orders.md): A rotation from a backup deleted the orders of a later daily key
- [backup_rotation_retires_devices](fleet/backup_rotation_retires_devices.md): A rotation from a backup retired the devices that were added since
- [burst_loss_suspends_reachable_device](fleet/burst_loss_suspends_reachable_device.md): An `absence_timeout` suspended a device that had answered its poll
- [canceled_period_binds_twice](fleet/canceled_period_binds_twice.md): A late plan that canceled a longer period bound its cycle again
- [cap_moves_to_other_farm](fleet/cap_moves_to_other_farm.md): Farms whose names have no ASCII letter shared one cap parameter
- [cap_reverts](fleet/cap_reverts.md): A cap reverted when a device returned
- [check_flags_suspended_seal](fleet/check_flags_suspended_seal.md): The checker reported a stale input at a suspended device
- [check_misses_suspended_cycle](fleet/check_misses_suspended_cycle.md): `nexmoor check` failed a correct run with a suspended device
- [corrected_period_still_runs](fleet/corrected_period_still_runs.md): A mistyped period stopped the binding rounds although it was corrected
- [drop_keeps_high_version](fleet/drop_keeps_high_version.md): `--drop-parameters` kept an order with a large version
- [drop_rotation_blocks_orders](fleet/drop_rotation_blocks_orders.md): After `--drop-parameters`, no order could be signed
- [drop_rotation_stops_rounds](fleet/drop_rotation_stops_rounds.md): A rotation with `--drop-parameters` stopped the rounds
- [epoch_at_plain_device](fleet/epoch_at_plain_device.md): An epoch that was handed to a device in no committee never started
- [epoch_ignores_moved_site](fleet/epoch_ignores_moved_site.md): An epoch lost an input that a moved site held
- [epoch_loses_state](fleet/epoch_loses_state.md): Every epoch and every rotation of the operator key lost the state and the values (K1, K10)
- [epoch_loses_unsaved_region](fleet/epoch_loses_unsaved_region.md): An epoch without a region's sites loses an unsaved state (`epoch_loses_unsaved_region`, open) (**open**)
- [epoch_misses_replaced_site](fleet/epoch_misses_replaced_site.md): An epoch missed the table of a replaced site (K14)
- [epoch_planner_panics](fleet/epoch_planner_panics.md): An epoch could not be planned if few devices remained
- [epoch_second_agent_ignored](fleet/epoch_second_agent_ignored.md): An epoch that was handed to a second agent before its switch never started
- [epoch_superseded](fleet/epoch_superseded.md): A change before the switch voided an epoch
- [former_address_expires](fleet/former_address_expires.md): A later switch forgot a neighbor's former address
- [former_manifest_overwritten](fleet/former_manifest_overwritten.md): A switch overwrites the stored former manifest
- [high_version_escapes_revocation](fleet/high_version_escapes_revocation.md): A version far above the floor escaped a revocation
- [input_mapping_submits_keys](fleet/input_mapping_submits_keys.md): An array input that was a dictionary submitted its keys
- [late_device_ends_handover](fleet/late_device_ends_handover.md): A switch overtook the save, or waited without a remedy (K5, K51, `late_device_ends_handover`)
- [late_first_start](fleet/late_first_start.md): A mesh that was installed in two steps never settled again
- [late_first_start_cannot_vote](fleet/late_first_start_cannot_vote.md): A device that first started after round 1 could not vote
- [late_schedule_accepted](fleet/late_schedule_accepted.md): A change of period was accepted although its transfer ended too late
- [lost_devices_return](fleet/lost_devices_return.md): Lost devices that returned together bound a cycle again
- [manifest_budget_strands_leaf](fleet/manifest_budget_strands_leaf.md): A neighbor served the manifest only three times in an hour
- [manifest_in_memory_called_stored](fleet/manifest_in_memory_called_stored.md): A manifest that ran from memory was reported as durable
- [narrowed_parameter_reverts](fleet/narrowed_parameter_reverts.md): A superseded quota returned after its minimum was raised
- [new_key_strands_device](fleet/new_key_strands_device.md): A device whose neighbors were all replaced kept the former manifest
- [outdated_plan_drops_input](fleet/outdated_plan_drops_input.md): A plan from an outdated backup dropped acknowledged inputs without consent
- [outdated_plan_moves_usage](fleet/outdated_plan_moves_usage.md): A plan from an outdated backup gave the usage and the heads to other farms and rows
- [pending_manifest_hides_running_one](fleet/pending_manifest_hides_running_one.md): Open: a device that has missed a manifest waits for the next one (**open**)
- [plan_stuck_behind_replacement](fleet/plan_stuck_behind_replacement.md): A plan did not pass a replaced cut vertex
- [planned_sites_down](fleet/planned_sites_down.md): A rotation stopped all rounds after planned site members had died
- [quota_reverts_after_drop](fleet/quota_reverts_after_drop.md): A quota reverted after `--drop-parameters`
- [quota_reverts_after_epoch](fleet/quota_reverts_after_epoch.md): A quota of a new epoch reverted when a lost device returned
- [quota_reverts_after_high_version](fleet/quota_reverts_after_high_version.md): A quota reverted after a rotation had dropped an implausible version
- [readded_device_loses_suspension](fleet/readded_device_loses_suspension.md): A device that was removed and added again between two updates lost its suspension
- [recovery_ignores_minority_order](fleet/recovery_ignores_minority_order.md): A recovery ignored an order that a minority of its devices held
- [recovery_revives_removed_parameter](fleet/recovery_revives_removed_parameter.md): A recovery revived a removed parameter
- [refetched_manifest_waits_again](fleet/refetched_manifest_waits_again.md): Devices that had run a manifest waited for its switch again
- [refused_list_returns_with_device](fleet/refused_list_returns_with_device.md): Partly open: a refused suspension list took effect
- [refused_quota_after_rotation](fleet/refused_quota_after_rotation.md): A rotation put a refused quota in force
- [refused_suspension_undoes_acknowledged](fleet/refused_suspension_undoes_acknowledged.md): Running a refused `suspend` again undid an acknowledged one
- [refused_suspension_wins](fleet/refused_suspension_wins.md): A refused order replaced the acknowledged one on every disk
- [repeated_start_demands_epoch](fleet/repeated_start_demands_epoch.md): A repeated `start` advised an epoch
- [replace_loses_rotated_quota](fleet/replace_loses_rotated_quota.md): A recovery lost a quota that was set during a rotation
- [replace_resumes_suspended](fleet/replace_resumes_suspended.md): Replacing a device resumed it
- [replacement_skips_checks](fleet/replacement_skips_checks.md): A replacement spread a plan that every other agent refused
- [replanned_mesh_withholds_acknowledgment](fleet/replanned_mesh_withholds_acknowledgment.md): A mesh from a second plan gave no local acknowledgment
- [replicas_change_drops_input](fleet/replicas_change_drops_input.md): A change from `input_replicas = 0` dropped an acknowledged input
- [restart_after_switch_loses_binding](fleet/restart_after_switch_loses_binding.md): A restart after a switch lost the binding answer (open for a device that never had it) (**open**)
- [restart_during_update_loses_state](fleet/restart_during_update_loses_state.md): A restart during a manifest update lost the state
- [restored_allotments_change_stage](fleet/restored_allotments_change_stage.md): Restored allotments got another stage name, and began at 0
- [restored_plan_keeps_operator_key](fleet/restored_plan_keeps_operator_key.md): A second rotation from a backup left the stolen operator key valid
- [restored_plan_revives_key](fleet/restored_plan_revives_key.md): A plan from a backup made a revoked key valid again
- [restored_stage_backdates_usage](fleet/restored_stage_backdates_usage.md): An earlier plan's date erased the usage that a later plan stated
- [resume_keeps_suspension](fleet/resume_keeps_suspension.md): With an `absence_timeout`, `resume` left a silent device suspended
- [retained_values_dropped](fleet/retained_values_dropped.md): A rotation reported values as retained that its switch dropped
- [retried_order_refused_then_decided](fleet/retried_order_refused_then_decided.md): A repeated order got a 409, and was then decided
- [reused_neighbor_address](fleet/reused_neighbor_address.md): A device that was off missed a neighbor at another neighbor's former address
- [rollback_after_rotation_invalid](fleet/rollback_after_rotation_invalid.md): After a rollback, `verify` called genuine cycles invalid
- [rollback_revives_device_keys](fleet/rollback_revives_device_keys.md): The rollback to 0.1.0 made revoked device keys valid again
- [rotation_after_thief_period](fleet/rotation_after_thief_period.md): A rotation after a stolen key's shorter period bound cycles twice
- [rotation_enables_absence_timeout](fleet/rotation_enables_absence_timeout.md): A rotation turned the five-minute timeout of 0.1.0 back on
- [rotation_keeps_overridden_default](fleet/rotation_keeps_overridden_default.md): A rotation of the operator key skipped the check of overridden defaults
- [rotation_loses_retained](fleet/rotation_loses_retained.md): A value that was set during a rotation was lost with the retained one
- [rotation_removes_default_cap](fleet/rotation_removes_default_cap.md): A rotation from a backup removed a cap that had its default
- [rotation_repeats_cycle_numbers](fleet/rotation_repeats_cycle_numbers.md): A late rotation after an unsubmitted plan repeated cycle numbers
- [rotation_reverts_default](fleet/rotation_reverts_default.md): A rotation from a backup with a higher version reverted a cap
- [rotation_runs_abandoned_reset](fleet/rotation_runs_abandoned_reset.md): A key rotation carried out the reset of a plan that never ran
- [same_version_copy_erases_state](fleet/same_version_copy_erases_state.md): A copied manifest with the running version number erased the log
- [second_epoch_reverts_inputs](fleet/second_epoch_reverts_inputs.md): A second epoch resumed the log from before the first
- [serial_replacements](fleet/serial_replacements.md): One plan for each replaced device started a second log
- [set_parameter_retry](fleet/set_parameter_retry.md): The retry of `set-parameter` overwrote a later quota
- [short_period_never_replaces_members](fleet/short_period_never_replaces_members.md): With a period of 5 s, dead members were never replaced
- [simulate_refuses_period_setting](fleet/simulate_refuses_period_setting.md): Python's `simulate` refused a `period` with a remedy that Python lacks
- [small_epoch_two_failures](fleet/small_epoch_two_failures.md): An epoch with one root replaced no member
- [staggered_first_start](fleet/staggered_first_start.md): One failure during an installation stopped the new mesh
- [stale_endorsers](fleet/stale_endorsers.md): A fleet change needed the first devices of a mesh that had grown
- [stolen_key_ends_binding_rounds](fleet/stolen_key_ends_binding_rounds.md): A thief of the operator key could end binding rounds for good
- [stray_manifest_blocks_repair](fleet/stray_manifest_blocks_repair.md): A device with a stray manifest took the correction only from a neighbor
- [superseded_quota_returns](fleet/superseded_quota_returns.md): A superseded quota returned after its range was narrowed
- [suspend_at_cut_off_agent](fleet/suspend_at_cut_off_agent.md): `suspend` at a cut-off agent undid an acknowledged suspension
- [suspend_fails_at_connection_limit](fleet/suspend_fails_at_connection_limit.md): `suspend` fails while readers hold all connections
- [suspend_farm_stalls](fleet/suspend_farm_stalls.md): Suspending a farm produced sites that could not sign
- [suspend_stale_device_list](fleet/suspend_stale_device_list.md): `suspend` at a returning agent resumed an added device
- [suspended_devices_pass_readiness](fleet/suspended_devices_pass_readiness.md): A plan that needed dead, suspended devices was accepted
- [suspended_members_called_down](fleet/suspended_members_called_down.md): `update-manifest` called suspended council members "down"
- [suspended_region_loses_state](fleet/suspended_region_loses_state.md): Suspending an unreachable region lost the state of the whole mesh (K2)
- [suspension_accepts_unknown_name](fleet/suspension_accepts_unknown_name.md): `set_suspension` acknowledges a name that is no device
- [suspension_blocks_downstream](fleet/suspension_blocks_downstream.md): One suspended device blocked every reader of an iteration
- [suspension_blocks_fleet_change](fleet/suspension_blocks_fleet_change.md): A large suspension blocked every fleet change
- [suspension_undone_across_floor](fleet/suspension_undone_across_floor.md): One `suspend` undid another across a fleet change
- [switch_drops_binding_answer](fleet/switch_drops_binding_answer.md): A switch dropped the cycle's binding answer
- [switch_erases_subscriptions](fleet/switch_erases_subscriptions.md): A manifest switch erased subscriptions and `last_settled`
- [switch_outruns_manifest](fleet/switch_outruns_manifest.md): The mesh switched before a manifest had spread
- [switch_restarts_absence_timeout](fleet/switch_restarts_absence_timeout.md): A switch restarted the absence timeout
- [switch_signs_under_second_boot](fleet/switch_signs_under_second_boot.md): A site leader was missing after a switch
- [theft_refills_allotment](fleet/theft_refills_allotment.md): A plan after a theft refilled the allotments (`theft_refills_allotment`)
- [unsubmitted_epoch_binds_twice](fleet/unsubmitted_epoch_binds_twice.md): An ordinary plan started the epoch of a plan that was never submitted
- [unsubmitted_epoch_discards_checkpoint](fleet/unsubmitted_epoch_discards_checkpoint.md): An unsubmitted epoch turned the next one into a recovery (**open**)
- [unsubmitted_plan_blocks_mesh](fleet/unsubmitted_plan_blocks_mesh.md): An unsubmitted plan without replicas made absent devices missing
- [unsubmitted_plan_revokes_cap](fleet/unsubmitted_plan_revokes_cap.md): A plan that was never submitted cost an acknowledged cap
- [unsubmitted_reset_refills_allotment](fleet/unsubmitted_reset_refills_allotment.md): A reset that was never submitted refilled the allotments
- [unsubmitted_short_period_runs](fleet/unsubmitted_short_period_runs.md): The period of a plan that was never submitted took effect
- [wiped_device_cannot_bind](fleet/wiped_device_cannot_bind.md): After a change of its address, a device that lost its stored manifest never started again
- [wrong_address_stops_agents](fleet/wrong_address_stops_agents.md): A mistyped address stopped an agent for good

## ledger

- [K-A10](ledger/K-A10.md): A plain copy of the ledger can be damaged or old
- [K-A8](ledger/K-A8.md): A cycle that no holder kept never reached the ledger
- [K-B14](ledger/K-B14.md): A device that failed after it reported was billed
- [K-F7](ledger/K-F7.md): Open: recording a cycle can take over a minute (**open**)
- [K18](ledger/K18.md): MQTT missed an old correction under a short period (K18)
- [K26](ledger/K26.md): Outage water under a wrong clock was billed in the wrong period (K26) (**open**)
- [K27](ledger/K27.md): A cycle without a result hid a silent valve (K27)
- [K30](ledger/K30.md): The volume of a wrapped counter was billed (K30)
- [K6](ledger/K6.md): A confirmed report was on one disk only (K6) (**open**)
- [K7](ledger/K7.md): The ledger lost every round that no recorder fetched within 90 minutes (K7)
- [absent_device_unbilled](ledger/absent_device_unbilled.md): An absent device's water was not billed
- [backlog_export_exits_with_0](ledger/backlog_export_exits_with_0.md): An export exited with 0 while a device still had a backlog
- [concluding_iteration_not_recorded](ledger/concluding_iteration_not_recorded.md): A power failure at the end of an iteration lost the cycle
- [converted_receipts_never_replicated](ledger/converted_receipts_never_replicated.md): A report from before an upgrade never showed its second copy
- [cut_off_replica_never_listed](ledger/cut_off_replica_never_listed.md): A recorder skipped what a cut-off replica had held for over 90 minutes
- [dashboard_makes_replicas_drop_reports](ledger/dashboard_makes_replicas_drop_reports.md): A dashboard made replicas drop reports that no ledger had
- [dead_device_billed](ledger/dead_device_billed.md): A device that failed in the input window was billed
- [eased_gap_tests](ledger/eased_gap_tests.md): Five tests that were eased when ended cycles stopped binding
- [endless_health_pages](ledger/endless_health_pages.md): A corrupt holder could keep the recorder fetching health reports
- [epoch_hides_older_rounds](ledger/epoch_hides_older_rounds.md): A recorder never asked for the old rounds between an outage and an epoch
- [export_only_gaps](ledger/export_only_gaps.md): `export` listed no gap in an interval without a recorded cycle
- [from_hides_earlier_water](ledger/from_hides_earlier_water.md): `export --from` omitted the note on water before the ledger's first cycle
- [full_disk_hides_old_rounds](ledger/full_disk_hides_old_rounds.md): A holder with a full disk served none of its old rounds
- [full_disk_log_exit](ledger/full_disk_log_exit.md): `record` panicked if its log was on the full disk
- [full_neighbor_blocks_copy](ledger/full_neighbor_blocks_copy.md): One neighbor with a full disk kept a device from getting any standby copy
- [gap_fill_hides_faults](ledger/gap_fill_hides_faults.md): A recorder that filled a gap fetched no reports
- [garbling_replicas_block_history](ledger/garbling_replicas_block_history.md): Replicas that withheld every report kept the recorder from asking the device
- [held_back_device_billed](ledger/held_back_device_billed.md): The neighbor of a corrupt leaf was billed for water that it did not get
- [large_part_never_recorded](ledger/large_part_never_recorded.md): The recorder could not fetch the rounds of a large aquifer
- [late_report_in_neither_ledger](ledger/late_report_in_neither_ledger.md): A report that came after the ledger was moved was in no export
- [ledger_falls_behind_valves](ledger/ledger_falls_behind_valves.md): With 4,000 valves, the ledger fell behind and its reports expired
- [ledger_foreign_key_blocks_correction](ledger/ledger_foreign_key_blocks_correction.md): A user's foreign key blocked the correction of a bill
- [ledger_math_index_stops_recording](ledger/ledger_math_index_stops_recording.md): An index with `floor` stopped the recording
- [longer_period_postdates_outage_water](ledger/longer_period_postdates_outage_water.md): A returning device dated outage water to a future cycle
- [longer_period_shortens_archive](ledger/longer_period_shortens_archive.md): A longer period cut the 72 hours of rounds
- [mqtt_zeroes_allocation_after_rotation](ledger/mqtt_zeroes_allocation_after_rotation.md): After a move of the ledger, MQTT replaced allocations with 0
- [old_boots_evict_new_reports](ledger/old_boots_evict_new_reports.md): Reports of old boots made a replica evict new ones
- [old_ledger_read_only](ledger/old_ledger_read_only.md): A ledger of 0.2.0 did not open on read-only storage
- [only_copy_on_own_disk](ledger/only_copy_on_own_disk.md): A batch on the reporter's own disk counted as its second copy
- [outage_clears_known_backlog](ledger/outage_clears_known_backlog.md): An outage made an incomplete export exit with 0
- [outage_water_billed_to_next_farm](ledger/outage_water_billed_to_next_farm.md): Water of a cycle without a round went to the device's later farm
- [pending_needs_agent](ledger/pending_needs_agent.md): Pending cycles stayed out of the ledger while the mesh was off
- [period_change_misdates_outage_water](ledger/period_change_misdates_outage_water.md): A cut-off device dated its water under a former period
- [power_failure_unbilled](ledger/power_failure_unbilled.md): After a power failure, a delivered cycle was not billed
- [provisional_copy_recorded](ledger/provisional_copy_recorded.md): The ledger kept a provisional copy of a round
- [pubsub_starves_ledger](ledger/pubsub_starves_ledger.md): Publications took a recorder's airtime
- [record_loses_moved_sites](ledger/record_loses_moved_sites.md): `record` lost every cycle after all sites had moved
- [recorder_agent_wrong_clock](ledger/recorder_agent_wrong_clock.md): `record` stored nothing through an agent with a wrong clock
- [recorder_lacks_former_manifest](ledger/recorder_lacks_former_manifest.md): A recorder lacked the manifest of rounds that the sites still held
- [recorder_misses_intermediate_holders](ledger/recorder_misses_intermediate_holders.md): The recorder missed the cycles of a manifest that its ledger had never seen
- [recorder_skips_named_manifests](ledger/recorder_skips_named_manifests.md): A recorder did not ask for the manifests that reports name
- [region_unbilled](ledger/region_unbilled.md): Delivered water was exported as 0, in silence
- [released_after_cycle_end](ledger/released_after_cycle_end.md): Water that no agent offered was billed
- [renumbered_sequence_hides_deletion](ledger/renumbered_sequence_hides_deletion.md): `verify` missed a deleted report whose sequence row was renumbered
- [repaired_neighbor_unbilled](ledger/repaired_neighbor_unbilled.md): Water that followed a neighbor's repair was not billed
- [repeated_outage_reports_billed_twice](ledger/repeated_outage_reports_billed_twice.md): Repeated outage reports were billed twice once there were over 32
- [replaced_device_fails_verify](ledger/replaced_device_fails_verify.md): Replacing a dead device made `verify` fail
- [report_repeated_after_disk_loss_billed_twice](ledger/report_repeated_after_disk_loss_billed_twice.md): A claim's report that is repeated as outage water on an empty disk was billed twice (**open**)
- [restart_truncates_archived_round](ledger/restart_truncates_archived_round.md): A restart overwrote an archived round with a part of it
- [restarted_absent_device_unbilled](ledger/restarted_absent_device_unbilled.md): An absent device offers water after a restart, and is not billed
- [restarted_recorder_lacks_holders](ledger/restarted_recorder_lacks_holders.md): A restarted recorder lost the cycles before a fleet change
- [restored_ledger_not_corrected](ledger/restored_ledger_not_corrected.md): A running recorder did not correct a restored ledger again
- [retired_device_never_billed](ledger/retired_device_never_billed.md): A device that was retired while it was cut off was never billed
- [retired_device_unbilled](ledger/retired_device_unbilled.md): A device that was retired while the recorder was down was unbilled
- [retired_pair_never_billed](ledger/retired_pair_never_billed.md): Two devices that were retired while cut off together were never billed
- [rollback_breaks_ledger](ledger/rollback_breaks_ledger.md): A rollback made genuine cycles invalid, and stopped `record`
- [rotation_leaves_ledger_gap](ledger/rotation_leaves_ledger_gap.md): A round that a key rotation left unfinished never reached the ledger (**open**)
- [rotation_unbills_retired_device](ledger/rotation_unbills_retired_device.md): After a key rotation, a retired device's reports were refused
- [silent_device_fails_verify](ledger/silent_device_fails_verify.md): One failed device made `export` and `verify` exit with 3 for good
- [small_mesh_accepts_site_batch](ledger/small_mesh_accepts_site_batch.md): A ledger accepted a site's batch in a mesh that sends none
- [stage_order_lost_cycle](ledger/stage_order_lost_cycle.md): A delivered cycle was refused if an iteration preceded the allocation
- [standby_neighbor_released](ledger/standby_neighbor_released.md): The ledger released water that a corrupt standby neighbor had held back
- [switch_starves_corrections](ledger/switch_starves_corrections.md): After a switch of the manifest, the recorder fetched no late receipt
- [unwritable_archives_stop_reports](ledger/unwritable_archives_stop_reports.md): Reports stopped while no replica could write its archive
- [utc_offset_ignored](ledger/utc_offset_ignored.md): A UTC offset after fractional seconds was ignored
- [valve_forgotten_after_outage_water](ledger/valve_forgotten_after_outage_water.md): A valve's reports were never overdue after one without a grant
- [verify_former_operator_key](ledger/verify_former_operator_key.md): `verify` passed a cycle that was forged with a former operator key
- [verify_partial_index](ledger/verify_partial_index.md): `verify` passed an index that doubled the export
- [verify_shadowed_pragma](ledger/verify_shadowed_pragma.md): `verify` passed rewritten allocations
- [withheld_report_blocks_export](ledger/withheld_report_blocks_export.md): A replica that withheld a listed report kept every export incomplete
- [wrong_mesh_time_moves_right_dates](ledger/wrong_mesh_time_moves_right_dates.md): A wrong mesh time moved outage water that had the right date

## links

- [K-C8](links/K-C8.md): Open: a flood can evade the budgets (**open**)
- [K-D4](links/K-D4.md): A flooder stayed cut off after its repair (**open**)
- [K-E17](links/K-E17.md): Open: the root cannot move away from dead links (**open**)
- [K-E6](links/K-E6.md): Open: colliding frames miss the 30 s deadline (**open**)
- [K-E7](links/K-E7.md): Open: long chains and slow radios miss the 30 s deadline (**open**)
- [bursts_count_as_congestion](links/bursts_count_as_congestion.md): A burst of a few seconds counts as congestion
- [congestion_hides_failed_link](links/congestion_hides_failed_link.md): Congestion hides a failed link
- [crash_loop_shuts_link](links/crash_loop_shuts_link.md): A device stayed cut off after a fast crash loop
- [cycle_start_drops_fragments](links/cycle_start_drops_fragments.md): A long item was dropped while it arrived
- [degraded_detour_late](links/degraded_detour_late.md): Routes circled a ring to avoid a degraded device
- [distant_links_untested](links/distant_links_untested.md): A dead leader counted as reachable for 35 s (fixed)
- [fetches_copy_queued_operands](links/fetches_copy_queued_operands.md): Members fetched operands that were still in a relay's queue (**open**)
- [flooder_is_readmitted](links/flooder_is_readmitted.md): A flooder was readmitted for every binding round (**open**)
- [flooder_needed_by_council](links/flooder_needed_by_council.md): No round for a cycle, while the council lacked a repaired flooder
- [forged_trail_flood](links/forged_trail_flood.md): A forged trail bypasses a link's rate limit (**open**)
- [interest_flood_seeds](links/interest_flood_seeds.md): Partly open: the test of interest floods fails on other seeds (**open**)
- [jitter_taken_for_contention](links/jitter_taken_for_contention.md): Scheduling jitter is taken for contention
- [late_sender_keeps_role](links/late_sender_keeps_role.md): A device that sent its messages 5 s late kept its role, and delayed every cycle (**open**)
- [link_reports_expire](links/link_reports_expire.md): An hour after a device died, the mesh forgot it for good
- [misrouting_relay_passes_test](links/misrouting_relay_passes_test.md): A relay that altered routes passed its test
- [missing_retries_still_slow](links/missing_retries_still_slow.md): Rounds of real agents stayed slow where declared MAC retries do not take place (**open**)
- [outdated_report_isolates_device](links/outdated_report_isolates_device.md): A connected device took the mesh for unreachable
- [recreated_interface_receives_nothing](links/recreated_interface_receives_nothing.md): An idle agent received nothing after its interface was created again
- [route_fan_out_exhausts_memory](links/route_fan_out_exhausts_memory.md): One message made a distant agent allocate 1.6 GiB
- [slow_leader_links_lose_cycles](links/slow_leader_links_lose_cycles.md): A leader with slow links lost cycles
- [slow_radio_stays_saturated](links/slow_radio_stays_saturated.md): After one fault, a slow radio stayed saturated for good (rarer now)

## modflow

- [K-B10](modflow/K-B10.md): Settled heads differ from MODFLOW's
- [diverged_heads_imported](modflow/diverged_heads_imported.md): The importer accepted heads that were NaN
- [drains_leave_no_range](modflow/drains_leave_no_range.md): Scaled drains got a valid range of zero width
- [dry_cells_keep_error](modflow/dry_cells_keep_error.md): Heads settled meters wrong after cells had been dry
- [excursion_error_stays](modflow/excursion_error_stays.md): Heads that returned to their range kept the error of the excursion
- [modflow_auxiliary_array](modflow/modflow_auxiliary_array.md): The MODFLOW importer lost a recharge multiplier
- [modflow_buoyancy_rhs](modflow/modflow_buoyancy_rhs.md): A model with buoyancy on the right-hand side settled on wrong heads
- [modflow_drains_past_range](modflow/modflow_drains_past_range.md): Heads settled meters off under field drains
- [modflow_empty_list_hang](modflow/modflow_empty_list_hang.md): The MODFLOW importer hung on a list without rows
- [modflow_error_splits_path](modflow/modflow_error_splits_path.md): A MODFLOW error names a file with a space in it
- [modflow_mixed_package_names](modflow/modflow_mixed_package_names.md): The MODFLOW importer failed on named and unnamed packages
- [modflow_moved_pumping_stays](modflow/modflow_moved_pumping_stays.md): The return flow of a replaced well stayed at the model's rate
- [modflow_overwrites_results](modflow/modflow_overwrites_results.md): The MODFLOW importer overwrote the model's results
- [modflow_own_pumping_out_of_range](modflow/modflow_own_pumping_out_of_range.md): An imported model was out of range at its own pumping
- [modflow_packages_swapped](modflow/modflow_packages_swapped.md): The MODFLOW importer exchanged two unnamed packages
- [modflow_period_dropped](modflow/modflow_period_dropped.md): The MODFLOW importer dropped a stress period
- [modflow_single_well_past_tolerance](modflow/modflow_single_well_past_tolerance.md): One busy well took a settled head beyond `head_tolerance_m`
- [modflow_stream_runs_dry](modflow/modflow_stream_runs_dry.md): Heads settled 2.1 m off, within their valid ranges, when a stream ran dry
- [transient_import_drifts](modflow/transient_import_drifts.md): Transient imports settled up to 18 m from MODFLOW

## monitoring

- [K104](monitoring/K104.md): A stuck sensor went unreported, or counted again
- [K105](monitoring/K105.md): A cycle can last longer than its critical path (**open**)
- [K42](monitoring/K42.md): `explain` showed the path of another round
- [alternating_device_never_alerts](monitoring/alternating_device_never_alerts.md): A device that alternated between `absent` and `partial` raised no alert
- [device_status_hides_degraded_link](monitoring/device_status_hides_degraded_link.md): `status --device` called a degraded link good
- [empty_ledger_lacks_outage_alert](monitoring/empty_ledger_lacks_outage_alert.md): A ledger without a cycle raised no critical alert
- [explain_blames_link_for_switch](monitoring/explain_blames_link_for_switch.md): `explain` blamed a working link for a fleet change
- [explanation_stays_late](monitoring/explanation_stays_late.md): MQTT's explanation called a cycle late that every other view called on time
- [idle_scrapes_stop_recorder](monitoring/idle_scrapes_stop_recorder.md): Idle scrapes stopped the recorder
- [late_report_after_move](monitoring/late_report_after_move.md): MQTT omits a late report about a cycle of a moved ledger (**open**)
- [metrics_frozen_after_clock_step](monitoring/metrics_frozen_after_clock_step.md): After clocks that were ahead, no alert fired
- [mqtt_cursor_ahead](monitoring/mqtt_cursor_ahead.md): An MQTT cursor of the future published nothing
- [mqtt_exits_before_ledger_exists](monitoring/mqtt_exits_before_ledger_exists.md): `mqtt` exited before the recorder had created the ledger
- [mqtt_online_without_cursor](monitoring/mqtt_online_without_cursor.md): MQTT said `online` while its cursor could not be written
- [mqtt_oversized_message](monitoring/mqtt_oversized_message.md): One large message blocked MQTT for ever
- [mqtt_truncates_deliveries](monitoring/mqtt_truncates_deliveries.md): Three dropped connections removed fields from every MQTT message for an hour
- [read_error_rejects_pending_cycle](monitoring/read_error_rejects_pending_cycle.md): A passing read error rejected a pending cycle
- [recorder_with_metrics_exits_on_lock](monitoring/recorder_with_metrics_exits_on_lock.md): A recorder with metrics exited on a locked ledger
- [shorter_period_raises_alerts](monitoring/shorter_period_raises_alerts.md): A plan with a shorter period raised false alerts
- [unreported_link_counts_as_good](monitoring/unreported_link_counts_as_good.md): A link without a report counted as good
- [unreported_problem_codes](monitoring/unreported_problem_codes.md): The office never heard of a device whose archive files cannot be written
- [views_disagree_on_late_cycles](monitoring/views_disagree_on_late_cycles.md): The views disagreed on which cycles were late

## planner

- [K-B11](planner/K-B11.md): Devices that were sorted before the first plan take other rows
- [K-B9](planner/K-B9.md): A misspelled group that does not resemble the capped one escapes its cap
- [K35](planner/K35.md): Partly open: a first plan takes the wrong rows from files that are sorted alike (K35) (**open**)
- [caps_above_header](planner/caps_above_header.md): Rows above the chosen header vanished
- [caps_first_export_dropped](planner/caps_first_export_dropped.md): A cap above a second header was lost
- [caps_grouped_digits](planner/caps_grouped_digits.md): A cap of 1200 with a thousands separator was read as 1.2 or 1
- [caps_missing_marker](planner/caps_missing_marker.md): `NA` or `NULL` as a farm let a device escape its cap
- [caps_mixed_thousands](planner/caps_mixed_thousands.md): One column used the point both to group digits and as a decimal mark
- [caps_unclosed_quote](planner/caps_unclosed_quote.md): An inch mark hid an unclosed quotation mark
- [deployment_stale_wells](planner/deployment_stale_wells.md): A deployment took over the wells.csv of an earlier one
- [ditto_marks_swallow_row](planner/ditto_marks_swallow_row.md): Two ditto marks removed a cap
- [float_node_names_lose_answers](planner/float_node_names_lose_answers.md): Python nodes that are whole floats get no answers
- [google_sheets_name_drops_caps](planner/google_sheets_name_drops_caps.md): `caps - Sheet1.csv` was ignored in silence
- [large_model_refused](planner/large_model_refused.md): `plan` refused large aquifers that were running
- [limit_printed_in_full](planner/limit_printed_in_full.md): An error printed a limit of 309 digits
- [marker_as_share](planner/marker_as_share.md): A dash as an observer's share made it pump
- [neighbor_zone_unresolved](planner/neighbor_zone_unresolved.md): A device with a routable address could not reach a link-local neighbor
- [new_rows_shift_stored_heads](planner/new_rows_shift_stored_heads.md): A plan that renumbered the aquifer's rows gave each well the head of another cell
- [omitted_set_reverts_setting](planner/omitted_set_reverts_setting.md): A plan reverted an omitted `--set`
- [ordinary_files_refused](planner/ordinary_files_refused.md): Four ordinary files were refused by this release's new checks
- [overrides_written_twice](planner/overrides_written_twice.md): Settings were refused for a workflow that `write_directory` had saved
- [own_initial_heads_refused](planner/own_initial_heads_refused.md): The planner refused a column that the workflow read
- [pandas_labels_ignored](planner/pandas_labels_ignored.md): pandas labels that spelled the nodes differently were read by position
- [pandas_one_axis_reordered](planner/pandas_one_axis_reordered.md): A matrix with labels on one axis was reordered on that axis only
- [period_in_months](planner/period_in_months.md): `period = "5M"` was five months
- [recharge_frame_reads_labels](planner/recharge_frame_reads_labels.md): A DataFrame's column labels became the recharges
- [recharge_mapping_uses_keys](planner/recharge_mapping_uses_keys.md): `from_irrigation` took a mapping's keys as the recharges
- [recharge_negative_grouped_digits](planner/recharge_negative_grouped_digits.md): An unquoted `-1,200` was read as -1
- [recharge_row_ignored](planner/recharge_row_ignored.md): `row` in recharge.csv was ignored beside `node_id`
- [recharge_series_ignores_index](planner/recharge_series_ignores_index.md): A pandas Series of recharges was read by position
- [renamed_parameter_refills_allotment](planner/renamed_parameter_refills_allotment.md): A new parameter name refilled a farm's allotment
- [replan_sort_and_add](planner/replan_sort_and_add.md): Sorting and adding a device in one plan mirrored the aquifer
- [reset_in_months_read_as_minutes](planner/reset_in_months_read_as_minutes.md): `every 3M` reset an allotment every three minutes
- [respelled_farm_drops_cap](planner/respelled_farm_drops_cap.md): Respelling a farm dropped the cap that was set for it
- [second_allocation_refills_allotment](planner/second_allocation_refills_allotment.md): A second allocation stage refilled every allotment of the first
- [second_caps_file_refusal](planner/second_caps_file_refusal.md): A plan with two caps files was refused
- [set_option_check_has_gaps](planner/set_option_check_has_gaps.md): The check of an omitted `--set` refused its own remedy, and missed two cases
- [storage_heading_drops_transient](planner/storage_heading_drops_transient.md): Another heading for the storage made a transient aquifer steady
- [summary_size_underestimated](planner/summary_size_underestimated.md): `plan` accepted built-in statistics that stop all rounds
- [unrelated_file_blocks_plan](planner/unrelated_file_blocks_plan.md): An unrelated workbook blocked a plan
- [usage_check_refuses_names](planner/usage_check_refuses_names.md): The check for a usage column refused names and prices
- [usage_heading_ignored](planner/usage_heading_ignored.md): Another heading for the usage began each allotment at 0
- [valid_ranges_setting_overwritten](planner/valid_ranges_setting_overwritten.md): A data file replaced a stage's own valid range
- [wells_range_dropped](planner/wells_range_dropped.md): A valid range in feet was dropped
- [write_directory_drops_settings](planner/write_directory_drops_settings.md): `write_directory` omitted the settings

## rounds

- [K-A1](rounds/K-A1.md): A stored input on a replaced disk is lost by a restart
- [K-A11](rounds/K-A11.md): The loss of the newest slot lost a stored input
- [K-A2](rounds/K-A2.md): An intact disk lost a stored input after 60 unconfirmed boots
- [K-A3](rounds/K-A3.md): Copied first-start tokens found a second log
- [K-A4](rounds/K-A4.md): A replaced table admitted a replayed record
- [K-A5](rounds/K-A5.md): A corrupt member polled a device early
- [K-A9](rounds/K-A9.md): The later stages of a replaced round could be omitted
- [K-B1](rounds/K-B1.md): A benchmark showed a settled mean that was off by 4e-5
- [K-B12](rounds/K-B12.md): Heads that the rounding of a matrix decides
- [K-B13](rounds/K-B13.md): Heads settled for the wrong period
- [K-B15](rounds/K-B15.md): The error bound had a floor
- [K-B2](rounds/K-B2.md): Two devices decide a round again after one empty and one old disk
- [K-B3](rounds/K-B3.md): Two emptied disks of two decided a round again
- [K-B5](rounds/K-B5.md): A corrupt site leader could misstate when the inputs were fixed
- [K-B6](rounds/K-B6.md): A wiped council member could be made to count as intact
- [K-B7](rounds/K-B7.md): A recovery trusts a table that only one disk holds
- [K-B8](rounds/K-B8.md): A retired quorum that keeps running allocates the quota too
- [K-C10](rounds/K-C10.md): An upload with a replayed header held 32 MiB
- [K-C5](rounds/K-C5.md): Open: any device can fetch a region's inputs (**open**)
- [K-C6](rounds/K-C6.md): A corrupt site member's polls made devices sign without a budget
- [K-D1](rounds/K-D1.md): Not reproduced: no round for 105 s after five leading council members lost their disks
- [K-D10](rounds/K-D10.md): A withheld table blocked an upgrade, and still blocks a recovery
- [K-D11](rounds/K-D11.md): A stalled transfer split the mesh when it resumed
- [K-D12](rounds/K-D12.md): A late switch to a longer period leaves cycles unbound (partly open) (**open**)
- [K-D14](rounds/K-D14.md): Open: planning is slow on a large random graph (**open**)
- [K-D16](rounds/K-D16.md): A killed launcher's test timed out in CI
- [K-D2](rounds/K-D2.md): Open: a cycle of 40,000 devices takes minutes (**open**)
- [K-D3](rounds/K-D3.md): Not reproduced: one first cycle of 1,000 real processes failed
- [K-D8](rounds/K-D8.md): A corrupt proposer keeps the latest answers partial (**open**)
- [K-D9](rounds/K-D9.md): Two locks of one round could block a succession
- [K-E1](rounds/K-E1.md): Open: cycles of `field` are late at 4,000 devices (**open**)
- [K-E10](rounds/K-E10.md): Open: 1,000 processes are slower than the simulator
- [K-E11](rounds/K-E11.md): Open: recoveries of 40 real agents take over 30 s (**open**)
- [K-E13](rounds/K-E13.md): Open: some seeds of the fault search are late or never settle (**open**)
- [K-E14](rounds/K-E14.md): A corrupt leader made every cycle late
- [K-E15](rounds/K-E15.md): Open: a round waits for the airtime budget
- [K-E16](rounds/K-E16.md): Open: answers are partial for long after a fleet change (**open**)
- [K-E2](rounds/K-E2.md): Open: cycles of `dusk` are late at 4,000 devices (**open**)
- [K-E3](rounds/K-E3.md): Partly open: a recovery of `storm` is late at 4,000 devices (**open**)
- [K-E5](rounds/K-E5.md): Open: `steady` is late at 4,000 devices
- [K-E8](rounds/K-E8.md): Open: MAC retries make a shared channel late (**open**)
- [K-E9](rounds/K-E9.md): Open: the death of the busiest relay delays a round (**open**)
- [K-F10](rounds/K-F10.md): Open: a client beyond its ration waits for the scheduled round
- [K-F11](rounds/K-F11.md): The manual omitted known exceptions
- [K-F12](rounds/K-F12.md): Not reproduced: the planner predicted half the real time
- [K-F13](rounds/K-F13.md): One corrupt device can delay or stop rounds
- [K-F6](rounds/K-F6.md): Open: a period below a round's time skips cycles (**open**)
- [K-G1](rounds/K-G1.md): The fault search leaves out a schedule that failed
- [K-G10](rounds/K-G10.md): Three more fault tests had been loosened
- [K-G12](rounds/K-G12.md): Two fault tests had been deleted without a successor
- [K-G17](rounds/K-G17.md): The audit could not detect one of its planted faults
- [K-G2](rounds/K-G2.md): The fault search excused too many lost inputs
- [K-G8](rounds/K-G8.md): The limits of the restart loop had been raised
- [K-G9](rounds/K-G9.md): The test of a wiped member of two had been loosened
- [K13_swapped_disks](rounds/K13_swapped_disks.md): The inputs of two swapped disks have no order (K13)
- [K16_state_with_one_copy](rounds/K16_state_with_one_copy.md): A write was confirmed with one copy (K16)
- [K38_short_entry_tag](rounds/K38_short_entry_tag.md): A short tag hid a false input in one of 1,023 rounds (K38)
- [K41_summary_from_the_future](rounds/K41_summary_from_the_future.md): A corrupt leader dated a round's inputs ahead (K41)
- [K46](rounds/K46.md): A wiped device that restarted stayed in an input conflict
- [K47](rounds/K47.md): Nothing bounded an agent's passes, and nothing restarted one that hung
- [K48](rounds/K48.md): Two to five devices cut off a committee of a sparse mesh (partly open) (**open**)
- [K49_K53_K60](rounds/K49_K53_K60.md): Open: three stops that only an operator or the next cycle ends (**open**)
- [K58](rounds/K58.md): Without replicas, members with full disks kept their seats
- [binding_after_outage](rounds/binding_after_outage.md): Site members that had missed the binding round never got its answer
- [binding_fetch_dropped](rounds/binding_fetch_dropped.md): A release to all devices dropped the fetches of the binding round (fixed)
- [binding_rerun_stalls](rounds/binding_rerun_stalls.md): The binding allocation did not return after a power failure (fixed)
- [binding_rerun_without_configuration](rounds/binding_rerun_without_configuration.md): No proposer ran the binding round again after a power failure (fixed)
- [binding_uses_stale_summary](rounds/binding_uses_stale_summary.md): A binding round used a whole region's summary of the previous cycle
- [boot_binds_ended_cycle](rounds/boot_binds_ended_cycle.md): A fleet that booted at the end of a cycle bound it after its end (**open**)
- [boot_lacks_configuration](rounds/boot_lacks_configuration.md): A restarted device did not fetch the configuration of its outcome (fixed)
- [budget_wait_restarts](rounds/budget_wait_restarts.md): The airtime budget's wait left no time for the round (partly fixed) (**open**)
- [busy_clients_stop_binding_rounds](rounds/busy_clients_stop_binding_rounds.md): Busy clients stopped the binding rounds
- [busy_devices_stall_batch](rounds/busy_devices_stall_batch.md): Fast sensors stalled their region's batch
- [collecting_signer_keeps_records](rounds/collecting_signer_keeps_records.md): A collecting site's members never freed the records of a former leader (**open**)
- [collecting_site_leaves_its_shard](rounds/collecting_site_leaves_its_shard.md): A collecting site was replaced 12 hops outside its shard
- [concluded_phase_unanswered](rounds/concluded_phase_unanswered.md): Signers ignored a request for a phase that they had concluded (fixed)
- [configuration_after_outcome](rounds/configuration_after_outcome.md): A new configuration reached devices after their outcome (fixed)
- [congestion_blocks_site_replacement](rounds/congestion_blocks_site_replacement.md): Congestion kept the dead sites that caused it (**open**)
- [council_chain_fills_state](rounds/council_chain_fills_state.md): The chain of councils filled the state, and no device could write
- [council_chain_growth](rounds/council_chain_growth.md): Every change of the council stayed in every device's state
- [crash_loop_table_limit](rounds/crash_loop_table_limit.md): A leader's crash loop used up its tables
- [cut_vertex_holds_council](rounds/cut_vertex_holds_council.md): One dead device cut six council members off (fixed; five devices still can) (**open**)
- [dead_devices_elected](rounds/dead_devices_elected.md): Repair gave the seats of dead members to other dead devices
- [dead_neighbors_count_as_robust](rounds/dead_neighbors_count_as_robust.md): Dead neighbors counted toward 3-robustness
- [dead_replacements](rounds/dead_replacements.md): Members that died two at a time were replaced by earlier dead ones
- [decision_during_poll_loses_batch](rounds/decision_during_poll_loses_batch.md): A round that was decided during the poll lost a shard batch (K23)
- [decision_never_released](rounds/decision_never_released.md): A decided binding round never reached the devices (fixed)
- [degraded_mesh_lists_working_devices_absent](rounds/degraded_mesh_lists_working_devices_absent.md): Working devices stayed absent after more than ten were off
- [distant_voters](rounds/distant_voters.md): The proposer waited for voters 35 hops away while nearer ones were idle
- [dropped_stream_not_polled](rounds/dropped_stream_not_polled.md): A poll skipped a device whose latest record was dropped with a stream
- [earlier_boot_displaces_record](rounds/earlier_boot_displaces_record.md): An emptied leader stayed `catching_up` for a round timeout (fixed)
- [earlier_quorum_carries_region](rounds/earlier_quorum_carries_region.md): A cycle was bound on the previous cycle's poll
- [earlier_records_count_as_presence](rounds/earlier_records_count_as_presence.md): A full poll counted records from before a cut as presence
- [emptied_leader_fetches_deleted_table](rounds/emptied_leader_fetches_deleted_table.md): An emptied leader waited for a table that nobody held
- [empty_disk_voter_is_silent](rounds/empty_disk_voter_is_silent.md): A voter on an empty disk cost a hedge delay, and each spare another
- [extra_round_settles_without_quorum](rounds/extra_round_settles_without_quorum.md): An extra round settled on a side without the quorum
- [failover_postponed](rounds/failover_postponed.md): A proposer that could not finish a round kept it for minutes
- [false_accuser_delays_input](rounds/false_accuser_delays_input.md): One false accuser delayed its neighbors' inputs until the next cycle
- [first_cutoff_misses_deadline](rounds/first_cutoff_misses_deadline.md): The first cycle's longer cutoff let one late shard delay a small mesh
- [first_reading_lost](rounds/first_reading_lost.md): A device was present without its first reading
- [forecast_goes_to_failed_proposer](rounds/forecast_goes_to_failed_proposer.md): The forecasts went to a proposer that had failed
- [forged_ballot_diverts_votes](rounds/forged_ballot_diverts_votes.md): A forged ballot could divert votes (**open** for long requests)
- [forged_decision_restarts_proof_fetch](rounds/forged_decision_restarts_proof_fetch.md): A forged decision restarted the fetch of a neighbor's proof without end
- [forged_forecast_blocks_agent](rounds/forged_forecast_blocks_agent.md): A forged forecast blocked the agent that merged it
- [fresh_call_blocks_boot](rounds/fresh_call_blocks_boot.md): A `fresh=true` call during the binding iteration delayed a restarted device
- [full_disks_break_quorum](rounds/full_disks_break_quorum.md): Full disks on a third of the devices stopped the binding rounds
- [full_disks_in_site](rounds/full_disks_in_site.md): Three full disks in a collecting site stopped the mesh (**open**)
- [full_disks_return_to_council](rounds/full_disks_return_to_council.md): Members that were replaced for full disks got their seats back, and all rounds stopped
- [full_disks_stop_rounds](rounds/full_disks_stop_rounds.md): Three full disks among 36 devices stopped all rounds
- [future_round_fetches](rounds/future_round_fetches.md): A request for a round that does not exist drew a fetch every second
- [heavy_loss_drains_airtime_budget](rounds/heavy_loss_drains_airtime_budget.md): Minutes of heavy loss made the next cycle late
- [hedge_behind_own_queue](rounds/hedge_behind_own_queue.md): A leader asked spare signers while its request was still queued
- [held_records_count_as_presence](rounds/held_records_count_as_presence.md): Records that a leader had held since before a cut counted as presence
- [image_before_start_votes](rounds/image_before_start_votes.md): Disk images from before the start decided a round again
- [lagging_relays_drop_command](rounds/lagging_relays_drop_command.md): Lagging relays stopped the flood of a command (**open**)
- [late_answers_close_no_batch](rounds/late_answers_close_no_batch.md): A connected quorum was polled again and again without a result
- [late_readings_cost_rounds](rounds/late_readings_cost_rounds.md): Readings that were 0.1 s late took a round each
- [late_recoveries](rounds/late_recoveries.md): Partly open: some recoveries of real agents take over 30 s (**open**)
- [leader_crash_loop_exhausts_tables](rounds/leader_crash_loop_exhausts_tables.md): Twelve restarts of a leader stopped the rounds until the scheduled one
- [leader_exhausts_table_limit](rounds/leader_exhausts_table_limit.md): A leader's restarts during an outage delayed the recovery
- [leader_without_site_keeps_its_work](rounds/leader_without_site_keeps_its_work.md): Only a leader knew that its site had failed
- [leftover_batch_delays_the_next_poll](rounds/leftover_batch_delays_the_next_poll.md): A batch without a round delayed the next scheduled round
- [local_acknowledgment_races_reply](rounds/local_acknowledgment_races_reply.md): Without replicas, a submission that did not wait got a 202 at random
- [lost_demands](rounds/lost_demands.md): A stored input got no round in time (fixed)
- [lost_disk_after_blackout](rounds/lost_disk_after_blackout.md): Without replicas, a lost disk just after a blackout stops the rounds
- [members_wait_for_each_others_table](rounds/members_wait_for_each_others_table.md): Two new members waited for each other's table, and their region got no outcome
- [mid_round](rounds/mid_round.md): A proposer on an empty and full disk polled for a decided round
- [missed_configuration](rounds/missed_configuration.md): Devices that missed a configuration could not verify their outcomes
- [new_boot_ignores_repeated_poll](rounds/new_boot_ignores_repeated_poll.md): A new boot ignored the polls for its lost record
- [one_device_holds_shard](rounds/one_device_holds_shard.md): One device made its collecting leader hold every record of the shard
- [one_message_stops_rounds](rounds/one_message_stops_rounds.md): One message of 4 kB stopped all rounds for over 200 s
- [outcome_refused_after_link_returns](rounds/outcome_refused_after_link_returns.md): A neighbor got no outcome after its link had returned
- [partition_displaces_the_proposer](rounds/partition_displaces_the_proposer.md): After a partition, a device 28 hops from the center led the rounds
- [poll_collects_a_shard_twice](rounds/poll_collects_a_shard_twice.md): After a blackout, a shard's records were collected twice
- [power_failure_without_site](rounds/power_failure_without_site.md): A region recovers late from a power failure without its collecting site
- [previous_cycle_lacks_stage](rounds/previous_cycle_lacks_stage.md): The dashboard did not say that a failed previous cycle had released its water
- [probes_and_stand_ins_after_partition](rounds/probes_and_stand_ins_after_partition.md): Probes and stand-ins congested the round after a partition
- [proposer_ends_own_views](rounds/proposer_ends_own_views.md): A proposer kept ending its own views
- [proposer_spins_on_notices](rounds/proposer_spins_on_notices.md): A proposer that led two regions never returned to its driver
- [proposers_duel_after_a_stall](rounds/proposers_duel_after_a_stall.md): Two proposers delayed the round after a stall
- [rank_change_delays_reminder](rounds/rank_change_delays_reminder.md): A restart changed the ranks twice, which delayed the reminder of an endorsement
- [record_lost_after_receipt](rounds/record_lost_after_receipt.md): A leader's restart lost a confirmed record
- [refused_input_counts_after_restart](rounds/refused_input_counts_after_restart.md): An input that got a 507 counted after a restart
- [repaired_device_stays_excluded](rounds/repaired_device_stays_excluded.md): A repaired device stayed excluded while two of its links were down
- [repairs_outlast_their_faults](rounds/repairs_outlast_their_faults.md): A mesh bound no cycle for 20 minutes after its faults had ended
- [repeated_records_outlast_overload](rounds/repeated_records_outlast_overload.md): Replies to repeated records outlasted an overload
- [repetition_misses_first_cutoff](rounds/repetition_misses_first_cutoff.md): A lost shard batch was repeated just after the first cycle's cutoff
- [replaced_sites_never_save_state](rounds/replaced_sites_never_save_state.md): The replacement of a binding round's sites stopped all later cycles
- [rerun_after_reconfiguration](rounds/rerun_after_reconfiguration.md): A binding round could not run again after its sites had changed
- [restart_during_start_needs_epoch](rounds/restart_during_start_needs_epoch.md): Council members that restarted during the start never voted
- [restart_with_late_input_stalls](rounds/restart_with_late_input_stalls.md): A restart and a late input during the binding iteration delayed the restarted device
- [restarted_proposer_forgets_round](rounds/restarted_proposer_forgets_round.md): A restarted proposer left its endorsed round undecided (fixed)
- [restarted_proposer_lacks_phase_results](rounds/restarted_proposer_lacks_phase_results.md): A restarted proposer waited for results that its site already held
- [restarting_leader_stops_rounds](rounds/restarting_leader_stops_rounds.md): A leader in a crash loop stopped the rounds
- [returning_device_keeps_previous_configuration](rounds/returning_device_keeps_previous_configuration.md): A returning farm kept the previous configuration
- [returning_link_repeats_every_shard_batch](rounds/returning_link_repeats_every_shard_batch.md): A returning link made every shard repeat its batches
- [reuse_hides_lost_region](rounds/reuse_hides_lost_region.md): Fixed: a reused summary delayed the report of a lost region
- [roll_call_skips_poll_after_partition](rounds/roll_call_skips_poll_after_partition.md): A roll call took the previous cycle's records as heard
- [rolling_restart_misses_reading](rounds/rolling_restart_misses_reading.md): A reading missed the binding round after a rolling restart (K23)
- [scheduled_round_skipped](rounds/scheduled_round_skipped.md): A roll call that was decided after the window canceled the binding round
- [second_reading_lost](rounds/second_reading_lost.md): A binding round counted the first of two readings of its window (**open**)
- [shard_lists_overtake_their_reply](rounds/shard_lists_overtake_their_reply.md): A shard's fetches drew the same part several times
- [short_period_demotes_leaders](rounds/short_period_demotes_leaders.md): A period that is shorter than the rounds bound hardly any cycle
- [short_period_has_no_extra_round](rounds/short_period_has_no_extra_round.md): A recovery under a short period waits for the scheduled round (open) (**open**)
- [signed_start_not_sent_again](rounds/signed_start_not_sent_again.md): A power failure just after the start's signature still needed an epoch
- [site_needs_corrupt_member](rounds/site_needs_corrupt_member.md): One corrupt site member got honest devices suspended (fixed) (**open**)
- [slow_failover](rounds/slow_failover.md): Dead collecting members cost a reading 34 to 90 s (**open**)
- [slow_writes_interrupt_views](rounds/slow_writes_interrupt_views.md): Partly open: writes of a few seconds stalled the rounds of a small mesh (**open**)
- [stale_outcome_settles](rounds/stale_outcome_settles.md): An outcome that arrived cycles late was labeled settled
- [stale_poll_omits_acknowledged_input](rounds/stale_poll_omits_acknowledged_input.md): The answer to an old poll bound a later cycle
- [stand_ins_repeat_summaries](rounds/stand_ins_repeat_summaries.md): Every stand-in summarized every other's batch during the votes
- [start_waits_for_dead_member](rounds/start_waits_for_dead_member.md): The first start waited a round timeout for one dead member
- [stealth_firmware_stops_rounds](rounds/stealth_firmware_stops_rounds.md): A corrupt first proposer stopped a mesh with a short period (**open**)
- [streaming_regression](rounds/streaming_regression.md): Streaming sensors made every region run two roll calls (**open**)
- [superseded_plan_drops_input](rounds/superseded_plan_drops_input.md): A plan under which no round was decided erased an acknowledged input
- [suspension_blocks_council_repair](rounds/suspension_blocks_council_repair.md): A suspension kept dead council members from being replaced
- [table_decoding_blocks_agent](rounds/table_decoding_blocks_agent.md): 22 bytes decoded to 58,000 entries at every relay
- [two_races_after_a_failover](rounds/two_races_after_a_failover.md): Two races made a recovery miss the deadline
- [two_sites_lost](rounds/two_sites_lost.md): The loss of two sites of the only region stopped the mesh (**open**)
- [unbounded_operands](rounds/unbounded_operands.md): Honest members passed on a corrupt member's oversized values
- [unchanged_entry_hides_new_boot](rounds/unchanged_entry_hides_new_boot.md): A restarted device waited for up to 47 s, since an unchanged entry has no tag
- [undecided_tables_fill_state](rounds/undecided_tables_fill_state.md): The tables of an undecided round filled the stored state
- [unprotected_views_stop_decision](rounds/unprotected_views_stop_decision.md): A corrupt proposer and a dead one stopped all decisions
- [view_change_waits](rounds/view_change_waits.md): The council protected a view that nobody would finish (partly fixed)
- [vote_without_signers](rounds/vote_without_signers.md): Votes without signers accumulated in a collector
- [window_reading_missed_without_fault](rounds/window_reading_missed_without_fault.md): A reading of the window missed the binding round without a fault (K23, K81) (**open**)
- [wiped_device_acknowledges_locally](rounds/wiped_device_acknowledges_locally.md): A wiped device acknowledged under its installed manifest
- [wrong_delta_passed_on](rounds/wrong_delta_passed_on.md): A summarizing member passed on a delta that it had not verified

## solvers

- [K-B4](solvers/K-B4.md): A random 2% could double an iteration's result with a probability of 3e-4
- [K-D5](solvers/K-D5.md): Corrupt firmware cost per-device Jacobi its cycles (**open**)
- [K-D6](solvers/K-D6.md): One corrupt device keeps a neighbor iteration partial (**open**)
- [K-D7](solvers/K-D7.md): Jacobi ended as not converged at the smallest values
- [K-E12](solvers/K-E12.md): A crash during a binding Jacobi iteration holds newer inputs back
- [K-E18](solvers/K-E18.md): Open: neighbor iterations miss the deadline (**open**)
- [K-E4](solvers/K-E4.md): Jacobi misses the 30 s deadline
- [K-G6](solvers/K-G6.md): Per-device Jacobi was exempt from the checks of three firmware modes (**open**)
- [auto_jacobi_short_period](solvers/auto_jacobi_short_period.md): `auto` selected Jacobi although the period was shorter than the iteration
- [binding_heads_not_refetched](solvers/binding_heads_not_refetched.md): The binding heads are not fetched from a site that boots late
- [binding_iteration_lost](solvers/binding_iteration_lost.md): The binding heads of an iteration were lost in a power failure
- [block_jacobi_never_falls_back](solvers/block_jacobi_never_falls_back.md): Block Jacobi outlasted the cycle
- [coupled_error_is_lost](solvers/coupled_error_is_lost.md): The error of a coupled processor was lost
- [custom_allocation_ignores_caps](solvers/custom_allocation_ignores_caps.md): An allocation with a custom cost ignored caps.csv
- [empty_root_disks_lose_binding_heads](solvers/empty_root_disks_lose_binding_heads.md): Empty disks in a root cost a cycle's binding heads (fixed)
- [false_task_stops_other_units](solvers/false_task_stops_other_units.md): One false task stopped the iterations of other stages for many rounds
- [fixed_head_penalty_row](solvers/fixed_head_penalty_row.md): A penalty row kept every head partial
- [garbage_poisons_later_iterations](solvers/garbage_poisons_later_iterations.md): Three seconds of garbage kept an iteration partial for many cycles
- [gossip_mean_with_downstream_stage](solvers/gossip_mean_with_downstream_stage.md): A gossip mean that nearly cancels was late if another stage read it
- [gradient_tracking_single_device](solvers/gradient_tracking_single_device.md): Gradient tracking never moved on a single device
- [hung_root_disks_stop_jacobi](solvers/hung_root_disks_stop_jacobi.md): Three hung disks in a root kept `jacobi` partial in every cycle
- [iterate_tag_returns_to_binding_round](solvers/iterate_tag_returns_to_binding_round.md): The tag of an iteration could return to an earlier round
- [iteration_leaves_no_extra_round](solvers/iteration_leaves_no_extra_round.md): An iteration's last check used the airtime of the next extra round
- [iteration_prediction_ignores_collisions](solvers/iteration_prediction_ignores_collisions.md): The planner predicted 20 s for an iteration that took 230 s
- [iteration_starves_rounds](solvers/iteration_starves_rounds.md): An iteration used up the airtime of the rounds
- [iteration_stops_rounds](solvers/iteration_stops_rounds.md): An iteration delayed or stopped the next binding round
- [iteration_waits_for_unconfirmed_hosts](solvers/iteration_waits_for_unconfirmed_hosts.md): The binding iteration waited for hosts that waited for it (fixed)
- [iteration_zero_never_settles](solvers/iteration_zero_never_settles.md): An iteration whose exact answer is 0 never settled (**open** within rounding of 0)
- [iterations_on_slow_radio](solvers/iterations_on_slow_radio.md): Restarts during an iteration at 50 kbit/s delay the heads by minutes
- [jacobi_blocks_downstream](solvers/jacobi_blocks_downstream.md): A stage that reads a Jacobi solve never settled
- [jacobi_restart_loses_binding](solvers/jacobi_restart_loses_binding.md): Restarted signers lost the binding round of a Jacobi solve
- [jacobi_single_attempt](solvers/jacobi_single_attempt.md): Jacobi gave up after one attempt
- [last_digits_of_error_bound](solvers/last_digits_of_error_bound.md): `error_bound` was 0 for a rounded value
- [least_squares_false_infeasible](solvers/least_squares_false_infeasible.md): Least squares called independent features dependent
- [oversized_summary_stall](solvers/oversized_summary_stall.md): Large statistics stopped the log
- [paced_iterates_slow_idle_links](solvers/paced_iterates_slow_idle_links.md): Paced iterates slowed a mesh whose frames do not collide
- [power_method_pause_not_converged](solvers/power_method_pause_not_converged.md): The power method does not converge after one pause
- [reducer_context_is_empty](solvers/reducer_context_is_empty.md): A reducer's map saw an empty context
- [reducer_nan_term_dropped](solvers/reducer_nan_term_dropped.md): A reducer's NaN term was dropped
- [repeater_never_settles_with_groups](solvers/repeater_never_settles_with_groups.md): A device in a group without a contributor never settled
- [restart_splits_iteration_votes](solvers/restart_splits_iteration_votes.md): A power failure during the vote on an iteration left its round unfinished (**open** for lost disks)
- [restarted_host_loses_its_unit](solvers/restarted_host_loses_its_unit.md): A restarted host lost its unit, and the iteration ran out of airtime
- [root_below_iteration_quorum](solvers/root_below_iteration_quorum.md): A root with five live members lost the binding heads of an iteration
- [scaled_rows_called_singular](solvers/scaled_rows_called_singular.md): A matrix with rows of very different scales was called singular
- [small_coefficient_partial](solvers/small_coefficient_partial.md): One tiny feature keeps a whole `admm` stage partial (**open**)
- [small_element_error](solvers/small_element_error.md): A small element of any stage missed its bound
- [small_head_rounded](solvers/small_head_rounded.md): A small head was rounded beyond the tolerance
- [small_ridge_called_infeasible](solvers/small_ridge_called_infeasible.md): A regression with a small ridge was called infeasible
- [stage_graph_hang](solvers/stage_graph_hang.md): A stage graph with many paths hung the agents
- [stale_iterate_on_link](solvers/stale_iterate_on_link.md): A restarted host used an older iterate than before its restart
- [tolerance_ignored_by_caps](solvers/tolerance_ignored_by_caps.md): The allocation ignored a small tolerance
- [transient_bound_overstated](solvers/transient_bound_overstated.md): The bound of transient heads claimed to cover earlier steps
- [unbounded_feature_breaks_regression](solvers/unbounded_feature_breaks_regression.md): A regression on a feature without limits failed in every round
- [warm_start_never_reaches_zero](solvers/warm_start_never_reaches_zero.md): A regression never settled on zero

## state

- [K19](state/K19.md): The errors of a transient aquifer's steps added up beyond `error_bound` (K19)
- [K21](state/K21.md): Heads after a long gap had an error outside their bound (K21)
- [K22](state/K22.md): `curtail` read older heads after an abandoned iteration (K22)
- [K61](state/K61.md): Caps on many groups failed in a large zone (K61)
- [K62](state/K62.md): Oversized terms stopped the rounds in silence (K62)
- [allotment_stays_stopped_after_resets](state/allotment_stays_stopped_after_resets.md): An allotment stayed stopped after later resets
- [backup_rotation_loses_state](state/backup_rotation_loses_state.md): A rotation from an outdated backup lost the heads or the balances
- [clock_correction_refills_allotment](state/clock_correction_refills_allotment.md): One binding round on wrong clocks refilled every allotment, and erased the drawdown
- [commands_starve_state_batch](state/commands_starve_state_batch.md): Operator commands kept the state from being saved for whole cycles (**open**)
- [correction_after_period_change](state/correction_after_period_change.md): A corrected clock error stopped the heads after a change of the period
- [correction_during_round_unmeasured](state/correction_during_round_unmeasured.md): A correction during a round was not measured
- [curtailment_scales_demand](state/curtailment_scales_demand.md): Curtailment scaled the demand of the built-in workflow
- [deferred_term_lacks_cycle](state/deferred_term_lacks_cycle.md): A deferred term of numerics version 2 acted too early
- [edited_offset_moves_reset](state/edited_offset_moves_reset.md): Editing a reset's offset could skip or repeat that reset
- [edited_reset_day](state/edited_reset_day.md): A reset that a plan moved into another month refilled the allotment twice, or never
- [epoch_charges_locked_round](state/epoch_charges_locked_round.md): Open: an epoch charges a round that was locked and never decided (**open**)
- [estimate_settles](state/estimate_settles.md): An estimated state settled, and an older backup was discarded
- [exact_correction_stops_irrigation](state/exact_correction_stops_irrigation.md): An exact correction of the clocks stopped irrigation for good
- [initial_usage_survives_reset](state/initial_usage_survives_reset.md): `used_m3` survived a reset before the first binding round
- [large_aquifer_stops_rounds](state/large_aquifer_stops_rounds.md): A large transient aquifer stopped the rounds
- [late_commit_charges_state](state/late_commit_charges_state.md): A round that was committed after its cycle was charged (**open**)
- [late_correction_stops_irrigation](state/late_correction_stops_irrigation.md): Clocks that ran up to the heads' time stopped an allocation that reads no head
- [outage_passes_for_correction](state/outage_passes_for_correction.md): An outage passed for the correction of a backward step (**open**)
- [partial_share_loses_heads](state/partial_share_loses_heads.md): A stage that failed or waited in one binding round lost its state (K4)
- [period_change_scales_pumping](state/period_change_scales_pumping.md): After a change of `period`, an aquifer withdrew a multiple of the allocated water
- [plan_drops_deferred_pumping](state/plan_drops_deferred_pumping.md): A plan dropped the deferred pumping of shared wells
- [preview_omits_reset](state/preview_omits_reset.md): A preview omitted the next cycle's reset
- [previous_balance_reads_usage](state/previous_balance_reads_usage.md): `previous.balance` read the usage at one device of a group, and 0 at the others
- [replay_omits_retired_devices](state/replay_omits_retired_devices.md): A replay omitted the devices that its epoch retired
- [short_correction_stops_irrigation](state/short_correction_stops_irrigation.md): The correction of a step of one to two periods stopped irrigation for good
- [site_time_records_step](state/site_time_records_step.md): One site's wrong clocks could record a backward step
- [split_council_waits_for_save](state/split_council_waits_for_save.md): Half a council waited for a save that the other half had left
- [staggered_correction_stops_state](state/staggered_correction_stops_state.md): Clocks that were set one by one stopped the state for good
- [switch_charges_locked_round](state/switch_charges_locked_round.md): A switch charges a locked round that reached no valve (**open**)
- [unfinished_phase_loses_state](state/unfinished_phase_loses_state.md): Partly open: an epoch lost the state of a round with an unfinished phase
- [unsaved_round_loses_state](state/unsaved_round_loses_state.md): A switch before the save lost every balance and head
- [upgrade_drops_deferred_pumping](state/upgrade_drops_deferred_pumping.md): The first plan after an upgrade dropped the deferred pumping of shared wells

## testbed

- [launcher_clock_jumps](testbed/launcher_clock_jumps.md): The launcher made the agents' clocks jump
- [launcher_lock_outlives_cluster](testbed/launcher_lock_outlives_cluster.md): A work directory stayed locked for a moment after its cluster had ended
- [resumed_launcher_races_agents](testbed/resumed_launcher_races_agents.md): A resumed launcher raced the agents of the killed one
- [short_audit_late](testbed/short_audit_late.md): The short audit took over 30 s to recover from empty disks
- [simulate_drops_incomplete_input](testbed/simulate_drops_incomplete_input.md): Python's `simulate` left out an input that lacked a field
- [simulate_ignores_period](testbed/simulate_ignores_period.md): Python's `simulate` ignored a `period` in the settings
- [stopped_cluster_loses_ports](testbed/stopped_cluster_loses_ports.md): A stopped cluster lost its ports to the next one
- [suspension_outlasts_blackout](testbed/suspension_outlasts_blackout.md): `simulate` printed "0 settled" after a blackout

## upgrades

- [K65_rotated_key_activates](upgrades/K65_rotated_key_activates.md): A rotated-out operator key activated a release (K65)
- [K66_neighbor_offers_earlier_release](upgrades/K66_neighbor_offers_earlier_release.md): A neighbor made a wiped device run an earlier release (K66)
- [correction_deletes_current_release](upgrades/correction_deletes_current_release.md): A restart during the correction of a bad release ran the installed executable
- [correction_does_not_fit](upgrades/correction_does_not_fit.md): The correction of a release that exits did not fit
- [delayed_quota_overrides_later_one](upgrades/delayed_quota_overrides_later_one.md): Every value of release 0.4.0 had the same version
- [downgrade_drops_stored_input](upgrades/downgrade_drops_stored_input.md): An earlier build of 0.4.0 takes a newer state for damage
- [full_disk_blocks_activation](upgrades/full_disk_blocks_activation.md): A full disk kept an activation from the devices behind it
- [garbled_frames_stop_release](upgrades/garbled_frames_stop_release.md): Garbled frames stopped the transfer of a release
- [gradual_upgrade](upgrades/gradual_upgrade.md): An upgrade that visited the council a few devices at a time never resumed
- [interrupted_extraction_fills_disk](upgrades/interrupted_extraction_fills_disk.md): Each interrupted extraction left a copy of the executable
- [old_launcher_has_no_probation](upgrades/old_launcher_has_no_probation.md): A device that was installed with f040e541 had no fallback from any later release
- [quota_reverts_after_upgrade](upgrades/quota_reverts_after_upgrade.md): A quota reverted in an epoch that 0.3.0 had planned
- [release_exits_at_start](upgrades/release_exits_at_start.md): A release that exited at its start left no way to correct it
- [release_fills_disks](upgrades/release_fills_disks.md): One oversized release filled every disk
- [release_stops_at_long_frames](upgrades/release_stops_at_long_frames.md): A release did not cross a link that loses long frames
- [restored_disk_blocks_next_release](upgrades/restored_disk_blocks_next_release.md): A restored data directory never ran another release, or never started
- [rolling_upgrade](upgrades/rolling_upgrade.md): Two builds of 0.4.0 connect and exclude each other
- [slot_log_returns_older_state](upgrades/slot_log_returns_older_state.md): A bad block and a second fault returned an older state as the latest
- [slow_source_stalls_release](upgrades/slow_source_stalls_release.md): One slow neighbor delayed every second block of a release
- [two_power_losses_lose_state](upgrades/two_power_losses_lose_state.md): Power losses in two successive boots lost the stored state
- [upgrade_after_large_epoch](upgrades/upgrade_after_large_epoch.md): An upgraded mesh never decided if its epoch had left few devices
- [upgrade_before_first_round](upgrades/upgrade_before_first_round.md): An upgrade from 7fad743 before its first decision never resumed
- [upgrade_ignores_tokens](upgrades/upgrade_ignores_tokens.md): The fix for late first starts did not reach an upgraded mesh
- [upgrade_loses_binding_heads](upgrades/upgrade_loses_binding_heads.md): An upgrade from 0.3.0 loses that cycle's iterated binding heads (**open**)
- [upgraded_device_reverts_cap](upgrades/upgraded_device_reverts_cap.md): A device that missed the upgrade reverted a cap
- [upgraded_input_expires_early](upgrades/upgraded_input_expires_early.md): Inputs of 0.1.0 expire early under a new `max_input_age`
- [upload_needs_further_space](upgrades/upload_needs_further_space.md): `stage-release` needed more space than the radio
- [wiped_device_counts_as_staged](upgrades/wiped_device_counts_as_staged.md): A wiped device still counted as staged
- [wiped_device_stalls_on_smaller_frames](upgrades/wiped_device_stalls_on_smaller_frames.md): A wiped device never fetched the release after a manifest had lowered the frame size

## valve

- [K30](valve/K30.md): A report under a mistyped `claim_id` was billed as further water
- [K32](valve/K32.md): A refusal of a claim that stays (K32) (**open**)
- [K33](valve/K33.md): A valve with streaming readings got no water from a custom allocation (K33)
- [checkpoint_skips_billed_cycle](valve/checkpoint_skips_billed_cycle.md): A valve controller with an intact checkpoint skipped a billed cycle
- [claims_trust_own_clock](valve/claims_trust_own_clock.md): After a boot, claims trusted the device's own clock
- [controller_drops_refused_report](valve/controller_drops_refused_report.md): The example controller deleted a report that its agent refused
- [controller_stays_in_outage](valve/controller_stays_in_outage.md): After one outage, the example controller delivered outage water for ever
- [early_restart_refuses_claim](valve/early_restart_refuses_claim.md): An agent that restarted during an outage refused its next claim
- [interrupted_cycle_stated_as_missed](valve/interrupted_cycle_stated_as_missed.md): A device stated that it had missed a cycle that it then granted
- [outage_water_stops_after_one_cycle](valve/outage_water_stops_after_one_cycle.md): The example controller stopped its outage water, closed valves at an upgrade, and ended on a NaN
- [recent_claim_forgotten](valve/recent_claim_forgotten.md): A repeated report was billed twice, since idle cycles displaced its claim
- [retired_agent_accepts_claims](valve/retired_agent_accepts_claims.md): A retired agent refused reports, but not claims
- [retired_valve_last_delivery_unbilled](valve/retired_valve_last_delivery_unbilled.md): The last delivery of a retired valve was never billed
- [retirement_during_outage_water](valve/retirement_during_outage_water.md): The example controller missed a retirement during its outage water
- [small_maximum_refuses_true_volume](valve/small_maximum_refuses_true_volume.md): A small `max_m3` after an upgrade made the agent refuse a true volume
- [valve_clock_ahead_skips_cycle](valve/valve_clock_ahead_skips_cycle.md): A boot with a clock in the next cycle skipped a round
- [valve_clock_jump_stalls](valve/valve_clock_jump_stalls.md): A short forward jump of the clock stopped the valve controller for the length of the jump
- [valve_leaf_clock_delivers_late](valve/valve_leaf_clock_delivers_late.md): A leaf followed a step of its own clock for seconds
- [valve_new_mesh_never_delivers](valve/valve_new_mesh_never_delivers.md): A running valve controller never delivered in a new mesh
- [valve_no_outage_water_after_restart](valve/valve_no_outage_water_after_restart.md): A valve controller that started without its agent gave no outage water
- [valve_outage_after_pause](valve/valve_outage_after_pause.md): A paused valve controller delivered outage water beside a binding round
- [valve_outage_blocks_future_cycles](valve/valve_outage_blocks_future_cycles.md): Outage water under a wrong clock blocked later cycles
- [valve_outage_despite_binding_round](valve/valve_outage_despite_binding_round.md): The valve controller delivered outage water beside a binding round
- [valve_outage_hung_agent](valve/valve_outage_hung_agent.md): A hung agent cost every third cycle its outage water
- [valve_outage_water_slow_disk](valve/valve_outage_water_slow_disk.md): The valve example delivered outage water beside an allocation of 0
- [valve_pause_stale_round](valve/valve_pause_stale_round.md): A paused valve controller delivered a past cycle's allocation
- [valve_reboot_clock_erases_checkpoint](valve/valve_reboot_clock_erases_checkpoint.md): A boot with a wrong clock erased the valve's checkpoint
- [valve_reboot_delivers_twice](valve/valve_reboot_delivers_twice.md): The valve controller delivered a cycle twice after a reboot
- [valve_sensor_error_resets_outage](valve/valve_sensor_error_resets_outage.md): One sensor error restarted the valve's outage time
- [valve_skips_billed_cycle](valve/valve_skips_billed_cycle.md): The valve controller skipped cycles that the ledger billed
- [valve_slow_disk](valve/valve_slow_disk.md): The valve controller ignored the binding rounds of an agent with a slow disk
- [valve_stale_checkpoint_delivers_twice](valve/valve_stale_checkpoint_delivers_twice.md): Two spellings of the agent's address delivered a cycle twice
- [valve_stale_outage_period](valve/valve_stale_outage_period.md): Outage water followed a former period
- [valve_stays_open_after_agent_failure](valve/valve_stays_open_after_agent_failure.md): The valve example completed a delivery after its agent had failed
