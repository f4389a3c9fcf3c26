//! What the ledger takes from the manifest: cycle numbers, farm names and valid heads.

use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Setting, SparseMatrix};
use nexmoor_ledger::{ExportOptions, Grouping};
use nexmoor_plan::Deployment;
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_scenario, build_short_scenario};

pub fn create_options(grouping: Grouping, farm: Option<&str>) -> ExportOptions {
    ExportOptions {
        grouping,
        total: None,
        interval_s: 0.0..f64::MAX,
        farm: farm.map(Into::into),
        device: None,
        is_plain: true,
    }
}

fn record_until(simulation: &mut Simulation, file: &TemporaryLedger, end_s: f64) {
    SimulatedAgent::new(simulation, NodeId(0)).record_until(&mut file.create_recorder(), end_s);
}

#[test]
fn cycles_are_consecutive_across_a_change_of_period() {
    let scenario = build_short_scenario(9, 8, 60.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_until(&mut simulation, &file, 70.0);
    let mut deployment = scenario.deployment.clone();
    let policy = &mut deployment.workflow.policy;
    (policy.period, policy.input_window) = (Duration::from_secs(30), Duration::from_secs(5));
    let now = simulation.update_agent(NodeId(0), |agent, now| agent.get_mesh_time(now)).unwrap();
    deployment.schedule_change.unix_time = Some(now + Duration::from_secs(70));
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    record_until(&mut simulation, &file, 269.0);
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    let actual = rows.iter().map(|row| (row.cycle - rows[0].cycle, row.start_unix_s - rows[0].start_unix_s));
    assert_eq!(Vec::from_iter(actual), Vec::from_iter((0..).zip([0.0, 60.0, 120.0, 180.0, 210.0, 240.0])));
    let verification = file.verify_against(&simulation).unwrap();
    assert_eq!((verification.valid_cycle_count, verification.gaps.len()), (6, 0));
}

#[test]
fn cycles_before_and_after_a_plan_that_aggregates_signatures_verify() {
    let scenario = build_short_scenario(9, 8, 60.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_until(&mut simulation, &file, 50.0);
    let deployment = Deployment { aggregates_signatures: Some(true), ..scenario.deployment.clone() };
    assert!(simulation.plan_update(&deployment, &[]).unwrap().mesh.get_manifest().has_aggregation_keys());
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    record_until(&mut simulation, &file, 179.0);
    assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_mesh().get_manifest().version, 2);
    let verification = file.verify_against(&simulation).unwrap();
    assert_eq!((verification.valid_cycle_count, verification.gaps.len()), (3, 0));
}

#[test]
fn an_export_takes_farm_names_in_any_letter_case_as_one_farm() {
    let (mut simulation, file) =
        (Simulation::new(&build_scenario(9, 1, &[]), 1).unwrap(), TemporaryLedger::new());
    record_until(&mut simulation, &file, 100.0);
    // Earlier releases stored each device's own spelling.
    let file = file.copy_and_alter(
        "UPDATE devices SET farm = CASE device WHEN '0' THEN 'Peña' WHEN '4' THEN 'PEÑA' ELSE 'Ford' END",
    );
    assert_eq!(file.export_column(&create_options(Grouping::Farm, None), "device_count"), ["7", "2"]);
    let spelling = &simulation.get_mesh().get_manifest().devices[0].group;
    let file = file.copy_and_alter(&format!("UPDATE devices SET farm = iif(device = '0', '{spelling}', iif(device = '4', upper('{spelling}'), '-'))"));
    let options = create_options(Grouping::Device, Some(&spelling.to_lowercase()));
    assert_eq!(file.export_column(&options, "device"), ["0", "4"]);
}

#[test]
fn no_head_is_recorded_while_one_is_outside_its_valid_range() {
    for (method, minimum, expected_reason) in
        [("direct", -1e6, ""), ("direct", 1e6, "out_of_range"), ("jacobi", 1e6, "out_of_range")]
    {
        let mut scenario = build_scenario(
            36,
            1,
            &[("groundwater.method", method), ("region_size", "16"), ("cell_size", "4")],
        );
        let limits = (0..36).flat_map(|row| [if row == 4 { minimum } else { -1e6 }, 1e7]).collect();
        scenario.deployment.workflow.stages[2].settings.insert("row_ranges".into(), Setting::Vector(limits));
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        assert!(simulation.get_mesh().get_regions().len() > 1);
        record_until(&mut simulation, &file, 100.0);
        let read_column = |name| file.export_column(&create_options(Grouping::Device, None), name);
        assert_eq!(read_column("reason"), [expected_reason; 36]);
        let count_values = |name| read_column(name).iter().filter(|value| !value.is_empty()).count();
        assert_eq!(count_values("allocation"), 36);
        assert_eq!(count_values("groundwater"), if expected_reason.is_empty() { 36 } else { 0 });
        assert_eq!(file.verify_against(&simulation).unwrap().valid_cycle_count, 1);
    }
}

/// The aquifer is `head = -volume / 60 s`, so a head is the negated rate, in whichever period its flows are stated.
#[test]
fn heads_follow_the_length_of_the_cycle_until_a_new_period_starts() {
    let set_aquifer = |deployment: &mut Deployment, period_s: f64| {
        let matrix = SparseMatrix::from_entries(9, Vec::from_iter((0..9).map(|row| (row, row, period_s))));
        deployment.workflow.policy.period = Duration::from_secs_f64(period_s);
        deployment.workflow.stages[2].settings.extend([
            ("matrix".into(), Setting::Matrix(Arc::new(matrix))),
            ("constant".into(), Setting::Vector([0.0; 9].into())),
            ("period_s".into(), Setting::Number(period_s)),
        ]);
    };
    let mut scenario = build_short_scenario(9, 8, 60.0);
    set_aquifer(&mut scenario.deployment, 60.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_until(&mut simulation, &file, 70.0);
    let mut deployment = scenario.deployment.clone();
    set_aquifer(&mut deployment, 30.0);
    let now = simulation.update_agent(NodeId(0), |agent, now| agent.get_mesh_time(now)).unwrap();
    deployment.schedule_change.unix_time = Some(now + Duration::from_secs(70));
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    record_until(&mut simulation, &file, 239.0);
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    assert_eq!(Vec::from_iter(rows.iter().map(|row| row.manifest_version)), [1, 1, 2, 2, 2]);
    let read_sums = |name| {
        let values = file.export_column(&create_options(Grouping::Device, None), name);
        Vec::from_iter(
            values
                .chunks(9)
                .map(|cycle| cycle.iter().map(|value| value.parse::<f64>().unwrap()).sum::<f64>()),
        )
    };
    let sums = read_sums("allocation").into_iter().zip(read_sums("groundwater"));
    assert_eq!(
        Vec::from_iter(sums.map(|(volume, head)| (-volume / head).round())),
        [60.0, 60.0, 60.0, 30.0, 30.0]
    );
    assert_eq!(file.verify_against(&simulation).unwrap().valid_cycle_count, 5);
}

#[test]
fn a_head_outside_its_valid_range_is_recorded_as_such() {
    let mut scenario = build_scenario(9, 1, &[]);
    let wells = SparseMatrix::from_entries(9, Vec::from_iter((0..9).map(|device| (device, device, 1.0))));
    let limits = (0..9).flat_map(|device| [if device == 4 { 1e6 } else { -1e6 }, 1e7]).collect();
    scenario.deployment.workflow.stages[2].settings.extend([
        ("wells".into(), Setting::Matrix(Arc::new(wells))),
        ("valid_ranges".into(), Setting::Vector(limits)),
    ]);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    record_until(&mut simulation, &file, 100.0);
    let read_column = |name| file.export_column(&create_options(Grouping::Device, None), name);
    assert_eq!(read_column("reason"), ["", "", "", "", "out_of_range", "", "", "", ""]);
    let is_empty = |name| Vec::from_iter(read_column(name)[3..5].iter().map(String::is_empty));
    assert_eq!((is_empty("allocation"), is_empty("groundwater")), (vec![false, false], vec![false, true]));
    assert_eq!(file.verify_against(&simulation).unwrap().valid_cycle_count, 1);
}
