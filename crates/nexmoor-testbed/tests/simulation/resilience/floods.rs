//! The rate limit of a link: whom it shuts out, for how long, and what bypasses it.

use std::sync::{Arc, Mutex};

use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{Instant, NodeId, OutboundFilter};
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::simulator::Simulation;

use super::{assert_total, create_ring, create_scenario, start_settled_mesh};
use crate::schedules::{inject_fault, observe_messages};

/// Sends these messages after each message of the device.
struct AppendingFilter(Vec<Message>);

impl OutboundFilter for AppendingFilter {
    fn filter_message(&mut self, _: Instant, _: NodeId, message: Message) -> Vec<Message> {
        [vec![message], self.0.clone()].concat()
    }
}

fn append_messages(simulation: &mut Simulation, node: NodeId, messages: Vec<Message>) {
    simulation.update_agent(node, |agent, _| agent.set_outbound_filter(Box::new(AppendingFilter(messages))));
}

#[test]
fn a_device_settles_after_a_fast_crash_loop() {
    for uptime_s in [0.2, 0.3, 0.5] {
        let mut simulation = start_settled_mesh(&create_scenario(5, (0..4).map(|node| (node, node + 1))));
        for index in 1..=100 {
            inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(4)], 0.05);
            simulation.run_for(0.05 + uptime_s / 2.0);
            simulation.submit_input(NodeId(4), &[f64::from(index % 7 + 1)]).unwrap();
            simulation.run_for(uptime_s / 2.0);
        }
        assert_total(&mut simulation, 0..5, 7.0);
    }
}

/// Returns a mesh in which device 4 has just ended a flood. The rounds go on without it, since its earlier input counts.
fn run_short_flood() -> Simulation {
    let mut simulation = start_settled_mesh(&create_ring(8));
    let flood = FaultKind::CorruptFirmware(FirmwareMode::InterestFlood { message_count: 20 });
    inject_fault(&mut simulation, flood, &[NodeId(4)], 10.0);
    simulation.submit_input(NodeId(4), &[2.0]).unwrap();
    simulation.run_for(10.1);
    simulation
}

#[test]
fn a_flooder_settles_after_a_restart_with_repaired_firmware() {
    let mut simulation = run_short_flood();
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(4)], 1.0);
    simulation.run_for(1.1);
    simulation.submit_input(NodeId(4), &[3.0]).unwrap();
    assert_total(&mut simulation, 0..8, 10.0);
}

#[test]
#[should_panic(expected = "expected 10")]
fn known_issue_a_flooder_that_stops_without_a_restart_settles() {
    let mut simulation = run_short_flood();
    simulation.submit_input(NodeId(4), &[3.0]).unwrap();
    assert_total(&mut simulation, 0..8, 10.0);
}

#[test]
fn a_flooder_stays_shut_out_in_each_cycle_until_its_flood_ends() {
    let mut simulation = start_settled_mesh(&create_ring(8));
    let period_s = simulation.get_mesh().get_policy().period.as_secs_f64();
    let flood = FaultKind::CorruptFirmware(FirmwareMode::InterestFlood { message_count: 3 });
    inject_fault(&mut simulation, flood, &[NodeId(4)], 3.0 * period_s);
    (0..10).for_each(|_| {
        simulation.submit_input(NodeId(4), &[2.0]).unwrap();
        simulation.run_for(2.0);
    });
    simulation.run_until(period_s - 1.0);
    let relayed_count = Arc::new(Mutex::new(0));
    let count = relayed_count.clone();
    observe_messages(&mut simulation, [3, 5].map(NodeId), move |message| {
        let is_flood = matches!(message, Message::Routed(Envelope { item: Item::FetchChunk(..), .. }));
        *count.lock().unwrap() += u32::from(is_flood);
    });
    simulation.run_until(3.5 * period_s);
    assert_eq!(*relayed_count.lock().unwrap(), 0);
    simulation.run_until(4.0 * period_s);
    simulation.submit_input(NodeId(4), &[3.0]).unwrap();
    assert_total(&mut simulation, 0..8, 10.0);
}

/// Returns what the honest devices send in 60 s while device 4 adds 20 fetches with `trail` to each of its messages.
fn measure_fetch_flood(trail: &[u8]) -> u64 {
    /// The route of an envelope whose only target is its receiver.
    const NEIGHBOR_ROUTE: u8 = 0x10;
    let mut simulation = start_settled_mesh(&create_ring(8));
    let count_bytes = |mesh: &Simulation| {
        (0..8).filter(|node| *node != 4).map(|node| mesh.get_sent_bytes(NodeId(node), 0)).sum::<u64>()
    };
    let fetch = Message::Routed(Envelope {
        route: vec![NEIGHBOR_ROUTE],
        trail: trail.into(),
        failed_links: Vec::new(),
        is_repetition: true,
        class: Default::default(),
        queueing_delay_s: 0,
        item: Item::FetchOutcome { held: [None; 2], needs_entry: true },
    });
    let earlier_bytes = count_bytes(&simulation);
    append_messages(&mut simulation, NodeId(4), vec![fetch; 20]);
    simulation.submit_input(NodeId(4), &[2.0]).unwrap();
    simulation.run_for(30.0);
    simulation.submit_input(NodeId(0), &[5.0]).unwrap();
    simulation.run_for(30.0);
    count_bytes(&simulation) - earlier_bytes
}

fn assert_cost_of_forged_trail(max_ratio: f64) {
    let [plain_bytes, forged_bytes] = [&[][..], &[0]].map(measure_fetch_flood);
    assert!(
        (forged_bytes as f64) < max_ratio * plain_bytes as f64,
        "a forged trail causes {forged_bytes} bytes, and none {plain_bytes}"
    );
}

#[test]
fn a_forged_trail_does_not_multiply_the_traffic_of_a_flood() {
    assert_cost_of_forged_trail(2.0);
}

#[test]
#[should_panic(expected = "a forged trail causes")]
fn known_issue_a_forged_trail_evades_the_rate_limit() {
    assert_cost_of_forged_trail(1.1);
}

/// The restart leaves no device with a newer report, so all accept the old ones, which declare device 6 unreachable.
#[test]
fn replayed_link_reports_cut_off_no_device() {
    let mut simulation = start_settled_mesh(&create_ring(12));
    let (nodes, reports) = (Vec::from_iter((0..12).map(NodeId)), Arc::new(Mutex::new(Vec::new())));
    let recorded = reports.clone();
    crate::schedules::observe_messages(&mut simulation, nodes.clone(), move |message| {
        if let Message::LinkReport(report, _) = message
            && report.content.failed != 0
        {
            let (mut recorded, report) =
                (recorded.lock().unwrap(), Message::LinkReport(report.clone(), Vec::new()));
            if !recorded.contains(&report) {
                recorded.push(report);
            }
        }
    });
    inject_fault(&mut simulation, FaultKind::Crash, &[NodeId(6)], 40.0);
    simulation.submit_input(NodeId(0), &[2.0]).unwrap();
    simulation.run_for(60.0);
    inject_fault(&mut simulation, FaultKind::Crash, &nodes, 1.0);
    simulation.run_for(1.01);
    let reports = reports.lock().unwrap().clone();
    assert!(!reports.is_empty());
    append_messages(&mut simulation, NodeId(0), reports);
    assert_total(&mut simulation, 1..12, 13.0);
    simulation.submit_input(NodeId(6), &[3.0]).unwrap();
    assert_total(&mut simulation, 1..12, 15.0);
}

/// Device 4 abstains after the loss of its disk, so the council needs device 3. That one's only neighbor has nothing pending.
#[test]
fn a_former_flooder_is_readmitted_if_the_council_needs_its_vote() {
    let mut simulation = start_settled_mesh(&create_scenario(5, [(0, 1), (0, 2), (0, 4), (1, 4), (2, 3)]));
    let flood = FaultKind::CorruptFirmware(FirmwareMode::InterestFlood { message_count: 20 });
    inject_fault(&mut simulation, flood, &[NodeId(3)], 10.0);
    simulation.submit_input(NodeId(3), &[2.0]).unwrap();
    simulation.run_for(9.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[NodeId(4)], 1.0);
    simulation.run_for(1.1);
    assert_total(&mut simulation, 0..5, 6.0);
}

/// Device 4 abstains after the loss of its disk, so the council needs device 3.
fn assert_readmission_for_council(seed: u64) {
    let scenario = create_scenario(5, [(0, 1), (0, 2), (0, 4), (1, 4), (2, 3)]);
    let mut simulation = Simulation::new(&scenario, seed).unwrap();
    simulation.run_until(30.0);
    assert!(simulation.is_mesh_settled());
    let without_route = Message::Routed(Envelope {
        route: Vec::new(),
        trail: Vec::new(),
        failed_links: Vec::new(),
        is_repetition: false,
        class: Default::default(),
        queueing_delay_s: 0,
        item: Item::FetchOutcome { held: [None; 2], needs_entry: true },
    });
    append_messages(&mut simulation, NodeId(3), vec![without_route]);
    simulation.submit_input(NodeId(3), &[2.0]).unwrap();
    simulation.run_for(9.0);
    inject_fault(&mut simulation, FaultKind::WipeDisk, &[NodeId(4)], 1.0);
    append_messages(&mut simulation, NodeId(3), Vec::new());
    simulation.run_for(1.1);
    assert!(simulation.get_status(NodeId(2)).unwrap().neighbors[1].has_sent_corrupt_data);
    assert_total(&mut simulation, [0, 1, 4].into_iter(), 6.0);
}

#[test]
fn a_repaired_sender_of_invalid_messages_is_readmitted_if_the_council_needs_it() {
    assert_readmission_for_council(1);
}

/// The second proposer has begun its turn when the council can vote again, and both have a view open.
#[test]
fn two_proposers_do_not_interrupt_each_other_after_a_stall() {
    (2..=16).for_each(assert_readmission_for_council);
}
