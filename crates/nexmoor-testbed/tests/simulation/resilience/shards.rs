//! Regions of several shards, whose collecting sites fail, are late or lie.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::{
    Batch, Item, PackedShardBatch, PartKey, Reading, Record, Request, RequestBody, RoundTrigger, ShardBatch,
    ShardHeader, Statement, Summary, pack_records,
};
use nexmoor_core::{NodeId, ZoneId};
use nexmoor_testbed::fault::{FaultKind, FirmwareMode};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::{PERIOD_S, WINDOW_S, assert_total, create_regions, has_binding_answers, start_settled_mesh};
use crate::schedules::injector::{Injector, certify_statement};
use crate::schedules::{
    SETTLE_S, clear_edits, drop_items, edit_items, get_total, inject_fault, observe_items, run_fresh_round,
};

const NODE_COUNT: u32 = 96;

/// Returns two regions of four shards, in which every device reads 2 in the second cycle.
pub(super) fn create_shards() -> Scenario {
    let mut scenario = create_regions().add_readings(1, |_| vec![2.0]);
    scenario.deployment.workflow.policy.shard_size = 14;
    scenario
}

/// Returns the shard whose collecting members hold the fewest other seats, and those members.
pub(super) fn select_shard(simulation: &Simulation) -> (ZoneId, Vec<NodeId>) {
    let configuration = simulation.get_mesh().get_first_configuration();
    let count_seats =
        |node: &NodeId| configuration.list_committees().filter(|other| other.contains(*node)).count();
    let sites = configuration.collecting_sites.iter().map(|(shard, site)| (*shard, site.members.clone()));
    sites.min_by_key(|(_, members)| members.iter().map(count_seats).sum::<usize>()).unwrap()
}

/// Runs until `nodes` have the binding answers of the second cycle, and returns their total.
pub(super) fn run_binding_round(simulation: &mut Simulation, nodes: &[NodeId]) -> Option<f64> {
    simulation.run_until(PERIOD_S + WINDOW_S);
    assert!(
        simulation.wait_until(SETTLE_S, |mesh| nodes.iter().all(|node| has_binding_answers(mesh, *node)))
    );
    get_total(simulation, nodes[0])
}

#[test]
fn a_scheduled_round_takes_one_packed_batch_of_each_shard() {
    let mut simulation = start_settled_mesh(&create_shards());
    let counts = Arc::new([0, 0].map(AtomicUsize::new));
    let observed = counts.clone();
    observe_items(&mut simulation, move |item| match item {
        Item::Records(Some(_), _) => _ = observed[0].fetch_add(1, Ordering::Relaxed),
        Item::ShardBatch { batch, .. } => _ = observed[1].fetch_max(batch.records.len(), Ordering::Relaxed),
        _ => {}
    });
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    assert_eq!(run_binding_round(&mut simulation, &nodes), Some(192.0));
    let [signed_chunk_count, batch_bytes] = [0, 1].map(|index| counts[index].load(Ordering::Relaxed));
    assert!(
        signed_chunk_count == 0 && (1..100).contains(&batch_bytes),
        "{signed_chunk_count}, {batch_bytes}"
    );
    assert_eq!(run_fresh_round(&mut simulation, NodeId(0)), 192.0);
}

#[test]
fn a_full_poll_without_replicas_hears_every_shard() {
    let mut scenario = create_shards();
    scenario.deployment.workflow.policy.input_replicas = 0;
    let mut simulation = start_settled_mesh(&scenario);
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    assert_eq!(run_binding_round(&mut simulation, &nodes), Some(192.0));
    simulation.submit_input(NodeId(7), &[5.0]).unwrap();
    assert_total(&mut simulation, 0..NODE_COUNT, 195.0);
}

#[test]
fn the_readings_of_a_shard_count_after_the_death_of_its_collecting_members() {
    for victim_count in [1, 5] {
        let mut simulation = start_settled_mesh(&create_shards());
        let victims = &select_shard(&simulation).1[..victim_count];
        simulation.run_until(PERIOD_S - 1.0);
        inject_fault(&mut simulation, FaultKind::Crash, victims, 3.0 * PERIOD_S);
        let others = Vec::from_iter(simulation.get_mesh().get_nodes().filter(|node| !victims.contains(node)));
        run_binding_round(&mut simulation, &others);
        assert_total(&mut simulation, others.iter().map(|node| node.0), 192.0 - victim_count as f64);
    }
}

/// Without polls, only the device before that relay can send a dropped record again.
#[test]
fn the_records_that_a_relay_drops_before_it_fails_its_test_take_a_detour() {
    let mut scenario = create_regions();
    scenario.deployment.workflow.policy.shard_size = 14;
    let mut simulation = start_settled_mesh(&scenario);
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    let configuration = simulation.get_mesh().get_first_configuration().clone();
    let is_leader =
        |node: &NodeId| configuration.list_committees().any(|committee| committee.members[0] == *node);
    let relays = Vec::from_iter(nodes.iter().copied().step_by(12).filter(|node| !is_leader(node)));
    drop_items(
        &mut simulation,
        |item| matches!(item, Item::Request(signed) if matches!(signed.content.body, RequestBody::Poll { .. })),
    );
    simulation.run_until(PERIOD_S - 1.0);
    inject_fault(&mut simulation, FaultKind::CorruptFirmware(FirmwareMode::DropRouted), &relays, PERIOD_S);
    simulation.run_until(PERIOD_S + 0.01);
    let others = Vec::from_iter(nodes.iter().copied().filter(|node| !relays.contains(node)));
    others.iter().for_each(|node| simulation.submit_input(*node, &[2.0]).unwrap());
    run_binding_round(&mut simulation, &others);
    let answers = simulation.get_agent(others[0]).unwrap().get_binding_answers();
    assert!(answers[0].absent.iter().all(|node| relays.contains(node)), "{:?} are absent", answers[0].absent);
}

#[test]
fn a_shard_without_a_batch_is_carried_and_its_devices_turn_to_the_storing_site() {
    let mut simulation = start_settled_mesh(&create_shards());
    let (shard, _) = select_shard(&simulation);
    drop_items(
        &mut simulation,
        move |item| matches!(item, Item::ShardBatch { batch, .. } if batch.header.shard == shard),
    );
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    run_binding_round(&mut simulation, &nodes);
    assert_total(&mut simulation, 0..NODE_COUNT, 192.0);
}

#[test]
fn a_repeated_poll_brings_the_lost_batches_of_a_shard_into_the_binding_round() {
    let mut simulation = start_settled_mesh(&create_shards());
    let (shard, _) = select_shard(&simulation);
    simulation.run_until(PERIOD_S - 1.0);
    drop_items(
        &mut simulation,
        move |item| matches!(item, Item::ShardBatch { batch, is_offer: true, needs_reply: false } if batch.header.shard == shard),
    );
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    assert_eq!(run_binding_round(&mut simulation, &nodes), Some(192.0));
}

#[test]
fn a_storing_site_that_restarts_before_the_window_unpacks_the_batches() {
    let mut simulation = start_settled_mesh(&create_shards());
    let members = simulation.get_mesh().get_first_configuration().regions[0].0[0].members.clone();
    simulation.run_until(PERIOD_S - 2.0);
    inject_fault(&mut simulation, FaultKind::Crash, &members, 0.5);
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    run_binding_round(&mut simulation, &nodes);
    assert_total(&mut simulation, 0..NODE_COUNT, 192.0);
}

/// Returns a later record of `victim` with a reading of 50. No record of `victim` reaches a site meanwhile.
fn forge_record(simulation: &mut Simulation, victim: NodeId) -> Record {
    let observed = Arc::new(Mutex::new(None));
    let latest = observed.clone();
    drop_items(simulation, move |item| match item {
        Item::Record { record, .. } if record.content.node == victim => {
            latest.lock().unwrap().replace(record.content.clone());
            true
        }
        _ => false,
    });
    simulation.submit_input(victim, &[1.0]).unwrap();
    simulation.run_for(1.0);
    let mut record = observed.lock().unwrap().clone().unwrap();
    let input = record.input.as_mut().unwrap();
    input.reading = Reading::new(Some(vec![50.0]), input.reading.submitted_s);
    record
}

/// Replaces the batches of `shard` by `batch`, which has one record, is certified by `signers`, and is packed for the
/// devices of `packed_zone`. Returns the total at a device outside `shard` and the record's shard.
fn measure_forged_total(
    simulation: &mut Simulation,
    shard: ZoneId,
    batch: ShardBatch,
    signers: &[NodeId],
    packed_zone: ZoneId,
) -> Option<f64> {
    let (mesh, victim, leader) = (simulation.get_mesh().clone(), batch.records[0].node, batch.header.leader);
    let forged = Arc::new(PackedShardBatch {
        header: batch.header.clone(),
        reference: None,
        records: pack_records(&batch.records, mesh.get_zone_nodes(packed_zone), 1, &[]),
        signatures: certify_statement(simulation, batch, signers).signatures.clone(),
    });
    let is_sent = Arc::new(AtomicBool::new(false));
    let flag = is_sent.clone();
    edit_items(simulation, move |item| {
        if let Item::ShardBatch { batch, .. } = item
            && batch.header.shard == shard
        {
            *batch = forged.clone();
            flag.store(true, Ordering::Relaxed);
        }
        !matches!(item, Item::Record { record, .. } if record.content.node == victim)
    });
    simulation.submit_input(leader, &[1.0]).unwrap();
    simulation.run_for(SETTLE_S);
    assert!(is_sent.load(Ordering::Relaxed), "{shard:?} has sent no batch");
    let shards = [shard, mesh.get_node_shard(victim)];
    get_total(
        simulation,
        mesh.get_nodes().find(|node| !shards.contains(&mesh.get_node_shard(*node))).unwrap(),
    )
}

/// The last case shows that only the signers of the forged batch are at fault.
#[test]
fn only_three_members_of_its_own_collecting_site_can_forge_a_record_of_a_shard() {
    for (signer_count, is_own_site, expected) in [(2, true, 96.0), (5, false, 96.0), (5, true, 145.0)] {
        let mut simulation = start_settled_mesh(&create_shards());
        let (mesh, (shard, members)) = (simulation.get_mesh().clone(), select_shard(&simulation));
        let (nodes, sites) = (mesh.get_zone_nodes(shard), &mesh.get_first_configuration().collecting_sites);
        let victim = *nodes.iter().find(|node| !members.contains(node)).unwrap();
        let header = ShardHeader { shard, leader: members[0], waived: None, delayed: Default::default() };
        let batch = ShardBatch { header, records: vec![forge_record(&mut simulation, victim)] };
        let signers = &sites.iter().find(|(other, _)| (**other == shard) == is_own_site).unwrap().1.members;
        let total = measure_forged_total(&mut simulation, shard, batch, &signers[..signer_count], shard);
        assert_eq!(total, Some(expected), "{signer_count} signers");
    }
}

/// The batch names the corrupt site's shard, the victim's shard, or their region.
#[test]
fn a_corrupt_collecting_site_cannot_forge_a_record_of_another_shard_of_its_region() {
    for zone_index in 0..3 {
        let mut simulation = start_settled_mesh(&create_shards());
        let (mesh, (shard, members)) = (simulation.get_mesh().clone(), select_shard(&simulation));
        let region = *mesh
            .get_regions()
            .iter()
            .find(|region| mesh.get_region_shards(**region).contains(&shard))
            .unwrap();
        let is_foreign = |node: &&NodeId| mesh.get_node_shard(**node) != shard && !members.contains(node);
        let victim = *mesh.get_zone_nodes(region).iter().find(is_foreign).unwrap();
        let victim_shard = mesh.get_node_shard(victim);
        let (named_zone, packed_zone) =
            [(shard, victim_shard), (victim_shard, victim_shard), (region, region)][zone_index];
        let header =
            ShardHeader { shard: named_zone, leader: members[0], waived: None, delayed: Default::default() };
        let batch = ShardBatch { header, records: vec![forge_record(&mut simulation, victim)] };
        let total = measure_forged_total(&mut simulation, shard, batch, &members, packed_zone);
        assert_eq!(total, Some(96.0), "the batch names {named_zone:?}");
    }
}

/// Returns a batch without records that `signers` have certified.
fn pack_empty_batch(
    simulation: &Simulation,
    header: ShardHeader,
    signers: &[NodeId],
) -> Arc<PackedShardBatch> {
    let batch = ShardBatch { header: header.clone(), records: Vec::new() };
    Arc::new(PackedShardBatch {
        records: pack_records(&[], simulation.get_mesh().get_zone_nodes(header.shard), 1, &[]),
        header,
        reference: None,
        signatures: certify_statement(simulation, batch, signers).signatures.clone(),
    })
}

/// The signers do not check a batch's header, so one corrupt leader can have such a batch certified.
#[test]
fn no_storing_member_passes_on_a_batch_that_waives_devices_outside_its_shard() {
    let mut simulation = start_settled_mesh(&create_shards());
    let (shard, members) = select_shard(&simulation);
    let waived = Some((0..2000).map(|index| NodeId(2 * index)).collect());
    let header = ShardHeader { shard, leader: members[0], waived, delayed: Default::default() };
    let padded = pack_empty_batch(&simulation, header, &members);
    let copy_count = Arc::new(AtomicUsize::new(0));
    let observed_count = copy_count.clone();
    edit_items(&mut simulation, move |item| {
        match item {
            Item::ShardBatch { batch, .. } if batch.header == padded.header => {
                _ = observed_count.fetch_add(1, Ordering::Relaxed)
            }
            Item::ShardBatch { batch, is_offer: true, .. } if batch.header.shard == shard => {
                *batch = padded.clone()
            }
            _ => {}
        }
        true
    });
    let nodes = Vec::from_iter(simulation.get_mesh().get_nodes());
    run_binding_round(&mut simulation, &nodes);
    assert_total(&mut simulation, 0..NODE_COUNT, 192.0);
    assert_eq!(copy_count.load(Ordering::Relaxed), 0);
}

/// A signer fails the link to a neighbor that sends it a wrong delta, so a member must not pass on one that it has not applied.
#[test]
fn a_summarizing_member_passes_on_no_wrong_delta_of_a_table_that_it_holds() {
    const WRONG_DELTA: [u8; 300] = [255; 300];
    let mut simulation = start_settled_mesh(&create_shards());
    let mesh = simulation.get_mesh().clone();
    let (region, sites) = (mesh.get_regions()[0], &mesh.get_first_configuration().regions[0]);
    let (leader, summarizer) = (sites.0[0].members[0], sites.0[1].members[0]);
    let relay = mesh.get_neighbors(summarizer)[0].node;
    let injector = Injector::new(relay);
    let (latest, is_passed_on) = (Arc::new(Mutex::new(None)), Arc::new(AtomicBool::new(false)));
    let observed = (latest.clone(), is_passed_on.clone());
    observe_items(&mut simulation, move |item| match item {
        Item::Batch(_, delta) if *delta == WRONG_DELTA => observed.1.store(true, Ordering::Relaxed),
        Item::Summary(summary, _) if summary.content.region == region => {
            let Summary { round, table, batch, .. } = summary.content;
            *observed.0.lock().unwrap() = batch.map(|header| Batch { round, region, table, header });
        }
        _ => {}
    });
    simulation.submit_parameter(relay, "limit", 2.0).unwrap();
    run_fresh_round(&mut simulation, relay);
    simulation.run_for(SETTLE_S);
    injector.restore_filter(&mut simulation);

    let mut batch = latest.lock().unwrap().unwrap();
    batch.round = simulation.get_status(relay).unwrap().round.get_next();
    (batch.header.is_full_poll, batch.header.trigger) = (false, RoundTrigger::Urgent);
    batch.header.closed_ms = simulation.get_unix_time().as_millis() as u64;
    let body = RequestBody::Offer { round: batch.round, region };
    let request = Request { author: leader, statement: batch.get_digest(&mesh), body };
    let items = [
        Item::Batch(certify_statement(&simulation, batch, &sites.0[0].members), WRONG_DELTA.into()),
        Item::Request(Injector::new(leader).sign_value(&simulation, request)),
    ];
    injector.send_items(&mut simulation, items.map(|item| (summarizer, item)));
    simulation.run_for(SETTLE_S);
    assert_eq!(*latest.lock().unwrap(), Some(batch), "the batch was not summarized");
    assert!(!is_passed_on.load(Ordering::Relaxed));
}

/// Returns the binding total of the second cycle. One device reads again just before the window's end, and its shard's batches
/// are then lost for 2 s. With `is_replayed`, a storing member sends its leader the last batch of an earlier poll that heard
/// no device. It names neither its round nor its cycle.
fn measure_total_after_replay(is_replayed: bool) -> Option<f64> {
    let (mut scenario, window_s) = (create_shards(), 20.0);
    scenario.readings.retain(|reading| reading.cycle == 0);
    scenario.deployment.workflow.policy.input_window = Duration::from_secs_f64(window_s);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    let (mesh, (shard, members)) = (simulation.get_mesh().clone(), select_shard(&simulation));
    let header = ShardHeader {
        shard,
        leader: members[0],
        waived: Some(mesh.get_zone_nodes(shard).iter().copied().collect()),
        delayed: Default::default(),
    };
    let batch = pack_empty_batch(&simulation, header, &members);
    let last_batch = Item::ShardBatch { batch, is_offer: true, needs_reply: false };
    let sites = mesh.get_first_configuration().get_sites(&mesh, mesh.get_node_region(members[0]));
    let leader = sites.0[0].members[0];
    let mut neighbors = mesh.get_neighbors(leader).iter().map(|neighbor| neighbor.node);
    let injector =
        Injector::new(neighbors.find(|node| sites.contains(*node) && *node != members[0]).unwrap());
    simulation.run_until(PERIOD_S + 1.0);
    mesh.get_nodes().for_each(|node| simulation.submit_input(node, &[2.0]).unwrap());
    simulation.run_until(PERIOD_S + window_s - 0.5);
    simulation.submit_input(members[0], &[3.0]).unwrap();
    drop_items(
        &mut simulation,
        move |item| matches!(item, Item::ShardBatch { batch, .. } if batch.header.shard == shard),
    );
    injector.restore_filter(&mut simulation);
    simulation.run_until(PERIOD_S + window_s);
    injector.send_items(&mut simulation, is_replayed.then_some((leader, last_batch)));
    simulation.run_for(1.5);
    clear_edits(&mut simulation);
    assert!(simulation.wait_until(SETTLE_S, |mesh| has_binding_answers(mesh, leader)));
    let answer = &simulation.get_agent(leader).unwrap().get_binding_answers()[0];
    Some((answer.value.as_ref()?[0] * f64::from(answer.contributor_count)).round())
}

#[test]
#[should_panic(expected = "the binding round lacks readings")]
fn known_issue_a_replayed_last_batch_ends_the_poll_of_its_shard() {
    assert_eq!(measure_total_after_replay(false), Some(193.0), "the control without a replay failed");
    assert_eq!(measure_total_after_replay(true), Some(193.0), "the binding round lacks readings");
}

/// The whole collecting site signs records in which two devices of its shard accuse their neighbors.
#[test]
#[should_panic(expected = "a device of another shard is excluded")]
fn known_issue_a_colluding_site_has_a_device_of_an_adjacent_shard_excluded() {
    let mut simulation = start_settled_mesh(&create_shards());
    let (mesh, (shard, members)) = (simulation.get_mesh().clone(), select_shard(&simulation));
    let list_accusers = |node| {
        let neighbors = mesh.get_neighbors(node).iter().map(|neighbor| neighbor.node);
        Vec::from_iter(neighbors.filter(|node| mesh.is_in_zone(*node, shard)))
    };
    let is_exposed = |node: &&NodeId| !mesh.is_in_zone(**node, shard) && list_accusers(**node).len() >= 2;
    let victim = *mesh.get_zone_nodes(mesh.get_node_region(members[0])).iter().find(is_exposed).unwrap();
    for accuser in list_accusers(victim).into_iter().take(2) {
        let index = mesh.get_neighbors(accuser).iter().position(|neighbor| neighbor.node == victim).unwrap();
        let record = Record { accused: 1 << index, ..forge_record(&mut simulation, accuser) };
        let header = ShardHeader { shard, leader: members[0], waived: None, delayed: Default::default() };
        measure_forged_total(
            &mut simulation,
            shard,
            ShardBatch { header, records: vec![record] },
            &members,
            shard,
        );
    }
    let mut answers = super::list_settled_answers(simulation.get_history());
    assert!(
        answers.all(|answer| !answer.excluded.contains(&victim)),
        "a device of another shard is excluded"
    );
}

/// A recorder reads the archive in this way, through any agent.
#[test]
#[should_panic(expected = "an ordinary device has read the table")]
fn known_issue_any_device_can_fetch_the_inputs_of_another_region() {
    let mut simulation = start_settled_mesh(&create_shards());
    let mesh = simulation.get_mesh().clone();
    let holder = mesh.get_first_configuration().regions[0].list_members()[0];
    let key = PartKey { cycle: simulation.get_first_cycle(), region: Some(mesh.get_regions()[0]) };
    let reader = super::find_ordinary_device(&mesh, 1);
    for _ in 0..60 {
        let status = simulation.update_agent(reader, |agent, now| agent.poll_archive_part(now, holder, key));
        assert!(!matches!(status, Some(PartStatus::Complete(_))), "an ordinary device has read the table");
        simulation.run_for(1.0);
    }
}
