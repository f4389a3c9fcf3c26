//! Holds the details and cell results of one round, and finds those that a root names.
//!
//! A device uses only the details in a root's hash tree, or a cell result that witnesses certified for that very
//! root. Both are pushed (`push`), and a device fetches what does not arrive (`fetch`). See `journal/way-down.md`.

mod fetch;
mod push;

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

pub(crate) use self::fetch::MissingDetail;
use self::fetch::Requests;
pub(crate) use self::push::{Audience, publish_details, relay_details};
use super::environment::Environment;
use super::pipeline::Obstacle;
use crate::crypto::Digest;
use crate::stage::{Payload, StageError};
use crate::wire::{Certified, Detail, DetailReference, SignedDetail};
use crate::{Mesh, Reason, ZoneId};

/// Returns the query under which witnesses certify the cell results that follow from `root`.
pub(crate) fn get_result_query(root: &Certified) -> Digest {
    Digest::compute("cell result query", &(root.header.query, root.get_content()))
}

/// Returns the key of the detail of `cell` in an aggregate of `query`, which needs no digest to look it up.
fn get_cell_key(query: Digest, cell: ZoneId) -> Digest {
    Digest::compute("cell detail key", &(query, cell))
}

/// Returns the zone whose witnesses compute the cell results in `zone`: its region, or a cell outside any region.
pub(crate) fn get_evaluating_zone(mesh: &Mesh, zone: ZoneId) -> Option<ZoneId> {
    mesh.get_region(zone).or(mesh.get_zone(zone).children.is_empty().then_some(zone))
}

struct HeldDetail {
    zone: ZoneId,
    detail: Detail,
    /// The message that brought it.
    signed: Arc<SignedDetail>,
}

#[derive(Default)]
pub(crate) struct Details {
    /// By digest, and a cell's also by [`get_cell_key`].
    held: BTreeMap<Digest, Arc<HeldDetail>>,
    /// What this witness computed but did not see certified, by digest. It cannot be sent to others.
    uncertified: BTreeMap<Digest, Detail>,
    requests: Requests,
}

impl Details {
    /// Stores verified details and returns whether any is new.
    pub fn insert_details(&mut self, mesh: &Mesh, signed: &Arc<SignedDetail>) -> bool {
        let held_count = self.held.len();
        for (zone, detail) in signed.expand_details(mesh).unwrap_or_default() {
            let is_cell = mesh.get_zone(zone).children.is_empty();
            let keys = [Some(detail.get_digest()), is_cell.then(|| get_cell_key(signed.header.query, zone))];
            let held = Arc::new(HeldDetail { zone, detail, signed: signed.clone() });
            for key in keys.into_iter().flatten() {
                self.requests.complete_requests(key);
                self.held.entry(key).or_insert_with(|| held.clone());
            }
        }
        self.held.len() > held_count
    }

    /// Stores details that this witness computed, for its own use if a root names them.
    pub fn insert_uncertified(&mut self, details: Vec<(ZoneId, Detail)>) {
        self.uncertified.extend(details.into_iter().map(|(_, detail)| (detail.get_digest(), detail)));
    }

    /// Returns the certified result of `cell` under `root`, if it has arrived.
    pub fn get_cell_result(&self, root: &Certified, cell: ZoneId) -> Option<&Payload> {
        Some(&self.held.get(&get_cell_key(get_result_query(root), cell))?.detail.payload)
    }

    /// Returns the payloads of the details from `root` down to `cell`, or nothing if the sweep had no details.
    pub fn get_path<'a>(
        &'a self,
        mesh: &Mesh,
        root: &'a Certified,
        cell: ZoneId,
    ) -> Result<Vec<&'a Payload>, Obstacle> {
        let get_detail = |zone, digest| {
            let cell_result = (Audience::from_root(root) == Audience::Regions)
                .then(|| get_cell_key(get_result_query(root), cell));
            let missing = MissingDetail { zone, digest, cell, cell_result };
            let detail = self.held.get(&digest).map(|held| &held.detail).or(self.uncertified.get(&digest));
            detail.ok_or(Obstacle::MissingDetail(missing))
        };
        let mut detail = match &root.detail {
            DetailReference::None => return Ok(Vec::new()),
            DetailReference::Digest(digest) => get_detail(ZoneId::ROOT, *digest)?,
            DetailReference::Inline(detail) => detail,
        };
        let mut path = Vec::from([&detail.payload]);
        let zones: Vec<ZoneId> = mesh.get_path_to_root(cell).collect();
        for zone in zones.into_iter().rev().skip(1) {
            let digest = detail.get_child_digest(mesh, zone).ok_or_else(|| {
                StageError::new(Reason::NotCounted, "the sweep did not include this device's cell")
            })?;
            detail = get_detail(zone, digest)?;
            path.push(&detail.payload);
        }
        Ok(path)
    }

    /// Starts fetching `missing` if its push does not arrive soon.
    pub fn request_detail(&mut self, environment: &Environment, missing: MissingDetail) {
        self.requests.add_request(environment, missing);
    }
}
