//! Leases, repair and limits.

use std::sync::Arc;

use nexmoor_core::NodeId;
use nexmoor_core::pubsub::{
    MAX_LEASE_COUNT, MAX_SUBSCRIPTION_COUNT, MAX_TAG_COUNT, MAX_VALUE_BYTES, PubsubError, SubscriptionState,
};
use nexmoor_core::wire::{Envelope, Item, Message, PubsubBody};
use nexmoor_testbed::fault::{Fault, FaultKind};

use super::{PubsubRun, create_mesh, create_value};
use crate::support::get_seeds;

fn count_subscribers(run: &PubsubRun, publisher: u32) -> usize {
    run.simulation
        .get_agent(NodeId(publisher))
        .unwrap()
        .list_tags()
        .iter()
        .map(|tag| tag.subscriber_count)
        .sum()
}

#[test]
fn reaches_the_own_device_a_neighbor_and_a_distant_device() {
    for seed in get_seeds(0..3) {
        let mut run = PubsubRun::new(&create_mesh(24, 0.2), seed);
        run.publish_value(0, "early");
        run.run_for(5.0);
        for subscriber in [0, 1, 12] {
            run.add_subscription((subscriber, 0, "early"));
            run.add_subscription((subscriber, 0, "late"));
        }
        let first_s = run.wait_for_newest_values(10.0);
        run.run_for(5.0);
        run.publish_value(0, "late");
        let next_s = run.wait_for_newest_values(5.0);
        let early = &run.received[&(12, 0, "early")][0];
        assert!(early.age_s < early.time_s + 2.0, "seed {seed}: the age {} s is too loose", early.age_s);
        println!(
            "6 hops: first value {first_s:.2} s, next {next_s:.2} s, age excess {:.2} s",
            early.age_s - early.time_s
        );
    }
}

#[test]
fn sends_nothing_without_subscribers_and_only_renewals_without_updates() {
    let mut run = PubsubRun::new(&create_mesh(12, 0.0), 1);
    let publish_for = |run: &mut PubsubRun, duration_s: u32| {
        for _ in 0..duration_s {
            run.publish_value(0, "tag");
            run.run_for(1.0);
        }
    };
    publish_for(&mut run, 10);
    assert_eq!(run.take_message_count("Pubsub"), (0, 0));

    run.add_subscription((1, 0, "tag"));
    run.run_for(5.0);
    run.take_message_count("Pubsub");
    run.run_for(150.0);
    let (message_count, byte_count) = run.take_message_count("Pubsub");
    println!("idle lease: {message_count} messages and {byte_count} bytes in 150 s");
    assert!(message_count <= 20 && count_subscribers(&run, 0) == 1, "{message_count}");

    run.subscriptions.clear();
    publish_for(&mut run, 35);
    run.take_message_count("Pubsub");
    publish_for(&mut run, 10);
    assert_eq!((run.take_message_count("Pubsub"), count_subscribers(&run, 0)), ((0, 0), 0));
}

#[test]
fn the_lease_of_a_dead_subscriber_ends() {
    for is_updated in [false, true] {
        let mut run = PubsubRun::new(&create_mesh(12, 0.1), 1);
        run.add_subscription((6, 0, "tag"));
        run.publish_value(0, "tag");
        run.wait_for_newest_values(10.0);
        run.run_for(3.0);
        run.inject_fault(FaultKind::Crash, [6], Fault::NEVER_S);
        is_updated.then(|| run.publish_value(0, "tag"));
        run.run_for(if is_updated { 40.0 } else { 121.0 });
        assert_eq!(count_subscribers(&run, 0), 0);
    }
}

#[test]
fn no_backoff_delays_a_subscription_after_a_long_outage_of_its_publisher() {
    for outage_s in [180.0, 195.0, 210.0] {
        let mut run = PubsubRun::new(&create_mesh(40, 0.1), 0);
        (8..33).step_by(4).for_each(|subscriber| run.add_subscription((subscriber, 0, "tag")));
        run.publish_value(0, "tag");
        run.wait_for_newest_values(30.0);
        run.inject_fault(FaultKind::Crash, [0], outage_s);
        run.run_for(outage_s - 28.0);
        // A restarted relay no longer knows which devices hold the reports of the publisher's failed links.
        run.inject_fault(FaultKind::Crash, (1..7).chain(34..40), 2.0);
        run.run_for(28.5);
        run.publish_value(0, "tag").unwrap();
        run.wait_for_newest_values(30.0);
    }
}

/// Alters the value of a publication without signing it again.
fn forge_value(_: NodeId, mut message: Message) -> Vec<Message> {
    if let Message::Routed(Envelope { item: Item::Pubsub(signed), .. }) = &mut message
        && let PubsubBody::Value { sequence, value, .. } = &mut Arc::make_mut(signed).content.body
    {
        (*sequence, *value) = (*sequence + 1000, create_value(b"forged"));
    }
    vec![message]
}

#[test]
fn repairs_the_last_value_around_relays_that_die_drop_or_forge() {
    for (seed, fault) in get_seeds(0..2).flat_map(|seed| ["die", "drop", "forge"].map(|fault| (seed, fault)))
    {
        // The short way from 0 to 8 passes 4 or 5, so only the long way around the ring remains.
        let mut run = PubsubRun::new(&create_mesh(24, 0.2), seed);
        run.add_subscription((8, 0, "tag"));
        run.publish_value(0, "tag");
        run.wait_for_newest_values(10.0);
        run.run_for(3.0);
        for relay in [4, 5] {
            match fault {
                "die" => run.inject_fault(FaultKind::Crash, [relay], Fault::NEVER_S),
                "drop" => run.set_filter(relay, |_, _| Vec::new()),
                _ => run.set_filter(relay, forge_value),
            }
        }
        let delays_s = [0; 12].map(|_| {
            run.publish_value(0, "tag");
            let delay_s = run.wait_for_newest_values(20.0);
            run.run_for(12.0);
            delay_s
        });
        println!("{fault}: {delays_s:.1?}");
        run.add_subscription((7, 0, "tag"));
        run.wait_for_newest_values(30.0);
    }
}

#[test]
fn refuses_calls_past_the_limits_and_keeps_the_previous_value() {
    let mut run = PubsubRun::new(&create_mesh(6, 0.0), 1);
    run.run_for(2.0);
    run.simulation.update_agent(NodeId(0), |agent, now| {
        let value = create_value(&[7; MAX_VALUE_BYTES]);
        for tag in ["", "..", "a/b", "a b", "é", &"a".repeat(65)] {
            assert_eq!(agent.publish_value(now, tag, value.clone()), Err(PubsubError::InvalidTag));
            assert_eq!(agent.subscribe_to_tag(now, NodeId(1), tag), Err(PubsubError::InvalidTag));
        }
        let versions: Vec<_> = (0..MAX_TAG_COUNT)
            .map(|index| agent.publish_value(now, &index.to_string(), value.clone()).unwrap())
            .collect();
        assert_eq!(agent.publish_value(now, "extra", value.clone()), Err(PubsubError::TooManyTags));
        let large_value = create_value(&[0; MAX_VALUE_BYTES + 1]);
        assert_eq!(agent.publish_value(now, "0", large_value), Err(PubsubError::ValueTooLarge));
        assert_eq!(agent.subscribe_to_tag(now, NodeId(0), "0").unwrap().newest.unwrap().value, value);
        assert!(agent.delete_tag("5") && !agent.delete_tag("5"));
        assert!(agent.publish_value(now, "5", value).unwrap() > versions[5]);

        assert_eq!(
            agent.subscribe_to_tag(now, NodeId(6), "a"),
            Err(PubsubError::UnknownPublisher(NodeId(6)))
        );
        let counts = [0, 1, 2, 3, 4].map(|publisher| {
            (0..100)
                .filter(|index| agent.subscribe_to_tag(now, NodeId(publisher), &index.to_string()).is_ok())
                .count()
        });
        assert_eq!(counts, [MAX_TAG_COUNT, MAX_TAG_COUNT, MAX_TAG_COUNT, MAX_TAG_COUNT, 0]);
        assert_eq!(agent.list_subscriptions(now).len(), MAX_SUBSCRIPTION_COUNT);
    });
}

#[test]
fn a_full_publisher_refuses_the_largest_subscribers_and_serves_a_new_one() {
    let mut run = PubsubRun::new(&create_mesh(12, 0.2), 1);
    let tags: Vec<&'static str> = (0..MAX_TAG_COUNT).map(|index| &*index.to_string().leak()).collect();
    for subscriber in 1..=5 {
        tags.iter().for_each(|tag| run.add_subscription((subscriber, 0, tag)));
    }
    run.run_for(90.0);
    assert_eq!(run.take_message_count("Pubsub, repeated"), (0, 0));
    let statuses: Vec<_> =
        run.subscriptions.clone().into_iter().filter_map(|key| run.read_subscription(key)?.ok()).collect();
    let refused_count = statuses.iter().filter(|status| status.state == SubscriptionState::Refused).count();
    assert_eq!(refused_count, 5 * MAX_TAG_COUNT - MAX_LEASE_COUNT);

    run.add_subscription((6, 0, "new"));
    run.publish_value(0, "new");
    run.wait_for_newest_values(30.0);
}

/// The restarts are spread over the renewal interval, so one of them follows a renewal closely.
#[test]
#[should_panic(expected = "the first value after a restart took")]
fn known_issue_a_distant_subscriber_misses_a_restarted_publisher_until_its_renewal() {
    let delays_s = [0.0, 5.0, 10.0].map(|offset_s| {
        let mut run = PubsubRun::new(&create_mesh(12, 0.0), 1);
        run.run_for(10.0);
        run.add_subscription((6, 0, "tag"));
        run.publish_value(0, "tag");
        run.wait_for_newest_values(2.0);
        run.run_for(3.0 + offset_s);
        run.inject_fault(FaultKind::Crash, [0], 0.1);
        run.run_for(0.2);
        super::versions::publish_until_new_version(&mut run);
        run.wait_for_newest_values(30.0)
    });
    assert!(
        delays_s.iter().all(|delay_s| *delay_s < 2.0),
        "the first value after a restart took {delays_s:?} s"
    );
}
