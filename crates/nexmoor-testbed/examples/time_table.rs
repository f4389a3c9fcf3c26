//! Prints where the time of each cycle's binding round goes, as a Markdown table.
//!
//! Usage: `time_table SCENARIO [SEED] [THREAD_COUNT]`. Times are seconds from the end of the input window.

use std::collections::{BTreeMap, BTreeSet};
use std::error::Error;
use std::path::Path;

use nexmoor_core::NodeId;
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::{CycleSummary, RoundAccount, Simulation, SimulationOptions};

const SAMPLE_INTERVAL_S: f64 = 0.1;
const SAMPLE_COUNT: usize = 600;
/// The phases before the proposal: the kind of item that ends each, and the unit that sends it.
const UPWARD_PHASES: [(&str, &str); 4] = [
    ("Record", "record at its collecting site (devices)"),
    ("ShardBatch", "shard batch at its storing site (senders)"),
    ("Batch", "batch at its computing site (regions)"),
    ("Summary", "summary at the root (regions)"),
];

/// The seconds that one device has spent computing, sending, writing, and holding unacknowledged bytes.
type Usage = [f64; 4];

/// The first copy of a routed item.
struct Arrival<'a> {
    time_s: f64,
    kind: &'a str,
    source: u32,
    hop_count: f64,
}

/// Runs [`SAMPLE_COUNT`] intervals from the end of the window, and returns each device's usage up to each sample.
fn sample_usage(simulation: &mut Simulation, scenario: &Scenario, cycle: usize) -> Vec<Vec<Usage>> {
    let mesh = simulation.get_mesh().clone();
    let bytes_per_second = mesh.get_manifest().radio.bits_per_second.map_or(f64::INFINITY, f64::from) / 8.0;
    let window_end_s = cycle as f64 * scenario.get_cycle_duration_s() + scenario.get_input_window_s();
    let mut pending_times_s = vec![0.0; scenario.get_node_count()];
    let take_sample = |index: usize| {
        simulation.run_until(window_end_s + index as f64 * SAMPLE_INTERVAL_S);
        let measure_device = |(node, pending_s): (NodeId, &mut f64)| {
            if simulation.get_agent(node).is_some_and(|agent| agent.get_pending_bytes() > 0) {
                *pending_s += SAMPLE_INTERVAL_S;
            }
            let statistics = simulation.get_statistics(node);
            let airtime_s = simulation.get_sent_bytes(node, cycle) as f64 / bytes_per_second;
            [statistics.cpu_time_s, airtime_s, statistics.write_time_s, *pending_s]
        };
        mesh.get_nodes().zip(&mut pending_times_s).map(measure_device).collect()
    };
    (0..=SAMPLE_COUNT).map(take_sample).collect()
}

/// Returns the shares of [`Usage`] from `start_s` to `end_s`, of all devices and of the 1% that send most.
fn format_usage(samples: &[Vec<Usage>], start_s: f64, end_s: f64) -> String {
    let [start, end] =
        [start_s, end_s].map(|time_s| ((time_s / SAMPLE_INTERVAL_S) as usize).min(SAMPLE_COUNT));
    if start >= end {
        return " | ".into();
    }
    let duration_s = (end - start) as f64 * SAMPLE_INTERVAL_S;
    let compute_shares = |(first, last): (&Usage, &Usage)| -> Usage {
        std::array::from_fn(|index| 100.0 * (last[index] - first[index]) / duration_s)
    };
    let mut shares = Vec::from_iter(samples[start].iter().zip(&samples[end]).map(compute_shares));
    shares.sort_by(|first, second| second[1].total_cmp(&first[1]));
    let format_mean = |shares: &[Usage]| {
        let compute_mean = |index| shares.iter().map(|usage| usage[index]).sum::<f64>() / shares.len() as f64;
        [0, 1, 2, 3].map(|index| format!("{:.1}", compute_mean(index))).join(" / ")
    };
    format!("{} | {}", format_mean(&shares), format_mean(&shares[..shares.len().div_ceil(100)]))
}

/// Returns the first copy of each item in the rows of `nexmoor simulate --trace-file`, by time.
fn parse_arrivals(rows: &str) -> Vec<Arrival<'_>> {
    let mut arrivals = Vec::from_iter(rows.lines().filter_map(|row| {
        let [_, time_s, _, "arrive", kind, source, _, id, hop_count, _] = Vec::from_iter(row.split('\t'))[..]
        else {
            return None;
        };
        let (time_s, source, hop_count) =
            (time_s.parse().ok()?, source.parse().ok()?, hop_count.parse().ok()?);
        Some((id, Arrival { time_s, kind: kind.trim_end_matches(", repeated"), source, hop_count }))
    }));
    arrivals.sort_by(|first, second| first.1.time_s.total_cmp(&second.1.time_s));
    let mut ids = BTreeSet::new();
    arrivals.into_iter().filter(|(id, _)| ids.insert(*id)).map(|(_, arrival)| arrival).collect()
}

/// Returns each phase of the binding round of `cycle` with the ascending times at which its units finished.
fn list_phases(
    account: &RoundAccount,
    events: &[HistoryEvent],
    cycle: usize,
    window_end_s: f64,
) -> Option<Vec<(String, Vec<f64>)>> {
    let proposal_s = account.rounds.values().find(|round| round.is_binding)?.proposals.last()?.0;
    let arrivals = parse_arrivals(account.event_rows.as_ref()?);
    let mut phases = Vec::from_iter(UPWARD_PHASES.iter().filter_map(|(kind, name)| {
        let arrivals =
            arrivals.iter().filter(|arrival| arrival.kind == *kind && arrival.time_s <= proposal_s);
        let last = arrivals.clone().next_back()?;
        let times_s = BTreeMap::from_iter(arrivals.map(|arrival| (arrival.source, arrival.time_s)));
        Some((format!("{name}; the last has {} hops", last.hop_count), Vec::from_iter(times_s.into_values())))
    }));
    phases.push(("proposal".into(), vec![proposal_s]));
    let mut stage_times_s = BTreeMap::new();
    for event in events {
        if let HistoryEvent::Answer(answer) = event
            && answer.is_settled()
            && answer.binding_cycle == Some(cycle)
        {
            stage_times_s.entry((answer.node, answer.stage_index)).or_insert(answer.time_s - window_end_s);
        }
    }
    let settle_times_s =
        BTreeMap::from_iter(stage_times_s.into_iter().map(|((node, _), time_s)| (node, time_s)));
    let settle_times_s = Vec::from_iter(settle_times_s.into_values());
    phases.push((
        "the first device has settled".into(),
        vec![settle_times_s.iter().copied().reduce(f64::min)?],
    ));
    phases.push(("all stages settled (devices)".into(), settle_times_s));
    phases.iter_mut().for_each(|(_, times_s)| times_s.sort_by(f64::total_cmp));
    Some(phases)
}

fn print_phases(phases: &[(String, Vec<f64>)], samples: &[Vec<Usage>]) {
    println!("| phase | units | half | 90% | last | long tail | all devices, % | busiest 1%, % |");
    println!("|{}", " --- |".repeat(8));
    let mut start_s = 0.0;
    for (name, times_s) in phases {
        let [half_s, most_s, last_s] =
            [50, 90, 100].map(|share| times_s[(times_s.len() * share).div_ceil(100) - 1]);
        let (count, tail_s, usage) = (times_s.len(), last_s - most_s, format_usage(samples, start_s, most_s));
        println!("| {name} | {count} | {half_s:.1} | {most_s:.1} | {last_s:.1} | {tail_s:.1} | {usage} |");
        start_s = most_s.max(start_s);
    }
    println!(
        "| the window's end to the last 90% | | | {start_s:.1} | | | {} |",
        format_usage(samples, 0.0, start_s)
    );
    println!(
        "\nShares: computing / sending / on disk / holding unacknowledged bytes, from the previous 90% on."
    );
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let directory = arguments.first().ok_or("usage: time_table SCENARIO [SEED] [THREAD_COUNT]")?;
    let seed = arguments.get(1).map_or(Ok(1), |text| text.parse())?;
    let options = SimulationOptions {
        thread_count: arguments.get(2).map_or(Ok(1), |text| text.parse())?,
        traces_rounds: true,
        lists_traced_events: true,
        has_waiting_clients: true,
        starts_over_radio: true,
        ..SimulationOptions::new(seed)
    };
    let scenario = Scenario::read_directory(Path::new(directory), &[])?;
    let mut simulation = Simulation::with_options(&scenario, options)?;
    for cycle in 0..scenario.cycle_count {
        let samples = sample_usage(&mut simulation, &scenario, cycle);
        let start_s = cycle as f64 * scenario.get_cycle_duration_s();
        simulation.run_until(simulation.get_time_s().max(start_s + scenario.get_cycle_duration_s()));
        let events = simulation.take_history();
        let summary = CycleSummary::compute(&scenario, simulation.get_mesh(), seed, cycle, &events);
        let account = simulation.take_round_account(&scenario, cycle, &events);
        println!("\nCycle {cycle}: one flood takes {:.2} s.\n", summary.flood_s.unwrap_or(f64::NAN));
        match list_phases(&account, &events, cycle, start_s + scenario.get_input_window_s()) {
            Some(phases) => print_phases(&phases, &samples),
            None => println!("No round has bound it."),
        }
        println!("\nThe critical path of the slowest device:");
        account.critical_path.iter().for_each(|step| println!("{step}"));
    }
    Ok(())
}
