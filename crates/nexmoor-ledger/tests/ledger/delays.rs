//! Meshes in which a recorder may be late.

use std::collections::BTreeSet;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::delivery::DeliveryTime;
use nexmoor_core::manifest::{Medium, PathSearch};
use nexmoor_ledger::{ExportOptions, Grouping, export_csv};
use nexmoor_processors::build_registry;
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use crate::TemporaryLedger;
use crate::fleet::create_options;
use crate::simulated_agent::SimulatedAgent;

fn start_simulation(method: &str, mut options: GenerateOptions) -> Simulation {
    options.overrides.push(("groundwater.method".into(), method.into()));
    Simulation::new(&generate_scenario(&options).unwrap(), options.seed).unwrap()
}

/// Records through the device that is farthest from the root until `end_s`. Returns the binding rounds whose allocation
/// had settled a minute earlier, and that the ledger lacks.
fn list_overdue_rounds(simulation: &mut Simulation, end_s: f64) -> BTreeSet<u64> {
    let (mesh, file) = (simulation.get_mesh().clone(), TemporaryLedger::new());
    let (node, _) =
        PathSearch::from_source(&mesh, mesh.get_first_configuration().list_proposers()[0]).last().unwrap();
    SimulatedAgent::new(simulation, node).record_until(&mut file.create_recorder(), end_s);
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    let rounds = simulation.get_history().iter().filter_map(|event| {
        let HistoryEvent::Answer(answer) = event else { return None };
        let is_due = answer.is_settled() && answer.stage_index == 1 && answer.time_s < end_s - 60.0;
        answer.binding_cycle.filter(|_| is_due).map(|_| answer.round.0)
    });
    rounds.filter(|round| rows.iter().all(|row| row.round != *round)).collect()
}

#[test]
fn recording_takes_under_a_minute_where_frames_collide() {
    let options = GenerateOptions {
        cycle_count: 1,
        medium: Medium::Hopping,
        // The default would make one region of this mesh.
        overrides: vec![("region_size".into(), "400".into())],
        ..GenerateOptions::new(Kind::Calm, 600, 1)
    };
    let rounds = list_overdue_rounds(&mut start_simulation("direct", options), 140.0);
    assert!(rounds.is_empty(), "the rounds {rounds:?} are not recorded after a minute");
}

/// The recorder starts 10 cycles late.
#[test]
#[should_panic(expected = "are not recorded after a minute")]
fn known_issue_a_recorder_falls_behind_if_rounds_take_most_of_the_period() {
    for seed in 1..=3 {
        let options = GenerateOptions {
            cycle_count: 30,
            cycle_duration_s: 6.0,
            input_window_s: 2.0,
            ..GenerateOptions::new(Kind::Calm, 12, seed)
        };
        let mut simulation = start_simulation("jacobi", options);
        simulation.run_until(60.0);
        let rounds = list_overdue_rounds(&mut simulation, 180.0);
        assert!(rounds.is_empty(), "seed {seed}: the rounds {rounds:?} are not recorded after a minute");
    }
}

/// The mesh of the previous test. Few of its cycles are granted in time, so the valve reports outage water in each of 20.
#[test]
fn a_recorder_that_falls_behind_bills_every_delivery_and_lists_its_gaps() {
    for seed in 1..=3 {
        let options = GenerateOptions {
            cycle_count: 30,
            cycle_duration_s: 6.0,
            input_window_s: 2.0,
            ..GenerateOptions::new(Kind::Calm, 12, seed)
        };
        let mut deployment = generate_scenario(&options).unwrap().deployment;
        let (mut simulation, file) = (start_simulation("jacobi", options), TemporaryLedger::new());
        let mut recorder = file.create_recorder();
        for index in 1..=20 {
            let time_s = 6.0 * f64::from(index);
            simulation.run_until(time_s.min(60.0).max(simulation.get_time_s()));
            SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, time_s);
            let time = DeliveryTime::Age(Duration::ZERO);
            simulation.report_delivery(NodeId(5), &index.to_string(), 1.0, time).unwrap().unwrap();
        }
        // The spent airtime budget also delays the reports, until the operator plans a longer period.
        deployment.workflow.policy.period = Duration::from_secs(300);
        deployment.schedule_change.unix_time = Some(simulation.get_unix_time() + Duration::from_secs(90));
        simulation.plan_update(&deployment, &[]).unwrap();
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 1200.0);
        let interval_s = 1.0..simulation.get_unix_time().as_secs_f64();
        let options = ExportOptions { interval_s, ..create_options(Grouping::Cycle, None) };
        let report =
            export_csv(&mut file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap();
        assert_eq!(report.volumes.delivered, 20.0, "seed {seed}");
        let (verification, rows) = (
            file.verify_against(&simulation).unwrap(),
            file.open_ledger().list_cycles(0.0..f64::MAX).unwrap(),
        );
        let gaps =
            [verification.gaps, verification.gaps_without_round, verification.gaps_without_result].concat();
        let gap_cycle_count: u64 = gaps.iter().map(|[first, last]| last - first + 1).sum();
        assert_eq!(rows.len() as u64 + gap_cycle_count, rows.last().unwrap().cycle - rows[0].cycle + 1);
    }
}

/// After the switch, no certificate shows that the 180 cycles before the mesh's start had no round, so each is probed.
#[test]
fn probes_for_cycles_of_a_former_manifest_do_not_starve_the_delivery_reports() {
    let options = GenerateOptions {
        cycle_count: 20,
        cycle_duration_s: 30.0,
        input_window_s: 3.0,
        medium: Medium::Hopping,
        ..GenerateOptions::new(Kind::Calm, 24, 1)
    };
    let deployment = generate_scenario(&options).unwrap().deployment;
    let (mut simulation, file) = (start_simulation("direct", options), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 60.0);
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 260.0);
    for node in (0..24).map(NodeId) {
        simulation.report_delivery(node, "outage", 1.0, DeliveryTime::Age(Duration::ZERO)).unwrap().unwrap();
    }
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 380.0);
    let interval_s = 1.0..simulation.get_unix_time().as_secs_f64();
    let options = ExportOptions { interval_s, ..create_options(Grouping::Cycle, None) };
    let report = export_csv(&mut file.open_ledger(), &build_registry(), &options, std::io::sink()).unwrap();
    assert_eq!(report.volumes.delivered, 24.0);
}
