//! Tests each neighbor at the start of a session and of every cycle.
//!
//! One challenge finds a dead link, firmware that is silent or late, and firmware that garbles numbers or drops what it should relay, before any
//! round's traffic meets them. The replies also carry the clocks from which the mesh time is taken.

use alloc::vec::Vec;

use crate::clock::{CLOCK_TOLERANCE_US, estimate_offset_us};
use crate::environment::Environment;
use crate::time::Duration;
use crate::timer::Timer;

use crate::wire::{Echo, Hello, HelloCause};
use crate::{Instant, NodeId, Round};

/// Keeps a link in use under a long period, since Wi-SUN forgets a neighbor after 2,200 s without a frame.
const MAX_CHALLENGE_INTERVAL: core::time::Duration = core::time::Duration::from_secs(1800);
/// A neighbor that has failed its test is tested again after this many timeouts.
const RETEST_TIMEOUT_COUNT: u32 = 3;
/// A neighbor is slow, whatever its link's round trip, after this many [delayed tests](Neighbor::delayed_test_count) in a row.
const MIN_DELAYED_TEST_COUNT: u8 = 2;

/// A neighbor that returns twice within this many deadlines of the workflow is unstable, until it has stayed that long.
const STABILITY_DEADLINE_COUNT: u32 = 2;
/// A neighbor that has originated a garbled item is unstable for this many periods.
const GARBLING_PERIOD_COUNT: u32 = 8;

/// A link is poor once a delivery takes this many planned hops more than twice its planned time, and until it is back to half of that.
const POOR_LINK_EXCESS_HOPS: u32 = 12;
/// On a fast network, a busy processor explains a smaller excess.
const MIN_POOR_LINK_EXCESS: Duration = Duration::from_millis(500);

/// The rate-limited items that a device sends on one link in a burst. The receiver allows twice as many, since queues
/// delay items unevenly.
const BURST_ITEM_COUNT: u32 = 12;
/// How many times larger the burst and the rate are on a radio without a bit rate, whose rounds can be far more frequent.
const UNLIMITED_RADIO_FACTOR: u32 = 8;

/// A token bucket that refills at twice the rate at which a device may sign records.
#[derive(Default)]
struct ItemBudget {
    /// When the bucket is full again.
    refill_end: Instant,
}

impl ItemBudget {
    /// Returns the time in which the bucket gains one token, and the factor of its capacity.
    fn compute_rate(environment: &Environment) -> (Duration, u32) {
        let factor =
            environment.mesh.get_manifest().radio.bits_per_second.map_or(UNLIMITED_RADIO_FACTOR, |_| 1);
        (environment.timing.get_timeout(0) / (2 * factor), factor)
    }

    /// Returns when the receiver's bucket holds the burst of an honest device again.
    fn find_burst_time(&self, environment: &Environment) -> Instant {
        let (interval, factor) = Self::compute_rate(environment);
        environment.now
            + (self.refill_end - environment.now).saturating_sub(interval * factor * BURST_ITEM_COUNT)
    }

    /// Takes a token, unless a bucket of `capacity` tokens is empty.
    fn take_token(&mut self, environment: &Environment, capacity: u32) -> bool {
        let (interval, factor) = Self::compute_rate(environment);
        let (now, capacity) = (environment.now, capacity * factor);
        let refill_end = self.refill_end.max(now) + interval;
        let is_available = refill_end <= now + interval * capacity;
        if is_available {
            self.refill_end = refill_end;
        }
        is_available
    }
}

#[derive(Default)]
pub(crate) struct Neighbor {
    pub node: NodeId,
    /// Whether the link is a standby link, which is unresponsive until it connects.
    pub is_standby: bool,
    /// Whether the link has given up on an acknowledgment.
    pub is_unresponsive: bool,
    /// Whether the latest challenge got no reply in time.
    pub is_silent: bool,
    /// Whether its latest hello after a connection was not that of a [`HelloCause::Newcomer`].
    pub is_incumbent: bool,
    /// The [`Hello::configuration_round`] of its latest hello.
    pub configuration_round: Round,
    /// When its latest echo has arrived, if that was wrong.
    wrong_answer_time: Option<Instant>,
    outbound_budget: ItemBudget,
    inbound_budget: ItemBudget,
    /// Until when it counts as failed for exceeding `inbound_budget`.
    pub flood_end: Option<Instant>,
    /// During the test that ends its penalty: whether it has sent the first copy of a rate-limited item. An honest device sends
    /// only repetitions over a failed link.
    is_still_flooding: Option<bool>,
    /// Whether `inbound_budget` may count items of an earlier session. A restart refills only the sender's own budget.
    has_earlier_items: bool,
    /// When the latest message that no honest device sends stops counting.
    violation_end: Option<Instant>,
    /// Whether its link is used again although that message still counts.
    is_readmitted: bool,
    /// The challenge, and when it was sent, until both its echo and its relay test have returned.
    challenge: Option<([u8; 2], Instant)>,
    has_returned: [bool; 2],
    next_challenge: Option<Instant>,
    requested_challenge: Option<Instant>,
    /// Its wall clock and its mesh time, each minus this device's monotonic clock.
    clock_offsets_us: Option<[i64; 2]>,
    /// Whether it has yet to be told that this device's clocks have jumped.
    needs_clock_jump: bool,
    /// When its link last became responsive, and whether it had been so before.
    latest_connection: Option<(Instant, bool)>,
    /// Until when it is unstable.
    unstable_end: Option<Instant>,
    /// If its link has failed while it led: until when that failure also names it as degraded.
    lost_leader_end: Option<Instant>,
    /// Until when an item that it has sent over other links shows that it runs.
    detour_proof_end: Instant,
    /// Whether it has led a missed cycle.
    is_demoted: bool,
    /// Whether the link's estimate of the round trip, and the latest echo, exceed [`compute_round_trip_limit`]. It is slow if
    /// both do, since the estimate lags on an idle link, and an echo also waits in queues.
    has_slow_link: bool,
    has_late_echo: bool,
    /// The consecutive echoes that have exceeded a request's timeout, without congestion or a new session to explain that.
    /// The link acknowledges in time if the neighbor itself delays its messages.
    delayed_test_count: u8,
    has_poor_link: bool,
    /// Whether a delivery takes about as long as planned.
    has_good_link: bool,
}

impl Neighbor {
    pub fn has_sent_corrupt_data(&self) -> bool {
        self.wrong_answer_time.is_some() || self.violation_end.is_some()
    }

    /// Returns whether its link is unused for the corrupt data that it has sent.
    pub fn is_quarantined(&self) -> bool {
        self.wrong_answer_time.is_some() || (self.violation_end.is_some() && !self.is_readmitted)
    }

    /// Notes one of the two replies to the challenge. Once both have passed in time, the next challenge is in the next cycle.
    fn record_reply(&mut self, environment: &mut Environment, reply_index: usize) {
        self.has_returned[reply_index] = true;
        if self.has_returned == [true; 2] {
            (self.challenge, self.is_silent) = (None, false);
            if self.wrong_answer_time.is_none() && self.delayed_test_count < MIN_DELAYED_TEST_COUNT {
                let position = environment.get_cycle_position();
                let remaining = position.period.saturating_sub(position.elapsed).min(MAX_CHALLENGE_INTERVAL);
                // Until its test, a neighbor that has turned corrupt loses what it relays. Busy neighborhoods need longer.
                let link_count =
                    [environment.node, self.node].map(|node| environment.mesh.get_neighbors(node).len());
                let range =
                    environment.timing.get_timeout(0) * link_count[0].max(link_count[1]).min(12) as u32 / 12;
                let jitter = environment.generate_jitter(range);
                self.next_challenge = Some(environment.now + remaining + jitter);
            }
            environment.request_pass();
        }
    }

    /// Tests it at the start of the cycle in which its penalty ends, and extends `flood_end` to the end of that cycle if the flood
    /// lasts. A flooder that is shut out sends little by itself, so only the replies to a challenge show that.
    fn poll_flood_check(&mut self, environment: &mut Environment) {
        let (now, position) = (environment.now, environment.get_cycle_position());
        if self.flood_end.is_none_or(|end| now < end) {
            return;
        }
        match self.is_still_flooding.take() {
            None => {
                // A repaired device is back in time for that cycle's binding round.
                self.flood_end = Some(now + environment.timing.get_local_timeout().min(position.window / 2));
                self.is_still_flooding = Some(false);
                self.requested_challenge.get_or_insert(now);
            }
            Some(true) => self.flood_end = Some(now + position.period.saturating_sub(position.elapsed)),
            Some(false) => {}
        }
    }

    /// Returns whether it counts as working, although a challenge is outstanding or about to start.
    pub fn is_test_pending(&self, environment: &Environment) -> bool {
        let is_near = |time| time <= environment.now + environment.timing.get_timeout(0);
        !self.is_failed() && (self.challenge.is_some() || self.next_challenge.is_some_and(is_near))
    }

    /// Returns whether its latest test has ended, and a further delayed one would make it slow.
    pub fn has_unconfirmed_delay(&self) -> bool {
        self.challenge.is_none()
            && self.requested_challenge.is_none()
            && (1..MIN_DELAYED_TEST_COUNT).contains(&self.delayed_test_count)
    }

    /// Returns whether the outstanding challenge was sent after the initial traffic of the session.
    fn is_established(&self, environment: &Environment) -> bool {
        let times = self.latest_connection.zip(self.challenge);
        times.is_some_and(|((time, _), (_, sent))| sent > time + environment.timing.get_local_timeout())
    }

    pub fn is_failed(&self) -> bool {
        self.is_unresponsive || self.is_silent || self.flood_end.is_some() || self.is_quarantined()
    }
}

fn compute_round_trip_limit(environment: &Environment, index: usize) -> Duration {
    let hop_us = environment.mesh.get_peers(environment.node)[index].cost_us;
    environment.timing.get_round_trip_limit(Duration::from_micros(hop_us.into()))
}

/// Returns how long the replies to a challenge may take. In a mesh with collecting sites, the verdict on a relay that drops
/// everything has to precede the window's batches. The first challenge of a session competes with those of a whole restart.
fn compute_challenge_timeout(environment: &Environment, neighbor: &Neighbor) -> Duration {
    let (timing, window) = (environment.timing, environment.mesh.get_policy().input_window);
    let timeout = match environment.mesh.has_collecting_sites() && neighbor.is_established(environment) {
        true => (window / 4).clamp(timing.get_timeout(0), timing.get_local_timeout()),
        false => timing.get_local_timeout(),
    };
    timeout + environment.get_queueing_allowance()
}

/// This device's neighbors, in the mesh's order.
pub(crate) struct Neighbors(Vec<Neighbor>);

impl Neighbors {
    pub fn new(environment: &Environment) -> Self {
        let create_neighbor = |peer: &crate::manifest::Neighbor| {
            let is_standby = peer.is_standby();
            Neighbor { node: peer.node, is_standby, is_unresponsive: is_standby, ..Neighbor::default() }
        };
        Self(environment.mesh.get_peers(environment.node).iter().map(create_neighbor).collect())
    }

    pub fn as_slice(&self) -> &[Neighbor] {
        &self.0
    }

    /// Returns a bit for each neighbor for which `predicate` holds.
    pub fn compute_mask(&self, predicate: impl Fn(&Neighbor) -> bool) -> u16 {
        self.0.iter().rfold(0, |mask, neighbor| mask << 1 | u16::from(predicate(neighbor)))
    }

    /// Returns a bit for each neighbor that is unstable, slow, demoted, corrupt or a lost leader. Two reports then depose a corrupt leader, long
    /// before all of its links are known to have failed. If no link works well, the cause is this device or the whole radio, and
    /// the unstable and the slow ones do not count.
    pub fn compute_degraded_mask(&self) -> u16 {
        let degraded = self.compute_mask(|neighbor| {
            neighbor.unstable_end.is_some()
                || (neighbor.has_slow_link && neighbor.has_late_echo)
                || neighbor.delayed_test_count >= MIN_DELAYED_TEST_COUNT
        });
        let has_good_link = self.compute_mask(|neighbor| !neighbor.is_failed()) & !degraded != 0;
        self.compute_mask(|neighbor| {
            neighbor.is_demoted || neighbor.wrong_answer_time.is_some() || neighbor.lost_leader_end.is_some()
        }) | if has_good_link { degraded } else { 0 }
    }

    /// Returns a bit for each poor link. If no link works well, the cause is this device or the whole radio, and no detour helps.
    pub fn compute_poor_mask(&self) -> u16 {
        let has_good_link = self.0.iter().any(|neighbor| !neighbor.is_failed() && neighbor.has_good_link);
        self.compute_mask(|neighbor| has_good_link && neighbor.has_poor_link)
    }

    /// Takes each link's estimate of the time for one delivery, by index.
    pub fn update_delivery_times(
        &mut self,
        environment: &mut Environment,
        get_estimate: impl Fn(usize) -> Duration,
    ) {
        let excess = environment.timing.get_hop_time(POOR_LINK_EXCESS_HOPS).max(MIN_POOR_LINK_EXCESS);
        let previous_mask = self.compute_poor_mask();
        for (index, neighbor) in self.0.iter_mut().enumerate() {
            let (manifest, link) =
                (environment.mesh.get_manifest(), environment.mesh.get_peers(environment.node)[index]);
            // Where frames collide, the estimate has a second round trip.
            let delay_us = (manifest.get_link(link.link_index).delay_ms * 1e3) as u64;
            let planned_us = u64::from(link.cost_us)
                + delay_us * u64::from(manifest.radio.medium != crate::manifest::Medium::Ideal);
            let delay = get_estimate(index).saturating_sub(Duration::from_micros(2 * planned_us));
            neighbor.has_poor_link = delay > if neighbor.has_poor_link { excess / 2 } else { excess };
            neighbor.has_good_link = delay < excess / 8;
        }
        if self.compute_poor_mask() != previous_mask {
            environment.request_pass();
        }
    }

    /// Demotes exactly the neighbors that have a bit in `mask`.
    pub fn set_demoted_mask(&mut self, environment: &mut Environment, mask: u16) {
        self.0
            .iter_mut()
            .enumerate()
            .for_each(|(index, neighbor)| neighbor.is_demoted = mask >> index & 1 == 1);
        environment.request_pass();
    }

    /// Takes each link's estimate of its round trip, by index, and tests a neighbor whose link has become slow.
    pub fn update_round_trips(
        &mut self,
        environment: &mut Environment,
        get_estimate: impl Fn(usize) -> Duration,
    ) {
        for (index, neighbor) in self.0.iter_mut().enumerate() {
            let is_slow = get_estimate(index) > compute_round_trip_limit(environment, index);
            if core::mem::replace(&mut neighbor.has_slow_link, is_slow) != is_slow {
                if is_slow && neighbor.challenge.is_none() {
                    neighbor.requested_challenge.get_or_insert(environment.now);
                }
                environment.request_pass();
            }
        }
    }

    /// Records that the link at `index` has a new session, or is responsive again.
    pub fn record_connection(&mut self, environment: &Environment, index: usize) {
        let (Environment { now, timing, mesh, .. }, neighbor) = (environment, &mut self.0[index]);
        let interval = mesh
            .get_policy()
            .deadline
            .max(timing.get_round_timeout())
            .saturating_mul(STABILITY_DEADLINE_COUNT);
        match neighbor.latest_connection {
            // One return can start two sessions, and is reported again with the neighbor's manifest version.
            Some((time, _)) if *now < time + timing.get_timeout(0) => return,
            Some((time, true)) if *now < time + interval => neighbor.unstable_end = Some(*now + interval),
            _ => {}
        }
        neighbor.latest_connection = Some((*now, neighbor.latest_connection.is_some()));
    }

    /// Records that the neighbor at `index` has originated a garbled item, which no relay can have altered, or has altered its relay test.
    pub fn record_garbled_item(&mut self, environment: &Environment, index: usize) {
        // It returns at the start of a cycle, where a change of the leader interrupts no binding round.
        let position = environment.get_cycle_position();
        self.0[index].unstable_end = Some(
            environment.now
                + position.period.saturating_mul(GARBLING_PERIOD_COUNT).saturating_sub(position.elapsed),
        );
    }

    /// Records that the link to the leader at `index` has failed. Two such links depose it, before its others have failed.
    pub fn record_lost_leader(&mut self, environment: &Environment, index: usize) {
        let (neighbor, now) = (&mut self.0[index], environment.now);
        neighbor.lost_leader_end =
            (neighbor.detour_proof_end <= now).then(|| now + environment.timing.get_round_timeout());
    }

    /// Records that `source` has answered a link test. If it is a neighbor, only its link to this device has failed.
    pub fn record_test_answer(&mut self, environment: &Environment, source: NodeId) {
        if let Some(neighbor) = self.0.iter_mut().find(|neighbor| neighbor.node == source) {
            neighbor.detour_proof_end = environment.now + environment.timing.get_local_timeout();
            neighbor.lost_leader_end = None;
        }
    }

    pub fn set_responsive(&mut self, index: usize, is_responsive: bool) {
        self.0[index].lost_leader_end.take_if(|_| is_responsive);
        self.0[index].is_unresponsive = !is_responsive;
        // The link explains the silence.
        self.0[index].is_silent &= is_responsive;
    }

    /// Records that the neighbor at `index` sent a message that no honest device sends.
    pub fn record_violation(&mut self, environment: &Environment, index: usize) {
        self.0[index].is_readmitted = false;
        // Firmware that also fails its test is tested again and again, which reveals its repair.
        if self.0[index]
            .violation_end
            .replace(environment.now + environment.mesh.get_policy().period)
            .is_none()
        {
            self.request_challenge(index, environment.now);
        }
    }

    /// Records a new session with the neighbor at `index`, which may have restarted.
    pub fn handle_connection(&mut self, index: usize) {
        self.0[index].has_earlier_items = true;
    }

    /// Returns whether this device may originate a rate-limited item on the link at `index`. So whatever others ask of
    /// it, an honest device fails [`Self::apply_rate_limit`] only by restarting.
    pub fn admit_own_item(&mut self, environment: &Environment, index: usize) -> bool {
        self.0[index].outbound_budget.take_token(environment, BURST_ITEM_COUNT)
    }

    /// Counts a rate-limited item that the neighbor at `index` has originated. A flood fails its link for the
    /// rest of the cycle, and for each further one while it lasts. An excess that spans a new session fails it only until the budget has refilled.
    pub fn apply_rate_limit(&mut self, environment: &mut Environment, index: usize, is_repetition: bool) {
        let (neighbor, now) = (&mut self.0[index], environment.now);
        neighbor.is_still_flooding.iter_mut().for_each(|is_flooding| *is_flooding |= !is_repetition);
        neighbor.has_earlier_items &=
            neighbor.inbound_budget.refill_end > now || neighbor.flood_end.is_some();
        if !neighbor.inbound_budget.take_token(environment, 2 * BURST_ITEM_COUNT)
            && neighbor.flood_end.is_none()
        {
            let position = environment.get_cycle_position();
            neighbor.flood_end = Some(now + position.period.saturating_sub(position.elapsed));
            neighbor.is_still_flooding = None;
            environment.request_pass();
        }
    }

    /// Uses the link to each neighbor again that has sent no invalid message for a round timeout, since a round that cannot be
    /// decided may need it. The accusation and the label `corrupt_neighbor` stay until `violation_end`.
    pub fn readmit_violators(&mut self, environment: &mut Environment) {
        let (period, timeout) =
            (environment.mesh.get_policy().period, environment.timing.get_round_timeout());
        for neighbor in self.0.iter_mut().filter(|neighbor| !neighbor.is_readmitted) {
            let Some(end) = neighbor.violation_end else { continue };
            let delay = (end - environment.now).saturating_add(timeout).saturating_sub(period);
            if environment.poll_deadline(Timer::ViolationPenalty, environment.now + delay) {
                neighbor.is_readmitted = true;
                environment.request_pass();
            }
        }
    }

    /// Readmits each neighbor whose flood has stopped long enough for its budget to hold a burst, since a stalled round may need
    /// it. The items of a repaired device that is shut out keep that budget from filling up.
    pub fn readmit_flooders(&mut self, environment: &mut Environment) {
        for neighbor in &mut self.0 {
            if neighbor
                .flood_end
                .take_if(|_| {
                    environment.poll_deadline(
                        Timer::FloodPenalty,
                        neighbor.inbound_budget.find_burst_time(environment),
                    )
                })
                .is_some()
            {
                environment.request_pass();
            }
        }
    }

    /// Returns the nonce of a new challenge for the neighbor at `index`.
    pub fn start_challenge(&mut self, environment: &mut Environment, index: usize) -> [u8; 2] {
        let (nonce, timeout) = (environment.generate_random(), environment.timing.get_local_timeout());
        (self.0[index].challenge, self.0[index].has_returned) = (Some((nonce, environment.now)), [false; 2]);
        self.0[index].next_challenge = Some(environment.now + timeout * RETEST_TIMEOUT_COUNT);
        let deadline = environment.now + compute_challenge_timeout(environment, &self.0[index]);
        environment.poll_deadline(Timer::ChallengeTimeout, deadline);
        nonce
    }

    /// Schedules a further challenge for the neighbor at `index`.
    pub fn request_challenge(&mut self, index: usize, time: Instant) {
        self.0[index].requested_challenge.get_or_insert(time);
    }

    pub fn handle_hello(&mut self, index: usize, hello: &Hello) {
        self.0[index].configuration_round = hello.configuration_round;
        match hello.cause {
            HelloCause::Reconnection(_) => self.0[index].is_incumbent = true,
            HelloCause::Newcomer(_) => self.0[index].is_incumbent = false,
            _ => {}
        }
    }

    pub fn handle_echo(&mut self, environment: &mut Environment, index: usize, echo: &Echo) {
        let neighbor = &mut self.0[index];
        let Some((_, sent)) = neighbor.challenge.filter(|(nonce, _)| *nonce == echo.nonce) else { return };
        neighbor.has_late_echo = environment.now > sent + compute_round_trip_limit(environment, index);
        if environment.now <= sent + environment.timing.get_timeout(2) {
            neighbor.delayed_test_count = 0;
        } else if neighbor.is_established(environment) && !environment.is_congested() {
            neighbor.delayed_test_count = neighbor.delayed_test_count.saturating_add(1);
        }
        let is_correct = echo.known_answers == Echo::compute_known_answers(echo.nonce);
        // Firmware that passes a test which it used to fail has been repaired.
        neighbor.violation_end.take_if(|_| is_correct && neighbor.wrong_answer_time.is_some());
        neighbor.wrong_answer_time = (!is_correct).then_some(environment.now);
        let [wall_us, mesh_us] = [echo.unix_ds, echo.unix_ds.saturating_add_signed(echo.correction_ds)]
            .map(|unix_ds| estimate_offset_us(environment, unix_ds, sent, environment.get_mesh_offset_us()));
        neighbor.clock_offsets_us = wall_us.zip(mesh_us).map(Into::into);
        neighbor.record_reply(environment, 0);
    }

    /// Handles the return of the relay test with `nonce` from the neighbor at `index`.
    pub fn handle_relay_test(&mut self, environment: &mut Environment, index: usize, nonce: [u8; 2]) {
        if self.0[index].challenge.is_some_and(|(expected, _)| expected == nonce) {
            self.0[index].record_reply(environment, 1);
        }
    }

    /// Has each neighbor told that this device's clocks have jumped. That waits for the outstanding challenge, since a
    /// hello replaces an unsent one.
    pub fn record_clock_jump(&mut self) {
        self.0.iter_mut().for_each(|neighbor| neighbor.needs_clock_jump = true);
    }

    /// Returns whether the next challenge of the neighbor at `index` reports a jump of the clocks.
    pub fn take_clock_jump(&mut self, index: usize) -> bool {
        core::mem::take(&mut self.0[index].needs_clock_jump)
    }

    /// Returns the clock offsets of the neighbors that answer. Those of the others may have stepped since.
    fn list_clock_offsets_us(&self) -> impl Iterator<Item = [i64; 2]> {
        let answering = self.0.iter().filter(|neighbor| !neighbor.is_unresponsive && !neighbor.is_silent);
        answering.filter_map(|neighbor| neighbor.clock_offsets_us)
    }

    /// Returns whether this device has neighbors, and has read the clock of none.
    pub fn has_no_clock_reading(&self) -> bool {
        !self.0.is_empty() && self.0.iter().all(|neighbor| neighbor.clock_offsets_us.is_none())
    }

    /// Returns whether the mesh time of a neighbor differs from this device's by more than `tolerance`.
    pub fn has_other_mesh_time(&self, environment: &Environment, tolerance: Duration) -> bool {
        self.list_clock_offsets_us().any(|[_, mesh_us]| {
            Duration::from_micros(mesh_us.abs_diff(environment.get_mesh_offset_us())) > tolerance
        })
    }

    /// Returns whether this device and the neighbors within `tolerance` of its mesh time outnumber the other neighbors.
    pub fn has_majority_mesh_time(&self, environment: &Environment, tolerance: Duration) -> bool {
        let votes = self.list_clock_offsets_us().map(|[_, mesh_us]| {
            if Duration::from_micros(mesh_us.abs_diff(environment.get_mesh_offset_us())) > tolerance {
                -1
            } else {
                1
            }
        });
        votes.sum::<i32>() >= 0
    }

    /// Returns the median of all wall clocks, minus the monotonic time. Of two medians, the one nearer to this device's
    /// clock counts. A device that no neighbor answers keeps their last readings, since its own clock may be the wrong one.
    pub fn compute_median_offset_us(&self, environment: &Environment) -> i64 {
        let (own_us, is_isolated) =
            (environment.get_wall_offset_us(), self.list_clock_offsets_us().next().is_none());
        let last_readings =
            self.0.iter().filter_map(|neighbor| neighbor.clock_offsets_us.filter(|_| is_isolated));
        let list_others =
            || self.list_clock_offsets_us().chain(last_readings.clone()).map(|[wall_us, _]| wall_us);
        if list_others().all(|offset_us| offset_us.abs_diff(own_us) <= CLOCK_TOLERANCE_US) {
            return own_us;
        }
        let mut offsets_us: Vec<i64> = list_others().chain([own_us]).collect();
        offsets_us.sort_unstable();
        let median_us =
            own_us.clamp(offsets_us[(offsets_us.len() - 1) / 2], offsets_us[offsets_us.len() / 2]);
        if median_us.abs_diff(own_us) > CLOCK_TOLERANCE_US { median_us } else { own_us }
    }

    /// Expires challenges and violations, and returns the indexes of the neighbors that are due for a challenge.
    pub fn poll_challenges(&mut self, environment: &mut Environment) -> Vec<usize> {
        let mut due = Vec::new();
        for (index, neighbor) in self.0.iter_mut().enumerate() {
            neighbor.poll_flood_check(environment);
            let refill_end = neighbor.has_earlier_items.then_some(neighbor.inbound_budget.refill_end);
            let has_ended = |end: &mut Instant| {
                environment.poll_deadline(Timer::FloodPenalty, refill_end.unwrap_or(*end).min(*end))
            };
            // A flood that has just stopped would otherwise leave no budget for the items of the repaired device.
            if neighbor.flood_end.take_if(has_ended).is_some() {
                neighbor.inbound_budget.refill_end = environment.now;
            }
            neighbor.violation_end.take_if(|end| environment.poll_deadline(Timer::ViolationPenalty, *end));
            for end in [&mut neighbor.unstable_end, &mut neighbor.lost_leader_end] {
                end.take_if(|end| environment.poll_deadline(Timer::InstabilityPenalty, *end));
            }
            if neighbor.is_unresponsive {
                // No echo can show a repair, so the verdict expires. The neighbors that still hear the device keep testing it.
                let period = environment.mesh.get_policy().period;
                neighbor
                    .wrong_answer_time
                    .take_if(|time| environment.poll_deadline(Timer::ViolationPenalty, *time + period));
            } else {
                let timeout = compute_challenge_timeout(environment, neighbor);
                neighbor.is_silent |= neighbor.challenge.is_some_and(|(_, sent)| {
                    environment.poll_deadline(Timer::ChallengeTimeout, sent + timeout)
                });
                let requested = neighbor
                    .requested_challenge
                    .take_if(|time| environment.poll_deadline(Timer::ChallengeRequest, *time));
                let has_jump =
                    neighbor.needs_clock_jump && neighbor.challenge.is_none() && !neighbor.is_failed();
                due.extend(
                    requested
                        .or(has_jump.then_some(environment.now))
                        .or(neighbor
                            .next_challenge
                            .filter(|time| environment.poll_deadline(Timer::ChallengeRetry, *time)))
                        .map(|_| index),
                );
            }
        }
        due
    }
}
