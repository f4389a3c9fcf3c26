//! Moves a device from one round to the next.
//!
//! Any certificate of a round proves that an honest device entered it, and takes this device there. Otherwise
//! it enters round r+1 only while it holds a certificate of round r, the minimum interval has passed on its own
//! clock, and r has finished or timed out. So no device can skip ahead or starve a round. The records of two
//! devices that cannot both be corrupt waive those conditions.

use alloc::vec::Vec;

use super::Protocol;
use super::delivery::Deliveries;
use super::neighbors::{Neighbor, select_neighbors};
use super::round::{RoundState, Seal};
use crate::ids::collect_unique_nodes;
use crate::timing::get_next_attempt;
use crate::wire::{Message, Record, RoundProof, Signed, StartRequest};
use crate::{Instant, NodeId, Round};

/// Hop times after which a neighbor that has not followed into a round is sent a signed request.
const FOLLOW_HOPS: u32 = 10;
/// The marks of a larger fleet that boots together would bloat the census, so a device omits its mark where only a
/// quorum that lost its disks, or a group that did so in the first round, can have signed before.
const MAX_MARKED_NODE_COUNT: usize = 128;

/// This device's request for the next round.
#[derive(Default)]
pub(super) struct OwnRequest {
    round: Round,
    attempt: u8,
    /// When to repeat it, since a neighbor may have lost it in a restart.
    pub due: Instant,
}

/// Why a device enters a round without a certificate of it.
pub(super) enum Cause {
    Schedule,
    Request(Signed<StartRequest>),
}

impl Protocol {
    pub(super) fn has_proof_before(&self, round: Round) -> bool {
        let proven = self
            .store
            .state
            .proof
            .as_ref()
            .map_or(self.environment.mesh.get_base_round(), |proof| proof.header.round);
        proven.get_next() >= round
    }

    /// Notes a verified certificate of `round`, and enters that round if it is ahead.
    pub(super) fn observe_proof(&mut self, round: Round, build_proof: impl FnOnce() -> RoundProof) {
        if !self.has_proof_before(round.get_next()) {
            self.store.state.proof = Some(build_proof());
        }
        if round > self.current.round {
            self.enter_round(round, None);
            // A request stops at a bridge whose far side is still busy with the round before, but its proof does not.
            for index in 0..self.neighbors.len() {
                if self.recovery.is_complete() && !self.neighbors[index].has_entered(round) {
                    self.send_hello(index);
                }
            }
        }
    }

    pub(super) fn enter_round(&mut self, round: Round, cause: Option<Cause>) {
        let (mesh, now) = (self.environment.mesh.clone(), self.environment.now);
        let has_listened = self.has_listened();
        let is_up_to_date =
            self.recovery.is_round_confirmed || (has_listened && now >= self.get_listening_end());
        let may_omit_mark = has_listened && cause.is_some() && mesh.get_node_count() > MAX_MARKED_NODE_COUNT;
        self.recovery.is_rejoin_listed = self.recovery.is_rejoining && !may_omit_mark;
        let state = self
            .next
            .take()
            .filter(|next| next.round == round)
            .unwrap_or_else(|| RoundState::new(&self.environment, round));
        let left = core::mem::replace(&mut self.current, state);
        self.current.witness.evidence.remove_outdated_records(&left.witness.evidence);
        let basis = left.pipeline.basis.as_ref();
        let is_successor = left.round.get_next() == round;
        self.carry_over_absences(&left);
        let is_finished = left.is_finished() || left.round == mesh.get_base_round();
        // A round that a catch-up only passed through says nothing about the timeouts.
        let has_taken_part = left.get_record().is_some();
        self.unfinished_count =
            if is_finished { 0 } else { self.unfinished_count.saturating_add(has_taken_part.into()) };
        self.previous_census = basis.filter(|_| is_successor).map(|basis| basis.root.clone());
        (self.current.entered, self.current.progressed) = (now, now);
        self.current.deliveries = Deliveries::new(&self.environment, self.unfinished_count);
        // What neighbors relayed during an outage must not slow the round that follows it.
        if !is_finished {
            self.neighbors.iter_mut().for_each(Neighbor::reset_budgets);
        }
        self.current.is_scheduled = matches!(cause, Some(Cause::Schedule));
        // A device that always joins late would otherwise never be counted. Its record says that it is rejoining.
        let was_missed =
            is_successor && basis.is_some_and(|basis| basis.census.missing.contains(self.environment.node));
        let is_new = cause.is_some() || self.own_request.round == round || (is_up_to_date && is_successor);
        let is_running = !is_new && !was_missed;
        self.current.seal = if self.may_seal(is_running) { Seal::Requested } else { Seal::Forbidden };
        self.freshness.count_round();
        self.previous = Some(left);
        self.store.state.round = round;
        self.store.request_write();
        if let Some(Cause::Request(request)) = cause {
            self.environment.broadcast_message(&Message::Start(request.clone()), None);
            self.current.start_request = Some(request);
        }
        let requesters = self.list_requesters(is_finished);
        self.schedule.record_entry(now, self.current.is_scheduled, &requesters);
    }

    /// Continues the absence timers from `left`, the round just left, unless this device may have missed a census.
    fn carry_over_absences(&mut self, left: &RoundState) {
        let (mesh, age) = (self.environment.mesh.clone(), self.environment.now - left.entered);
        let (basis, is_successor) =
            (left.pipeline.basis.as_ref(), left.round.get_next() == self.current.round);
        let quorum_census = basis.filter(|basis| basis.has_quorum()).map(|basis| &basis.census);
        let is_contiguous = match quorum_census {
            Some(_) => {
                is_successor || age <= mesh.get_policy().period + self.environment.timing.get_stall_timeout()
            }
            // No round has begun under this manifest, so the absences are those that it inherited.
            None if left.round == mesh.get_base_round() && is_successor => true,
            None => age < self.environment.timing.get_sweep_time(),
        };
        self.absence.start_round(is_contiguous);
        if let Some(census) = quorum_census {
            self.avoid_devices(census);
        }
    }

    /// Returns the devices whose budgets pay for the current round. `was_finished` describes the round before.
    fn list_requesters(&self, was_finished: bool) -> Vec<NodeId> {
        // Every neighbor that asked for the round pays for it, so that budgets do not add up. All devices ask for a
        // round after an unfinished one, so only one pays then.
        let own_requests = self.neighbors.iter().filter_map(|neighbor| {
            neighbor
                .start_request
                .as_ref()
                .filter(|request| was_finished && request.content.node == neighbor.node)
        });
        let requesters = own_requests
            .chain(&self.current.start_request)
            .filter(|request| request.content.round == self.current.round && !self.current.is_scheduled)
            .map(|request| request.content.node);
        collect_unique_nodes(requesters)
    }

    /// Returns whether the current round began before this boot.
    pub(super) fn is_round_restored(&self) -> bool {
        !self.recovery.is_complete() || self.current.round <= self.recovery.restored_round
    }

    fn find_cause(&mut self, next: Round) -> Option<Cause> {
        let shows_schedule =
            |record: &Signed<Record>| record.content.round == next && record.content.is_scheduled;
        let is_neighbor_scheduled =
            self.neighbors.iter().any(|neighbor| neighbor.record.as_deref().is_some_and(shows_schedule));
        if self.schedule.poll_start(&mut self.environment)
            || (is_neighbor_scheduled && self.schedule.allows_scheduled_round(&self.environment))
        {
            return Some(Cause::Schedule);
        }
        let mut requests = self
            .neighbors
            .iter()
            .filter_map(|neighbor| Some((neighbor.node, neighbor.start_request.as_ref()?)));
        let request = requests.find(|(sender, Signed { content, .. })| {
            content.round == next
                && self.schedule.has_budget(&mut self.environment, content.node, *sender != content.node)
        });
        request.map(|(_, request)| Cause::Request(request.clone()))
    }

    /// Once a census has stayed incomplete for a stall timeout, routes avoid the devices that it lacks, and what it
    /// lacks is sent again. A device behind more faults than an envelope can discover is then counted, not absent.
    fn reroute_late_census(&mut self) {
        let basis = self.current.pipeline.basis.as_ref().filter(|_| !self.current.deliveries.has_rerouted);
        let Some(basis) = basis.filter(|basis| !basis.census.is_accepted && basis.has_quorum()) else {
            return;
        };
        if self.environment.is_due(self.current.entered + self.environment.timing.get_stall_timeout()) {
            let census = basis.census.clone();
            self.avoid_devices(&census);
            self.current.deliveries.restart_uncovered(&mut self.environment, &census);
        }
    }

    /// Starts or requests the next round when that is called for. Returns whether this device entered one.
    pub(super) fn advance_lifecycle(&mut self) -> bool {
        let next = self.current.round.get_next();
        self.send_request_to_lagging_neighbors();
        self.reroute_late_census();
        let cause = self.find_cause(next).or_else(|| self.request_round(next));
        let is_entering = cause.is_some() && (self.may_leave_round() || self.is_left_behind());
        if is_entering {
            self.enter_round(next, cause);
        }
        is_entering
    }

    /// Asks the neighbors for the round `next` if this device needs it. The requester enters only when a neighbor
    /// returns the request, so a refused one changes nothing. Returns a cause if there is no neighbor to ask.
    fn request_round(&mut self, next: Round) -> Option<Cause> {
        if !self.needs_early_round() || !self.may_leave_round() {
            return None;
        }
        if self.own_request.round != next {
            self.own_request = OwnRequest { round: next, ..OwnRequest::default() };
        }
        let (environment, OwnRequest { attempt, due, .. }) = (&mut self.environment, &mut self.own_request);
        if !environment.is_due(*due) {
            return None;
        }
        (*due, *attempt) = (
            environment.now + environment.timing.get_retry_interval(0, *attempt),
            get_next_attempt(*attempt),
        );
        environment.is_due(*due);
        let request = environment.sign(StartRequest { round: next, node: environment.node });
        environment.broadcast_message(&Message::Start(request.clone()), None);
        self.neighbors.is_empty().then_some(Cause::Request(request))
    }

    /// Sends a signed request to neighbors that did not follow into a round that began without one.
    fn send_request_to_lagging_neighbors(&mut self) {
        let (round, node) = (self.current.round, self.environment.node);
        if !(self.current.is_scheduled || self.is_round_restored())
            || round == self.environment.mesh.get_base_round()
            || self.current.start_request.is_some()
            || self.current.pipeline.basis.is_some()
        {
            return;
        }
        let lagging_neighbors = select_neighbors(&self.neighbors, |neighbor| !neighbor.has_entered(round));
        if !lagging_neighbors.is_empty()
            && self
                .environment
                .is_due(self.current.entered + self.environment.timing.get_timeout(FOLLOW_HOPS))
        {
            let request = self.environment.sign(StartRequest { round, node });
            lagging_neighbors.into_iter().for_each(|neighbor| {
                self.environment.send_message(neighbor, Message::Start(request.clone()))
            });
            self.current.start_request = Some(request);
        }
    }
}
