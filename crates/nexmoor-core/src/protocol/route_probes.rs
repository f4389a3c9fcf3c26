//! Explores each site's route to its parent's during the input window.
//!
//! An envelope finds failed relays one at a time and may backtrack after each. A small probe does that while the
//! mesh is idle and brings the failed links back, so the census starts out on the detour. The links are not signed
//! and affect only a first attempt, so a relay that falsifies them does no more than one that drops. See
//! `journal/route-probes.md`.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use super::Protocol;
use super::sites::{get_active_site, get_targets};
use crate::wire::{Envelope, Item, Probe};
use crate::{Instant, NodeId, Round, ZoneId};

/// A shorter route has too little to explore.
const MIN_HOP_COUNT: u32 = 6;

#[derive(Default)]
pub(crate) struct RouteProbes {
    /// The scheduled start for which this device has sent its probes.
    probed_start: Option<Instant>,
    /// For each zone that this device is a witness of: the round of the latest probe, and the links that it met.
    failed_links: BTreeMap<ZoneId, (Round, Vec<[NodeId; 2]>)>,
}

impl RouteProbes {
    /// Returns the failed links that the first attempt of `item` should avoid from the start.
    pub fn get_failed_links(&self, item: &Item) -> Vec<[NodeId; 2]> {
        let Item::Aggregate(signed) = item else { return Vec::new() };
        let header = signed.aggregate.header;
        let probed = self.failed_links.get(&header.zone);
        let current =
            probed.filter(|(round, _)| *round == header.round && signed.aggregate.get_census().is_some());
        current.map_or_else(Vec::new, |(_, links)| links.clone())
    }
}

impl Protocol {
    /// Sends a probe for each zone whose first witness this device is, once the input window has opened.
    pub(super) fn advance_route_probes(&mut self) {
        let (environment, round) = (&mut self.environment, self.current.round.get_next());
        let (mesh, signer) = (environment.mesh.clone(), environment.node);
        let (opening, start) = self.schedule.get_next_window(mesh.get_policy());
        if environment.route_probes.probed_start.is_some_and(|probed| probed >= opening)
            || !environment.is_due(opening)
        {
            return;
        }
        environment.route_probes.probed_start = Some(start);
        for (zone, _) in
            (0..).map(ZoneId).zip(&mesh.get_manifest().zones).filter(|(_, zone)| zone.site.contains(&signer))
        {
            let Some(parent) = mesh.get_parent(zone) else { continue };
            let destination = get_active_site(environment, parent);
            let targets = &get_targets(environment, destination.site, 0)[..1];
            if get_targets(environment, zone, 0)[0] == signer
                && environment.count_hops(targets) >= MIN_HOP_COUNT
            {
                let item = Item::Probe(environment.sign(Probe { round, zone, signer }).into());
                environment.route_item(targets, Some(destination), &item, 0);
            }
        }
    }

    /// Returns a verified probe that has reached the parent's site, or stores the links of one that has returned.
    pub(super) fn handle_probe(&mut self, probe: &Probe, envelope: &Envelope) {
        let environment = &mut self.environment;
        let (site, failed_links) =
            (&environment.mesh.get_zone(probe.zone).site, envelope.failed_links.clone());
        if failed_links.is_empty() || probe.round != self.current.round.get_next() {
            return;
        }
        if envelope.destination.is_some() {
            let (targets, hop_budget) = (site.clone(), environment.timing.get_hop_budget());
            let item = envelope.item.clone();
            let reply = Envelope {
                targets,
                failed_links,
                hop_budget,
                destination: None,
                is_flooded: false,
                attempt: 0,
                audit: None,
                item,
            };
            environment.envelopes.push_back(reply);
        } else if site.contains(&environment.node) {
            environment.route_probes.failed_links.insert(probe.zone, (probe.round, failed_links));
        }
    }
}
