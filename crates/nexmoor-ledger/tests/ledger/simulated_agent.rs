//! Attaches a recorder to an agent in the simulator.

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::NodeId;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::PartKey;
use nexmoor_ledger::{ArchiveSource, LedgerError, POLL_INTERVAL, Recorder, RecorderEvent};
use nexmoor_processors::build_registry;
use nexmoor_testbed::simulator::Simulation;

pub struct SimulatedAgent<'a> {
    pub simulation: &'a mut Simulation,
    pub node: NodeId,
    /// The devices whose parts pass through `alter_part`.
    pub corrupt_holders: Vec<NodeId>,
    pub alter_part: fn(PartKey, &mut Vec<u8>),
}

#[allow(clippy::ptr_arg)]
pub fn invert_bit(_key: PartKey, bytes: &mut Vec<u8>) {
    let index = bytes.len() / 2;
    bytes[index] ^= 1;
}

impl ArchiveSource for SimulatedAgent<'_> {
    fn read_archive(&mut self) -> Result<ArchiveReport, LedgerError> {
        Ok(self
            .simulation
            .update_agent(self.node, |agent, now| ArchiveReport::from_agent(agent, now))
            .unwrap())
    }

    fn read_manifest(&mut self) -> Result<Vec<u8>, LedgerError> {
        Ok(self.simulation.get_agent(self.node).unwrap().get_signed_manifest().get_bytes().to_vec())
    }

    fn poll_part(&mut self, name: &str, key: PartKey) -> Result<PartStatus, LedgerError> {
        let mesh = self.simulation.get_agent(self.node).unwrap().get_mesh();
        let holder = mesh.get_nodes().find(|node| mesh.get_manifest().devices[node.to_index()].name == name);
        let Some(holder) = holder else { return Ok(PartStatus::Unavailable) };
        let mut status = self
            .simulation
            .update_agent(self.node, |agent, now| agent.poll_archive_part(now, holder, key))
            .unwrap();
        if let PartStatus::Complete(bytes) = &mut status
            && self.corrupt_holders.contains(&holder)
        {
            (self.alter_part)(key, bytes);
        }
        Ok(status)
    }
}

impl<'a> SimulatedAgent<'a> {
    pub fn new(simulation: &'a mut Simulation, node: NodeId) -> Self {
        Self { simulation, node, corrupt_holders: Vec::new(), alter_part: invert_bit }
    }

    /// Runs the simulation and `recorder` until `end_s`, and returns each event with its time.
    pub fn record_until(&mut self, recorder: &mut Recorder, end_s: f64) -> Vec<(f64, RecorderEvent)> {
        let (registry, mut events) = (build_registry(), Vec::new());
        while self.simulation.get_time_s() < end_s {
            let event = recorder.advance_recording(self, &registry).unwrap();
            events.extend(event.map(|event| (self.simulation.get_time_s(), event)));
            self.simulation.run_for(POLL_INTERVAL.as_secs_f64());
        }
        events
    }
}
