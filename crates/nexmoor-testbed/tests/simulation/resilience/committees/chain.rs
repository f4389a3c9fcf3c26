//! The chain of councils stays short for any number of changes, and an empty disk can verify it.

use nexmoor_core::NodeId;
use nexmoor_core::archive::{PartStatus, verify_certificates};
use nexmoor_core::wire::{Message, PartKey};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::generate::Topology;

use super::repair::{Run, generate_mesh};
use crate::schedules::{edit_messages, inject_fault};

const PERIOD_S: f64 = 60.0;

impl Run {
    fn get_max_state_bytes(&self) -> usize {
        let states =
            self.list_survivors().into_iter().filter_map(|node| self.simulation.get_stored_state(node));
        states.map(<[u8]>::len).max().unwrap()
    }

    /// Verifies the current cycle's certificates from the manifest alone, as a ledger does.
    fn verify_archived_cycle(&mut self) {
        let cycle = self.mesh.get_policy().locate_cycle(self.simulation.get_unix_time()).0;
        let key = PartKey { cycle, region: None };
        let read_part = |node| match self
            .simulation
            .update_agent(node, |agent, now| agent.poll_archive_part(now, node, key))?
        {
            PartStatus::Complete(bytes) => Some(bytes),
            _ => None,
        };
        let parts = Vec::from_iter(self.mesh.get_nodes().filter_map(read_part));
        assert!(!parts.is_empty(), "no member has archived cycle {cycle}");
        for part in parts {
            assert_eq!(verify_certificates(&self.mesh, &part).unwrap().0.binding_cycle, Some(cycle));
        }
    }

    /// Suspends two council members for one cycle, `change_count` times. No council recurs soon.
    fn change_council(&mut self, change_count: usize) {
        for index in 0..change_count {
            let council = self.get_configuration().council.clone();
            let nodes = [index % 7, 7 + index % 9].map(|position| council.members[position]);
            self.suspend_nodes(&nodes);
            self.run_cycles(1);
            assert_ne!(self.get_configuration().council, council);
            self.verify_archived_cycle();
        }
        self.simulation.run_for(1.0);
        self.suspend_nodes(&[]);
        self.simulation.run_for(PERIOD_S - 1.0);
    }

    fn find_ordinary_node(&self) -> NodeId {
        let configuration = self.get_configuration();
        self.list_survivors().into_iter().rfind(|node| !configuration.has_member(*node)).unwrap()
    }
}

/// With 8 dead, the first council has no quorum left to countersign.
#[test]
fn the_state_stays_bounded_while_planned_council_members_are_dead() {
    for dead_count in [1, 8] {
        let mut run = Run::start(&generate_mesh(Topology::Dense, 48, 1, PERIOD_S));
        for &node in &run.get_configuration().council.members[16 - dead_count..] {
            run.kill_nodes(&[node]);
            run.run_cycles(1);
        }
        let offline = run.find_ordinary_node();
        inject_fault(&mut run.simulation, FaultKind::Crash, &[offline], 48.0 * PERIOD_S);
        run.change_council(6);
        let early_bytes = run.get_max_state_bytes();
        run.change_council(40);
        let late_bytes = run.get_max_state_bytes();
        assert!(late_bytes < early_bytes + 5000, "the state grew from {early_bytes} to {late_bytes} bytes");

        let wiped = [run.find_ordinary_node(), run.get_configuration().council.members[0]];
        inject_fault(&mut run.simulation, FaultKind::WipeDisk, &wiped, 1.0);
        run.run_cycles(2);
        run.assert_binding_round();
        for node in wiped.into_iter().chain([offline]) {
            assert_eq!(run.simulation.get_status(node).unwrap().configuration, run.get_configuration());
        }
    }
}

/// The one neighbor that sends configurations answers the hello with the previous one, which displaces the flood of the latest.
#[test]
fn a_device_that_has_missed_two_configurations_of_one_council_gets_both_when_it_returns() {
    let mut run = Run::start(&generate_mesh(Topology::Robust, 96, 1, PERIOD_S));
    let (offline, council) = (run.find_ordinary_node(), run.get_configuration().council.clone());
    inject_fault(&mut run.simulation, FaultKind::Crash, &[offline], 2.5 * PERIOD_S);
    let other_neighbors = run.mesh.get_peers(offline)[1..].iter().map(|peer| peer.node);
    edit_messages(&mut run.simulation, other_neighbors, |message| {
        !matches!(message, Message::Configuration(_))
    });
    for _ in 0..2 {
        let configuration = run.get_configuration();
        let mut members = configuration.regions[0].list_members().into_iter();
        run.kill_nodes(&[members.find(|member| !council.contains(*member)).unwrap()]);
        run.run_cycles(1);
        assert_ne!(run.get_configuration(), configuration);
        assert_eq!(run.get_configuration().council, council);
    }
    let expected = run.get_configuration();
    run.simulation.run_for(0.5 * PERIOD_S + 1.0);
    let configuration = run.simulation.get_status(offline).unwrap().configuration;
    assert!(configuration == expected, "the device lacks the latest configuration");
}
