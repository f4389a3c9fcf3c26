//! Measures, in the simulator, when the deliveries of a valve at every device are in the ledger, and what they cost.
//!
//! Usage: `measure_billing SCENARIO none|metered|exact [stop|cut FIRST_CYCLE END_CYCLE]`
//!
//! A `metered` valve reports liters, and an `exact` one its grant with all 53 bits. Each reports at a random time up to the
//! end of its cycle. With `none`, there is only the recorder. `stop` stops the recorder during the given cycles, and `cut`
//! cuts off the farm that is farthest from it, whose valves then report outage water.

#[allow(dead_code)]
#[path = "../tests/ledger/simulated_agent.rs"]
mod simulated_agent;

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::Path;
use std::task::Poll;
use std::time::Duration;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::NodeId;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::crypto::Digest;
use nexmoor_core::delivery::DeliveryTime;
use nexmoor_core::manifest::PathSearch;
use nexmoor_core::wire::PartKey;
use nexmoor_ledger::{ArchiveSource, Ledger, LedgerError, POLL_INTERVAL, Recorder, verify_ledger};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};
use simulated_agent::SimulatedAgent;

const STEPS_PER_CYCLE: usize = 30;
/// The ledger is read this often in a cycle.
const CHECKS_PER_CYCLE: usize = 3;

/// By cycle and device.
type Deliveries = BTreeMap<u64, BTreeMap<NodeId, f64>>;

/// By the kind of part: how many have failed, how many have arrived, and their bytes.
type PartCounts = BTreeMap<&'static str, [usize; 3]>;

struct CountingSource<'a> {
    agent: SimulatedAgent<'a>,
    counts: &'a mut PartCounts,
}

impl ArchiveSource for CountingSource<'_> {
    fn read_archive(&mut self) -> Result<ArchiveReport, LedgerError> {
        self.agent.read_archive()
    }

    fn read_manifest(&mut self) -> Result<Vec<u8>, LedgerError> {
        self.agent.read_manifest()
    }

    fn poll_part(&mut self, holder: &str, key: PartKey) -> Result<PartStatus, LedgerError> {
        let kind = match key.region {
            None => "certificates",
            Some(region) if self.agent.simulation.get_mesh().has_zone(region) => "tables",
            Some(PartKey::REPORT_INDEX_REGION) => "indexes",
            Some(PartKey::HISTORY_REGION) => "histories",
            Some(PartKey::HEALTH_REGION | PartKey::HEALTH_PAGE_REGION | PartKey::STEP_REGION) => "health",
            Some(_) => "reports",
        };
        let (status, [failure_count, part_count, byte_count]) =
            (self.agent.poll_part(holder, key)?, self.counts.entry(kind).or_default());
        match &status {
            PartStatus::Pending => {}
            PartStatus::Unavailable => *failure_count += usize::from(holder != self.agent.node.0.to_string()),
            PartStatus::Complete(bytes) => {
                (*part_count, *byte_count) = (*part_count + 1, *byte_count + bytes.len())
            }
        }
        Ok(status)
    }
}

impl CountingSource<'_> {
    fn record_until(&mut self, recorder: &mut Recorder, end_s: f64) -> Result<(), LedgerError> {
        let registry = nexmoor_processors::build_registry();
        while self.agent.simulation.get_time_s() < end_s {
            recorder.advance_recording(self, &registry)?;
            self.agent.simulation.run_for(POLL_INTERVAL.as_secs_f64());
        }
        Ok(())
    }
}

/// Returns a number from 0 to 1.
fn draw_fraction(purpose: &str, node: NodeId, cycle: u64) -> f64 {
    Digest::compute(purpose, &(node, cycle)).to_short() as f64 / u64::MAX as f64
}

/// Claims `cycle` at `node` or reports at `step`, and returns the volume once the valve has reported it.
fn run_valve(
    simulation: &mut Simulation,
    (node, cycle, step): (NodeId, u64, usize),
    is_exact: bool,
) -> Option<f64> {
    let (claim_id, is_last) = (cycle.to_string(), step + 1 == STEPS_PER_CYCLE);
    simulation.update_agent(node, |agent, now| {
        let (volume, time) = match agent.claim_cycle(now, &claim_id, Some(cycle)) {
            Ok(Poll::Ready(grant)) if is_exact => (grant.granted, DeliveryTime::Claim),
            Ok(Poll::Ready(grant)) => {
                let volume = grant.granted * (0.9 + 0.1 * draw_fraction("meter", node, cycle));
                ((volume * 1e3).round() / 1e3, DeliveryTime::Claim)
            }
            Err(_) if is_last => (0.5, DeliveryTime::Age(Duration::ZERO)),
            _ => return None,
        };
        let is_due = step as f64 >= (draw_fraction("time", node, cycle) * STEPS_PER_CYCLE as f64).floor();
        (is_due && agent.report_delivery(now, &claim_id, volume, time).is_ok()).then_some(volume)
    })?
}

/// Removes the deliveries that the ledger bills in their own cycle and farm, and returns the cycle of each.
fn remove_billed(
    simulation: &Simulation,
    path: &Path,
    unbilled: &mut Deliveries,
) -> Result<Vec<u64>, Box<dyn Error>> {
    let (mut ledger, manifest, mut cycles) =
        (Ledger::open_for_reading(path)?, simulation.get_mesh().get_manifest(), Vec::new());
    for (cycle, volumes) in unbilled.iter_mut() {
        let billed: BTreeMap<_, _> = if ledger.find_numbered_cycle(*cycle)?.is_some() {
            let rows = ledger.read_cycle(&manifest.workflow, *cycle)?.1.into_iter();
            rows.filter(|row| row.volumes.unconfirmed == 0.0)
                .map(|row| ((row.device, row.farm), row.volumes.delivered))
                .collect()
        } else {
            let rows = ledger.read_unrecorded_cycle(*cycle)?.into_iter();
            rows.map(|row| ((row.device, row.farm), row.volumes.delivered)).collect()
        };
        let is_billed = |node: &NodeId, volume: &mut f64| {
            let device = &manifest.devices[node.to_index()];
            !billed.is_empty()
                && billed.get(&(device.name.to_string(), device.group.to_string())).unwrap_or(&0.0) == volume
        };
        cycles.extend(volumes.extract_if(.., is_billed).map(|_| *cycle));
    }
    unbilled.retain(|_, volumes| !volumes.is_empty());
    Ok(cycles)
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (directory, mode, fault, fault_cycles) = match &arguments[..] {
        [directory, mode] => (directory, mode.as_str(), "", 0..0),
        [directory, mode, fault, first, end] => {
            (directory, mode.as_str(), fault.as_str(), first.parse()?..end.parse()?)
        }
        _ => return Err("expected SCENARIO none|metered|exact [stop|cut FIRST_CYCLE END_CYCLE]".into()),
    };
    let scenario = Scenario::read_directory(Path::new(directory), &[])?;
    let options =
        SimulationOptions { panics_on_violation: false, thread_count: 3, ..SimulationOptions::new(1) };
    let (mut simulation, period_s) =
        (Simulation::with_options(&scenario, options)?, scenario.get_cycle_duration_s());
    let (mesh, directory) = (simulation.get_mesh().clone(), tempfile::tempdir()?);
    let find_farthest =
        |source| PathSearch::from_source(&mesh, source).last().map_or(source, |(node, _)| node);
    let office = find_farthest(mesh.get_first_configuration().roots[0].members[0]);
    if fault == "cut" {
        let get_farm = |node: NodeId| &mesh.get_manifest().devices[node.to_index()].group;
        let farm = get_farm(find_farthest(office));
        let (inside, outside): (Vec<_>, _) = mesh.get_nodes().partition(|node| get_farm(*node) == farm);
        println!("{} devices are cut off", inside.len());
        let [start_s, end_s] = [fault_cycles.start, fault_cycles.end].map(|index| index as f64 * period_s);
        let partition = FaultKind::Partition { sides: vec![inside, outside], one_way: false };
        simulation.inject_fault(&Fault::new(partition, [], start_s, end_s))?;
    }
    let (path, mut recorder) = (directory.path().join("ledger.sqlite"), None);
    let (mut unbilled, mut lag_counts, first_cycle) =
        (Deliveries::new(), BTreeMap::new(), simulation.get_first_cycle());
    for index in 0..scenario.cycle_count {
        let (cycle, mut valves) =
            (first_cycle + index as u64, BTreeSet::from_iter(mesh.get_nodes().filter(|_| mode != "none")));
        recorder = match fault == "stop" && fault_cycles.contains(&index) {
            true => None,
            false => Some(recorder.map_or_else(|| Recorder::open(&path), Ok)?),
        };
        let mut part_counts = PartCounts::new();
        for step in 0..STEPS_PER_CYCLE {
            let end_s = (index as f64 + (step + 1) as f64 / STEPS_PER_CYCLE as f64) * period_s - 1.0;
            match &mut recorder {
                Some(recorder) => {
                    let agent = SimulatedAgent::new(&mut simulation, office);
                    CountingSource { agent, counts: &mut part_counts }.record_until(recorder, end_s)?
                }
                None => simulation.run_until(end_s),
            }
            valves.retain(|node| {
                let volume = run_valve(&mut simulation, (*node, cycle, step), mode == "exact");
                volume.map(|volume| unbilled.entry(cycle).or_default().insert(*node, volume)).is_none()
            });
            if recorder.is_some() && (step + 1) % (STEPS_PER_CYCLE / CHECKS_PER_CYCLE) == 0 {
                for billed_cycle in remove_billed(&simulation, &path, &mut unbilled)? {
                    let lag = (end_s + 1.0) / period_s - (billed_cycle - first_cycle + 1) as f64;
                    *lag_counts.entry((lag * 100.0).round() as i64).or_insert(0) += 1;
                }
            }
        }
        let sent_bytes = Vec::from_iter(mesh.get_nodes().map(|node| simulation.get_sent_bytes(node, index)));
        println!(
            "cycle {index}: {} unbilled, from cycle {:?} on; a device sends {} bytes, at most {}; the fullest replica has {}",
            unbilled.values().map(BTreeMap::len).sum::<usize>(),
            unbilled.keys().next().map(|cycle| cycle - first_cycle),
            sent_bytes.iter().sum::<u64>() / sent_bytes.len() as u64,
            sent_bytes.iter().max().unwrap_or(&0),
            mesh.get_nodes()
                .filter_map(|node| Some(simulation.get_agent(node)?.count_replica_bytes()))
                .max()
                .unwrap_or(0),
        );
        let archive_bytes =
            mesh.get_nodes().filter_map(|node| Some(simulation.get_agent(node)?.count_archive_bytes()));
        println!(
            "  {} rounds recorded; the fullest archive has {}; failed parts, parts and bytes: {part_counts:?}",
            Ledger::open_for_reading(&path)?.list_cycles(0.0..f64::MAX)?.len(),
            archive_bytes.max().unwrap_or(0),
        );
    }
    println!(
        "deliveries by the percentage of a cycle from the end of their own until they were billed: {lag_counts:?}"
    );
    simulation.abandon_submissions();
    let report = check_history(&scenario, simulation.get_history(), &CheckOptions::for_safety_only())?;
    let times_s = Vec::from_iter(report.cycles.iter().map(|cycle| cycle.settle_max_s.unwrap_or(f64::NAN)));
    println!("{} violations; settled after {times_s:.1?} s", report.violations.len());
    let query = "SELECT count(*), coalesce(sum(length(content)), 0) FROM delivery_signatures";
    let (count, byte_count): (u64, u64) =
        rusqlite::Connection::open(&path)?.query_row(query, [], |row| row.try_into())?;
    println!(
        "{count} signed reports and batches of {byte_count} bytes; the ledger has {} bytes",
        path.metadata()?.len()
    );
    let (manifest, registry) =
        (simulation.get_plan().signed_manifest.get_bytes().to_vec(), nexmoor_processors::build_registry());
    let start = std::time::Instant::now();
    let mut verification =
        verify_ledger(&mut Ledger::open_for_reading(&path)?, manifest, &registry, &(0.0..f64::MAX))?;
    let device_count = std::mem::take(&mut verification.missing_reports.devices).len();
    println!("{verification:?} and {device_count} devices with missing reports, in {:.2?}", start.elapsed());
    Ok(())
}
