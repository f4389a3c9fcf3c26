//! Details: data that goes down to the devices of a zone, bound to a certified aggregate by a hash tree.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::aggregate::combine_content;
use super::{Aggregate, Body, Certified, Header, Witnesses};
use crate::crypto::{Digest, Verifier};
use crate::stage::Payload;
use crate::{Mesh, ZoneId};

/// Data for all devices of one zone. The details of one sweep form a hash tree under the root.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Detail {
    /// The digest of each child zone's detail.
    pub children: Vec<Option<Digest>>,
    /// The algorithm's data.
    pub payload: Payload,
}

impl Detail {
    /// Returns the digest by which aggregates and parent details refer to this one.
    pub fn get_digest(&self) -> Digest {
        Digest::compute("detail", self)
    }

    /// Returns the digest that this detail lists for `child`, a child of its zone.
    pub fn get_child_digest(&self, mesh: &Mesh, child: ZoneId) -> Option<Digest> {
        *self.children.get(get_child_index(mesh, child)?)?
    }
}

fn get_child_index(mesh: &Mesh, child: ZoneId) -> Option<usize> {
    mesh.get_zone(mesh.get_parent(child)?).children.iter().position(|other| *other == child)
}

/// Returns where the parent of `child` lists it, if the parent is among `details`, which are ascending by zone.
fn find_listing<'a>(
    mesh: &Mesh,
    details: &'a mut [(ZoneId, Detail)],
    child: ZoneId,
) -> Option<&'a mut Option<Digest>> {
    let index = details.binary_search_by_key(&mesh.get_parent(child)?, |(zone, _)| *zone).ok()?;
    details[index].1.children.get_mut(get_child_index(mesh, child)?)
}

/// Removes the digests that a receiver can compute from `details` themselves.
fn omit_digests(mesh: &Mesh, mut details: Vec<(ZoneId, Detail)>) -> Vec<(ZoneId, Detail)> {
    for index in 1..details.len() {
        let child = details[index].0;
        find_listing(mesh, &mut details, child).map(Option::take);
    }
    details
}

/// An aggregate's detail.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DetailReference {
    /// The sweep has no details.
    None,
    /// The detail travels separately.
    Digest(Digest),
    /// The root's detail is flooded with it, if the sweep's details go to the devices and not to the regions.
    Inline(Detail),
}

impl DetailReference {
    /// Returns the detail's digest.
    pub fn get_digest(&self) -> Option<Digest> {
        match self {
            Self::None => None,
            Self::Digest(digest) => Some(*digest),
            Self::Inline(detail) => Some(detail.get_digest()),
        }
    }
}

impl Aggregate {
    /// Returns an aggregate that states nothing but the digest of a hash tree of cell results.
    pub(crate) fn from_cell_results(header: Header, tree: Digest) -> Self {
        let (body, detail) = (Body::Upward(Ok(Payload::default())), DetailReference::Digest(tree));
        Self { header, rank: 0, records: Digest::default(), body, detail }
    }
}

fn get_empty_summary(header: Header) -> Digest {
    Aggregate::from_cell_results(header, Digest::default()).get_summary_digest()
}

/// Details with one aggregate's certificate, so that relays can verify them before the root exists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedDetail {
    /// The aggregate's slot.
    pub header: Header,
    /// [`Aggregate::get_summary_digest`], or `None` for that of an aggregate of cell results, which is a constant.
    pub summary: Option<Digest>,
    /// The detail of the aggregate's zone, then any of its descendants', ascending by zone. A child that is
    /// among them has `None` in place of its digest.
    pub details: Vec<(ZoneId, Detail)>,
    /// The aggregate's certificate.
    pub witnesses: Witnesses,
}

impl SignedDetail {
    /// Joins the certificate of an aggregate and the `details` that were computed for it, ascending by zone.
    pub fn new(mesh: &Mesh, certified: &Certified, details: Vec<(ZoneId, Detail)>) -> Self {
        Self {
            header: certified.header,
            summary: Some(certified.get_summary_digest())
                .filter(|summary| *summary != get_empty_summary(certified.header)),
            details: omit_digests(mesh, details),
            witnesses: certified.get_signed().witnesses.clone(),
        }
    }

    /// Returns the details with all digests, or `None` unless they form a tree under the aggregate's zone.
    pub fn expand_details(&self, mesh: &Mesh) -> Option<Vec<(ZoneId, Detail)>> {
        let is_well_formed = self.details.first()?.0 == self.header.zone
            && self.details.is_sorted_by(|first, second| first.0 < second.0)
            && self.details.iter().all(|(zone, _)| mesh.has_zone(*zone));
        let mut details = is_well_formed.then(|| self.details.clone())?;
        for index in (1..details.len()).rev() {
            let (child, digest) = (details[index].0, details[index].1.get_digest());
            *find_listing(mesh, &mut details, child).filter(|listing| listing.is_none())? = Some(digest);
        }
        Some(details)
    }

    /// Returns the digest that the witnesses must have voted for.
    pub fn get_content_digest(&self, mesh: &Mesh) -> Option<Digest> {
        let summary = self.summary.unwrap_or_else(|| get_empty_summary(self.header));
        Some(combine_content(summary, Some(self.expand_details(mesh)?[0].1.get_digest())))
    }

    /// Returns whether the certificate covers every detail.
    pub fn verify(&self, mesh: &Mesh, verifier: &dyn Verifier) -> bool {
        let content = self.get_content_digest(mesh);
        content.is_some_and(|content| self.witnesses.verify(mesh, verifier, &self.header, content))
    }

    /// Returns a copy with only the details that devices of `zone` need.
    pub fn select_details(&self, mesh: &Mesh, zone: ZoneId) -> Self {
        let mut details = self.expand_details(mesh).unwrap_or_default();
        details.retain(|(other, _)| {
            *other == self.header.zone || mesh.is_subzone(zone, *other) || mesh.is_subzone(*other, zone)
        });
        Self { details: omit_digests(mesh, details), witnesses: self.witnesses.clone(), ..*self }
    }
}
