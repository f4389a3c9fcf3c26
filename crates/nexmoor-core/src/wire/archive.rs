//! The transfer of archived rounds. Chunks are not signed: the reader verifies a whole part against the decision.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::ZoneId;

/// Names one part of a cycle's binding round.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct PartKey {
    /// The cycle.
    pub cycle: u64,
    /// The region whose records the part holds, or `None` for the round's certificates.
    pub region: Option<ZoneId>,
}

impl PartKey {
    /// The `region` that names a recent manifest, whose version is in `cycle`. An agent serves it only to its own clients.
    pub const MANIFEST_REGION: ZoneId = ZoneId(u32::MAX - 1);
    /// The `region` that names a page of the asked holder's delivery reports, from the serial number in `cycle` on.
    /// From 2^40 on, `cycle` is that plus the Unix time from which the reports have arrived.
    pub const REPORT_INDEX_REGION: ZoneId = ZoneId(u32::MAX - 3);
    /// The `region` that names some of those reports. The upper half of `cycle` is a serial number, and the lower half a
    /// bit mask of the offsets from it.
    pub const REPORT_REGION: ZoneId = ZoneId(u32::MAX - 4);
    /// The `region` that names the asked device's current [`HealthReport`](crate::health::HealthReport).
    pub const HEALTH_REGION: ZoneId = ZoneId(u32::MAX - 5);
    /// The `region` that names a [`HealthPage`](crate::health::HealthPage), from the serial number in `cycle` on.
    pub const HEALTH_PAGE_REGION: ZoneId = ZoneId(u32::MAX - 6);
    /// The `region` that names the asked device's [`StepLog`](crate::health::StepLog) of `cycle`.
    pub const STEP_REGION: ZoneId = ZoneId(u32::MAX - 7);
    /// The `region` that names signed reports of the asked device's own entries, after the sequence number in `cycle`.
    pub const HISTORY_REGION: ZoneId = ZoneId(u32::MAX - 8);
    /// As [`Self::REPORT_REGION`], with the batches merged into a [`ReportBundle`](crate::delivery::ReportBundle).
    pub const BUNDLE_REGION: ZoneId = ZoneId(u32::MAX - 9);

    /// Returns whether the part is about delivery reports or health, so that the content may differ when it is fetched
    /// again.
    pub(crate) fn has_reports(self) -> bool {
        self.region.is_some_and(|region| (Self::BUNDLE_REGION..=Self::REPORT_INDEX_REGION).contains(&region))
    }
}

/// A slice of one part.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Chunk {
    /// The part.
    pub key: PartKey,
    /// The index of this chunk.
    pub index: u16,
    /// The number of chunks in the part, or 0 if the sender does not hold it.
    pub chunk_count: u16,
    /// The content.
    pub bytes: Vec<u8>,
}
