//! The airtime budget.

use std::vec::Vec;

use super::network::{HEADLINE_RADIO, Network};
use crate::link::BindingSchedule;
use crate::link::LinkEvent::Unresponsive;
use crate::link::Priority::{Background, Critical, Normal, Scavenger};
use crate::manifest::Radio;
use crate::time::Duration;

const LIMITED_RADIO: Radio = Radio { duty_cycle_ppm: Some(10_000), ..HEADLINE_RADIO };

#[test]
fn saturated_device_keeps_its_duty_cycle_in_every_hour_and_stays_responsive() {
    for (radio, duty_cycle) in [(LIMITED_RADIO, 0.01), (Radio::new(Some(20_000), 1200), 0.25)] {
        let mut network = Network::new(radio, 0, &[(0, 1, 0.2)]);
        let mut totals_by_minute = Vec::new();
        for _ in 0..130 {
            totals_by_minute.push(network.nodes[0].sent_bytes);
            (0..8).for_each(|key| network.send_message(key % 2, 0, key as u64, Normal, &[0; 30_000]));
            network.run_for(Duration::from_secs(60));
        }
        let hourly_limit = duty_cycle * 3600.0 * f64::from(radio.bits_per_second.unwrap()) / 8.0;
        for totals in totals_by_minute.windows(61) {
            let share = (totals[60] - totals[0]) as f64 / hourly_limit;
            assert!((0.75..=1.0).contains(&share), "{radio:?} {share}");
        }
        assert!((0..2).all(|node| network.count_events(node, &Unresponsive(0)) == 0));
    }
}

#[test]
fn background_traffic_leaves_budget_for_other_priorities() {
    let mut network = Network::connect_nodes(LIMITED_RADIO, 0, &[(0, 1, 0.0), (0, 2, 0.0)]);
    (0..15).for_each(|key| network.send_message(0, 0, key, Background, &[0; 60_000]));
    network.run_for(Duration::from_secs(300));
    assert!(network.nodes[0].links.get_pending_bytes() > 0);
    network.send_message(0, 1, 0, Critical, &[0; 50_000]);
    assert!(network.run_until(|network| network.get_messages(2).count() == 1) < Duration::from_secs(4));
}

#[test]
fn background_traffic_gets_an_eighth_of_a_budget_that_other_priorities_use_up() {
    let mut network = Network::connect_nodes(LIMITED_RADIO, 0, &[(0, 1, 0.0), (0, 2, 0.0)]);
    let run_saturated = |network: &mut Network, minute_count| {
        for _ in 0..minute_count {
            (0..4).for_each(|key| network.send_message(0, 0, key, Normal, &[0; 60_000]));
            network.run_for(Duration::from_secs(60));
        }
    };
    run_saturated(&mut network, 5);
    let first_sent_bytes = network.nodes[0].sent_bytes;
    (0..200).for_each(|key| network.send_message(0, 1, key, Background, &[0; 1000]));
    run_saturated(&mut network, 60);
    let share = (network.get_messages(2).count() * 1000) as f64
        / (network.nodes[0].sent_bytes - first_sent_bytes) as f64;
    assert!((0.09..0.13).contains(&share), "{share}");
}

#[test]
fn scavenger_traffic_leaves_most_of_a_spent_budget_to_background_traffic() {
    let mut network = Network::connect_nodes(LIMITED_RADIO, 0, &[(0, 1, 0.0)]);
    (0..2000).for_each(|key| network.send_message(0, 0, key, Scavenger, &[0; 400]));
    network.run_for(Duration::from_secs(300));
    (2000..2010).for_each(|key| network.send_message(0, 0, key, Background, &[1; 1000]));
    let count_background =
        |network: &Network| network.get_messages(1).filter(|message| message[0] == 1).count();
    // The whole refill carries them in about 80 s.
    assert!(network.run_until(|network| count_background(network) == 10) < Duration::from_secs(120));
}

#[test]
fn saturating_traffic_leaves_the_reserve_to_the_binding_round() {
    let mut network = Network::connect_nodes(LIMITED_RADIO, 0, &[(0, 1, 0.0), (0, 2, 0.0)]);
    let next_start = network.now + Duration::from_secs(1200);
    network.nodes[0].links.set_binding_schedule(BindingSchedule { running_cycle: None, next_start });
    (0..15).for_each(|key| network.send_message(0, 0, key, Normal, &[0; 60_000]));
    network.run_for(Duration::from_secs(1199));
    assert!(network.nodes[0].links.get_link_statistics(0).is_budget_exhausted);
    (0..15).for_each(|key| network.nodes[0].links.cancel_message(0, key));
    network.nodes[0].links.set_binding_schedule(BindingSchedule { running_cycle: Some(1), next_start });
    // The reserve of 270 s holds 40 kB at this duty cycle.
    network.send_message(0, 1, 0, Critical, &[0; 35_000]);
    assert!(network.run_until(|network| network.get_messages(2).count() == 1) < Duration::from_secs(4));
}

#[test]
fn only_a_congested_device_drops_the_expired_messages_that_wait_for_the_radio() {
    for is_congested in [false, true] {
        let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
        let expiry = network.now + Duration::from_secs(1);
        for key in 0..100 {
            network.send_message(0, 0, key, Normal, &[0; 1000]);
            network.nodes[0].links.set_message_expiry(0, key, expiry);
        }
        network.send_message(0, 0, 100, Normal, &[1; 1000]);
        network.nodes[0].links.set_congested(is_congested);
        network.run_until_idle();
        let expected = if is_congested { 15..25 } else { 101..102 };
        assert!(expected.contains(&network.get_messages(1).count()), "is_congested {is_congested}");
        assert_eq!(network.get_messages(1).next_back(), Some(&[1; 1000][..]));
    }
}

#[test]
fn background_data_fills_its_frames_under_mac_retries() {
    let mut network =
        Network::connect_nodes(Radio { mac_retry_count: 7, ..HEADLINE_RADIO }, 0, &[(0, 1, 0.0)]);
    network.send_message(0, 0, 0, Background, &[0; 12_000]);
    let duration = network.run_until(|network| network.get_messages(1).count() == 1);
    assert!(duration < Duration::from_secs(3), "12 kB took {duration:?}");
}

/// Returns a link on a colliding medium whose sender has queued `count` critical messages, each of which fills most of a frame.
fn send_frames(count: u64, mac_retry_count: u8) -> Network {
    let mut network = Network::connect_nodes(
        Radio { mac_retry_count, medium: crate::manifest::Medium::Hopping, ..HEADLINE_RADIO },
        0,
        &[(0, 1, 0.0)],
    );
    network.capture = Some(std::vec::Vec::new());
    (0..count).for_each(|key| network.send_message(0, 0, key, crate::link::Priority::Critical, &[0; 1100]));
    network
}

#[test]
fn frames_share_late_acknowledgments_under_mac_retries() {
    let mut network = send_frames(12, 7);
    network.run_until_idle();
    let count_frames = |node| network.capture.iter().flatten().filter(|(sender, _)| *sender == node).count();
    assert_eq!(network.get_messages(1).count(), 12);
    assert!(count_frames(0) <= 12 && count_frames(1) <= 6, "{:?}", [0, 1].map(count_frames));
}

#[test]
fn a_congested_device_waits_for_each_acknowledgment_only_without_mac_retries() {
    let [without_count, with_count] = [0, 7].map(|mac_retry_count| {
        let mut network = send_frames(12, mac_retry_count);
        network.nodes[0].links.set_congested(true);
        network.run_until_idle();
        network.capture.iter().flatten().filter(|(sender, _)| *sender == 1).count()
    });
    assert!(without_count >= 11 && with_count <= 6, "{without_count} and {with_count} acknowledgments");
}
