//! Properties of generated scenarios.

use std::collections::BTreeSet;

use clap::ValueEnum;
use nexmoor_core::manifest::Medium;
use nexmoor_testbed::check::build_solver;
use nexmoor_testbed::cpu::CpuProfile;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{
    GenerateOptions, Kind, Placement, Topology, generate_scenario, write_scenario,
};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::workload::find_main_mesh;

fn list_neighbors(scenario: &Scenario) -> Vec<Vec<usize>> {
    let mut neighbors = vec![Vec::new(); scenario.get_node_count()];
    for link in &scenario.deployment.links {
        let [first, second] = link.nodes.map(|node| node.to_index());
        neighbors[first].push(second);
        neighbors[second].push(first);
    }
    neighbors
}

fn list_corrupt_nodes(scenario: &Scenario) -> BTreeSet<usize> {
    let faults = scenario.faults.iter().filter(|fault| fault.kind.is_corrupt_firmware());
    faults.flat_map(|fault| fault.nodes.iter().map(|node| node.to_index())).collect()
}

#[test]
fn every_kind_topology_and_size_is_valid_connected_and_solvable() {
    for (kind, topology) in Kind::value_variants()
        .iter()
        .flat_map(|kind| Topology::value_variants().iter().map(move |topology| (*kind, *topology)))
    {
        for (seed, node_count) in (0..).zip([1, 2, 3, 5, 6, 23, 150]) {
            let options = GenerateOptions {
                topology: Some(topology),
                input_window_s: 1.0,
                ..GenerateOptions::new(kind, node_count, seed)
            };
            let scenario = generate_scenario(&options).unwrap();
            scenario.validate().unwrap_or_else(|error| panic!("{error}: {options:?}"));
            assert_eq!(find_main_mesh(&scenario, -2.0, -1.0).len(), node_count, "{options:?}");
            assert!(list_neighbors(&scenario).iter().all(|list| list.len() <= 16), "{options:?}");
            let mut inputs = vec![None; node_count];
            for reading in &scenario.readings {
                inputs[reading.node.to_index()] = reading.values[..].try_into().ok();
            }
            let solver = build_solver(&scenario.deployment.workflow).unwrap();
            let solution = solver.solve_round(&inputs, Some(scenario.parameters["quota_m3"][2]));
            assert_eq!(solution.contributor_count, node_count);
            assert!(solution.get_value(2, 0).is_some_and(f64::is_finite), "{options:?}");
        }
    }
}

#[test]
fn constrained_placements_stay_within_the_guarantee() {
    for placement in [Placement::Isolated, Placement::Central, Placement::Pairs] {
        for (seed, topology) in
            (0..).zip([Topology::Farms, Topology::Dense, Topology::Uneven, Topology::Robust])
        {
            let options = GenerateOptions {
                topology: Some(topology),
                placement: Some(placement),
                corrupt_fraction: Some(0.04),
                ..GenerateOptions::new(Kind::Valley, 300, seed)
            };
            let scenario = generate_scenario(&options).unwrap();
            let (corrupt, neighbors) = (list_corrupt_nodes(&scenario), list_neighbors(&scenario));
            let count_corrupt =
                |node: usize| neighbors[node].iter().filter(|other| corrupt.contains(other)).count();
            assert_eq!(corrupt.len(), 12, "{options:?}");
            assert!((0..300).all(|node| count_corrupt(node) <= 1), "{options:?}");
            // A pair must share no neighbor, and in the denser topologies almost every link is in a triangle.
            if topology == Topology::Farms {
                assert_eq!(
                    corrupt.iter().any(|node| count_corrupt(*node) == 1),
                    placement == Placement::Pairs
                );
            }
            assert_eq!(find_main_mesh(&scenario, 0.0, 1.0).len(), 288, "{options:?}");
        }
    }
}

#[test]
fn the_honest_part_of_a_robust_mesh_is_3_robust_by_brute_force() {
    for seed in 0..10 {
        let scenario = generate_scenario(&GenerateOptions::new(Kind::Robust, 13, seed)).unwrap();
        let to_mask = |nodes: &[usize]| nodes.iter().fold(0u32, |mask, node| mask | 1 << node);
        let honest = 0x1fff & !to_mask(&Vec::from_iter(list_corrupt_nodes(&scenario)));
        assert_eq!(honest.count_ones(), 12);
        let masks: Vec<_> = list_neighbors(&scenario).iter().map(|list| to_mask(list) & honest).collect();
        let is_reachable =
            |set: u32| (0..13).any(|node| set >> node & 1 == 1 && (masks[node] & !set).count_ones() >= 3);
        let unreachable: Vec<_> =
            (1..=honest).filter(|set| set & !honest == 0 && !is_reachable(*set)).collect();
        assert!(
            unreachable.iter().all(|first| unreachable.iter().all(|second| first & second != 0)),
            "seed {seed}"
        );
    }
}

#[test]
fn files_round_trip_and_are_not_overwritten_by_default() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = generate_scenario(&GenerateOptions::new(Kind::Storm, 40, 7)).unwrap();
    write_scenario(&scenario, directory.path(), false).unwrap();
    let other = generate_scenario(&GenerateOptions::new(Kind::Storm, 40, 8)).unwrap();
    assert!(write_scenario(&other, directory.path(), false).unwrap_err().to_string().contains("--overwrite"));
    let reread = Scenario::read_directory(directory.path(), &[]).unwrap();
    assert_eq!(reread.deployment.devices, scenario.deployment.devices);
    assert_eq!(reread.deployment.links, scenario.deployment.links);
    assert_eq!(reread.deployment.workflow, scenario.deployment.workflow);
    assert_eq!(
        (reread.readings, reread.parameters, reread.faults),
        (scenario.readings, scenario.parameters, scenario.faults)
    );
    assert_ne!(other.deployment.links, scenario.deployment.links);
}

#[test]
fn streaming_sensors_report_periodically_and_keep_their_times_and_hardware_in_files() {
    let directory = tempfile::tempdir().unwrap();
    let options = GenerateOptions {
        medium: Medium::Shared,
        cpu_profile: CpuProfile::CortexM4,
        ..GenerateOptions::new(Kind::Streaming, 40, 7)
    };
    let scenario = generate_scenario(&options).unwrap();
    write_scenario(&scenario, directory.path(), false).unwrap();
    let reread = Scenario::read_directory(directory.path(), &[]).unwrap();
    assert_eq!((reread.deployment.radio.medium, reread.cpu_profile), (options.medium, options.cpu_profile));
    assert_eq!(reread.readings, scenario.readings);
    for index in 0..40 {
        let times_s: Vec<_> =
            reread.readings.iter().filter(|row| row.node.0 == index).map(|row| row.at_s.unwrap()).collect();
        assert!(times_s[0] <= 10.0 && times_s[times_s.len() - 1] >= 840.0, "{times_s:?}");
        assert!(times_s.windows(2).all(|pair| (9.99..60.01).contains(&(pair[1] - pair[0]))), "{times_s:?}");
    }
}

#[test]
fn field_and_dusk_have_their_failure_rates() {
    let [field, dusk] = [Kind::Field, Kind::Dusk]
        .map(|kind| generate_scenario(&GenerateOptions::new(kind, 2000, 1)).unwrap());
    let count_faults = |scenario: &Scenario, is_matching: fn(&&Fault) -> bool| {
        scenario.faults.iter().filter(is_matching).count()
    };
    assert_eq!(count_faults(&field, |fault| fault.kind.is_kill()), 24);
    assert_eq!(count_faults(&field, |fault| matches!(fault.kind, FaultKind::Partition { .. })), 1);
    let dead_direction_count =
        count_faults(&field, |fault| fault.kind == FaultKind::OneWayLink && fault.at_s == 0.0);
    assert_eq!(dead_direction_count, field.deployment.links.len() / 20 * 2);
    assert_eq!(count_faults(&dusk, |fault| fault.kind.is_kill() && fault.is_active(2000.0)), 300);
    assert_eq!(find_main_mesh(&dusk, 0.0, 299.0).len() + find_main_mesh(&dusk, 3300.0, 3600.0).len(), 4000);
}

#[test]
fn options_out_of_range_are_refused() {
    let options = GenerateOptions::new(Kind::Calm, 10, 1);
    let cases = [
        (GenerateOptions { node_count: 0, ..options.clone() }, "device count is 0"),
        (GenerateOptions { cycle_count: usize::MAX, ..options.clone() }, "cycle count"),
        (GenerateOptions { cycle_duration_s: 10.0, ..options.clone() }, "input window in seconds is 20"),
        (GenerateOptions { loss: Some(f64::NAN), ..options }, "loss is NaN"),
    ];
    for (options, expected) in cases {
        assert!(generate_scenario(&options).unwrap_err().to_string().contains(expected), "{expected}");
    }
}
