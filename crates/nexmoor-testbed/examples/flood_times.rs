//! Prints the time that one frame needs to flood `valley` under each medium, as the range over five seeds.

use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_plan::{KeySource, PlanError, build_plan};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::simulator::Flood;
use nexmoor_testbed::workload::find_main_mesh;

/// The medium, the MAC retries and the overhead of a frame.
const RADIOS: [(Medium, u8, u16); 4] =
    [(Medium::Ideal, 0, 24), (Medium::Hopping, 0, 24), (Medium::Shared, 0, 24), (Medium::Hopping, 7, 90)];

fn measure_flood(node_count: usize, radio: (Medium, u8, u16), seed: u64) -> Result<f64, PlanError> {
    let mut scenario = generate_scenario(&GenerateOptions::new(Kind::Valley, node_count, seed))?;
    let (deployment, (medium, mac_retry_count, frame_overhead_bytes)) = (&mut scenario.deployment, radio);
    deployment.radio = Radio { medium, mac_retry_count, frame_overhead_bytes, ..deployment.radio };
    deployment.workflow.stages.clear();
    let plan = build_plan(deployment, &nexmoor_processors::build_registry(), KeySource::Seeded(seed))?;
    let (start_s, end_s) = (scenario.get_input_window_s(), scenario.get_cycle_duration_s());
    let nodes = find_main_mesh(&scenario, start_s, end_s);
    let flood = Flood { mesh: &plan.mesh, faults: &scenario.faults, seed, nodes: &nodes, start_s, end_s };
    Ok(flood.measure_crossing_time().unwrap_or(f64::INFINITY))
}

fn main() -> Result<(), PlanError> {
    for node_count in [1000, 4000] {
        for radio in RADIOS {
            let mut times_s =
                (1..=5).map(|seed| measure_flood(node_count, radio, seed)).collect::<Result<Vec<_>, _>>()?;
            times_s.sort_by(f64::total_cmp);
            println!("{node_count} devices, {radio:?}: {:.2} to {:.2} s", times_s[0], times_s[4]);
        }
    }
    Ok(())
}
