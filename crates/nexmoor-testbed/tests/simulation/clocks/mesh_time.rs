//! A minority of wrong clocks changes no device's mesh time, and so costs no cycle.

use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

use nexmoor_core::wire::{Envelope, Item, Message, RequestBody};
use nexmoor_core::{Instant, NodeId, OutboundFilter};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::simulator::Simulation;

use super::{
    PERIOD_S, PERMANENT_S, create_grid, drop_clock_polls, get_first_proposer, get_time_error_s,
    list_nearest_devices, list_unbound_devices, start_settled_mesh, step_clocks,
};
use crate::resilience::list_settled_answers;
use crate::schedules::{acknowledge_input, edit_messages, inject_fault};
use crate::support::{create_ring, create_scenario};

/// Asserts that the mesh time of each running device is `offset_s` from the true time, within 1.5 s.
#[track_caller]
fn assert_mesh_time(simulation: &mut Simulation, offset_s: f64) {
    for node in simulation.get_mesh().clone().get_nodes() {
        if simulation.get_agent(node).is_some() {
            let error_s = get_time_error_s(simulation, node) - offset_s;
            assert!(error_s.abs() < 1.5, "the mesh time of {node:?} is off by {error_s} s");
        }
    }
}

#[track_caller]
fn assert_binding_cycles(simulation: &mut Simulation, cycles: std::ops::Range<u32>) {
    for cycle in cycles {
        simulation.run_until(f64::from(cycle) * PERIOD_S + 15.0);
        assert_eq!(list_unbound_devices(simulation), [], "cycle {cycle}");
    }
}

#[test]
fn wrong_clocks_around_the_first_proposer_cost_no_acknowledgment_and_no_cycle() {
    for (width, wrong_count) in [(4, 5), (6, 3), (6, 9)] {
        for offset_s in [3600.0, 25.0, -25.0, -1e9] {
            println!("width {width}, wrong_count {wrong_count}, offset_s {offset_s}");
            let mut simulation = start_settled_mesh(&create_grid(width));
            let nodes = list_nearest_devices(&simulation, get_first_proposer(&simulation), wrong_count);
            step_clocks(&mut simulation, &nodes, offset_s);
            acknowledge_input(&mut simulation, NodeId(0), 2.0);
            assert_binding_cycles(&mut simulation, 1..3);
            assert_mesh_time(&mut simulation, 0.0);
        }
    }
}

#[test]
fn wrong_clocks_around_most_of_the_council_are_still_a_minority() {
    // The wrong clocks show the next cycle, or after a restart the one after it.
    for (cycle_count, has_restart) in [(1, false), (2, true)] {
        let mut simulation = start_settled_mesh(&create_grid(12));
        let nodes = list_nearest_devices(&simulation, get_first_proposer(&simulation), 56);
        let council = &simulation.get_mesh().get_first_configuration().council;
        assert!(nodes.iter().filter(|node| council.contains(**node)).count() >= council.quorum.into());
        inject_fault(&mut simulation, FaultKind::Crash, if has_restart { &nodes } else { &[] }, 0.1);
        step_clocks(&mut simulation, &nodes, f64::from(cycle_count) * PERIOD_S);
        simulation.run_until(f64::from(cycle_count) * PERIOD_S + 25.0);
        assert_mesh_time(&mut simulation, 0.0);
        assert_eq!(list_unbound_devices(&simulation), []);
        let round = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[0].round;
        let mut answers = list_settled_answers(simulation.get_history());
        let first = answers.find(|answer| answer.round == round).unwrap();
        assert!(
            first.time_s > f64::from(cycle_count) * PERIOD_S,
            "the cycle was bound at {} s",
            first.time_s
        );
    }
}

/// Sends its item ahead of each request to prepare, to the same recipients, and drops the clock polls.
struct ReplayFilter(Item);

impl OutboundFilter for ReplayFilter {
    fn filter_message(&mut self, _: Instant, _: NodeId, message: Message) -> Vec<Message> {
        match &message {
            Message::Routed(envelope @ Envelope { item: Item::Request(signed), trail, .. })
                if trail.is_empty() && matches!(signed.content.body, RequestBody::Prepare { .. }) =>
            {
                vec![Message::Routed(Envelope { item: self.0.clone(), ..envelope.clone() }), message]
            }
            Message::Routed(Envelope { item: Item::Request(signed), .. })
                if matches!(signed.content.body, RequestBody::ReadClock { .. }) =>
            {
                Vec::new()
            }
            _ => vec![message],
        }
    }
}

#[test]
fn a_replayed_time_proof_lets_no_minority_of_clocks_bind_a_future_cycle() {
    let mut simulation = start_settled_mesh(&create_grid(12));
    let (nodes, proof) = (super::list_devices(&simulation), Arc::new(OnceLock::new()));
    let proof_slot = proof.clone();
    // All clocks are a period ahead for long enough to be certified, and no round binds that cycle.
    crate::schedules::drop_items(&mut simulation, move |item| {
        let Item::Request(signed) = item else { return matches!(item, Item::Record { .. }) };
        let is_proof = matches!(signed.content.body, RequestBody::TimeProof(_));
        is_proof && proof_slot.get_or_init(|| item.clone()) == item
    });
    inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: PERIOD_S }, &nodes, 3.0);
    simulation.run_for(8.0);
    crate::schedules::clear_edits(&mut simulation);
    acknowledge_input(&mut simulation, NodeId(0), 2.0);
    let proposer = get_first_proposer(&simulation);
    for node in nodes {
        let filter = ReplayFilter(proof.get().unwrap().clone());
        simulation.update_agent(node, |agent, _| agent.set_outbound_filter(Box::new(filter)));
    }
    let area = list_nearest_devices(&simulation, proposer, 56);
    assert!(simulation.get_time_s() < 45.0);
    step_clocks(&mut simulation, &area, PERIOD_S);
    simulation.run_for(6.0);
    crate::schedules::clear_edits(&mut simulation);
    simulation.run_until(PERIOD_S + 25.0);
    let round = simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[0].round;
    let first = list_settled_answers(simulation.get_history()).find(|answer| answer.round == round).unwrap();
    assert!(first.time_s > PERIOD_S, "the cycle was bound at {} s", first.time_s);
}

#[test]
fn the_council_polls_no_clock_after_an_outage_of_the_whole_mesh() {
    let mut simulation = start_settled_mesh(&create_grid(8));
    let nodes = super::list_devices(&simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 3.0 * PERIOD_S - 19.0);
    simulation.run_until(3.0 * PERIOD_S + 1.01);
    let poll_count = Arc::new(AtomicU32::new(0));
    let counter = poll_count.clone();
    crate::schedules::observe_messages(&mut simulation, nodes, move |message| {
        if let Message::Routed(Envelope { item: Item::Request(signed), .. }) = message
            && matches!(signed.content.body, RequestBody::ReadClock { .. })
        {
            counter.fetch_add(1, Ordering::Relaxed);
        }
    });
    assert_binding_cycles(&mut simulation, 3..6);
    assert_eq!(poll_count.load(Ordering::Relaxed), 0);
}

/// The rounds of this mesh take longer than its period, so every decision arrives after its cycle.
#[test]
fn a_binding_round_that_is_decided_after_its_cycle_ends_the_doubt_of_the_council() {
    let options = GenerateOptions {
        cycle_count: 1,
        cycle_duration_s: 3.0,
        input_window_s: 0.1,
        ..GenerateOptions::new(Kind::Calm, 40, 1)
    };
    let mut scenario = generate_scenario(&options).unwrap();
    scenario.deployment.radio.duty_cycle_ppm = Some(1_000_000);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    assert!(
        simulation.wait_until(300.0, |mesh| mesh
            .get_agent(NodeId(0))
            .unwrap()
            .get_latest_binding_cycle()
            .is_some())
    );
    let (nodes, request_count) = (super::list_devices(&simulation), Arc::new(AtomicU32::new(0)));
    let counter = request_count.clone();
    crate::schedules::observe_messages(&mut simulation, nodes, move |message| {
        if let Message::Routed(Envelope { item: Item::Request(signed), .. }) = message
            && matches!(signed.content.body, RequestBody::SignTime(_))
        {
            counter.fetch_add(1, Ordering::Relaxed);
        }
    });
    simulation.run_for(24.0);
    assert_eq!(request_count.load(Ordering::Relaxed), 0);
}

#[test]
fn wrong_clocks_at_half_of_the_council_delay_no_binding_round() {
    let mut simulation = start_settled_mesh(&create_grid(12));
    let nodes = list_nearest_devices(&simulation, get_first_proposer(&simulation), 48);
    let council = &simulation.get_mesh().get_first_configuration().council;
    assert!(nodes.iter().filter(|node| council.contains(**node)).count() > 8, "{council:?}");
    step_clocks(&mut simulation, &nodes, 3600.0);
    assert_binding_cycles(&mut simulation, 2..3);
    assert_mesh_time(&mut simulation, 0.0);
}

#[test]
fn a_corner_of_wrong_clocks_and_a_right_clock_inside_it_follow_the_majority() {
    let mut simulation = start_settled_mesh(&create_grid(10));
    let corner = list_nearest_devices(&simulation, NodeId(0), 21);
    step_clocks(&mut simulation, &corner[1..], 7200.0);
    assert_binding_cycles(&mut simulation, 1..2);
    assert_mesh_time(&mut simulation, 0.0);
}

#[test]
fn a_leaf_with_a_wrong_clock_follows_the_majority_until_its_clock_is_right_again() {
    let links = (0..6).map(|node| (node, (node + 1) % 6)).chain([(0, 6)]);
    let mut simulation = start_settled_mesh(&create_scenario(7, links).add_readings(0, |_| vec![1.0]));
    for offset_s in [7200.0, -7200.0] {
        inject_fault(&mut simulation, FaultKind::ClockJump { offset_s }, &[NodeId(6)], 10.0);
        for _ in 0..90 {
            simulation.run_for(0.2);
            assert_mesh_time(&mut simulation, 0.0);
        }
    }
}

#[test]
fn the_mesh_time_follows_clocks_that_are_set_one_after_another() {
    let mut simulation = start_settled_mesh(&create_grid(7));
    for node in 0..49 {
        step_clocks(&mut simulation, &[NodeId(node * 10 % 49)], 10.0 * PERIOD_S);
        simulation.run_for(1.0);
    }
    simulation.run_for(30.0);
    assert_mesh_time(&mut simulation, 10.0 * PERIOD_S);
}

#[test]
fn two_devices_with_one_wrong_clock_keep_the_time_of_their_log() {
    for (node, offset_s) in [(0, 3600.0), (1, 3600.0), (0, -1e9), (1, -1e9)] {
        let scenario = create_scenario(2, [(0, 1)]).add_readings(0, |_| vec![1.0]);
        let mut simulation = start_settled_mesh(&scenario);
        step_clocks(&mut simulation, &[NodeId(node)], offset_s);
        assert_binding_cycles(&mut simulation, 1..3);
    }
}

#[test]
fn members_with_wrong_clocks_and_a_lying_neighbor_move_no_mesh_time_and_cause_few_polls() {
    let mut simulation = start_settled_mesh(&create_grid(6));
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let members =
        [&configuration.council.members[11..], &configuration.regions[0].0[0].members[..2]].concat();
    step_clocks(&mut simulation, &members, 1e6);
    simulation.run_for(5.0);
    let poll_count = Arc::new(AtomicU32::new(0));
    let counter = poll_count.clone();
    crate::schedules::observe_messages(&mut simulation, (1..36).map(NodeId), move |message| {
        if let Message::Routed(Envelope { item: Item::Request(signed), trail, .. }) = message
            && trail.is_empty()
            && matches!(signed.content.body, RequestBody::ReadClock { .. })
        {
            counter.fetch_add(1, Ordering::Relaxed);
        }
    });
    edit_messages(&mut simulation, [NodeId(0)], |message| {
        if let Message::Echo(echo) = message {
            echo.correction_ds = 10_000;
        }
        true
    });
    assert_binding_cycles(&mut simulation, 1..6);
    poll_count.store(0, Ordering::Relaxed);
    assert_binding_cycles(&mut simulation, 6..11);
    assert_mesh_time(&mut simulation, 0.0);
    let message_count = poll_count.load(Ordering::Relaxed);
    assert!((1..200).contains(&message_count), "{message_count} poll messages in five cycles");
}

#[test]
fn the_polls_after_earlier_steps_delay_no_check_of_a_further_step() {
    let mut scenario = create_grid(5);
    scenario.deployment.workflow.policy.input_replicas = 0;
    let mut simulation = start_settled_mesh(&scenario);
    let nodes = super::list_devices(&simulation);
    for step_count in 1..=8u32 {
        simulation.run_until(f64::from(step_count) * PERIOD_S - 5.0);
        step_clocks(&mut simulation, &nodes, PERIOD_S);
        simulation.run_for(20.0);
        assert_mesh_time(&mut simulation, f64::from(step_count) * PERIOD_S);
        let cycle = simulation.get_first_cycle() + 2 * u64::from(step_count);
        let answer = &simulation.get_agent(NodeId(0)).unwrap().get_binding_answers()[0];
        assert_eq!((answer.binding_cycle, answer.reason), (Some(cycle), None), "step_count: {step_count}");
    }
}

#[test]
fn the_clocks_of_dead_neighbors_do_not_overrule_a_step() {
    let mut simulation = start_settled_mesh(&create_ring(10).add_readings(0, |_| vec![1.0]));
    drop_clock_polls(&mut simulation);
    inject_fault(&mut simulation, FaultKind::Crash, &[1, 2, 9].map(NodeId), PERMANENT_S);
    step_clocks(&mut simulation, &Vec::from_iter((0..10).map(NodeId)), 3600.0);
    simulation.run_for(10.0);
    assert_mesh_time(&mut simulation, 3600.0);
}

#[test]
fn a_pause_during_the_challenges_does_not_shift_the_mesh_time() {
    for pause_s in [3.5, 4.0, 5.0, 8.0] {
        let mut simulation = start_settled_mesh(&create_ring(10).add_readings(0, |_| vec![1.0]));
        inject_fault(&mut simulation, FaultKind::ClockJump { offset_s: 100.0 }, &[NodeId(0)], 5.0);
        drop_clock_polls(&mut simulation);
        // The end of the jump starts a challenge on each link.
        simulation.run_for(5.01);
        inject_fault(&mut simulation, FaultKind::Pause, &[NodeId(0)], pause_s);
        simulation.run_for(pause_s);
        for _ in 0..50 {
            simulation.run_for(0.1);
            assert_mesh_time(&mut simulation, 0.0);
        }
    }
}
