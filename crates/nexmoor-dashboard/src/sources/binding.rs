//! What a history shows of one binding round: when each device had its result, and its water.

use std::ops::RangeInclusive;

use nexmoor_core::{NodeId, Reason, Round};

use crate::allotments::Balances;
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
    pub balances: Balances,
}

#[derive(Clone, Copy, Default)]
struct DeviceProgress {
    /// When the device had every stage, and the failure of one of them.
    end: Option<(f64, Option<Reason>)>,
    /// Its first settled allocation, or else the one that it ended with.
    allocation: Option<(f64, StageAnswer)>,
    /// When it was stopped before it had every stage. From then on the cycle does not wait for it.
    outage_s: Option<f64>,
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

    /// Notes that `node` did not run during `interval_s`.
    pub fn add_outage(&mut self, node: NodeId, interval_s: &RangeInclusive<f64>) {
        let (device, start_s) = (&mut self.devices[node.to_index()], *interval_s.start());
        if self.summary.time_s <= *interval_s.end() && device.end.is_none_or(|(end_s, _)| start_s < end_s) {
            device.outage_s = Some(device.outage_s.map_or(start_s, |earlier_s| earlier_s.min(start_s)));
        }
    }

    /// Returns the result and each device's water at `time_s`. The cycle waits neither for the devices that the round
    /// left out nor for the `faulty` ones. Its input window ended at `window_end_s`, and no agent offers its water from
    /// `cycle_end_s` on.
    pub fn observe_round(
        &self,
        (time_s, window_end_s, cycle_end_s): (f64, f64, f64),
        faulty: impl Iterator<Item = NodeId>,
    ) -> (CycleResult, Vec<DeviceWater>) {
        let (membership, mut is_awaited) = (&self.summary.membership, vec![true; self.devices.len()]);
        membership.list_nodes().for_each(|node| is_awaited[node.to_index()] = false);
        for (device, is_awaited) in self.devices.iter().zip(&mut is_awaited) {
            *is_awaited &= device.outage_s.is_none_or(|outage_s| time_s < outage_s);
        }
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
            water.push(allocation.map_or(
                DeviceWater { amount: None, release, volumes: None },
                |(answer_s, answer)| {
                    let water = DeviceWater::from_answer(answer);
                    if answer_s < cycle_end_s {
                        water
                    } else {
                        DeviceWater { release: Release::Withheld, ..water }
                    }
                },
            ));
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
