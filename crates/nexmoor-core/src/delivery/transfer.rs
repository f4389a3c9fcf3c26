//! Takes some reports to their two replicas.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::placement::{COPY_COUNT, list_replicas};
use super::{ReportAction, ReportRequest, SignedReport};
use crate::archive::{CHUNK_BYTES, get_chunk_interval};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::transport::Audience;
use crate::wire::{Confirmation, ConfirmationStatus, Item};
use crate::{Mesh, NodeId};

/// The reports of one claim and its delivery that fit in a chunk.
const REPORTS_PER_CHUNK: u32 = 6;

/// Returns the time in which a recorder fetches one signed report of every device.
pub(super) fn estimate_fetch_time(mesh: &Mesh) -> Duration {
    get_chunk_interval(mesh) / REPORTS_PER_CHUNK * mesh.get_node_count() as u32
}

/// Returns the time over which the devices spread reports that are due at once, and go straight to the replicas.
pub(super) fn get_spread_time(mesh: &Mesh) -> Duration {
    estimate_fetch_time(mesh).min(mesh.get_policy().period / 3)
}

/// Returns the least time between two writes of a replica. Its senders wait longer for their acknowledgments.
pub(crate) fn get_write_interval(mesh: &Mesh) -> Duration {
    get_spread_time(mesh) / 5
}

/// Returns how long a replica may take to acknowledge.
pub(super) fn get_response_time(environment: &Environment) -> Duration {
    environment.timing.get_local_timeout() + get_spread_time(&environment.mesh) / 4
}

/// Returns the first of `reports`, and the following ones while all fit in a chunk.
pub(super) fn collect_chunk(reports: impl Iterator<Item = SignedReport>) -> Vec<SignedReport> {
    let mut byte_count = 0;
    let has_room = |(index, signed): &(usize, SignedReport)| {
        byte_count += encode_value(signed).len();
        *index == 0 || byte_count < CHUNK_BYTES
    };
    reports.enumerate().take_while(has_room).map(|(_, signed)| signed).collect()
}

pub(super) fn send_acknowledgment(
    runtime: &mut Runtime,
    sender: NodeId,
    id: Digest,
    status: ConfirmationStatus,
) {
    let confirmation =
        runtime.environment.sign_value(Confirmation { node: runtime.environment.node, id, status });
    runtime.send_reply(sender, &Item::ReportAcknowledgment(confirmation));
}

/// Reports on their way to the replicas.
pub(super) struct Transfer {
    id: Digest,
    pub request: Arc<ReportRequest>,
    /// For each copy: the replica that has acknowledged it.
    replicas: [Option<NodeId>; COPY_COUNT],
    /// Selects the replicas that are asked first.
    rotation: usize,
    /// The pauses that have interrupted it. Each turns to other replicas first.
    pause_count: usize,
    is_paused: bool,
}

impl Transfer {
    pub fn new(reports: Vec<SignedReport>, rotation: usize) -> Self {
        let request = Arc::new(ReportRequest { action: ReportAction::Store, reports });
        let (id, replicas) = (request.compute_id(), [None; COPY_COUNT]);
        Self { id, request, replicas, rotation, pause_count: 0, is_paused: false }
    }

    /// Returns whether some replica has acknowledged.
    pub fn has_copy(&self) -> bool {
        self.replicas.iter().any(Option::is_some)
    }

    /// Returns the replica with the only copy. That is no second disk for the entries of that replica itself.
    pub fn find_sole_replica(&self) -> Option<NodeId> {
        let [first, second] = self.replicas;
        first.xor(second)
    }

    /// Returns whether every copy is stored, or one is and no replica takes the others.
    pub fn poll_copies(
        &mut self,
        runtime: &mut Runtime,
        is_paused: bool,
        build_topic: fn(usize) -> Topic,
    ) -> bool {
        self.pause_count += usize::from(!core::mem::replace(&mut self.is_paused, is_paused) && is_paused);
        if is_paused {
            return false;
        }
        let configuration = runtime.get_configuration();
        let Runtime { environment, transport, rpc, .. } = runtime;
        let (mesh, mut is_pending) = (&environment.mesh, false);
        for (index, mut replicas) in
            list_replicas(mesh, &configuration, environment.node).into_iter().enumerate()
        {
            let (topic, replica_count) = (build_topic(index), replicas.len());
            if self.replicas[index].is_some() || transport.list_reachable(environment, &replicas).is_empty() {
                continue;
            }
            replicas.rotate_left(
                (environment.node.to_index() + self.rotation + self.pause_count) % replica_count,
            );
            let call = rpc.publish_topic(topic, self.id, || OutboundRequest {
                policy: RetryPolicy { response_time: get_response_time(environment), ..RetryPolicy::DEFAULT },
                ..OutboundRequest::new(Audience::Any, replicas, Item::DeliveryReports(self.request.clone()))
            });
            self.replicas[index] = call.get_target().filter(|_| call.is_finished());
            is_pending |= self.replicas[index].is_none()
                && self.pause_count <= replica_count
                && !call.has_tried_all(|node| transport.is_reachable(environment, node));
        }
        !is_pending && (self.has_copy() || mesh.get_node_count() == 1)
    }
}
