use std::sync::Arc;

use nexmoor_core::manifest::{Setting, SparseMatrix, StageSpec, Workflow};
use nexmoor_core::stage::{Factory, Registry, SettingError};
use nexmoor_core::wire::Threshold;
use nexmoor_core::{Mesh, NodeId, ZoneId};
use nexmoor_plan::{Deployment, KeySource, LayoutSettings, Plan, Report, build_plan};

use crate::{
    Random, assert_error, build_chain, build_grid, list_component_sizes, plan_deployment, plan_edges,
};

fn assert_layout_invariants(plan: &Plan, settings: LayoutSettings) {
    for (id, zone) in (0..).map(ZoneId).zip(&plan.mesh.get_manifest().zones) {
        assert_eq!(
            list_component_sizes(plan, |node| plan.mesh.is_in_zone(node, id)).len(),
            1,
            "{id:?} is disconnected"
        );
        assert!(zone.members.len() <= 2 * settings.cell_size, "{zone:?}");
        assert!(zone.children.len() != 1 && zone.children.len() <= 2 * settings.fan_out, "{zone:?}");
    }
    let (configuration, node_count) = (plan.mesh.get_first_configuration(), plan.mesh.get_node_count());
    let get_expected_size = |size: usize| if node_count <= 16 { node_count } else { size };
    assert_eq!(list_component_sizes(plan, |node| configuration.roots[0].contains(node)).len(), 1);
    for sites in &configuration.regions {
        let member_count = plan.mesh.get_nodes().filter(|node| sites.contains(*node)).count();
        assert_eq!(member_count, sites.list_members().len(), "{sites:?} are not disjoint");
        let expected_counts = match node_count {
            ..=16 => 1..=1,
            17..=24 => 2..=3,
            _ => 3..=3,
        };
        assert!(expected_counts.contains(&sites.0.len()), "{node_count} devices have {sites:?}");
    }
    let sites = configuration.regions.iter().flat_map(|sites| &sites.0);
    let sites = sites.chain(configuration.collecting_sites.values()).map(|site| (site, 5));
    let roots = configuration.roots.iter().map(|root| (root, 8));
    for (committee, size) in sites.chain(roots).chain([(&configuration.council, 16)]) {
        let member_count = plan.mesh.get_nodes().filter(|node| committee.contains(*node)).count();
        assert_eq!(member_count, get_expected_size(size), "{committee:?}");
        let can_certify = Threshold::for_computing_quorum(committee).is_met(&plan.mesh, &committee.members);
        assert!(can_certify, "no two members of {committee:?} have a common neighbor");
    }
}

#[test]
fn zones_are_connected_and_committees_can_certify_on_trees_sparse_and_dense_graphs() {
    for seed in 0..120 {
        let mut random = Random(seed);
        let node_count = if seed < 20 { seed as u32 + 1 } else { 20 + random.draw_below(200) };
        let edges = random.build_graph(node_count, node_count * [0, 1, 10][seed as usize % 3]);
        let mut deployment = Deployment::from_edges(node_count, edges, Workflow::default());
        deployment.layout = LayoutSettings {
            cell_size: 2 + random.draw_below(20) as usize,
            fan_out: 2 + random.draw_below(7) as usize,
        };
        assert_layout_invariants(&plan_deployment(&deployment), deployment.layout);
    }
}

fn plan_shards(node_count: u32, edges: Vec<(u32, u32)>, [region_size, shard_size]: [u32; 2]) -> Plan {
    let mut deployment = Deployment::from_edges(node_count, edges, Workflow::default());
    (deployment.workflow.policy.region_size, deployment.workflow.policy.shard_size) =
        (region_size, shard_size);
    plan_deployment(&deployment)
}

#[test]
fn the_shards_of_a_region_are_consecutive_slices_of_its_table_and_each_has_a_site() {
    for seed in 0..24 {
        let mut random = Random(seed);
        let node_count = 20 + random.draw_below(200);
        let edges = random.build_graph(node_count, node_count * [0, 1, 10][seed as usize % 3]);
        let sizes = [[0, 30], [400, 0], [400, 1], [100, 30], [30, 100], [400, 30]][seed as usize / 4];
        let plan = plan_shards(node_count, edges, sizes);
        assert_layout_invariants(&plan, LayoutSettings::default());
        let (mesh, configuration) = (&plan.mesh, plan.mesh.get_first_configuration());
        assert!(configuration.is_well_formed(mesh));
        for &region in mesh.get_regions() {
            let (shards, mut end) = (mesh.get_region_shards(region), 0);
            assert_eq!(shards == [region], !configuration.collecting_sites.contains_key(&shards[0]));
            for &shard in shards {
                let (range, nodes) = (mesh.get_shard_range(shard), mesh.get_zone_nodes(shard));
                assert_eq!((range.start, &mesh.get_zone_nodes(region)[range.clone()]), (end, nodes));
                assert!(
                    sizes[1] == 0 || nodes.len() <= sizes[1] as usize || mesh.get_cell(nodes[0]) == shard
                );
                assert!(nodes.iter().all(|node| mesh.get_node_shard(*node) == shard));
                assert_eq!(mesh.get_shards()[mesh.find_shard_index(shard).unwrap()], shard);
                assert_eq!(configuration.get_collecting_site(mesh, shard).members.len(), 5);
                end = range.end;
            }
            assert_eq!(end, mesh.get_zone_nodes(region).len());
        }
        let zones = (0..=mesh.get_manifest().zones.len() as u32).map(ZoneId);
        assert_eq!(zones.filter_map(|zone| mesh.find_shard_index(zone)).count(), mesh.get_shards().len());
    }
}

#[test]
fn shards_are_even_and_their_signers_are_adjacent_devices_without_another_seat() {
    let plan = plan_shards(1024, build_grid(32, 32), [320, 80]);
    let (mesh, configuration) = (&plan.mesh, plan.mesh.get_first_configuration());
    assert_eq!((mesh.get_regions().len(), mesh.get_shards().len()), (4, 16));
    for (shard, site) in &configuration.collecting_sites {
        assert!((50..=80).contains(&mesh.get_zone_nodes(*shard).len()));
        let count_seats = |node| configuration.list_committees().filter(|other| other.contains(node)).count();
        assert!(site.members.iter().all(|member| count_seats(*member) == 1), "{site:?}");
        let is_adjacent =
            |index| site.members[..index].iter().any(|other| mesh.are_neighbors(*other, site.members[index]));
        assert!(is_adjacent(1) && is_adjacent(2), "{site:?}");
    }
}

#[test]
fn the_root_anchor_of_a_chain_is_central() {
    let plan = plan_edges(301, &build_chain(301));
    assert_layout_invariants(&plan, LayoutSettings::default());
    assert_eq!(plan.mesh.get_zone(ZoneId::ROOT).site[0], NodeId(150));
}

#[test]
fn a_sweep_of_a_grid_takes_almost_no_detour() {
    let plan = plan_edges(900, &build_grid(30, 30));
    assert_layout_invariants(&plan, LayoutSettings::default());
    let report = Report::build(&plan, String::from);
    let hop_s = f64::from(plan.mesh.get_neighbors(NodeId(0))[0].cost_us) / 1e6;
    let limit_hop_count = 2 * 30 + 3 * report.level_count;
    assert!(report.prediction.sweep_s <= (limit_hop_count + 4) as f64 * hop_s, "{report}");
    assert_eq!(
        plan.signed_manifest.get_bytes(),
        plan_edges(900, &build_grid(30, 30)).signed_manifest.get_bytes()
    );
}

#[test]
fn the_first_cut_is_at_a_bottleneck() {
    let second_half = build_grid(9, 10).into_iter().map(|(first, second)| (first + 100, second + 100));
    let edges = build_grid(10, 10).into_iter().chain(second_half).chain([(55, 140)]);
    let mut deployment = Deployment::from_edges(190, edges, Workflow::default());
    deployment.layout.fan_out = 2;
    let plan = plan_deployment(&deployment);
    let children = &plan.mesh.get_zone(ZoneId::ROOT).children;
    let is_second_half = |child: &ZoneId| {
        plan.mesh.get_nodes().all(|node| plan.mesh.is_in_zone(node, *child) == (node.0 >= 100))
    };
    assert!(children.iter().any(is_second_half));
}

/// Fails with the number of matrix entries that couple two children of the root.
struct CutCounter;

impl Factory for CutCounter {
    fn build(
        &self,
        mesh: &Mesh,
        spec: &StageSpec,
    ) -> Result<Arc<dyn nexmoor_core::stage::Algorithm>, SettingError> {
        let Setting::Matrix(matrix) = &spec.settings["matrix"] else { unreachable!() };
        let first_child = mesh.get_zone(ZoneId::ROOT).children[0];
        let is_cut = |(row, column): &(NodeId, &u32)| {
            mesh.is_in_zone(*row, first_child) != mesh.is_in_zone(NodeId(**column), first_child)
        };
        Err(SettingError::new(
            spec,
            "matrix",
            format!("cuts {} entries", mesh.get_nodes().zip(&matrix.columns).filter(is_cut).count()),
        ))
    }
}

#[test]
fn couplings_decide_between_equal_radio_cuts() {
    let mut registry = Registry::default();
    registry.register("count", CutCounter);
    let along_rows: fn(u32) -> u32 = |node| node / 6 * 6 + (node + 1) % 6;
    for get_column in [along_rows, |node| (node + 6) % 36] {
        let matrix = SparseMatrix {
            row_offsets: (0..=36).collect(),
            columns: (0..36).map(get_column).collect(),
            values: vec![1.0; 36],
        };
        let settings = [("matrix".into(), Setting::Matrix(Arc::new(matrix)))].into();
        let stages = vec![StageSpec { processor: "count".into(), settings, ..StageSpec::default() }];
        let mut deployment =
            Deployment::from_edges(36, build_grid(6, 6), Workflow { stages, ..Workflow::default() });
        deployment.layout.cell_size = 18;
        assert_error(
            build_plan(&deployment, &registry, KeySource::Seeded(1)).err().unwrap(),
            &["cuts 0 entries"],
        );
    }
}

#[test]
fn invalid_deployments_in_memory_are_errors() {
    let cases =
        [(0, vec![], "no device"), (3, vec![(0, 1)], "disconnected"), (2, vec![(0, 7)], "does not join")];
    for (node_count, edges, cause) in cases {
        let deployment = Deployment::from_edges(node_count, edges, Workflow::default());
        assert_error(
            build_plan(&deployment, &Registry::default(), KeySource::Seeded(1)).err().unwrap(),
            &[cause],
        );
    }
}
