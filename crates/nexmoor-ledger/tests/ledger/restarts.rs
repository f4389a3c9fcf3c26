//! Records cycles from the archives that devices have read back after a restart.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{Instant, NodeId, OutboundFilter};
use nexmoor_ledger::{Verification, Volumes};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::billing::sum_volumes;
use crate::offers::{find_offer_time_s, list_offered_devices, list_released_devices};
use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_options, build_short_scenario};

/// Records from `start_s` to `end_s`, and asserts that `verify` would exit with 0.
#[track_caller]
fn record_complete_ledger(
    simulation: &mut Simulation,
    start_s: f64,
    end_s: f64,
) -> (TemporaryLedger, Verification) {
    let file = TemporaryLedger::new();
    simulation.run_until(start_s);
    SimulatedAgent::new(simulation, NodeId(0)).record_until(&mut file.create_recorder(), end_s);
    let verification = file.verify_against(simulation).unwrap();
    let Verification { failures, gaps, truncated_cycles, unconfirmed_cycles, .. } = &verification;
    assert_eq!(
        [failures.len(), gaps.len(), truncated_cycles.len(), unconfirmed_cycles.len()],
        [0; 4],
        "{verification:?}"
    );
    (file, verification)
}

/// Returns a scenario with 60 s cycles, and the time at which its last device has the first allocation, during the iteration.
fn build_iterating_scenario() -> (Scenario, f64) {
    let overrides =
        vec![("groundwater.method".into(), "jacobi".into()), ("groundwater.unit".into(), "device".into())];
    let options = GenerateOptions { cycle_duration_s: 60.0, input_window_s: 2.0, ..build_options(12, 3) };
    let scenario = generate_scenario(&GenerateOptions { overrides, ..options }).unwrap();
    let offer_s = (0..12).map(|index| find_offer_time_s(&scenario, NodeId(index))).fold(0.0, f64::max);
    (scenario, offer_s)
}

#[test]
fn a_power_failure_during_the_iteration_loses_no_delivered_allocation() {
    let (scenario, offer_s) = build_iterating_scenario();
    for restart_s in [60.1, 65.0, 121.0] {
        let scenario = scenario.clone().add_fault(FaultKind::Crash, 0..12, offer_s, restart_s);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let (file, _) = record_complete_ledger(&mut simulation, 150.0, 179.0);
        let released = list_released_devices(&file, &simulation, 0);
        assert_eq!(released.map(|nodes| nodes.len()), Some(12), "restart at {restart_s} s");
    }
}

#[test]
fn a_round_that_finishes_after_a_restart_replaces_its_provisional_parts() {
    let (scenario, offer_s) = build_iterating_scenario();
    // A client without a reply would submit again, and the round of that input would replace the binding one.
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let is_acknowledged =
        |event: &&HistoryEvent| matches!(event, HistoryEvent::Input(input) if input.ack_s.is_some());
    simulation.run_until(offer_s);
    assert!(
        simulation.wait_until(1.0, |simulation| simulation
            .get_history()
            .iter()
            .filter(is_acknowledged)
            .count()
            == 12)
    );
    let crash_s = simulation.get_time_s();
    assert!((0..12).all(|index| !simulation.is_settled(NodeId(index))));
    for at_s in [crash_s, 100.0] {
        simulation.inject_fault(&Fault::new(FaultKind::Crash, 0..12, at_s, at_s + 1.0)).unwrap();
    }
    let (_, verification) = record_complete_ledger(&mut simulation, 150.0, 179.0);
    assert_eq!((verification.valid_cycle_count, verification.unfinished_cycles), (3, vec![]));
}

#[test]
fn a_denial_outlasts_a_restart() {
    let scenario = build_short_scenario(9, 2, 60.0);
    let pause_s = find_offer_time_s(&scenario, NodeId(8)) - 0.2;
    let scenario = (scenario.add_fault(FaultKind::Pause, [8], pause_s, 60.5)).add_fault(
        FaultKind::Crash,
        0..9,
        90.0,
        91.0,
    );
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let (file, _) = record_complete_ledger(&mut simulation, 100.0, 119.0);
    let offered = list_offered_devices(&simulation, 0);
    assert_eq!((offered.len(), list_released_devices(&file, &simulation, 0)), (8, Some(offered)));
}

#[test]
fn a_start_in_the_last_seconds_of_a_cycle_bills_no_round_that_came_too_late() {
    let (scenario, mut late_count) = (build_short_scenario(4, 2, 60.0), 0);
    for start_s in (0..20).map(|index| 58.0 + 0.1 * f64::from(index)) {
        let scenario = scenario.clone().add_fault(FaultKind::Crash, 0..4, 0.0, start_s);
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let (file, _) = record_complete_ledger(&mut simulation, 70.0, 80.0);
        let Volumes { released, delivered, unconfirmed, .. } = sum_volumes(&file);
        assert!(delivered == 0.0 && unconfirmed >= released, "start_s = {start_s}");
        let offered = list_offered_devices(&simulation, 0);
        let released = list_released_devices(&file, &simulation, 0);
        late_count += usize::from(released.is_some() && offered.is_empty());
        assert!(offered.is_subset(&released.unwrap_or_default()), "start_s = {start_s}");
    }
    assert!(late_count > 0);
}

#[test]
fn a_new_recorder_gets_the_former_manifest_from_its_agent() {
    for has_restart in [false, true] {
        let scenario = build_short_scenario(9, 5, 60.0);
        let mut deployment = scenario.deployment.clone();
        let scenario =
            if has_restart { scenario.add_fault(FaultKind::Crash, 0..9, 220.0, 221.0) } else { scenario };
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(70.0);
        deployment.devices[3].group = "renamed".into();
        simulation.plan_update(&deployment, &[]).unwrap();
        simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
        let (file, verification) = record_complete_ledger(&mut simulation, 250.0, 295.0);
        let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
        assert_eq!(
            (verification.valid_cycle_count, rows[0].manifest_version, rows[4].manifest_version),
            (5, 1, 2)
        );
    }
}

/// The recorder's device fails during the iteration, and is the only reachable holder when it returns.
#[test]
fn a_provisional_copy_in_the_ledger_is_replaced_once_another_holder_is_reachable() {
    let (scenario, offer_s) = build_iterating_scenario();
    let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
    let holder = *mesh.get_first_configuration().regions[0].0[0].members.last().unwrap();
    let others = (0..12).filter(|index| *index != holder.0);
    let scenario = scenario.add_fault(FaultKind::Crash, [holder.0], offer_s, 70.0).add_fault(
        FaultKind::Pause,
        others,
        69.0,
        150.0,
    );
    let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
    let (cycle, mut recorder) = (simulation.get_first_cycle(), file.create_recorder());
    simulation.run_until(71.0);
    SimulatedAgent::new(&mut simulation, holder).record_until(&mut recorder, 149.0);
    assert_eq!(file.verify_against(&simulation).unwrap().unfinished_cycles, [cycle]);

    SimulatedAgent::new(&mut simulation, holder).record_until(&mut recorder, 280.0);
    let (complete, verification) = record_complete_ledger(&mut simulation, 280.0, 299.0);
    assert!(!verification.unfinished_cycles.contains(&cycle));
    assert_eq!(file.verify_against(&simulation).unwrap(), verification);
    let read_devices = |file: &TemporaryLedger| {
        file.open_ledger().read_cycle(&mesh.get_manifest().workflow, cycle).unwrap().1
    };
    assert_eq!(read_devices(&file), read_devices(&complete));
}

/// Drops an iteration's result on its way to `members`, and from then on all fragments, as which relays forward it.
#[derive(Clone)]
struct PhaseResultLoss {
    members: Vec<NodeId>,
    has_result: Arc<AtomicBool>,
}

impl OutboundFilter for PhaseResultLoss {
    fn filter_message(&mut self, _: Instant, neighbor: NodeId, message: Message) -> Vec<Message> {
        let Message::Routed(Envelope { item, .. }) = &message else { return vec![message] };
        let is_result = matches!(item, Item::PhaseResult(result, _) if !result.content.details.is_empty());
        let is_fragment =
            self.has_result.fetch_or(is_result, Ordering::Relaxed) && matches!(item, Item::Fragment(_));
        if (is_result || is_fragment) && self.members.contains(&neighbor) {
            Vec::new()
        } else {
            vec![message]
        }
    }
}

/// One region's holders have the iteration's phase result, and no holder of another region has its details.
#[test]
fn a_power_failure_while_the_iteration_concludes_loses_no_delivered_allocation() {
    let overrides = vec![
        ("groundwater.method".into(), "jacobi".into()),
        ("groundwater.unit".into(), "device".into()),
        ("region_size".into(), "12".into()),
    ];
    let options = GenerateOptions { cycle_duration_s: 60.0, input_window_s: 2.0, ..build_options(36, 3) };
    let scenario = generate_scenario(&GenerateOptions { overrides, ..options }).unwrap();
    for delay_s in [0.08, 0.12] {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        let mesh = simulation.get_mesh().clone();
        simulation.run_until(2.0);
        let configuration = mesh.get_first_configuration();
        let mut sites = configuration.regions.iter().map(|sites| &sites.0[0]);
        let site = sites.rfind(|site| !site.contains(configuration.list_proposers()[0])).unwrap();
        let loss = PhaseResultLoss { members: site.members.clone(), has_result: Arc::default() };
        for node in mesh.get_nodes() {
            let filter = Box::new(loss.clone());
            simulation.update_agent(node, |agent, _| agent.set_outbound_filter(filter)).unwrap();
        }
        let has_heads = |simulation: &Simulation| {
            mesh.get_nodes().any(|node| simulation.get_settled_value(node, 2).is_some())
        };
        assert!(simulation.wait_until(50.0, has_heads));
        let mut answers = mesh.get_nodes().map(|node| &simulation.get_agent(node).unwrap().get_answers()[2]);
        assert_eq!(
            answers.find_map(|answer| answer.method),
            Some("jacobi"),
            "at {} s",
            simulation.get_time_s()
        );
        assert!(
            site.members.iter().all(|node| simulation.get_settled_value(*node, 2).is_none()),
            "at {} s",
            simulation.get_time_s()
        );
        let crash_s = simulation.get_time_s() + delay_s;
        simulation.inject_fault(&Fault::new(FaultKind::Crash, 0..36, crash_s, 61.0)).unwrap();
        let file = TemporaryLedger::new();
        simulation.run_until(62.0);
        SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 239.0);
        let released = list_released_devices(&file, &simulation, 0);
        let verification = file.verify_against(&simulation).unwrap();
        assert!(verification.failures.is_empty(), "{verification:?}");
        assert!(verification.unfinished_cycles.contains(&simulation.get_first_cycle()), "{verification:?}");
        assert_eq!(released.map(|nodes| nodes.len()), Some(36), "crash at {crash_s} s");
    }
}
