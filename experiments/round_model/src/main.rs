//! Measures layouts of one round: `round-model SCENARIO MEDIUM NAME:KEY=VALUE,... ...`. settings.rs lists the keys.
//!
//! It prints one JSON line for each layout and cycle. Times are seconds after the input window.

mod builder;
mod dataflow;
mod graph;
mod layout;
mod network;
mod problem;
mod round;
mod settings;

use std::collections::BTreeMap;
use std::path::Path;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::Medium;
use nexmoor_plan::{KeySource, LayoutSettings, build_plan};
use nexmoor_testbed::scenario::Scenario;

use crate::dataflow::Dataflow;
use crate::graph::Graph;
use crate::layout::Layout;
use crate::network::Network;
use crate::problem::{Problem, SIZING_CYCLE};
use crate::settings::Settings;

/// The links complete their handshakes before this time.
const START_S: f64 = 30.0;

unsafe extern "C" {
    fn fork() -> i32;
    fn waitpid(process_id: i32, status: *mut i32, options: i32) -> i32;
}

/// Runs `run_layout` in a child process, so that every layout starts from the same links after their handshakes.
fn run_in_child(run_layout: impl FnOnce()) {
    // SAFETY: no other thread is running, and the child exits without returning.
    let process_id = unsafe { fork() };
    assert!(process_id >= 0, "fork failed");
    if process_id == 0 {
        run_layout();
        std::process::exit(0);
    }
    // SAFETY: a null status pointer is permitted.
    unsafe { waitpid(process_id, std::ptr::null_mut(), 0) };
}

fn build_graph(scenario: &Scenario, mesh: &Mesh) -> Graph {
    let list_neighbors = |node| {
        mesh.get_neighbors(node)
            .iter()
            .map(|neighbor| (neighbor.node.to_index(), f64::from(neighbor.cost_us) / 1e6))
            .collect()
    };
    let mut is_corrupt = vec![false; mesh.get_node_count()];
    scenario
        .faults
        .iter()
        .filter(|fault| fault.kind.is_corrupt_firmware())
        .flat_map(|fault| &fault.nodes)
        .for_each(|node| is_corrupt[node.to_index()] = true);
    let devices = &mesh.get_manifest().devices;
    let farm_indexes: BTreeMap<_, _> =
        devices.iter().enumerate().map(|(index, device)| (&device.group, index)).collect();
    Graph {
        neighbors: mesh.get_nodes().map(list_neighbors).collect(),
        is_corrupt,
        farms: devices.iter().map(|device| farm_indexes[&device.group]).collect(),
    }
}

fn print_trace(dataflow: &Dataflow, graph: &Graph) {
    let settled = (0..dataflow.tasks.len()).filter(|task| dataflow.tasks[*task].label == "settled");
    let last = graph::find_minimum(settled, |task| -dataflow.tasks[task].end_s.unwrap_or(0.0));
    let path: Vec<_> = std::iter::successors(last, |task| dataflow.tasks[*task].cause)
        .map(|task| &dataflow.tasks[task])
        .filter(|task| !task.label.is_empty())
        .collect();
    let mut previous = path[path.len() - 1].node;
    let mut steps = Vec::new();
    for task in path.into_iter().rev() {
        let hop_count =
            graph.compute_paths(previous, &[task.node], 0.0, |_| 0.0).list_inward_path(task.node).len() - 1;
        let transfer = if task.byte_count > 0 {
            format!(" ({} B, {hop_count} hops)", task.byte_count)
        } else {
            String::new()
        };
        steps.push(format!("{}{transfer} {:.1}", task.label, task.end_s.unwrap_or(f64::NAN)));
        previous = task.node;
    }
    println!("# critical path: {}", steps.join(", "));
}

fn print_report(name: &str, dataflow: &Dataflow, mut sent_bytes: Vec<u64>, graph: &Graph, layout: &Layout) {
    let (mut times_s, mut sizes) = (BTreeMap::new(), BTreeMap::new());
    for task in dataflow.tasks.iter().filter(|task| !task.label.is_empty() && !graph.is_corrupt[task.node]) {
        let time_s = times_s.entry(task.label).or_insert(f64::MIN);
        // A task that never ran is reported as 999 s.
        *time_s = task.end_s.unwrap_or(999.0).max(*time_s);
        let size = sizes.entry(task.label).or_insert(0);
        *size = task.byte_count.max(*size);
    }
    sizes.retain(|_, size| *size > 0);
    let busiest = (0..sent_bytes.len()).max_by_key(|node| sent_bytes[*node]).unwrap();
    let role = layout.zones.iter().find_map(|zone| {
        Some(format!("L{}m{}", zone.level, zone.site.members.iter().position(|member| *member == busiest)?))
    });
    sent_bytes.sort();
    println!(
        "{{\"name\": {name:?}, \"median_bytes\": {}, \"busiest_bytes\": {}, \"busiest_role\": {:?}, \"root_fan_in\": {}, \"times_s\": {times_s:.2?}, \"largest_bytes\": {sizes:?}}}",
        sent_bytes[sent_bytes.len() / 2],
        sent_bytes[sent_bytes.len() - 1],
        role.unwrap_or("relay".into()),
        layout.zones[0].children.len(),
    );
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    assert!(arguments.len() > 3, "usage: round-model SCENARIO ideal|hopping NAME:KEY=VALUE,... ...");
    let directory = Path::new(&arguments[1]);
    let mut scenario = Scenario::read_directory(directory, &[]).unwrap();
    let run_duration_s = scenario.cycle_count as f64 * scenario.get_cycle_duration_s();
    scenario.deployment.radio.medium = if arguments[2] == "ideal" { Medium::Ideal } else { Medium::Hopping };
    // A binary zone tree has zones of every size that `levels` may ask for.
    scenario.deployment.layout = LayoutSettings { cell_size: 8, fan_out: 2 };
    scenario.deployment.workflow.stages.clear();
    let plan = build_plan(&scenario.deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(1))
        .unwrap();
    let graph = build_graph(&scenario, &plan.mesh);
    let problem =
        Problem::read_directory(directory, &plan.mesh, scenario.parameters["quota_m3"][SIZING_CYCLE]);
    let mut network = Network::new(&scenario, &plan);
    network.run_until(START_S);
    for argument in &arguments[3..] {
        let (name, pairs) = argument.split_once(':').unwrap_or((argument, argument));
        let settings = Settings::parse_pairs(pairs);
        run_in_child(|| {
            let layout = Layout::new(&plan.mesh, &graph, &problem, &settings);
            for zone in layout.zones.iter().filter(|_| settings.get_count("trace") == 2) {
                let (nodes, inner_rows) =
                    (&problem.zone_nodes[zone.planner_index], problem.list_inner_rows(zone.planner_index));
                println!(
                    "{{\"level\": {}, \"boundary_row_count\": {}, \"nodes\": {nodes:?}, \"inner_rows\": {inner_rows:?}}}",
                    zone.level,
                    problem.count_boundary_rows(zone.planner_index)
                );
            }
            // All rounds lie within the scenario's duration, in which its stalls are active.
            let period_s = (run_duration_s - START_S) / settings.get_number("cycles");
            for cycle in 0..settings.get_count("cycles") {
                let start_s = START_S + cycle as f64 * period_s;
                let dataflow = round::build_round(
                    &graph,
                    &problem,
                    &layout,
                    &settings,
                    cycle as u64,
                    period_s - round::WINDOW_S - 25.0,
                );
                let (dataflow, sent_bytes) =
                    network.run_dataflow(dataflow, start_s + round::WINDOW_S, start_s + period_s);
                print_report(name, &dataflow, sent_bytes, &graph, &layout);
                if settings.get_count("trace") == 1 {
                    print_trace(&dataflow, &graph);
                }
            }
        });
    }
}
