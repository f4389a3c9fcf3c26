//! The cost of a hop on Wi-SUN: on a chain, at a merge point, at a fan-out and beside other traffic. Print the table with
//! `cargo test --release -p nexmoor-testbed --test congestion measure_hop_costs -- --ignored --nocapture`.

use nexmoor_core::manifest::Radio;
use rand::Rng;

use crate::RETRYING;
use crate::link::Priority::{Critical, Normal, Urgent};
use crate::mesh::{LinkMesh, Route};
use crate::workloads::{TIMEOUT_S, find_center};

const WISUN: Radio = Radio { frame_overhead_bytes: 100, duty_cycle_ppm: Some(1_000_000), ..RETRYING };
const NODE_COUNT: usize = 120;

#[derive(Clone, Copy, Debug)]
enum Pattern {
    /// 8 critical fragments of 450 bytes cross the mesh.
    Chain,
    /// 8 devices send 2 critical fragments of 400 bytes each to the center within 1 s.
    Merge,
    /// The center multicasts 3 critical messages of 600 bytes to every device, and 70 bytes 1.5 s later.
    FanOut,
    /// The center polls its 60 nearest devices, and each sends an urgent record of 110 bytes within 8 s.
    Records,
    /// A device multicasts 900 critical bytes to its 4 nearest ones, and each sends 56 bytes back.
    Votes,
    /// The center multicasts 7 critical messages of 700 bytes to 20 distant devices, 8 of which send it 300 bytes within 3 s.
    Crossing,
    /// For 20 s, this many messages a second start or end near the center. A third of them are critical.
    Load(u32),
}

const PATTERNS: [Pattern; 8] = [
    Pattern::Chain,
    Pattern::Merge,
    Pattern::FanOut,
    Pattern::Records,
    Pattern::Votes,
    Pattern::Crossing,
    Pattern::Load(6),
    Pattern::Load(14),
];

impl Pattern {
    fn schedule_messages(self, mesh: &mut LinkMesh) {
        let (center, origin) = (find_center(mesh), mesh.generator.random_range(0..NODE_COUNT));
        let (near_center, near_origin) = (mesh.sort_by_distance(center), mesh.sort_by_distance(origin));
        match self {
            Self::Chain => (0..8).for_each(|_| {
                mesh.schedule_message(0.0, origin, Route::Unicast(near_origin[NODE_COUNT - 1]), Critical, 450)
            }),
            Self::Merge => (0..8).for_each(|_| {
                let (source, delay_s) = (mesh.generator.random_range(0..NODE_COUNT), mesh.generator.random());
                (0..2).for_each(|_| {
                    mesh.schedule_message(delay_s, source, Route::Unicast(center), Critical, 400)
                });
            }),
            Self::FanOut => {
                for (delay_s, byte_count) in [(0.0, 600), (0.0, 600), (0.0, 600), (1.5, 70)] {
                    let route = Route::Multicast(center, NODE_COUNT);
                    mesh.schedule_message(delay_s, center, route, Critical, byte_count);
                }
            }
            Self::Records => {
                mesh.schedule_message(0.0, center, Route::Multicast(center, 60), Critical, 90);
                for source in &near_center[1..60] {
                    let delay_s = mesh.generator.random_range(0.0..8.0);
                    mesh.schedule_message(delay_s, *source, Route::Unicast(center), Urgent, 110);
                }
            }
            Self::Votes => near_origin[1..5].iter().for_each(|member| {
                mesh.schedule_message(0.0, origin, Route::Request(*member, 56), Critical, 900)
            }),
            Self::Crossing => {
                let target = near_center[NODE_COUNT - 1 - origin / 3];
                (0..7).for_each(|_| {
                    mesh.schedule_message(0.0, center, Route::Multicast(target, 20), Critical, 700)
                });
                for source in mesh.sort_by_distance(target).into_iter().take(8) {
                    let delay_s = mesh.generator.random_range(0.0..3.0);
                    mesh.schedule_message(delay_s, source, Route::Unicast(center), Urgent, 300);
                }
            }
            Self::Load(rate) => (0..20 * rate).for_each(|index| {
                let mut ends = [
                    near_center[mesh.generator.random_range(0..8)],
                    mesh.generator.random_range(0..NODE_COUNT),
                ];
                ends.rotate_left(mesh.generator.random_range(0..2));
                let byte_count = [60, 90, 90, 110, 140, 300, 450, 800][mesh.generator.random_range(0..8)];
                let (delay_s, priority) =
                    (mesh.generator.random_range(0.0..20.0), [Critical, Urgent, Normal][index as usize % 3]);
                mesh.schedule_message(delay_s, ends[0], Route::Unicast(ends[1]), priority, byte_count);
            }),
        }
    }

    /// Returns the latency in seconds and the radio bytes. The latency is that of the last message, or under
    /// [`Self::Load`] the root mean square of all, in which a critical message counts three times.
    fn measure_cost(self, mesh: &mut LinkMesh) -> (f64, u64) {
        let (first_index, initial_bytes) = (mesh.messages.len(), mesh.count_sent_bytes());
        self.schedule_messages(mesh);
        for _ in 0..TIMEOUT_S as usize {
            if mesh.messages[first_index..].iter().any(|message| message.latency_s.is_none()) {
                mesh.run_for(1.0);
            }
        }
        mesh.run_for(4.0);
        let latencies_s = Vec::from_iter(
            mesh.messages[first_index..].iter().map(|message| message.latency_s.unwrap_or(TIMEOUT_S)),
        );
        let latency_s = match self {
            Self::Load(_) => {
                let weighted = latencies_s.iter().zip([1.8, 0.6, 0.6].iter().cycle());
                (weighted.map(|(time_s, weight)| time_s * time_s * weight).sum::<f64>()
                    / latencies_s.len() as f64)
                    .sqrt()
            }
            _ => latencies_s.into_iter().fold(0.0, f64::max),
        };
        (latency_s, mesh.count_sent_bytes() - initial_bytes)
    }
}

/// The messages add up to 3.6 kB/s, which one relay could forward without collisions. See `journal/decisions/link-recovery.md`.
#[test]
#[should_panic(expected = "the messages took")]
fn known_issue_hidden_senders_saturate_the_center_below_its_capacity() {
    for seed in 1..=4 {
        let (latency_s, _) =
            Pattern::Load(14).measure_cost(&mut LinkMesh::new(WISUN, WISUN, NODE_COUNT, seed));
        assert!(latency_s < 4.0, "seed {seed}: the messages took {latency_s} s");
    }
}

#[test]
#[ignore = "prints a table"]
fn measure_hop_costs() {
    let mut meshes = Vec::from_iter((1..=8).map(|seed| LinkMesh::new(WISUN, WISUN, NODE_COUNT, seed)));
    for pattern in PATTERNS {
        let repeat_count = match pattern {
            Pattern::Load(_) => 2,
            Pattern::FanOut | Pattern::Records | Pattern::Crossing => 5,
            Pattern::Chain | Pattern::Merge => 10,
            Pattern::Votes => 30,
        };
        let mut costs = Vec::new();
        for mesh in &mut meshes {
            costs.extend((0..repeat_count).map(|_| pattern.measure_cost(mesh)));
        }
        let latency_s = costs.iter().map(|cost| cost.0).sum::<f64>() / costs.len() as f64;
        let sent_bytes = costs.iter().map(|cost| cost.1).sum::<u64>() / costs.len() as u64;
        println!("{pattern:?}: {latency_s:.2} s, {} kB", sent_bytes / 1000);
    }
    println!("false alarms: {}", meshes.iter().map(|mesh| mesh.alarm_count).sum::<usize>());
}
