//! Decides how urgently a record needs a round, within its device's `rounds_per_device`, and when such records close a batch.

use alloc::collections::BTreeMap;

use super::context::Context;
use crate::environment::Environment;
use crate::table::{Entry, TableStore};
use crate::time::Duration;
use crate::wire::{Input, Record, RoundTrigger};
use crate::{Instant, NodeId, Round};

/// The shortest period in which a device that asks for full polls gets all of its `rounds_per_device`.
const FULL_BUDGET_PERIOD: Duration = Duration::from_secs(300);

/// The rounds that one device has asked for in a cycle.
#[derive(Default)]
struct DeviceBudget {
    round_count: u16,
    last_round: Round,
    has_full_poll: bool,
}

/// The cycle, and each device's budget in it.
#[derive(Default)]
pub(super) struct DeviceBudgets(u64, BTreeMap<NodeId, DeviceBudget>);

/// Returns whether `record` only repeats an input conflict. Its device answers every poll, and no round ends that conflict.
fn repeats_conflict(entry: &Entry, record: &Record) -> bool {
    entry.is_input_refused
        && entry.record_version.boot == record.record_version.boot
        && !entry.admits_input(record)
}

pub(super) fn has_new_input(entry: &Entry, record: &Record) -> bool {
    !repeats_conflict(entry, record)
        && record
            .input
            .as_ref()
            .is_some_and(|input| entry.input.as_ref().is_none_or(|held| held.id != input.id))
}

/// Returns whether the input of `record` was submitted in the window of this cycle, which has ended.
fn is_straggler(environment: &Environment, record: &Record) -> bool {
    environment.get_due_cycle().is_some() && has_window_reading(environment, record)
}

/// Returns whether the input of `record` was submitted in the window of this cycle.
pub(crate) fn has_window_reading(environment: &Environment, record: &Record) -> bool {
    let (policy, cycle) = (environment.mesh.get_policy(), environment.get_cycle_position().cycle);
    record.input.as_ref().is_some_and(|input| {
        (policy.get_cycle_start(cycle).as_secs()..policy.get_window_end(cycle).as_secs())
            .contains(&input.reading.submitted_s)
    })
}

impl DeviceBudget {
    /// Returns whether the device may ask for `round`, which then counts against `rounds_per_device`.
    fn charge_round(&mut self, environment: &Environment, round: Round) -> bool {
        let is_new_round = core::mem::replace(&mut self.last_round, round) != round;
        self.round_count = self.round_count.saturating_add(is_new_round.into());
        self.round_count <= environment.mesh.get_policy().rounds_per_device
    }

    /// Returns whether the device has asked for a full poll in this cycle, and either has used its share of a period
    /// below [`FULL_BUDGET_PERIOD`] or only repeats a trigger that `is_pending`. A full poll is the most expensive round.
    fn is_limited(&self, environment: &Environment, round: Round, is_pending: bool) -> bool {
        let policy = environment.mesh.get_policy();
        // The rounds, with the scheduled one, keep the rate that they have in the full period.
        let round_count = (u128::from(policy.rounds_per_device) + 1) * policy.period.as_micros()
            / FULL_BUDGET_PERIOD.as_micros();
        let is_spent = u128::from(self.round_count) + 1 >= round_count.max(2);
        self.has_full_poll
            && policy.period < FULL_BUDGET_PERIOD
            && if self.last_round == round { is_pending } else { is_spent }
    }
}

/// What a record asks of its leader.
#[derive(Clone, Copy, Default)]
pub(super) struct Request {
    pub trigger: RoundTrigger,
    /// Whether its device has restarted or has missed the full poll. Such devices come in groups, which one round should count.
    pub is_recovery: bool,
    /// Whether its new input was stored before this cycle began, however late the record has arrived.
    pub has_earlier_input: bool,
}

impl From<RoundTrigger> for Request {
    fn from(trigger: RoundTrigger) -> Self {
        Self { trigger, ..Self::default() }
    }
}

impl Request {
    pub const RECOVERY: Self =
        Self { trigger: RoundTrigger::Urgent, is_recovery: true, has_earlier_input: false };
}

impl DeviceBudgets {
    /// Returns the request of `record`, which `entry` admits. `pending` is the trigger of the other records.
    pub fn charge_record(
        &mut self,
        context: &Context<'_>,
        (entry, record): (&Entry, &Record),
        pending: RoundTrigger,
    ) -> Request {
        let (environment, round, mesh) = (context.environment, context.get_round(), context.get_mesh());
        if self.0 != context.get_cycle() {
            *self = Self(context.get_cycle(), BTreeMap::new());
        }
        let is_awaited = context.latest.is_timed_out(record.node)
            || context.is_listed(record.node, |membership| &membership.missing);
        let has_returned = entry.record_version.boot != record.record_version.boot
            || (is_awaited && !repeats_conflict(entry, record));
        // An accused device's records pass only now and then, and each would cost a round. One accuser may be lying, so the
        // device must also be excluded, unreachable, or without another neighbor.
        let is_accused = || {
            context.base.is_some_and(|table| table.list_accusers(mesh, record.node).next().is_some())
                && (context.is_listed(record.node, |membership| &membership.excluded)
                    || mesh.get_neighbors(record.node).len() == 1
                    || !context.device.is_reachable(record.node))
        };
        let has_input = has_new_input(entry, record) && !is_accused();
        let has_change = has_returned || has_input || entry.is_faulty || entry.accused & !record.accused != 0;
        let select_background =
            |is_needed| if is_needed { RoundTrigger::Background } else { RoundTrigger::None };
        let request = match () {
            _ if record.proves_fault(mesh) => return Request::default(),
            _ if record.trigger == RoundTrigger::FullPoll => RoundTrigger::FullPoll.into(),
            _ if has_returned || (has_input && is_straggler(environment, record)) => Request::RECOVERY,
            _ => record.trigger.max(select_background(has_change)).into(),
        };
        let budget = self.1.entry(record.node).or_default();
        let is_limited =
            budget.is_limited(environment, round, pending >= request.trigger.max(RoundTrigger::Urgent));
        budget.has_full_poll |= request.trigger == RoundTrigger::FullPoll;
        // The scheduled round is not one that the device has asked for.
        let is_free = request.trigger < RoundTrigger::Urgent
            || (request.is_recovery && !has_returned && !context.latest.used_cycles.contains(self.0));
        let request = match () {
            _ if is_limited => {
                select_background(has_input || (has_returned && !record.is_input_current)).into()
            }
            _ if is_free || budget.charge_round(environment, round) => request,
            _ => select_background(has_change).into(),
        };
        let start_s = mesh.get_policy().get_cycle_start(self.0).as_secs();
        let is_earlier = |input: &Input| input.reading.submitted_s < start_s;
        Request { has_earlier_input: has_input && record.input.as_ref().is_some_and(is_earlier), ..request }
    }
}

/// The records with a trigger that the latest batch lacks.
#[derive(Clone, Copy)]
pub(super) struct Pending {
    /// Their highest trigger, and whether one of them is part of a recovery.
    pub request: Request,
    /// When the first and the latest arrived. Beside urgent records, those with only a new input do not count.
    times: [Instant; 2],
    /// When the latest of those arrived whose input is not of an earlier cycle.
    current_time: Option<Instant>,
}

/// The triggers of one round's records.
#[derive(Default)]
pub(super) struct Triggers {
    /// The highest of all.
    pub highest: RoundTrigger,
    pub pending: Option<Pending>,
}

/// Returns how many batches of a round may answer a trigger. The full poll keeps the rest of those that the signers allow.
pub(super) fn get_batch_limit(has_full_poll: bool) -> usize {
    TableStore::MAX_TABLES_PER_LEADER - if has_full_poll { 1 } else { 3 }
}

impl Triggers {
    /// Notes a record with `request` that has arrived at `time`.
    pub fn add_request(&mut self, time: Instant, request: Request) {
        let is_urgent = |request: Request| request.trigger > RoundTrigger::Background;
        if request.trigger > RoundTrigger::None {
            self.highest = self.highest.max(request.trigger);
            self.pending.take_if(|pending| is_urgent(request) && !is_urgent(pending.request));
            let pending =
                self.pending.get_or_insert(Pending { request, times: [time; 2], current_time: None });
            pending.request.trigger = pending.request.trigger.max(request.trigger);
            pending.request.is_recovery |= request.is_recovery;
            if is_urgent(request) == is_urgent(pending.request) {
                pending.times[1] = pending.times[1].max(time);
                if !request.has_earlier_input {
                    pending.current_time = pending.current_time.max(Some(time));
                }
            }
        }
    }

    /// Returns when the pending records call for a batch after `batch_count` others, of which `batch_limit` are allowed. Inputs wait
    /// until they stop arriving, since the round would otherwise be outdated at once.
    pub fn find_close_time(
        &self,
        context: &Context<'_>,
        [batch_count, batch_limit]: [usize; 2],
        has_draft: bool,
    ) -> Option<Instant> {
        let (Pending { request, times: [first, latest], current_time }, environment) =
            (self.pending?, context.environment);
        let is_background = request.trigger == RoundTrigger::Background;
        let is_carried_over = environment.fits_before_scheduled_round()
            && (current_time.is_none_or(|time| environment.precedes_cycle(time))
                || (!is_background && environment.precedes_cycle(first)));
        (environment.has_spare_time() || is_carried_over).then_some(())?;
        let (remaining_count, mesh) = (batch_limit.saturating_sub(batch_count), context.get_mesh());
        // The collecting sites have already waited for a pause.
        let transit_time = match mesh.get_region_shards(context.region).len() {
            1 => context.transit_time,
            _ => context.transit_time.min(mesh.get_policy().deadline / 8),
        };
        let quiet_time = transit_time.max(environment.mesh.get_policy().min_round_interval);
        let time = match () {
            _ if remaining_count == 0 && has_draft => return None,
            // The round may be far off, so the last batches are kept for the final records. A pause in a stream of
            // them, as in a crash loop, may use up one.
            _ if (1..=2).contains(&remaining_count) => latest + quiet_time * 2,
            _ if is_background && environment.get_due_cycle().is_none() && !is_carried_over => return None,
            _ if is_background => latest + quiet_time,
            _ if request.is_recovery && request.trigger == RoundTrigger::Urgent => {
                (latest + transit_time / 2).min(first + transit_time * 4)
            }
            _ if remaining_count == 0 => first,
            _ => first + environment.timing.get_batch_interval() / 4 * (1 << batch_count.saturating_sub(1)),
        };
        // A round for clients would delay the outcomes of the binding round.
        let position = environment.get_cycle_position();
        let is_held = !request.is_recovery && context.latest.used_cycles.contains(position.cycle);
        let time = if is_held { time.max(environment.binding_end) } else { time };
        // Until the cycle is bound, the batch may be part of the binding round.
        let is_optional =
            environment.get_due_cycle().is_none_or(|cycle| context.latest.used_cycles.contains(cycle));
        Some(if is_optional { time.max(environment.admission_times.extra_round) } else { time })
    }
}
