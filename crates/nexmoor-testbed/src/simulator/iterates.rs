//! The trace of the iterations' updates, which shows how fast they converge and which unit is the last.

use nexmoor_core::NodeId;

use super::Simulation;
use crate::monitor::IterateSample;

/// One update of an iteration, with its time and host.
#[derive(Clone, Debug, PartialEq)]
pub struct TracedIterate {
    /// When the update ended.
    pub time_s: f64,
    /// The device that hosts the unit.
    pub node: NodeId,
    /// The update.
    pub sample: IterateSample,
}

impl Simulation {
    /// Removes and returns the updates so far, by time and device. There are none without
    /// [`SimulationOptions::traces_iterations`](super::SimulationOptions::traces_iterations).
    pub fn take_iterates(&mut self) -> Vec<TracedIterate> {
        let mut iterates = std::mem::take(&mut self.scheduler.output.iterates);
        iterates.sort_by(|first, second| {
            first.time_s.total_cmp(&second.time_s).then(first.node.cmp(&second.node))
        });
        iterates
    }
}
