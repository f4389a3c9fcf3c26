//! Grants each cycle at most once, and records what the clients deliver.
//!
//! Invariant: a cycle is granted only by a boot that knows every earlier grant of its round. That is a boot which was
//! confirmed no later than that round, since no earlier boot can have seen it, or one whose disk such a boot has marked
//! in the same cycle. The caller replies only once the [`Accounts`] are durable.

use core::ops::RangeInclusive;

use super::accounts::{Accounts, MAX_ACCOUNT_COUNT, StoredClaim};
use super::{ClaimHash, Entry, Event, MAX_VOLUME};
use crate::Round;
use crate::crypto::Digest;
use crate::time::Duration;

/// The most bytes in a `claim_id`.
pub const MAX_CLAIM_ID_BYTES: usize = 128;
/// An older delivery without a claim is refused, since its time must be wrong and no export would show it.
pub(super) const MAX_DELIVERY_AGE: Duration = Duration::from_secs(365 * 86_400);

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
        "the stored input is newer than the one that the binding round of cycle {0} counts, and the workflow states no \
         limit for it; submit no reading between the input window and the claim, or plan the allocation stage with an \
         input field or a number as its `maximum`"
    )]
    InputOutdated(u64),
    #[error("the claim cannot be written to the data directory; repeat it with the same claim_id")]
    WriteFailed,
}

/// When a delivery took place. The cycle of a claim that the agent remembers takes precedence.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum DeliveryTime {
    /// In this cycle.
    Cycle(u64),
    /// This long ago.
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
}

/// Why a delivery is not stored.
#[derive(Clone, Copy, Debug, PartialEq, thiserror::Error)]
#[allow(missing_docs)]
pub enum ReportError {
    #[error("claim_id has {0} bytes; it must have 1 to {MAX_CLAIM_ID_BYTES}")]
    InvalidClaimId(usize),
    #[error("delivered is {0}; it must be from 0 to {MAX_VOLUME:e}")]
    InvalidVolume(f64),
    #[error("cycle is {cycle}, which is after the current cycle {current_cycle}")]
    FutureCycle { cycle: u64, current_cycle: u64 },
    #[error(
        "the delivery is dated to cycle {cycle}, over 365 days before the current cycle {current_cycle}; pass the \
         grant's cycle, or the seconds since the delivery as age_s"
    )]
    ExpiredCycle { cycle: u64, current_cycle: u64 },
    #[error(
        "this claim_id has been reported with {volume} in cycle {cycle}, and a report is final; report further water \
         under a new claim_id"
    )]
    Conflict { cycle: u64, volume: f64 },
    #[error(
        "the reports of {MAX_ACCOUNT_COUNT} earlier boots have reached no other device; repeat this one when the mesh is \
         reachable"
    )]
    BacklogFull,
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
    /// The round that has confirmed this boot.
    pub confirmed_round: Option<Round>,
    pub allocation: Option<Allocation>,
    /// Whether this device accuses a neighbor, from which a recorder would infer that it withholds the allocation.
    pub is_accusing: bool,
    /// Whether the binding round itself shows that this device gets no settled allocation.
    pub is_unallocated: bool,
}

/// What this boot has seen of one cycle.
#[derive(Clone, Copy, Default)]
struct CycleProgress {
    cycle: u64,
    /// Whether this boot was confirmed before the cycle began, so that no other boot has run in it.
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

/// Returns the cycle and the volume of the claim `id`.
fn find_claim(accounts: &Accounts, id: ClaimHash) -> Option<(u64, f64)> {
    let latest =
        accounts.latest_claim.filter(|claim| claim.id == id).map(|claim| (claim.cycle, claim.granted));
    latest.or_else(|| {
        accounts.list_entries().find_map(|entry| match entry.event {
            Event::Claimed { id: other, granted } if other == id => Some((entry.cycle, granted)),
            _ => None,
        })
    })
}

/// Returns the cycle and the volume of the delivery `id`.
fn find_delivery(accounts: &Accounts, id: ClaimHash) -> Option<(u64, f64)> {
    accounts.list_entries().find_map(|entry| match entry.event {
        Event::Delivered { id: other, volume } if other == id => Some((entry.cycle, volume)),
        _ => None,
    })
}

/// Returns whether `accounts` know every grant of `round`, as the binding round of `cycle`.
fn knows_grants(accounts: &Accounts, cycle: u64, round: Round) -> bool {
    accounts.open_mark.is_some_and(|(open_cycle, first_round)| open_cycle == cycle && first_round <= round)
}

/// The state of one boot.
#[derive(Default)]
pub(crate) struct Claims {
    pub(super) boot: [u8; 6],
    /// The index after this boot's last entry that has been signed.
    pub(super) signed_end: u32,
    progress: Option<CycleProgress>,
}

impl Claims {
    pub fn new(boot: [u8; 6]) -> Self {
        Self { boot, ..Self::default() }
    }

    fn close_cycle(&self, accounts: &mut Accounts, progress: CycleProgress) {
        let CycleProgress { cycle, is_exclusive, was_grantable, was_offered, was_unallocated, .. } = progress;
        if is_exclusive && !was_offered && !was_unallocated {
            accounts.append_missed_cycle(self.boot, cycle, self.signed_end);
        } else if (is_exclusive || was_grantable)
            && accounts.latest_claim.is_some_and(|claim| claim.cycle < cycle)
        {
            accounts.append_entry(self.boot, Entry { cycle, event: Event::Unclaimed });
        }
    }

    /// Follows the cycle, marks it as open in `accounts`, and records its exceptions. Returns whether `accounts` have changed.
    pub fn observe_cycle(&mut self, accounts: &mut Accounts, view: &CycleView) -> bool {
        let Some(confirmed_round) = view.confirmed_round else { return false };
        let (cycle, mut has_changed) = (view.cycle, false);
        let mut progress = match self.progress {
            Some(progress) if progress.cycle == cycle => progress,
            previous => {
                if let Some(previous) = previous.filter(|previous| previous.cycle < cycle) {
                    self.close_cycle(accounts, previous);
                }
                if !knows_grants(accounts, cycle, confirmed_round) {
                    accounts.open_mark = Some((cycle, confirmed_round));
                }
                has_changed = true;
                let is_exclusive =
                    previous.is_some_and(|previous| previous.cycle.checked_add(1) == Some(cycle));
                CycleProgress { cycle, is_exclusive, ..CycleProgress::default() }
            }
        };
        progress.was_unallocated |= view.is_unallocated;
        progress.was_accusing |= view.is_accusing;
        if let Some(allocation) = view.allocation {
            if !core::mem::replace(&mut progress.was_offered, true)
                && (allocation.is_absent || progress.was_accusing)
            {
                accounts.append_entry(self.boot, Entry { cycle, event: Event::Offered });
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
        if let Some((cycle, _)) = find_delivery(accounts, id) {
            return Err(ClaimError::AlreadyReported(cycle));
        }
        if let Some((cycle, _)) = find_claim(accounts, id) {
            let claim = accounts.latest_claim.as_mut().filter(|claim| claim.id == id);
            let claim = claim.ok_or(ClaimError::CycleEnded(cycle))?;
            // The lower grant is stored, so that a later input cannot raise it again. The ledger keeps the first one.
            let previous_volume = claim.granted;
            claim.granted = previous_volume.min(limit.unwrap_or(0.0));
            return Ok((*claim, claim.granted < previous_volume));
        }
        let cycle = requested_cycle.unwrap_or(view.cycle);
        if cycle < view.cycle {
            return Err(ClaimError::CycleEnded(cycle));
        }
        if accounts.latest_claim.is_some_and(|claim| claim.cycle == cycle)
            || accounts.list_entries().any(|entry| entry.cycle == cycle && entry.get_volume() > 0.0)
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
        accounts.append_entry(self.boot, Entry { cycle, event: Event::Claimed { id, granted } });
        Ok((claim, true))
    }

    /// Records the delivery `id` of `volume`, in the cycle of its claim or else in `cycle`, which must be one of
    /// `valid_cycles`. Returns it, and whether it is new.
    pub(super) fn report_delivery(
        &self,
        accounts: &mut Accounts,
        (id, volume): (ClaimHash, f64),
        cycle: u64,
        valid_cycles: RangeInclusive<u64>,
    ) -> Result<(Delivery, bool), ReportError> {
        if !(0.0..=MAX_VOLUME).contains(&volume) {
            return Err(ReportError::InvalidVolume(volume));
        }
        let (claim, current_cycle) = (find_claim(accounts, id), *valid_cycles.end());
        let build_delivery =
            |cycle| Delivery { cycle, delivered: volume, granted: claim.map(|(_, granted)| granted) };
        match find_delivery(accounts, id) {
            Some((cycle, stored)) if stored == volume => return Ok((build_delivery(cycle), false)),
            Some((cycle, volume)) => return Err(ReportError::Conflict { cycle, volume }),
            None if claim.is_none() && cycle > current_cycle => {
                return Err(ReportError::FutureCycle { cycle, current_cycle });
            }
            None if claim.is_none() && cycle < *valid_cycles.start() => {
                return Err(ReportError::ExpiredCycle { cycle, current_cycle });
            }
            None if !accounts.has_room(self.boot) => return Err(ReportError::BacklogFull),
            None => {}
        }
        let cycle = claim.map_or(cycle, |(cycle, _)| cycle);
        accounts.append_entry(self.boot, Entry { cycle, event: Event::Delivered { id, volume } });
        Ok((build_delivery(cycle), true))
    }
}
