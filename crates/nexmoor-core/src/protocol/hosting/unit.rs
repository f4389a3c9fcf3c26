//! One running iteration at its host: when it updates, publishes, repeats and commits.
//!
//! A routed value can be overtaken, and an earlier boot of this device may have used its successor. So a unit uses
//! a routed value only if that was provably signed during this boot: either its stream rests on a census that counts
//! a record of this boot, or it echoes this boot's nonce. See `journal/jacobi.md`.

use alloc::boxed::Box;
use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::HostView;
use super::inbox::{Inbox, Received};
use crate::crypto::Digest;
use crate::protocol::environment::Environment;
use crate::protocol::pipeline::{Sweep, sanitize_result};
use crate::protocol::sites::get_host;
use crate::stage::{Iteration, IterationPlan, Payload, Placement, Sample, StageError};
use crate::time::Duration;
use crate::timing::{FIRST_FLOOD_ATTEMPT, get_next_attempt};
use crate::wire::{Commit, Item, Message, Value, ValueAddress};
use crate::{Instant, NodeId, ZoneId};

struct Peer {
    number: u32,
    host: NodeId,
    /// The nonce that values for this peer echo.
    echo: Option<[u8; 4]>,
    is_send_due: bool,
}

pub(super) struct Unit {
    number: u32,
    pub stream: [u8; 4],
    pub iteration: Result<Box<dyn Iteration>, StageError>,
    /// Whether the unit is a zone, whose values are signed and routed.
    is_zone: bool,
    peers: Vec<Peer>,
    /// The hops to the farthest peer's host.
    hop_count: u32,
    query: Digest,
    /// The attempt number of routed values. It grows with each repetition, so relays audit and finally flood.
    attempt: u8,
    /// When to commit without convergence. `None` once committed.
    deadline: Option<Instant>,
    /// The latest value for each peer, or under `None` for all.
    published: BTreeMap<Option<u32>, Payload>,
    last_publication: Instant,
    next_update: Instant,
    is_update_pending: bool,
    seen_serial: u64,
}

/// Returns the host of the unit `number`, if that unit exists and may be a peer of one at this device.
fn find_host(
    environment: &Environment,
    view: &HostView<'_>,
    plan: &IterationPlan,
    number: u32,
) -> Option<NodeId> {
    let mesh = &environment.mesh;
    match plan.placement {
        Placement::Zone { .. } => {
            mesh.has_zone(ZoneId(number)).then(|| get_host(environment, ZoneId(number), &plan.moves))
        }
        Placement::Device => Some(NodeId(number)).filter(|node| {
            mesh.are_neighbors(environment.node, *node)
                && view.pipeline.basis.as_ref().is_some_and(|basis| !basis.is_inactive(*node))
        }),
    }
}

impl Unit {
    pub fn new(
        now: Instant,
        sweep: &Sweep,
        plan: &IterationPlan,
        number: u32,
        iteration: Result<Box<dyn Iteration>, StageError>,
    ) -> Self {
        Self {
            number,
            stream: sweep.stream,
            iteration,
            is_zone: plan.placement != Placement::Device,
            peers: Vec::new(),
            hop_count: 0,
            query: Digest::default(),
            attempt: 0,
            deadline: None,
            published: BTreeMap::new(),
            last_publication: now,
            next_update: now,
            is_update_pending: true,
            seen_serial: 0,
        }
    }

    /// Sends every value again.
    pub fn request_repetition(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.is_send_due = true);
    }

    pub fn is_zone(&self) -> bool {
        self.is_zone
    }

    /// Finds the peers' hosts and sets the commit deadline for a new `sweep`.
    fn start_sweep(
        &mut self,
        environment: &Environment,
        view: &HostView<'_>,
        sweep: &Sweep,
        plan: &IterationPlan,
    ) {
        let numbers = self.iteration.iter().flat_map(|iteration| iteration.get_peers());
        let build_peer = |number| {
            let host = find_host(environment, view, plan, number)?;
            Some(Peer { number, host, echo: None, is_send_due: true })
        };
        self.peers = numbers.filter_map(build_peer).collect();
        if self.is_zone {
            self.hop_count =
                environment.count_hops(&self.peers.iter().map(|peer| peer.host).collect::<Vec<_>>());
        }
        self.attempt = self.attempt.min(FIRST_FLOOD_ATTEMPT - 1);
        self.deadline = Some(environment.now + environment.timing.get_timeout(plan.timeout_hops));
        (self.query, self.is_update_pending, self.next_update) = (sweep.id, true, environment.now);
    }

    fn find_value<'a>(&self, inbox: &'a Inbox, peer: &Peer) -> Option<&'a Received> {
        inbox.find_value(peer.host, (self.stream, peer.number, self.is_zone.then_some(self.number)))
    }

    /// Schedules a value for each peer that asks for the echo of another nonce.
    fn answer_challenges(&mut self, inbox: &Inbox) {
        for index in 0..self.peers.len() {
            let received = self.find_value(inbox, &self.peers[index]);
            let challenge = received.and_then(|received| received.value.address?.challenge);
            let peer = &mut self.peers[index];
            peer.is_send_due |= challenge.is_some() && challenge != peer.echo;
            peer.echo = challenge;
        }
    }

    /// Runs one update if it is due, and returns whether the iteration has converged.
    fn update_iteration(
        &mut self,
        environment: &mut Environment,
        inbox: &Inbox,
        sweep: &Sweep,
        challenge: Option<[u8; 4]>,
    ) -> bool {
        let is_fresh = |received: &&Received| {
            challenge.is_none() || received.value.address.is_none_or(|address| address.echo == challenge)
        };
        let freshest = self.peers.iter().filter_map(|peer| self.find_value(inbox, peer).filter(is_fresh));
        let has_new_value =
            inbox.serial > self.seen_serial && freshest.clone().any(|held| held.serial > self.seen_serial);
        if !((self.is_update_pending || has_new_value) && environment.is_due(self.next_update)) {
            return false;
        }
        let samples: Vec<Sample<'_>> = freshest
            .map(|Received { value, arrival, serial }| Sample {
                peer: value.unit,
                publisher: value.publisher,
                version: (value.round, value.version),
                age: environment.now - *arrival,
                is_new: *serial > self.seen_serial,
                value: &value.payload,
            })
            .collect();
        let Ok(iteration) = &mut self.iteration else { return false };
        let update = sanitize_result(iteration.update(&sweep.query, &samples), |update| {
            update.publications.iter().all(|publication| publication.value.is_valid())
        });
        let update = match update {
            Ok(update) => update,
            Err(error) => {
                self.iteration = Err(error);
                return false;
            }
        };
        self.is_update_pending = !update.publications.is_empty();
        self.seen_serial = inbox.serial;
        if self.is_update_pending || !self.is_zone {
            self.next_update = environment.now + environment.timing.get_hop_time(1);
        }
        if self.is_update_pending {
            environment.is_due(self.next_update);
        }
        for publication in update.publications {
            for peer in &mut self.peers {
                peer.is_send_due |= publication.peer.is_none_or(|number| number == peer.number);
            }
            self.published.retain(|peer, _| publication.peer.is_some() && peer.is_some());
            self.published.insert(publication.peer, publication.value);
        }
        update.is_converged
    }

    /// A relay may have lost a value. A committed zone repeats its values too, but only once the check is late.
    fn get_repeat_time(&self, environment: &Environment) -> Instant {
        let timing = &environment.timing;
        let check_time = if self.deadline.is_some() { Duration::ZERO } else { timing.get_sweep_time() };
        self.last_publication + timing.get_retry_interval(self.hop_count / 2, self.attempt) + check_time
    }

    /// Does the work that is due.
    pub fn advance_unit(
        &mut self,
        environment: &mut Environment,
        view: &mut HostView<'_>,
        inbox: &Inbox,
        sweep: &Sweep,
        plan: &IterationPlan,
    ) {
        if self.query != sweep.id {
            self.start_sweep(environment, view, sweep, plan);
        }
        self.answer_challenges(inbox);
        let is_converged = self.update_iteration(environment, inbox, sweep, view.challenge);
        let Ok(iteration) = &self.iteration else { return };
        let is_commit_due =
            self.deadline.is_some_and(|deadline| is_converged || environment.is_due(deadline));
        if is_commit_due {
            self.deadline = None;
            self.send_commit(environment, view, sweep, iteration.get_commit());
        }
        let is_sending = self.peers.iter().any(|peer| peer.is_send_due);
        if self.is_zone && !is_sending && environment.is_due(self.get_repeat_time(environment)) {
            (self.attempt, self.last_publication) = (get_next_attempt(self.attempt), environment.now);
            self.request_repetition();
        }
        self.send_values(environment, view);
        if self.is_zone {
            environment.is_due(self.get_repeat_time(environment));
        }
    }

    fn send_commit(
        &self,
        environment: &Environment,
        view: &mut HostView<'_>,
        sweep: &Sweep,
        payload: Payload,
    ) {
        if payload.is_valid() {
            let host = environment.node;
            let zone = if self.is_zone { ZoneId(self.number) } else { environment.mesh.get_cell(host) };
            view.warm_starts.insert((sweep.stage_index, self.number), payload.clone());
            let commit = environment.sign(Commit { round: view.round, query: sweep.id, zone, host, payload });
            view.deliveries.start_delivery(sweep.id, zone, Item::Commit(Arc::new(commit)));
        }
    }

    fn send_values(&mut self, environment: &mut Environment, view: &mut HostView<'_>) {
        for peer in &mut self.peers {
            let payload = self.published.get(&Some(peer.number)).or(self.published.get(&None));
            let (true, Some(payload)) = (core::mem::take(&mut peer.is_send_due), payload) else { continue };
            let address = ValueAddress { recipient: peer.number, challenge: view.challenge, echo: peer.echo };
            let value = Value {
                round: view.round,
                stream: self.stream,
                unit: self.number,
                publisher: environment.node,
                version: view.store.allocate_version(),
                address: self.is_zone.then_some(address),
                payload: payload.clone(),
            };
            self.last_publication = environment.now;
            if self.is_zone {
                let item = Item::Value(Arc::new(environment.sign(value)));
                environment.route_or_flood_item(&[peer.host], None, &item, self.attempt);
            } else {
                environment.send_message(peer.host, Message::Value(value));
            }
        }
    }
}
