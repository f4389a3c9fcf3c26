//! Replaces failed members, and returns committees to their planned members (R1).

use alloc::vec::Vec;

use super::selection::{Selector, Shape};
use super::{can_sign, get_site_size};
use crate::manifest::{Committee, Configuration, Sites};
use crate::wire::Threshold;
use crate::{Mesh, NodeId, ZoneId};

/// One site certifies a batch, and another its summary.
const REQUIRED_SITE_COUNT: usize = 2;

/// What a round knows about the devices.
pub(crate) struct Availability<'a> {
    /// Whether a device is excluded, suspended or unresponsive.
    pub is_failed: &'a dyn Fn(NodeId) -> bool,
    /// Whether a failed device is only suspended, and so may still vote.
    pub is_reserve: &'a dyn Fn(NodeId) -> bool,
    pub is_present: &'a dyn Fn(NodeId) -> bool,
    /// Whether a device has answered a probe.
    pub is_responsive: &'a dyn Fn(NodeId) -> bool,
    /// The regions whose table no site has served.
    pub unreadable_regions: &'a [ZoneId],
    /// Whether a `quorum` of the devices is present.
    pub has_quorum: bool,
}

/// The result of [`Configuration::replace_members`].
pub(crate) struct Repair {
    pub configuration: Configuration,
    /// The selected devices that are neither present nor responsive. Their committees stay as they are, since passing
    /// over an absent device would let a leader choose the members. It also lists the planned members that have to answer
    /// a probe before they return.
    pub unconfirmed: Vec<NodeId>,
}

impl Repair {
    /// Returns whether each of `selected` is a `current` member or known to run, and notes the others.
    fn confirm_members(
        &mut self,
        availability: &Availability<'_>,
        current: &[NodeId],
        selected: &[NodeId],
    ) -> bool {
        let is_unconfirmed = |node: &NodeId| {
            !current.contains(node)
                && !(availability.is_present)(*node)
                && !(availability.is_responsive)(*node)
        };
        self.unconfirmed.extend(selected.iter().copied().filter(is_unconfirmed));
        !selected.iter().any(is_unconfirmed)
    }

    /// Returns whether each of `planned` is a `current` member or has answered a probe, and notes the others. A return
    /// displaces members that work, and a device that is present may still be unable to write.
    fn confirm_return(
        &mut self,
        availability: &Availability<'_>,
        current: &[NodeId],
        planned: &[NodeId],
    ) -> bool {
        self.confirm_members(&Availability { is_present: &|_| false, ..*availability }, current, planned)
    }
}

impl Sites {
    /// Returns whether these sites may keep their region's devices from being heard: too few can sign, or one that cannot
    /// still has live members, to which devices send their records.
    pub(crate) fn is_impaired(&self, mesh: &Mesh, is_failed: &dyn Fn(NodeId) -> bool) -> bool {
        let is_split = |site: &Committee| {
            !can_sign(mesh, &Threshold::for_region_value(mesh, site), is_failed)
                && site.members.iter().any(|member| !is_failed(*member))
        };
        !self.can_store_table(mesh, is_failed) || self.0.iter().any(is_split)
    }

    /// Returns whether enough sites can sign without the failed devices to store a new table (T3).
    pub(crate) fn can_store_table(&self, mesh: &Mesh, is_failed: &dyn Fn(NodeId) -> bool) -> bool {
        let signing =
            self.0.iter().filter(|site| can_sign(mesh, &Threshold::for_batch(mesh, self, site), is_failed));
        signing.count() >= self.0.len().min(REQUIRED_SITE_COUNT)
    }
}

impl Selector<'_> {
    /// Returns a site that can sign, if `site` has a failed member. Its new members are devices of `shard`, since every record
    /// would cross one bottleneck to a site outside it. While fewer of those are present than a site has members, it stays.
    fn repair_collecting_site(
        &mut self,
        (shard, site): (ZoneId, &Committee),
        is_present: &dyn Fn(NodeId) -> bool,
    ) -> Option<Committee> {
        let (mesh, size) = (self.mesh, get_site_size(self.mesh));
        let present_count = mesh.get_zone_nodes(shard).iter().filter(|node| is_present(**node)).count();
        (self.count_failed(site) > 0 && present_count >= size).then_some(())?;
        let shape = Shape { shard: Some(shard), ..Shape::new(mesh.get_anchor(shard), size, Vec::new()) };
        [&site.members[..], &[]].into_iter().find_map(|previous| {
            Some(self.select_committee(&shape, previous))
                .filter(|next| next.members.len() == size && self.is_working_site(next))
        })
    }

    fn count_failed(&self, committee: &Committee) -> usize {
        committee.members.iter().filter(|member| (self.is_failed)(**member)).count()
    }

    fn is_working_site(&self, site: &Committee) -> bool {
        can_sign(self.mesh, &Threshold::for_region_value(self.mesh, site), self.is_failed)
    }

    /// Selects a whole site that can sign, at `index` of `sites`. It keeps the members that have not failed, unless no
    /// addition gives those a pair with a common neighbor.
    fn select_working_site(&mut self, region: ZoneId, sites: &Sites, index: usize) -> Option<Committee> {
        let mut vacated = sites.clone();
        vacated.0.get_mut(index).into_iter().for_each(|site| site.members.clear());
        [sites, &vacated].into_iter().find_map(|sites| {
            Some(self.select_site(region, sites, index))
                .filter(|site| site.members.len() == get_site_size(self.mesh) && self.is_working_site(site))
        })
    }

    /// Replaces the failed members of `current`. Where too few devices are left for that, the sites that cannot sign are
    /// dissolved, and are formed again once devices return.
    fn repair_sites(&mut self, region: ZoneId, current: &Sites, planned: &Sites) -> Sites {
        let mut sites = current.clone();
        for (index, site) in current.0.iter().enumerate() {
            if (self.count_failed(site) > 0 || !self.is_working_site(site))
                && let Some(site) = self.select_working_site(region, &sites, index)
            {
                sites.0[index] = site;
            }
        }
        if !sites.can_store_table(self.mesh, self.is_failed)
            && sites.0.iter().any(|site| self.is_working_site(site))
        {
            sites.0.retain(|site| self.is_working_site(site));
            // An only site needs a quorum, for which it may take the members of the dissolved ones.
            if let Some(site) = self.select_working_site(region, &sites, 0) {
                sites.0[0] = site;
            }
        }
        while sites.0.len() < planned.0.len()
            && let Some(site) = self.select_working_site(region, &sites, sites.0.len())
        {
            sites.0.push(site);
        }
        sites
    }

    /// Repairs only the site of an unreadable region that has the most live members, which may hold the table. The
    /// others stay, so that the table is found when one of its holders returns. A table with state has a backup, which
    /// even a site of new members can fetch.
    fn repair_unreadable_sites(&mut self, region: ZoneId, current: &Sites) -> Sites {
        let mut sites = current.clone();
        if let Some((index, site)) =
            current.0.iter().enumerate().min_by_key(|(_, site)| self.count_failed(site))
            && !current.0.iter().any(|site| self.is_working_site(site))
            && (self.count_failed(site) < site.members.len() || self.mesh.get_manifest().workflow.has_state())
            && let Some(site) = self.select_working_site(region, current, index)
        {
            sites.0[index] = site;
        }
        sites
    }

    /// Replaces the failed members of `root`. It shares members with the `others` only if it had no quorum otherwise.
    fn repair_root(&mut self, root: &Committee, others: &[Committee]) -> Committee {
        let (mesh, is_failed) = (self.mesh, self.is_failed);
        let options = [(others, &root.members[..]), (&[], &root.members), (&[], &[])];
        let selected = options.into_iter().find_map(|(others, previous)| {
            Some(self.select_root(others, previous)).filter(|next| {
                next.members.len() >= root.members.len()
                    && can_sign(mesh, &Threshold::for_computing_quorum(next), is_failed)
            })
        });
        selected.unwrap_or_else(|| root.clone())
    }
}

impl Configuration {
    /// Returns the configuration in which live devices replace the failed members, and in which a committee returns to
    /// its planned members if all of those are present and can write.
    pub(crate) fn replace_members(&self, mesh: &Mesh, availability: &Availability<'_>) -> Repair {
        let Availability { is_failed, is_present, .. } = *availability;
        let busy = self.list_committees().flat_map(|committee| &committee.members).copied();
        let busy = busy.filter(|_| mesh.get_shards().len() > 1).collect();
        let mut selector = Selector { busy, ..Selector::new(mesh, is_failed) };
        let mut repair = Repair { configuration: self.clone(), unconfirmed: Vec::new() };
        // After a move, the members that the manifest lists for that placement are the planned ones.
        let placement = self.get_placement();
        let moved = placement.build_configuration(mesh);
        let planned = moved.as_ref().unwrap_or(mesh.get_first_configuration());
        if placement.center != 0 {
            selector.center = planned.roots[0].members[0];
        }
        for (index, region) in
            (0..).zip(mesh.get_regions()).filter(|(index, _)| placement.sites.contains_key(index))
        {
            let sites = planned.regions[usize::from(index)].0.iter().enumerate();
            selector
                .site_anchors
                .extend(sites.map(|(position, site)| ((*region, position), site.members[0])));
        }
        if !mesh.can_replace_members() {
            return repair;
        }
        let is_whole = |committee: &Committee| committee.members.iter().all(|member| is_present(*member));
        for (index, (root, planned_root)) in self.roots.iter().zip(&planned.roots).enumerate() {
            // The other root's planned members stay free, so that it can return to them.
            let roots = repair.configuration.roots.iter().enumerate().chain(planned.roots.iter().enumerate());
            let others =
                Vec::from_iter(roots.filter(|(other, _)| *other != index).map(|(_, root)| root.clone()));
            let next = match is_whole(planned_root) {
                true => planned_root.clone(),
                // Its replacement would lie outside the other root's farms, far from the center when the partition ends.
                false if !availability.has_quorum && selector.count_failed(root) == root.members.len() => {
                    continue;
                }
                false if selector.count_failed(root) > 0 => selector.repair_root(root, &others),
                false => continue,
            };
            if repair.confirm_members(availability, &root.members, &next.members) {
                repair.configuration.roots[index] = next;
            }
        }
        for (index, (region, sites)) in mesh.get_regions().iter().zip(&self.regions).enumerate() {
            let next = if availability.unreadable_regions.contains(region) {
                selector.repair_unreadable_sites(*region, sites)
            } else if availability.has_quorum || sites.is_impaired(mesh, is_failed) {
                let repaired = selector.repair_sites(*region, sites, &planned.regions[index]);
                if repaired == *sites {
                    let restored = restore_site(sites, &planned.regions[index], is_present);
                    if !repair.confirm_return(availability, &sites.list_members(), &restored.list_members()) {
                        continue;
                    }
                    restored
                } else {
                    repaired
                }
            } else {
                // A side that cannot settle leaves the sites near their devices, as long as they work.
                continue;
            };
            if repair.confirm_members(availability, &sites.list_members(), &next.list_members()) {
                repair.configuration.regions[index] = next;
            }
        }
        // A collecting site holds no state, and its devices can also send their records to the storing sites.
        for ((shard, site), planned_site) in
            self.collecting_sites.iter().zip(planned.collecting_sites.values())
        {
            let next = match is_whole(planned_site) {
                true if repair.confirm_return(availability, &site.members, &planned_site.members) => {
                    Some(planned_site.clone())
                }
                _ if availability.has_quorum => selector.repair_collecting_site((*shard, site), is_present),
                _ => None,
            };
            if let Some(next) = next
                && repair.confirm_members(availability, &site.members, &next.members)
            {
                repair.configuration.collecting_sites.insert(*shard, next);
            }
        }
        if is_whole(&planned.council)
            && repair.confirm_return(availability, &self.council.members, &planned.council.members)
        {
            repair.configuration.council = planned.council.clone();
        } else if selector.count_failed(&self.council) > 0 {
            selector.busy.clear();
            let mut next = selector.select_council(&self.council.members);
            if selector.count_failed(&next) > 0 {
                // No other device is left for these seats. A suspended one that runs is better than a dead one.
                let is_failed = &|node| is_failed(node) && !(availability.is_reserve)(node);
                let refilled = Selector { center: selector.center, ..Selector::new(mesh, is_failed) }
                    .select_council(&next.members);
                // The order of the same members would depend on whether the round has the results of the probes.
                if refilled.members.iter().any(|member| !next.contains(*member)) {
                    next = refilled;
                }
            }
            if repair.confirm_members(availability, &self.council.members, &next.members) {
                repair.configuration.council = next;
            }
        }
        repair
    }
}

/// Returns `current` with one site restored to its `planned` members, if those are present and in no other site. Only one
/// returns at a time, so that the others still hold the table.
fn restore_site(current: &Sites, planned: &Sites, is_present: &dyn Fn(NodeId) -> bool) -> Sites {
    let can_return = |(index, site): &(usize, &Committee)| {
        let is_free = |member: NodeId| current.find_index(member).is_none_or(|other| other == *index);
        current.0.get(*index).map_or(*index == current.0.len(), |held| held != *site)
            && site.members.iter().all(|member| is_present(*member) && is_free(*member))
    };
    let mut sites = current.clone();
    if let Some((index, site)) = planned.0.iter().enumerate().find(can_return) {
        sites.0.splice(index..(index + 1).min(current.0.len()), [site.clone()]);
    }
    sites
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::manifest::alternates::tests::create_ring;

    #[test]
    fn a_root_without_a_live_member_is_replaced_only_with_a_quorum() {
        let mesh = create_ring();
        let planned = mesh.get_first_configuration();
        let is_failed = &|node| planned.roots[1].contains(node);
        let is_replaced = |has_quorum| {
            let availability = Availability {
                is_failed,
                is_reserve: &|_| false,
                is_present: &|node| !is_failed(node),
                is_responsive: &|_| false,
                unreadable_regions: &[],
                has_quorum,
            };
            planned.replace_members(&mesh, &availability).configuration.roots[1] != planned.roots[1]
        };
        assert_eq!([true, false].map(is_replaced), [true, false]);
    }
}
