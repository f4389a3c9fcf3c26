//! A set of devices in about one byte for each isolated id or run of consecutive ids.

use alloc::collections::BTreeSet;
use alloc::vec::Vec;
use core::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Mesh, NodeId};

/// Exceeds every id of a decoded set, which bounds the work that a run of a few bytes can cause.
const ID_LIMIT: u32 = 1 << 17;

/// Ascending ids as varints. Each run is twice its gap from the previous run; if that number is odd, the run's
/// length follows, and otherwise the length is 1.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(try_from = "Vec<u32>")]
pub struct NodeSet(Vec<u32>);

impl TryFrom<Vec<u32>> for NodeSet {
    type Error = &'static str;

    /// Accepts only the shortest encoding, so that equal sets compare equal and none can be padded.
    fn try_from(codes: Vec<u32>) -> Result<Self, Self::Error> {
        let (set, mut min_start, mut code_count) = (Self(codes), 0, 0);
        for run in set.get_runs() {
            if run.start < min_start || run.is_empty() || run.end > ID_LIMIT {
                return Err("a run of a node set is empty, adjacent to another or out of range");
            }
            (min_start, code_count) = (run.end + 1, code_count + run.len().min(2));
        }
        (code_count == set.0.len()).then_some(set).ok_or("a node set has superfluous codes")
    }
}

impl NodeSet {
    fn get_runs(&self) -> impl Iterator<Item = Range<u32>> + '_ {
        let (mut codes, mut end) = (self.0.iter(), 0u32);
        core::iter::from_fn(move || {
            let code = *codes.next()?;
            let start = end.saturating_add(code / 2);
            end = start.saturating_add(if code % 2 == 1 { *codes.next()? } else { 1 });
            Some(start..end)
        })
    }

    /// Returns the ids, ascending.
    pub fn iter(&self) -> impl Iterator<Item = NodeId> + '_ {
        self.get_runs().flatten().map(NodeId)
    }

    /// Returns whether `node` is in the set.
    pub fn contains(&self, node: NodeId) -> bool {
        self.get_runs().any(|run| run.contains(&node.0))
    }

    /// Returns the symmetric difference.
    pub fn toggle_nodes(&self, other: &Self) -> Self {
        BTreeSet::from_iter(self.iter()).symmetric_difference(&other.iter().collect()).copied().collect()
    }

    /// Returns the number of ids.
    pub fn get_count(&self) -> usize {
        self.get_runs().map(|run| run.len()).sum()
    }

    /// Returns whether the set has no id.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether every id is a device of `mesh`.
    pub fn is_within(&self, mesh: &Mesh) -> bool {
        self.get_runs().all(|run| run.end as usize <= mesh.get_node_count())
    }
}

impl FromIterator<NodeId> for NodeSet {
    fn from_iter<I: IntoIterator<Item = NodeId>>(nodes: I) -> Self {
        let mut ids: Vec<u32> = nodes.into_iter().map(|node| node.0).collect();
        ids.sort_unstable();
        ids.dedup();
        let (mut codes, mut end) = (Vec::new(), 0);
        for run in ids.chunk_by(|previous, next| previous + 1 == *next) {
            let (gap, length) = (run[0] - end, run.len() as u32);
            codes.push(gap.saturating_mul(2) | u32::from(length > 1));
            codes.extend((length > 1).then_some(length));
            end = run[0].saturating_add(length);
        }
        Self(codes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{decode_value, encode_value};

    #[test]
    fn preserves_isolated_ids_and_runs() {
        let set: NodeSet = [900, 0, 1, 2, 7, 7, 901, 5].into_iter().map(NodeId).collect();
        assert!(set.iter().map(|node| node.0).eq([0, 1, 2, 5, 7, 900, 901]));
        assert_eq!(set.get_count(), 7);
        assert!(set.contains(NodeId(901)) && !set.contains(NodeId(6)));
    }

    #[test]
    fn decodes_only_canonical_sets_of_bounded_ids() {
        let decode_set = |codes: &[u32]| decode_value::<NodeSet>(&encode_value(codes));
        assert!(decode_set(&[1, 3, 4, 2]).unwrap().iter().map(|node| node.0).eq([0, 1, 2, 5, 7]));
        for codes in [&[1, u32::MAX][..], &[u32::MAX - 1], &[1, 0], &[1, 1], &[0, 0], &[0, 3]] {
            assert_eq!(decode_set(codes), None, "{codes:?}");
        }
    }

    #[test]
    fn encodes_a_run_in_two_numbers() {
        assert_eq!((10..4000).map(NodeId).collect::<NodeSet>().0.len(), 2);
    }
}
