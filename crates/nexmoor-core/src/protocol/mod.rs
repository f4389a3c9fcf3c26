//! The protocol above the link: rounds, witnesses, iterations and labels.
//!
//! Handlers only store what arrives. [`Protocol::advance_state`] then does whatever has become possible or due, so
//! the outcome does not depend on the order of arrival.

mod absence;
mod certificates;
mod delivery;
mod details;
mod envelopes;
mod environment;
mod escalation;
mod freshness;
mod handover;
mod hosting;
mod inbound;
mod labels;
mod lifecycle;
mod neighbors;
mod obsolescence;
mod parameters;
mod pipeline;
mod pubsub;
mod record_search;
mod recovery;
mod relay_audit;
mod relay_budget;
mod root_flood;
mod round;
mod route_probes;
mod schedule;
mod sites;
mod store;
mod stored_state;
mod submissions;
mod transitions;
mod witness;

use alloc::collections::VecDeque;
use alloc::vec::Vec;

use self::absence::Absence;
pub(crate) use self::environment::{Environment, LinkCommand};
use self::freshness::Freshness;
use self::handover::Handover;
use self::hosting::WarmStarts;
use self::labels::{LabelView, Labels};
use self::lifecycle::OwnRequest;
use self::neighbors::{Neighbor, build_neighbors};
use self::obsolescence::is_obsolete;
use self::parameters::Parameters;
use self::pubsub::Pubsub;
use self::record_search::RecordSearch;
use self::recovery::Recovery;
use self::root_flood::RootFlood;
use self::round::RoundState;
use self::route_probes::RouteProbes;
use self::schedule::Schedule;
use self::store::Store;
use self::stored_state::StoredState;
use self::submissions::Submissions;
use crate::crypto::Digest;
use crate::interface::{AgentConfig, NeighborStatus, StartError, Status};
use crate::routing::DuplicateFilter;
use crate::time::Duration;
use crate::timing::Timing;
use crate::wire::{Certified, Envelope, Item, Message};
use crate::{Answer, Event, Instant, Reason, Round};

pub(crate) struct Protocol {
    pub environment: Environment,
    /// When a neighbor last acknowledged a message.
    pub last_contact: Instant,
    neighbors: Vec<Neighbor>,
    store: Store,
    submissions: Submissions,
    parameters: Parameters,
    recovery: Recovery,
    record_search: RecordSearch,
    schedule: Schedule,
    absence: Absence,
    freshness: Freshness,
    current: RoundState,
    /// Collects the items of the next round that arrive before this device enters it.
    next: Option<RoundState>,
    /// Serves details and records of the round before to devices that lag.
    previous: Option<RoundState>,
    /// The best census of the round before the current one.
    previous_census: Option<Certified>,
    /// The number of rounds in a row that this device left unfinished.
    unfinished_count: u32,
    own_request: OwnRequest,
    duplicates: DuplicateFilter,
    /// When a neighbor last sent a repeated item.
    last_repetition: Option<Instant>,
    root_flood: RootFlood,
    warm_starts: WarmStarts,
    labels: Labels,
    pubsub: Pubsub,
    pub handover: Handover,
}

impl Protocol {
    pub fn new(config: &AgentConfig, now: Instant, unix_time: Duration) -> Result<Self, StartError> {
        let mut environment = Environment {
            mesh: config.mesh.clone(),
            stages: config.stages.clone(),
            node: config.node,
            signing_key: config.keys.to_signing_key(),
            verifier: config.verifier.clone(),
            now,
            timing: Timing::new(&config.mesh),
            avoided: Vec::new(),
            route_probes: RouteProbes::default(),
            next_timeout: now,
            link_commands: VecDeque::new(),
            envelopes: VecDeque::new(),
            events: VecDeque::new(),
        };
        let device = config.mesh.get_manifest().devices.get(config.node.to_index());
        if device
            .is_none_or(|device| device.signing_key != environment.signing_key.verifying_key().to_bytes())
        {
            return Err(StartError::WrongKey(
                device.map(|device| device.name.as_str().into()).unwrap_or_default(),
            ));
        }
        let decoded = config.stored_state.as_deref().map(StoredState::decode).transpose()?;
        if matches!(decoded, Some(None)) {
            environment.events.push_back(Event::StoredStateDamaged);
        }
        let state = decoded.flatten().unwrap_or_default().migrate_state(&environment)?;
        let mut schedule = Schedule::default();
        schedule.set_wall_clock(config.mesh.get_policy(), now, unix_time);
        Ok(Self {
            last_contact: now,
            neighbors: build_neighbors(&config.mesh, config.node),
            current: RoundState::new(&environment, state.round),
            store: Store::new(state, unix_time),
            submissions: Submissions::new(Digest::compute("boot nonce", &config.seed)),
            parameters: Parameters::default(),
            recovery: Recovery::new(now),
            record_search: RecordSearch::default(),
            schedule,
            absence: Absence::default(),
            freshness: Freshness::default(),
            next: None,
            previous: None,
            previous_census: None,
            unfinished_count: 0,
            own_request: OwnRequest::default(),
            duplicates: DuplicateFilter::default(),
            last_repetition: None,
            root_flood: RootFlood::default(),
            warm_starts: WarmStarts::new(),
            labels: Labels::default(),
            pubsub: Pubsub::new(&config.seed),
            handover: Handover::default(),
            environment,
        })
    }

    /// Does everything that is possible or due, and sets the environment's next timeout.
    pub fn advance_state(&mut self) {
        loop {
            self.environment.next_timeout = Instant::NEVER;
            self.advance_handover();
            self.advance_recovery();
            self.advance_submissions();
            self.advance_parameters();
            self.root_flood.send_due_copies(&mut self.environment, &self.neighbors);
            self.advance_pubsub();
            self.advance_audits();
            let mut has_changed = false;
            if self.recovery.is_complete() {
                self.advance_record_search();
                self.advance_route_probes();
                if self.current.round > self.environment.mesh.get_base_round() {
                    let boot_nonce = self.submissions.get_boot_nonce();
                    let Self { environment, absence, store, warm_starts, .. } = self;
                    for certified in
                        self.current.advance_round(environment, absence, store, warm_starts, boot_nonce)
                    {
                        self.handle_certified(&certified, None);
                        has_changed = true;
                    }
                }
                if !has_changed {
                    // The answers of a round that has just finished are reported before the next one starts.
                    self.update_labels();
                    has_changed = self.advance_lifecycle();
                }
            } else {
                self.update_labels();
            }
            while let Some(envelope) = self.environment.envelopes.pop_front() {
                has_changed |= self.handle_envelope(None, envelope, 0);
            }
            if !has_changed {
                return;
            }
        }
    }

    fn update_labels(&mut self) {
        let staleness = self.get_staleness().or(self.may_be_behind().then_some(Reason::CatchingUp));
        let is_catching_up = !self.recovery.is_complete();
        let view = LabelView { state: &self.current, neighbors: &self.neighbors, is_catching_up, staleness };
        self.labels.update_answers(&mut self.environment, &view);
    }

    pub fn set_wall_clock(&mut self, unix_time: Duration) {
        self.schedule.poll_start(&mut self.environment);
        self.schedule.set_wall_clock(self.environment.mesh.get_policy(), self.environment.now, unix_time);
    }

    /// Returns a value that changes whenever more envelopes may have become obsolete.
    pub fn get_progress(&self) -> (Round, Instant) {
        (self.current.round, self.current.progressed)
    }

    /// Returns whether an unsent message is no longer worth its airtime.
    pub fn is_obsolete(&self, message: &Message) -> bool {
        match message {
            // Relays keep a fetch for one more round, but its requester has no use for the reply.
            Message::Routed(Envelope { item: Item::Fetch(fetch), .. })
                if fetch.content.requester == self.environment.node =>
            {
                fetch.content.round < self.current.round
            }
            Message::Routed(envelope) => {
                let mesh = &self.environment.mesh;
                is_obsolete(mesh, self.current.round, &self.current.pipeline, envelope)
            }
            _ => message.get_round().is_some_and(|round| round.get_next() < self.current.round),
        }
    }

    pub fn get_answers(&self) -> &[Answer] {
        &self.labels.answers
    }

    pub fn get_last_settled_answer(&self, stage_index: usize) -> Option<&Answer> {
        self.labels.last_settled.get(stage_index)?.as_ref()
    }

    pub fn get_status(
        &self,
        now: Instant,
        get_round_trip_time: impl Fn(usize) -> Duration,
        pending_bytes: usize,
    ) -> Status {
        let census =
            self.current.pipeline.basis.as_ref().map(|basis| &basis.root).or(self.previous_census.as_ref());
        let neighbors = self.neighbors.iter().enumerate().map(|(index, neighbor)| NeighborStatus {
            node: neighbor.node,
            is_responsive: neighbor.is_responsive,
            is_caught: neighbor.is_caught(self.current.round),
            round_trip_time: get_round_trip_time(index),
        });
        Status {
            round: self.current.round,
            incarnation: self.store.state.incarnation,
            is_catching_up: !self.recovery.is_complete(),
            is_in_contact: self.is_in_contact(now),
            input: self.store.state.input.as_ref().map(|input| input.values.clone()),
            parameters: self
                .store
                .state
                .parameters
                .iter()
                .map(|parameter| parameter.signed.clone())
                .collect(),
            suspects: census
                .and_then(|root| root.get_census())
                .map_or_else(Vec::new, |census| census.suspects.iter().collect()),
            neighbors: neighbors.collect(),
            pending_bytes,
        }
    }
}
