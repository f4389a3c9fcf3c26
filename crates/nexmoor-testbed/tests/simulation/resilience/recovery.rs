//! Causes of late recoveries that the fault search has found, each as a script. See `journal/decisions/fault-search.md`.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::crypto::Digest;
use nexmoor_core::wire::{Dependency, Envelope, Item, Message, RequestBody};
use nexmoor_core::{Instant, NodeId, OutboundFilter};
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation};

use super::{
    GROUNDWATER, PERIOD_S, assert_total, create_ring, create_scenario, generate_with, has_binding_answers,
    list_ring_links, start_settled_mesh,
};
use crate::schedules::{
    SETTLE_S, acknowledge_input, edit_messages, get_total, inject_fault, isolate_nodes, run_fresh_round,
};

fn create_chain(node_count: u32) -> Scenario {
    create_scenario(node_count, (1..node_count).map(|node| (node - 1, node)))
}

#[test]
fn an_announced_outcome_is_fetched_although_the_cycle_changes() {
    let (relay, leaf) = (NodeId(0), NodeId(8));
    let mut simulation = start_settled_mesh(&create_scenario(9, list_ring_links(8).chain([(0, 8)])));
    let [is_announced, is_delivering] = [(); 2].map(|()| Arc::new(AtomicBool::new(false)));
    let flags = [is_announced.clone(), is_delivering.clone()];
    edit_messages(&mut simulation, [relay], move |message| {
        flags[0].fetch_or(matches!(message, Message::Announcement(_)), Ordering::Relaxed);
        flags[1].load(Ordering::Relaxed)
            || !matches!(message, Message::Routed(Envelope { item: Item::Outcome(_), route, .. }) if route.len() == 1)
    });
    simulation.submit_input(relay, &[5.0]).unwrap();
    assert!(simulation.wait_until(SETTLE_S, |_| is_announced.load(Ordering::Relaxed)));
    simulation.run_for(0.5);
    assert_eq!(get_total(&simulation, leaf), Some(9.0));
    is_delivering.store(true, Ordering::Relaxed);
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: -PERIOD_S }, &[leaf], 0.2);
    assert_total(&mut simulation, 0..9, 13.0);
}

#[test]
fn a_device_gets_a_lost_outcome_from_its_neighbor_without_a_fetch_from_the_site() {
    let (relay, leaf) = (NodeId(0), NodeId(8));
    let mut simulation = start_settled_mesh(&create_scenario(9, list_ring_links(8).chain([(0, 8)])));
    edit_messages(&mut simulation, [relay], |message| match message {
        Message::Routed(Envelope { item: Item::Outcome(_), route, is_repetition, .. }) => {
            *is_repetition || route.len() > 1
        }
        Message::Routed(Envelope { item: Item::FetchOutcome { .. }, .. }) => {
            panic!("a device has fetched from the site")
        }
        _ => true,
    });
    acknowledge_input(&mut simulation, relay, 5.0);
    assert!(simulation.wait_until(1.5, |mesh| get_total(mesh, leaf) == Some(13.0)));
}

#[test]
fn a_missed_outcome_crosses_a_chain_without_a_timeout_at_each_hop() {
    let mut simulation = start_settled_mesh(&create_chain(16));
    isolate_nodes(&mut simulation, &[0, 1, 2, 3, 4].map(NodeId), 20.0);
    acknowledge_input(&mut simulation, NodeId(8), 5.0);
    simulation.run_until(50.0);
    assert_eq!(get_total(&simulation, NodeId(4)), Some(16.0));
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, NodeId(4)) == Some(20.0)));
    assert!(simulation.wait_until(6.0, |mesh| get_total(mesh, NodeId(0)) == Some(20.0)));
}

#[test]
fn a_collecting_site_fetches_the_decision_that_another_site_has_released() {
    let mut scenario = create_chain(22);
    scenario.deployment.workflow.policy.region_size = 16;
    let mut simulation = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let site = &mesh.get_first_configuration().get_sites(&mesh, mesh.get_node_region(NodeId(0))).0[0];
    let last = site.members.iter().max().unwrap().0;
    isolate_nodes(&mut simulation, &Vec::from_iter((0..=last).map(NodeId)), 40.0);
    simulation.run_for(10.0);
    acknowledge_input(&mut simulation, NodeId(14), 5.0);
    simulation.run_until(70.0);
    assert_total(&mut simulation, 0..22, 26.0);
}

/// A flooder that is shut out sends little, so the longer flood has pauses in which it may be readmitted already.
#[test]
fn a_neighbor_whose_flood_has_stopped_is_readmitted_if_the_round_needs_it() {
    for end_s in [PERIOD_S + 10.0, PERIOD_S + 30.0] {
        let mut scenario = create_ring(6);
        scenario.deployment.workflow.policy.input_replicas = 0;
        let flood = FirmwareMode::InterestFlood { message_count: 20 };
        let scenario = scenario.add_fault(FaultKind::CorruptFirmware(flood), [4], PERIOD_S - 10.0, end_s);
        let mut simulation = start_settled_mesh(&scenario);
        simulation.run_until(PERIOD_S + 10.0);
        assert_eq!(simulation.get_agent(NodeId(0)).unwrap().get_answers()[0].missing, [NodeId(4)]);
        assert!(!has_binding_answers(&simulation, NodeId(0)));
        simulation.run_until(end_s);
        assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, NodeId(0))));
    }
}

#[test]
fn a_device_reads_its_neighbors_clocks_again_after_they_jump() {
    let mut simulation = start_settled_mesh(&create_scenario(9, list_ring_links(8).chain([(0, 8), (1, 8)])));
    inject_fault(
        &mut simulation,
        FaultKind::ClockJump { offset_s: -PERIOD_S },
        &[NodeId(0), NodeId(1)],
        20.0,
    );
    simulation.run_for(1.0);
    // The new sessions read the wrong clocks.
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(8)], 0.1);
    // The council would overrule them.
    simulation.run_for(0.101);
    crate::clocks::drop_clock_polls(&mut simulation);
    simulation.run_until(49.0);
    assert!(!has_binding_answers(&simulation, NodeId(8)));
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, NodeId(8))));
}

#[test]
fn a_restart_gets_a_round_after_the_device_has_used_its_roll_calls() {
    let mut scenario = create_ring(6);
    scenario.deployment.workflow.policy.period = Duration::from_secs(60);
    let mut simulation = start_settled_mesh(&scenario);
    let node = *simulation.get_mesh().get_first_configuration().list_proposers().last().unwrap();
    run_fresh_round(&mut simulation, node);
    inject_fault(&mut simulation, FaultKind::Crash, &[node], 0.1);
    simulation.run_until(55.0);
    assert_eq!(get_total(&simulation, node), Some(6.0));
}

/// Returns the irrigation workflow with one cycle, in regions of about 3 devices.
fn create_irrigation(topology: Topology, node_count: usize, radio_profile: &str, method: &str) -> Scenario {
    let options = GenerateOptions {
        topology: Some(topology),
        cycle_count: 1,
        input_window_s: 1.0,
        radio_profile: radio_profile.into(),
        corrupt_fraction: Some(0.0),
        ..GenerateOptions::new(Kind::Calm, node_count, 1)
    };
    let mut scenario = generate_with(options, &[("groundwater.method", method)]);
    scenario.deployment.workflow.policy.region_size = 0;
    scenario.deployment.layout.cell_size = 3;
    scenario
}

/// Runs the first round of `scenario`, and returns the number of transmissions of the items for which `is_counted` holds.
/// An item for which `is_sent` does not hold is dropped.
fn count_transmissions(
    scenario: &Scenario,
    is_counted: fn(&Item) -> bool,
    is_sent: impl Fn(&Envelope) -> bool + Send + Sync + 'static,
) -> usize {
    let (mut simulation, count) = (Simulation::new(scenario, 1).unwrap(), Arc::new(AtomicUsize::new(0)));
    simulation.run_for(0.001);
    let (counter, nodes) = (count.clone(), simulation.get_mesh().get_nodes());
    crate::schedules::edit_messages_if_sent(&mut simulation, nodes, move |message| {
        let Message::Routed(envelope) = message else { return true };
        counter.fetch_add(is_counted(&envelope.item).into(), Ordering::Relaxed);
        is_sent(envelope)
    });
    assert!(simulation.wait_until(PERIOD_S, |mesh| mesh.is_mesh_settled()));
    count.load(Ordering::Relaxed)
}

#[test]
fn a_backlogged_leader_answers_the_fetches_of_a_batch_together() {
    let mut scenario = create_irrigation(Topology::Uneven, 16, "wisun_fsk_50", "direct");
    scenario.deployment.workflow.policy.region_size = 16;
    // The batch's multicast is lost, so every member fetches it.
    let is_fetched = AtomicBool::new(false);
    let count = count_transmissions(
        &scenario,
        |item| matches!(item, Item::Batch(..)),
        move |envelope| match &envelope.item {
            Item::Fetch(dependencies) if matches!(dependencies[..], [Dependency::Batch(_)]) => {
                is_fetched.store(true, Ordering::Relaxed);
                true
            }
            Item::Batch(..) => is_fetched.load(Ordering::Relaxed),
            _ => true,
        },
    );
    assert!(count <= 50, "{count} transmissions");
}

#[test]
fn the_only_site_of_a_region_gets_conclusions_for_its_signers_alone() {
    let scenario = create_irrigation(Topology::Uneven, 16, "wisun_fsk_150", "direct");
    let count = count_transmissions(&scenario, |item| matches!(item, Item::PhaseResult(..)), |_| true);
    assert!(count <= 130, "{count} transmissions");
}

/// What [`PhaseDelay`] has seen.
#[derive(Default)]
struct PhaseLog {
    first_delay: Option<Instant>,
    /// The phase for which a member has requested the host's commit.
    requested_phase: Option<Digest>,
    has_host_fetched: bool,
    has_host_committed: bool,
    concluded_phases: BTreeSet<Digest>,
}

/// Withholds from `host` what would tell it of a later phase than the first, apart from the request for its commit,
/// for `delay_s`. If that is infinite, it also withholds every other item that names a phase or makes the host lead,
/// until the host fetches the requested phase.
#[derive(Clone)]
struct PhaseDelay {
    host: NodeId,
    delay_s: f64,
    held: Vec<Message>,
    log: Arc<Mutex<PhaseLog>>,
}

impl OutboundFilter for PhaseDelay {
    fn filter_message(&mut self, now: Instant, neighbor: NodeId, message: Message) -> Vec<Message> {
        let mut log = self.log.lock().unwrap();
        let mut is_withheld = false;
        if let Message::Routed(Envelope { item, .. }) = &message {
            match item {
                Item::PhaseResult(phase_result, _) if neighbor == self.host => {
                    log.concluded_phases.insert(phase_result.content.phase);
                    log.first_delay.get_or_insert(now);
                    is_withheld = true;
                }
                Item::Request(signed) if neighbor == self.host && log.first_delay.is_some() => {
                    is_withheld = !matches!(signed.content.body, RequestBody::FetchCommits { .. });
                    if !is_withheld {
                        log.requested_phase = Some(signed.content.statement);
                    }
                }
                Item::Aggregate(_) | Item::Iterate(_) | Item::Commit(_) | Item::FetchOutcome { .. } => {
                    is_withheld =
                        neighbor == self.host && log.first_delay.is_some() && self.delay_s.is_infinite()
                }
                _ => {}
            }
        }
        let is_open = log.has_host_fetched
            || log.first_delay.is_none_or(|time| (now - time).as_secs_f64() > self.delay_s);
        match () {
            _ if is_open && neighbor == self.host => self.held.drain(..).chain([message]).collect(),
            _ if is_withheld => {
                self.held.push(message);
                Vec::new()
            }
            _ => vec![message],
        }
    }
}

/// Runs a round of `block_jacobi` under [`PhaseDelay`]. Returns the number of attempts, and whether the host has sent a commit to another member.
fn run_with_late_host(delay_s: f64) -> (usize, bool) {
    let scenario = create_irrigation(Topology::Dense, 12, "wisun_fsk_150", "block_jacobi");
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_for(0.001);
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let observer = configuration.list_proposers()[0];
    let host = configuration
        .regions
        .iter()
        .map(|sites| sites.list_members()[0])
        .find(|host| *host != observer)
        .unwrap();
    let filter = PhaseDelay { host, delay_s, held: Vec::new(), log: Arc::default() };
    for node in simulation.get_mesh().get_nodes() {
        simulation.update_agent(node, |agent, _| agent.set_outbound_filter(Box::new(filter.clone())));
    }
    let log = filter.log.clone();
    crate::schedules::edit_messages_if_sent(&mut simulation, [host], move |message| {
        let mut log = log.lock().unwrap();
        match message {
            Message::Routed(Envelope { item: Item::Commit(signed), .. }) => {
                log.has_host_committed |= signed.content.host == host
            }
            Message::Routed(Envelope { item: Item::Fetch(dependencies), trail, .. }) if trail.is_empty() => {
                let is_requested = |phase| dependencies[..] == [Dependency::Computation(phase)];
                log.has_host_fetched |= delay_s.is_infinite() && log.requested_phase.is_some_and(is_requested)
            }
            _ => {}
        }
        true
    });
    assert!(
        simulation.wait_until(2.0 * SETTLE_S, |mesh| mesh.get_settled_value(observer, GROUNDWATER).is_some())
    );
    let log = filter.log.lock().unwrap();
    (log.concluded_phases.len() - 1, log.has_host_committed)
}

#[test]
fn a_host_that_has_missed_its_phase_fetches_it() {
    assert!(run_with_late_host(f64::INFINITY).1);
}

#[test]
fn a_host_that_learns_of_its_phase_late_costs_no_further_attempt() {
    assert_eq!(run_with_late_host(2.5).0, 1);
}

#[test]
fn a_root_that_has_restarted_since_an_iteration_runs_it_again_at_once() {
    let mut simulation =
        start_settled_mesh(&create_irrigation(Topology::Chain, 12, "wisun_fsk_150", "block_jacobi"));
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 0.1);
    simulation.run_for(0.2);
    assert!(simulation.wait_until(25.0, |mesh| mesh.is_mesh_settled()));
}

#[test]
fn a_flood_is_cut_off_on_a_radio_without_a_bit_rate() {
    let flood = FaultKind::CorruptFirmware(FirmwareMode::InterestFlood { message_count: 3 });
    let scenario =
        create_irrigation(Topology::Dense, 6, "unlimited", "direct").add_fault(flood, [5], 0.0, 20.0);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let count_bytes =
        |mesh: &Simulation| (0..5).map(|node| mesh.get_sent_bytes(NodeId(node), 0)).sum::<u64>();
    // The scheduled round has ended by then.
    simulation.run_until(15.0);
    let earlier_bytes = count_bytes(&simulation);
    simulation.run_until(18.0);
    let sent_bytes = count_bytes(&simulation) - earlier_bytes;
    assert!(sent_bytes < 50_000, "the honest devices have sent {sent_bytes} bytes");
}

#[test]
fn a_proposal_for_a_past_cycle_holds_back_no_round_once_the_clocks_are_right() {
    let links = [(0, 1), (0, 3), (1, 2), (1, 4), (2, 5), (3, 4), (4, 5)];
    let mut simulation = start_settled_mesh(&create_scenario(6, links));
    let leader = simulation.find_leader(Role::Proposer);
    // Half of the clocks around the leader outvote the others there, and nowhere else.
    let nodes = [leader, NodeId(if leader.0 < 3 { 0 } else { 3 })];
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: -1e6 }, &nodes, 6.0);
    simulation.run_for(8.0);
    simulation.submit_input(NodeId(2), &[5.0]).unwrap();
    assert!(simulation.wait_until(10.0, |mesh| get_total(mesh, leader) == Some(10.0)));
}
