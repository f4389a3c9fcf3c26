//! The fault schedules that never stop: `field` and `dusk`.

use nexmoor_core::NodeId;
use rand::Rng;
use rand::seq::{SliceRandom, index};

use super::topology::Network;
use super::{GenerateOptions, round_value};
use crate::fault::{Fault, FaultKind};
use crate::random::{Generator, sample_exponential};

const DEVICE_FAILURES_PER_CYCLE: f64 = 0.001;
const LINK_FAILURES_PER_CYCLE: f64 = 0.005;
const DEAD_LINK_SHARE: f64 = 0.05;
const DISK_LOSS_PROBABILITY: f64 = 0.1;
const DUSK_DEVICE_SHARE: f64 = 0.15;

fn build_outage(kind: FaultKind, nodes: &[usize], at_s: f64, duration_s: f64) -> Fault {
    Fault::new(
        kind,
        nodes.iter().map(|node| *node as u32),
        round_value(at_s, 3),
        round_value(at_s + duration_s, 3),
    )
}

/// Returns failures at uniform times with exponential repair times, links that never work, and one farm's outage.
pub(super) fn build_field_faults(
    generator: &mut Generator,
    options: &GenerateOptions,
    network: &Network,
) -> Vec<Fault> {
    let (node_count, cycle_count, cycle_s) =
        (options.node_count, options.cycle_count as f64, options.cycle_duration_s);
    let (end_s, mut faults) = (cycle_count * cycle_s, Vec::new());
    let failure_count = (DEVICE_FAILURES_PER_CYCLE * node_count as f64).max(1.0) * cycle_count;
    for node in index::sample(generator, node_count, (failure_count as usize).min(node_count / 4)) {
        let kind =
            if generator.random_bool(DISK_LOSS_PROBABILITY) { FaultKind::WipeDisk } else { FaultKind::Crash };
        let duration_s = cycle_s + sample_exponential(generator, 5.5 * cycle_s);
        faults.push(build_outage(kind, &[node], generator.random_range(0.0..end_s), duration_s));
    }

    let mut links = network.graph.list_edges();
    links.shuffle(generator);
    let dead_count = (DEAD_LINK_SHARE * links.len() as f64) as usize;
    links.truncate(dead_count + (LINK_FAILURES_PER_CYCLE * cycle_count * links.len() as f64) as usize);
    for (index, [first, second]) in links.into_iter().enumerate() {
        let (at_s, duration_s) = match index < dead_count {
            true => (0.0, end_s),
            false => (generator.random_range(0.0..end_s), sample_exponential(generator, cycle_s)),
        };
        let directions = [[first, second], [second, first]];
        faults.extend(directions.map(|nodes| build_outage(FaultKind::OneWayLink, &nodes, at_s, duration_s)));
    }

    let mut nodes: Vec<_> = (0..node_count as u32).map(NodeId).collect();
    let get_farm = |node: &NodeId| network.farms[node.to_index()];
    nodes.sort_by_key(get_farm);
    let mut farms: Vec<_> = nodes.chunk_by(|first, second| get_farm(first) == get_farm(second)).collect();
    farms.sort_by_key(|farm| farm.len());
    if farms.len() > 1 {
        let median_farm = get_farm(&farms[(farms.len() - 1) / 2][0]);
        let (farm, others) = nodes.iter().partition(|node| get_farm(node) == median_farm);
        let kind = FaultKind::Partition { sides: vec![farm, others], one_way: false };
        faults.push(build_outage(kind, &[], generator.random_range(0.3..0.6) * end_s, 3.0 * cycle_s));
    }
    faults
}

/// Returns power losses between the first cycle's end and the middle of the run, which end in its last third.
pub(super) fn build_dusk_faults(generator: &mut Generator, options: &GenerateOptions) -> Vec<Fault> {
    let end_s = options.cycle_count as f64 * options.cycle_duration_s;
    let margin_s = options.cycle_duration_s.min(end_s / 4.0);
    let nodes = index::sample(
        generator,
        options.node_count,
        (DUSK_DEVICE_SHARE * options.node_count as f64) as usize,
    );
    let build_fault = |node| {
        let at_s = generator.random_range(margin_s..end_s / 2.0);
        let until_s = generator.random_range(end_s * 2.0 / 3.0..end_s - margin_s);
        build_outage(FaultKind::Crash, &[node], at_s, until_s - at_s)
    };
    nodes.into_iter().map(build_fault).collect()
}
