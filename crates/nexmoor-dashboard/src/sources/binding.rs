//! What a history shows of one binding round: when each device had its result, and its water.

use nexmoor_core::{NodeId, Reason, Round};

use crate::observation::{CycleResult, Failure, Membership, StageAnswer};
use crate::water::{DeviceWater, Release};

/// What every answer of one decided round states.
#[derive(Clone)]
pub(super) struct RoundSummary {
    /// When the first device reported it.
    pub time_s: f64,
    pub is_binding: bool,
    pub membership: Membership,
    pub parameters: Vec<Option<f64>>,
}

#[derive(Clone, Copy, Default)]
struct DeviceProgress {
    /// When the device had every stage, and the failure of one of them.
    end: Option<(f64, Option<Reason>)>,
    /// Its first settled allocation, or else the one that it ended with.
    allocation: Option<(f64, StageAnswer)>,
}

pub(super) struct BindingRound {
    pub round: Round,
    pub summary: RoundSummary,
    devices: Vec<DeviceProgress>,
}

impl BindingRound {
    pub fn new(round: Round, summary: RoundSummary, device_count: usize) -> Self {
        Self { round, summary, devices: vec![DeviceProgress::default(); device_count] }
    }

    pub fn add_allocation(&mut self, node: NodeId, time_s: f64, answer: StageAnswer) {
        let allocation = &mut self.devices[node.to_index()].allocation;
        if allocation.is_none_or(|(_, first)| first.reason.is_some() && answer.reason.is_none()) {
            *allocation = Some((time_s, answer));
        }
    }

    pub fn add_end(&mut self, node: NodeId, time_s: f64, failure: Option<Reason>) {
        self.devices[node.to_index()].end.get_or_insert((time_s, failure));
    }

    /// Returns the result and each device's water at `time_s`. The cycle waits neither for the devices that the round
    /// left out nor for the `faulty` ones. Its input window ended at `window_end_s`.
    pub fn observe_round(
        &self,
        (time_s, window_end_s): (f64, f64),
        faulty: impl Iterator<Item = NodeId>,
    ) -> (CycleResult, Vec<DeviceWater>) {
        let (membership, mut is_awaited) = (&self.summary.membership, vec![true; self.devices.len()]);
        membership.list_nodes().for_each(|node| is_awaited[node.to_index()] = false);
        let is_timed = is_awaited.clone();
        faulty.for_each(|node| is_awaited[node.to_index()] = false);
        let (mut result, mut water) = (CycleResult::default(), Vec::new());
        for ((device, is_awaited), is_timed) in self.devices.iter().zip(is_awaited).zip(is_timed) {
            let end = device.end.filter(|(end_s, _)| *end_s <= time_s);
            if let Some((end_s, failure)) = end.filter(|_| is_timed) {
                result.duration_s = Some(result.duration_s.unwrap_or(0.0).max(end_s - window_end_s));
                result.failure = result.failure.or(failure.map(Failure::new));
            }
            let is_pending = is_awaited && end.is_none();
            result.pending_count += usize::from(is_pending);
            let release = if is_pending { Release::Pending } else { Release::Unknown };
            let allocation = device.allocation.filter(|(answer_s, _)| *answer_s <= time_s);
            water.push(allocation.map_or(DeviceWater { amount: None, release }, |(_, answer)| {
                DeviceWater::from_answer(answer)
            }));
        }
        for node in membership.excluded.iter().chain(&membership.suspended) {
            let water = &mut water[node.to_index()];
            if water.release == Release::Unknown {
                water.release = Release::Withheld;
            }
        }
        result.duration_s = result.duration_s.filter(|_| result.pending_count == 0);
        (result, water)
    }
}
