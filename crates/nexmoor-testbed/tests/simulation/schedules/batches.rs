//! Which records share a round: the batches of several leaders, the notices that announce them, and forged input ids.

use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::wire::{Envelope, Item, Message, Notice, RequestBody, RoundTrigger, Signed};
use nexmoor_core::{NodeId, ZoneId};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::injector::Injector;
use super::{
    SETTLE_S, acknowledge_input, create_scenario, edit_messages, get_next_round, get_total, inject_fault,
    start_settled_mesh,
};

const NOTICE_INTERVAL_S: f64 = 0.5;

/// Submits `value` at `device`, whose records are withheld from now on. Returns the record as an item that makes its
/// recipient lead.
fn capture_record(simulation: &mut Simulation, device: NodeId, value: f64) -> Item {
    let (sender, records) = std::sync::mpsc::channel();
    edit_messages(simulation, [device], move |message| {
        let Message::Routed(Envelope { item: Item::Record { record, .. }, .. }) = message else {
            return true;
        };
        _ = sender.send(record.clone());
        false
    });
    simulation.submit_input(device, &[value]).unwrap();
    simulation.run_for(0.1);
    Item::Record { record: records.try_recv().unwrap(), needs_reply: true, is_for_recipient: true }
}

#[test]
fn the_records_of_two_leaders_of_one_region_count_in_one_round() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let injector = Injector::install_filter(&mut simulation, members[4]);
    let items = [(0, 5, 3.0), (1, 6, 5.0)].map(|(leader, device, value)| {
        (members[leader], capture_record(&mut simulation, members[device], value))
    });
    injector.send_items(&mut simulation, items);
    let has_new_total = |mesh: &Simulation| get_total(mesh, members[0]).is_some_and(|total| total != 7.0);
    assert!(simulation.wait_until(SETTLE_S, has_new_total));
    assert_eq!(get_total(&simulation, members[0]), Some(13.0));
}

#[test]
fn two_regions_whose_devices_return_seconds_apart_share_one_round() {
    let mut scenario = crate::support::create_ring(96).add_readings(0, |_| vec![1.0]);
    let policy = &mut scenario.deployment.workflow.policy;
    (policy.region_size, policy.period) = (48, Duration::from_secs(300));
    for gap_s in [2.0, 3.0, 4.0] {
        let mut simulation = Simulation::new(&scenario, 1).unwrap();
        simulation.run_until(60.0);
        let mesh = simulation.get_mesh().clone();
        let configuration = mesh.get_first_configuration();
        let observer = configuration.list_proposers()[0];
        let round = get_next_round(&simulation, observer);
        for (index, duration_s) in [(0, 1.0), (mesh.get_regions().len() - 1, 1.0 + gap_s)] {
            let mut devices = mesh.get_zone_nodes(mesh.get_regions()[index]).to_vec();
            devices.retain(|node| !configuration.regions[index].0[0].contains(*node) && *node != observer);
            inject_fault(
                &mut simulation,
                FaultKind::Crash,
                &[devices[0], *devices.last().unwrap()],
                duration_s,
            );
        }
        simulation.run_for(1.1 + gap_s);
        assert!(simulation.wait_until(SETTLE_S, Simulation::is_mesh_settled));
        assert_eq!(get_next_round(&simulation, observer), round.get_next(), "{gap_s} s apart");
    }
}

fn send_notice(simulation: &mut Simulation, injector: &Injector, proposer: NodeId, notice: Notice) {
    injector.send_request(simulation, &[proposer], RequestBody::Notice(notice));
    simulation.run_for(NOTICE_INTERVAL_S);
}

#[test]
fn a_notice_alone_starts_no_round() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let injector = Injector::install_filter(&mut simulation, members[4]);
    let round = get_next_round(&simulation, members[0]);
    for region in [simulation.get_mesh().get_regions()[0], ZoneId(u32::MAX)] {
        for trigger in [RoundTrigger::Background, RoundTrigger::Urgent, RoundTrigger::FullPoll] {
            send_notice(
                &mut simulation,
                &injector,
                members[0],
                Notice { region, time_ms: u64::MAX, trigger },
            );
        }
    }
    simulation.run_until(55.0);
    assert_eq!(get_next_round(&simulation, members[0]), round);
}

#[test]
fn endless_notices_delay_a_round_by_at_most_three_quarters_of_a_round_timeout() {
    let measure_time_s = |trigger| {
        let (mut simulation, members) = start_settled_mesh(&create_scenario());
        let injector = Injector::install_filter(&mut simulation, members[4]);
        let (region, start_s) = (simulation.get_mesh().get_regions()[0], simulation.get_time_s());
        simulation.submit_input(members[6], &[5.0]).unwrap();
        while get_total(&simulation, members[0]) != Some(11.0) {
            assert!(simulation.get_time_s() < start_s + SETTLE_S);
            send_notice(
                &mut simulation,
                &injector,
                members[0],
                Notice { region, time_ms: u64::MAX, trigger },
            );
        }
        (simulation.get_time_s() - start_s, simulation.get_mesh().get_round_timeout().as_secs_f64())
    };
    let [(usual_s, timeout_s), (delayed_s, _)] =
        [RoundTrigger::None, RoundTrigger::Urgent].map(measure_time_s);
    assert!(
        usual_s < delayed_s && delayed_s < usual_s + 0.75 * timeout_s + NOTICE_INTERVAL_S,
        "{delayed_s} s instead of {usual_s} s"
    );
}

#[test]
fn a_leader_of_two_regions_gets_at_most_one_batch_request_for_each_notice() {
    let links = (0..12).flat_map(|second| (0..second).map(move |first| (first, second)));
    let mut scenario = crate::support::create_scenario(12, links).add_readings(0, |_| vec![1.0]);
    (scenario.deployment.layout.cell_size, scenario.deployment.workflow.policy.region_size) = (2, 0);
    let (mut simulation, _) = start_settled_mesh(&scenario);
    let mesh = simulation.get_mesh().clone();
    let (configuration, regions) = (mesh.get_first_configuration(), &mesh.get_regions()[..2]);
    let proposer = configuration.list_proposers()[0];
    let is_in_both =
        |node| regions.iter().all(|region| configuration.get_sites(&mesh, *region).contains(node));
    let leader = mesh.get_nodes().filter(|node| *node != proposer && is_in_both(*node)).last().unwrap();
    let injector = Injector::install_filter(&mut simulation, leader);
    let (sender, batch_requests) = std::sync::mpsc::channel();
    crate::schedules::observe_messages(&mut simulation, [proposer], move |message| {
        if let Message::Routed(Envelope { item: Item::Request(signed), .. }) = message
            && matches!(signed.content.body, RequestBody::Heartbeat { .. })
        {
            _ = sender.send(());
        }
    });
    simulation.submit_input(proposer, &[5.0]).unwrap();
    // The renewals of the two regions arrive alternately, so their times always differ.
    let mut notice_count = 0;
    while get_total(&simulation, proposer) != Some(16.0) {
        assert!(f64::from(notice_count) * NOTICE_INTERVAL_S < SETTLE_S);
        let region = regions[notice_count as usize % 2];
        let notice = Notice { region, time_ms: u64::MAX, trigger: RoundTrigger::Urgent };
        send_notice(&mut simulation, &injector, proposer, notice);
        notice_count += 1;
    }
    let request_count = batch_requests.try_iter().count() as u32;
    assert!(
        (2..=notice_count).contains(&request_count),
        "{request_count} requests for {notice_count} notices"
    );
}

#[test]
fn an_input_counts_after_faulty_firmware_has_signed_a_later_input_id_of_its_boot() {
    let (mut simulation, members) = start_settled_mesh(&create_scenario());
    let (device, mesh) = (members[6], simulation.get_mesh().clone());
    let key = simulation.get_plan().device_keys[device.to_index()].to_signing_key();
    // The record keeps its record version, so only the id of its input shows the fault.
    edit_messages(&mut simulation, [device], move |message| {
        if let Message::Routed(Envelope { item: Item::Record { record, .. }, .. }) = message {
            let mut content = record.content.clone();
            content.input.as_mut().unwrap().id.sequence += 100;
            *record = Arc::new(Signed::sign(&mesh, &key, content));
        }
        true
    });
    simulation.submit_input(device, &[3.0]).unwrap();
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, members[0]) == Some(9.0)));
    crate::schedules::observe_messages(&mut simulation, [device], |_| {});
    acknowledge_input(&mut simulation, device, 5.0);
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, members[0]) == Some(11.0)));
}

#[test]
fn a_batch_that_another_leader_never_offers_holds_back_no_input() {
    let mut scenario = create_scenario();
    scenario.deployment.workflow.policy.period = Duration::from_secs(300);
    let (mut simulation, members) = start_settled_mesh(&scenario);
    let injector = Injector::install_filter(&mut simulation, members[4]);
    edit_messages(&mut simulation, [members[1]], |message| {
        let Message::Routed(Envelope { item: Item::Request(signed), .. }) = message else { return true };
        !matches!(
            signed.content.body,
            RequestBody::Offer { .. } | RequestBody::Notice(_) | RequestBody::SignSummary { .. }
        )
    });
    // The second member has its batch certified while the first one still waits for further inputs.
    let item = capture_record(&mut simulation, members[6], 5.0);
    injector.send_items(&mut simulation, [(members[1], item.clone())]);
    simulation.run_for(1.0);
    injector.send_items(&mut simulation, [(members[0], item)]);
    crate::schedules::observe_messages(&mut simulation, [members[6]], |_| {});
    assert!(simulation.wait_until(SETTLE_S, |mesh| get_total(mesh, members[0]) == Some(11.0)));
}
