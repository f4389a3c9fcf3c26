//! Merges a replica's batches for a recorder with a backlog. Half of a batch's bytes are its signature and its headers, and a
//! **bundle** has those once. Ledgers store this encoding.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::packing::{pack_reports, unpack_reports, unpack_rows_of_batches};
use super::report::{ReportBatch, SignatureHash, compute_batch_id, hash_signature};
use super::{DeliveryReport, ReportId, SignedReport};
use crate::{NodeId, ZoneId};

/// The most batches in a bundle, and the most reports in one request to a replica.
pub(super) const MAX_BATCH_COUNT: usize = 32;

/// What restores the id of one batch from its rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct BatchHeader {
    shard: ZoneId,
    row_count: u16,
    signature_hash: SignatureHash,
}

/// The rows of several batches under one manifest.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportBundle {
    pub(super) manifest_version: u32,
    batches: Vec<BatchHeader>,
    bytes: Vec<u8>,
}

impl ReportBundle {
    /// Returns the rows without their devices, or `None` if they are malformed.
    pub(super) fn unpack_rows(&self) -> Option<Vec<(NodeId, DeliveryReport)>> {
        (self.batches.len() <= MAX_BATCH_COUNT).then_some(())?;
        let row_count: usize = self.batches.iter().map(|batch| usize::from(batch.row_count)).sum();
        unpack_rows_of_batches(&self.bytes, self.batches.len()).filter(|rows| rows.len() == row_count)
    }

    /// Returns the id of each batch, or nothing if the rows are malformed.
    pub(super) fn list_batch_ids(&self) -> Vec<ReportId> {
        let Some(rows) = self.unpack_rows() else { return Vec::new() };
        let mut remaining = &rows[..];
        let compute_id = |BatchHeader { shard, row_count, signature_hash }: &BatchHeader| {
            let bytes = pack_reports(remaining.split_off(..usize::from(*row_count))?);
            let batch = ReportBatch { manifest_version: self.manifest_version, shard: *shard, bytes };
            Some(compute_batch_id(&batch, *signature_hash))
        };
        self.batches.iter().filter_map(compute_id).collect()
    }
}

/// Returns the bundle of `reports`, if they are several well-formed batches with BLS signatures under one manifest.
fn build_bundle(reports: &[&SignedReport]) -> Option<SignedReport> {
    let [SignedReport::Aggregate(first, first_signature), _, ..] = reports else { return None };
    let (mut batches, mut rows, mut sum) = (Vec::new(), Vec::new(), *first_signature);
    for (index, signed) in reports.iter().enumerate() {
        let SignedReport::Aggregate(batch, signature) = signed else { return None };
        let own_rows = unpack_reports(&batch.bytes)?;
        let (row_count, signature_hash) = (own_rows.len() as u16, hash_signature(signature));
        batches.push(BatchHeader { shard: batch.shard, row_count, signature_hash });
        rows.extend(own_rows);
        sum = if index == 0 { sum } else { sum.add_signature(signature)? };
    }
    let bundle =
        ReportBundle { manifest_version: first.manifest_version, batches, bytes: pack_reports(&rows) };
    Some(SignedReport::Bundle(bundle, sum))
}

/// Returns up to [`MAX_BATCH_COUNT`] `reports` with one bundle in place of the batches of each manifest.
pub(crate) fn bundle_reports(mut reports: Vec<&SignedReport>) -> Vec<SignedReport> {
    let find_version = |signed: &&SignedReport| match signed {
        SignedReport::Aggregate(batch, _) => Some(batch.manifest_version),
        _ => None,
    };
    reports.sort_by_key(find_version);
    let merge_group = |group: &[&SignedReport]| match build_bundle(group) {
        Some(bundle) => Vec::from([bundle]),
        None => group.iter().copied().cloned().collect(),
    };
    reports
        .chunk_by(|first, second| find_version(first) == find_version(second))
        .flat_map(merge_group)
        .collect()
}
