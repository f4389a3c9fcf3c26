//! Decides when this device signs a record, and to whom and how often it sends the latest one.
//!
//! No safety property rests on this module: [`Client`](super::Client) decides what a record states and what an outcome
//! acknowledges. `docs/internals/protocol.md` has the state diagram.

mod stall;
#[cfg(test)]
mod tests;

use alloc::collections::BTreeSet;
use alloc::vec::Vec;

use self::stall::StallDetector;
use crate::environment::CyclePosition;
use crate::time::Duration;
use crate::timer::Timer;
use crate::wire::RecordVersion;
use crate::{Instant, NodeId, Round};

/// Records that follow each other closely, before they are limited to one in a timeout.
const RECORD_BURST_COUNT: u32 = 3;
/// How long after the window's end a reading from its last moment may still be on its way from the client to the agent.
const SUBMISSION_MARGIN: Duration = Duration::from_millis(200);

/// Why the table needs a record of this device, the least urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Need {
    None,
    /// The device has a newer input, or has withdrawn an accusation. The scheduled round suffices.
    Update,
    /// The entry holds another boot of a device that is confirmed.
    Repair,
    /// The boot is unconfirmed, or a client waits for a round.
    Round,
}

/// What the device would put into a record now.
#[derive(Clone, Copy)]
pub(crate) struct Draft {
    pub need: Need,
    /// Whether it differs from the latest record that no outcome has shown, apart from the [`RecordFlags`].
    pub is_changed: bool,
    /// The ids of the stored input, and of the one in the decided table.
    pub input_id: Option<RecordVersion>,
    pub acknowledged_input_id: Option<RecordVersion>,
    /// Whether the stored input is of this cycle, and unacknowledged.
    pub has_reading: bool,
    /// Whether the device has no input, or its latest is from the previous cycle's window, so that one is likely in this window.
    pub follows_windows: bool,
    /// Whether the stored input was submitted after the window of this cycle.
    pub is_after_window: bool,
    /// Whether an outcome has shown this boot.
    pub is_confirmed: bool,
    /// Whether a submission is being written.
    pub is_writing: bool,
    /// Whether a further record displaces the oldest one that the device could recognize in an outcome.
    pub is_history_full: bool,
}

impl Draft {
    /// Returns whether the device usually takes a reading in each window, and has none of this cycle.
    fn lacks_reading(&self) -> bool {
        self.follows_windows && !self.has_reading
    }
}

/// The members that take this device's records, each list in the order in which they lead.
pub(crate) struct Collectors {
    /// The collecting site of the shard, unless the shard is a whole region.
    pub shard: Vec<NodeId>,
    /// The storing sites of the region.
    pub region: Vec<NodeId>,
    /// The index in `region` of the first member that is asked to stand in.
    pub stand_in_index: usize,
}

#[derive(Clone, Copy)]
pub(crate) struct Context<'a> {
    pub now: Instant,
    pub position: CyclePosition,
    /// The Unix second at which the window of this cycle ends.
    pub window_end_s: u64,
    /// Whether the scheduled round is too near for any other.
    pub is_scheduled_round_next: bool,
    pub has_replicas: bool,
    /// Whether the log has been started, and no known failure cuts this device off from the council.
    pub can_reach_council: bool,
    /// The time within which a record nearly always reaches its leader.
    pub timeout: Duration,
    pub round_timeout: Duration,
    /// How much longer than planned known queues let a record take.
    pub queueing_allowance: Duration,
    pub draft: Draft,
    pub collectors: &'a Collectors,
    /// The member that the transport sends the repeated record to, and whether it has yet to repeat it.
    pub target: Option<(NodeId, bool)>,
    /// Returns the one of these members that leads.
    pub select_leader: &'a dyn Fn(&[NodeId]) -> Option<NodeId>,
    /// Returns since when a wait with this start is not explained by congestion.
    pub excuse_wait: &'a dyn Fn(Instant) -> Instant,
}

impl Context<'_> {
    /// Returns whether a collecting site takes this device's records, and any of them answers its poll.
    fn is_in_shard(&self) -> bool {
        self.has_replicas && !self.collectors.shard.is_empty()
    }

    /// Returns when the window of this cycle ends, or has ended.
    fn get_window_end(&self) -> Instant {
        let end = self.now + self.position.window;
        Instant(end.0.saturating_sub(self.position.elapsed.as_micros() as u64))
    }

    /// Returns until when this device waits for the reading that it expects in this window, unless that time has passed. A record
    /// without that reading could close its shard's batch, and the reading would then need a further round.
    fn find_reading_deadline(&self) -> Option<Instant> {
        let margin = SUBMISSION_MARGIN.min(self.position.period.saturating_sub(self.position.window) / 8);
        let is_expected = self.has_replicas && self.draft.lacks_reading();
        Some(self.get_window_end() + margin).filter(|time| is_expected && self.now < *time)
    }
}

/// The fields of a record that follow from the submitter's state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct RecordFlags {
    pub is_provisional: bool,
    /// Without replicas: the round of the poll that it answers, and [`Record::polled_s`](crate::wire::Record::polled_s).
    pub polled: Option<(Round, u64)>,
    /// Whether it has a [`Record::unsolicited_cycle`](crate::wire::Record::unsolicited_cycle). A change of it alone needs no new record.
    pub is_unsolicited: bool,
}

/// How a copy of the latest record asks to be handled.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Handling {
    pub needs_reply: bool,
    /// Whether the recipient is asked to lead, since the leader has kept this device out of the log.
    pub is_for_recipient: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Action {
    /// Sign the draft, which becomes the latest record.
    Sign(RecordFlags),
    /// Send the latest record once to each of these members.
    Send(Vec<NodeId>, Handling),
    /// Repeat the latest record to the first of these members that answers, until a pass lacks this action.
    Publish(Vec<NodeId>, Handling),
    /// Run another pass at this time.
    Arm(Timer, Instant),
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    /// A member asks for a record for `round`. It has arrived at the Unix second `time_s`.
    Poll { leader: NodeId, round: Round, time_s: u64, is_repetition: bool },
    /// A leader has confirmed the latest record.
    Receipt,
    /// A leader has airtime only for the binding round for this long.
    Pause(Duration),
    /// An outcome shows that the current cycle is bound.
    Bound,
    /// A member has begun to lead, and lacks the records that were confirmed before.
    Takeover,
    /// A storing member says that the latest round lacks this device, or a step of the clocks has outdated the latest record.
    Missed,
    /// The outcome of `round` has arrived. It has newly shown a record of this boot if `is_admitted`, and one that this
    /// boot has not signed if `is_forged`. Unless it `is_conclusive`, a full poll of this cycle is still to come.
    Outcome {
        round: Round,
        is_admitted: bool,
        has_unshown_record: bool,
        is_forged: bool,
        is_conclusive: bool,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum State {
    /// An outcome has shown the latest record.
    #[default]
    Idle,
    /// The latest record is repeated until a leader confirms it.
    Sending,
    /// A leader has the latest record, or will poll this device if it lacks it. A receipt counts until `receipt_expiry`.
    AwaitingDecision { receipt_expiry: Option<Instant> },
}

#[derive(Clone, Copy, PartialEq)]
enum PollStatus {
    /// It has arrived since the previous pass, and is a repetition if the flag is set.
    New(bool),
    /// It is answered at the latest with the window's end.
    Due,
    /// A record was on its way to the sender.
    Crossed,
    Answered,
}

/// The latest poll since the latest outcome.
#[derive(Clone, Copy)]
struct Poll {
    leader: NodeId,
    round: Round,
    time_s: u64,
    status: PollStatus,
}

/// The records of one cycle that are not provisional. A leader that holds one does not poll this device, so its full poll
/// counts that input unless a later record reaches it.
#[derive(Default)]
struct FinalRecords {
    /// The input of the first of them.
    input_id: Option<RecordVersion>,
    holders: BTreeSet<NodeId>,
}

/// The latest record, while no outcome has shown it.
struct LatestRecord {
    flags: RecordFlags,
    input_id: Option<RecordVersion>,
    /// Whether the device [lacked its usual reading](Draft::lacks_reading) when it was signed.
    lacks_reading: bool,
    /// [`RecordFlags::is_unsolicited`], which `flags` leaves out.
    is_unsolicited: bool,
    time: Instant,
    cycle: u64,
    /// Whether no full poll is about to collect it.
    needs_reply: bool,
    /// The leader that it was last addressed to, and whether that was asked to stand in.
    addressee: Option<(NodeId, bool)>,
    /// Whether it went to a successor of the shard's first member before any poll. A successor that does not yet know of
    /// the fault forwards it to the faulty member.
    may_be_forwarded: bool,
    /// The later member that has confirmed a record of `cycle`, since the leader was silent.
    fallback: Option<NodeId>,
    final_records: Option<FinalRecords>,
    /// The last time at which a copy reaches the full poll, if it supersedes a reading and has no receipt.
    last_retry_time: Option<Instant>,
}

impl LatestRecord {
    /// Returns the final records of its cycle, if the first of them has an earlier input.
    fn find_superseded_records(&self) -> Option<&FinalRecords> {
        self.final_records.as_ref().filter(|records| records.input_id != self.input_id)
    }

    fn insert_holder(&mut self, holder: Option<NodeId>) {
        if let Some(records) = self.final_records.as_mut().filter(|_| !self.flags.is_provisional) {
            records.holders.extend(holder);
        }
    }
}

#[derive(Default)]
pub(crate) struct Submitter {
    state: State,
    /// `None` exactly in [`State::Idle`].
    latest: Option<LatestRecord>,
    poll: Option<Poll>,
    /// The round of the latest outcome.
    outcome_round: Round,
    /// The latest cycle with an outcome after its window, and when the first of those has arrived.
    first_outcome: Option<(u64, Instant)>,
    /// The latest cycle that is known to be bound, and since when.
    bound_cycle: Option<(u64, Instant)>,
    /// Since when a reading from after the window has waited for the scheduled round.
    hold_start: Option<Instant>,
    /// Whether a record is due after [`Event::Missed`], although nothing has changed.
    is_missed: bool,
    stall: StallDetector,
    /// When the burst of records is whole again.
    budget_end: Instant,
    /// Until when a newer input gets no record, since the leader could start no round for it.
    pause_end: Instant,
}

impl Submitter {
    /// Returns whether [`Self::advance_state`] does nothing while there is no [`Need`].
    pub fn is_dormant(&self) -> bool {
        self.state == State::Idle
            && !self.is_missed
            && !self.stall.is_waiting()
            && self.poll.is_none_or(|poll| poll.status == PollStatus::Answered)
    }

    /// Returns whether a record that should have started a round has had no effect for longer than rounds take.
    pub fn is_overdue(&self, now: Instant) -> bool {
        self.stall.find_turn(now).is_some()
    }

    pub fn handle_event(&mut self, context: &Context<'_>, event: Event) {
        match event {
            Event::Poll { leader, round, time_s, is_repetition } => {
                self.poll = Some(Poll { leader, round, time_s, status: PollStatus::New(is_repetition) });
            }
            Event::Receipt => {
                let Some(latest) = &mut self.latest else { return };
                self.state = State::AwaitingDecision {
                    receipt_expiry: Some(context.now.max(self.pause_end) + context.round_timeout),
                };
                let target = context.target.map(|(target, _)| target);
                latest.insert_holder(target);
                latest.last_retry_time = None;
                if target.is_some() && target != latest.addressee.map(|(leader, _)| leader) {
                    latest.fallback = target;
                }
            }
            Event::Pause(duration) => {
                // The scheduled round gets the latest input of its window.
                let CyclePosition { elapsed, window, period, is_in_window, .. } = context.position;
                let window_end = if is_in_window { window } else { period + window };
                self.pause_end =
                    context.now + duration.min(window_end.saturating_sub(elapsed + context.timeout));
            }
            Event::Bound => {
                self.bound_cycle.take_if(|(cycle, _)| *cycle != context.position.cycle);
                self.bound_cycle.get_or_insert((context.position.cycle, context.now));
            }
            Event::Missed => {
                self.is_missed = true;
                self.latest.iter_mut().for_each(|latest| latest.needs_reply = true);
            }
            Event::Takeover => {
                self.pause_end = Instant::default();
                if let State::AwaitingDecision { receipt_expiry: Some(expiry) } = &mut self.state {
                    *expiry = (*expiry).min(context.now + context.timeout / 2);
                }
            }
            Event::Outcome { round, is_admitted, has_unshown_record, is_forged, is_conclusive } => {
                // Each new boot id starts a round, which is in vain while the firmware is faulty.
                if is_forged {
                    self.budget_end = context.now + context.round_timeout * 2;
                }
                self.poll.take_if(|poll| poll.round <= round);
                self.outcome_round = round;
                let (cycle, is_in_window) = (context.position.cycle, context.position.is_in_window);
                if !is_in_window && self.first_outcome.is_none_or(|(other, _)| other != cycle) {
                    self.first_outcome = Some((cycle, context.now));
                }
                if is_admitted {
                    self.stall.record_admission(context.position.cycle);
                }
                match self.latest.as_mut().filter(|_| has_unshown_record) {
                    // An earlier round shows no device's reading, and all of them would repeat theirs during the full poll.
                    Some(latest) => latest.needs_reply |= !is_in_window && is_conclusive,
                    None => (self.state, self.latest) = (State::Idle, None),
                }
            }
        }
    }

    /// Returns whether the poll comes from the shard's site, so that it only reminds this device of its record.
    fn is_reminded(&self, context: &Context<'_>) -> bool {
        context.has_replicas && self.poll.is_some_and(|poll| context.collectors.shard.contains(&poll.leader))
    }

    /// Returns whether the window may still bring this device's reading. In a shard, one that is idle or reports at
    /// other times answers the reminder for good, since such devices would otherwise all answer at the window's end.
    fn expects_reading(&self, context: &Context<'_>) -> bool {
        !context.draft.has_reading && (context.draft.follows_windows || !context.is_in_shard())
    }

    /// Returns the flags of a record that is signed now.
    fn select_flags(&self, context: &Context<'_>) -> RecordFlags {
        let Context { now, position, draft, has_replicas, window_end_s, .. } = context;
        // An answer from before the window's end cannot bind the cycle, so the device answers again then.
        let earliest_s = if position.is_in_window { 0 } else { *window_end_s };
        let polled =
            self.poll.filter(|_| !has_replicas).map(|poll| (poll.round, poll.time_s.max(earliest_s)));
        // A device usually gets one input in a window, so it expects another if it has none, or if they come in a burst.
        // One that is being written when the window ends is still expected.
        let (was_provisional, is_burst) = match &self.latest {
            Some(latest) if latest.input_id == draft.input_id => (latest.flags.is_provisional, false),
            Some(latest) => (false, latest.input_id != draft.acknowledged_input_id && self.budget_end > *now),
            None => (false, false),
        };
        let expects_input = was_provisional || is_burst || polled.is_some() || self.expects_reading(context);
        let is_input_near = draft.is_writing || context.find_reading_deadline().is_some();
        RecordFlags {
            is_provisional: (position.is_in_window && expects_input) || (is_input_near && was_provisional),
            polled,
            is_unsolicited: false,
        }
    }

    /// Returns whether the latest record reaches `leader` about as soon as an answer to its poll would.
    fn is_on_way(&self, context: &Context<'_>, leader: NodeId, is_repetition: bool) -> bool {
        let Some(latest) = self.latest.as_ref().filter(|_| context.has_replicas) else { return false };
        match self.state {
            State::Sending if context.draft.need > Need::Update => {
                // A new boot's own repetition can come after the round, so the shard's repeated poll has to repair a loss.
                let is_lost = is_repetition
                    && self.is_reminded(context)
                    && context.now >= latest.time + context.timeout + context.queueing_allowance;
                context.target == Some((leader, true)) && !is_lost
            }
            _ => {
                // Under congestion, even a repeated poll says only that the record is still in a queue.
                let transit_time = context.timeout * u32::from(!is_repetition) + context.queueing_allowance;
                let is_lost = is_repetition && latest.may_be_forwarded && self.is_reminded(context);
                context.draft.need == Need::Update
                    && !is_lost
                    && !latest.flags.is_provisional
                    && latest.addressee == Some((leader, false))
                    && context.now < latest.time + transit_time
            }
        }
    }

    /// Returns whether the poll is answered now. Shortly before the window's end, that of the shard's site is a reminder:
    /// a device without a reading waits for one or for the end, since an earlier answer would need a second record.
    fn is_answer_due(&mut self, context: &Context<'_>) -> bool {
        let Some(mut poll) = self.poll else { return false };
        poll.status = match poll.status {
            PollStatus::New(is_repetition) if self.is_on_way(context, poll.leader, is_repetition) => {
                PollStatus::Crossed
            }
            PollStatus::New(_) => PollStatus::Due,
            PollStatus::Crossed if self.state == State::Idle => PollStatus::Due,
            status => status,
        };
        self.poll = Some(poll);
        let Context { position, draft, .. } = context;
        let awaits_reading = match position.is_in_window {
            true => context.is_scheduled_round_next && self.expects_reading(context),
            false => {
                context.find_reading_deadline().is_some()
                    || (draft.is_writing && position.elapsed < position.window + context.timeout)
            }
        };
        poll.status == PollStatus::Due && !(self.is_reminded(context) && awaits_reading)
    }

    /// Returns when a changed record with `flags` may be signed. The record that completes a window does not wait past its end,
    /// however far the rate limit lies ahead: the successor of a provisional record, or one with a further reading of the window.
    fn find_budget_time(&self, context: &Context<'_>, flags: RecordFlags) -> Instant {
        let Context { now, position, timeout, draft, .. } = *context;
        let wait = (self.budget_end - now).saturating_sub(timeout * (RECORD_BURST_COUNT - 1));
        let completes_window = self.latest.as_ref().is_some_and(|latest| {
            latest.cycle == position.cycle
                && !flags.is_provisional
                && (latest.flags.is_provisional
                    || (latest.input_id != draft.input_id && draft.has_reading && !draft.is_after_window))
        });
        now + match position.elapsed.checked_sub(position.window) {
            None => wait.min(position.window - position.elapsed),
            Some(elapsed) if completes_window || (elapsed < timeout && wait < timeout) => Duration::ZERO,
            Some(_) => wait,
        }
    }

    /// Returns when a reading from after the window may be signed. With replicas, it waits for the outcome of the scheduled round,
    /// which needs the airtime. The readings then leave in the order of their submissions, and not in one burst. That of a
    /// restarted device leaves at once, since the round that confirms its boot would otherwise need a successor. So does one that
    /// is within [`SUBMISSION_MARGIN`], or that the window was expected to bring: it joins the scheduled round if its leader's batch is
    /// still open, and otherwise reaches the storing leader in time to share one round with all other late readings.
    fn find_release_time(&mut self, context: &Context<'_>) -> Option<Instant> {
        let Context { now, position, draft, .. } = *context;
        let window_end = context.get_window_end();
        let is_superseded = |latest: &LatestRecord| {
            latest.cycle == position.cycle
                && !latest.flags.is_provisional
                && latest.input_id != draft.input_id
                && !latest.lacks_reading
                && now > window_end + SUBMISSION_MARGIN
        };
        let outcome_time =
            self.bound_cycle.filter(|(cycle, _)| *cycle == position.cycle).map(|(_, time)| time);
        let end = outcome_time.unwrap_or(Instant::NEVER).min(window_end + context.round_timeout / 2);
        let is_new = now < end && self.latest.as_ref().is_some_and(is_superseded);
        let start = self.hold_start.take().or(is_new.then_some(now));
        let start = start.filter(|_| draft.is_after_window && draft.is_confirmed && context.has_replicas)?;
        let time = end + (start - window_end) / 3;
        self.hold_start = (time > now).then_some(start);
        self.hold_start.map(|_| time)
    }

    fn sign_record(&mut self, context: &Context<'_>, flags: RecordFlags, is_unsolicited: bool) {
        let Context { now, position, draft, timeout, .. } = *context;
        self.hold_start = None;
        self.is_missed = false;
        let previous = self.latest.take().filter(|previous| previous.cycle == position.cycle);
        let (fallback, final_records) =
            previous.map_or((None, None), |previous| (previous.fallback, previous.final_records));
        let first_records = (!flags.is_provisional)
            .then(|| FinalRecords { input_id: draft.input_id, holders: BTreeSet::new() });
        let mut latest = LatestRecord {
            flags,
            input_id: draft.input_id,
            lacks_reading: draft.lacks_reading(),
            is_unsolicited,
            time: now,
            cycle: position.cycle,
            needs_reply: draft.is_history_full
                || (self.poll.is_none() && (draft.need > Need::Update || !position.is_in_window)),
            addressee: None,
            may_be_forwarded: false,
            fallback,
            final_records: final_records.or(first_records),
            last_retry_time: None,
        };
        if latest.find_superseded_records().is_some() {
            let remaining = position.window.saturating_sub(position.elapsed);
            latest.needs_reply = true;
            latest.last_retry_time = (remaining > timeout * 3 / 2).then(|| now + (remaining - timeout / 2));
        }
        (self.state, self.latest) = (State::AwaitingDecision { receipt_expiry: None }, Some(latest));
        self.poll.iter_mut().for_each(|poll| poll.status = PollStatus::Answered);
        // Further records would only wait behind this one.
        self.budget_end = self.budget_end.max(now) + timeout + context.queueing_allowance / 2;
    }

    /// Answers a poll of the shard's site with the latest record, if that is the cycle's final one and no round can
    /// have taken it. Returns whether it does.
    fn repeat_record(&mut self, context: &Context<'_>, actions: &mut Vec<Action>) -> bool {
        let Some((poll, latest)) = self.poll.as_mut().zip(self.latest.as_mut()) else { return false };
        let is_final = context.has_replicas
            && context.collectors.shard.contains(&poll.leader)
            && poll.round == self.outcome_round.get_next()
            && latest.cycle == context.position.cycle
            && !latest.flags.is_provisional;
        if is_final {
            (poll.status, latest.addressee, latest.time) =
                (PollStatus::Answered, Some((poll.leader, false)), context.now);
            latest.may_be_forwarded = false;
            actions.push(Action::Send(Vec::from([poll.leader]), Handling::default()));
        }
        is_final
    }

    /// Returns the members that are asked for the latest record, in order. After `turn` stalls, those are stand-ins, so
    /// that a leader which confirms records and drops them cannot keep this device out of the log.
    fn list_recipients(&self, collectors: &Collectors, turn: Option<usize>) -> Vec<NodeId> {
        if let Some(turn) = turn {
            let mut members = collectors.region.clone();
            members.rotate_left((collectors.stand_in_index + turn) % collectors.region.len());
            return members;
        }
        let mut members = collectors.shard.clone();
        members.extend(collectors.region.iter().filter(|member| !collectors.shard.contains(member)));
        let preferred =
            self.poll.map(|poll| poll.leader).or(self.latest.as_ref().and_then(|latest| latest.fallback));
        members.sort_by_key(|member| Some(*member) != preferred);
        members
    }

    /// Returns whether the latest record is for the scheduled round of a shard, and that round has had no outcome. Its polls then
    /// repair a lost record, and its lateness is no evidence against a leader. An unconfirmed boot reads no outcome, so it cannot tell.
    fn awaits_scheduled_round(&self, context: &Context<'_>) -> bool {
        let Context { now, position, timeout, .. } = *context;
        let is_from_window =
            |latest: &LatestRecord| now - latest.time + position.window + timeout >= position.elapsed;
        let is_for_round = match position.is_in_window {
            true => context.is_scheduled_round_next,
            false => self.poll.is_some() || self.latest.as_ref().is_some_and(is_from_window),
        };
        is_for_round
            && context.is_in_shard()
            && context.draft.is_confirmed
            && self.first_outcome.is_none_or(|(cycle, _)| cycle != position.cycle)
    }

    /// Sends the latest record, which `is_new` if this pass has signed it, and as an answer to a poll if `is_answer`.
    fn deliver_record(
        &mut self,
        context: &Context<'_>,
        (is_new, is_answer): (bool, bool),
        actions: &mut Vec<Action>,
    ) {
        let (now, need, awaits_round) =
            (context.now, context.draft.need, self.awaits_scheduled_round(context));
        let turn = self.stall.find_turn(now).filter(|_| !awaits_round);
        let members = self.list_recipients(context.collectors, turn);
        let Some(latest) = &mut self.latest else { return };
        let needs_reply = need > Need::Update || (need > Need::None && latest.needs_reply);
        let handling = Handling { needs_reply, is_for_recipient: turn.is_some() };
        let leader = (context.select_leader)(&members);
        let addressee = leader.map(|leader| (leader, handling.is_for_recipient));
        let previous = core::mem::replace(&mut latest.addressee, addressee);
        if previous != addressee {
            latest.may_be_forwarded =
                self.poll.is_none() && leader != context.collectors.shard.first().copied();
        }
        let is_confirmed_by_fallback = turn.is_none() && leader.is_some() && leader == latest.fallback;
        self.state = match self.state {
            State::AwaitingDecision { receipt_expiry: Some(expiry) }
                if (now < expiry || awaits_round) && (previous == addressee || is_confirmed_by_fallback) =>
            {
                actions.push(Action::Arm(Timer::ReceiptExpiry, expiry));
                self.state
            }
            _ if needs_reply => {
                actions.push(Action::Publish(members, handling));
                State::Sending
            }
            _ => {
                if previous != addressee && (is_new || need > Need::None) {
                    actions.push(Action::Send(Vec::from_iter(leader), handling));
                }
                State::AwaitingDecision { receipt_expiry: None }
            }
        };
        if let Some(poll) = self.poll.filter(|_| is_new) {
            // The batch of another member may lose against the full poll's.
            if is_answer && handling.is_for_recipient {
                actions.push(Action::Send(Vec::from([poll.leader]), handling));
            }
            // A poll turns this device to its sender, but the root may take the full poll of the previous recipient.
            let holders = latest.find_superseded_records().into_iter().flat_map(|records| &records.holders);
            let others = Vec::from_iter(holders.copied().filter(|holder| *holder != poll.leader));
            actions.extend((!others.is_empty()).then(|| Action::Send(others, Handling::default())));
        }
        let target = context.target.map(|(target, _)| target).filter(|_| !is_new);
        latest.insert_holder(target.or(leader));
        // No poll asks for a further reading, and its timeout or backoff may outlast the window.
        match latest.last_retry_time {
            Some(time) if time > now => actions.push(Action::Arm(Timer::RecordLastRetry, time)),
            Some(_) => {
                latest.last_retry_time = None;
                actions.push(Action::Send(Vec::from_iter(leader), handling));
            }
            None => {}
        }
    }

    /// Returns what to do in this pass, in order.
    pub fn advance_state(&mut self, context: &Context<'_>) -> Vec<Action> {
        // No round can serve a client whose reading is held.
        let release_time = self.find_release_time(context);
        // A client that waits during its write would otherwise have the record of the previous input sent and confirmed again.
        let is_held = release_time.is_some()
            || (context.is_in_shard() && context.draft.is_writing && context.draft.is_confirmed);
        let need = if is_held { context.draft.need.min(Need::Update) } else { context.draft.need };
        let context = &Context { draft: Draft { need, ..context.draft }, ..*context };
        let (mut actions, flags) = (Vec::new(), self.select_flags(context));
        // A record that is needed is repeated instead.
        self.is_missed &= need == Need::None;
        let is_outdated = match &self.latest {
            // A record of the previous input would be replaced as soon as the write ends, and could close a batch before.
            Some(latest)
                if context.is_in_shard()
                    && context.draft.is_writing
                    && latest.input_id == context.draft.input_id =>
            {
                latest.flags != flags
            }
            // It has only answered an earlier cycle's poll. If all such devices sent a provisional record, they would jam their shard.
            Some(latest)
                if context.is_in_shard() && need == Need::None && latest.cycle != context.position.cycle =>
            {
                self.is_missed
            }
            // The poll of this window asks for it, unless a reading comes first.
            Some(latest)
                if context.is_in_shard()
                    && context.is_scheduled_round_next
                    && need == Need::Update
                    && !context.draft.has_reading
                    && latest.is_unsolicited
                    && latest.cycle != context.position.cycle =>
            {
                false
            }
            Some(latest) => context.draft.is_changed || latest.flags != flags || self.is_missed,
            // The record would state the acknowledged input, and its batch could close without the one that is being written.
            None if context.draft.is_writing
                && context.draft.is_confirmed
                && context.draft.input_id == context.draft.acknowledged_input_id =>
            {
                self.is_missed
            }
            None => need > Need::None || self.is_missed,
        };
        let (is_answer, budget_time) = (
            self.is_answer_due(context),
            self.find_budget_time(context, flags).max(release_time.unwrap_or_default()).max(self.pause_end),
        );
        // A new record would displace the original in the queues, or follow it into a further batch.
        let is_repeated = is_answer && !is_outdated && self.repeat_record(context, &mut actions);
        let is_answer = is_answer && !is_repeated;
        let is_new = is_answer || (is_outdated && budget_time <= context.now);
        if is_new {
            let is_late = context.position.elapsed > context.position.window + context.timeout;
            let is_unsolicited = !is_answer && (context.draft.is_after_window || is_late);
            self.sign_record(context, flags, is_unsolicited);
            actions.push(Action::Sign(RecordFlags { is_unsolicited, ..flags }));
        } else if is_outdated {
            actions.push(Action::Arm(Timer::RecordRateLimit, budget_time));
        }
        actions.extend(context.find_reading_deadline().map(|time| Action::Arm(Timer::ReadingTimeout, time)));
        let next_turn_time = self.stall.update_wait(
            context,
            if self.latest.is_some() { need } else { Need::None },
            self.pause_end,
        );
        actions.extend(next_turn_time.map(|time| Action::Arm(Timer::RecordStall, time)));
        self.deliver_record(context, (is_new, is_answer), &mut actions);
        debug_assert_eq!(self.state == State::Idle, self.latest.is_none());
        actions
    }
}
