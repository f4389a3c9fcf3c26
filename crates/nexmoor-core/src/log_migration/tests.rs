//! Selects from scripted reports, and derives tables from scripted copies. The earlier council is the whole mesh of
//! seven, so a quorum is five, and two members may be corrupt.

use alloc::collections::BTreeMap;
use alloc::string::ToString;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;
use core::ops::Range;

use super::derivation::{derive_table, is_plan_bounded, omit_recovered_copies};
use super::selection::{Inheritance, ReportSet};
use crate::manifest::{Committee, Device, Epoch, Lineage, Link, Radio, Zone};
use crate::table::{Entry, EntryInput, Table};
use crate::time::Duration;
use crate::wire::{
    CarriedTable, Checkpoint, Copies, DerivationPlan, FormerCommittee, NodeSet, RecordVersion, Report, Source,
};
use crate::{Manifest, Mesh, NodeId, Round, ZoneId};

fn create_mesh(lineage: Lineage) -> Mesh {
    create_ring(7, lineage)
}

pub(crate) fn create_ring(device_count: u8, lineage: Lineage) -> Mesh {
    create_ring_with_age_limit(device_count, lineage, None)
}

fn create_ring_with_age_limit(device_count: u8, lineage: Lineage, max_input_age: Option<Duration>) -> Mesh {
    let node_count = u32::from(device_count);
    let create_device = |index: u8| Device {
        name: index.to_string().into(),
        group: "".into(),
        position: [0.0; 2],
        address: None,
        signing_key: [index; 32],
        link_key: [index; 32],
        aggregation_key: None,
        input_maximums: Vec::new(),
        is_repeater: false,
    };
    let create_link =
        |index| Link { nodes: [NodeId(index), NodeId((index + 1) % node_count)], loss: 0.0, delay_ms: 1.0 };
    let mut manifest = Manifest {
        version: 2,
        operator_key: [0; 32],
        delegation: Default::default(),
        lineage,
        radio: Radio::new(None, 1200),
        devices: (0..device_count).map(create_device).collect(),
        links: (0..node_count).map(create_link).collect(),
        standby_links: Vec::new(),
        alternates: Default::default(),
        zones: vec![Zone {
            children: Vec::new(),
            members: (0..node_count).map(NodeId).collect(),
            site: vec![NodeId(0)],
        }],
        workflow: Default::default(),
    };
    manifest.workflow.policy.max_input_age = max_input_age;
    Mesh::new(manifest).unwrap()
}

fn create_epoch() -> Lineage {
    Lineage { epoch: Some(Epoch { first_version: 2, start_time: Duration::ZERO }), ..Lineage::default() }
}

fn create_council(members: Range<u32>) -> FormerCommittee {
    (&Committee::new(members.map(NodeId).collect())).into()
}

fn create_checkpoint(round: u64) -> Arc<Checkpoint> {
    Arc::new(Checkpoint { round: Round(round), ..Checkpoint::default() })
}

/// Returns the reports of intact `nodes` that attest `rounds`, and have locked or decided `latest_round`.
fn create_reports(nodes: Range<u32>, rounds: &[u64], latest_round: u64) -> Vec<Report> {
    let create_report = |index| Report {
        node: NodeId(index),
        complete_from: Some(Round(1)),
        next_round: Round(rounds[0] + 1),
        councils: vec![create_council(0..7)],
        latest: Some(create_checkpoint(latest_round).compute_id()),
        checkpoints: rounds.iter().map(|round| create_checkpoint(*round).compute_id()).collect(),
        ..Report::default()
    };
    nodes.map(create_report).collect()
}

fn create_empty_reports(nodes: Range<u32>) -> Vec<Report> {
    nodes.map(|index| Report { node: NodeId(index), ..Report::default() }).collect()
}

fn select_inheritance(lineage: Lineage, groups: &[Vec<Report>]) -> Option<Inheritance> {
    let reports = ReportSet { mesh: &create_mesh(lineage), reports: groups.iter().flatten().collect() };
    reports.select_inheritance(|(round, _)| Some(create_checkpoint(round.0)))
}

fn select_round(groups: &[Vec<Report>]) -> Option<u64> {
    select_inheritance(Lineage::default(), groups)
        .map(|inheritance| inheritance.checkpoint.map_or(0, |selected| selected.round.0))
}

#[test]
fn a_checkpoint_needs_a_quorum_of_intact_disks() {
    assert_eq!(select_round(&[create_reports(0..5, &[9], 9)]), Some(9));
    assert_eq!(select_round(&[create_reports(0..4, &[9], 9), create_empty_reports(4..7)]), None);
    assert_eq!(select_round(&[create_empty_reports(0..7)]), None);
}

#[test]
fn formerly_lost_members_count_only_with_all_other_members_and_two_intact_ones() {
    let has_checkpoint = |lost_count, groups: &[Vec<Report>]| {
        let formerly_lost = (0..lost_count).map(|index| (NodeId(index), 2)).collect();
        select_inheritance(Lineage { formerly_lost, ..create_epoch() }, groups)
            .is_some_and(|inheritance| inheritance.checkpoint == Some(create_checkpoint(9)))
    };
    assert!(has_checkpoint(5, &[create_reports(0..7, &[9], 9)]));
    assert!(has_checkpoint(4, &[create_reports(0..6, &[9], 9), create_empty_reports(6..7)]));
    assert!(!has_checkpoint(4, &[create_reports(0..6, &[9], 9)]));
    assert!(!has_checkpoint(4, &[create_reports(0..6, &[9], 9), create_reports(6..7, &[10], 10)]));
    assert!(!has_checkpoint(5, &[create_reports(0..6, &[9], 9), create_empty_reports(6..7)]));
    assert!(!has_checkpoint(6, &[create_reports(0..7, &[9], 9)]));
}

/// Members 0 to 4 were lost in an epoch, of which the manifest knows nothing, and the others have continued without them.
#[test]
fn an_epoch_takes_no_checkpoint_from_before_a_log_that_two_reporters_know() {
    let select_checkpoint = |witness_count: u32| {
        let mut later = create_reports(5..5 + witness_count, &[1_000_000_009], 1_000_000_009);
        later.iter_mut().for_each(|report| report.councils = vec![create_council(5..7)]);
        let epoch = Some(Epoch { first_version: 100_001, start_time: Duration::ZERO });
        let inheritance = select_inheritance(
            Lineage { epoch, ..Lineage::default() },
            &[create_reports(0..5, &[9], 9), later],
        );
        inheritance.unwrap().checkpoint
    };
    assert_ne!(select_checkpoint(2), Some(create_checkpoint(9)));
    // A single reporter may be corrupt.
    assert_eq!(select_checkpoint(1), Some(create_checkpoint(9)));
}

#[test]
fn one_lock_in_a_quorum_selects_its_checkpoint() {
    let (locked, prepared) = (create_reports(0..1, &[9, 10], 10), create_reports(1..3, &[9, 10], 9));
    assert_eq!(select_round(&[locked, prepared, create_reports(3..5, &[9], 9)]), Some(10));
}

#[test]
fn two_corrupt_members_can_neither_forge_a_checkpoint_nor_hide_one() {
    let forged = create_reports(0..2, &[99], 99);
    assert_eq!(select_round(&[forged.clone(), create_reports(2..5, &[9], 9)]), None);
    assert_eq!(select_round(&[forged, create_reports(2..7, &[9], 9)]), Some(9));
    // Members 0 to 4 have locked round 9, and 0 and 1 deny it.
    let (denying, stale) = (create_reports(0..2, &[8], 8), create_reports(5..7, &[8], 8));
    assert_eq!(select_round(&[denying.clone(), create_reports(2..3, &[9], 9), stale.clone()]), None);
    assert_eq!(select_round(&[denying, create_reports(2..5, &[9], 9), stale]), Some(9));
}

#[test]
fn a_council_that_only_corrupt_members_name_vouches_for_nothing() {
    let mut forged = create_reports(0..2, &[99], 99);
    forged.iter_mut().for_each(|report| report.councils = vec![create_council(0..2)]);
    assert_eq!(select_round(&[forged, create_reports(2..5, &[9], 9)]), None);
}

#[test]
fn a_later_council_must_report_too() {
    let mut reports = create_reports(0..5, &[9], 9);
    reports[0].councils = vec![create_council(3..7)];
    assert_eq!(select_round(&[reports.clone()]), None);
    assert_eq!(select_round(&[reports, create_reports(5..6, &[9], 9)]), Some(9));
}

#[test]
fn an_epoch_waits_for_every_disk_and_is_complete_if_the_intact_ones_meet_every_quorum() {
    let is_complete = |intact_count, report_count| {
        let groups =
            [create_reports(0..intact_count, &[9], 9), create_empty_reports(intact_count..report_count)];
        select_inheritance(create_epoch(), &groups).map(|inheritance| inheritance.is_complete)
    };
    assert_eq!([is_complete(3, 6), is_complete(3, 7), is_complete(2, 7)], [None, Some(true), Some(false)]);
}

#[test]
fn one_of_three_endorsers_cannot_forge_a_checkpoint_of_a_larger_council() {
    let lineage = Lineage { endorsers: (0..3).map(NodeId).collect(), ..Lineage::default() };
    let groups = [create_reports(0..1, &[99], 99), create_reports(1..5, &[9], 9)];
    assert_eq!(select_inheritance(lineage, &groups), None);
}

#[test]
fn members_that_have_left_the_log_at_different_times_vouch_for_its_checkpoint() {
    // Each decision has replaced one member of the council 0..7, which then left the log. The last council is 7..14.
    let create_report = |index: u32| {
        let round = if index < 7 { u64::from(index) + 1 } else { 9 };
        let councils = vec![create_council(index.min(7)..index.min(7) + 7)];
        Report { councils, ..create_reports(index..index + 1, &[round], round).remove(0) }
    };
    let reports = Vec::from_iter((0..14).map(create_report));
    let lineage = Lineage { avoided: (7..14).map(NodeId).collect(), ..Lineage::default() };
    let reports = ReportSet { mesh: &create_ring(14, lineage), reports: reports.iter().collect() };
    let inheritance = reports.select_inheritance(|(round, _)| Some(create_checkpoint(round.0)));
    assert_eq!(inheritance.and_then(|inheritance| inheritance.checkpoint), Some(create_checkpoint(9)));
}

#[test]
fn a_retired_quorum_is_recovered_from_only_in_an_epoch() {
    let mut forged = create_reports(0..1, &[9], 9);
    forged[0].councils[0].members = NodeSet::default();
    assert_eq!(select_round(&[forged, create_reports(1..5, &[9], 9), create_empty_reports(5..7)]), None);
    let mut survivors = create_reports(0..2, &[9], 9);
    survivors.iter_mut().for_each(|report| report.councils[0].members = (0..2).map(NodeId).collect());
    let groups = [survivors, create_empty_reports(2..7)];
    assert_eq!(select_round(&groups), None);
    assert!(select_inheritance(create_epoch(), &groups).is_some_and(|inheritance| !inheritance.is_complete));
}

#[test]
fn a_report_that_names_a_lost_device_does_not_delay_an_epoch() {
    let lineage = Lineage { lost: [NodeId(6)].into_iter().collect(), ..create_epoch() };
    assert!(
        select_inheritance(lineage, &[create_reports(0..1, &[9], 9), create_empty_reports(1..6)]).is_some()
    );
}

#[test]
fn an_upgrade_from_a_release_without_tables_takes_no_reported_table() {
    let create_report = |report| Report { complete_from: Some(Round(0)), has_unlogged_state: true, ..report };
    let mut reports = Vec::from_iter(create_empty_reports(0..7).into_iter().map(create_report));
    reports[0].tables.push((create_table(9).get_id(), vec![ZoneId::ROOT]));
    let inheritance = select_inheritance(Lineage::default(), &[reports]).unwrap();
    let table =
        derive_table(&create_mesh(Lineage::default()), &inheritance.plans[0], &BTreeMap::new()).unwrap();
    assert!(table.get_entries().iter().all(|entry| entry.is_unknown && entry.input.is_none()));
}

#[test]
fn one_report_alone_adds_no_device_to_those_asked_first() {
    let mut reports = create_reports(0..2, &[9], 9);
    reports[0].site_members = (0..100).map(NodeId).collect();
    let reports = ReportSet { mesh: &create_mesh(Lineage::default()), reports: reports.iter().collect() };
    assert_eq!([2, 1].map(|mention_count| reports.list_named_devices(mention_count).get_count()), [7, 100]);
}

/// Returns a table in which the input of device 0 has `sequence`.
fn create_table(sequence: u32) -> Arc<CarriedTable> {
    let id = RecordVersion { sequence, ..RecordVersion::default() };
    let input = Some(EntryInput { id, round: Round(1), values: None, submitted_s: 0 });
    let table = Arc::new(Table::new(vec![Entry { input, ..Entry::default() }]));
    Arc::new(CarriedTable { fields: Vec::new(), keys: vec![[0; 8]], table })
}

/// Returns the plan of an epoch without a checkpoint, in which each device lists one of `tables`.
fn plan_recovery(tables: &[Arc<CarriedTable>]) -> DerivationPlan {
    let mut reports = [create_reports(0..2, &[9], 9), create_empty_reports(2..7)].concat();
    for (report, table) in reports.iter_mut().zip(tables) {
        report.tables.push((table.get_id(), vec![ZoneId::ROOT]));
    }
    DerivationPlan::clone(&select_inheritance(create_epoch(), &[reports]).unwrap().plans[0])
}

/// Returns the recovered entry of device 0.
fn recover_entry(tables: &[Arc<CarriedTable>]) -> Entry {
    let held = tables.iter().map(|table| (table.get_id(), table.clone())).collect();
    derive_table(&create_mesh(create_epoch()), &plan_recovery(tables), &held).unwrap().get_entries()[0]
        .clone()
}

/// Returns the sequence of the input that is recovered from tables with `sequences`, and whether it is disputed.
fn recover_sequence(sequences: &[u32]) -> (u32, bool) {
    let entry = recover_entry(&Vec::from_iter(sequences.iter().copied().map(create_table)));
    assert!(entry.is_unknown);
    (entry.input.as_ref().unwrap().id.sequence, entry.is_disputed())
}

#[test]
fn a_recovery_takes_the_newest_input_that_three_disks_hold_however_many_lack_it() {
    assert_eq!([&[9, 9, 9][..], &[5, 9, 5, 9, 5, 9, 5]].map(recover_sequence), [(9, false); 2]);
}

#[test]
fn a_recovery_disputes_an_input_that_only_one_corrupt_report_holds() {
    assert_eq!([&[5, 9][..], &[9], &[5, 5, 5, 5, 5, 9, 9]].map(recover_sequence), [(9, true); 3]);
}

#[test]
fn the_copies_of_a_disputed_input_do_not_witness_it_in_the_next_recovery() {
    let table = Arc::new(Table::new(vec![recover_entry(&[create_table(9)])]));
    let carried = Arc::new(CarriedTable { fields: Vec::new(), keys: vec![[0; 8]], table });
    assert!(recover_entry(&vec![carried; 5]).is_disputed());
}

#[test]
fn a_recovery_may_give_up_only_on_a_table_with_too_few_holders() {
    let mesh = create_mesh(create_epoch());
    assert_eq!(omit_recovered_copies(&mesh, &plan_recovery(&[5, 5, 5].map(create_table))), None);
    let plan = omit_recovered_copies(&mesh, &plan_recovery(&[5, 5, 5, 9].map(create_table))).unwrap();
    assert_eq!(plan.locations, []);
    assert!(
        derive_table(&mesh, &plan, &BTreeMap::new()).unwrap().get_entries().iter().all(Entry::is_disputed)
    );
}

/// Returns the sequence of device 0's input and whether it is unknown, from replicas that hold `sequences`.
fn derive_entry(sequences: &[u32]) -> (Option<u32>, bool) {
    let (mesh, mut tables) = (create_mesh(Lineage::default()), BTreeMap::new());
    let source = Source::Replicas { first_round: Round(1), committee: create_council(0..7) };
    let checkpoint =
        Checkpoint { sources: vec![(mesh.get_nodes().collect(), source)], ..Checkpoint::default() };
    let mut reports = create_reports(0..sequences.len() as u32, &[0], 0);
    for (report, sequence) in reports.iter_mut().zip(sequences) {
        let carried = create_table(*sequence);
        report.tables.push((carried.get_id(), vec![ZoneId::ROOT]));
        tables.insert(carried.get_id(), carried);
    }
    let reports = ReportSet { mesh: &mesh, reports: reports.iter().collect() };
    let inheritance = reports.select_inheritance(|_| Some(Arc::new(checkpoint.clone()))).unwrap();
    let entry = derive_table(&mesh, &inheritance.plans[0], &tables).unwrap().get_entries()[0].clone();
    (entry.input.map(|input| input.id.sequence), entry.is_unknown)
}

#[test]
fn replicas_yield_an_input_that_three_hold_and_that_a_quorum_does_not_exceed() {
    assert_eq!(derive_entry(&[5, 5, 5, 4, 4]), (Some(5), false));
    assert_eq!(derive_entry(&[9, 9, 5, 5, 5]), (Some(5), true));
    assert_eq!(derive_entry(&[9, 9, 5, 5, 5, 4, 4]), (Some(5), false));
    assert_eq!(derive_entry(&[1, 2, 3, 4, 5]), (None, true));
}

#[test]
fn a_plan_with_thousands_of_empty_copies_is_refused() {
    let mesh = create_mesh(Lineage::default());
    let is_bounded = |(list_count, copy_count): (usize, usize)| {
        let copies = Copies {
            devices: mesh.get_nodes().collect(),
            tables: vec![Vec::new(); copy_count],
            is_withheld: false,
            agreement: None,
        };
        is_plan_bounded(
            &mesh,
            &DerivationPlan {
                region: ZoneId::ROOT,
                copies: vec![copies; list_count],
                state: None,
                locations: Vec::new(),
            },
        )
    };
    assert_eq!([(2, 24), (1, 50_000), (10_000, 0)].map(is_bounded), [true, false, false]);
}

#[test]
fn a_recovery_without_a_reported_time_voids_all_dates_if_inputs_expire() {
    let reports = [create_reports(0..2, &[9], 9), create_empty_reports(2..7)].concat();
    let voids_dates = |max_input_age| {
        let mesh = create_ring_with_age_limit(7, create_epoch(), max_input_age);
        let inheritance =
            ReportSet { mesh: &mesh, reports: reports.iter().collect() }.select_inheritance(|_| None);
        inheritance.unwrap().input_clock.has_gone_back(1_800_000_000)
    };
    assert_eq!([None, Some(Duration::from_secs(600))].map(voids_dates), [false, true]);
}
