//! Congestion control on the ideal, hopping and shared media. Print the table of all workloads with
//! `cargo test --release -p nexmoor-testbed --test congestion -- --ignored --nocapture`.

mod hop_costs;
mod mesh;
mod workloads;

use nexmoor_core::link;
use nexmoor_core::manifest::{Medium, Radio};
use nexmoor_testbed::check::{CheckOptions, check_history};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use nexmoor_testbed::simulator::Simulation;

use self::mesh::LinkMesh;
use self::workloads::Workload;

const IDEAL: Radio = Radio::new(Some(150_000), 1200);
const HOPPING: Radio = Radio { medium: Medium::Hopping, ..IDEAL };
const SHARED: Radio = Radio { medium: Medium::Shared, ..IDEAL };
const RETRYING: Radio = Radio { mac_retry_count: 7, frame_overhead_bytes: 90, ..HOPPING };
const SHORT_FRAMES: Radio = Radio { medium: Medium::Shared, ..Radio::new(Some(250_000), 63) };
const RADIOS: [Radio; 5] = [IDEAL, HOPPING, SHARED, RETRYING, SHORT_FRAMES];

#[test]
fn agents_settle_on_every_medium() {
    for (seed, radio) in (1..).zip(RADIOS) {
        let options = GenerateOptions { cycle_count: 1, ..GenerateOptions::new(Kind::Valley, 60, seed) };
        let mut scenario = generate_scenario(&options).unwrap();
        scenario.deployment.radio = radio;
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        simulation.run_to_end();
        let options = CheckOptions { deadline_s: 60.0, median_kb: 80.0, ..CheckOptions::default() };
        let report = check_history(&scenario, &simulation.take_history(), &options).unwrap();
        assert!(report.is_passed(), "{radio:?}\n{report}");
    }
}

#[test]
fn links_deliver_on_a_medium_that_was_declared_ideal() {
    for (seed, radio) in (1..).zip(RADIOS) {
        let declared_radios = [radio, Radio { medium: Medium::Ideal, ..radio }];
        let [declared, undeclared] = declared_radios.map(|declared_radio| {
            Workload::Inputs.measure_outcome(&mut LinkMesh::new(radio, declared_radio, 150, seed))
        });
        assert!(undeclared.max_latency_s < 30.0, "{radio:?} {undeclared:?}");
        assert!(undeclared.sent_bytes < declared.sent_bytes * 3 / 2, "{radio:?} {declared:?} {undeclared:?}");
    }
}

#[test]
fn traffic_is_normal_within_30_s_after_a_tenfold_load() {
    for (seed, radio) in (1..).zip(RADIOS) {
        let mut mesh = LinkMesh::new(radio, radio, 60, seed);
        let mut count_bytes = |duration_s: u32, load_factor: u32| {
            let initial_bytes = mesh.count_sent_bytes();
            workloads::schedule_updates(&mut mesh, duration_s, load_factor);
            mesh.run_for(duration_s.into());
            (mesh.count_sent_bytes() - initial_bytes) / u64::from(duration_s)
        };
        let rates =
            [(40, 1), (60, 10), (30, 1), (10, 1)].map(|(duration_s, factor)| count_bytes(duration_s, factor));
        let [normal_rate, overload_rate, _, final_rate] = rates;
        assert!(overload_rate > 2 * normal_rate && final_rate < normal_rate * 3 / 2, "{radio:?} {rates:?}");
        assert!(mesh.alarm_count <= 1, "{radio:?}: {} false alarms", mesh.alarm_count);
    }
}

#[test]
#[ignore = "prints a table"]
fn measure_workloads() {
    const SEED_COUNT: u64 = 6;
    const REPEAT_COUNT: usize = 4;
    for radio in RADIOS {
        println!("{radio:?}");
        let mut meshes: Vec<_> =
            (1..=SEED_COUNT).map(|seed| LinkMesh::new(radio, radio, 200, seed)).collect();
        for workload in Workload::ALL {
            let outcomes: Vec<_> = meshes
                .iter_mut()
                .flat_map(|mesh| [(); REPEAT_COUNT].map(|()| workload.measure_outcome(mesh)))
                .collect();
            let latency_s =
                outcomes.iter().map(|outcome| outcome.max_latency_s).sum::<f64>() / outcomes.len() as f64;
            let sent_bytes =
                outcomes.iter().map(|outcome| outcome.sent_bytes).sum::<u64>() / outcomes.len() as u64;
            println!("  {workload:?}: {latency_s:.2} s, {} kB", sent_bytes / 1000);
        }
        println!("  false alarms: {}", meshes.iter().map(|mesh| mesh.alarm_count).sum::<usize>());
    }
}
