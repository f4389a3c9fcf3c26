//! Takes a device's input into the log: from its record, through a batch and a summary, to the root.
//!
//! Invariant: a changed table reaches the root only once two sites have stored it (T3 in `docs/internals/protocol.md`).

mod acknowledgment;
mod batches;
mod chunks;
mod client;
mod expiry;
mod input_timer;
mod poll_times;
mod pool;
mod previews;
mod rank;
mod receipts;
mod references;
mod region;
mod requests;
mod shard;
pub(crate) mod submitter;
mod summarizer;
mod time_checks;

pub(crate) use self::batches::Batches;
pub(crate) use self::client::{Client, EntryView};
pub(crate) use self::expiry::find_expired_cycle;
pub(crate) use self::input_timer::{StoredDates, SubmissionTime};
pub(crate) use self::poll_times::{awaits_late_sources, compute_early_lead, get_grace_limit, is_degraded};
pub(crate) use self::rank::rank_batch;
pub(crate) use self::region::RegionLeader;
pub(crate) use self::requests::RoundRequests;
pub(crate) use self::shard::ShardMember;
pub(crate) use self::summarizer::Summarizer;
pub(crate) use self::time_checks::{build_input_clock, is_recent};
