//! Failed members are replaced by live devices, and steady faults cause no further change.

use std::collections::BTreeSet;
use std::sync::Arc;

use nexmoor_core::manifest::Configuration;
use nexmoor_core::wire::{Envelope, Item, RequestBody, Threshold};
use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::survivors::find_survivors;
use crate::resilience::{generate_with, has_binding_answers};
use crate::schedules::inject_fault;
use crate::schedules::injector::Injector;

/// A running mesh with permanent faults.
pub(super) struct Run {
    pub simulation: Simulation,
    pub mesh: Arc<Mesh>,
    pub dead: BTreeSet<NodeId>,
    period_s: f64,
}

/// Returns a mesh of `node_count` devices with readings for one cycle.
pub(super) fn generate_mesh(topology: Topology, node_count: usize, seed: u64, period_s: f64) -> Scenario {
    let options = GenerateOptions {
        cycle_count: 1,
        cycle_duration_s: period_s,
        input_window_s: (period_s / 4.0).min(5.0),
        topology: Some(topology),
        ..GenerateOptions::new(Kind::Calm, node_count, seed)
    };
    generate_with(options, &[("groundwater.method", "direct")])
}

pub(super) fn list_farms(mesh: &Mesh) -> Vec<Vec<NodeId>> {
    let get_farm = |node: NodeId| &mesh.get_manifest().devices[node.to_index()].group;
    let farms = BTreeSet::from_iter(mesh.get_nodes().map(get_farm));
    farms.into_iter().map(|farm| mesh.get_nodes().filter(|node| get_farm(*node) == farm).collect()).collect()
}

/// Returns the number of sites of the first region in which the `live` devices can sign.
fn count_signing_sites(mesh: &Mesh, configuration: &Configuration, live: &BTreeSet<NodeId>) -> usize {
    let sites = configuration.regions[0].0.iter().filter(|site| {
        let signers = Vec::from_iter(site.members.iter().copied().filter(|member| live.contains(member)));
        Threshold::for_region_value(mesh, site).is_met(mesh, &signers)
    });
    sites.count()
}

impl Run {
    /// Runs the first cycle of `scenario`.
    pub fn start(scenario: &Scenario) -> Self {
        let simulation = Simulation::new(scenario, 1).unwrap();
        let (mesh, period_s) = (simulation.get_mesh().clone(), scenario.get_cycle_duration_s());
        let mut run = Self { simulation, mesh, dead: BTreeSet::new(), period_s };
        run.simulation.run_until(period_s - 0.1);
        run
    }

    pub fn run_cycles(&mut self, cycle_count: u32) {
        self.simulation.run_for(self.period_s * f64::from(cycle_count));
    }

    pub fn kill_nodes(&mut self, nodes: &[NodeId]) {
        inject_fault(&mut self.simulation, FaultKind::Crash, nodes, Fault::NEVER_S);
        self.dead.extend(nodes);
    }

    /// Replaces the list of suspended devices.
    pub fn suspend_nodes(&mut self, nodes: &[NodeId]) {
        let names =
            nodes.iter().map(|node| self.mesh.get_manifest().devices[node.to_index()].name.to_string());
        let entry = *self.list_survivors().first().unwrap();
        self.simulation.submit_suspension(entry, names.collect()).unwrap();
    }

    pub fn list_survivors(&self) -> BTreeSet<NodeId> {
        find_survivors(&self.mesh, &self.dead)
    }

    pub fn get_configuration(&self) -> Arc<Configuration> {
        self.simulation.get_status(*self.list_survivors().first().unwrap()).unwrap().configuration
    }

    /// Returns the survivors that lack the settled answers of the current cycle's binding round.
    pub fn list_unbound_nodes(&self) -> Vec<NodeId> {
        self.list_survivors()
            .into_iter()
            .filter(|node| !has_binding_answers(&self.simulation, *node))
            .collect()
    }

    #[track_caller]
    pub fn assert_binding_round(&self) {
        assert_eq!(self.list_unbound_nodes(), [], "dead: {:?}, {:?}", self.dead, self.get_configuration());
    }

    /// Asserts that every member is a survivor, and that `cycle_count` further cycles change no committee.
    #[track_caller]
    fn assert_steady_committees(&mut self, cycle_count: u32) {
        let (configuration, live) = (self.get_configuration(), self.list_survivors());
        for committee in configuration.list_committees() {
            assert!(
                committee.members.iter().all(|member| live.contains(member)),
                "{committee:?}, {:?}",
                self.dead
            );
        }
        for _ in 0..cycle_count {
            self.run_cycles(1);
            assert_eq!(self.get_configuration(), configuration);
        }
        self.assert_binding_round();
    }

    /// Kills `count` council members whose loss disconnects no other device.
    fn kill_council_members(&mut self, count: usize) {
        let members = self.get_configuration().council.members.clone();
        for _ in 0..count {
            let live = self.list_survivors();
            let is_suitable = |node: &&NodeId| {
                find_survivors(&self.mesh, &(&self.dead | &BTreeSet::from([**node]))).len() + 1 == live.len()
            };
            self.kill_nodes(&[*members.iter().find(is_suitable).unwrap()]);
        }
    }
}

#[test]
fn the_seats_of_a_dead_farm_go_to_live_devices_once() {
    let mut run = Run::start(&generate_mesh(Topology::Robust, 64, 1, 60.0));
    let council = run.get_configuration().council.clone();
    let is_suitable = |farm: &Vec<NodeId>| {
        farm.len() <= 16 && farm.iter().filter(|node| council.contains(**node)).count() == 4
    };
    run.kill_nodes(&list_farms(&run.mesh).into_iter().find(is_suitable).unwrap());
    run.run_cycles(2);
    run.assert_steady_committees(4);
    run.kill_council_members(5);
    run.run_cycles(2);
    run.assert_binding_round();
}

/// The ten others cannot tell this loss from a partition in which the six and five corrupt members go on.
#[test]
#[should_panic(expected = "no round is decided without six council members")]
fn known_issue_six_council_members_die_before_one_is_replaced() {
    let mut run = Run::start(&generate_mesh(Topology::Grid, 49, 1, 60.0));
    run.kill_council_members(6);
    run.run_cycles(4);
    assert!(run.list_unbound_nodes().is_empty(), "no round is decided without six council members");
}

#[test]
fn members_that_die_one_or_two_at_a_time_are_all_replaced() {
    let mut run = Run::start(&generate_mesh(Topology::Grid, 49, 1, 60.0));
    for count in [1, 2, 2, 1, 2, 2, 2] {
        run.kill_council_members(count);
        run.run_cycles(2);
        run.assert_steady_committees(1);
    }
}

#[test]
fn members_are_replaced_under_a_period_of_a_few_seconds() {
    let mut run = Run::start(&generate_mesh(Topology::Grid, 36, 1, 5.0));
    for _ in 0..3 {
        run.kill_nodes(&run.get_configuration().council.members[12..14]);
        run.run_cycles(12);
        let (council, live) = (run.get_configuration().council.clone(), run.list_survivors());
        assert!(council.members.iter().all(|member| live.contains(member)), "{council:?}");
    }
}

#[test]
fn the_only_region_survives_the_loss_of_two_or_of_three_sites() {
    for (period_s, cycle_count, lost_site_indexes) in
        [(300.0, 1, &[0, 1][..]), (40.0, 2, &[1, 2]), (10.0, 8, &[0, 2]), (300.0, 1, &[0, 1, 2])]
    {
        let mut run = Run::start(&generate_mesh(Topology::Dense, 60, 1, period_s));
        let configuration = run.get_configuration();
        for index in lost_site_indexes {
            let mut members = configuration.regions[0].0[*index].members.clone();
            members.sort_by_key(|member| configuration.council.contains(*member));
            run.kill_nodes(&members[..3]);
        }
        let live = run.list_survivors();
        assert_eq!(count_signing_sites(&run.mesh, &configuration, &live), 3 - lost_site_indexes.len());
        run.run_cycles(cycle_count);
        run.assert_binding_round();
        run.run_cycles(cycle_count);
        run.assert_steady_committees(2);
    }
}

#[test]
fn a_suspension_yields_only_sites_that_can_sign() {
    for seed in [323, 1, 2, 3, 4, 5] {
        let mut scenario = generate_mesh(Topology::Farms, 25, seed, 60.0);
        let links = &mut scenario.deployment.links;
        links.iter_mut().for_each(|link| (link.loss, link.delay_ms) = (0.0, 1.0));
        for farm in list_farms(&crate::support::build_mesh(&scenario)) {
            let mut run = Run::start(&scenario);
            for nodes in [&farm[..], &farm, &[], &[]] {
                run.suspend_nodes(nodes);
                run.run_cycles(1);
                let configuration = run.get_configuration();
                let site_count = count_signing_sites(&run.mesh, &configuration, &run.list_survivors());
                assert_eq!(site_count, configuration.regions[0].0.len(), "seed {seed}, {configuration:?}");
            }
            run.assert_binding_round();
        }
    }
}

#[test]
fn repaired_roots_share_no_member() {
    let mut run = Run::start(&generate_mesh(Topology::Dense, 40, 1, 60.0));
    for root_index in [0, 1, 0] {
        run.kill_nodes(&run.get_configuration().roots[root_index].members[..3]);
        run.run_cycles(2);
        let roots = &run.get_configuration().roots;
        assert!(roots[0].members.iter().all(|member| !roots[1].contains(*member)), "{roots:?}");
        run.assert_steady_committees(1);
    }
}

#[test]
fn a_root_that_cannot_sign_is_repaired_although_its_first_member_runs() {
    let mut run = Run::start(&generate_mesh(Topology::Dense, 40, 1, 60.0));
    run.kill_nodes(&run.get_configuration().roots[0].members[2..7]);
    run.run_cycles(3);
    run.assert_steady_committees(2);
}

/// The records of `hidden` never arrive, as under a corrupt collecting leader, and the first proposer probes nobody.
#[test]
fn a_leader_that_hides_devices_neither_evicts_them_nor_chooses_a_successor() {
    let run_with_hidden = |hidden: &[NodeId]| {
        let mut run = Run::start(&generate_mesh(Topology::Dense, 40, 1, 60.0));
        let configuration = run.get_configuration();
        let (proposer, hidden) = (configuration.list_proposers()[0], hidden.to_vec());
        crate::schedules::drop_items_if_sent(&mut run.simulation, move |item| match item {
            Item::Record { record, .. } => hidden.contains(&record.content.node),
            Item::Request(signed) => {
                !hidden.is_empty()
                    && signed.content.author == proposer
                    && signed.content.body == RequestBody::Probe
            }
            _ => false,
        });
        run.kill_nodes(&configuration.council.members[15..]);
        run.run_cycles(3);
        run.get_configuration().council.clone()
    };
    let expected = run_with_hidden(&[]);
    assert_eq!(run_with_hidden(&expected.members[12..]), expected);
}

#[test]
fn suspended_devices_that_run_take_the_seats_of_dead_council_members() {
    let mut run = Run::start(&generate_mesh(Topology::Dense, 20, 1, 60.0));
    let council = run.get_configuration().council.clone();
    run.suspend_nodes(&Vec::from_iter(run.mesh.get_nodes().filter(|node| !council.contains(*node))));
    run.run_cycles(1);
    for victims in council.members[..6].chunks(2) {
        run.kill_nodes(victims);
        run.run_cycles(3);
    }
    let council = run.get_configuration().council.clone();
    assert_eq!(council.members.iter().filter(|member| !run.dead.contains(member)).count(), 14);
    let observer = *run.list_survivors().first().unwrap();
    let round = run.simulation.get_status(observer).unwrap().round;
    run.run_cycles(2);
    assert!(run.simulation.get_status(observer).unwrap().round > round);
    assert_eq!(run.get_configuration().council, council);
}

/// The first round of a restarted proposer lacks the root's reports on the dead member.
#[test]
fn a_council_with_a_suspended_and_a_dead_member_stays_the_same() {
    let mut run = Run::start(&generate_mesh(Topology::Dense, 20, 1, 60.0));
    let council = run.get_configuration().council.clone();
    let others = Vec::from_iter(run.mesh.get_nodes().filter(|node| !council.contains(*node)));
    run.suspend_nodes(&[&others[..], &council.members[14..15]].concat());
    run.run_cycles(1);
    run.kill_nodes(&[&others[..], &council.members[15..]].concat());
    run.run_cycles(3);
    let (council, observer) =
        (run.get_configuration().council.clone(), *run.list_survivors().first().unwrap());
    let get_round = |simulation: &Simulation| simulation.get_status(observer).unwrap().round.0;
    let first_round = get_round(&run.simulation);
    run.run_cycles(3);
    assert_eq!(get_round(&run.simulation), first_round + 3);
    for _ in 0..4 {
        run.simulation.run_for(15.0);
        let proposer = run.get_configuration().list_proposers()[0];
        assert_ne!(proposer, observer);
        inject_fault(&mut run.simulation, FaultKind::Crash, &[proposer], 0.05);
        let has_changed =
            |mesh: &Simulation| mesh.get_status(observer).unwrap().configuration.council != council;
        assert!(
            !run.simulation.wait_until(45.0, has_changed),
            "{council:?} has become {:?}",
            run.get_configuration().council
        );
    }
    assert!(get_round(&run.simulation) > first_round + 7);
}

/// Asserts that two council members lose their seats while they are off, and have them again six cycles after their restart.
/// In each of `root_count` roots, a neighbor of the first member states a queue of `queueing_delay_s` to it every 10 s.
fn assert_members_return(root_count: usize, queueing_delay_s: u8) {
    let mut run = Run::start(&generate_mesh(Topology::Dense, 20, 1, 60.0));
    let configuration = run.get_configuration();
    let probers = Vec::from_iter(configuration.roots[..root_count].iter().map(|root| root.members[0]));
    let is_common_neighbor = |node: &NodeId| {
        probers
            .iter()
            .all(|prober| run.mesh.get_neighbors(*prober).iter().any(|neighbor| neighbor.node == *node))
    };
    let mut neighbors = run.mesh.get_neighbors(probers[0]).iter().map(|neighbor| neighbor.node);
    let corrupt = neighbors.find(is_common_neighbor).unwrap();
    let mut injector = Injector::new(corrupt);
    injector.queueing_delay_s = queueing_delay_s;
    injector.restore_filter(&mut run.simulation);
    let members = configuration.council.members.iter().rev().copied();
    let victims = Vec::from_iter(members.filter(|node| *node != corrupt && !probers.contains(node)).take(2));
    inject_fault(&mut run.simulation, FaultKind::Crash, &victims, 180.0);
    let mut count_seats_after = |duration_s: u32| {
        for _ in 0..duration_s / 10 {
            injector.send_request(&mut run.simulation, &probers, RequestBody::Probe);
            run.simulation.run_for(10.0);
        }
        let configuration = run.simulation.get_status(probers[0]).unwrap().configuration;
        victims.iter().filter(|node| configuration.council.contains(**node)).count()
    };
    assert_eq!(count_seats_after(180), 0, "a dead member has kept its seat");
    let seat_count = count_seats_after(360);
    run.assert_binding_round();
    assert_eq!(seat_count, 2, "a restarted member has not returned");
}

#[test]
fn restarted_members_return_although_a_neighbor_probes_the_root() {
    assert_members_return(1, 0);
}

#[test]
fn restarted_members_return_although_a_neighbor_of_the_root_feigns_congestion() {
    assert_members_return(1, Envelope::MAX_QUEUEING_DELAY_S);
}

#[test]
#[should_panic(expected = "a restarted member has not returned")]
fn known_issue_restarted_members_do_not_return_while_a_neighbor_of_both_roots_feigns_congestion() {
    assert_members_return(2, Envelope::MAX_QUEUEING_DELAY_S);
}

#[test]
fn every_site_has_its_planned_members_before_the_second_cycle_after_their_restart() {
    let mut run = Run::start(&generate_mesh(Topology::Dense, 30, 1, 120.0));
    let planned = run.get_configuration().regions.clone();
    let victims = Vec::from_iter(planned[0].0.iter().filter_map(|site| site.members.last().copied()));
    inject_fault(&mut run.simulation, FaultKind::Crash, &victims, 240.0);
    run.simulation.run_for(239.0);
    let sites = run.get_configuration().regions[0].clone();
    assert!(victims.len() == 3 && victims.iter().all(|node| !sites.contains(*node)), "{sites:?}");
    run.simulation.run_for(120.0);
    assert_eq!(run.get_configuration().regions, planned);
}
