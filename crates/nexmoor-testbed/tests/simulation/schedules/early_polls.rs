//! With `input_replicas = 0`, a corrupt member polls a device early, and uses the answer after a newer input.

use std::sync::{Arc, Mutex};

use nexmoor_core::wire::{Item, RequestBody};
use nexmoor_core::{NodeId, Round};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::simulator::Simulation;

use super::injector::Injector;
use super::{
    SETTLE_S, acknowledge_input, create_scenario, get_next_round, get_total, inject_fault, isolate_nodes,
    start_settled_mesh,
};

/// The end of the input window of the second cycle.
const WINDOW_END_S: f64 = 65.0;

struct Fixture {
    simulation: Simulation,
    injector: Injector,
    leader: NodeId,
    device: NodeId,
    /// The records of `device`.
    records: Arc<Mutex<Vec<Item>>>,
}

impl Fixture {
    fn new() -> Self {
        let mut scenario = create_scenario();
        scenario.deployment.workflow.policy.input_replicas = 0;
        let (mut simulation, members) = start_settled_mesh(&scenario);
        let injector = Injector::install_filter(&mut simulation, members[5]);
        simulation.run_for(15.0);
        Self { simulation, injector, leader: members[0], device: members[6], records: Arc::default() }
    }

    /// Withholds the device's records from now on, and returns its answer to a poll for `round`.
    fn poll_device(&mut self, round: Round) -> Option<Item> {
        let (records, device) = (self.records.clone(), self.device);
        crate::schedules::drop_items_if_sent(&mut self.simulation, move |item| {
            let is_withheld = matches!(item, Item::Record { record, .. } if record.content.node == device);
            records.lock().unwrap().extend(is_withheld.then(|| item.clone()));
            is_withheld
        });
        self.injector.restore_filter(&mut self.simulation);
        self.injector.send_request(&mut self.simulation, &[device], RequestBody::Poll { round });
        self.simulation.run_for(1.0);
        let is_answer = |item: &&Item| matches!(item, Item::Record { record, .. } if record.content.polled_round == Some(round));
        self.records.lock().unwrap().iter().find(is_answer).cloned()
    }
}

fn has_binding_round(simulation: &Simulation, node: NodeId) -> bool {
    !simulation.get_agent(node).unwrap().get_binding_answers().is_empty()
}

#[test]
fn a_device_answers_no_poll_before_the_previous_round_is_decided() {
    let mut fixture = Fixture::new();
    let round = get_next_round(&fixture.simulation, fixture.device);
    assert!(fixture.poll_device(round.get_next()).is_none());
    assert!(fixture.poll_device(round).is_some());
}

#[test]
fn an_answer_from_before_the_end_of_the_window_binds_no_cycle() {
    let mut fixture = Fixture::new();
    fixture.simulation.run_until(55.0);
    let answer = fixture.poll_device(get_next_round(&fixture.simulation, fixture.device)).unwrap();
    let Fixture { mut simulation, injector, leader, device, .. } = fixture;
    simulation.run_until(61.0);
    isolate_nodes(&mut simulation, &[device], 29.0);
    acknowledge_input(&mut simulation, device, 5.0);
    simulation.run_until(WINDOW_END_S - 0.5);
    injector.send_items(&mut simulation, [(leader, answer)]);

    // The round that holds the answer states that its inputs precede the acknowledgment.
    let round = get_next_round(&simulation, leader);
    let get_answer = |mesh: &Simulation| mesh.get_agent(leader).unwrap().get_answers()[0].clone();
    assert!(simulation.wait_until(10.0, |mesh| get_answer(mesh).round == round));
    let (answer, policy) = (get_answer(&simulation), simulation.get_mesh().get_policy());
    assert!(answer.missing.is_empty() && answer.binding_cycle.is_none(), "{answer:?}");
    assert_eq!(policy.locate_cycle(answer.inputs_fixed_at.unwrap()).1.as_secs(), 55);
    assert!(!simulation.wait_until(90.0 - simulation.get_time_s(), |mesh| has_binding_round(mesh, leader)));

    crate::schedules::clear_edits(&mut simulation);
    assert!(
        simulation
            .wait_until(SETTLE_S - 1.0, |mesh| has_binding_round(mesh, leader) && mesh.is_settled(leader))
    );
    assert_eq!(get_total(&simulation, leader), Some(11.0));
}

/// Devices 7 and 8 hang on device 6, so without clock polls they follow their own clocks.
#[test]
fn a_clock_that_is_behind_costs_one_round_and_no_cycle() {
    let links =
        (0..7).flat_map(|second| (0..second).map(move |first| (first, second))).chain([(6, 7), (7, 8)]);
    let mut scenario = crate::support::create_scenario(9, links).add_readings(0, |_| vec![1.0]);
    scenario.deployment.workflow.policy.input_replicas = 0;
    let scenario =
        scenario.add_fault(FaultKind::ClockJump { offset_s: -3620.0 }, [7, 8], 21.0, Fault::NEVER_S);
    let (mut simulation, members) = start_settled_mesh(&scenario);
    crate::clocks::drop_clock_polls(&mut simulation);
    simulation.run_until(WINDOW_END_S - 1.0);
    let round = get_next_round(&simulation, members[0]);
    assert!(simulation.wait_until(10.0, |mesh| has_binding_round(mesh, members[0])));
    assert_eq!(simulation.get_agent(members[0]).unwrap().get_binding_answers()[0].round, round.get_next());
}

/// Most clocks around the device are ahead too, and its clock polls are lost.
#[test]
fn an_early_answer_by_a_mesh_time_that_is_ahead_binds_no_cycle() {
    assert_early_answer_binds_no_cycle(false);
}

#[test]
fn an_early_answer_of_a_device_that_starts_among_clocks_that_are_ahead_binds_no_cycle() {
    assert_early_answer_binds_no_cycle(true);
}

/// With `has_restart`, the polled device sees no jump of its mesh time.
fn assert_early_answer_binds_no_cycle(has_restart: bool) {
    let links = (0..7).flat_map(|second| (0..second).map(move |first| (first, second))).chain([
        (6, 7),
        (7, 8),
        (7, 9),
        (8, 9),
        (5, 8),
        (6, 8),
    ]);
    let mut scenario = crate::support::create_scenario(10, links).add_readings(0, |_| vec![1.0]);
    scenario.deployment.workflow.policy.input_replicas = 0;
    let (mut simulation, members) = start_settled_mesh(&scenario);
    let (leader, device) = (members[0], NodeId(8));
    let (corrupt, records) = (NodeId(if leader.0 == 6 { 5 } else { 6 }), Arc::new(Mutex::new(Vec::new())));
    let injector = Injector::install_filter(&mut simulation, corrupt);
    let area = [7, 8, 9].map(NodeId);
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: 3620.0 }, &area, 1e5);
    if has_restart {
        inject_fault(&mut simulation, FaultKind::Crash, &area, 0.1);
        simulation.run_for(0.1001);
        crate::clocks::drop_clock_polls(&mut simulation);
        simulation.run_until(45.0);
    }
    let withheld = records.clone();
    crate::schedules::drop_items_if_sent(&mut simulation, move |item| match item {
        Item::Request(signed) => matches!(signed.content.body, RequestBody::ReadClock { .. }),
        Item::Record { record, .. } if record.content.node == device => {
            withheld.lock().unwrap().extend(record.content.polled_round.map(|_| item.clone()));
            true
        }
        _ => false,
    });
    simulation.run_until(55.0);
    injector.restore_filter(&mut simulation);
    let round = get_next_round(&simulation, device);
    injector.send_request(&mut simulation, &[device], RequestBody::Poll { round });
    simulation.run_until(61.0);
    let answer = records.lock().unwrap().last().unwrap().clone();
    acknowledge_input(&mut simulation, device, 5.0);
    simulation.run_until(WINDOW_END_S - 0.5);
    injector.send_items(&mut simulation, [(leader, answer)]);
    let is_bound =
        simulation.wait_until(10.0, |mesh| has_binding_round(mesh, leader) && mesh.is_settled(leader));
    assert!(
        !is_bound || get_total(&simulation, leader) == Some(14.0),
        "a binding round lacks an input that was acknowledged before the end of the window"
    );
}
