//! The traffic patterns of a round, one at a time.

use rand::Rng;

use crate::link::Priority::{Critical, Normal, Urgent};
use crate::mesh::{LinkMesh, Route};

/// The latency that an undelivered message counts as.
pub const TIMEOUT_S: f64 = 100.0;
const INPUT_WINDOW_S: f64 = 20.0;

#[derive(Clone, Copy, Debug)]
pub enum Workload {
    /// Within 20 s, each device sends 130 bytes to the center, which replies with 40.
    Inputs,
    /// Each of the 7 devices nearest to a random one sends 150 critical bytes to the other 6.
    Votes,
    /// One critical message of 300 to 3,000 bytes crosses the mesh.
    Path,
    /// 6 random devices send 1,500 critical bytes each to the center.
    Incast,
    /// 600 urgent bytes from the center cross every link.
    Flood,
    /// 1,000 critical bytes from the center reach every device on a tree.
    Multicast,
    /// The center sends 25 urgent messages of 800 bytes to each of 3 random devices, which reply with 300.
    Bulk,
}

#[derive(Debug)]
pub struct Outcome {
    pub max_latency_s: f64,
    /// The radio bytes of all devices together.
    pub sent_bytes: u64,
}

pub fn find_center(mesh: &LinkMesh) -> usize {
    (0..mesh.distances.len()).min_by_key(|node| mesh.distances[*node].iter().sum::<usize>()).unwrap()
}

/// Schedules `load_factor` updates of 130 bytes from each device to the center in every 10 s of `duration_s`.
pub fn schedule_updates(mesh: &mut LinkMesh, duration_s: u32, load_factor: u32) {
    let route = Route::Update(find_center(mesh));
    for node in 0..mesh.distances.len() {
        for _ in 0..duration_s / 10 * load_factor {
            let delay_s = mesh.generator.random_range(0.0..duration_s.into());
            mesh.schedule_message(delay_s, node, route, Normal, 130);
        }
    }
}

impl Workload {
    pub const ALL: [Self; 7] =
        [Self::Inputs, Self::Votes, Self::Path, Self::Incast, Self::Flood, Self::Multicast, Self::Bulk];

    fn schedule_messages(self, mesh: &mut LinkMesh) {
        let (node_count, center) = (mesh.distances.len(), find_center(mesh));
        let origin = mesh.generator.random_range(0..node_count);
        let nearest = mesh.sort_by_distance(origin);
        match self {
            Self::Inputs => (0..node_count).for_each(|node| {
                let delay_s = mesh.generator.random_range(0.0..INPUT_WINDOW_S);
                mesh.schedule_message(delay_s, node, Route::Request(center, 40), Normal, 130);
            }),
            Self::Votes => nearest[..7].iter().for_each(|voter| {
                let delay_s = mesh.generator.random_range(0.0..0.1);
                mesh.schedule_message(delay_s, *voter, Route::Multicast(origin, 7), Critical, 150)
            }),
            Self::Path => {
                let byte_count = mesh.generator.random_range(300..3000);
                mesh.schedule_message(
                    0.0,
                    origin,
                    Route::Unicast(nearest[node_count - 1]),
                    Critical,
                    byte_count,
                );
            }
            Self::Incast => (0..6).for_each(|_| {
                let source = mesh.generator.random_range(0..node_count);
                mesh.schedule_message(0.0, source, Route::Unicast(center), Critical, 1500);
            }),
            Self::Bulk => {
                let destinations = [(); 3].map(|()| mesh.generator.random_range(0..node_count));
                for destination in destinations.repeat(25) {
                    mesh.schedule_message(0.0, center, Route::Request(destination, 300), Urgent, 800);
                }
            }
            Self::Flood => mesh.schedule_message(0.0, center, Route::Flood, Urgent, 600),
            Self::Multicast => {
                mesh.schedule_message(0.0, center, Route::Multicast(center, node_count), Critical, 1000)
            }
        }
    }

    /// Runs until every message is delivered or [`TIMEOUT_S`] has passed, and then for 2 s more.
    pub fn measure_outcome(self, mesh: &mut LinkMesh) -> Outcome {
        let (first_index, initial_bytes) = (mesh.messages.len(), mesh.count_sent_bytes());
        self.schedule_messages(mesh);
        for _ in 0..TIMEOUT_S as usize {
            if mesh.messages[first_index..].iter().any(|message| message.latency_s.is_none()) {
                mesh.run_for(1.0);
            }
        }
        mesh.run_for(2.0);
        let latencies_s =
            mesh.messages[first_index..].iter().map(|message| message.latency_s.unwrap_or(TIMEOUT_S));
        Outcome {
            max_latency_s: latencies_s.fold(0.0, f64::max),
            sent_bytes: mesh.count_sent_bytes() - initial_bytes,
        }
    }
}
