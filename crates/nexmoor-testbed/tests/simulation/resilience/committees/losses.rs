//! The loss of any farm, any site or the worst five devices costs at most one cycle, if a quorum of the devices stays connected.

use std::collections::BTreeSet;

use nexmoor_core::manifest::{Committee, Configuration};
use nexmoor_core::wire::Threshold;
use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::generate::Topology;
use nexmoor_testbed::random::create_generator;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::repair::{Run, generate_mesh, list_farms};
use super::survivors::find_survivors;
use crate::support::{build_mesh, get_seeds};

const LOSS_COUNT: usize = 5;
const PERIOD_S: f64 = 300.0;

/// Given the survivors, returns how many more members must fail to stop the rounds.
type Margin = fn(&Mesh, &Configuration, &BTreeSet<NodeId>) -> usize;

fn list_live_members(committee: &Committee, live: &BTreeSet<NodeId>) -> Vec<NodeId> {
    committee.members.iter().copied().filter(|member| live.contains(member)).collect()
}

const MARGINS: [(&str, Margin); 3] = [
    ("council", |_, Configuration { council, .. }, live| {
        (list_live_members(council, live).len() + 1).saturating_sub(council.quorum.into())
    }),
    ("roots", |mesh, configuration, live| {
        let count_margin = |root| {
            let (threshold, members) = (Threshold::for_root_value(mesh, root), list_live_members(root, live));
            if threshold.is_met(mesh, &members) { members.len() + 1 - threshold.count } else { 0 }
        };
        configuration.roots.iter().map(count_margin).sum()
    }),
    ("sites", |_, configuration, live| {
        let regions = configuration.regions.iter().map(|sites| sites.list_members());
        regions.map(|members| members.iter().filter(|member| live.contains(member)).count()).min().unwrap()
    }),
];

fn has_quorum(mesh: &Mesh, live: &BTreeSet<NodeId>) -> bool {
    3 * live.len() >= 2 * mesh.get_node_count()
}

/// Returns the boundaries of at most five devices that a random walk over connected sets of devices meets. It shares no
/// method with the placement.
fn list_small_cuts(mesh: &Mesh, step_count: usize) -> BTreeSet<BTreeSet<NodeId>> {
    let (mut generator, mut cuts) = (create_generator(1, "cuts", 0), BTreeSet::new());
    let members = Vec::from_iter(
        mesh.get_first_configuration().list_committees().flat_map(|committee| committee.members.clone()),
    );
    let mut step_index = 0;
    while step_index < step_count {
        let start = *members.choose(&mut generator).unwrap();
        let (mut is_known, mut boundary) = (vec![false; mesh.get_node_count()], vec![start]);
        is_known[start.to_index()] = true;
        let noise = generator.random_range(1.0..4.0);
        for _ in 0..mesh.get_node_count() / 3 {
            let list_new = |node: NodeId| {
                mesh.get_neighbors(node)
                    .iter()
                    .map(|other| other.node)
                    .filter(|other| !is_known[other.to_index()])
            };
            let mut get_cost = |index: &usize| {
                (1e3 * (list_new(boundary[*index]).count() as f64 + generator.random_range(0.0..noise)))
                    as u64
            };
            let index = (0..boundary.len()).min_by_key(&mut get_cost).unwrap();
            let added = Vec::from_iter(list_new(boundary.swap_remove(index)));
            added.iter().for_each(|node| is_known[node.to_index()] = true);
            boundary.extend(added);
            cuts.extend(
                (boundary.len() <= LOSS_COUNT).then(|| BTreeSet::from_iter(boundary.iter().copied())),
            );
            step_index += 1;
        }
    }
    cuts
}

/// Returns the five devices that leave a quorum of the devices and the least `margin`, and that margin.
fn find_worst_loss(
    mesh: &Mesh,
    cuts: &BTreeSet<BTreeSet<NodeId>>,
    margin: Margin,
) -> (usize, BTreeSet<NodeId>) {
    let configuration = mesh.get_first_configuration();
    let evaluate_loss = |dead: &BTreeSet<NodeId>| {
        let live = find_survivors(mesh, dead);
        has_quorum(mesh, &live).then(|| margin(mesh, configuration, &live))
    };
    let mut cuts = Vec::from_iter(
        cuts.iter()
            .chain([&BTreeSet::new()])
            .filter_map(|cut| Some((evaluate_loss(cut)? + cut.len(), cut.clone()))),
    );
    cuts.sort();
    let members =
        BTreeSet::from_iter(configuration.list_committees().flat_map(|committee| committee.members.clone()));
    let complete_loss = |(_, mut dead): (usize, BTreeSet<NodeId>)| {
        while dead.len() < LOSS_COUNT {
            let options = members.difference(&dead).map(|node| &dead | &BTreeSet::from([*node]));
            match options.filter_map(|dead| Some((evaluate_loss(&dead)?, dead))).min() {
                Some((_, worse)) => dead = worse,
                None => break,
            }
        }
        (evaluate_loss(&dead).unwrap(), dead)
    };
    cuts.into_iter().take(4).map(complete_loss).min().unwrap()
}

/// Returns each farm, each site and the worst five devices for each margin, where they leave a quorum of the devices.
fn list_losses(mesh: &Mesh) -> Vec<(&'static str, BTreeSet<NodeId>)> {
    let cuts = list_small_cuts(mesh, 20_000);
    let farms = list_farms(mesh).into_iter().map(|farm| ("farm", BTreeSet::from_iter(farm)));
    let sites = mesh.get_first_configuration().regions.iter().flat_map(|sites| &sites.0);
    let sites = sites.map(|site| ("site", site.members.iter().copied().collect()));
    let worst = MARGINS.iter().map(|(name, margin)| (*name, find_worst_loss(mesh, &cuts, *margin).1));
    farms
        .chain(sites)
        .chain(worst)
        .filter(|(_, dead)| has_quorum(mesh, &find_survivors(mesh, dead)))
        .collect()
}

/// Returns whether the loss of `dead` cuts off the council's quorum, both roots or every site member of a region.
fn is_beyond_repair(mesh: &Mesh, dead: &BTreeSet<NodeId>) -> bool {
    let live = find_survivors(mesh, dead);
    has_quorum(mesh, &live)
        && MARGINS.iter().any(|(_, margin)| margin(mesh, mesh.get_first_configuration(), &live) == 0)
}

/// Returns whether every survivor gets the binding round of the second cycle after the loss of `dead`.
fn survives_loss(scenario: &Scenario, dead: &BTreeSet<NodeId>) -> bool {
    let mut run = Run::start(scenario);
    run.kill_nodes(&Vec::from_iter(dead.iter().copied()));
    run.run_cycles(2);
    run.list_unbound_nodes().is_empty()
}

fn assert_all_losses(topology: Topology, node_count: usize, seed: u64) {
    let scenario = generate_mesh(topology, node_count, seed, PERIOD_S);
    for (kind, dead) in list_losses(Simulation::new(&scenario, 1).unwrap().get_mesh()) {
        assert!(survives_loss(&scenario, &dead), "the rounds stop after the loss of {dead:?} ({kind})");
    }
}

#[test]
fn a_dense_mesh_of_24_survives_each_farm_each_site_and_the_worst_five() {
    assert_all_losses(Topology::Dense, 24, 1);
}

#[test]
fn a_robust_mesh_of_60_survives_each_farm_each_site_and_the_worst_five() {
    assert_all_losses(Topology::Robust, 60, 1);
}

#[test]
fn a_grid_of_100_survives_each_farm_each_site_and_the_worst_five() {
    assert_all_losses(Topology::Grid, 100, 1);
}

#[test]
fn an_uneven_mesh_of_40_survives_each_farm_each_site_and_the_worst_five() {
    assert_all_losses(Topology::Uneven, 40, 1);
}

/// Without pinned committees, three to five devices cut off the council of each, and the roots or sites of the last three.
#[test]
fn no_five_devices_cut_off_a_committee_of_sparse_meshes_that_allow_another_placement() {
    for (topology, node_count, seed) in [
        (Topology::Robust, 40, 3),
        (Topology::Farms, 250, 3),
        (Topology::Uneven, 100, 4),
        (Topology::Uneven, 250, 3),
        (Topology::Uneven, 1000, 5),
    ] {
        let mesh = build_mesh(&generate_mesh(topology, node_count, seed, PERIOD_S));
        for (kind, dead) in list_losses(&mesh) {
            assert!(
                !is_beyond_repair(&mesh, &dead),
                "{dead:?} ({kind}) of {topology:?} {node_count}, seed {seed}"
            );
        }
    }
}

#[test]
#[should_panic(expected = "the rounds stop after the loss of")]
fn known_issue_five_devices_cut_six_council_members_off_a_sparse_mesh() {
    assert_all_losses(Topology::Farms, 60, 1);
}

#[test]
fn no_single_device_and_no_farm_cuts_off_a_committee() {
    for (node_count, seed) in
        [24, 40, 60, 100].into_iter().flat_map(|count| (1..9).map(move |seed| (count, seed)))
    {
        let mesh = build_mesh(&generate_mesh(Topology::Farms, node_count, seed, PERIOD_S));
        for dead in mesh.get_nodes().map(|node| vec![node]).chain(list_farms(&mesh)) {
            assert!(
                !is_beyond_repair(&mesh, &dead.iter().copied().collect()),
                "{dead:?} of {node_count} devices, seed {seed}"
            );
        }
    }
    let scenario = generate_mesh(Topology::Farms, 40, 2, PERIOD_S);
    let mesh = build_mesh(&scenario);
    let losses =
        mesh.get_nodes().map(|node| BTreeSet::from([node])).map(|dead| (find_survivors(&mesh, &dead), dead));
    let worst = losses.filter(|(live, _)| has_quorum(&mesh, live)).min_by_key(|(live, _)| live.len());
    assert!(survives_loss(&scenario, &worst.unwrap().1));
}

/// Prints the losses that are beyond repair, which are the known issue above.
#[test]
#[ignore = "takes minutes"]
fn generated_meshes_survive_every_loss_that_leaves_the_council_a_root_and_each_table() {
    let mut failures = Vec::new();
    for (node_count, seed) in
        get_seeds(1..2).flat_map(|seed| [24, 40, 60, 100, 250, 1000].map(|count| (count, seed)))
    {
        for topology in [Topology::Farms, Topology::Uneven, Topology::Grid, Topology::Robust] {
            let scenario = generate_mesh(topology, node_count, seed, PERIOD_S);
            let mesh = Simulation::new(&scenario, 1).unwrap().get_mesh().clone();
            let (fatal, others): (Vec<_>, Vec<_>) =
                list_losses(&mesh).into_iter().partition(|(_, dead)| is_beyond_repair(&mesh, dead));
            let failed =
                Vec::from_iter(others.iter().filter(|(_, dead)| !survives_loss(&scenario, dead)).cloned());
            let kinds = Vec::from_iter(fatal.iter().map(|(kind, _)| kind));
            println!(
                "{topology:?} {node_count}, seed {seed}: {} losses, failed {failed:?}; beyond repair: {kinds:?}",
                others.len()
            );
            failures.extend(failed);
        }
    }
    assert_eq!(failures, []);
}
