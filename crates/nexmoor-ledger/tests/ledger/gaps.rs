//! Cycles that a ledger lacks: those without a binding round, and those that were not recorded.

use std::collections::BTreeSet;
use std::ops::Range;

use nexmoor_core::NodeId;
use nexmoor_ledger::{ExportOptions, Grouping, RecorderEvent};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

/// Returns the lines of an export by cycle, as the offset from `first_cycle`, the gap's state and its length.
fn export_gap_columns(file: &TemporaryLedger, interval_s: Range<f64>, first_cycle: u64) -> Vec<String> {
    let options = ExportOptions {
        grouping: Grouping::Cycle,
        total: None,
        interval_s,
        farm: None,
        device: None,
        is_plain: true,
    };
    let [cycles, states, counts] =
        ["cycle", "gap_state", "gap_cycle_count"].map(|name| file.export_column(&options, name));
    let format_line = |index: usize| {
        let offset = cycles[index].parse::<i64>().unwrap() - first_cycle as i64;
        format!("{offset} {} {}", states[index], counts[index]).trim().to_owned()
    };
    (0..cycles.len()).map(format_line).collect()
}

#[test]
fn record_verify_and_export_tell_cycles_without_a_round_from_unrecorded_ones() {
    let scenario = build_short_scenario(4, 8, 60.0).add_fault(FaultKind::Pause, 1..4, 60.0, 180.5);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let events =
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 480.0);
    let first = file.open_ledger().find_next_cycle(0.0).unwrap().unwrap();
    let (cycle, start_s) = (first.cycle, first.start_unix_s);
    let expected_event = RecorderEvent::NoRound { first_cycle: cycle + 1, last_cycle: cycle + 2 };
    assert_eq!(events.iter().filter(|(_, event)| *event == expected_event).count(), 1, "{events:?}");

    let file = file.copy_without_cycles(&format!("cycle IN ({}, {})", cycle + 4, cycle + 7));
    let verification = file.verify_against(&simulation).unwrap();
    assert_eq!(verification.gaps_without_round, [[cycle + 1, cycle + 2]]);
    assert_eq!(verification.gaps, [[cycle + 4; 2]]);
    assert_eq!(verification.interval_unix_s, Some([start_s, start_s + 360.0]));
    assert_eq!(
        export_gap_columns(&file, 0.0..f64::MAX, cycle),
        ["0", "1 no_round 2", "3", "4 not_recorded 1", "5", "6"]
    );
    assert_eq!(
        export_gap_columns(&file, start_s + 61.0..start_s + 241.0, cycle),
        ["2 no_round 1", "3", "4 not_recorded 1"]
    );
    let file = file.copy_without_cycles(&format!("cycle < {}", cycle + 5));
    assert_eq!(
        export_gap_columns(&file, start_s + 120.0..start_s + 480.0, cycle),
        ["2 no_round 1", "3 not_recorded 2", "5", "6", "7 not_recorded 1"]
    );
}

/// Records 100 cycles of a lossy mesh, and asserts that the ledger holds each binding round that settled in the first
/// 90, and that `verify` lists every other cycle. Returns the number of those rounds.
#[track_caller]
fn record_lossy_mesh(radio_profile: &str, cycle_duration_s: f64, duty_cycle_ppm: u32) -> usize {
    let options = GenerateOptions {
        cycle_count: 1,
        cycle_duration_s,
        input_window_s: 1.0,
        radio_profile: radio_profile.into(),
        ..GenerateOptions::new(Kind::Calm, 12, 1)
    };
    let mut scenario = generate_scenario(&options).unwrap();
    scenario.deployment.radio.duty_cycle_ppm = Some(duty_cycle_ppm);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0))
        .record_until(&mut file.create_recorder(), 100.0 * cycle_duration_s);
    let settled_rounds =
        BTreeSet::from_iter(simulation.get_history().iter().filter_map(|event| match event {
            HistoryEvent::Answer(answer) if answer.is_settled() && answer.stage_index == 2 => {
                answer.binding_cycle.filter(|cycle| *cycle < 90).map(|_| answer.round.0)
            }
            _ => None,
        }));
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    assert!(!settled_rounds.is_empty(), "too few cycles are bound");
    let recorded_rounds = BTreeSet::from_iter(rows.iter().map(|row| row.round));
    assert!(settled_rounds.is_subset(&recorded_rounds), "{settled_rounds:?}; recorded {recorded_rounds:?}");
    let verification = file.verify_against(&simulation).unwrap();
    let gaps = verification
        .gaps
        .iter()
        .chain(&verification.gaps_without_round)
        .chain(&verification.gaps_without_result);
    let gap_cycle_count: u64 = gaps.map(|[first, last]| last - first + 1).sum();
    assert_eq!(rows.len() as u64 + gap_cycle_count, rows.last().unwrap().cycle - rows[0].cycle + 1);
    settled_rounds.len()
}

#[test]
fn records_a_mesh_in_which_the_first_fetch_outlasts_a_cycle() {
    assert!(record_lossy_mesh("wisun_fsk_150", 4.0, 1_000_000) > 80);
}

#[test]
fn accounts_for_every_cycle_of_a_mesh_whose_rounds_outlast_the_period() {
    assert!((10..80).contains(&record_lossy_mesh("wisun_ofdm_1200", 2.0, 1_000_000)));
}

/// The busiest device's budget falls below the level of background data after about 60 cycles.
#[test]
fn records_a_mesh_whose_rounds_exceed_the_airtime_budget() {
    assert!(record_lossy_mesh("wisun_fsk_150", 4.0, 400_000) > 80);
}

#[test]
fn readings_in_every_short_cycle_leave_the_cycles_their_binding_rounds() {
    assert_short_cycles_are_bound(2.5);
}

fn assert_short_cycles_are_bound(cycle_duration_s: f64) {
    let options = GenerateOptions {
        cycle_count: 60,
        cycle_duration_s,
        input_window_s: 1.0,
        radio_profile: "wisun_ofdm_1200".into(),
        ..GenerateOptions::new(Kind::Calm, 12, 1)
    };
    let (mut simulation, file) =
        (Simulation::new(&generate_scenario(&options).unwrap(), 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0))
        .record_until(&mut file.create_recorder(), 60.0 * cycle_duration_s);
    let verification = file.verify_against(&simulation).unwrap();
    assert!(verification.valid_cycle_count >= 54, "too few cycles are bound: {verification:?}");
    assert!(verification.gaps.is_empty(), "{verification:?}");
}

/// The list of used cycles has absorbed these gaps, and each restart runs a round that binds no cycle.
#[test]
fn proves_many_cycles_without_a_round_between_extra_rounds() {
    let mut scenario = build_short_scenario(4, 18, 60.0);
    for start_s in (0..6).map(|index| f64::from(index) * 180.0) {
        scenario = (scenario.add_fault(FaultKind::Crash, [3], start_s + 20.0, start_s + 21.0)).add_fault(
            FaultKind::Pause,
            1..4,
            start_s + 59.0,
            start_s + 120.5,
        );
    }
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(1060.0);
    let events =
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 1078.0);
    let first_cycle = file.open_ledger().find_next_cycle(0.0).unwrap().unwrap().cycle;
    let expected_gaps = Vec::from_iter((0..6).map(|index| [first_cycle + 1 + 3 * index; 2]));
    let verification = file.verify_against(&simulation).unwrap();
    assert_eq!((&verification.gaps_without_round, verification.gaps.len()), (&expected_gaps, 0));
    let reported_gaps = BTreeSet::from_iter(events.iter().filter_map(|(_, event)| match event {
        RecorderEvent::NoRound { first_cycle, last_cycle } => Some([*first_cycle, *last_cycle]),
        _ => None,
    }));
    assert_eq!(Vec::from_iter(reported_gaps), expected_gaps, "{events:?}");
}

/// Some of the pauses begin between the first round's endorsement and its decision.
#[test]
fn a_late_decision_for_the_previous_cycle_leaves_the_current_one_its_binding_round() {
    let mut late_count = 0;
    let pauses_s = (0..120).map(|index| 2.4 + 0.01 * f64::from(index));
    for (pause_s, cycle_count) in pauses_s.flat_map(|pause_s| [(pause_s, 1), (pause_s, 2)]) {
        let scenario =
            build_short_scenario(4, cycle_count, 60.0).add_fault(FaultKind::Pause, 0..4, pause_s, 90.0);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(119.0);
        let answers = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers();
        let cycle = answers.first().and_then(|answer| answer.binding_cycle);
        assert_eq!(cycle, Some(simulation.get_first_cycle() + 1), "pause at {pause_s} s");
        late_count += usize::from(cycle_count == 2 && simulation.get_history().iter().any(|event| {
            matches!(event, HistoryEvent::Answer(answer) if answer.binding_cycle == Some(0) && answer.time_s > 90.0)
        }));
    }
    assert!(late_count > 0);
}

/// Records a mesh whose rounds follow each other without a pause, through a device outside its sites if it has one.
/// Returns the recorded share of the cycles that settled in the first three quarters of the run.
fn record_saturated_mesh(node_count: usize, cycle_duration_s: f64, end_s: f64) -> f64 {
    let options = GenerateOptions {
        cycle_count: 1,
        cycle_duration_s,
        input_window_s: 0.1,
        ..GenerateOptions::new(Kind::Calm, node_count, 1)
    };
    let mut scenario = generate_scenario(&options).unwrap();
    scenario.deployment.radio.duty_cycle_ppm = Some(1_000_000);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let sites = simulation.get_mesh().get_first_configuration().regions[0].clone();
    let node = simulation.get_mesh().get_nodes().filter(|node| !sites.contains(*node)).last();
    SimulatedAgent::new(&mut simulation, node.unwrap_or_default())
        .record_until(&mut file.create_recorder(), end_s);
    let settled_rounds =
        BTreeSet::from_iter(simulation.get_history().iter().filter_map(|event| match event {
            HistoryEvent::Answer(answer) if answer.is_settled() && answer.time_s < 0.75 * end_s => {
                answer.binding_cycle.map(|_| answer.round.0)
            }
            _ => None,
        }));
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    assert!(settled_rounds.len() >= 10, "too few cycles are bound: {settled_rounds:?}");
    rows.iter().filter(|row| settled_rounds.contains(&row.round)).count() as f64 / settled_rounds.len() as f64
}

#[test]
fn a_holder_records_every_round_of_a_saturated_mesh() {
    assert_eq!(record_saturated_mesh(12, 2.5, 160.0), 1.0);
}

#[test]
fn the_last_round_before_a_long_outage_is_recorded_at_once() {
    let scenario = build_short_scenario(4, 1, 5.0).add_fault(FaultKind::Pause, 1..4, 20.0, 3000.0);
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    simulation.run_until(2000.0);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 2005.0);
    assert_eq!(file.verify_against(&simulation).unwrap().valid_cycle_count, 4);
}

#[test]
fn another_device_records_most_rounds_of_a_saturated_mesh() {
    let share = record_saturated_mesh(40, 3.0, 400.0);
    assert!(share >= 0.8, "{share}");
}

/// The recorder's device holds no rounds in the larger mesh. Every device restarts during the stop.
#[test]
fn a_recorder_that_stops_for_a_day_records_every_round_and_the_holders_memory_stays_flat() {
    for node_count in [4, 20] {
        let scenario = build_short_scenario(node_count, 1, 1200.0);
        let scenario = scenario.add_fault(FaultKind::Crash, 0..node_count as u32, 43_500.0, 43_510.0);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        let (mesh, holders) =
            (simulation.get_mesh().clone(), simulation.get_agent(NodeId(0)).unwrap().list_archive_holders());
        let node = mesh.get_nodes().find(|node| !holders.contains(node)).unwrap_or_default();
        SimulatedAgent::new(&mut simulation, node).record_until(&mut file.create_recorder(), 30.0);
        let [early_bytes, late_bytes] = [12_100.0, 86_500.0].map(|time_s| {
            simulation.run_until(time_s);
            simulation.get_agent(holders[0]).unwrap().count_archive_bytes()
        });
        assert!(late_bytes < early_bytes * 3 / 2, "{early_bytes} bytes grew to {late_bytes}");
        SimulatedAgent::new(&mut simulation, node).record_until(&mut file.create_recorder(), 86_700.0);
        let verification = file.verify_against(&simulation).unwrap();
        assert_eq!((verification.valid_cycle_count, verification.gaps), (73, vec![]), "{node_count} devices");
    }
}

// A round binds only a cycle that has not ended. The following periods are shorter than most rounds of their meshes.

#[test]
#[should_panic(expected = "too few cycles are bound")]
fn known_issue_a_lossy_mesh_binds_hardly_any_cycle_of_1250_ms() {
    assert!(
        (10..80).contains(&record_lossy_mesh("wisun_ofdm_1200", 1.25, 1_000_000)),
        "too few cycles are bound"
    );
}

#[test]
#[should_panic(expected = "too few cycles are bound")]
fn known_issue_readings_in_every_cycle_of_2_s_leave_many_cycles_unbound() {
    assert_short_cycles_are_bound(2.0);
}

#[test]
#[should_panic(expected = "too few cycles are bound")]
fn known_issue_a_holder_of_a_saturated_mesh_gets_hardly_any_round_of_1250_ms() {
    assert_eq!(record_saturated_mesh(12, 1.25, 160.0), 1.0);
}
