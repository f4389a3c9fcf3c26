use alloc::vec;

use super::*;
use crate::interface::Receipt::{Acknowledged, Superseded};
use crate::manifest::{ParameterField, Radio, Workflow};
use crate::wire::ValueLoss;

const LOG_ID: LogId = LogId(Digest([1; 20]));

fn create_manifest() -> Manifest {
    let quota = ParameterField { name: "quota".into(), minimum: 0.0, maximum: 100.0, default: None };
    Manifest {
        version: 1,
        operator_key: Default::default(),
        delegation: Default::default(),
        lineage: Default::default(),
        radio: Radio::new(None, 1200),
        devices: Vec::new(),
        links: Vec::new(),
        standby_links: Vec::new(),
        alternates: Default::default(),
        zones: Vec::new(),
        workflow: Workflow { parameters: vec![quota], ..Workflow::default() },
    }
}

fn assign_quota(value: f64) -> Assignment {
    Assignment::Parameter("quota".into(), Some(value))
}

fn sign_quota(after_version: u64, value: f64) -> OperatorCommand {
    OperatorCommand::sign(&SigningKey::from([1; 32]), LOG_ID, after_version, assign_quota(value))
}

fn build_values(state: ParameterState) -> OperatorValues {
    OperatorValues { parameters: vec![state], ..Default::default() }
}

fn decide_quota(store: &mut CommandStore, round: u64, value: f64) {
    store.apply_decision(
        &create_manifest(),
        Round(round),
        &build_values(ParameterState::Known(Round(round), Some(value))),
    );
}

fn list_pending_versions(store: &CommandStore) -> Vec<u64> {
    store.list_pending().iter().map(|command| command.after_version).collect()
}

fn build_next_state(store: &CommandStore, decided: ParameterState, round: u64) -> ParameterState {
    store
        .build_next_values(&create_manifest(), Some(LOG_ID), &build_values(decided), Round(round))
        .get_parameter(0)
}

#[test]
fn a_round_takes_a_command_only_for_the_decided_version_in_its_own_log() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    store.insert_command(&manifest, &sign_quota(5, 8.0));
    let [current, later] = [5, 6].map(|round| ParameterState::Known(Round(round), Some(1.0)));
    assert_eq!(build_next_state(&store, current, 9), ParameterState::Known(Round(9), Some(8.0)));
    assert_eq!(build_next_state(&store, later, 9), later);
    let values = build_values(current);
    assert_eq!(store.build_next_values(&manifest, Some(LogId(Digest([2; 20]))), &values, Round(9)), values);
}

#[test]
fn a_round_takes_no_successor_of_its_own_change() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    [sign_quota(0, 1.0), sign_quota(9, 2.0)]
        .iter()
        .for_each(|command| store.insert_command(&manifest, command));
    assert_eq!(build_next_state(&store, ParameterState::Initial, 9).get_value(), Some(1.0));
}

#[test]
fn all_devices_keep_the_same_one_of_two_rivals() {
    let manifest = create_manifest();
    let [first, second] = [[1.0, 2.0], [2.0, 1.0]].map(|values| {
        let mut store = CommandStore::default();
        values.into_iter().for_each(|value| store.insert_command(&manifest, &sign_quota(0, value)));
        store
    });
    assert_eq!((first.list_pending().len(), &first), (1, &second));
}

#[test]
fn commands_for_versions_that_never_come_block_no_other() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    for after_version in [u64::MAX, 1 << 50, 1 << 40, 0, 7] {
        store.insert_command(&manifest, &sign_quota(after_version, 1.0));
    }
    assert_eq!(list_pending_versions(&store), [0, 7, u64::MAX]);
}

#[test]
fn a_device_that_has_missed_several_decisions_keeps_the_latest_command() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    for after_version in [0, 12, 13, 14] {
        let command = sign_quota(after_version, 1.0);
        store.insert_command(&manifest, &command);
        assert_eq!(store.list_pending().last(), Some(&command));
    }
    assert_eq!(list_pending_versions(&store), [0, 12, 14]);
    // The flood of the displaced command must end here.
    assert!(!store.is_command_new(&manifest, &sign_quota(13, 1.0)));
}

#[test]
fn only_a_decision_gives_a_command_its_receipt() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    decide_quota(&mut store, 5, 8.0);
    for (after_version, value, expected) in
        [(5, 1.0, None), (6, 1.0, None), (0, 8.0, Some(Acknowledged)), (0, 1.0, Some(Superseded))]
    {
        assert_eq!(store.find_receipt(&manifest, &sign_quota(after_version, value)), expected);
    }
}

#[test]
fn a_client_may_repeat_the_pending_command_but_submit_no_rival() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    store.insert_submission(&manifest, &sign_quota(0, 90.0));
    assert_eq!(store.check_submission(&manifest, &sign_quota(0, 90.0)), Ok(()));
    let error = InputError::CommandPending("quota".into());
    assert_eq!(store.check_submission(&manifest, &sign_quota(0, 100.0)), Err(error));
}

#[test]
fn a_correction_replaces_a_pending_command_for_good() {
    let manifest = create_manifest();
    for value in (0..20).map(f64::from) {
        let (mut store, mistake) = (CommandStore::default(), sign_quota(0, 90.0));
        let correction =
            OperatorCommand::sign_revision(&SigningKey::from([1; 32]), LOG_ID, 0, 1, assign_quota(value));
        assert_eq!(crate::crypto::decode_value(&encode_value(&correction)), Some(correction.clone()));
        assert_ne!(correction.compute_digest(), sign_quota(0, value).compute_digest());
        store.insert_submission(&manifest, &mistake);
        assert_eq!(store.check_submission(&manifest, &correction), Ok(()));
        store.insert_submission(&manifest, &correction);
        store.insert_command(&manifest, &mistake);
        assert_eq!(build_next_state(&store, ParameterState::Initial, 9).get_value(), Some(value));
        // The rest of the mesh may have decided the first command.
        decide_quota(&mut store, 5, 90.0);
        let status = store.get_status(&manifest);
        assert_eq!((status.pending, status.refused), (vec![], vec![assign_quota(value)]));
    }
}

#[test]
fn every_holder_lists_a_pending_command_that_an_epoch_refuses_until_the_value_is_signed() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    decide_quota(&mut store, 5, 8.0);
    store.insert_command(&manifest, &sign_quota(5, 0.0));
    for round in [100, 200].map(Round) {
        let loss = ValueLoss { round, latest_change: Round(5) };
        store.apply_decision(&manifest, round, &build_values(ParameterState::Unknown(loss)));
        assert_eq!(store.get_status(&manifest).refused, [assign_quota(0.0)]);
    }
    decide_quota(&mut store, 201, 1.0);
    assert_eq!(store.get_status(&manifest).refused, []);
}

#[test]
fn a_refused_submission_is_listed_until_its_key_changes_again() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    store.insert_submission(&manifest, &sign_quota(0, 90.0));
    // The device catches up in two steps.
    decide_quota(&mut store, 4, 1.0);
    decide_quota(&mut store, 5, 0.0);
    store.mark_reported(Round(5));
    let status = store.get_status(&manifest);
    assert_eq!((status.pending, status.refused), (vec![], vec![assign_quota(90.0)]));
    decide_quota(&mut store, 6, 3.0);
    assert_eq!(store.get_status(&manifest).refused, []);
}

#[test]
fn an_undecided_command_of_an_earlier_release_is_listed_unless_a_decision_holds_it() {
    let manifest = create_manifest();
    for (decided_value, expected) in [(8.0, vec![assign_quota(2.0)]), (2.0, vec![])] {
        let mut store = CommandStore::from_versioned([(1, 8.0, true), (2, 2.0, false)].map(
            |(version, value, is_decided)| {
                let signature = Signature::from_bytes(&[0; 64]);
                (
                    VersionedCommand::Parameter(VersionedParameter {
                        name: "quota".into(),
                        version,
                        value,
                        signature,
                    }),
                    is_decided,
                )
            },
        ));
        assert_eq!(store.get_status(&manifest).values[0].assignment, Some(assign_quota(8.0)));
        store.apply_decision(&manifest, Round(4), &build_values(ParameterState::Inherited(1, decided_value)));
        let status = store.get_status(&manifest);
        assert_eq!((status.pending, status.refused), (vec![], expected));
    }
}

#[test]
fn a_survivor_offers_its_last_value_only_if_no_other_has_seen_a_later_change() {
    for (latest_change, expected) in [(5, Some(assign_quota(8.0))), (6, None)] {
        let (manifest, mut store) = (create_manifest(), CommandStore::default());
        decide_quota(&mut store, 5, 8.0);
        let loss = ValueLoss { round: Round(100), latest_change: Round(latest_change) };
        store.apply_decision(&manifest, loss.round, &build_values(ParameterState::Unknown(loss)));
        let value = store.get_status(&manifest).values.remove(0);
        assert_eq!((value.is_unknown, value.version, value.assignment), (true, Some(100), expected));
    }
}

#[test]
fn a_command_that_has_missed_a_change_under_an_earlier_release_is_refused() {
    let (manifest, mut store) = (create_manifest(), CommandStore::default());
    store.insert_submission(&manifest, &sign_quota(0, 20.0));
    let state = build_next_state(&store, ParameterState::Inherited(7, 5.0), 9);
    assert_eq!(state, ParameterState::Known(Round(9), Some(5.0)));
    store.apply_decision(&manifest, Round(9), &build_values(state));
    assert_eq!(store.get_status(&manifest).refused, [assign_quota(20.0)]);

    let list = OperatorCommand::sign(&SigningKey::from([1; 32]), LOG_ID, 0, Assignment::Suspension(vec![]));
    store.insert_command(&manifest, &list);
    let suspended = NodeSet::from_iter([crate::NodeId(3)]);
    let decided =
        OperatorValues { suspension: SuspensionState::Inherited(7, 99), suspended, ..Default::default() };
    let values = store.build_next_values(&manifest, Some(LOG_ID), &decided, Round(10));
    assert_eq!((values.suspension.get_version(), values.suspended), (10, decided.suspended));
}

#[test]
fn a_value_of_an_earlier_release_has_no_version_and_is_not_offered_after_a_later_round() {
    let [mut outdated, current] = [(4, 20.0), (8, 5.0)].map(|(round, value)| {
        let (manifest, mut store) = (create_manifest(), CommandStore::default());
        store.apply_decision(&manifest, Round(round), &build_values(ParameterState::Inherited(round, value)));
        assert_eq!(store.get_status(&manifest).values[0].version, None);
        store
    });
    let loss = ValueLoss { round: Round(100), latest_change: current.get_latest_change() };
    outdated.apply_decision(&create_manifest(), loss.round, &build_values(ParameterState::Unknown(loss)));
    assert_eq!(outdated.get_status(&create_manifest()).values[0].assignment, None);
}
