//! Versions never go back: not through restarts, lost disks, reset clocks or replays.

use std::collections::BTreeSet;

use std::collections::BTreeMap;

use nexmoor_core::NodeId;
use nexmoor_core::wire::{Envelope, Item, Message, PubsubBody};
use nexmoor_testbed::fault::{Fault, FaultKind};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::{PubsubRun, create_mesh};
use crate::support::{create_scenario, get_seeds};

/// Makes `relay` follow each pubsub message with one that it sent to that neighbor at any earlier time. Another
/// neighbor would find the route malformed and stop using the relay, and then no replay would be tested.
fn start_replaying(run: &mut PubsubRun, relay: u32) {
    let mut generator = ChaCha8Rng::seed_from_u64(run.seed);
    let mut messages_by_neighbor = BTreeMap::<NodeId, Vec<Message>>::new();
    run.set_filter(relay, move |neighbor, message| {
        let recorded = messages_by_neighbor.entry(neighbor).or_default();
        recorded.push(message.clone());
        vec![recorded[generator.random_range(0..recorded.len())].clone(), message]
    });
}

fn publish_values(run: &mut PubsubRun, publisher: u32, count: usize) {
    for _ in 0..count {
        run.publish_value(publisher, "tag");
        run.run_for(0.25);
    }
}

#[test]
fn a_publisher_with_any_disk_and_a_reset_clock_resumes_above_its_versions() {
    let mut run = PubsubRun::new(&create_mesh(12, 0.2), 1);
    [0, 1, 6].into_iter().for_each(|subscriber| run.add_subscription((subscriber, 0, "tag")));
    publish_values(&mut run, 0, 8);
    run.inject_fault(FaultKind::ClockReset, [0], Fault::NEVER_S);
    let old_state = run.simulation.get_stored_state(NodeId(0)).map(Vec::from);
    for disk in ["sound", "empty", "old", "damaged", "failing", "failing", "empty"] {
        let kind = match disk {
            "empty" => FaultKind::WipeDisk,
            "damaged" => FaultKind::DamagedDisk,
            _ => FaultKind::Crash,
        };
        // The subscribers lose their state too, so only the other neighbors know the incarnation.
        run.inject_fault(FaultKind::WipeDisk, [1, 6], 1.0);
        run.inject_fault(kind, [0], 1.0);
        run.run_for(0.5);
        match disk {
            "old" => run.simulation.set_stored_state(NodeId(0), old_state.clone()),
            "failing" => run.inject_fault(FaultKind::FailingWrites, [0], 10.0),
            _ => {}
        }
        let previous = run.latest_versions[&(0, "tag")];
        publish_values(&mut run, 0, 30);
        run.wait_for_newest_values(30.0);
        run.publish_value(0, "tag");
        assert!(run.latest_versions[&(0, "tag")].incarnation > previous.incarnation, "{disk}");
        for history in run.received.values() {
            assert!(history.last().unwrap().version.incarnation > previous.incarnation, "{disk}");
        }
    }
}

#[test]
fn an_incarnation_survives_the_disks_of_the_publisher_and_all_its_neighbors() {
    let mut run = PubsubRun::new(&create_mesh(16, 0.2), 1);
    run.add_subscription((6, 0, "tag"));
    publish_until_new_version(&mut run);
    run.wait_for_newest_values(10.0);
    run.inject_fault(FaultKind::ClockReset, [0], Fault::NEVER_S);
    run.inject_fault(FaultKind::WipeDisk, [14, 15, 0, 1, 2], 1.0);
    run.inject_fault(FaultKind::Crash, [6], 8.0);
    run.run_for(0.5);
    let previous = run.latest_versions[&(0, "tag")];
    publish_until_new_version(&mut run);
    run.wait_for_newest_values(30.0);
    assert!(run.received[&(6, 0, "tag")].last().unwrap().version.incarnation > previous.incarnation);
}

#[test]
fn an_empty_disk_an_earlier_clock_and_a_partition_yield_no_version_until_the_partition_ends() {
    let mut run = PubsubRun::new(&create_mesh(12, 0.2).add_readings(0, |index| vec![index.into()]), 1);
    [0, 1, 6].into_iter().for_each(|subscriber| run.add_subscription((subscriber, 0, "tag")));
    run.run_for(15.0);
    // After a restart, the incarnation is above any that an empty disk can draw.
    run.inject_fault(FaultKind::Crash, [0], 1.0);
    run.run_for(0.5);
    publish_until_new_version(&mut run);
    run.wait_for_newest_values(30.0);
    let previous = run.latest_versions[&(0, "tag")];

    let sides = [0..2, 2..12].map(|side| side.map(NodeId).collect()).into();
    run.inject_fault(FaultKind::Partition { sides, one_way: false }, [], 21.0);
    run.inject_fault(FaultKind::ClockReset, [0], Fault::NEVER_S);
    run.inject_fault(FaultKind::WipeDisk, [0, 1], 1.0);
    run.run_for(0.5);
    publish_values(&mut run, 0, 80);
    assert_eq!(run.latest_versions[&(0, "tag")], previous);
    assert!(run.received.values().all(|history| history.last().unwrap().version == previous));

    run.wait_for_newest_values(30.0);
    assert!(run.received.values().all(|history| history.last().unwrap().version > previous));
}

/// Publishes at device 0 until the first value that gets a version.
#[track_caller]
pub(super) fn publish_until_new_version(run: &mut PubsubRun) {
    let (previous, start_s) = (run.latest_versions.get(&(0, "tag")).copied(), run.simulation.get_time_s());
    while run.latest_versions.get(&(0, "tag")).copied() == previous {
        assert!(run.simulation.get_time_s() < start_s + 30.0, "no version within 30 s after {start_s} s");
        run.run_for(1e-4);
        run.publish_value(0, "tag");
    }
}

fn restart_after_each_first_version(run: &mut PubsubRun, kind: &FaultKind) {
    for _ in 0..20 {
        publish_until_new_version(run);
        run.inject_fault(kind.clone(), [0], 0.01);
    }
}

#[test]
fn an_incarnation_is_durable_before_its_first_version() {
    // A device without neighbors has only its disk. It crashes right after the first version of each boot.
    let mut run = PubsubRun::new(&create_scenario(1, []), 1);
    run.inject_fault(FaultKind::ClockReset, [0], Fault::NEVER_S);
    restart_after_each_first_version(&mut run, &FaultKind::Crash);
}

#[test]
fn replicas_hold_an_incarnation_before_its_first_version() {
    // The device loses its disk right after the first version of each boot.
    let mut run = PubsubRun::new(&create_mesh(6, 0.2), 1);
    run.inject_fault(FaultKind::ClockReset, [0], Fault::NEVER_S);
    restart_after_each_first_version(&mut run, &FaultKind::WipeDisk);
}

#[test]
fn a_relay_never_puts_a_replayed_value_in_a_link_slot() {
    let mut run = PubsubRun::new(&create_scenario(4, [(0, 1), (1, 2), (2, 3)]), 1);
    start_replaying(&mut run, 1);
    let mut newest_sequence = 0;
    run.set_filter(2, move |_, message| {
        if let Message::Routed(Envelope { item: Item::Pubsub(signed), .. }) = &message
            && let PubsubBody::Value { sequence, .. } = &signed.content.body
        {
            assert!(*sequence >= newest_sequence, "{sequence} follows {newest_sequence}");
            newest_sequence = *sequence;
        }
        vec![message]
    });
    run.add_subscription((3, 0, "tag"));
    publish_values(&mut run, 0, 120);
    run.wait_for_newest_values(30.0);
}

#[test]
fn a_wiped_subscriber_ignores_replays_while_the_publisher_is_down() {
    let mut run = PubsubRun::new(&create_mesh(12, 0.0), 1);
    // Every path of 6 passes a relay that answers any message with all that it has ever relayed.
    for relay in [4, 5, 7, 8] {
        let mut recorded = Vec::new();
        run.set_filter(relay, move |_, message| {
            recorded.extend((recorded.len() < 8).then(|| message.clone()));
            recorded.iter().cloned().chain([message]).collect()
        });
    }
    run.add_subscription((6, 0, "tag"));
    publish_values(&mut run, 0, 20);
    run.wait_for_newest_values(10.0);
    run.inject_fault(FaultKind::Pause, [0], 30.0);
    run.inject_fault(FaultKind::WipeDisk, [6], 1.0);
    let delivery_count = run.received[&(6, 0, "tag")].len();
    run.run_for(29.0);
    assert_eq!(run.received[&(6, 0, "tag")].len(), delivery_count);
    run.run_for(2.0);
    run.publish_value(0, "tag");
    run.wait_for_newest_values(30.0);
}

/// Runs 80 s of random faults. With `keeps_quorum`, no more disks are wiped than a committee can spare. Also
/// returns whether the council has had a quorum throughout, which a wiped member rejoins once it has caught up.
fn run_random_faults(seed: u64, keeps_quorum: bool) -> (PubsubRun, bool) {
    let mut generator = ChaCha8Rng::seed_from_u64(seed);
    let stall = FaultKind::Stall { duration_ms: 300.0, mean_interval_s: 5.0 };
    let duplicates = FaultKind::Duplicates { probability: 0.05, max_delay_ms: 2000.0 };
    let scenario =
        create_mesh(14, 0.2).add_fault(stall, 0..14, 0.0, 1e9).add_fault(duplicates, 0..14, 0.0, 1e9);
    let mut run = PubsubRun::new(&scenario, seed);
    for (subscriber, publisher) in [(0, 0), (1, 0), (6, 0), (8, 0), (0, 7), (3, 7)] {
        run.add_subscription((subscriber, publisher, "tag"));
    }
    [4, 11].into_iter().for_each(|relay| start_replaying(&mut run, relay));
    let spare_count = run.simulation.get_mesh().get_first_configuration().council.get_spare_count();
    let (mut wiped_nodes, mut abstaining_nodes, mut has_quorum) = (Vec::new(), BTreeSet::new(), true);
    for step in 0..400 {
        run.publish_value(0, "tag");
        run.publish_value(7, "tag");
        if step == 40 {
            run.inject_fault(FaultKind::ClockReset, [0, 6, 7], Fault::NEVER_S);
        }
        if step >= 40 && generator.random_bool(0.06) {
            let snapshot_at_s = run.simulation.get_time_s();
            let kinds = [
                FaultKind::Crash,
                FaultKind::WipeDisk,
                FaultKind::Pause,
                FaultKind::StaleDisk { snapshot_at_s },
            ];
            let node = [0, 0, 1, 3, 6, 6, 7, 8][generator.random_range(0..8)];
            let mut kind = kinds[generator.random_range(0..4)].clone();
            if keeps_quorum && kind == FaultKind::WipeDisk && !wiped_nodes.contains(&node) {
                match wiped_nodes.len() < spare_count {
                    true => wiped_nodes.push(node),
                    false => kind = FaultKind::Crash,
                }
            }
            abstaining_nodes.extend((kind == FaultKind::WipeDisk).then_some(NodeId(node)));
            has_quorum &= abstaining_nodes.len() <= spare_count;
            run.inject_fault(kind, [node], generator.random_range(0.0..3.0));
        }
        run.run_for(0.2);
        abstaining_nodes
            .retain(|node| run.simulation.get_status(*node).is_none_or(|status| status.is_catching_up));
    }
    run.run_for(3.0);
    run.publish_value(0, "tag").unwrap();
    run.publish_value(7, "tag").unwrap();
    (run, has_quorum)
}

/// Without a quorum, a restarted publisher gets no version, and only the order of the deliveries is checked.
#[test]
fn any_number_of_wiped_disks_never_takes_a_subscriber_back() {
    for seed in get_seeds(0..6).chain([212]) {
        let (mut run, has_quorum) = run_random_faults(seed, false);
        if has_quorum {
            run.wait_for_newest_values(30.0);
        } else {
            run.run_for(30.0);
        }
        assert!(run.received.values().all(|history| history.len() > 10), "seed {seed}");
    }
}

#[test]
fn random_faults_and_replaying_relays_never_take_a_subscriber_back() {
    for seed in get_seeds(0..6).chain([212]) {
        let (mut run, _) = run_random_faults(seed, true);
        let recovery_s = run.wait_for_newest_values(30.0);
        assert!(run.received.values().all(|history| history.len() > 10), "seed {seed}");
        println!(
            "{} deliveries, recovery {recovery_s:.1} s",
            run.received.values().map(Vec::len).sum::<usize>()
        );
    }
}
