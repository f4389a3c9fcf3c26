//! Keeps the mesh time, which the schedule follows, the same at all devices.
//!
//! It is the median of the neighborhood's wall clocks, which costs no traffic. Adjacent devices can share one error, so a
//! device that finds a disagreement polls a reference: a committee member polls a fixed sample of the mesh, and any other
//! device its collecting site. A corrected device disagrees with its other neighbors, so the correction spreads.

mod time_proof;

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

pub(crate) use self::time_proof::handle_time_proof;
use self::time_proof::{TimeBound, TimeProver};
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::manifest::Committee;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::{RequestHeader, Runtime, Verdict};
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{PassedTime, Proposal, RequestBody};
use crate::{Instant, Mesh, NodeId, ZoneId};

/// A smaller difference between two clocks is within the error of measuring it.
pub(crate) const CLOCK_TOLERANCE_US: u64 = 1_000_000;
/// The number of devices whose clocks are the reference.
const SAMPLE_SIZE: usize = 16;
/// A monotonic clock with an error of 100 ppm drifts by a third of the tolerance in this time.
const REFERENCE_LIFETIME: Duration = Duration::from_secs(3600);
/// The interval between polls that correct nothing doubles up to this many times.
const MAX_DOUBLING_COUNT: u32 = 5;

/// The unit of the times that devices send each other.
const DECISECOND_US: i64 = 100_000;

pub(crate) fn convert_to_deciseconds(time: Duration) -> u64 {
    (time.as_micros() / DECISECOND_US as u128) as u64
}

/// Returns the Unix time minus the monotonic time, in microseconds, by a clock that showed `unix_ds` between `sent` and
/// now. A long round trip allows many values, and proves nothing against `expected_us` if that is one of them.
pub(crate) fn estimate_offset_us(
    environment: &Environment,
    unix_ds: u64,
    sent: Instant,
    expected_us: i64,
) -> Option<i64> {
    let lowest_us =
        i64::try_from(unix_ds).ok()?.checked_mul(DECISECOND_US)?.checked_sub(environment.now.0 as i64)?;
    let width_us = (environment.now - sent).as_micros() as i64 + DECISECOND_US;
    Some(match (lowest_us..=lowest_us.checked_add(width_us)?).contains(&expected_us) {
        true => expected_us,
        false => lowest_us + width_us.min(CLOCK_TOLERANCE_US as i64) / 2,
    })
}

/// Returns devices that are spread evenly over the zones, so that no area has more than its share. The council would not
/// do, since it is near the root. A larger mesh has up to twice as many, since 39% of its area can hold half of 16.
fn select_sample(mesh: &Mesh) -> Committee {
    let nodes = mesh.get_zone_nodes(ZoneId::ROOT);
    let count = (nodes.len() / 4).clamp(SAMPLE_SIZE, 2 * SAMPLE_SIZE).min(nodes.len());
    Committee::new((0..count).map(|index| nodes[(2 * index + 1) * nodes.len() / (2 * count)]).collect())
}

fn send_reading(runtime: &mut Runtime, header: &RequestHeader, time: Duration) {
    let body = RequestBody::ClockReading { unix_ds: convert_to_deciseconds(time) };
    let reply = runtime.sign_request(header.statement, body);
    runtime.send_reply(header.author, &reply);
}

/// Refuses a request whose time contradicts the mesh time, by replying with that time. Either may be the wrong one, so both
/// devices poll, and the author then repeats or replaces its request.
pub(crate) fn refuse_time(runtime: &mut Runtime, header: &RequestHeader) {
    runtime.environment.request_clock_poll();
    send_reading(runtime, header, runtime.environment.get_mesh_time());
}

/// Refuses the request to prepare `proposal`, which does not fit the mesh time. If its cycle has only just ended, a queue explains
/// that, and only its author polls. A poll by every member would delay the next round too.
pub(crate) fn refuse_proposal(runtime: &mut Runtime, header: &RequestHeader, proposal: &Proposal) {
    let (environment, time) = (&runtime.environment, runtime.environment.get_mesh_time());
    let is_late = proposal.get_binding_cycle().is_some_and(|cycle| {
        let end = environment.mesh.get_policy().get_cycle_start(cycle.saturating_add(1));
        (end..end.saturating_add(environment.timing.get_round_timeout())).contains(&time)
    });
    match is_late && !runtime.clock_checks.has_jumped {
        true => send_reading(runtime, header, time),
        false => refuse_time(runtime, header),
    }
}

/// What this boot has done to check the median of its neighborhood.
#[derive(Default)]
pub(crate) struct ClockChecks {
    /// Whether a poll has ended, with or without a result.
    has_polled: bool,
    /// Whether that median has jumped since.
    has_jumped: bool,
    /// Whether the mesh time has been [in a bound cycle](is_time_in_bound_cycle), which confirms that time as well as a poll.
    has_matched_log: bool,
    /// The result of the latest poll, as a Unix time minus the monotonic time.
    polled_offset_us: Option<i64>,
    /// Whether the date of an input needs another poll.
    is_check_requested: bool,
    /// What the proposer has proven since the latest jump.
    bound: Option<TimeBound>,
}

/// Returns whether the latest poll of this boot has confirmed the current mesh time.
pub(crate) fn is_time_checked(runtime: &Runtime) -> bool {
    let offset_us = runtime.environment.get_mesh_offset_us();
    runtime
        .clock_checks
        .polled_offset_us
        .is_some_and(|polled_us| polled_us.abs_diff(offset_us) <= 3 * CLOCK_TOLERANCE_US)
}

/// Without replicas, an answer to a poll states its time only if that is checked. A device may have started in an area of
/// wrong clocks, or they may have jumped since. Returns whether that time [waits for a poll](poll_pending_check). A failed
/// poll is repeated.
pub(crate) fn poll_answer_time_check(runtime: &mut Runtime) -> bool {
    let needs_poll = runtime.environment.mesh.get_policy().input_replicas == 0 && !is_time_checked(runtime);
    if needs_poll {
        request_time_check(runtime);
    }
    needs_poll && poll_pending_check(runtime)
}

/// Requests a poll unless the mesh time is checked. The device may lie so deep in an area of wrong clocks that no neighbor
/// has disagreed yet.
pub(crate) fn request_time_check(runtime: &mut Runtime) {
    if !is_time_checked(runtime) && !core::mem::replace(&mut runtime.clock_checks.is_check_requested, true) {
        runtime.environment.request_pass();
    }
}

/// Returns whether a vote for a batch, which dates inputs, [waits for a poll](poll_pending_check).
pub(crate) fn poll_time_check(runtime: &mut Runtime) -> bool {
    runtime.environment.mesh.get_policy().max_input_age.is_some() && poll_pending_check(runtime)
}

/// Returns whether the mesh time waits for a poll, and requests that. A failed poll ends the wait.
fn poll_pending_check(runtime: &mut Runtime) -> bool {
    let ClockChecks { has_polled, has_jumped, polled_offset_us, .. } = runtime.clock_checks;
    let has_failed = has_polled && !has_jumped && polled_offset_us.is_none();
    let needs_poll = !is_time_checked(runtime) && !has_failed;
    if needs_poll {
        request_time_check(runtime);
    }
    needs_poll
}

fn find_latest_binding_cycle(runtime: &Runtime) -> Option<u64> {
    runtime.get_latest_proposal().get_header()?.get_latest_binding_cycle()
}

/// Returns whether the mesh time is in the latest bound cycle. A round that is prepared at the end of its cycle is decided
/// up to a round timeout after that.
fn is_time_in_bound_cycle(runtime: &Runtime) -> bool {
    let environment = &runtime.environment;
    let (policy, timeout) = (environment.mesh.get_policy(), environment.timing.get_round_timeout());
    find_latest_binding_cycle(runtime).is_some_and(|cycle| {
        let end = policy.get_cycle_start(cycle.saturating_add(1)).saturating_add(timeout);
        (policy.get_cycle_start(cycle)..end).contains(&environment.get_mesh_time())
    })
}

/// Returns whether the log has skipped cycles before `cycle`, and nothing has confirmed the mesh time in this boot.
fn has_unconfirmed_gap(runtime: &Runtime, cycle: u64) -> bool {
    let ClockChecks { has_polled, has_matched_log, .. } = runtime.clock_checks;
    !has_polled
        && !has_matched_log
        && find_latest_binding_cycle(runtime).is_some_and(|latest| cycle > latest.saturating_add(1))
}

/// Returns whether a vote for a summary [waits for a poll](poll_pending_check), since its time selects the cycle of a state
/// and the mesh time is in doubt: it has jumped, skips cycles or precedes the latest bound one.
pub(crate) fn poll_state_time_check(runtime: &mut Runtime) -> bool {
    let cycle = runtime.environment.get_cycle_position().cycle;
    let is_doubtful = runtime.clock_checks.has_jumped
        || has_unconfirmed_gap(runtime, cycle)
        || find_latest_binding_cycle(runtime) > Some(cycle);
    runtime.environment.mesh.get_manifest().workflow.has_state() && is_doubtful && poll_pending_check(runtime)
}

fn is_cycle_proven(runtime: &Runtime, cycle: u64) -> bool {
    runtime.clock_checks.bound.is_some_and(|bound| bound.has_reached_cycle(&runtime.environment, cycle))
}

/// Returns whether a vote for `proposal` waits for a poll, since it binds a cycle after a jump of the clocks or after a
/// gap, and no [proof](time_proof) shows that cycle to have started. Most of the council may lie so deep in an area of wrong
/// clocks that no neighbor has disagreed yet.
pub(crate) fn poll_cycle_check(runtime: &mut Runtime, proposal: &Proposal) -> bool {
    let is_doubtful = proposal.get_binding_cycle().is_some_and(|cycle| {
        (runtime.clock_checks.has_jumped || has_unconfirmed_gap(runtime, cycle))
            && !is_cycle_proven(runtime, cycle)
    });
    let needs_poll = is_doubtful && runtime.environment.mesh.get_node_count() > SAMPLE_SIZE;
    if needs_poll {
        runtime.environment.request_clock_poll();
    }
    needs_poll
}

/// The result of a poll. Each offset is a Unix time minus the monotonic time.
#[derive(Clone, Copy)]
struct Reference {
    offset_us: i64,
    /// The median of the neighborhood at that time.
    local_offset_us: i64,
    time: Instant,
    /// False if it only holds a mesh time that no poll has confirmed.
    is_polled: bool,
}

struct Poll {
    start: Instant,
    committee: Committee,
    is_for_site: bool,
    /// Whether anything contradicts the mesh time. Otherwise a result that confirms it is no reference, which would delay a step.
    has_doubt: bool,
    offsets_us: BTreeMap<NodeId, i64>,
}

impl Poll {
    /// Returns the median of the replies, if a majority of the committee agrees with it, or if a quorum has replied and
    /// no more replies are expected. Of two medians, the one nearer to `preferred_us` counts.
    fn find_median_us(&self, preferred_us: i64, is_final: bool) -> Option<i64> {
        let mut offsets_us = Vec::from_iter(self.offsets_us.values().copied());
        offsets_us.sort_unstable();
        let count = offsets_us.len();
        let medians_us = [*offsets_us.get(count / 2)?, offsets_us[(count - 1) / 2]];
        let median_us = medians_us.into_iter().min_by_key(|median_us| median_us.abs_diff(preferred_us))?;
        offsets_us.retain(|offset_us| offset_us.abs_diff(median_us) <= CLOCK_TOLERANCE_US);
        (offsets_us.len() * 2 > self.committee.members.len()
            || (is_final && count >= self.committee.quorum.into()))
        .then_some(median_us)
    }
}

#[derive(Default)]
pub(crate) struct Clock {
    /// The median of the neighborhood's wall clocks, minus the monotonic time, or 0 before the first pass.
    local_offset_us: i64,
    reference: Option<Reference>,
    poll: Option<Poll>,
    /// The statement of the latest poll, whose replies may arrive after its end.
    nonce: Digest,
    /// Since when a neighbor's mesh time has differed from this device's.
    disagreement_start: Option<Instant>,
    /// The earliest start of the next poll, and the number of polls since one has corrected the mesh time.
    backoff: (Instant, u32),
    /// When the latest poll has ended.
    poll_end: Instant,
    prover: TimeProver,
    /// The offset of the mesh time, while that rests on more than this device's clock.
    corroborated_offset_us: Option<i64>,
}

impl Clock {
    /// Continues from the clock of the previous manifest, which ran in the same process.
    pub fn inherit_state(&mut self, predecessor: &Self) {
        self.reference = predecessor.reference;
        self.corroborated_offset_us = predecessor.corroborated_offset_us;
    }

    /// Returns whether the neighbors or a poll support the mesh time. Any disagreement that prevents this starts a poll.
    pub fn is_time_corroborated(&self) -> bool {
        self.corroborated_offset_us.is_some()
    }

    fn update_corroboration(&mut self, runtime: &Runtime) {
        let (environment, neighbors) =
            (&runtime.environment, &runtime.transport.forwarder.detector.neighbors);
        let tolerance = Duration::from_micros(CLOCK_TOLERANCE_US).max(environment.timing.get_timeout(0) * 3);
        let offset_us = environment.get_mesh_offset_us();
        // A switch of the manifest discards the neighbors' readings.
        let is_supported = match neighbors.has_no_clock_reading() {
            true => self
                .corroborated_offset_us
                .is_some_and(|held_us| held_us.abs_diff(offset_us) <= CLOCK_TOLERANCE_US),
            false => neighbors.has_majority_mesh_time(environment, tolerance),
        };
        self.corroborated_offset_us = (is_supported || is_time_checked(runtime)).then_some(offset_us);
    }

    /// Returns whether the mesh time follows the result of a poll.
    fn has_reference(&self) -> bool {
        self.reference.is_some_and(|reference| reference.is_polled)
    }

    /// Sets the mesh time from the neighbors' clocks and the reference. After a jump, the neighbors and this device
    /// read each other again.
    pub fn update_mesh_time(&mut self, runtime: &mut Runtime) {
        let Runtime { environment, transport, clock_checks, .. } = runtime;
        let offset_us = transport.forwarder.detector.neighbors.compute_median_offset_us(environment);
        let previous_us = core::mem::replace(&mut self.local_offset_us, offset_us);
        let has_jumped = previous_us != 0 && previous_us.abs_diff(offset_us) > 3 * CLOCK_TOLERANCE_US;
        if has_jumped {
            (clock_checks.has_jumped, clock_checks.bound, self.prover) = (true, None, TimeProver::default());
            // The earlier polls say nothing about the new time.
            self.backoff = (self.backoff.0.min(self.poll_end + environment.timing.get_phase_timeout()), 0);
        }
        // Too few neighbors answer to outvote a step of this device's own clock. While they confirm the former mesh time,
        // that holds until a poll has replaced it.
        let neighbors = &transport.forwarder.detector.neighbors;
        if has_jumped
            && environment.has_clock_jumped
            && neighbors.as_slice().iter().any(|neighbor| !neighbor.is_failed())
            && !neighbors.has_no_clock_reading()
            && !neighbors.has_other_mesh_time(environment, environment.timing.get_timeout(0) * 3)
        {
            let (offset_us, is_polled) = (environment.get_mesh_offset_us(), self.has_reference());
            self.reference =
                Some(Reference { offset_us, local_offset_us: previous_us, time: environment.now, is_polled });
        }
        environment.set_mesh_offset_us(self.find_correction().unwrap_or(self.local_offset_us));
        if core::mem::take(&mut environment.has_clock_jumped) {
            transport.forwarder.detector.neighbors.record_clock_jump();
        }
        runtime.clock_checks.has_matched_log |= is_time_in_bound_cycle(runtime);
        self.update_corroboration(runtime);
    }

    /// Returns the offset of the reference if it overrules the neighborhood.
    fn find_correction(&self) -> Option<i64> {
        let offset_us = self.reference?.offset_us;
        (offset_us.abs_diff(self.local_offset_us) > CLOCK_TOLERANCE_US).then_some(offset_us)
    }

    /// Returns the median of the neighborhood's wall clocks.
    fn get_local_time(&self, environment: &Environment) -> Duration {
        Duration::from_micros(environment.now.0.saturating_add_signed(self.local_offset_us))
    }

    /// Answers the proposer's request to certify `statement`.
    pub fn handle_sign_request(&self, runtime: &mut Runtime, header: &RequestHeader, statement: &PassedTime) {
        time_proof::handle_sign_request(
            runtime,
            header,
            statement,
            self.get_local_time(&runtime.environment),
        );
    }

    /// Answers a poll. A site member may share the error of the device that asks, so it first polls the sample, unless
    /// it has done so within its backoff.
    pub fn handle_poll(&self, runtime: &mut Runtime, header: &RequestHeader, is_for_site: bool) -> Verdict {
        let environment = &mut runtime.environment;
        if is_for_site && (self.reference.is_none() || self.backoff.0 <= environment.now) {
            environment.request_clock_poll();
            return Verdict::Deferred;
        }
        // A device of the sample speaks for its neighborhood, unless each neighbor is in the sample too.
        let time = match () {
            _ if is_for_site => environment.get_mesh_time(),
            _ if environment.mesh.get_node_count() <= SAMPLE_SIZE => environment.get_wall_clock(),
            _ => self.get_local_time(environment),
        };
        send_reading(runtime, header, time);
        Verdict::Done
    }

    /// Handles a reply to the poll, or a member's [refusal](refuse_time).
    pub fn handle_reading(&mut self, runtime: &mut Runtime, header: &RequestHeader, unix_ds: u64) {
        if header.statement != self.nonce && runtime.get_configuration().has_member(header.author) {
            return runtime.environment.request_clock_poll();
        }
        let Runtime { environment, rpc, .. } = runtime;
        if let Some(poll) = &mut self.poll
            && self.nonce == header.statement
            && poll.committee.contains(header.author)
            && environment.now < poll.start + environment.timing.get_phase_timeout() * 2
            && let Some(offset_us) =
                estimate_offset_us(environment, unix_ds, poll.start, environment.get_mesh_offset_us())
        {
            poll.offsets_us.entry(header.author).or_insert(offset_us);
            rpc.get_call(Topic::Clock).into_iter().for_each(|call| call.remove_recipient(header.author));
        }
    }

    /// Returns whether the mesh time needs a poll.
    fn poll_doubt(&mut self, runtime: &mut Runtime) -> bool {
        let Runtime { environment, transport, .. } = runtime;
        let (now, timeout) = (environment.now, environment.timing.get_timeout(0));
        // Even a small error moves the end of the input window. Polled times differ by the errors of their polls.
        let tolerance =
            if self.has_reference() { timeout * 3 } else { Duration::from_micros(CLOCK_TOLERANCE_US) };
        let has_disagreement =
            transport.forwarder.detector.neighbors.has_other_mesh_time(environment, tolerance);
        self.disagreement_start = has_disagreement.then(|| self.disagreement_start.unwrap_or(now));
        let is_expired = self.reference.is_some_and(|held| now >= held.time + REFERENCE_LIFETIME);
        if is_expired && self.find_correction().is_none() {
            self.reference = None;
        }
        let is_outdated = self.reference.is_some_and(|held| {
            is_expired || held.local_offset_us.abs_diff(self.local_offset_us) > CLOCK_TOLERANCE_US
        });
        // Within this delay, a neighbor whose clock alone is wrong reports that its own neighbors have outvoted it.
        let delay = timeout * 2;
        is_outdated
            || environment.is_clock_poll_requested
            || self
                .disagreement_start
                .is_some_and(|start| environment.poll_deadline(Timer::ClockDisagreement, start + delay))
    }

    fn start_poll(&mut self, runtime: &mut Runtime) {
        let (configuration, environment) = (runtime.get_configuration(), &mut runtime.environment);
        let site = configuration
            .get_collecting_site(&environment.mesh, environment.mesh.get_node_shard(environment.node));
        let site = Some(site).filter(|_| !configuration.has_member(environment.node));
        if environment.now
            > self.backoff.0 + environment.timing.get_phase_timeout() * (1 << MAX_DOUBLING_COUNT)
        {
            self.backoff.1 = 0;
        }
        self.nonce = Digest(environment.generate_random());
        self.poll = Some(Poll {
            start: environment.now,
            committee: site.cloned().unwrap_or_else(|| select_sample(&environment.mesh)),
            is_for_site: site.is_some(),
            has_doubt: false,
            offsets_us: BTreeMap::new(),
        });
    }

    /// Returns the offset that decides between two halves of the sample: that of the latest round's time, which all
    /// members share, or without one the later half, since an unset clock is behind.
    fn find_tie_breaker_us(runtime: &Runtime) -> i64 {
        runtime.get_latest_proposal().get_header().map_or(i64::MAX, |header| {
            let fixed_us = i64::try_from(header.inputs_fixed_s.saturating_mul(1_000_000)).unwrap_or(i64::MAX);
            fixed_us.saturating_sub(runtime.environment.now.0 as i64)
        })
    }

    /// Starts, continues and ends the poll.
    pub fn advance_poll(&mut self, runtime: &mut Runtime) {
        self.prover.advance_proof(runtime);
        let has_doubt = self.poll_doubt(runtime);
        if (has_doubt || runtime.clock_checks.is_check_requested)
            && self.poll.is_none()
            && runtime.environment.poll_deadline(Timer::ClockPollBackoff, self.backoff.0)
        {
            self.start_poll(runtime);
        }
        let Some(poll) = &mut self.poll else { return };
        poll.has_doubt |= has_doubt || self.reference.is_some();
        let (timeout, is_for_site) = (runtime.environment.timing.get_phase_timeout(), poll.is_for_site);
        let call = runtime.publish_request(
            Topic::Clock,
            self.nonce,
            || RequestBody::ReadClock { is_for_site },
            |item| OutboundRequest {
                policy: RetryPolicy {
                    response_time: if is_for_site { timeout / 2 } else { Duration::ZERO },
                    ..RetryPolicy::DEFAULT
                },
                ..OutboundRequest::new(Audience::Each, poll.committee.members.clone(), item)
            },
        );
        let is_final = call.is_finished()
            || runtime.environment.poll_deadline(Timer::ClockPollTimeout, poll.start + timeout * 2);
        let preferred_us =
            if is_for_site { self.local_offset_us } else { Self::find_tie_breaker_us(runtime) };
        let (median_us, environment) =
            (poll.find_median_us(preferred_us, is_final), &mut runtime.environment);
        let mut is_imprecise = false;
        if let Some(offset_us) = median_us {
            let is_correction = offset_us.abs_diff(environment.get_mesh_offset_us()) > CLOCK_TOLERANCE_US;
            if is_correction {
                self.backoff.1 = 0;
                // The correction is behind by the delay of the replies, so a second poll follows a slow one.
                is_imprecise = environment.now - poll.start > Duration::from_micros(CLOCK_TOLERANCE_US);
            }
            self.reference = (poll.has_doubt || is_correction).then_some(Reference {
                offset_us,
                local_offset_us: self.local_offset_us,
                time: environment.now,
                is_polled: true,
            });
        }
        if median_us.is_some() || is_final {
            let interval = timeout * (1 << self.backoff.1);
            self.poll_end = environment.now;
            self.backoff = (environment.now + interval, (self.backoff.1 + 1).min(MAX_DOUBLING_COUNT));
            (self.poll, environment.is_clock_poll_requested) = (None, is_imprecise);
            environment.request_pass();
            runtime.clock_checks =
                ClockChecks { has_polled: true, polled_offset_us: median_us, ..ClockChecks::default() };
        }
    }
}
