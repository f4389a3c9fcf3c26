//! Sends certified details to those who need them, unasked.
//!
//! A detail leaves its site as soon as it is certified, while the sweep is still climbing.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::get_evaluating_zone;
use crate::ids::collect_unique_nodes;
use crate::protocol::environment::Environment;
use crate::protocol::sites::get_active_witnesses;
use crate::stage::Query;
use crate::wire::{Certified, Destination, DetailReference, Item, SignedDetail};
use crate::{Mesh, NodeId, ZoneId};

/// How many witnesses of each site pass a detail on. A fetch repairs the loss of all of them.
const DISTRIBUTOR_COUNT: usize = 2;
/// A zone of up to this many devices gets its details in one multicast.
const MAX_DIRECT_NODE_COUNT: usize = 100;

/// Who gets the details of a sweep.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Audience {
    /// Each device gets the details on its path.
    Devices,
    /// The witnesses of each region get them, and send the devices their cells' results.
    Regions,
}

impl Audience {
    /// What an iteration commits is already a cell's result, so it need not wait for the root.
    pub fn from_query(mesh: &Mesh, query: &Query) -> Self {
        let has_region = |node| mesh.get_region(mesh.get_cell(node)).is_some();
        if query.iteration.is_none() && mesh.get_nodes().any(has_region) {
            Self::Regions
        } else {
            Self::Devices
        }
    }

    pub fn from_root(root: &Certified) -> Self {
        if matches!(root.detail, DetailReference::Digest(_)) { Self::Regions } else { Self::Devices }
    }
}

fn get_distributors(environment: &Environment, zone: ZoneId) -> Vec<NodeId> {
    let mut witnesses = get_active_witnesses(environment, zone);
    witnesses.truncate(DISTRIBUTOR_COUNT);
    witnesses
}

/// Sends details that this witness has computed and seen certified, if it is a distributor. Any witness does if
/// the first distributor has not signed, as that one may have failed.
pub(crate) fn publish_details(environment: &mut Environment, signed: &Arc<SignedDetail>, audience: Audience) {
    let zone = signed.header.zone;
    let distributors = get_distributors(environment, zone);
    let has_first_signed =
        distributors.first().is_some_and(|first| signed.witnesses.get_signers().contains(first));
    if distributors.contains(&environment.node) || !has_first_signed {
        match audience {
            Audience::Devices => push_to_devices(environment, signed, zone),
            Audience::Regions => push_to_regions(environment, signed, zone),
        }
    }
}

/// Passes on details that are on their way down to `zone`, if this device is one of that zone's distributors.
pub(crate) fn relay_details(environment: &mut Environment, signed: &SignedDetail, zone: ZoneId) {
    let is_beneath = environment.mesh.is_subzone(zone, signed.header.zone);
    if is_beneath && get_distributors(environment, zone).contains(&environment.node) {
        push_to_devices(environment, signed, zone);
    }
}

/// Sends the details to the witnesses that evaluate the cells of `zone`, except to those that computed them.
fn push_to_regions(environment: &mut Environment, signed: &Arc<SignedDetail>, zone: ZoneId) {
    let mesh = &environment.mesh;
    let mut regions: Vec<ZoneId> =
        mesh.get_zone_cells(zone).filter_map(|cell| get_evaluating_zone(mesh, cell)).collect();
    regions.dedup();
    let mut targets = collect_unique_nodes(
        regions.into_iter().flat_map(|region| get_active_witnesses(environment, region)),
    );
    let own_site = get_active_witnesses(environment, zone);
    targets.retain(|target| !own_site.contains(target));
    environment.route_item(&targets, None, &Item::Detail(signed.clone()), 0);
}

/// Sends the details that `zone` needs on to its devices: at once if they are few, else through its children's
/// distributors.
fn push_to_devices(environment: &mut Environment, signed: &SignedDetail, zone: ZoneId) {
    let mesh = environment.mesh.clone();
    let get_item = |zone| Item::Detail(Arc::new(signed.select_details(&mesh, zone)));
    let (children, nodes) = (&mesh.get_zone(zone).children, mesh.get_zone_nodes(zone));
    if children.is_empty() || nodes.len() <= MAX_DIRECT_NODE_COUNT {
        let nodes: Vec<NodeId> =
            nodes.iter().copied().filter(|node| !environment.is_avoided(*node)).collect();
        return environment.route_item(&nodes, None, &get_item(zone), 0);
    }
    for child in children.iter().copied() {
        let distributors = get_distributors(environment, child);
        environment.route_item(&distributors, Some(Destination::from_zone(child)), &get_item(child), 0);
    }
}
