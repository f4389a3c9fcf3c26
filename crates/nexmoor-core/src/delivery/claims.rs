//! Grants each cycle at most once, and records what the clients deliver.
//!
//! Invariant: a cycle is granted only by a boot that knows every earlier grant of its round. That is a boot which was
//! confirmed no later than that round, since no earlier boot can have seen it, or one whose disk such a boot has marked
//! in the same cycle. So does a boot that has run since before the cycle began, although a fault has delayed its
//! confirmation. The caller replies only once the [`Accounts`] are durable.

use super::accounts::{Accounts, MAX_ENTRY_COUNT, Receipt, StoredClaim};
use super::report::{GRANT_ID, MAX_MISSED_COUNT};
use super::{ClaimHash, Entry, Event, HISTORY_TIME, MAX_VOLUME};
use crate::clock::CLOCK_TOLERANCE_US;
use crate::crypto::Digest;
use crate::manifest::Policy;
use crate::time::Duration;
use crate::{Instant, Round};

/// The most bytes in a `claim_id`.
pub const MAX_CLAIM_ID_BYTES: usize = 128;
/// An older delivery without a claim is refused, since its time must be wrong and no export would show it.
const MAX_DELIVERY_AGE: Duration = Duration::from_secs(365 * 86_400);
/// One report may have a device's capacity for this many cycles, since a valve can fail to close.
const MIN_REPORTED_CYCLE_COUNT: u64 = 10;
/// A valve may deliver this multiple of the highest `maximum` in its inputs, which can state a demand instead of a capacity.
const CAPACITY_FACTOR: f64 = 10.0;

/// The permission to deliver in one cycle.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Grant {
    /// The cycle.
    pub cycle: u64,
    /// Its binding round.
    pub round: Round,
    /// The device's share in that round.
    pub allocated: f64,
    /// The volume that may be delivered: `allocated`, or less if the latest stored input allows less.
    pub granted: f64,
    /// The end of the cycle, in mesh time.
    pub valid_until: Duration,
    /// The time until then. It is zero outside the cycle.
    pub valid_for: Duration,
}

/// Why a claim is not granted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ClaimError {
    #[error("claim_id has {0} bytes; it must have 1 to {MAX_CLAIM_ID_BYTES}")]
    InvalidClaimId(usize),
    #[error("the workflow has no stage that allocates a quota, so there is nothing to claim")]
    NoAllocationStage,
    /// The same call may succeed later.
    #[error("the binding allocation of cycle {0} has not settled at this device")]
    NotSettled(u64),
    /// The same call may succeed later.
    #[error(
        "no neighbor and no poll has confirmed this device's time, from which the end of a grant follows"
    )]
    TimeUnchecked,
    #[error("cycle {0} has ended; claim the current one with a new claim_id")]
    CycleEnded(u64),
    #[error(
        "cycle {0} has been granted to another claim_id, or has a reported delivery; claim the next cycle"
    )]
    AlreadyClaimed(u64),
    #[error(
        "the delivery of this claim_id in cycle {0} has been reported; use a new claim_id for each delivery"
    )]
    AlreadyReported(u64),
    #[error(
        "the agent has started after the binding round of cycle {0}, on a disk that cannot show whether that cycle has \
         been granted; claim the next cycle"
    )]
    HistoryUnknown(u64),
    #[error(
        "the stored input is newer than the one that the binding round of cycle {0} counts, and the allocation stage \
         has no limit and no value for it under that round's results; submit another reading, or plan that stage with \
         an input field or a number as its `maximum`"
    )]
    InputOutdated(u64),
    #[error("{}", ReportError::Retired)]
    Retired,
    #[error("the claim cannot be written to the data directory; repeat it with the same claim_id")]
    WriteFailed,
}

/// When a delivery took place. The cycle of a claim that the agent remembers takes precedence.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DeliveryTime {
    /// Under a claim, in its cycle.
    Claim,
    /// Under a claim of this cycle.
    Cycle(u64),
    /// This long ago. It declares outage water if the agent knows no claim with its id.
    Age(Duration),
}

/// A stored delivery.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Delivery {
    /// The cycle to which it is attributed.
    pub cycle: u64,
    /// The volume.
    pub delivered: f64,
    /// The volume of its claim, if the agent remembers one.
    pub granted: Option<f64>,
    /// Whether another device has stored it too, so that it outlasts this device's disk.
    pub is_replicated: bool,
}

/// Why a delivery is not stored.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReportError {
    #[error("claim_id has {0} bytes; it must have 1 to {MAX_CLAIM_ID_BYTES}")]
    InvalidClaimId(usize),
    #[error("delivered is {0}; it must be from 0 to {MAX_VOLUME:e}")]
    InvalidVolume(f64),
    #[error(
        "delivered is {volume}, and this device cannot have delivered more than {limit}, so the meter's counter may have \
         wrapped; repeat the report with the right volume, or report true water above the limit in parts, with age_s"
    )]
    ImpossibleVolume { volume: f64, limit: f64 },
    #[error(
        "the agent has granted no claim with this claim_id among its latest 32, or has lost its disk since; repeat the \
         report with the claim_id of the grant. For water without a claim, or under a lost one, also pass age_s, the \
         seconds since the delivery"
    )]
    UnknownClaim,
    #[error(
        "the delivery is dated to cycle {cycle}, over 365 days before the current cycle {current_cycle}; pass the \
         seconds since the delivery as age_s"
    )]
    ExpiredCycle { cycle: u64, current_cycle: u64 },
    #[error(
        "this claim_id has been reported with {volume} in cycle {cycle}, and a report is final; report further water \
         under a new claim_id"
    )]
    Conflict { cycle: u64, volume: f64 },
    #[error(
        "{MAX_ENTRY_COUNT} earlier entries have reached no other device, and the archive files cannot be written; repeat \
         this report when the mesh is reachable or the disk has room"
    )]
    BacklogFull,
    #[error(
        "the stored manifest retires this device, and the mesh may have switched to it, so no report would be billed"
    )]
    Retired,
    #[error("the report cannot be written to the data directory; repeat it with the same claim_id")]
    WriteFailed,
}

/// This device's settled share in a binding round.
#[derive(Clone, Copy)]
pub(crate) struct Allocation {
    pub round: Round,
    pub share: f64,
    /// Whether the round lists this device as absent.
    pub is_absent: bool,
}

/// What the agent knows about the current cycle.
#[derive(Clone, Copy, Default)]
pub(crate) struct CycleView {
    pub cycle: u64,
    /// The Unix times at which it starts and ends, in milliseconds.
    pub bounds_ms: [u64; 2],
    /// The present time, and the time at which the cycle started.
    pub times: [Instant; 2],
    /// The manifest of its binding round, or without one the running manifest.
    pub manifest_version: u32,
    /// The round that has confirmed this boot, unless `is_time_unchecked`.
    pub confirmed_round: Option<Round>,
    /// Whether the time, and thus `cycle`, rests on this device's clock alone.
    pub is_time_unchecked: bool,
    pub allocation: Option<Allocation>,
    /// Whether this device accuses a neighbor, from which a recorder would infer that it withholds the allocation.
    pub is_accusing: bool,
    /// Whether the binding round itself shows that this device gets no settled allocation.
    pub is_unallocated: bool,
}

impl CycleView {
    /// Returns whether the cycle's binding round has reached this device.
    pub(super) fn has_binding_round(&self) -> bool {
        self.allocation.is_some() || self.is_unallocated
    }

    /// Returns whether the cycle has lasted its whole length at `now`, which no step of the mesh time changes.
    fn has_ended(&self, now: Instant) -> bool {
        let length = Duration::from_millis(self.bounds_ms[1].saturating_sub(self.bounds_ms[0]));
        now + Duration::from_micros(CLOCK_TOLERANCE_US) >= self.times[1] + length
    }

    fn build_entry(&self, event: Event) -> Entry {
        let Self { cycle, bounds_ms: [start_ms, end_ms], manifest_version, .. } = *self;
        Entry { cycle, start_ms, end_ms, manifest_version, event }
    }
}

/// What this boot has seen of one cycle.
#[derive(Clone, Copy, Default)]
struct CycleProgress {
    cycle: u64,
    /// The latest one.
    view: CycleView,
    /// Whether this boot has run since before the cycle began, so that no other boot has run in it.
    is_exclusive: bool,
    was_grantable: bool,
    was_offered: bool,
    was_unallocated: bool,
    was_accusing: bool,
}

/// Returns the hash of `claim_id`, or its length if that is invalid.
pub(crate) fn hash_claim_id(claim_id: &str) -> Result<ClaimHash, usize> {
    let is_valid = (1..=MAX_CLAIM_ID_BYTES).contains(&claim_id.len());
    is_valid.then(|| Digest::compute("claim id", claim_id).to_prefix()).ok_or(claim_id.len())
}

/// Returns whether a client has reported water in the cycle of `view`. Outage water counts by its time, since its device
/// may have numbered the cycles under a former schedule.
fn has_reported_water(accounts: &Accounts, view: &CycleView) -> bool {
    let is_in_cycle = |receipt: &&Receipt| match receipt.time_ms {
        Some(time_ms) => (view.bounds_ms[0]..view.bounds_ms[1]).contains(&time_ms),
        None => receipt.cycle == view.cycle,
    };
    accounts.list_receipts().iter().filter(is_in_cycle).any(|receipt| receipt.delivered > Some(0.0))
}

/// Returns whether `accounts` know every grant of `round`, as the binding round of `cycle`.
fn knows_grants(accounts: &Accounts, cycle: u64, round: Round) -> bool {
    accounts.open_mark.is_some_and(|(open_cycle, first_round)| open_cycle == cycle && first_round <= round)
}

/// Returns the entry for the whole cycles from `time` until that of `view`, if `accounts` were last used before them. Only the
/// monotonic clock counts them, since no round has confirmed the time meanwhile.
fn find_missed_cycles(accounts: &Accounts, view: &CycleView, time: Instant) -> Option<Entry> {
    let [end_ms, next_ms] = view.bounds_ms;
    let period_ms = next_ms.saturating_sub(end_ms);
    let cycle_count =
        ((view.times[1] - time).as_millis() as u64).checked_div(period_ms)?.min(MAX_MISSED_COUNT.into());
    let (cycle, start_ms) =
        (view.cycle.checked_sub(cycle_count)?, end_ms.checked_sub(cycle_count * period_ms)?);
    let entry = view.build_entry(Event::Missed { cycle_count: cycle_count as u16 });
    (cycle_count > 0 && accounts.open_mark?.0 < cycle).then_some(Entry { cycle, start_ms, end_ms, ..entry })
}

/// Returns the Unix times at which `cycle` starts and ends, in milliseconds.
pub(crate) fn get_cycle_bounds_ms(policy: &Policy, cycle: u64) -> [u64; 2] {
    [cycle, cycle.saturating_add(1)]
        .map(|cycle| policy.get_cycle_start(cycle).as_micros().div_ceil(1000) as u64)
}

/// Returns the Unix time of water that has flowed `age` before `mesh_time`.
fn date_outage_water(
    accounts: &Accounts,
    (policy, mesh_time): (&Policy, Duration),
    age: Duration,
) -> Result<Duration, ReportError> {
    let find_cycle = |age| policy.locate_cycle(mesh_time.saturating_sub(age)).0;
    let current_cycle = find_cycle(Duration::ZERO);
    // The marked cycle's number may be one of a former schedule, if the device has missed a change of the period.
    let open_start_ms =
        accounts.open_start_ms.or(accounts.open_mark.map(|(cycle, _)| get_cycle_bounds_ms(policy, cycle)[0]));
    match open_start_ms.map(Duration::from_millis) {
        // A clock that has restarted from 1970 would date the delivery before every ledger.
        Some(open_start) if policy.locate_cycle(open_start).0 > current_cycle => Ok(open_start),
        _ if find_cycle(age) < find_cycle(MAX_DELIVERY_AGE) => {
            Err(ReportError::ExpiredCycle { cycle: find_cycle(age), current_cycle })
        }
        _ => Ok(Duration::from_millis(mesh_time.saturating_sub(age).as_millis() as u64)),
    }
}

/// Returns the most that the report of `receipt` may state in `current_cycle`, if the device delivers up to `capacity` in a
/// cycle. One report may hold all outage water since the claim before it.
fn compute_volume_limit(
    accounts: &Accounts,
    (policy, current_cycle): (&Policy, u64),
    receipt: &Receipt,
    capacity: f64,
) -> f64 {
    let claims = accounts.list_receipts().iter().filter(|claim| claim.granted.is_some());
    let claim_cycle = claims.map(|claim| claim.cycle).filter(|cycle| *cycle <= receipt.cycle).max();
    let cycle_count = match (receipt.granted, claim_cycle) {
        (Some(_), _) => 1,
        (None, Some(cycle)) => current_cycle.saturating_sub(cycle),
        (None, None) => HISTORY_TIME.div_duration_f64(policy.period) as u64,
    };
    // A plan may have lowered the capacity since the grant.
    capacity.max(receipt.granted.unwrap_or(0.0)) * cycle_count.max(MIN_REPORTED_CYCLE_COUNT) as f64
}

/// The state of one boot.
#[derive(Default)]
pub(crate) struct Claims {
    pub(super) boot: [u8; 6],
    /// The most that this device can deliver in one cycle, if that is known.
    pub(super) capacity: Option<f64>,
    /// The highest sequence number of an entry that this boot has signed.
    pub(super) signed_sequence: u64,
    /// When this boot first observed a cycle.
    start_time: Option<Instant>,
    /// Since when it has had neither a confirmation nor an allocation, as from its start or from an epoch on.
    unconfirmed_since: Option<Instant>,
    progress: Option<CycleProgress>,
    /// A cycle that the mesh time has left early. It resumes if that was a step of wrong clocks.
    interrupted: Option<CycleProgress>,
}

impl Claims {
    pub fn new(boot: [u8; 6]) -> Self {
        Self { boot, ..Self::default() }
    }

    /// Sets the capacity from the `maximum` that the latest input has `stated`, and from the `planned` limit of that. A grant
    /// shows an earlier `maximum`, also on a disk of an earlier release.
    pub(super) fn update_capacity(&mut self, accounts: &mut Accounts, [stated, planned]: [Option<f64>; 2]) {
        let grants = accounts
            .list_receipts()
            .iter()
            .filter_map(|receipt| receipt.granted.filter(|_| stated.is_some()));
        let highest = grants.chain(stated).fold(accounts.highest_maximum, f64::max);
        accounts.highest_maximum = highest;
        let estimate = (highest > 0.0).then_some(highest * CAPACITY_FACTOR);
        self.capacity = estimate.into_iter().chain(planned).reduce(f64::min);
    }

    fn close_cycle(&self, accounts: &mut Accounts, progress: CycleProgress) {
        let CycleProgress { cycle, view, is_exclusive, was_grantable, was_offered, was_unallocated, .. } =
            progress;
        if is_exclusive && !was_offered && !was_unallocated {
            let missed = view.build_entry(Event::Missed { cycle_count: 1 });
            accounts.append_missed_cycle(self.boot, missed, self.signed_sequence);
        } else if (is_exclusive || was_grantable)
            && accounts.latest_claim.is_some_and(|claim| claim.cycle < cycle)
        {
            accounts.append_entry(self.boot, view.build_entry(Event::Unclaimed));
        }
    }

    /// Follows the cycle, marks it as open in `accounts`, and records its exceptions. Returns whether `accounts` have changed.
    pub fn observe_cycle(&mut self, accounts: &mut Accounts, view: &CycleView) -> bool {
        let [now, cycle_start] = view.times;
        let start_time = *self.start_time.get_or_insert(now);
        let Some(mut confirmed_round) = view.confirmed_round else {
            self.unconfirmed_since = view.allocation.is_none().then(|| self.unconfirmed_since.unwrap_or(now));
            return false;
        };
        let was_used_before = accounts.open_mark.is_some_and(|(cycle, _)| cycle < view.cycle);
        let unconfirmed_since =
            self.unconfirmed_since.take().filter(|time| was_used_before && *time < cycle_start);
        let missed = unconfirmed_since.and_then(|time| find_missed_cycles(accounts, view, time));
        // No earlier boot has run in this cycle. An empty disk does not rely on that, since the clocks may have been set back.
        if self.progress.is_none() && start_time < cycle_start && was_used_before {
            confirmed_round = Round(0);
        }
        let (cycle, mut has_changed) = (view.cycle, false);
        if let Some(ended) =
            self.interrupted.take_if(|other| other.cycle != cycle && other.view.has_ended(now))
            && ended.cycle < cycle
        {
            self.close_cycle(accounts, ended);
            has_changed = true;
        }
        let mut progress = match self.progress {
            Some(progress) if progress.cycle == cycle => progress,
            previous => {
                let resumed = self.interrupted.take_if(|other| other.cycle == cycle);
                match previous {
                    Some(previous) if !previous.view.has_ended(now) => {
                        self.interrupted = self.interrupted.or(previous.into()).filter(|_| resumed.is_none());
                    }
                    Some(previous) if previous.cycle < cycle => self.close_cycle(accounts, previous),
                    _ => {}
                }
                missed.into_iter().for_each(|entry| accounts.append_entry(self.boot, entry));
                if !knows_grants(accounts, cycle, confirmed_round) {
                    accounts.open_mark = Some((cycle, confirmed_round));
                    accounts.open_start_ms = Some(view.bounds_ms[0]);
                }
                has_changed = true;
                let is_exclusive = unconfirmed_since.is_some()
                    || previous.is_some_and(|previous| previous.cycle.checked_add(1) == Some(cycle));
                resumed.unwrap_or(CycleProgress { cycle, is_exclusive, ..CycleProgress::default() })
            }
        };
        progress.view = *view;
        progress.was_unallocated |= view.is_unallocated;
        progress.was_accusing |= view.is_accusing;
        if let Some(allocation) = view.allocation {
            if !core::mem::replace(&mut progress.was_offered, true)
                && (allocation.is_absent || progress.was_accusing)
            {
                accounts.append_entry(self.boot, view.build_entry(Event::Offered));
                has_changed = true;
            }
            progress.was_grantable |= knows_grants(accounts, cycle, allocation.round);
        }
        self.progress = Some(progress);
        has_changed
    }

    /// Grants the cycle of the observed `view` to `id`, up to `limit`, or repeats the grant of `id`. Returns the grant, and
    /// whether it is new or lowered. Without a `limit`, a new claim of a positive share is refused, and a repeated one gets 0.
    pub(super) fn claim_cycle(
        &self,
        accounts: &mut Accounts,
        view: &CycleView,
        (id, requested_cycle): (ClaimHash, Option<u64>),
        limit: Option<f64>,
    ) -> Result<(StoredClaim, bool), ClaimError> {
        if let Some(receipt @ Receipt { cycle, .. }) = accounts.find_receipt(id) {
            if receipt.delivered.is_some() {
                return Err(ClaimError::AlreadyReported(cycle));
            }
            let claim = accounts.latest_claim.as_mut().filter(|claim| claim.id == id);
            let claim = claim.ok_or(ClaimError::CycleEnded(cycle))?;
            if view.is_time_unchecked {
                return Err(ClaimError::TimeUnchecked);
            }
            // The lower grant is stored, so that a later input cannot raise it again. The ledger keeps the first one.
            let previous_volume = claim.granted;
            claim.granted = previous_volume.min(limit.unwrap_or(0.0));
            let claim = *claim;
            accounts.insert_receipt(Receipt { granted: Some(claim.granted), ..receipt });
            return Ok((claim, claim.granted < previous_volume));
        }
        if view.is_time_unchecked {
            return Err(ClaimError::TimeUnchecked);
        }
        let cycle = requested_cycle.unwrap_or(view.cycle);
        if cycle < view.cycle {
            return Err(ClaimError::CycleEnded(cycle));
        }
        if accounts.latest_claim.is_some_and(|claim| claim.cycle == cycle)
            || (cycle == view.cycle && has_reported_water(accounts, view))
        {
            return Err(ClaimError::AlreadyClaimed(cycle));
        }
        let allocation = view.allocation.filter(|_| cycle == view.cycle && view.confirmed_round.is_some());
        let Allocation { round, share, .. } = allocation.ok_or(ClaimError::NotSettled(cycle))?;
        // After a backward step of the clocks, an earlier round can be that of the current cycle.
        if accounts.latest_claim.is_some_and(|claim| claim.round >= round) {
            return Err(ClaimError::AlreadyClaimed(cycle));
        }
        if !knows_grants(accounts, cycle, round) {
            return Err(ClaimError::HistoryUnknown(cycle));
        }
        let limit = limit.or((share <= 0.0).then_some(0.0)).ok_or(ClaimError::InputOutdated(cycle))?;
        let granted = share.min(limit).clamp(0.0, MAX_VOLUME);
        let claim = StoredClaim { id, cycle, round, allocated: share, granted };
        accounts.latest_claim = Some(claim);
        let manifest_version = view.manifest_version;
        accounts.insert_receipt(Receipt {
            id,
            cycle,
            granted: Some(granted),
            manifest_version,
            ..Receipt::default()
        });
        accounts.append_entry(self.boot, view.build_entry(Event::Claimed { id: GRANT_ID, granted }));
        Ok((claim, true))
    }

    /// Records the delivery `id` of `volume` at `mesh_time`, in the cycle of its claim or else at `time`. Returns it, and
    /// whether it is new.
    pub(super) fn report_delivery(
        &self,
        accounts: &mut Accounts,
        (manifest_version, policy, mesh_time): (u32, &Policy, Duration),
        (id, volume): (ClaimHash, f64),
        time: DeliveryTime,
    ) -> Result<(Delivery, bool), ReportError> {
        if !(0.0..=MAX_VOLUME).contains(&volume) {
            return Err(ReportError::InvalidVolume(volume));
        }
        let receipt = match (accounts.find_receipt(id), time) {
            (Some(receipt), _) => receipt,
            (None, DeliveryTime::Claim | DeliveryTime::Cycle(_)) => return Err(ReportError::UnknownClaim),
            (None, DeliveryTime::Age(age)) => {
                let time = date_outage_water(accounts, (policy, mesh_time), age)?;
                let (cycle, time_ms) = (policy.locate_cycle(time).0, Some(time.as_millis() as u64));
                Receipt { id, cycle, time_ms, manifest_version, ..Receipt::default() }
            }
        };
        let Receipt { cycle, granted, manifest_version, is_replicated, .. } = receipt;
        let delivery = Delivery { cycle, delivered: volume, granted, is_replicated };
        let schedule = (policy, policy.locate_cycle(mesh_time).0);
        let limit = self
            .capacity
            .map_or(MAX_VOLUME, |capacity| compute_volume_limit(accounts, schedule, &receipt, capacity));
        match receipt.delivered {
            Some(stored) if stored == volume => return Ok((delivery, false)),
            Some(volume) => return Err(ReportError::Conflict { cycle, volume }),
            None if volume > limit => return Err(ReportError::ImpossibleVolume { volume, limit }),
            None if !accounts.has_room() => return Err(ReportError::BacklogFull),
            None => {}
        }
        let [start_ms, end_ms] =
            receipt.time_ms.map_or_else(|| get_cycle_bounds_ms(policy, cycle), |time_ms| [time_ms; 2]);
        let event = Event::Delivered { id: receipt.get_entry_id(), volume };
        accounts.append_entry(self.boot, Entry { cycle, start_ms, end_ms, manifest_version, event });
        accounts.insert_receipt(Receipt { delivered: Some(volume), ..receipt });
        Ok((delivery, true))
    }
}
