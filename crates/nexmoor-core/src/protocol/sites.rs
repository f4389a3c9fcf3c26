//! Chooses witnesses and hosts from the manifest and the avoided devices, so that all devices choose alike.

use alloc::vec::Vec;

use super::environment::Environment;
use crate::wire::{Certified, Destination, can_certify};
use crate::{Mesh, NodeId, ZoneId};

/// Returns the witnesses of `site` that are not avoided, if they are enough for a certificate.
fn get_usable_witnesses(environment: &Environment, site: ZoneId) -> Option<Vec<NodeId>> {
    let planned = environment.mesh.get_witnesses(site).iter().copied();
    let witnesses: Vec<NodeId> = planned.filter(|node| !environment.is_avoided(*node)).collect();
    can_certify(&environment.mesh, &witnesses).then_some(witnesses)
}

/// Returns the witnesses to address at `attempt`. Only a first attempt leaves out the avoided ones.
pub(crate) fn get_targets(environment: &Environment, site: ZoneId, attempt: u8) -> Vec<NodeId> {
    let usable = get_usable_witnesses(environment, site).filter(|_| attempt == 0);
    usable.unwrap_or_else(|| environment.mesh.get_witnesses(site).to_vec())
}

/// Returns the site that is expected to reduce `zone`: its own, else the nearest ancestor's, else any, with
/// spare sites last.
pub(crate) fn get_active_site(environment: &Environment, zone: ZoneId) -> Destination {
    let is_usable = |site: &ZoneId| get_usable_witnesses(environment, *site).is_some();
    if let Some(site) = environment.mesh.get_path_to_root(zone).find(is_usable) {
        return Destination::from_zone(site);
    }
    let substitute = environment.mesh.get_sites().find(is_usable);
    substitute.map_or(Destination::from_zone(zone), |site| Destination { site, is_root_substitute: true })
}

/// Returns the witnesses to address first at the active site of `zone`.
pub(crate) fn get_active_witnesses(environment: &Environment, zone: ZoneId) -> Vec<NodeId> {
    get_targets(environment, get_active_site(environment, zone).site, 0)
}

/// Returns whether this device belongs to the active site of `zone`, even if others avoid it.
pub(crate) fn is_in_active_site(environment: &Environment, zone: ZoneId) -> bool {
    environment.mesh.get_witnesses(get_active_site(environment, zone).site).contains(&environment.node)
}

/// Returns the first site that holds all signers of `root`.
pub(crate) fn find_signing_site(mesh: &Mesh, root: &Certified) -> Option<ZoneId> {
    let signers = root.get_signed().witnesses.get_signers();
    mesh.get_sites().find(|site| signers.iter().all(|signer| mesh.get_witnesses(*site).contains(signer)))
}

/// Returns the last resort of a sender whose best census is `root`: without one the spare site around the sender,
/// else the one that signed it. Returns `None` if a planned site signed it.
pub(crate) fn find_spare_site(environment: &Environment, root: Option<&Certified>) -> Option<ZoneId> {
    let mesh = &environment.mesh;
    let Some(root) = root else { return mesh.get_spare_site(environment.node) };
    let first_signer_site = mesh.get_spare_site(root.get_signed().witnesses.0.first()?.0)?;
    Some(find_signing_site(mesh, root).unwrap_or(first_signer_site)).filter(|site| !mesh.has_zone(*site))
}

/// Returns the zones whose active site is not their own. It is cheap when no device is avoided.
pub(crate) fn find_displaced_zones(environment: &Environment) -> Vec<(ZoneId, Destination)> {
    let zones = (0..).map(ZoneId).zip(&environment.mesh.get_manifest().zones);
    zones
        .filter(|(_, zone)| zone.site.iter().any(|node| environment.is_avoided(*node)))
        .map(|(id, _)| (id, get_active_site(environment, id)))
        .filter(|(id, destination)| destination.site != *id)
        .collect()
}

/// Returns the host of `unit`'s iteration after the moves in a plan: each witness of the active site in turn.
pub(crate) fn get_host(environment: &Environment, unit: ZoneId, moves: &[(ZoneId, u8)]) -> NodeId {
    let move_count = moves.binary_search_by_key(&unit, |(zone, _)| *zone).map_or(0, |index| moves[index].1);
    let candidates = get_active_witnesses(environment, unit);
    candidates[usize::from(move_count) % candidates.len()]
}
