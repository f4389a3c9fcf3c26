//! Measures one fleet change on a simulated `calm` mesh: `fleet_change DEVICE_COUNT CHANGE [--sizes]`.
//!
//! CHANGE is `replace`, `retire` (the device in the middle of nodes.csv), `link`, `aquifer` (every entry) or `epoch`
//! (after every disk of the council is wiped).

use std::error::Error;
use std::sync::Arc;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Setting, SparseMatrix};
use nexmoor_plan::{Deployment, KeySource, NewEpoch, build_plan};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

/// The update is submitted after the first round has settled.
const SUBMIT_S: f64 = 60.0;

/// Retires a device as `nexmoor plan` does: the others get wells at their rows, and a coupled one holds its row.
fn remove_device(deployment: &mut Deployment, index: u32) {
    deployment.devices.remove(index as usize);
    deployment.links.retain(|link| !link.nodes.contains(&NodeId(index)));
    for node in deployment.links.iter_mut().flat_map(|link| &mut link.nodes) {
        node.0 -= u32::from(node.0 > index);
    }
    let (device_count, settings) =
        (deployment.devices.len() as u32, &mut deployment.workflow.stages[2].settings);
    let Some(Setting::Matrix(matrix)) = settings.get("matrix") else { return };
    let coupled_row =
        matrix.get_row_entries(index).map(|entry| entry.0).find(|row| *row != index).unwrap_or(0);
    let rows = (0..=device_count).map(|row| if row == index { coupled_row } else { row });
    let row_devices = rows.map(|row| f64::from(row - u32::from(row > index))).collect();
    let wells = (0..device_count).map(|device| (device, device + u32::from(device >= index), 1.0)).collect();
    settings.insert("row_devices".into(), Setting::Vector(row_devices));
    settings.insert(
        "wells".into(),
        Setting::Matrix(Arc::new(SparseMatrix::from_entries(device_count as usize, wells))),
    );
}

/// Applies `change`, and returns the names of the replaced devices.
fn apply_change(deployment: &mut Deployment, change: &str) -> Result<Vec<String>, Box<dyn Error>> {
    let middle = deployment.devices.len() / 2;
    match (change, deployment.workflow.stages[2].settings.get_mut("matrix")) {
        ("replace", _) => return Ok(vec![deployment.devices[middle].name.clone()]),
        ("epoch", _) => {
            let unix_time = SimulationOptions::new(1).earliest_epoch;
            deployment.new_epoch = Some(NewEpoch { unix_time, lost: Vec::new() })
        }
        ("retire", _) => remove_device(deployment, middle as u32),
        ("link", _) => {
            let links = &deployment.links;
            let count_links = |node| links.iter().filter(|link| link.nodes.contains(&node)).count();
            let index = links.iter().position(|link| link.nodes.map(count_links) == [4, 4]);
            deployment.links.remove(index.ok_or("no link joins two devices with 4 neighbors")?);
        }
        ("aquifer", Some(Setting::Matrix(matrix))) => {
            Arc::make_mut(matrix).values.iter_mut().for_each(|value| *value *= 1.01);
        }
        _ => return Err(format!("unknown change {change}").into()),
    }
    Ok(Vec::new())
}

/// Returns the time since the submission at which `condition` first holds.
fn measure_time(simulation: &mut Simulation, condition: impl Fn(&Simulation) -> bool) -> f64 {
    while !condition(simulation) && simulation.get_time_s() < 3000.0 {
        simulation.run_for(0.25);
    }
    simulation.get_time_s() - SUBMIT_S
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [device_count, change, flags @ ..] = &arguments[..] else {
        return Err("usage: fleet_change DEVICE_COUNT replace|retire|link|aquifer|epoch [--sizes]".into());
    };
    let scenario = generate_scenario(&GenerateOptions {
        cycle_count: 1,
        ..GenerateOptions::new(Kind::Calm, device_count.parse()?, 1)
    })?;
    let options = SimulationOptions { thread_count: 4, ..SimulationOptions::new(1) };
    let old = build_plan(&scenario.deployment, &options.registry, KeySource::Seeded(1))?;
    let mut deployment = scenario.deployment.clone();
    let replaced = &apply_change(&mut deployment, change)?;
    let key_source =
        KeySource::Previous { operator_key: &old.operator_key, manifest: old.mesh.get_manifest(), replaced };
    let new = build_plan(&deployment, &options.registry, key_source)?.signed_manifest;
    let (chunk_count, byte_count) = new.measure_difference(&old.signed_manifest);
    println!("{change}: {byte_count} of {} bytes change, in {chunk_count} chunks", new.get_bytes().len());
    if flags.iter().any(|flag| flag == "--sizes") {
        return Ok(());
    }

    let mut simulation = Simulation::with_plan(&scenario, old, options)?;
    if deployment.new_epoch.is_some() {
        let council = simulation.get_mesh().get_first_configuration().council.members.clone();
        let devices = council.iter().map(|member| member.0);
        simulation.inject_fault(&Fault::new(FaultKind::WipeDisk, devices, SUBMIT_S - 2.0, SUBMIT_S - 1.0))?;
    }
    simulation.run_until(SUBMIT_S);
    let first_devices = simulation.list_devices(1);
    let count_bytes = |simulation: &Simulation| -> Vec<u64> {
        let count_device_bytes =
            |device: &NodeId| (0..10).map(|cycle| simulation.get_sent_bytes(*device, cycle)).sum();
        first_devices.iter().map(count_device_bytes).collect()
    };
    let initial_bytes = count_bytes(&simulation);
    simulation.plan_update(&deployment, replaced)?;
    simulation.submit_manifest(NodeId(0), 2).ok_or("device 0 is not running")??;
    let devices = simulation.list_devices(2);
    let kept: Vec<_> =
        devices.iter().copied().filter(|device| device.to_index() < first_devices.len()).collect();
    let has_switched =
        |simulation: &Simulation, device: &NodeId| simulation.get_manifest_version(*device) == 2;
    let is_stored = |simulation: &Simulation, device: &NodeId| {
        let status = simulation.get_agent(*device).and_then(|agent| agent.get_update_status());
        has_switched(simulation, device) || status.is_some_and(|status| status.activation_time.is_some())
    };
    let stored_s =
        measure_time(&mut simulation, |simulation| kept.iter().all(|device| is_stored(simulation, device)));
    let mut bytes: Vec<_> =
        count_bytes(&simulation).iter().zip(initial_bytes).map(|(total, initial)| total - initial).collect();
    bytes.sort_unstable();
    let mean_bytes = bytes.iter().sum::<u64>() / bytes.len() as u64;
    println!(
        "stored everywhere after {stored_s} s; sent per device: mean {mean_bytes}, maximum {}",
        bytes[bytes.len() - 1]
    );
    let first_s = measure_time(&mut simulation, |simulation| {
        kept.iter().any(|device| has_switched(simulation, device))
    });
    let last_s = measure_time(&mut simulation, |simulation| {
        kept.iter().all(|device| has_switched(simulation, device))
    });
    let settled_s = measure_time(&mut simulation, |simulation| {
        devices.iter().all(|device| simulation.is_settled(*device))
    });
    println!("switched from {first_s} to {last_s} s; settled everywhere after {settled_s} s");
    let history = simulation.get_history();
    let rounds = history.iter().filter_map(|event| match event {
        nexmoor_testbed::history::HistoryEvent::Answer(answer) if answer.reason.is_none() => {
            Some((answer.round.0, answer.time_s))
        }
        _ => None,
    });
    let mut settle_times = std::collections::BTreeMap::new();
    rounds.for_each(|(round, time_s)| {
        settle_times.entry(round).and_modify(|latest| *latest = time_s.max(*latest)).or_insert(time_s);
    });
    println!("last settled answer of each round, in seconds from time 0: {settle_times:.1?}");
    Ok(())
}
