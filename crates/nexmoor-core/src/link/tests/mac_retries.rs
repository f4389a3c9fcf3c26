//! A link on a radio that declares MAC retries. The losses are those that remain after the retries.

use std::vec::Vec;

use super::network::{HEADLINE_RADIO, Network};
use crate::link::{LinkEvent, Priority};
use crate::manifest::{Medium, Radio};
use crate::time::Duration;

pub const WISUN: Radio =
    Radio { medium: Medium::Hopping, mac_retry_count: 7, frame_overhead_bytes: 100, ..HEADLINE_RADIO };

fn set_loss(network: &mut Network, loss: f64) {
    network.nodes.iter_mut().for_each(|node| node.losses.fill(loss));
}

#[test]
fn a_train_of_frames_gets_one_acknowledgment_and_no_retransmission() {
    let mut network = Network::connect_nodes(WISUN, 1, &[(0, 1, 0.0)]);
    network.capture = Some(Vec::new());
    (0..4).for_each(|key| network.send_message(0, 0, key, Priority::Critical, &[key as u8; 1000]));
    network.run_until_idle();
    let senders = Vec::from_iter(network.capture.iter().flatten().map(|(sender, _)| *sender));
    assert_eq!(senders, [0, 0, 0, 0, 1]);
}

#[test]
fn a_link_has_one_frame_in_flight_from_a_timeout_until_an_acknowledgment() {
    let mut network = Network::connect_nodes(WISUN, 1, &[(0, 1, 0.0)]);
    set_loss(&mut network, 1.0);
    (0..4).for_each(|key| network.send_message(0, 0, key, Priority::Critical, &[key as u8; 1000]));
    network.run_for(Duration::from_secs(1));
    network.capture = Some(Vec::new());
    set_loss(&mut network, 0.0);
    network.run_until_idle();
    let senders = Vec::from_iter(network.capture.iter().flatten().map(|(sender, _)| *sender));
    assert_eq!((senders, network.get_messages(1).count()), (std::vec![0, 1, 0, 0, 0, 1], 4));
}

/// Sends 30 messages at `loss`, and returns whether the link is then overloaded. With `has_stalls`, frames are also delayed, as
/// by a MAC that loses others in spite of its retries.
fn measure_overload(network: &mut Network, loss: f64, has_stalls: bool) -> bool {
    set_loss(network, loss);
    network.mean_stall_interval = has_stalls.then_some(Duration::from_millis(600));
    for _ in 0..30 {
        network.send_message(0, 0, 0, Priority::Critical, &[0; 200]);
        network.run_until_idle();
    }
    network.send_message(0, 0, 0, Priority::Critical, &[0; 200]);
    network.nodes[0].links.is_overloaded()
}

#[test]
fn frequent_timeouts_are_an_overload_only_under_mac_retries_and_only_while_they_last() {
    for (radio, expected) in [(WISUN, [true, false]), (Radio { mac_retry_count: 0, ..WISUN }, [false; 2])] {
        let mut network = Network::connect_nodes(radio, 1, &[(0, 1, 0.0)]);
        let verdicts = [0.35, 0.0].map(|loss| measure_overload(&mut network, loss, loss > 0.0));
        assert_eq!(verdicts, expected, "mac_retry_count {}", radio.mac_retry_count);
    }
}

/// Punctual losses show that the declared retries do not take place.
#[test]
fn neither_losses_nor_delays_alone_are_an_overload() {
    for (loss, has_stalls) in [(0.35, false), (0.0, true)] {
        let mut network = Network::connect_nodes(WISUN, 1, &[(0, 1, 0.0)]);
        assert!(!measure_overload(&mut network, loss, has_stalls), "loss {loss}, has_stalls {has_stalls}");
    }
}

#[test]
fn an_outage_is_neither_an_overload_nor_loss() {
    let mut network = Network::connect_nodes(WISUN, 1, &[(0, 1, 0.0)]);
    set_loss(&mut network, 1.0);
    network.send_message(0, 0, 0, Priority::Critical, &[0; 200]);
    network.run_for(Duration::from_secs(120));
    set_loss(&mut network, 0.0);
    network.run_until_idle();
    network.send_message(0, 0, 0, Priority::Critical, &[0; 200]);
    let links = &network.nodes[0].links;
    assert_eq!((links.is_overloaded(), links.get_link_statistics(0).loss), (false, 0.0));
}

#[test]
fn congestion_only_postpones_the_stall_of_a_dead_link() {
    let mut network = Network::connect_nodes(WISUN, 1, &[(0, 1, 0.0)]);
    network.nodes[0].links.set_congested(true);
    set_loss(&mut network, 1.0);
    network.send_message(0, 0, 0, Priority::Critical, &[0; 200]);
    let has_event = |event| move |network: &Network| network.count_events(0, &event) > 0;
    let stall_time = network.run_until(has_event(LinkEvent::Stalled(0)));
    assert!((3..6).contains(&stall_time.as_secs()), "{stall_time:?}");
    assert!(network.nodes[0].links.is_responsive(0));
    network.run_until(has_event(LinkEvent::Unresponsive(0)));
}

/// Returns the mean time that a critical message takes at a loss of 20%, after the first 60.
fn measure_lossy_latency(network: &mut Network) -> Duration {
    set_loss(network, 0.2);
    let measure_latency = |_| {
        network.nodes[1].events.clear();
        network.send_message(0, 0, 0, Priority::Critical, &[0; 200]);
        let latency = network.run_until(|network| network.get_messages(1).count() > 0);
        network.run_until_idle();
        latency
    };
    Vec::from_iter((0..360).map(measure_latency))[60..].iter().sum::<Duration>() / 300
}

#[test]
fn declared_retries_that_do_not_take_place_cost_no_time() {
    for seed in 1..=4 {
        let [declared, truthful] = [WISUN, Radio { mac_retry_count: 0, ..WISUN }].map(|radio| {
            let mut network = Network::connect_nodes(radio, seed, &[(0, 1, 0.2)]);
            network.max_scheduling_delay = Some(Duration::from_millis(30));
            measure_lossy_latency(&mut network)
        });
        assert!(declared < truthful * 3 / 2, "seed {seed}: {declared:?} against {truthful:?}");
    }
}
