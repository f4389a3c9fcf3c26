//! Whole sites of one region that are dead or wiped. The region's table is the only copy of an acknowledged input.

use std::sync::{Arc, Mutex};

use nexmoor_core::wire::{Envelope, Item, Message};
use nexmoor_core::{NodeId, Reason, Round};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::simulator::Simulation;

use super::{
    MEAN, PERIOD_S, assert_total, create_regions, find_ordinary_device, get_answer, start_settled_mesh,
};
use crate::schedules::{
    SETTLE_S, acknowledge_input, edit_messages, get_total, inject_fault, isolate_nodes, observe_messages,
};

/// A mesh that has counted the input 5 of `device`, which is cut off since.
struct Run {
    simulation: Simulation,
    /// A device of the first region, and one of the second.
    device: NodeId,
    observer: NodeId,
    /// The members of the failed sites of the first region.
    failed: Vec<NodeId>,
}

impl Run {
    fn start(site_indexes: &[usize], kind: FaultKind, outage_s: f64, isolation_s: f64) -> Self {
        let mut simulation = start_settled_mesh(&create_regions());
        let mesh = simulation.get_mesh().clone();
        let configuration = mesh.get_first_configuration();
        let [device, observer] = [0, 1].map(|index| find_ordinary_device(&mesh, index));
        let failed = Vec::from_iter(
            site_indexes.iter().flat_map(|index| configuration.regions[0].0[*index].members.clone()),
        );
        let council = &configuration.council;
        assert!(failed.iter().filter(|node| council.contains(**node)).count() <= council.get_spare_count());
        acknowledge_input(&mut simulation, device, 5.0);
        isolate_nodes(&mut simulation, &[device], isolation_s);
        inject_fault(&mut simulation, kind, &failed, outage_s);
        Self { simulation, device, observer, failed }
    }

    /// Replaces the list of suspended devices.
    fn suspend_nodes(&mut self, nodes: &[NodeId]) {
        let devices = &self.simulation.get_mesh().get_manifest().devices;
        let names = nodes.iter().map(|node| devices[node.to_index()].name.to_string()).collect();
        self.simulation.submit_suspension(self.observer, names).unwrap();
    }

    /// Asserts that all devices but `unsettled` settle on the total `expected` in time.
    #[track_caller]
    fn assert_total(&mut self, unsettled: &[NodeId], expected: f64) {
        assert_total(
            &mut self.simulation,
            (0..96).filter(|node| !unsettled.contains(&NodeId(*node))),
            expected,
        );
    }

    /// Asserts that the observer comes to wait for exactly the `expected` devices, and does not settle meanwhile.
    #[track_caller]
    fn assert_missing(&mut self, expected: &[NodeId]) {
        let (observer, mut expected) = (self.observer, expected.to_vec());
        expected.sort_unstable();
        let is_expected = self
            .simulation
            .wait_until(2.0 * SETTLE_S, |mesh| get_answer(mesh, observer.0, MEAN).missing == expected);
        let answer = get_answer(&self.simulation, observer.0, MEAN);
        assert!(is_expected && answer.reason == Some(Reason::MissingDevices), "{answer:?}");
        assert!(!self.simulation.wait_until(SETTLE_S, |mesh| mesh.is_settled(observer)));
    }

    fn list_region_nodes(&self) -> Vec<NodeId> {
        let mesh = self.simulation.get_mesh();
        mesh.get_zone_nodes(mesh.get_regions()[0]).to_vec()
    }
}

fn assert_survival(site_indexes: &[usize]) {
    for (is_dead, is_suspended) in [(true, false), (true, true), (false, false), (false, true)] {
        println!("sites {site_indexes:?}, is_dead {is_dead}, is_suspended {is_suspended}");
        let (kind, outage_s) =
            if is_dead { (FaultKind::Crash, Fault::NEVER_S) } else { (FaultKind::WipeDisk, 0.0) };
        let mut run = Run::start(site_indexes, kind, outage_s, Fault::NEVER_S);
        let suspended = if is_suspended { run.failed.clone() } else { Vec::new() };
        if is_suspended {
            run.suspend_nodes(&suspended);
        }
        run.simulation.submit_input(run.observer, &[2.0]).unwrap();
        let dead = run.failed.iter().copied().filter(|_| is_dead);
        run.assert_total(&Vec::from_iter(dead.chain([run.device])), 101.0 - suspended.len() as f64);
    }
}

#[test]
fn the_loss_of_one_site_costs_no_input() {
    (0..3).for_each(|index| assert_survival(&[index]));
}

#[test]
fn the_loss_of_two_sites_costs_no_input() {
    [[0, 1], [0, 2], [1, 2]].iter().for_each(|indexes| assert_survival(indexes));
}

/// The order in which one device has sent configurations and outcomes.
#[derive(Default)]
struct FloodLog {
    /// The round that decided the latest configuration that it has sent.
    flooded_round: Round,
    /// The outcome's round, and `flooded_round` at the time.
    outcomes: Vec<(Round, Round)>,
}

fn observe_floods(simulation: &mut Simulation, node: NodeId) -> Arc<Mutex<FloodLog>> {
    let log = Arc::new(Mutex::new(FloodLog::default()));
    let shared = log.clone();
    observe_messages(simulation, [node], move |message| {
        let FloodLog { flooded_round, outcomes } = &mut *shared.lock().unwrap();
        match message {
            Message::Configuration(decision) => {
                *flooded_round = decision.content.proposal.round.max(*flooded_round)
            }
            // A repetition is the copy that any device gives a neighbor, and not a site's release.
            Message::Routed(Envelope {
                item: Item::Outcome(outcome), trail, is_repetition: false, ..
            }) if trail.is_empty() => outcomes.push((outcome.content.header.round, *flooded_round)),
            _ => {}
        }
    });
    log
}

/// The flood of a configuration has the lowest priority. It starts before its round's outcome is sent, but may arrive later.
#[test]
fn a_dead_site_is_replaced_although_all_other_devices_restart() {
    for index in 0..3 {
        let mut run = Run::start(&[index], FaultKind::Crash, Fault::NEVER_S, Fault::NEVER_S);
        inject_fault(&mut run.simulation, FaultKind::Crash, &Vec::from_iter((0..96).map(NodeId)), 1.0);
        run.simulation.run_for(1.1);
        let (failed, deadline_s) = (run.failed.clone(), run.simulation.get_time_s() + SETTLE_S);
        let unsettled = [&failed[..], &[run.device]].concat();
        let live_nodes = Vec::from_iter((0..96).map(NodeId).filter(|node| !unsettled.contains(node)));
        let logs = Vec::from_iter(live_nodes.iter().map(|node| observe_floods(&mut run.simulation, *node)));
        run.suspend_nodes(&failed);
        run.assert_total(&unsettled, 95.0);

        let round = logs.iter().map(|log| log.lock().unwrap().flooded_round).max().unwrap();
        let outcomes = logs.iter().flat_map(|log| log.lock().unwrap().outcomes.clone());
        let flooded_rounds =
            Vec::from_iter(outcomes.filter(|outcome| outcome.0 == round).map(|outcome| outcome.1));
        assert!(
            !flooded_rounds.is_empty(),
            "site {index}: the mesh has settled before the outcome of {round:?}"
        );
        assert!(
            flooded_rounds.iter().all(|flooded| *flooded == round),
            "site {index}: an outcome preceded the flood"
        );
        let is_replaced = |mesh: &Simulation, node: NodeId| {
            let configuration = mesh.get_status(node).unwrap().configuration;
            failed.iter().all(|member| !configuration.regions[0].contains(*member))
        };
        let informed_count = live_nodes.iter().filter(|node| is_replaced(&run.simulation, **node)).count();
        assert!(informed_count > 0, "site {index}: the mesh has settled before the replacement");
        let timeout_s = deadline_s - run.simulation.get_time_s();
        let is_known = run
            .simulation
            .wait_until(timeout_s, |mesh| live_nodes.iter().all(|node| is_replaced(mesh, *node)));
        assert!(is_known, "site {index}: a device still lists the dead members");
    }
}

#[test]
fn a_region_is_missing_until_one_of_its_sites_returns() {
    let mut run = Run::start(&[0, 1, 2], FaultKind::Crash, 120.0, Fault::NEVER_S);
    let end_s = run.simulation.get_time_s() + 120.0;
    run.simulation.submit_input(run.observer, &[2.0]).unwrap();
    run.assert_missing(&run.list_region_nodes());
    run.simulation.run_until(end_s);
    run.assert_total(&[run.device], 101.0);
}

/// A round without a full poll may reuse the summary of that region, which holds the input of its isolated device.
#[test]
fn an_input_counts_or_the_region_is_missing_while_all_of_its_sites_are_lost() {
    for (kind, outage_s) in
        [(FaultKind::Crash, 120.0), (FaultKind::Crash, Fault::NEVER_S), (FaultKind::WipeDisk, 0.0)]
    {
        let mut run = Run::start(&[0, 1, 2], kind.clone(), outage_s, Fault::NEVER_S);
        let (end_s, observer, mut region) =
            (run.simulation.get_time_s() + 60.0, run.observer, run.list_region_nodes());
        region.sort_unstable();
        run.simulation.submit_input(observer, &[2.0]).unwrap();
        let is_answered = run.simulation.wait_until(2.0 * SETTLE_S, |mesh| {
            get_total(mesh, observer) == Some(101.0) || get_answer(mesh, observer.0, MEAN).missing == region
        });
        assert!(is_answered, "{kind:?}: {:?}", get_answer(&run.simulation, observer.0, MEAN));
        let is_wrong = |mesh: &Simulation| get_total(mesh, observer).is_some_and(|total| total != 101.0);
        assert!(!run.simulation.wait_until(end_s - run.simulation.get_time_s(), is_wrong), "{kind:?}");
        assert_eq!(get_answer(&run.simulation, observer.0, MEAN).missing, region, "{kind:?}");
        assert!(!run.simulation.wait_until(60.0, is_wrong), "{kind:?}");
        if outage_s == 120.0 {
            run.assert_total(&[run.device], 101.0);
        }
    }
}

#[test]
fn a_resumed_device_is_missing_while_neither_it_nor_its_former_replicas_can_be_reached() {
    let mut run = Run::start(&[0, 1, 2], FaultKind::Crash, 200.0, 200.0);
    let (end_s, region, failed) =
        (run.simulation.get_time_s() + 200.0, run.list_region_nodes(), run.failed.clone());
    run.suspend_nodes(&region);
    run.assert_total(&[&region[..], &failed].concat(), 96.0 - region.len() as f64);
    run.suspend_nodes(&Vec::from_iter(region.iter().copied().filter(|node| *node != run.device)));
    run.assert_missing(&[run.device]);
    assert!(run.simulation.get_time_s() < end_s);
    run.simulation.run_until(end_s);
    run.assert_total(&region, 101.0 - region.len() as f64);
}

/// The dead members also sit in the sites of other regions, whose successors announce batches.
#[test]
fn the_suspension_of_a_region_whose_sites_have_died_meets_the_deadline() {
    for offset_s in (0..16).map(|index| 0.1 * f64::from(index)) {
        let mut run = Run::start(&[0, 1, 2], FaultKind::Crash, 200.0, 200.0);
        let (region, failed) = (run.list_region_nodes(), run.failed.clone());
        run.simulation.run_for(offset_s);
        run.suspend_nodes(&region);
        run.assert_total(&[&region[..], &failed].concat(), 96.0 - region.len() as f64);
    }
}

/// After the resumption, a device is missing until it reports, since the log has lost its input.
#[test]
fn a_region_that_has_lost_its_table_is_suspended_and_resumed() {
    for (kind, outage_s) in [(FaultKind::Crash, Fault::NEVER_S), (FaultKind::WipeDisk, 0.0)] {
        println!("{kind:?}");
        let is_dead = kind == FaultKind::Crash;
        let mut run = Run::start(&[0, 1, 2], kind, outage_s, 220.0);
        let (end_s, region, failed) =
            (run.simulation.get_time_s() + 220.0, run.list_region_nodes(), run.failed.clone());
        let dead = if is_dead { failed.clone() } else { Vec::new() };
        run.simulation.submit_input(run.observer, &[2.0]).unwrap();
        run.assert_missing(&region);
        run.suspend_nodes(&region);
        run.assert_total(&[&region[..], &dead].concat(), 97.0 - region.len() as f64);

        // A wiped member of the region has no input left.
        let lost = Vec::from_iter(failed.into_iter().filter(|node| region.contains(node)));
        run.suspend_nodes(if is_dead { &lost } else { &[] });
        run.assert_missing(&[run.device]);
        assert!(run.simulation.get_time_s() < end_s);
        run.simulation.run_until(end_s);
        run.assert_total(&dead, 101.0 - lost.len() as f64);
    }
}

#[test]
fn every_agent_reports_a_council_with_too_many_wiped_disks() {
    for (wiped_count, is_stalled) in [(5, false), (6, true)] {
        let mut simulation = start_settled_mesh(&create_regions());
        let council = simulation.get_mesh().get_first_configuration().council.members.clone();
        inject_fault(&mut simulation, FaultKind::WipeDisk, &council[..wiped_count], 1.0);
        simulation.run_for(1.0 + 2.0 * SETTLE_S);
        assert_eq!(simulation.get_status(council[0]).unwrap().is_log_stalled, is_stalled);
        simulation.run_until(super::PERIOD_S + super::WINDOW_S + SETTLE_S);
        for node in simulation.get_mesh().get_nodes() {
            assert_eq!(simulation.get_status(node).unwrap().is_log_stalled, is_stalled, "{node:?}");
            assert_eq!(simulation.is_settled(node), !is_stalled, "{node:?}");
        }
    }
}

/// The batches of a region without a working pair of sites keep the relays congested, so a repair cannot wait for short queues.
#[test]
fn two_dead_sites_are_replaced_during_lasting_congestion() {
    let mut simulation = start_settled_mesh(&create_regions());
    let mesh = simulation.get_mesh().clone();
    let sites = &mesh.get_first_configuration().regions[0].0[..2];
    let failed = Vec::from_iter(sites.iter().flat_map(|site| site.members.iter().copied()));
    let [device, observer] = [0, 1].map(|index| find_ordinary_device(&mesh, index));
    simulation.run_until(PERIOD_S - 1.0);
    inject_fault(&mut simulation, FaultKind::Crash, &failed, Fault::NEVER_S);
    let running = (0..96).map(NodeId).filter(|node| !failed.contains(node));
    edit_messages(&mut simulation, running, |message| {
        if let Message::Routed(envelope) = message {
            envelope.queueing_delay_s = Envelope::MAX_QUEUEING_DELAY_S;
        }
        true
    });
    simulation.run_until(PERIOD_S + 1.0);
    simulation.submit_input(device, &[5.0]).unwrap();
    assert!(simulation.wait_until(2.0 * SETTLE_S, |mesh| get_total(mesh, observer) == Some(100.0)));
}
