//! Claims and delivery reports: the agent grants each cycle's allocation once, its client reports the delivered volume,
//! and replicas hold the signed reports for a recorder.
//!
//! Invariant: no round depends on this layer, and a client gets a reply only once its claim or report is durable.

mod accounts;
mod bundle;
mod claims;
mod collector;
mod fallback;
mod fetch;
pub mod format1;
mod history;
mod limit;
mod packing;
mod placement;
mod redating;
mod replica;
mod replication;
mod report;
mod standby;
mod summary;
#[cfg(test)]
mod tests;
mod transfer;

use core::task::Poll;

pub(crate) use self::accounts::Accounts;
pub use self::bundle::ReportBundle;
pub(crate) use self::bundle::bundle_reports;
use self::claims::Claims;
pub(crate) use self::claims::{Allocation, CycleView, get_cycle_bounds_ms};
pub use self::claims::{ClaimError, Delivery, DeliveryTime, Grant, MAX_CLAIM_ID_BYTES, ReportError};
pub(crate) use self::fallback::ReportFrames;
pub use self::fallback::is_report_frame;
pub use self::fetch::ReportFetch;
pub use self::history::{HISTORY_TIME, MAX_HISTORY_BYTES};
pub(crate) use self::history::{History, HistoryPage};
pub(crate) use self::limit::{compute_share_limit, read_maximums};
pub(crate) use self::placement::list_holders;
pub use self::placement::{count_holdback_cycles, is_fetch_slow};
use self::redating::DateChecker;
pub use self::replica::{IndexPage, MAX_REPLICA_BYTES};
pub(crate) use self::replica::{Replica, ReplicaChange};
use self::replication::Replication;
pub use self::report::{
    ClaimHash, DeliveryReport, Entry, Event, KeyPrefix, MAX_VOLUME, PackedReport, ReportAction, ReportBatch,
    ReportId, ReportRequest, SEQUENCES_PER_CYCLE, Sequences, SignedReport, get_key_prefix, shorten_id,
};
use self::standby::CopySender;
pub use self::standby::{MAX_COPY_WAIT, ReplicatedEntries};
pub use self::summary::{CycleDelivery, list_adjacent_cycles, summarize_reports};
pub(crate) use self::transfer::get_write_interval;
use crate::Instant;
use crate::manifest::Policy;
use crate::storage::Store;
use crate::time::{Duration, Uptime};

/// The state of this layer in one boot, under any manifest.
#[derive(Default)]
pub(crate) struct Deliveries {
    claims: Claims,
    replication: Replication,
    copy_sender: CopySender,
    date_checker: DateChecker,
    /// The latest cycle whose binding round has reached this device under this manifest.
    bound_cycle: Option<u64>,
    /// The store's revision that holds every claim and report. It is `None` at first, since the state that an agent starts
    /// from may not be durable.
    revision: Option<u64>,
    /// Whether a write of that revision has failed, and no client has been told.
    has_write_failed: bool,
    /// Whether the accepted manifest retires this device, which then has little time to send its reports.
    pub is_retiring: bool,
    /// Whether an earlier boot has stored that manifest, so that the replicas may have switched to it.
    pub is_retired: bool,
}

impl Deliveries {
    /// Returns the state of the boot with the random id `boot`.
    pub fn new(boot: [u8; 6]) -> Self {
        Self { claims: Claims::new(boot), date_checker: DateChecker::new(boot), ..Self::default() }
    }

    /// States that the system's monotonic clock shows `uptime` at `now`.
    pub fn set_uptime(&mut self, now: Instant, uptime: Uptime) {
        self.date_checker.set_uptime(now, uptime);
    }

    /// Continues the boot of `predecessor`, which ran the previous manifest on another [`Store`].
    pub fn inherit_state(&mut self, predecessor: &mut Self, store: &mut Store) {
        self.claims = core::mem::take(&mut predecessor.claims);
        self.copy_sender = core::mem::take(&mut predecessor.copy_sender);
        self.date_checker = core::mem::take(&mut predecessor.date_checker);
        self.revision = predecessor.revision.map(|_| store.request_revision());
    }

    /// Follows the current cycle, and returns whether entries may have been added. Only a device with claims starts a write
    /// for that. On any other, the changes become durable with the next write, such as that of a reading.
    pub fn observe_cycle(
        &mut self,
        store: &mut Store,
        view: &CycleView,
        schedule: (&Policy, Duration),
    ) -> bool {
        if view.has_binding_round() {
            self.bound_cycle = Some(view.cycle);
        }
        let accounts = store.modify_accounts();
        let has_changed = self.claims.observe_cycle(accounts, view);
        let is_redated = self.date_checker.correct_dates(accounts, self.claims.boot, view, schedule);
        if is_redated {
            self.revision = Some(store.request_revision());
        } else if has_changed && accounts.latest_claim.is_some() {
            store.request_revision();
        }
        has_changed || is_redated
    }

    /// Returns whether the binding round of `cycle`, or of the cycle before it, has reached this device.
    fn has_recent_round(&self, cycle: u64) -> bool {
        self.bound_cycle.is_some_and(|bound_cycle| bound_cycle.abs_diff(cycle) <= 1)
    }

    /// Sets this device's capacity from the result of [`read_maximums`].
    pub fn update_capacity(&mut self, store: &mut Store, maximums: [Option<f64>; 2]) {
        self.claims.update_capacity(store.modify_accounts(), maximums);
    }

    /// Returns whether some entries have not reached the replicas.
    pub fn has_backlog(&self, store: &Store) -> bool {
        store.get_state().device.accounts.has_backlog()
    }

    /// Returns [`Delivery::is_replicated`] for the report of `claim_id`.
    pub fn is_replicated(store: &Store, claim_id: &str) -> bool {
        let accounts = &store.get_state().device.accounts;
        claims::hash_claim_id(claim_id)
            .is_ok_and(|id| accounts.find_receipt(id).is_some_and(|own| own.is_replicated))
    }

    /// Returns whether a client waits for a write.
    pub fn is_write_pending(&self, store: &Store) -> bool {
        self.revision.is_some_and(|revision| revision > store.get_durable_revision())
    }

    /// Handles the end of a write of `store`.
    pub fn handle_write_result(&mut self, store: &Store) {
        self.has_write_failed = store.has_write_failed() && self.is_write_pending(store);
    }

    /// Returns `value` once the accounts are durable, and `error` once for each failed write.
    fn poll_durability<T, E>(
        &mut self,
        store: &mut Store,
        has_changed: bool,
        value: T,
        error: E,
    ) -> Result<Poll<T>, E> {
        if has_changed || self.revision.is_none() {
            (self.revision, self.has_write_failed) = (Some(store.request_revision()), false);
        }
        if !self.is_write_pending(store) {
            return Ok(Poll::Ready(value));
        }
        if core::mem::take(&mut self.has_write_failed) {
            return Err(error);
        }
        store.request_durability();
        Ok(Poll::Pending)
    }

    /// Grants the cycle of the observed `view` up to `limit` if that is known, at `mesh_time` under `policy`.
    pub fn claim_cycle(
        &mut self,
        store: &mut Store,
        (view, policy, mesh_time): (&CycleView, &Policy, Duration),
        (claim_id, requested_cycle): (&str, Option<u64>),
        limit: Option<f64>,
    ) -> Result<Poll<Grant>, ClaimError> {
        let id = claims::hash_claim_id(claim_id).map_err(ClaimError::InvalidClaimId)?;
        let (claim, is_new) =
            self.claims.claim_cycle(store.modify_accounts(), view, (id, requested_cycle), limit)?;
        let valid_until = policy.get_cycle_start(claim.cycle.saturating_add(1));
        let grant = Grant {
            cycle: claim.cycle,
            round: claim.round,
            allocated: claim.allocated,
            granted: claim.granted,
            valid_until,
            valid_for: if claim.cycle == view.cycle {
                valid_until.saturating_sub(mesh_time)
            } else {
                Duration::ZERO
            },
        };
        self.poll_durability(store, is_new, grant, ClaimError::WriteFailed)
    }

    /// Records a delivery at `mesh_time` under the manifest with `version` and `policy`.
    pub fn report_delivery(
        &mut self,
        (store, history): (&mut Store, &History),
        (version, policy, mesh_time): (u32, &Policy, Duration),
        now: Instant,
        (claim_id, volume): (&str, f64),
        time: DeliveryTime,
    ) -> Result<Poll<Delivery>, ReportError> {
        let id = claims::hash_claim_id(claim_id).map_err(ReportError::InvalidClaimId)?;
        let accounts = store.modify_accounts();
        let outage_water = match time {
            DeliveryTime::Age(age) => Some((policy.locate_cycle(mesh_time.saturating_sub(age)).0, volume)),
            _ => None,
        };
        if accounts.find_receipt(id).is_none()
            && let Some(receipt) =
                history.find_outage_receipt(accounts, (id, outage_water), self.copy_sender.copied_sequence)
        {
            accounts.insert_receipt(receipt);
        }
        let (delivery, is_new) = self.claims.report_delivery(
            store.modify_accounts(),
            (version, policy, mesh_time),
            (id, volume),
            time,
        )?;
        if let (true, None, DeliveryTime::Age(age)) = (is_new, delivery.granted, time)
            && let accounts = store.modify_accounts()
            && let Some(last) = accounts.list_entries(0).last()
        {
            self.date_checker.insert_delivery(accounts, last.entry, (now, age), (mesh_time, policy.period));
        }
        self.poll_durability(store, is_new, delivery, ReportError::WriteFailed)
    }
}
