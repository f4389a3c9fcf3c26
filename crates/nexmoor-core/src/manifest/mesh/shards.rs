//! The shards of a mesh: the zones whose records one site collects. Each is a contiguous slice of its region's table.

use alloc::vec::Vec;
use core::ops::Range;

use super::Mesh;
use crate::{NodeId, ZoneId};

impl Mesh {
    /// Returns for each cell the largest zone of its region that holds it and is within `shard_size`, or else the cell.
    pub(super) fn list_shards(&self) -> Vec<ZoneId> {
        let limit = self.get_policy().shard_size as usize;
        let find_shard = |cell: ZoneId| {
            let region = self.get_region(cell).unwrap_or(cell);
            let is_within_limit = |zone: &ZoneId| limit == 0 || self.get_zone_nodes(*zone).len() <= limit;
            let zones = self.get_path_to_root(cell).take_while(|zone| *zone >= region);
            zones.take_while(is_within_limit).last().unwrap_or(cell)
        };
        let mut shards = Vec::from_iter(self.get_zone_cells(ZoneId::ROOT).map(find_shard));
        shards.dedup();
        shards
    }

    fn get_positions(&self, zone: ZoneId) -> &Range<u32> {
        &self.zones[zone.to_index()].positions
    }

    /// Returns the number of shards that end at or before `position`.
    fn count_shards_before(&self, position: u32) -> usize {
        self.shards.partition_point(|shard| self.get_positions(*shard).end <= position)
    }

    /// Returns all shards, in the order of [`Self::get_zone_nodes`]. A region of one shard is that shard.
    pub fn get_shards(&self) -> &[ZoneId] {
        &self.shards
    }

    /// Returns whether a region has several shards, each with a collecting site of its own.
    pub fn has_collecting_sites(&self) -> bool {
        self.shards.len() > self.regions.len()
    }

    /// Returns the index of `shard` in [`Self::get_shards`]. Any id is accepted.
    pub fn find_shard_index(&self, shard: ZoneId) -> Option<usize> {
        let index = self.count_shards_before(self.zones.get(shard.to_index())?.positions.start);
        (self.shards.get(index) == Some(&shard)).then_some(index)
    }

    /// Returns the shard that holds `node`.
    pub fn get_node_shard(&self, node: NodeId) -> ZoneId {
        self.shards[self.count_shards_before(self.get_positions(self.get_cell(node)).start)]
    }

    /// Returns the shards of `region`, in the order of its table.
    pub fn get_region_shards(&self, region: ZoneId) -> &[ZoneId] {
        let Range { start, end } = *self.get_positions(region);
        &self.shards[self.count_shards_before(start)..self.count_shards_before(end)]
    }

    /// Returns the region that holds `shard`.
    pub fn get_shard_region(&self, shard: ZoneId) -> ZoneId {
        self.get_node_region(self.get_zone_nodes(shard)[0])
    }

    /// Returns the indexes of the devices of `shard` in [`Self::get_zone_nodes`] of its region.
    pub fn get_shard_range(&self, shard: ZoneId) -> Range<usize> {
        let (positions, offset) =
            (self.get_positions(shard), self.get_positions(self.get_shard_region(shard)).start);
        (positions.start - offset) as usize..(positions.end - offset) as usize
    }
}
