//! The fault schedule of each kind.

use nexmoor_core::NodeId;
use rand::Rng;
use rand::seq::SliceRandom;

use super::churn::{build_dusk_faults, build_field_faults};
use super::topology::Network;
use super::{GenerateOptions, Kind, round_value};
use crate::fault::{Fault, FaultKind, FirmwareMode, SensorFault};
use crate::random::Generator;

/// The modes that alter values.
pub(super) const FIRMWARE_MODES: [FirmwareMode; 7] = [
    FirmwareMode::Huge { magnitude: 1e30 },
    FirmwareMode::SubtleBias { relative_bias: 2e-5 },
    FirmwareMode::Nan,
    FirmwareMode::Covert { relative_bias: 5e-4 },
    FirmwareMode::Equivocate { relative_spread: 0.02 },
    FirmwareMode::Random { relative_range: [0.5, 1.5] },
    FirmwareMode::Stuck,
];

/// The modes that withhold messages, which only [`Kind::Field`] has.
const WITHHOLDING_MODES: [FirmwareMode; 3] =
    [FirmwareMode::DropRouted, FirmwareMode::Replay { age_s: 90.0 }, FirmwareMode::Silent];

pub(super) fn build_faults(
    generator: &mut Generator,
    options: &GenerateOptions,
    network: &Network,
    corrupt: &[usize],
) -> Vec<Fault> {
    let end_s = options.cycle_count as f64 * options.cycle_duration_s;
    let build_permanent_fault = |kind, nodes: &[u32]| Fault::new(kind, nodes.iter().copied(), 0.0, end_s);
    let mut modes = FIRMWARE_MODES.to_vec();
    if options.kind == Kind::Field {
        modes.extend(WITHHOLDING_MODES);
    }
    let modes = modes.iter().cloned().cycle().skip(generator.random_range(0..modes.len()));
    let build_firmware_fault =
        |(node, mode): (&usize, _)| build_permanent_fault(FaultKind::CorruptFirmware(mode), &[*node as u32]);
    let mut faults: Vec<_> = corrupt.iter().zip(modes).map(build_firmware_fault).collect();
    if options.kind == Kind::Ideal {
        return faults;
    }
    let mut honest: Vec<_> = (0..options.node_count as u32).collect();
    faults
        .push(build_permanent_fault(FaultKind::Stall { duration_ms: 300.0, mean_interval_s: 10.0 }, &honest));
    corrupt.iter().for_each(|node| honest[*node] = u32::MAX);
    honest.retain(|node| *node != u32::MAX);
    honest.shuffle(generator);
    // Small meshes get no failing sensor and no dead device, since one would be more than a tenth of them.
    let get_share = |divisor: usize| if honest.len() < 20 { 0 } else { honest.len().div_ceil(divisor) };
    let sensors = [
        SensorFault { mode: "nan".into(), ..SensorFault::default() },
        SensorFault { mode: "stuck".into(), value: Some(0.0), ..SensorFault::default() },
        SensorFault { mode: "percent".into(), value: Some(27.0), ..SensorFault::default() },
    ];
    for (node, sensor) in honest[..get_share(150)].iter().zip(sensors.iter().cycle()) {
        faults.push(build_permanent_fault(FaultKind::FailingSensor(sensor.clone()), &[*node]));
    }
    match options.kind {
        Kind::Outage => {
            faults.push(build_permanent_fault(FaultKind::Crash, &honest[honest.len() - get_share(100)..]))
        }
        // The first cycle of a longer run is calm, so that the disks have something to lose.
        Kind::Storm => (usize::from(options.cycle_count > 1)..options.cycle_count)
            .for_each(|cycle| faults.extend(build_storm(generator, options, network, cycle))),
        Kind::Field => faults.extend(build_field_faults(generator, options, network)),
        Kind::Dusk => faults.extend(build_dusk_faults(generator, options)),
        _ => {}
    }
    faults.retain(|fault| fault.get_affected_nodes().next().is_some());
    faults
}

/// Returns faults that start late in the input window or early in the round of `cycle`, and that end within 30 s
/// and within the first third of the remaining cycle.
fn build_storm(
    generator: &mut Generator,
    options: &GenerateOptions,
    network: &Network,
    cycle: usize,
) -> Vec<Fault> {
    let (node_count, window_s) = (options.node_count, options.input_window_s);
    let cycle_start_s = cycle as f64 * options.cycle_duration_s;
    let length_s = ((options.cycle_duration_s - window_s) / 3.0).min(30.0);
    let mut nodes: Vec<_> = (0..node_count as u32).collect();
    let island_farm = network.farms[generator.random_range(0..node_count)];
    let is_one_way = cycle.is_multiple_of(2);
    let is_on_first_side = |node: &NodeId| match is_one_way {
        true => node.to_index() < node_count * 2 / 5,
        false => network.farms[node.to_index()] == island_farm,
    };
    let sides: (Vec<_>, Vec<_>) = nodes.iter().map(|node| NodeId(*node)).partition(is_on_first_side);
    let mut targets =
        vec![(FaultKind::BitFlips { frame_probability: 0.05, max_flipped_bits: 4 }, nodes.clone())];
    if !sides.0.is_empty() && !sides.1.is_empty() {
        targets
            .push((FaultKind::Partition { sides: vec![sides.0, sides.1], one_way: is_one_way }, Vec::new()));
    }
    let burst_nodes = options.choose_burst_nodes();
    let is_near_burst = |node: usize| {
        network.graph.get_neighbors(node).iter().chain([&node]).any(|other| burst_nodes.contains(other))
    };
    nodes.shuffle(generator);
    nodes.sort_by_key(|node| !is_near_burst(*node as usize));
    let snapshot_at_s = (cycle_start_s - options.cycle_duration_s / 3.0).max(0.0);
    let percentages = [
        (FaultKind::Crash, 8),
        (FaultKind::Pause, 3),
        (FaultKind::WipeDisk, 1),
        (FaultKind::StaleDisk { snapshot_at_s }, 1),
    ];
    for (kind, percentage) in percentages {
        let count = (node_count * percentage).div_ceil(100).min(nodes.len() / 2);
        targets.push((kind, nodes.split_off(nodes.len() - count)));
    }
    let build_fault = |(kind, nodes): (FaultKind, Vec<u32>)| {
        // A disk is lost only once the cycle's input is copied to the neighbors. A burst is never cut off, since
        // its last reading would then be stored without an acknowledgment.
        let is_late = kind.is_disk_loss()
            || matches!(kind, FaultKind::Partition { .. })
            || (kind.is_outage() && nodes.iter().any(|node| is_near_burst(*node as usize)));
        let offset_s = match is_late {
            true => window_s + length_s * generator.random_range(0.05..0.2),
            false => generator.random_range(0.5 * window_s..window_s + 0.1 * length_s),
        };
        let until_s = cycle_start_s + window_s + length_s * generator.random_range(0.5..1.0);
        Fault::new(kind, nodes, round_value(cycle_start_s + offset_s, 3), round_value(until_s, 3))
    };
    targets.into_iter().map(build_fault).collect()
}
