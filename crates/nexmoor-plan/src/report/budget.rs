//! A model of an agent's memory, CPU time and disk writes, for an ordinary device and for the busiest committee member.
//!
//! It assumes a new input at every device and a new parameter in each cycle, no iteration and no failure. The constants
//! are fitted to `benchmarks/device_budget.py`; see `journal/decisions/device-budget.md`.

use std::fmt::{self, Display, Formatter};

use serde::Serialize;

use crate::Plan;

const SECONDS_PER_YEAR: f64 = 365.25 * 86_400.0;
const PAGE_BYTES: f64 = 4096.0;
/// The resident memory of `nexmoor-device` without a manifest, and the memory for each byte of the signed manifest.
const BASE_MEMORY_BYTES: f64 = 10.6e6;
const MEMORY_PER_MANIFEST_BYTE: f64 = 2.15;
/// What a member holds for each device of its region, with a full archive.
const MEMORY_PER_RECORD_BYTES: f64 = 3000.0;
/// The CPU time of a cycle at an ordinary device, and what a member adds: in any mesh, and for each device of its region.
const CPU_MS: [f64; 3] = [16.0, 150.0, 0.07];
/// The pages that an ordinary device writes in a cycle, and those that a member adds apart from tables.
const PAGE_COUNTS: [f64; 2] = [13.5, 15.5];
/// The pages that a claim and its report add at their device, with one for a neighbor's standby copy, and that the reports
/// add at a replica.
const VALVE_PAGE_COUNTS: [f64; 2] = [13.5, 17.0];
/// A table's bytes for each device, and for each of its input fields.
const RECORD_BYTES: [f64; 2] = [8.0, 2.0];
/// A member writes a table twice to each slot, and once to its archive.
const TABLE_COPY_COUNT: f64 = 5.0;

/// What one agent needs.
#[derive(Clone, Debug, Serialize)]
pub struct ResourceUse {
    /// The resident memory of `nexmoor-device` on x86-64.
    pub memory_bytes: u64,
    /// The CPU time of one cycle, on a core of an AMD EPYC.
    pub cpu_ms: f64,
    /// The bytes that it writes in a year, without the file system's journal.
    pub yearly_write_bytes: u64,
    /// The same if every valve claims and reports its water in each cycle.
    pub yearly_write_bytes_with_valves: u64,
}

/// The predicted needs of the devices. Committees move, so each device needs the hardware of the busiest.
#[derive(Clone, Debug, Serialize)]
pub struct DeviceBudget {
    /// A device that is in no committee.
    pub ordinary: ResourceUse,
    /// A member of the council and of a storing site of the largest region.
    pub busiest: ResourceUse,
}

impl DeviceBudget {
    pub(super) fn from_plan(plan: &Plan) -> Self {
        let mesh = &plan.mesh;
        let record_count =
            mesh.get_regions().iter().map(|region| mesh.get_zone_nodes(*region).len()).max().unwrap_or(0)
                as f64;
        let table_bytes = record_count
            * (RECORD_BYTES[0] + RECORD_BYTES[1] * mesh.get_manifest().workflow.inputs.len() as f64);
        let memory_bytes =
            BASE_MEMORY_BYTES + MEMORY_PER_MANIFEST_BYTE * plan.signed_manifest.get_bytes().len() as f64;
        let count_yearly_bytes = |page_count: f64| {
            (page_count * PAGE_BYTES * SECONDS_PER_YEAR / mesh.get_policy().period.as_secs_f64()) as u64
        };
        let build_use = |member_count: f64| {
            let page_count = PAGE_COUNTS[0]
                + member_count * (PAGE_COUNTS[1] + TABLE_COPY_COUNT * table_bytes / PAGE_BYTES);
            ResourceUse {
                memory_bytes: (memory_bytes + member_count * MEMORY_PER_RECORD_BYTES * record_count) as u64,
                cpu_ms: (CPU_MS[0] + member_count * (CPU_MS[1] + CPU_MS[2] * record_count)).round(),
                yearly_write_bytes: count_yearly_bytes(page_count),
                yearly_write_bytes_with_valves: count_yearly_bytes(
                    page_count + VALVE_PAGE_COUNTS[0] + member_count * VALVE_PAGE_COUNTS[1],
                ),
            }
        };
        Self { ordinary: build_use(0.0), busiest: build_use(1.0) }
    }
}

impl Display for DeviceBudget {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "Each agent's needs, on a server's core and without iterations:")?;
        [("ordinary device", &self.ordinary), ("busiest member", &self.busiest)].into_iter().try_for_each(|(name, needs)| {
            let [memory_mb, written_gb, valve_gb] = [needs.memory_bytes as f64 / 1e6, needs.yearly_write_bytes as f64 / 1e9, needs.yearly_write_bytes_with_valves as f64 / 1e9];
            writeln!(
                formatter,
                "  {name}: {memory_mb:.1} MB of memory, {} ms of CPU per cycle, {written_gb:.1} GB written per year ({valve_gb:.1} GB with valves)",
                needs.cpu_ms
            )
        })
    }
}
