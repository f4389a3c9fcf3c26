//! Chooses where each attempt of a delivery goes.
//!
//! Every attempt goes to the site that is expected to reduce the item. An escalated one also floods around relays
//! that drop, and turns to further sites: the parent's, the root's, and finally the sender's own, so that any
//! connected part of the mesh reaches a root of its own. If no planned site certifies a root, a small mesh turns
//! to spare sites.

use alloc::vec::Vec;

use super::environment::Environment;
use super::pipeline::Basis;
use super::sites::{find_signing_site, find_spare_site, get_active_site, get_targets};
use crate::timing::FIRST_FLOOD_ATTEMPT;
use crate::wire::{Destination, Item};
use crate::{Mesh, ZoneId};

/// The first attempt that can be escalated.
pub(super) const FIRST_FALLBACK_ATTEMPT: u8 = 2;
/// The attempts whose floods leave the shortest path far behind, and so need a mesh that has a quorum.
const WIDE_FLOOD_ATTEMPTS: core::ops::Range<u8> = 5..8;
/// From this attempt on, an item also goes to a spare site, unless a planned one has certified the root.
/// Each unfinished round in a row lowers it by one, down to `FIRST_FLOOD_ATTEMPT`, as a round may end before it.
const FIRST_SPARE_ATTEMPT: u32 = 4;

/// One attempt to deliver an item.
pub(super) struct Attempt<'a> {
    pub item: &'a Item,
    /// The zone that reduces the item.
    pub zone: ZoneId,
    pub number: u8,
    /// The round's best census.
    pub basis: Option<&'a Basis>,
}

/// The planned site is always addressed too, as other senders may not know that it is out of service.
pub(super) fn get_primary_sites(environment: &Environment, zone: ZoneId) -> Vec<Destination> {
    let mut sites = Vec::from([get_active_site(environment, zone), Destination::from_zone(zone)]);
    sites.dedup();
    sites
}

/// Returns whether the attempt `number` also goes to a spare site, after `unfinished_count` unfinished rounds.
pub(super) fn uses_spare_site(number: u8, unfinished_count: u32) -> bool {
    number >= FIRST_FLOOD_ATTEMPT && u32::from(number) >= FIRST_SPARE_ATTEMPT.saturating_sub(unfinished_count)
}

impl Attempt<'_> {
    fn send_to_site(&self, environment: &mut Environment, destination: Destination, may_flood: bool) {
        let route = if may_flood { Environment::route_or_flood_item } else { Environment::route_item };
        let targets = get_targets(environment, destination.site, self.number);
        route(environment, &targets, Some(destination), self.item, self.number);
    }

    pub fn send_to_primary_sites(&self, environment: &mut Environment) {
        for destination in get_primary_sites(environment, self.zone) {
            self.send_to_site(environment, destination, false);
        }
    }

    pub fn send_to_spare_site(&self, environment: &mut Environment) {
        if let Some(site) = find_spare_site(environment, self.basis.map(|basis| &basis.root)) {
            self.send_to_site(environment, Destination { site, is_root_substitute: true }, false);
        }
    }

    /// Sends the item to its primary sites and to this attempt's fallback sites, and floods it toward one of them.
    pub fn send_escalated(&self, environment: &mut Environment) {
        let mut sites = get_primary_sites(environment, self.zone);
        sites.extend(self.list_fallback_sites(&environment.mesh));
        let may_flood =
            self.basis.is_some_and(Basis::has_quorum) || !WIDE_FLOOD_ATTEMPTS.contains(&self.number);
        // A relay may drop on the way to a fallback site too, so every second wide flood goes to the last one.
        let is_fallback_turn =
            self.number == WIDE_FLOOD_ATTEMPTS.start || self.number % 8 == 4 && self.number > 8;
        let flooded_index = if is_fallback_turn { sites.len() - 1 } else { 0 };
        for (index, destination) in sites.into_iter().enumerate() {
            self.send_to_site(environment, destination, may_flood && index == flooded_index);
        }
    }

    fn list_fallback_sites(&self, mesh: &Mesh) -> impl Iterator<Item = Destination> + use<> {
        let ancestors: Vec<ZoneId> = mesh.get_path_to_root(self.zone).skip(1).collect();
        let own_zone =
            if let Item::Aggregate(signed) = self.item { signed.aggregate.header.zone } else { self.zone };
        // The signers of the best root are evidently reachable, so competing roots converge on them.
        let root_site = self.basis.and_then(|basis| find_signing_site(mesh, &basis.root));
        let (ancestor, substitute) = match self.number {
            ..=FIRST_FALLBACK_ATTEMPT => (ancestors.first(), None),
            FIRST_FLOOD_ATTEMPT => (ancestors.last(), root_site),
            number => {
                (ancestors.get(usize::from(number) % ancestors.len().max(1)), root_site.or(Some(own_zone)))
            }
        };
        let substitute =
            substitute.map(|site| Destination { site, is_root_substitute: site != ZoneId::ROOT });
        ancestor.copied().map(Destination::from_zone).into_iter().chain(substitute)
    }
}
