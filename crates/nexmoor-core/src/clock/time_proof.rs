//! Lets the council share one check of the clocks: the proposer has a majority of the sample certify a time that has passed.
//!
//! That time, plus the monotonic time since, is a lower bound of the sample's time. A member whose clock is in doubt binds a
//! cycle without a poll of its own only if that bound lies in the cycle or after it, so the cycle is not a future one.
//! A proof counts only until the next decision, since the sample's clocks may have been ahead when they signed it.

use alloc::sync::Arc;

use super::{CLOCK_TOLERANCE_US, SAMPLE_SIZE, has_unconfirmed_gap, select_sample};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::rpc::{OutboundRequest, Topic};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::time::Duration;
use crate::transport::Audience;
use crate::wire::{Certificate, ConfirmationStatus, PassedTime, RequestBody, Statement, Threshold};
use crate::{Instant, Mesh};

/// The monotonic clock may be fast by the reciprocal of this.
const DRIFT_DIVISOR: u32 = 10_000;

fn build_threshold(mesh: &Mesh) -> Threshold {
    let members = select_sample(mesh).members;
    Threshold {
        count: members.len() / 2 + 1,
        members,
        needs_common_neighbor: false,
        late_members: Default::default(),
    }
}

/// Returns whether a clock that shows `time` has passed `statement` within the last period.
fn has_passed_recently(environment: &Environment, statement: &PassedTime, time: Duration) -> bool {
    let age =
        (time + Duration::from_micros(CLOCK_TOLERANCE_US)).checked_sub(Duration::from_secs(statement.unix_s));
    age.is_some_and(|age| age <= environment.get_cycle_position().period)
}

/// Returns the statement that `unix_s` has passed since the latest decision.
fn build_statement(runtime: &Runtime, unix_s: u64) -> PassedTime {
    let latest = runtime.get_latest_proposal();
    PassedTime { unix_s, round: latest.round, nonce: Digest::compute("time nonce", &**latest).to_prefix() }
}

/// Signs `statement` if `time`, which is that of this device's neighborhood, confirms it.
pub(super) fn handle_sign_request(
    runtime: &mut Runtime,
    header: &RequestHeader,
    statement: &PassedTime,
    time: Duration,
) {
    match has_passed_recently(&runtime.environment, statement, time) {
        true => runtime.send_vote(header.author, statement.get_digest(&runtime.environment.mesh)),
        false => runtime.send_confirmation(header.author, header.statement, ConfirmationStatus::Unable),
    }
}

/// Takes the proposer's `certificate` as the lower bound of the time.
pub(crate) fn handle_time_proof(
    runtime: &mut Runtime,
    header: &RequestHeader,
    certificate: &Arc<Certificate<PassedTime>>,
) -> Verdict {
    let environment = &runtime.environment;
    if has_passed_recently(environment, &certificate.content, environment.get_mesh_time())
        && environment.verify_certificate(&build_threshold(&environment.mesh), certificate).is_some()
    {
        let PassedTime { unix_s, round, .. } = certificate.content;
        if round >= runtime.get_next_round() {
            return Verdict::Lacking(alloc::vec![runtime.describe_lacking_decision()]);
        }
        if certificate.content == build_statement(runtime, unix_s) {
            let bound = TimeBound { time: Duration::from_secs(unix_s), arrival: environment.now };
            runtime.clock_checks.bound.take_if(|held| held.time < bound.time);
            runtime.clock_checks.bound.get_or_insert(bound);
        }
    }
    runtime.send_confirmation(header.author, header.statement, ConfirmationStatus::Done);
    Verdict::Done
}

/// A Unix `time` that a majority of the sample had passed at `arrival`.
#[derive(Clone, Copy)]
pub(super) struct TimeBound {
    time: Duration,
    arrival: Instant,
}

impl TimeBound {
    /// Returns whether the bound shows that `cycle` has started.
    pub fn has_reached_cycle(&self, environment: &Environment, cycle: u64) -> bool {
        let elapsed = environment.now - self.arrival;
        self.time + elapsed - elapsed / DRIFT_DIVISOR >= environment.mesh.get_policy().get_cycle_start(cycle)
    }
}

struct Proof {
    cycle: u64,
    statement: PassedTime,
    certificate: Option<Arc<Certificate<PassedTime>>>,
}

/// The leading proposer's side, with the proof of the current cycle.
#[derive(Default)]
pub(super) struct TimeProver(Option<Proof>);

impl TimeProver {
    /// Has the time certified once in each cycle that the council cannot bind without a check, and sends it the certificate.
    pub fn advance_proof(&mut self, runtime: &mut Runtime) -> Option<()> {
        let (environment, checks) = (&runtime.environment, &runtime.clock_checks);
        let (cycle, node) = (environment.get_cycle_position().cycle, environment.node);
        let round = runtime.get_latest_proposal().round;
        self.0.take_if(|proof| {
            proof.cycle != cycle || (proof.certificate.is_none() && proof.statement.round != round)
        });
        // After a gap, any member may have started since the previous proof.
        let is_needed = has_unconfirmed_gap(runtime, cycle)
            || (checks.has_jumped && (self.0.is_some() || !super::is_cycle_proven(runtime, cycle)));
        (is_needed && environment.mesh.get_node_count() > SAMPLE_SIZE).then_some(())?;
        let configuration = runtime.get_configuration();
        (configuration.roots.iter().any(|root| root.contains(node))
            && !runtime.get_latest_proposal().used_cycles.contains(cycle)
            && runtime.select_leader(&configuration.list_proposers()) == Some(node))
        .then_some(())?;
        let unix_s = environment.get_mesh_time().as_secs();
        let Proof { statement, certificate, .. } = self.0.get_or_insert_with(|| Proof {
            cycle,
            statement: build_statement(runtime, unix_s),
            certificate: None,
        });
        if certificate.is_none() {
            let threshold = build_threshold(&environment.mesh);
            let build_body = || RequestBody::SignTime(*statement);
            *certificate = Some(
                runtime.poll_certificate(Topic::SignTime, threshold, statement, build_body)?.to_certificate(),
            );
        }
        let certificate = certificate.clone()?;
        runtime.publish_request(
            Topic::TimeProof,
            Digest::compute("time proof", statement),
            || RequestBody::TimeProof(certificate),
            |item| {
                let members = configuration.council.members.iter().copied().chain([node]);
                OutboundRequest::new(Audience::Each, crate::ids::collect_unique_ids(members), item)
            },
        );
        Some(())
    }
}
