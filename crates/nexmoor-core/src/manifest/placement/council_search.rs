//! Searches for a council of which no loss in a catalog takes too many members. Only the planner runs it.

use alloc::vec;
use alloc::vec::Vec;

use super::cuts::TOLERATED_LOSS_COUNT;
use super::loss_catalog::LossCatalog;
use crate::NodeId;

/// The most replacements in a search for a council that meets every limit.
const MAX_SWAP_COUNT: usize = 1000;

/// The most members that one loss may take.
struct Limit {
    /// That maximum, less the members that the loss takes now.
    slack: isize,
    /// The cost of each member beyond the maximum. It grows while the limit is violated, which ends a local minimum.
    weight: isize,
}

/// A council whose members are indexes of `candidates`.
pub(super) struct CouncilSearch<'a> {
    /// The eligible devices, nearest first.
    candidates: &'a [NodeId],
    members: Vec<usize>,
    limits: Vec<Limit>,
    /// For each candidate, the indexes of the limits that include it.
    limit_indexes: Vec<Vec<usize>>,
}

impl<'a> CouncilSearch<'a> {
    /// Starts from `members` toward a council that survives each farm, each site and any `loss_count` devices.
    pub fn new(
        catalog: &LossCatalog<'_>,
        loss_count: usize,
        candidates: &'a [NodeId],
        members: &[NodeId],
    ) -> Self {
        let domains = catalog.domains.iter().map(|loss| (loss, 0));
        let cuts = catalog.cuts.iter().filter_map(|(cut, loss)| {
            let loss = loss.as_ref()?;
            Some((loss, loss_count.checked_sub(cut.len())?.min(loss.spare_count)))
        });
        let mut indexes = Vec::from_iter(candidates.iter().copied().zip(0..));
        indexes.sort_unstable();
        let find_index =
            |node: &NodeId| Some(indexes[indexes.binary_search_by_key(node, |(node, _)| *node).ok()?].1);
        let limit_indexes = vec![Vec::new(); candidates.len()];
        let mut search = Self { candidates, members: Vec::new(), limits: Vec::new(), limit_indexes };
        for (loss, further_count) in domains.chain(cuts) {
            let maximum = TOLERATED_LOSS_COUNT - further_count;
            if loss.disconnected.len() > maximum {
                let limit_index = search.limits.len();
                (loss.disconnected.iter().filter_map(find_index))
                    .for_each(|index: usize| search.limit_indexes[index].push(limit_index));
                search.limits.push(Limit { slack: maximum as isize, weight: 1 });
            }
        }
        members.iter().filter_map(find_index).for_each(|index| search.add_member(index));
        search
    }

    fn add_member(&mut self, index: usize) {
        self.limit_indexes[index].iter().for_each(|limit| self.limits[*limit].slack -= 1);
        self.members.push(index);
    }

    fn remove_member(&mut self, index: usize) {
        self.limit_indexes[index].iter().for_each(|limit| self.limits[*limit].slack += 1);
        self.members.retain(|member| *member != index);
    }

    /// Returns the weight of the limits that the candidate at `index` would violate as a further member.
    fn compute_cost(&self, index: usize) -> isize {
        let limits = self.limit_indexes[index].iter().map(|limit| &self.limits[*limit]);
        limits.filter(|limit| limit.slack <= 0).map(|limit| limit.weight).sum()
    }

    /// Returns the members, nearest first.
    pub fn list_members(&self) -> Vec<NodeId> {
        let mut indexes = self.members.clone();
        indexes.sort_unstable();
        indexes.into_iter().map(|index| self.candidates[index]).collect()
    }

    /// Replaces members until every limit is met, and returns whether that has succeeded.
    pub fn meet_limits(&mut self) -> bool {
        for _ in 0..MAX_SWAP_COUNT {
            let is_violated = |limit: &usize| self.limits[*limit].slack < 0;
            let is_surplus = |member: &usize| self.limit_indexes[*member].iter().any(is_violated);
            // A replaced member moves to the end, so that the violating members take turns.
            let Some(member) = self.members.iter().copied().find(is_surplus) else { return true };
            self.limits.iter_mut().filter(|limit| limit.slack < 0).for_each(|limit| limit.weight += 1);
            self.remove_member(member);
            let mut best = (isize::MAX, member);
            for index in (0..self.candidates.len()).filter(|index| !self.members.contains(index)) {
                best = best.min((self.compute_cost(index), index));
                if best.0 == 0 {
                    break;
                }
            }
            self.add_member(best.1);
        }
        false
    }

    /// Replaces each member with the best candidate that meets every limit: the one with the least `list_violations` given
    /// the other members, and then the nearest.
    pub fn compact_members(&mut self, list_violations: impl Fn(&[NodeId], NodeId) -> [bool; 5]) {
        let mut members = self.members.clone();
        members.sort_unstable();
        for member in members.into_iter().rev() {
            self.remove_member(member);
            let (others, mut best) = (self.list_members(), ([true; 5], member));
            for index in (0..self.candidates.len()).filter(|index| !self.members.contains(index)) {
                if self.compute_cost(index) == 0 {
                    best = best.min((list_violations(&others, self.candidates[index]), index));
                }
                if best.0 == [false; 5] {
                    break;
                }
            }
            self.add_member(best.1);
        }
    }
}
