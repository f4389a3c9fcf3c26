//! Links that lose only long frames.

use std::collections::BTreeSet;
use std::vec::Vec;

use super::network::{HEADLINE_RADIO, Network};
use crate::link::Priority::{Critical, Normal};
use crate::time::Duration;

fn get_frame_limit(network: &Network) -> usize {
    network.nodes[0].links.get_link_statistics(0).max_frame_bytes
}

#[test]
fn frames_shrink_until_the_pending_messages_are_delivered() {
    for seed in 0..40 {
        let mut network = Network::connect_nodes(HEADLINE_RADIO, seed, &[(0, 1, 0.2)]);
        let mut expected = BTreeSet::new();
        for (key, length) in (0..).zip([40, 290, 700, 1100, 3000, 9000]) {
            let message = network.random.draw_bytes(length);
            network.send_message(0, 0, key, [Critical, Normal][(seed + key) as usize % 2], &message);
            expected.insert(message);
        }
        // Some long fragments arrive first, so the shorter ones overlap them.
        network.run_for(Duration::from_millis(10 * seed));
        network.max_delivered_bytes = [60, 127, 300, 500, 1000][seed as usize % 5];
        network.run_until_idle();
        assert!(network.get_messages(1).map(Vec::from).collect::<BTreeSet<_>>() == expected, "seed {seed}");
    }
}

#[test]
fn short_frames_bound_the_retransmissions_and_grow_after_the_fault() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.2)]);
    let send_messages = |network: &mut Network| {
        for _ in 0..400 {
            network.send_message(0, 0, 0, Normal, &[1; 1000]);
            network.run_for(Duration::from_secs(10));
        }
    };
    network.max_delivered_bytes = 300;
    send_messages(&mut network);
    assert!(network.get_messages(1).count() >= 398);
    assert!((150..=300).contains(&get_frame_limit(&network)), "{}", get_frame_limit(&network));
    // Frame overhead and 20% loss alone make 1.5 bytes per message byte.
    assert!(network.nodes[0].sent_bytes < 2 * 400 * 1000, "{}", network.nodes[0].sent_bytes);

    network.max_delivered_bytes = usize::MAX;
    send_messages(&mut network);
    assert_eq!(get_frame_limit(&network), 1200);
}

#[test]
fn loss_that_ignores_length_rarely_shrinks_frames() {
    let mut network = Network::connect_nodes(HEADLINE_RADIO, 0, &[(0, 1, 0.45)]);
    network.mean_stall_interval = Some(Duration::from_secs(10));
    let reduced_count = (0..2000)
        .filter(|_| {
            let length = network.random.draw_index(3000);
            network.send_message(0, 0, 0, Normal, &std::vec![0; length]);
            network.run_until_idle();
            get_frame_limit(&network) < 1200
        })
        .count();
    assert!(reduced_count < 20, "{reduced_count}");
}
