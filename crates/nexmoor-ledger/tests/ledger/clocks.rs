//! The recorder and the proofs of gaps while clocks are wrong.

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::NodeId;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::PartKey;
use nexmoor_ledger::{ArchiveSource, LedgerError, RecorderEvent};
use nexmoor_processors::build_registry;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::simulator::Simulation;

use crate::simulated_agent::SimulatedAgent;
use crate::{TemporaryLedger, build_short_scenario};

/// Returns the recorded cycles, as offsets from the run's first.
fn list_cycle_offsets(file: &TemporaryLedger, simulation: &Simulation) -> Vec<u64> {
    let rows = file.open_ledger().list_cycles(0.0..f64::MAX).unwrap();
    rows.iter().map(|row| row.cycle - simulation.get_first_cycle()).collect()
}

/// All clocks are 10 cycles ahead during the run's cycle 2, whose round therefore binds cycle 12.
fn create_jumping_mesh() -> Simulation {
    let jump = FaultKind::ClockJump { offset_s: 600.0 };
    Simulation::new(&build_short_scenario(4, 1, 60.0).add_fault(jump, 0..4, 120.5, 180.5), 1).unwrap()
}

#[test]
fn records_the_cycles_between_a_jump_ahead_and_its_target() {
    let (mut simulation, file) = (create_jumping_mesh(), TemporaryLedger::new());
    let mut recorder = file.create_recorder();
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 181.0);
    let events = SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut recorder, 350.0);
    assert_eq!(list_cycle_offsets(&file, &simulation)[..5], [0, 1, 3, 4, 5], "{events:?}");
    let skipped_cycle = simulation.get_first_cycle() + 2;
    let mut roundless = events.iter().filter_map(|(_, event)| match event {
        RecorderEvent::NoRound { last_cycle, .. } => Some(*last_cycle),
        _ => None,
    });
    assert!(roundless.all(|cycle| cycle == skipped_cycle), "{events:?}");
    // The cycles that have yet to begin are no gap.
    let verification = file.verify_against(&simulation).unwrap();
    assert_eq!((verification.gaps_without_round, verification.gaps), (vec![[skipped_cycle; 2]], vec![]));
}

#[test]
fn cycles_that_were_bound_after_a_jump_back_are_not_proven_roundless() {
    let (mut simulation, file) = (create_jumping_mesh(), TemporaryLedger::new());
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 178.0);
    simulation.run_until(900.0);
    SimulatedAgent::new(&mut simulation, NodeId(0)).record_until(&mut file.create_recorder(), 958.0);
    let first_cycle = simulation.get_first_cycle();
    let shortened = file.copy_without_cycles(&format!("cycle - {first_cycle} BETWEEN 3 AND 11"));
    let verification = shortened.verify_against(&simulation).unwrap();
    assert_eq!(verification.gaps, [[first_cycle + 3, first_cycle + 11]], "{verification:?}");
    assert_eq!(list_cycle_offsets(&file, &simulation), Vec::from_iter((0..16).filter(|offset| *offset != 2)));
}

#[test]
fn records_through_a_leaf_whose_clock_is_hours_off() {
    for offset_s in [7200.0, -7200.0] {
        let mut scenario = build_short_scenario(9, 1, 60.0);
        let (leaf, links) = (NodeId(8), &mut scenario.deployment.links);
        let kept = links.iter().find(|link| link.nodes.contains(&leaf)).unwrap().nodes;
        links.retain(|link| link.nodes == kept || !link.nodes.contains(&leaf));
        let scenario = scenario.add_fault(FaultKind::ClockJump { offset_s }, [leaf.0], 30.0, Fault::NEVER_S);
        let (mut simulation, file) = (Simulation::new(&scenario, 1).unwrap(), TemporaryLedger::new());
        simulation.run_until(100.0);
        let mut agent = SimulatedAgent::new(&mut simulation, leaf);
        let (mut recorder, registry) = (file.create_recorder(), build_registry());
        while agent.simulation.get_time_s() < 298.0 {
            recorder.advance_recording(&mut ShiftedAgent(&mut agent, offset_s), &registry).unwrap();
            agent.simulation.run_for(0.2);
        }
        assert_eq!(list_cycle_offsets(&file, &simulation), [0, 1, 2, 3, 4], "offset {offset_s} s");
    }
}

/// An agent whose reports show the true time plus an offset in seconds, even if the council could correct it.
struct ShiftedAgent<'a, 'b>(&'a mut SimulatedAgent<'b>, f64);

impl ArchiveSource for ShiftedAgent<'_, '_> {
    fn read_archive(&mut self) -> Result<ArchiveReport, LedgerError> {
        let mut report = self.0.read_archive()?;
        report.mesh_unix_s = self.0.simulation.get_unix_time().as_secs_f64() + self.1;
        report.finished_cycle = (report.mesh_unix_s / 60.0) as u64 - 1;
        Ok(report)
    }

    fn read_manifest(&mut self) -> Result<Vec<u8>, LedgerError> {
        self.0.read_manifest()
    }

    fn poll_part(&mut self, holder: &str, key: PartKey) -> Result<PartStatus, LedgerError> {
        self.0.poll_part(holder, key)
    }
}
