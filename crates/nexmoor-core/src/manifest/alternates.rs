//! The committees to which a mesh may move when failed links have put the planned ones far apart.
//!
//! Invariant (R2): a move selects only among committees that the manifest lists, so no report of a link draws a new member.

use alloc::collections::BTreeMap;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Committee, Configuration, Sites};
use crate::wire::Threshold;
use crate::{Mesh, NodeId};

/// With the planned center, these keep the probability of a mesh-wide collusion below 1e-4.
pub const MAX_ALTERNATE_CENTER_COUNT: usize = 3;
/// The site near the planned center never moves, so the table of a region that is cut off stays readable.
const FIXED_SITE_INDEX: u8 = 2;
/// The hold between two moves doubles up to 2 to this power of cycles.
const MAX_HOLD_EXPONENT: u8 = 8;
/// After this many holds without a move, the hold is one cycle again.
const RESET_HOLD_COUNT: u64 = 8;

/// The roots and the council at one position.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Center {
    /// As [`Configuration::roots`].
    pub roots: Vec<Committee>,
    /// As [`Configuration::council`].
    pub council: Committee,
}

/// The committees that a manifest lists beside the planned ones.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Alternates {
    /// The further centers.
    pub centers: Vec<Center>,
    /// The further storing sites of each region, or nothing.
    pub sites: Vec<Vec<Committee>>,
}

/// Which of the manifest's committees are in use. Each index counts the planned ones first, and then the alternates.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Placement {
    /// The index of the center.
    pub center: u8,
    /// The indexes of the sites of each region that does not have its planned ones in their order, by the region's index.
    pub sites: BTreeMap<u16, Vec<u8>>,
}

/// The latest move of a configuration.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Relocation {
    /// The placement since that move.
    pub placement: Placement,
    /// The latest cycle that had been bound before it.
    pub cycle: u64,
    /// The next move follows at least 2 to this power of cycles later.
    pub hold_exponent: u8,
    /// Whether it has taken both of the two decisions that a move may take.
    pub is_second_step: bool,
}

impl Relocation {
    /// Returns the `hold_exponent` of a move after `previous`, or `None` if `cycle` is too early for one.
    pub(crate) fn find_next_exponent(previous: Option<&Self>, cycle: u64) -> Option<u8> {
        let Some(previous) = previous else { return Some(0) };
        let exponent = previous.hold_exponent.min(MAX_HOLD_EXPONENT);
        match cycle.abs_diff(previous.cycle) >> exponent {
            0 => None,
            1..RESET_HOLD_COUNT => Some((exponent + 1).min(MAX_HOLD_EXPONENT)),
            _ => Some(0),
        }
    }
}

impl Alternates {
    /// Returns every committee.
    pub fn list_committees(&self) -> impl Iterator<Item = &Committee> {
        let centers = self.centers.iter().flat_map(|center| center.roots.iter().chain([&center.council]));
        centers.chain(self.sites.iter().flatten())
    }

    pub(super) fn is_well_formed(&self, mesh: &Mesh) -> bool {
        let root_count = mesh.get_first_configuration().roots.len();
        self.centers.len() <= MAX_ALTERNATE_CENTER_COUNT
            && self.centers.iter().all(|center| center.roots.len() == root_count)
            && [0, mesh.get_regions().len()].contains(&self.sites.len())
            && self.sites.iter().all(|sites| sites.len() < usize::from(u8::MAX / 2))
            && self.list_committees().all(|committee| committee.is_well_formed(mesh))
    }
}

impl Mesh {
    /// Returns the roots and the council of the center with `index`.
    pub(crate) fn find_center(&self, index: u8) -> Option<(&[Committee], &Committee)> {
        let planned = self.get_first_configuration();
        let centers = self.get_manifest().alternates.centers.iter();
        let alternates = centers.map(|center| (&center.roots[..], &center.council));
        [(&planned.roots[..], &planned.council)].into_iter().chain(alternates).nth(index.into())
    }

    /// Returns the planned sites of the region at `region_index`, and then its alternates.
    pub(crate) fn list_possible_sites(&self, region_index: usize) -> impl Iterator<Item = &Committee> {
        let alternates = self.get_manifest().alternates.sites.get(region_index).into_iter().flatten();
        self.get_first_configuration().regions[region_index].0.iter().chain(alternates)
    }
}

impl Placement {
    /// Returns the indexes of the sites of the region at `region_index`, in the order of [`Sites`].
    pub(crate) fn list_site_indexes(&self, mesh: &Mesh, region_index: usize) -> Vec<u8> {
        let planned = 0..mesh.get_first_configuration().regions[region_index].0.len() as u8;
        self.sites.get(&(region_index as u16)).cloned().unwrap_or_else(|| planned.collect())
    }

    /// Returns the committees of this placement before any member is replaced, or `None` for an index out of range.
    pub(super) fn build_configuration(&self, mesh: &Mesh) -> Option<Configuration> {
        let (mut configuration, (roots, council)) =
            (Configuration::clone(mesh.get_first_configuration()), mesh.find_center(self.center)?);
        (configuration.roots, configuration.council) = (roots.into(), council.clone());
        for (region_index, indexes) in self.sites.iter().map(|(key, indexes)| (usize::from(*key), indexes)) {
            let sites = configuration.regions.get_mut(region_index)?;
            let find_site = |index: &u8| mesh.list_possible_sites(region_index).nth((*index).into()).cloned();
            (indexes.len() == sites.0.len()).then_some(())?;
            sites.0 = indexes.iter().map(find_site).collect::<Option<_>>()?;
        }
        Some(configuration)
    }
}

/// Returns whether `committee` can take over: its first member is available, and so are the signers of `threshold` and
/// half of the others.
fn is_staffed(mesh: &Mesh, threshold: &Threshold, is_available: &dyn Fn(NodeId) -> bool) -> bool {
    let is_eligible = |node: &NodeId| is_available(*node) && mesh.get_manifest().lineage.is_eligible(*node);
    let available = Vec::from_iter(threshold.members.iter().copied().filter(is_eligible));
    available.first() == threshold.members.first()
        && 2 * available.len() >= threshold.members.len() + threshold.count
        && threshold.is_met(mesh, &available)
}

fn have_common_farm(mesh: &Mesh, first: &Committee, second: &Committee) -> bool {
    let get_farm = |node: &NodeId| &mesh.get_manifest().devices[node.to_index()].group;
    first.members.iter().any(|member| second.members.iter().any(|other| get_farm(member) == get_farm(other)))
}

impl Sites {
    /// Returns these sites of the region at `region_index` after a step from the `held` indexes to `indexes`, or `None` if that is not
    /// allowed. At most one site is new, so one of the two that have stored the decided table stays (T3). An available device of the region
    /// shows that the latest full poll has had a batch, which two of these sites have stored.
    pub(crate) fn move_sites(
        &self,
        mesh: &Mesh,
        region_index: usize,
        [held, indexes]: [&[u8]; 2],
        is_available: &dyn Fn(NodeId) -> bool,
    ) -> Option<Sites> {
        if indexes == held {
            return Some(self.clone());
        }
        let kept_count = held.iter().filter(|index| indexes.contains(index)).count();
        (indexes.len() == held.len()
            && self.0.len() == held.len()
            && held.len() > FIXED_SITE_INDEX.into()
            && kept_count + 1 >= held.len()
            && mesh.get_zone_nodes(mesh.get_regions()[region_index]).iter().any(|node| is_available(*node))
            && indexes.contains(&FIXED_SITE_INDEX)
            && (1..indexes.len()).all(|position| !indexes[..position].contains(&indexes[position])))
        .then_some(())?;
        let find_held = |index: &u8| Some(&self.0[held.iter().position(|other| other == index)?]);
        let planned = &mesh.get_first_configuration().regions[region_index].0;
        // With too few farms, the planned sites share one too.
        let needs_own_farm =
            [(0, 1), (0, 2), (1, 2)].iter().all(|(a, b)| !have_common_farm(mesh, &planned[*a], &planned[*b]));
        let is_apart = |site: &Committee, other: &Committee| {
            site.members.iter().all(|member| !other.contains(*member))
                && !(needs_own_farm && have_common_farm(mesh, site, other))
        };
        let find_new = |index: u8| {
            mesh.list_possible_sites(region_index).nth(index.into()).filter(|site| {
                is_staffed(mesh, &Threshold::for_region_value(mesh, site), is_available)
                    && indexes.iter().filter_map(find_held).all(|other| is_apart(site, other))
            })
        };
        let sites = indexes.iter().map(|index| find_held(index).or_else(|| find_new(*index)).cloned());
        sites.collect::<Option<_>>().map(Sites)
    }
}

impl Configuration {
    /// Returns which of the manifest's committees this configuration stems from.
    pub fn get_placement(&self) -> &Placement {
        static PLANNED: Placement = Placement { center: 0, sites: BTreeMap::new() };
        self.relocation.as_ref().map_or(&PLANNED, |relocation| &relocation.placement)
    }

    /// Returns the roots and the council after a move to the center with `index`, or `None` if that cannot take over.
    pub(crate) fn move_center<'a>(
        &'a self,
        mesh: &'a Mesh,
        index: u8,
        is_available: &dyn Fn(NodeId) -> bool,
    ) -> Option<(&'a [Committee], &'a Committee)> {
        if index == self.get_placement().center {
            return Some((&self.roots, &self.council));
        }
        mesh.find_center(index).filter(|(roots, council)| {
            is_staffed(mesh, &Threshold::for_computing_quorum(&roots[0]), is_available)
                && is_staffed(mesh, &Threshold::for_quorum(council), is_available)
        })
    }

    /// Returns the configuration after one step of a move, to `placement`, that follows the binding round of `cycle`, or `None` if that
    /// step is not allowed.
    pub(crate) fn move_committees(
        &self,
        mesh: &Mesh,
        placement: &Placement,
        cycle: u64,
        is_available: &dyn Fn(NodeId) -> bool,
    ) -> Option<Self> {
        let (hold_exponent, is_second_step) = match &self.relocation {
            Some(first) if first.cycle == cycle && !first.is_second_step => (first.hold_exponent, true),
            previous => (Relocation::find_next_exponent(previous.as_ref(), cycle)?, false),
        };
        placement.build_configuration(mesh).filter(|_| placement != self.get_placement())?;
        let (roots, council) = self.move_center(mesh, placement.center, is_available)?;
        let move_sites = |index: usize| {
            let [held, next] =
                [self.get_placement(), placement].map(|placement| placement.list_site_indexes(mesh, index));
            self.regions[index].move_sites(mesh, index, [&held, &next], is_available)
        };
        Some(Self {
            council: council.clone(),
            roots: roots.into(),
            regions: (0..self.regions.len()).map(move_sites).collect::<Option<_>>()?,
            collecting_sites: self.collecting_sites.clone(),
            relocation: Some(Relocation {
                placement: placement.clone(),
                cycle,
                hold_exponent,
                is_second_step,
            }),
        })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use alloc::string::ToString;

    use super::*;

    /// Returns a ring of 120 devices in farms of 5, planned around device 0, with alternates around 30, 60 and 90.
    pub(crate) fn create_ring() -> Mesh {
        let mut manifest = crate::log_migration::tests::create_ring(120, Default::default()).into_manifest();
        manifest.lineage.placement_version = crate::manifest::Lineage::PLACEMENT_VERSION;
        (0..)
            .zip(&mut manifest.devices)
            .for_each(|(index, device)| device.group = (index / 5).to_string().into());
        let mesh = Mesh::new(manifest).unwrap();
        let [centers, sites] = [[30, 60, 90], [22, 52, 72]].map(|anchors| anchors.map(NodeId));
        let alternates = Alternates::select_committees(&mesh, &centers, &[sites.into()]);
        Mesh::new(crate::Manifest { alternates, ..mesh.into_manifest() }).unwrap()
    }

    fn build_placement(center: u8, sites: &[u8]) -> Placement {
        Placement { center, sites: BTreeMap::from([(0, sites.into())]) }
    }

    #[test]
    fn a_move_takes_only_listed_committees_and_keeps_two_sites() {
        let mesh = create_ring();
        let (planned, alternates) = (mesh.get_first_configuration(), &mesh.get_manifest().alternates);
        let move_to =
            |center, sites| planned.move_committees(&mesh, &build_placement(center, sites), 7, &|_| true);
        let moved = move_to(2, &[4, 0, 2]).unwrap();
        assert_eq!(moved.council, alternates.centers[1].council);
        let expected = [&alternates.sites[0][1], &planned.regions[0].0[0], &planned.regions[0].0[2]];
        assert!(moved.regions[0].0.iter().eq(expected) && moved.is_well_formed(&mesh));
        let refused: [(u8, &[u8]); 7] = [
            (4, &[0, 1, 2]),
            (0, &[6, 1, 2]),
            (0, &[3, 4, 2]),
            (0, &[0, 1, 3]),
            (0, &[1, 1, 2]),
            (0, &[0, 2]),
            (0, &[0, 1, 2, 3]),
        ];
        for (center, sites) in refused {
            assert_eq!(move_to(center, sites), None, "center {center}, sites {sites:?}");
        }
        let unknown_region = Placement { center: 1, sites: BTreeMap::from([(1, Vec::from([0, 1, 2]))]) };
        assert_eq!(planned.move_committees(&mesh, &unknown_region, 7, &|_| true), None);
    }

    #[test]
    fn a_committee_takes_over_only_with_its_leader_and_half_of_its_spare_members() {
        let mesh = create_ring();
        let members = &mesh.get_manifest().alternates.sites[0][1].members;
        let can_move = |absent: &[NodeId]| {
            let is_available = |node| !absent.contains(&node);
            mesh.get_first_configuration().regions[0]
                .move_sites(&mesh, 0, [&[0, 1, 2], &[4, 1, 2]], &is_available)
                .is_some()
        };
        assert_eq!([&members[4..], &members[3..], &members[..1]].map(can_move), [true, false, false]);
    }

    #[test]
    fn a_region_without_an_available_device_keeps_its_sites() {
        let mesh = create_ring();
        let sites = &mesh.get_first_configuration().regions[0];
        let can_reorder =
            |is_available| sites.move_sites(&mesh, 0, [&[0, 1, 2], &[1, 0, 2]], &|_| is_available).is_some();
        assert_eq!([true, false].map(can_reorder), [true, false]);
    }

    #[test]
    fn a_move_has_two_steps_and_its_hold_doubles_until_a_long_pause() {
        let mesh = create_ring();
        let (mut configuration, mut cycles) =
            (Configuration::clone(mesh.get_first_configuration()), Vec::new());
        for cycle in [0, 0].into_iter().chain(0..20).chain(200..202) {
            let placement =
                Placement { center: 1 - configuration.get_placement().center, ..Placement::default() };
            if let Some(next) = configuration.move_committees(&mesh, &placement, cycle, &|_| true) {
                configuration = next;
                cycles.push(cycle);
            }
        }
        assert_eq!(cycles, [0, 0, 1, 3, 7, 15, 200, 201]);
    }
}
