//! Stale values and unbounded memory: a queue that delivers every update, beside one slot for the newest.
//!
//! Both run on Nexmoor's link layer, over a link with 20% loss and stalls of 300 ms.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use nexmoor::plan::{Deployment, KeySource, build_plan, parse_workflow};
use nexmoor::testbed::fault::{Fault, FaultKind};
use nexmoor::testbed::radio::{Delivery, DeviceRadio};
use nexmoor_core::link::{LinkEvent, Links, PeerConfig, Priority};
use nexmoor_core::{Instant, NodeId};

use crate::Error;

/// The time between updates, for 5,000 a second.
const TICK_US: u64 = 200;
/// The publisher starts after the link's handshake.
const START_US: u64 = 2_000_000;
const SAMPLE_INTERVAL_US: u64 = 20_000;
/// The queue hands updates to the link while fewer bytes than this are unacknowledged.
const WINDOW_BYTES: usize = 4096;
const WORKFLOW: &str = r#"
input = [{ name = "reading", minimum = 0, maximum = 1 }]
stage = [{ name = "mean", processor = "mean", field = "reading" }]
"#;

/// How the publisher sends updates.
#[derive(Clone, Copy, PartialEq)]
pub enum Mechanism {
    /// Every update waits for its turn.
    Queue,
    /// An update replaces the unsent one.
    Slot,
}

/// The state of the link at one time.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub time_s: f64,
    /// The bytes that the publisher holds for the subscriber.
    pub backlog_bytes: usize,
    /// The age of the newest update that the subscriber has.
    pub age_s: f64,
}

/// Publishes the time, 5,000 times a second for `duration_s`.
pub fn measure_link(mechanism: Mechanism, duration_s: u64, seed: u64) -> Result<Vec<Sample>, Error> {
    let deployment = Deployment::from_edges(2, [(0, 1)], parse_workflow(WORKFLOW)?);
    let plan = build_plan(&deployment, &nexmoor::build_registry(), KeySource::Seeded(seed))?;
    let manifest = plan.mesh.get_manifest();
    let mut links = [0, 1].map(|index| {
        let public_key = manifest.devices[1 - index].link_key;
        let peer = PeerConfig {
            public_key,
            expected_delay: Duration::from_millis(30),
            expected_loss: 0.2,
            hidden_count: 0,
        };
        Links::new(
            manifest.radio,
            plan.device_keys[index].link_secret,
            &[peer],
            [index as u8; 32],
            Instant(0),
        )
    });
    let mut radios = [0, 1].map(|index| DeviceRadio::new(&plan.mesh, NodeId(index), seed));
    let stall = FaultKind::Stall { duration_ms: 300.0, mean_interval_s: 2.0 };
    radios[0].add_fault(&Fault::new(stall, [0], START_US as f64 * 1e-6, Fault::NEVER_S));

    let (mut queue, mut in_flight) = (VecDeque::new(), Vec::<Delivery>::new());
    let (mut newest_us, mut samples) = (START_US, Vec::new());
    for now_us in (0..START_US + duration_s * 1_000_000).step_by(TICK_US as usize) {
        let (now, now_s) = (Instant(now_us), now_us as f64 * 1e-6);
        if now_us >= START_US {
            queue.push_back(now_us);
        }
        while links[0].get_pending_bytes() < WINDOW_BYTES
            && let Some(update) = queue.pop_front()
        {
            let key = if mechanism == Mechanism::Queue { update } else { 0 };
            links[0].send_message(now, 0, key, Priority::Normal, Arc::new(update.to_le_bytes()));
        }
        for (index, (link, radio)) in links.iter_mut().zip(&mut radios).enumerate() {
            let is_receiving = radio.get_release_time(now_s) <= now_s;
            let has_arrived = |delivery: &mut Delivery| {
                is_receiving && delivery.receiver.to_index() == index && delivery.arrival_s <= now_s
            };
            in_flight
                .extract_if(.., has_arrived)
                .for_each(|delivery| link.handle_frame(now, 0, &delivery.frame));
            link.handle_timeout(now);
            while let Some((_, frame)) = link.poll_frame(now) {
                // A frame that the radio refuses is a lost frame.
                in_flight
                    .extend(radio.send_frame(now_s, NodeId(1 - index as u32), frame).into_iter().flatten());
            }
            while let Some(event) = link.poll_event() {
                if let LinkEvent::Message(_, bytes) = event {
                    newest_us = newest_us.max(u64::from_le_bytes(bytes[..].try_into()?));
                }
            }
        }
        if now_us > START_US && now_us % SAMPLE_INTERVAL_US == 0 {
            samples.push(Sample {
                time_s: (now_us - START_US) as f64 * 1e-6,
                backlog_bytes: queue.len() * size_of::<u64>() + links[0].get_pending_bytes(),
                age_s: (now_us - newest_us) as f64 * 1e-6,
            });
        }
    }
    Ok(samples)
}
