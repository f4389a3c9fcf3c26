//! Handshakes, restarts, failure detection and estimates.

use std::vec::Vec;

use super::network::{DELAY, HEADLINE_RADIO, Network, RADIOS, STALL_DURATION};
use crate::link::LinkEvent::{Connected, Responsive, Stalled, Unresponsive};
use crate::link::Priority::{Critical, Normal};
use crate::time::Duration;

fn exchange_messages(network: &mut Network) {
    let message = network.random.draw_bytes(100);
    (0..2).for_each(|node| network.send_message(node, 0, 0, Critical, &message));
    network.run_until_idle();
    assert!((0..2).all(|node| network.get_messages(node).any(|received| received == message)));
}

#[test]
fn simultaneous_open_converges_for_any_delay_and_loss() {
    for seed in 0..240 {
        let mut network =
            Network::new(RADIOS[seed as usize % 6], seed, &[(0, 1, 0.15 * (seed / 6 % 4) as f64)]);
        network.delay = Duration::from_millis([0, 5, 30, 200, 900][seed as usize % 5]);
        network.jitter = if seed < 120 { 0.2 } else { 1.0 };
        exchange_messages(&mut network);
        assert!(network.nodes.iter().all(|node| node.links.is_responsive(0)), "seed {seed}");
    }
}

#[test]
fn same_seed_gives_the_same_frames() {
    let capture_frames = |seed| {
        let mut network = Network::new(HEADLINE_RADIO, seed, &[(0, 1, 0.2)]);
        network.capture = Some(Vec::new());
        exchange_messages(&mut network);
        network.capture
    };
    assert_eq!(capture_frames(1), capture_frames(1));
    assert_ne!(capture_frames(1), capture_frames(2));
}

#[test]
fn restarted_peer_reconnects_in_a_round_trip_and_gets_the_pending_slots() {
    for (node, outage_seconds) in [(0, 0), (1, 0), (0, 100), (1, 100)] {
        let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
        network.nodes[1 - node].losses[0] = 1.0;
        network.send_message(1 - node, 0, 0, Normal, &[7; 3000]);
        network.run_for(Duration::from_secs(outage_seconds));
        network.nodes[1 - node].losses[0] = 0.0;
        network.restart_node(node);
        let elapsed = network.run_until(|network| network.nodes[node].links.is_responsive(0));
        // A frame of the old session can occupy the peer's radio for 65 ms.
        assert!(elapsed < DELAY.mul_f64(2.4) + Duration::from_millis(75), "{elapsed:?}");
        network.run_until_idle();
        assert!(network.get_messages(node).eq([&[7; 3000]]));
        assert!((0..2).all(|node| network.count_events(node, &Connected(0)) == 1));
    }
}

#[test]
fn detects_a_partition_probes_cheaply_and_recovers() {
    for (losses, outage_seconds, recovery_seconds) in
        [([1.0, 1.0], 40, 2), ([1.0, 0.0], 300, 5), ([0.0, 1.0], 300, 5)]
    {
        let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.2)]);
        (0..2).for_each(|node| network.nodes[node].losses[0] = losses[node]);
        network.send_message(0, 0, 0, Critical, &[1; 400]);
        let elapsed = network.run_until(|network| network.count_events(0, &Unresponsive(0)) == 1);
        assert!((1500..3000).contains(&elapsed.as_millis()), "{elapsed:?}");
        assert!(!network.nodes[0].links.is_responsive(0));

        network.nodes[0].sent_bytes = 0;
        network.run_for(Duration::from_secs(outage_seconds));
        assert!(network.nodes[0].sent_bytes < 5000, "{}", network.nodes[0].sent_bytes);

        (0..2).for_each(|node| network.nodes[node].losses[0] = 0.0);
        let elapsed = network.run_until(|network| network.nodes[0].links.is_responsive(0));
        assert!(elapsed < Duration::from_secs(recovery_seconds) + DELAY * 4, "{elapsed:?}");
        assert_eq!(network.count_events(0, &Responsive(0)) + network.count_events(0, &Connected(0)), 1);
        network.run_until_idle();
        assert!(network.get_messages(1).any(|message| message == [1; 400]));
    }
}

#[test]
fn requested_probe_detects_a_dead_idle_link() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
    network.run_for(Duration::from_secs(10));
    for _ in 0..2 {
        network.probe_peer(0, 0);
        network.run_until_idle();
        assert_eq!(network.nodes[0].sent_bytes, 24 + 18 + 1);
    }
    network.run_for(Duration::from_secs(10));
    network.nodes[0].losses[0] = 1.0;
    network.probe_peer(0, 0);
    let elapsed = network.run_until(|network| network.count_events(0, &Unresponsive(0)) == 1);
    assert!(elapsed < Duration::from_secs(3), "{elapsed:?}");
}

#[test]
fn two_unresponsive_ends_do_not_amplify_each_other_under_one_way_loss() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
    network.nodes[0].losses[0] = 1.0;
    (0..2).for_each(|node| network.send_message(node, 0, 0, Normal, &[1; 100]));
    network.run_for(Duration::from_secs(300));
    assert!(network.nodes.iter().all(|node| !node.links.is_responsive(0) && node.sent_bytes < 12_000));
    network.nodes[0].losses[0] = 0.0;
    assert!(network.run_until_idle() < Duration::from_secs(6));
    assert!(network.nodes.iter().all(|node| node.links.is_responsive(0)));
}

#[test]
fn reports_a_peer_that_never_answers_the_handshake() {
    let mut network = Network::new(HEADLINE_RADIO, 0, &[(0, 1, 0.2)]);
    network.nodes[1].losses[0] = 1.0;
    let elapsed = network.run_until(|network| network.count_events(0, &Unresponsive(0)) == 1);
    assert!((1500..4000).contains(&elapsed.as_millis()), "{elapsed:?}");
    network.run_for(Duration::from_secs(20));
    network.nodes[1].losses[0] = 0.0;
    network.nodes[0].losses[0] = 0.0;
    assert!(network.run_until_idle() < Duration::from_millis(2500));
    assert_eq!(network.count_events(0, &Connected(0)), 1);
}

/// Calls `send_messages` on each radio, and asserts that node 0 saw no event and kept its round-trip times.
fn assert_no_alarm(send_messages: impl Fn(&mut Network)) {
    for (seed, radio) in (0..).zip(RADIOS) {
        let mut network = Network::connect_nodes(radio, seed, &[(0, 1, 0.05), (0, 2, 0.2), (0, 3, 0.45)]);
        send_messages(&mut network);
        assert_eq!(network.nodes[0].events, [], "{radio:?}");
        for peer in 0..3 {
            let round_trip_time = network.nodes[0].links.get_round_trip_time(peer);
            assert!((50..72).contains(&round_trip_time.as_millis()), "{radio:?} {round_trip_time:?}");
        }
    }
}

#[test]
fn loss_and_stalls_raise_no_alarm_and_do_not_move_the_round_trip_time() {
    assert_no_alarm(|network| {
        network.mean_stall_interval = Some(Duration::from_secs(5));
        for _ in 0..500 {
            (0..3).for_each(|peer| network.send_message(0, peer, 0, Normal, &[0; 200]));
            network.run_until_idle();
        }
    });
}

#[test]
fn consecutive_stalls_of_both_ends_raise_no_alarm() {
    assert_no_alarm(|network| {
        for count in 0..1500 {
            (0..3).for_each(|peer| network.send_message(0, peer, 0, Normal, &[0; 200]));
            if count % 6 == 0 {
                network.stall_node(0);
                network.run_for(STALL_DURATION);
                (1..4).for_each(|node| network.stall_node(node));
            }
            network.run_until_idle();
        }
    });
}

#[test]
fn learns_a_delay_that_differs_from_the_expected_one() {
    for delay in [Duration::from_millis(1), Duration::from_millis(400)] {
        let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.0)]);
        network.delay = delay;
        (0..8).for_each(|_| exchange_messages(&mut network));
        assert!(network.nodes[0].links.get_round_trip_time(0).abs_diff(delay * 2) < delay / 2);
        // The timeout accepts that the tail of the jitter exceeds it, but never the delay itself.
        (network.capture, network.jitter) = (Some(Vec::new()), 0.0);
        for _ in 0..20 {
            network.send_message(0, 0, 0, Normal, &[0; 100]);
            network.run_until_idle();
        }
        assert_eq!(network.capture.unwrap().iter().filter(|(sender, _)| *sender == 0).count(), 20);
    }
}

#[test]
fn a_congested_device_gives_up_on_a_suspected_peer_sooner() {
    let radio = crate::manifest::Radio { mac_retry_count: 7, ..HEADLINE_RADIO };
    let verdict_times = [false, true].map(|is_suspected| {
        let mut network = Network::connect_nodes(radio, 0, &[(0, 1, 0.0)]);
        (0..2).for_each(|node| network.nodes[node].losses[0] = 1.0);
        network.nodes[0].links.set_congested(true);
        network.send_message(0, 0, 0, Critical, &[1; 400]);
        if is_suspected {
            network.nodes[0].links.record_suspicion(0);
        }
        network.run_until(|network| network.count_events(0, &Unresponsive(0)) == 1)
    });
    assert!(verdict_times[1] < verdict_times[0], "{verdict_times:?}");
}

#[test]
fn under_mac_retries_a_mute_peer_stalls_first_and_fails_sooner_if_it_is_suspected() {
    let radio = crate::manifest::Radio { mac_retry_count: 7, ..HEADLINE_RADIO };
    let verdict_times = [false, true].map(|is_suspected| {
        let mut network = Network::connect_nodes(radio, 0, &[(0, 1, 0.0)]);
        (0..2).for_each(|node| network.nodes[node].losses[0] = 1.0);
        network.send_message(0, 0, 0, Critical, &[1; 400]);
        if is_suspected {
            network.nodes[0].links.record_suspicion(0);
        }
        network.run_until(|network| network.count_events(0, &Stalled(0)) == 1);
        assert!(network.nodes[0].links.is_stalled(0) && network.nodes[0].links.is_responsive(0));
        let elapsed = network.run_until(|network| network.count_events(0, &Unresponsive(0)) == 1);
        (0..2).for_each(|node| network.nodes[node].losses[0] = 0.0);
        network.run_until_idle();
        assert!(!network.nodes[0].links.is_stalled(0));
        elapsed
    });
    assert!(verdict_times[1] < verdict_times[0], "{verdict_times:?}");
}

#[test]
fn a_test_fails_a_mute_peer_at_its_deadline_despite_congestion_and_spares_one_that_sends() {
    let (radio, timeout) =
        (crate::manifest::Radio { mac_retry_count: 7, ..HEADLINE_RADIO }, Duration::from_secs(2));
    for (is_tested, is_mute) in [(false, true), (true, true), (true, false)] {
        let mut network = Network::connect_nodes(radio, 0, &[(0, 1, 0.0)]);
        (network.nodes[0].losses[0], network.nodes[1].losses[0]) = (1.0, f64::from(is_mute));
        network.nodes[0].links.set_congested(true);
        if is_tested {
            let deadline = network.now + timeout;
            network.nodes[0].links.start_test(0, deadline);
        }
        (0..2).for_each(|node| network.send_message(node, 0, 0, Critical, &[1; 20]));
        network.run_for(timeout * 9 / 10);
        assert!(network.nodes[0].links.is_responsive(0));
        network.run_for(timeout / 5);
        assert_eq!(
            network.nodes[0].links.is_responsive(0),
            !(is_tested && is_mute),
            "{is_tested}, {is_mute}"
        );
    }
}
