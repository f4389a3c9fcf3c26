//! What a link infers about its medium.

use super::mac_retries::WISUN;
use super::network::{HEADLINE_RADIO, Network};
use crate::link::Priority;
use crate::time::Duration;

/// Sends `message_count` messages one by one, and returns after how many of them the sender infers contention.
fn count_contended_messages(network: &mut Network, message_count: usize) -> usize {
    let has_contention = |_: &usize| {
        network.send_message(0, 0, 0, Priority::Urgent, &[0; 120]);
        network.run_until_idle();
        network.nodes[0].links.has_contention()
    };
    (0..message_count).filter(has_contention).count()
}

#[test]
fn scheduling_jitter_is_contention_only_together_with_unplanned_loss() {
    for (loss, expected) in [(0.2, 0..100), (0.45, 1600..2001)] {
        let mut network = Network::connect_nodes(HEADLINE_RADIO, 1, &[(0, 1, 0.2)]);
        network.max_scheduling_delay = Some(Duration::from_millis(50));
        network.nodes[0].losses.fill(loss);
        let contended_count = count_contended_messages(&mut network, 2000);
        assert!(expected.contains(&contended_count), "loss {loss}: {contended_count} of 2000 messages");
    }
}

#[test]
fn a_link_that_is_faster_than_its_declared_radio_has_no_contention() {
    let mut network = Network::new(WISUN, 1, &[(0, 1, 0.0)]);
    (network.radio.bits_per_second, network.delay) = (None, Duration::from_micros(100));
    network.max_scheduling_delay = Some(Duration::from_millis(20));
    network.run_until_idle();
    count_contended_messages(&mut network, 5);
    assert_eq!(count_contended_messages(&mut network, 200), 0);
}
