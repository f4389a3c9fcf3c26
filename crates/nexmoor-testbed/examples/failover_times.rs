//! Kills the holder of each role in turn during a warm binding round, and prints how much later the last device settles.
//!
//! Usage: `failover_times SCENARIO [SEED] [THREAD_COUNT]`, where the scenario has at least two cycles and no outage.

use std::error::Error;
use std::path::Path;

use nexmoor_core::manifest::PathSearch;
use nexmoor_core::{Mesh, NodeId};
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Role, Simulation};
use rayon::prelude::*;

const CYCLE: usize = 1;
/// The times of the deaths, as shares of the undisturbed round.
const DEATH_TIME_SHARES: [f64; 3] = [0.05, 0.35, 0.65];
/// A round that takes longer counts as this long.
const MAX_ROUND_S: f64 = 60.0;

/// The binding round of [`CYCLE`].
struct RoundTime {
    /// From the end of the input window until the last device that is not absent has settled.
    settle_s: f64,
    absent_count: usize,
}

fn measure_round(scenario: &Scenario, seed: u64, death: Option<(NodeId, f64)>) -> RoundTime {
    let mut simulation = Simulation::new(scenario, seed).expect("the scenario has been planned before");
    let window_end_s = CYCLE as f64 * scenario.get_cycle_duration_s() + scenario.get_input_window_s();
    if let Some((node, delay_s)) = death {
        let fault = Fault::new(FaultKind::Crash, [node.0], window_end_s + delay_s, Fault::NEVER_S);
        simulation.inject_fault(&fault).expect("the device is in the mesh");
    }
    simulation.run_until(window_end_s + MAX_ROUND_S);
    let events = simulation.take_history();
    let account = simulation.take_round_account(scenario, CYCLE, &events);
    RoundTime {
        settle_s: account.settle_s_by_region.into_values().reduce(f64::max).unwrap_or(MAX_ROUND_S),
        absent_count: account
            .rounds
            .values()
            .find(|round| round.is_binding)
            .map_or(0, |round| round.absent_count),
    }
}

/// Returns the device in the middle of the shortest path between `ends`.
fn find_relay(mesh: &Mesh, [source, target]: [NodeId; 2]) -> NodeId {
    let mut search = PathSearch::from_source(mesh, source);
    search.find(|(node, _)| *node == target);
    let path = search.trace_path(target);
    path[path.len() / 2]
}

/// Returns the roles on the way from the device that is farthest from the proposer, each with its holder in [`CYCLE`].
fn list_victims(scenario: &Scenario, mut simulation: Simulation) -> Vec<(&'static str, NodeId)> {
    simulation.run_until(CYCLE as f64 * scenario.get_cycle_duration_s());
    let mesh = simulation.get_mesh();
    let configuration = simulation
        .get_status(simulation.find_leader(Role::Proposer))
        .map_or_else(|| mesh.get_first_configuration().clone(), |status| status.configuration);
    let root = &configuration.roots[0].members;
    let device = PathSearch::from_source(mesh, root[0]).last().map_or(root[0], |(node, _)| node);
    let shard = &configuration.get_collecting_site(mesh, mesh.get_node_shard(device)).members;
    let sites = configuration.get_sites(mesh, mesh.get_node_region(device));
    let (region, summary) = (&sites.0[0].members, &sites.0[1 % sites.0.len()].members);
    vec![
        ("shard leader", shard[0]),
        ("shard signer", shard[1]),
        ("relay from the shard", find_relay(mesh, [shard[0], region[0]])),
        ("region leader", region[0]),
        ("region signer", region[1]),
        ("relay from the region", find_relay(mesh, [region[0], summary[0]])),
        ("summary leader", summary[0]),
        ("summary signer", summary[1]),
        ("relay from the summary", find_relay(mesh, [summary[0], root[0]])),
        ("proposer", root[0]),
        ("root signer", root[1]),
    ]
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let directory = arguments.first().ok_or("usage: failover_times SCENARIO [SEED] [THREAD_COUNT]")?;
    let seed = arguments.get(1).map_or(Ok(1), |text| text.parse())?;
    let thread_count = arguments.get(2).map_or(Ok(0), |text| text.parse())?;
    rayon::ThreadPoolBuilder::new().num_threads(thread_count).build_global()?;
    let scenario = Scenario::read_directory(Path::new(directory), &[])?;
    let victims = list_victims(&scenario, Simulation::new(&scenario, seed)?);
    let plain = measure_round(&scenario, seed, None);
    let delays_s = DEATH_TIME_SHARES.map(|share| share * plain.settle_s);
    println!(
        "undisturbed: {:.1} s. Added seconds (and absent devices) for a death at {delays_s:.1?} s:",
        plain.settle_s
    );
    let measure_victim = |(role, node): &(&str, NodeId)| {
        let cells = delays_s.map(|delay_s| {
            let RoundTime { settle_s, absent_count } = measure_round(&scenario, seed, Some((*node, delay_s)));
            format!(
                "{:+6.1} ({:3})",
                settle_s - plain.settle_s,
                absent_count.saturating_sub(plain.absent_count)
            )
        });
        format!("{role:<24}{:>6}  {}", node.0, cells.join("  "))
    };
    println!("{}", victims.par_iter().map(measure_victim).collect::<Vec<_>>().join("\n"));
    Ok(())
}
