//! The list of the cycles in an interval, with one farm's water or the district's, and its total.

use std::ops::Range;

use nexmoor_core::NodeId;
use nexmoor_ledger::UnlistedDevice;
use nexmoor_plan::build_group_key;
use serde::Serialize;
use serde_json::{Value, json};

use crate::DashboardError;
use crate::layout::Layout;
use crate::observation::{CycleResult, Outcome};
use crate::water::{Delivery, Release, WaterSum};

const MAX_CYCLE_COUNT: u64 = 10_000;

pub(crate) struct ReportRequest {
    /// The times at which the listed cycles began.
    pub interval_s: Range<f64>,
    pub farm: Option<String>,
}

/// One cycle, or consecutive ones without a result.
#[derive(Serialize)]
struct Line {
    start_s: f64,
    cycle_count: u64,
    /// Otherwise `water` has only what the valves have reported.
    has_round: bool,
    outcome: Outcome,
    duration_s: Option<f64>,
    water: Option<WaterSum>,
}

pub(crate) struct Report {
    farm_key: Option<String>,
    lines: Vec<Line>,
}

impl Report {
    /// Starts a report that has to read `cycle_count` cycles.
    pub fn new(request: &ReportRequest, cycle_count: u64) -> Result<Self, DashboardError> {
        if cycle_count > MAX_CYCLE_COUNT {
            return Err(DashboardError::InvalidRequest(format!(
                "The interval has {cycle_count} cycles, and the limit is {MAX_CYCLE_COUNT}. Choose a shorter one, or use `nexmoor export`."
            )));
        }
        Ok(Self { farm_key: request.farm.as_deref().map(build_group_key), lines: Vec::new() })
    }

    fn is_selected(&self, farm: &str) -> bool {
        self.farm_key.as_ref().is_none_or(|key| *key == build_group_key(farm))
    }

    pub fn add_cycle(
        &mut self,
        layout: &Layout,
        (cycle, is_current): (u64, bool),
        result: &CycleResult,
        delivery: Option<&Delivery>,
    ) {
        let farms = layout.farms.iter();
        let nodes: Vec<&NodeId> =
            farms.filter(|(name, _)| self.is_selected(name)).flat_map(|(_, nodes)| nodes).collect();
        let policy = layout.mesh.get_policy();
        let is_partial_sum = |delivery: &&Delivery| {
            is_current && delivery.devices.iter().any(|water| water.release == Release::Pending)
        };
        self.lines.push(Line {
            start_s: policy.get_cycle_start(cycle).as_secs_f64(),
            cycle_count: 1,
            has_round: true,
            outcome: result.get_outcome(policy, is_current),
            duration_s: result.duration_s,
            water: delivery
                .filter(|delivery| !is_partial_sum(delivery))
                .map(|delivery| delivery.sum_water(nodes)),
        });
    }

    /// Adds cycles without a result. They join the line that was added last if that has the same outcome.
    pub fn add_gap(&mut self, start_s: f64, cycle_count: u64, outcome: Outcome) {
        match self.lines.last_mut().filter(|line| line.outcome == outcome && line.water.is_none()) {
            Some(line) => line.cycle_count += cycle_count,
            None => self.lines.push(Line {
                start_s,
                cycle_count,
                has_round: false,
                outcome,
                duration_s: None,
                water: None,
            }),
        }
    }

    /// Adds water that no round lists, such as that of an outage, to the line of the cycle that began at `start_s`.
    pub fn add_unlisted_devices(&mut self, start_s: f64, devices: &[UnlistedDevice]) {
        let index = self.lines.partition_point(|line| line.start_s <= start_s).saturating_sub(1);
        for device in devices {
            if self.is_selected(&device.farm)
                && let Some(line) = self.lines.get_mut(index)
            {
                line.water.get_or_insert_default().add_volumes(device.volumes);
            }
        }
    }

    pub fn build_document(&self) -> Value {
        json!({ "cycles": self.lines })
    }
}
