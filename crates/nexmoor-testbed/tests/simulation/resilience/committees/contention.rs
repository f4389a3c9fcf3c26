//! The relays that the sites of different regions share.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Medium, PathSearch};
use nexmoor_core::stage::Registry;
use nexmoor_plan::{KeySource, build_plan};
use nexmoor_testbed::generate::{GenerateOptions, Kind};

use crate::resilience::generate_with;

/// A region's table is as long as this many shards' last batches.
const TABLE_LOAD: usize = 4;

/// Returns the load that the busiest device relays toward the root, in shards' batches.
fn measure_max_load(medium: Medium) -> usize {
    let options = GenerateOptions { medium, ..GenerateOptions::new(Kind::Calm, 2000, 1) };
    let mut deployment = generate_with(options, &[("region_size", "320"), ("shard_size", "40")]).deployment;
    deployment.workflow.stages.clear();
    let mesh = build_plan(&deployment, &Registry::default(), KeySource::Seeded(1)).unwrap().mesh;
    let (configuration, mut loads) = (mesh.get_first_configuration(), vec![0; mesh.get_node_count()]);
    let mut add_flow = |source: NodeId, target: NodeId, load: usize| {
        let mut search = PathSearch::from_source(&mesh, source);
        search.find(|(node, _)| *node == target).unwrap();
        search.trace_path(target).iter().for_each(|node| loads[node.to_index()] += load);
    };
    for (region, sites) in mesh.get_regions().iter().zip(&configuration.regions) {
        let [first, second] = [0, 1].map(|index| sites.0[index].members[0]);
        for shard in mesh.get_region_shards(*region) {
            add_flow(configuration.get_collecting_site(&mesh, *shard).members[0], first, 1);
        }
        add_flow(first, second, TABLE_LOAD);
        add_flow(second, configuration.roots[0].members[0], 1);
    }
    loads.into_iter().max().unwrap()
}

#[test]
fn where_frames_collide_the_sites_spare_the_busiest_relay() {
    let [ideal, hopping] = [Medium::Ideal, Medium::Hopping].map(measure_max_load);
    assert!(hopping * 10 <= ideal * 9, "the load is {hopping} on hopping, and {ideal} on ideal");
}
