//! Prints what claims and delivery reports cost in `valley`: without valves, with a valve at every device, and with a
//! recorder too. Each valve reports as soon as it has its grant, so all reports are due at once.
//!
//! Usage: delivery_traffic NODE_COUNT ideal|hopping|shared SEED

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::error::Error;
use std::task::Poll;

use nexmoor_core::NodeId;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::crypto::encode_value;
use nexmoor_core::delivery::{DeliveryTime, Event, ReportFetch, SignedReport};
use nexmoor_core::manifest::Medium;
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{Simulation, SimulationOptions};

const CYCLE_COUNT: usize = 4;
const STEP_S: f64 = 0.5;

/// Returns whether `node` has claimed `cycle` and reported its grant.
fn run_valve(simulation: &mut Simulation, node: NodeId, cycle: usize) -> bool {
    let (claim_id, cycle) = (cycle.to_string(), simulation.get_first_cycle() + cycle as u64);
    let result =
        simulation.update_agent(node, |agent, now| match agent.claim_cycle(now, &claim_id, Some(cycle)) {
            Ok(Poll::Ready(grant)) => {
                agent.report_delivery(now, &claim_id, grant.granted, DeliveryTime::Cycle(cycle)).is_ok()
            }
            _ => false,
        });
    result == Some(true)
}

fn run_recorder(simulation: &mut Simulation, node: NodeId, fetch: &mut ReportFetch) -> Vec<SignedReport> {
    let time_s = simulation.get_time_s();
    let reports = simulation.update_agent(node, |agent, now| {
        let holders = Vec::from_iter(agent.list_report_holders().iter().map(|node| node.0.to_string()));
        let interval_s = agent.get_mesh().get_policy().period.as_secs_f64() / 4.0;
        let Ok(reports) = fetch.poll_reports(time_s, interval_s, &holders, |holder, key| {
            let status = holder.parse().map(|holder| agent.poll_archive_part(now, NodeId(holder), key));
            Ok::<_, Infallible>(status.unwrap_or(PartStatus::Unavailable))
        });
        reports
    });
    reports.unwrap_or_default()
}

fn measure_mode(
    scenario: &Scenario,
    seed: u64,
    has_valves: bool,
    has_recorder: bool,
) -> Result<(), Box<dyn Error>> {
    let options = SimulationOptions { thread_count: 2, ..SimulationOptions::new(seed) };
    let mut simulation = Simulation::with_options(scenario, options)?;
    let (nodes, period_s) =
        (Vec::from_iter(simulation.get_mesh().get_nodes()), scenario.get_cycle_duration_s());
    let (mut fetch, mut report_times_s, mut lags_s) = (ReportFetch::default(), BTreeMap::new(), Vec::new());
    let (mut report_sizes, mut recorder) = (Vec::new(), None);
    for cycle in 0..CYCLE_COUNT {
        let mut waiting = BTreeSet::from_iter(nodes.iter().copied().filter(|_| has_valves));
        while simulation.get_time_s() < period_s * (cycle + 1) as f64 {
            simulation.run_for(STEP_S);
            let has_answers = |node: &NodeId| {
                simulation.get_agent(*node).is_some_and(|agent| !agent.get_binding_answers().is_empty())
            };
            for node in Vec::from_iter(waiting.iter().copied().filter(has_answers)) {
                if run_valve(&mut simulation, node, cycle) {
                    waiting.remove(&node);
                    report_times_s.insert((node, cycle as u64), simulation.get_time_s());
                    recorder.get_or_insert(node);
                }
            }
            let Some(recorder) = recorder.filter(|_| has_recorder) else { continue };
            for signed in run_recorder(&mut simulation, recorder, &mut fetch) {
                report_sizes.push(encode_value(&signed).len());
                let deliveries = signed
                    .get_report()
                    .entries
                    .iter()
                    .filter(|entry| matches!(entry.event, Event::Delivered { .. }));
                let keys = deliveries.filter_map(|entry| {
                    Some((
                        signed.find_device(simulation.get_mesh())?,
                        entry.cycle - simulation.get_first_cycle(),
                    ))
                });
                lags_s.extend(
                    keys.filter_map(|key| Some(simulation.get_time_s() - report_times_s.remove(&key)?)),
                );
            }
        }
    }
    simulation.run_to_end();
    simulation.abandon_submissions();
    let report = check_history(scenario, simulation.get_history(), &CheckOptions::for_safety_only())?;
    println!("valves {has_valves}, recorder {has_recorder}: {} violations", report.violations.len());
    for (cycle, result) in report.cycles.iter().enumerate() {
        let sent_bytes = Vec::from_iter(nodes.iter().map(|node| simulation.get_sent_bytes(*node, cycle)));
        let mean_bytes = sent_bytes.iter().sum::<u64>() / nodes.len() as u64;
        let (max_bytes, settle_s) =
            (sent_bytes.iter().max().unwrap_or(&0), result.settle_max_s.unwrap_or(f64::NAN));
        println!(
            "  cycle {cycle}: settled in {settle_s:.2} s; a device sends {mean_bytes} bytes, and at most {max_bytes}"
        );
    }
    if !lags_s.is_empty() {
        lags_s.sort_by(f64::total_cmp);
        report_sizes.sort();
        let replica_bytes =
            nodes.iter().filter_map(|node| Some(simulation.get_agent(*node)?.count_replica_bytes())).max();
        println!(
            "  {} deliveries fetched, after {:.0} s in the median and {:.0} s at most; {} of earlier cycles are not",
            lags_s.len(),
            lags_s[lags_s.len() / 2],
            lags_s[lags_s.len() - 1],
            report_times_s.keys().filter(|(_, cycle)| *cycle + 1 < CYCLE_COUNT as u64).count(),
        );
        println!(
            "  the median report has {} bytes; the fullest replica uses {} bytes",
            report_sizes[report_sizes.len() / 2],
            replica_bytes.unwrap_or(0)
        );
    }
    Ok(())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [node_count, medium, seed] = &arguments[..] else {
        return Err("expected NODE_COUNT MEDIUM SEED".into());
    };
    let medium = match medium.as_str() {
        "ideal" => Medium::Ideal,
        "hopping" => Medium::Hopping,
        "shared" => Medium::Shared,
        _ => return Err(format!("MEDIUM is {medium}; expected ideal, hopping or shared").into()),
    };
    let options = GenerateOptions::new(Kind::Valley, node_count.parse()?, seed.parse()?);
    let scenario = generate_scenario(&GenerateOptions { medium, cycle_count: CYCLE_COUNT, ..options })?;
    for (has_valves, has_recorder) in [(false, false), (true, false), (true, true)] {
        measure_mode(&scenario, seed.parse()?, has_valves, has_recorder)?;
    }
    Ok(())
}
