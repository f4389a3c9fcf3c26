//! The devices' health reports and the critical paths, from a fault in the simulator to the ledger's views.

use std::collections::BTreeMap;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::health::{DeviceHealth, LinkCondition, StepKind};
use nexmoor_core::wire::PartKey;
use nexmoor_ledger::{CycleExplanation, CycleOutcome, ExportOptions, Grouping, export_links, format_metrics};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::{SimulatedAgent, invert_bit};
use crate::{TemporaryLedger, build_options, build_short_scenario};

const PERIOD_S: f64 = 60.0;
/// The links of the far corner of a grid of 5 by 5 devices. The second is removed, so the first has no detour.
const CORNER_LINKS: [[NodeId; 2]; 2] = [[NodeId(23), NodeId(24)], [NodeId(19), NodeId(24)]];

fn start_simulation(cycle_count: usize) -> Simulation {
    let overrides = [("deadline".into(), "3s".into())].into();
    let options = build_options(25, cycle_count);
    let options = GenerateOptions { cycle_duration_s: PERIOD_S, input_window_s: 2.0, overrides, ..options };
    Simulation::new(&generate_scenario(&options).unwrap(), 1).unwrap()
}

fn explain_latest_cycle(ledger: &TemporaryLedger) -> CycleExplanation {
    let mut ledger = ledger.open_ledger();
    ledger.explain_cycle(ledger.find_latest_explained_cycle().unwrap().unwrap()).unwrap().unwrap()
}

fn export_link_rows(ledger: &TemporaryLedger, before_s: f64) -> Vec<csv::StringRecord> {
    let options = ExportOptions {
        grouping: Grouping::Device,
        total: None,
        interval_s: 0.0..before_s,
        farm: None,
        device: Some("24".into()),
        is_plain: true,
    };
    let mut bytes = Vec::new();
    export_links(&mut ledger.open_ledger(), &options, &mut bytes).unwrap();
    csv::Reader::from_reader(&bytes[..]).records().map(Result::unwrap).collect()
}

#[test]
fn a_late_cycle_is_explained_by_its_degraded_link_after_the_repair() {
    let (mut simulation, ledger) = (start_simulation(9), TemporaryLedger::new());
    let (mut agent, mut recorder) =
        (SimulatedAgent::new(&mut simulation, NodeId(0)), ledger.create_recorder());
    agent.simulation.set_link_quality(CORNER_LINKS[1], 1.0, 0.01);
    agent.record_until(&mut recorder, 3.0 * PERIOD_S - 1.0);
    let normal = explain_latest_cycle(&ledger);
    let kinds = Vec::from_iter(normal.steps.iter().map(|step| step.kind));
    assert!(!normal.is_late && !normal.cause.contains("Probable cause"), "{normal:#?}");
    assert!(kinds.starts_with(&[StepKind::Record]) && kinds.ends_with(&[StepKind::Settled]), "{kinds:?}");
    assert!(normal.steps.windows(2).all(|pair| pair[0].path.last() == pair[1].path.first()), "{normal:#?}");

    agent.simulation.set_link_quality(CORNER_LINKS[0], 0.1, 2.5);
    agent.record_until(&mut recorder, 5.0 * PERIOD_S - 1.0);
    let alert_line = r#"nexmoor_fleet_link_fault{condition="degraded",node_a="23",node_b="24"} 1"#;
    let metrics = format_metrics(&mut ledger.open_ledger()).unwrap();
    assert!(metrics.contains(alert_line), "{metrics}");
    assert_eq!(read_metric(&ledger, "traced_cycle_late"), 1.0);

    agent.simulation.set_link_quality(CORNER_LINKS[0], 0.0, 0.01);
    agent.record_until(&mut recorder, 9.0 * PERIOD_S - 1.0);
    assert_eq!(read_metric(&ledger, "traced_cycle_late"), 0.0);
    assert!(!format_metrics(&mut ledger.open_ledger()).unwrap().contains(alert_line));
    assert!(!explain_latest_cycle(&ledger).is_late);
    let late = ledger.open_ledger().explain_cycle(normal.cycle + 2).unwrap().unwrap();
    assert!(late.is_late && late.cause.contains("Probable cause: link 23 to 24 is degraded"), "{late:#?}");
    let [degraded, repaired] =
        [late.start_unix_s + PERIOD_S, f64::MAX].map(|time_s| export_link_rows(&ledger, time_s));
    let read_row = |row: &csv::StringRecord| (row[5].to_owned(), row[3].parse::<f64>().unwrap() > 500.0);
    let expected = [("failed", false), ("degraded", true), ("failed", false), ("good", false)];
    assert_eq!(
        Vec::from_iter(degraded.iter().chain(&repaired).map(read_row)),
        expected.map(|(condition, is_slow)| (condition.to_owned(), is_slow))
    );
    assert!(ledger.verify_against(&simulation).unwrap().failures.is_empty());
}

#[test]
fn a_change_arrives_within_its_cycle_and_an_altered_report_is_not_stored() {
    let (mut simulation, ledger) = (start_simulation(4), TemporaryLedger::new());
    let (mut agent, mut recorder) =
        (SimulatedAgent::new(&mut simulation, NodeId(0)), ledger.create_recorder());
    agent.corrupt_holders = vec![NodeId(20)];
    agent.alter_part = |key, bytes| {
        if key.region == Some(PartKey::HEALTH_REGION) {
            invert_bit(key, bytes);
        }
    };
    agent.record_until(&mut recorder, 2.0 * PERIOD_S);
    let health = ledger.open_ledger().read_latest_health().unwrap();
    assert_eq!(Vec::from_iter((0..25).filter(|index| health.reports[*index].is_none())), [20]);
    assert!(
        health
            .list_links()
            .iter()
            .all(|link| link.condition == LinkCondition::Good && link.measured.is_some())
    );

    let problems = vec!["write_failed".to_owned(), "a \"code\"\n".to_owned()];
    let changed = DeviceHealth { release: String::new(), staged_release: Some("9.0".into()), problems };
    let mut set_health = |health: DeviceHealth, end_s: f64| {
        agent.simulation.update_agent(NodeId(24), |agent, _| agent.set_device_health(health));
        agent.record_until(&mut recorder, end_s);
        format_metrics(&mut ledger.open_ledger()).unwrap()
    };
    let metrics = set_health(changed, 3.0 * PERIOD_S);
    for expected in [
        r#"code="write_failed",device="24""#,
        "code=\"a \\\"code\\\"\u{fffd}\"",
        r#"staged_release="9.0"} 1"#,
    ] {
        assert!(metrics.contains(expected), "{expected} is not in {metrics}");
    }
    assert!(!set_health(DeviceHealth::default(), 4.0 * PERIOD_S).contains("nexmoor_fleet_device_problem{"));
}

fn read_metric(ledger: &TemporaryLedger, name: &str) -> f64 {
    let metrics = format_metrics(&mut ledger.open_ledger()).unwrap();
    let prefix = format!("nexmoor_fleet_{name} ");
    metrics.lines().find_map(|line| line.strip_prefix(&prefix)).unwrap().parse().unwrap()
}

/// The clocks are 8 cycles ahead in the run's cycles 2 and 3. The reports with those dates must stay outdated when the time
/// reaches them, and when a new recorder fetches them again.
#[test]
fn a_dead_device_shows_after_clocks_that_were_ahead() {
    let scenario = build_short_scenario(9, 16, PERIOD_S)
        .add_fault(FaultKind::ClockJump { offset_s: 8.0 * PERIOD_S }, 0..9, 120.5, 240.5)
        .add_fault(FaultKind::Crash, [8], 290.0, Fault::NEVER_S);
    let (mut simulation, ledger) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let (first_cycle, mut agent) =
        (simulation.get_first_cycle(), SimulatedAgent::new(&mut simulation, NodeId(0)));
    agent.record_until(&mut ledger.create_recorder(), 7.0 * PERIOD_S);
    let mut recorder = ledger.create_recorder();
    for index in 7..15 {
        agent.record_until(&mut recorder, (index + 1) as f64 * PERIOD_S - 1.0);
        assert_eq!(read_metric(&ledger, r#"links{condition="failed"}"#), 2.0, "cycle {index}");
        if index < 10 {
            let (cycle, start_s) =
                (first_cycle + index, read_metric(&ledger, "cycle_start_timestamp_seconds"));
            assert_eq!(start_s, cycle as f64 * PERIOD_S);
            assert_eq!(ledger.open_ledger().find_latest_traced_cycle().unwrap(), Some(cycle));
            assert_eq!(explain_latest_cycle(&ledger).absent_devices, ["8"]);
        }
    }
}

#[test]
fn a_link_between_absent_devices_is_unknown() {
    let scenario =
        build_short_scenario(9, 4, PERIOD_S).add_fault(FaultKind::Crash, [7, 8], 119.0, Fault::NEVER_S);
    let (mut simulation, ledger) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut ledger.create_recorder(), 239.0);
    let counts = ["good", "failed", "unknown"]
        .map(|name| read_metric(&ledger, &format!("links{{condition=\"{name}\"}}")));
    assert_eq!(counts, [8.0, 3.0, 1.0]);
}

#[test]
fn a_shorter_period_counts_only_once_it_has_begun() {
    let mut scenario = build_short_scenario(4, 4, 300.0);
    let (mut simulation, ledger) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let (mut agent, mut recorder) =
        (SimulatedAgent::new(&mut simulation, NodeId(0)), ledger.create_recorder());
    agent.record_until(&mut recorder, 20.0);
    scenario.deployment.workflow.policy.period = Duration::from_secs(30);
    agent.simulation.plan_update(&scenario.deployment, &[]).unwrap();
    agent.simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    agent.record_until(&mut recorder, 290.0);
    assert_eq!(agent.simulation.get_manifest_version(NodeId(0)), 2);
    let policy = ledger.open_ledger().read_manifest(2).unwrap().mesh.get_policy().clone();
    let is_stale = |offset| {
        nexmoor_ledger::is_input_stale(&policy, policy.get_segment(u64::MAX).first_cycle + offset, 200.0)
    };
    assert_eq!((is_stale(0), is_stale(3)), (false, true));
    assert_eq!(read_metric(&ledger, "period_seconds"), 300.0);
    agent.record_until(&mut recorder, 700.0);
    assert_eq!(read_metric(&ledger, "period_seconds"), 30.0);
}

/// The first switch follows the binding round of the run's cycle 1 by more than the deadline.
#[test]
fn a_switch_makes_no_finished_cycle_late_and_is_the_cause_of_a_late_one() {
    let overrides = [("deadline".into(), "3s".into())].into();
    let options =
        GenerateOptions { cycle_duration_s: PERIOD_S, input_window_s: 2.0, overrides, ..build_options(9, 4) };
    let scenario = generate_scenario(&options).unwrap();
    let (mut simulation, ledger) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let (first_cycle, mut recorder) = (simulation.get_first_cycle(), ledger.create_recorder());
    let mut agent = SimulatedAgent::new(&mut simulation, NodeId(0));
    agent.record_until(&mut recorder, 70.0);
    agent.simulation.plan_update(&scenario.deployment, &[]).unwrap();
    agent.simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    agent.record_until(&mut recorder, 100.0);
    assert_eq!(agent.simulation.get_manifest_version(NodeId(0)), 2);
    agent.simulation.set_link_quality([NodeId(7), NodeId(8)], 1.0, 0.01);
    agent.record_until(&mut recorder, 179.0);
    let finished = ledger.open_ledger().explain_cycle(first_cycle + 1).unwrap().unwrap();
    assert_eq!(finished.outcome, CycleOutcome::OnTime, "{finished:#?}");
    assert!(finished.steps.iter().all(|step| step.sent_s <= finished.duration_s), "{finished:#?}");
    let delayed = explain_latest_cycle(&ledger.copy_and_alter("UPDATE cycles SET duration_s = 9"));
    assert!(delayed.cause.contains("under manifest 2") && !delayed.cause.contains("link 7"), "{delayed:#?}");
}

/// Device 5 restarts while its last neighbor is off.
#[test]
fn a_link_that_has_not_connected_is_failed_only_after_a_period() {
    let scenario = build_short_scenario(9, 3, PERIOD_S)
        .add_fault(FaultKind::Crash, [8], 50.0, Fault::NEVER_S)
        .add_fault(FaultKind::Crash, [5], 55.0, 59.0);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let conditions = [115.0, 175.0].map(|time_s| {
        simulation.run_until(time_s);
        let links = simulation.get_agent(NodeId(5)).unwrap().build_health_report().links;
        assert!(links[0].frame_count > 0 && links[2].frame_count == 0, "{links:?}");
        links[2].condition
    });
    assert_eq!(conditions, [LinkCondition::Good, LinkCondition::Failed]);
}

/// See `journal/bugs/monitoring/K105.md`.
#[test]
#[should_panic(expected = "the slowest device is not traced")]
fn known_issue_a_cycle_lasts_longer_than_its_critical_path_on_lossy_links() {
    let options = GenerateOptions { cycle_duration_s: PERIOD_S, input_window_s: 2.0, ..build_options(25, 4) };
    let scenario =
        generate_scenario(&GenerateOptions { delay_ms: Some(100.0), loss: Some(0.2), ..options }).unwrap();
    let (mut simulation, ledger) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let mut recorder = ledger.create_recorder();
    for index in 0..4 {
        let start_s = f64::from(index) * PERIOD_S;
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, start_s + PERIOD_S - 1.0);
        let mut times_s = BTreeMap::new();
        for event in simulation.get_history() {
            if let HistoryEvent::Answer(answer) = event
                && answer.is_settled()
                && answer.binding_cycle.is_some()
                && answer.time_s > start_s + scenario.get_input_window_s()
            {
                times_s.entry((answer.node, answer.stage_index)).or_insert(answer.time_s - start_s);
            }
        }
        let last_s = times_s.into_values().reduce(f64::max).unwrap() - scenario.get_input_window_s();
        let duration_s = explain_latest_cycle(&ledger).duration_s.unwrap();
        assert!(last_s < duration_s + 0.01, "the slowest device is not traced: {last_s} s, {duration_s} s");
    }
}
