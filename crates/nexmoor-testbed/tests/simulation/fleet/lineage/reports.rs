//! Corrupt devices that replay an epoch's requests, or list a table that they withhold.

use std::sync::Mutex;

use nexmoor_core::crypto::Digest;
use nexmoor_core::wire::{
    Envelope, Item, LogMigrationReply, LogMigrationRequest, Request, RequestBody, Signed,
};
use nexmoor_core::{Mesh, ZoneId};

use super::super::epochs::resolve_conflicts;
use super::*;

/// Firmware that rewrites each message to a neighbor.
struct Firmware<F>(F);

impl<F: FnMut(NodeId, Message) -> Vec<Message> + Send> OutboundFilter for Firmware<F> {
    fn filter_message(&mut self, _: Instant, neighbor: NodeId, message: Message) -> Vec<Message> {
        self.0(neighbor, message)
    }
}

fn install_firmware(
    simulation: &mut Simulation,
    device: u32,
    rewrite: impl FnMut(NodeId, Message) -> Vec<Message> + Send + 'static,
) {
    let firmware = Box::new(Firmware(rewrite));
    simulation.update_agent(NodeId(device), |agent, _| agent.set_outbound_filter(firmware)).unwrap();
}

#[test]
fn a_wiped_member_does_not_vote_for_a_replayed_succession_of_an_epoch() {
    let scenario = create_small_scenario(4);
    let mut simulation = start_simulation(&scenario, 1);
    wipe_disks(&mut simulation, 1..4);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    simulation.run_for(0.1);
    restart_under_manifest(&mut simulation, 2, 0..3);
    let (base_round, recorded) =
        (nexmoor_core::Round(ROUNDS_PER_MANIFEST), Arc::<Mutex<Vec<Item>>>::default());
    let body = RequestBody::LogMigration(LogMigrationRequest::Report { ballots: Vec::new() });
    let request = Request { author: NodeId(0), statement: Digest::compute("report request", &body), body };
    let (mesh, keys) =
        (simulation.get_agent(NodeId(0)).unwrap().get_mesh(), &simulation.get_plan().device_keys[0]);
    recorded.lock().unwrap().push(Item::Request(Arc::new(Signed::sign(
        mesh,
        &keys.to_signing_key(),
        request,
    ))));
    for device in 0..3 {
        let recorded = recorded.clone();
        install_firmware(&mut simulation, device, move |_, message| {
            if let Message::Routed(Envelope { item: item @ Item::Request(signed), .. }) = &message {
                let is_replayed = matches!(&signed.content.body, RequestBody::Commit(lock) if lock.content.proposal.round == base_round);
                recorded.lock().unwrap().extend(is_replayed.then(|| item.clone()));
            }
            vec![message]
        });
    }
    resolve_conflicts(&mut simulation, 1..4, 30.0);
    wait_for_value(&mut simulation, 2, 1.5, 30.0);

    // Device 3 has voted in later rounds. Its next disk hears nothing but the start and the recorded requests.
    add_fault(&mut simulation, FaultKind::Crash, 3, 1.0);
    simulation.run_for(0.5);
    simulation.install_state(NodeId(3), None);
    for device in 0..3 {
        let items = recorded.lock().unwrap().clone();
        install_firmware(&mut simulation, device, move |neighbor, message| match message {
            Message::Echo(_) if neighbor == NodeId(3) => {
                let wrap_item = |item: &Item| {
                    let (route, trail, failed_links) = (vec![0x10], Vec::new(), Vec::new());
                    Message::Routed(Envelope {
                        route,
                        trail,
                        failed_links,
                        is_repetition: false,
                        class: Default::default(),
                        queueing_delay_s: 0,
                        item: item.clone(),
                    })
                };
                [message].into_iter().chain(items.iter().map(wrap_item)).collect()
            }
            Message::Start(_) => vec![message],
            _ if neighbor == NodeId(3) => Vec::new(),
            message => vec![message],
        });
    }
    simulation.run_for(0.501);
    let (sender, sent_items) = std::sync::mpsc::channel();
    install_firmware(&mut simulation, 3, move |_, message| {
        if let Message::Routed(Envelope { item, .. }) = &message {
            _ = sender.send(item.clone());
        }
        vec![message]
    });
    simulation.run_for(60.0);
    let items = Vec::from_iter(sent_items.try_iter());
    assert!(items.iter().any(|item| matches!(item, Item::LogMigration(_))), "the requests did not arrive");
    assert!(simulation.get_agent(NodeId(3)).unwrap().describe_disk().has_start);
    assert!(!items.iter().any(|item| matches!(item, Item::Vote(_))), "the wiped member has voted");
}

/// Makes `device`, which runs `mesh`, list a table in its reports that nobody holds.
fn withhold_table(simulation: &mut Simulation, device: u32) {
    let mesh: Arc<Mesh> = simulation.get_agent(NodeId(device)).unwrap().get_mesh().clone();
    let key = simulation.get_plan().device_keys[device as usize].to_signing_key();
    install_firmware(simulation, device, move |_, mut message| {
        // Its own agent is honest, so it must not lead.
        if let Message::Routed(Envelope { item: Item::Request(signed), .. }) = &message
            && signed.content.author == NodeId(device)
            && matches!(signed.content.body, RequestBody::Prepare { .. })
        {
            return Vec::new();
        }
        if let Message::Routed(Envelope {
            item: Item::LogMigration(LogMigrationReply::Report(signed, ..)),
            ..
        }) = &mut message
            && signed.content.node == NodeId(device)
        {
            let mut report = signed.content.clone();
            report.tables.push((Digest::compute("withheld table", &device), vec![ZoneId::ROOT]));
            *signed = Arc::new(Signed::sign(&mesh, &key, report));
        }
        vec![message]
    });
}

#[test]
fn an_upgrade_goes_on_without_a_replica_that_withholds_its_table() {
    for corrupt in 0..8 {
        let (mut simulation, _) = start_upgrade("7fad743");
        simulation.run_until(1.001);
        withhold_table(&mut simulation, corrupt);
        wait_for_value(&mut simulation, 1, 0.45, 300.0);
        check_settled_values(&simulation, 1, 0.45);
    }
}

#[test]
fn a_recovery_goes_on_without_a_table_that_one_report_lists() {
    let scenario = create_small_scenario(7);
    let mut simulation = start_simulation(&scenario, 2);
    wipe_disks(&mut simulation, 2..7);
    start_epoch(&mut simulation, &scenario.deployment, 0..0);
    restart_under_manifest(&mut simulation, 2, 0..7);
    withhold_table(&mut simulation, 1);
    // That table may hold a later input of any device, and no restarted one knows that its disk is the latest.
    resolve_conflicts(&mut simulation, 0..7, 270.0);
    assert_eq!(check_settled_values(&simulation, 2, 3.0), [0.0; 0]);
    wait_for_value(&mut simulation, 2, 3.0, 30.0);
}

#[test]
fn an_upgrade_before_the_first_decision_keeps_the_acknowledged_inputs() {
    let (mut simulation, _) = start_upgrade("7fad743/unstarted");
    add_fault(&mut simulation, FaultKind::Crash, 7, 1e6);
    simulation.run_until(1.1);
    wait_for_value(&mut simulation, 1, 0.45, 120.0);
    check_settled_values(&simulation, 1, 0.45);
}
