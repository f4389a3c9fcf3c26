//! Farm names and valid heads in the dashboard.

use nexmoor::testbed::simulator::Simulation;
use nexmoor_core::manifest::{Setting, SparseMatrix};
use nexmoor_dashboard::{Dashboard, Source};
use serde_json::json;

use crate::harness::{build_scenario, get_json};

#[test]
fn a_head_out_of_range_fails_the_cycle_at_each_farm_in_any_spelling() {
    let mut scenario = build_scenario(300.0);
    for (index, device) in scenario.deployment.devices.iter_mut().enumerate() {
        device.group = ["Peña", "PEÑA", "Ford"][index % 3].into();
    }
    let wells = SparseMatrix::from_entries(9, Vec::from_iter((0..9).map(|device| (device, device, 1.0))));
    let limits = (0..9).flat_map(|device| [-1e7, if device == 4 { -1e6 } else { 1e6 }]).collect();
    let settings = &mut scenario.deployment.workflow.stages[2].settings;
    settings.insert("wells".into(), Setting::Matrix(wells.into()));
    settings.insert("row_ranges".into(), Setting::Vector(limits));
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_to_end();
    let source = Source::from_history(&scenario, simulation.take_history()).unwrap();
    let dashboard = Dashboard::start(source, "127.0.0.1:0".parse().unwrap()).unwrap();
    let snapshot = get_json(&dashboard.get_url(), "/api/snapshot");
    let sentence = snapshot["cycle"]["sentence"].as_str().unwrap();
    assert!(sentence.starts_with("This cycle ended without a full result. A head is outside"), "{sentence}");
    let farms =
        snapshot["farms"].as_array().unwrap().iter().map(|farm| json!([farm["name"], farm["fault_count"]]));
    assert_eq!(json!(Vec::from_iter(farms)), json!([["Ford", 3], ["Peña", 6]]));
    assert_eq!(get_json(&dashboard.get_url(), "/api/mesh")["devices"][4]["group"], "Peña");
    let detail = get_json(&dashboard.get_url(), "/api/devices/4").to_string();
    assert!(detail.contains("outside the range in which the aquifer model is valid"), "{detail}");
}

#[test]
fn a_head_out_of_range_is_shown_at_its_farm_in_any_spelling() {
    let mut scenario = build_scenario(300.0);
    for (index, device) in scenario.deployment.devices.iter_mut().enumerate() {
        device.group = ["Peña", "PEÑA", "Ford"][index % 3].into();
    }
    let wells = SparseMatrix::from_entries(9, Vec::from_iter((0..9).map(|device| (device, device, 1.0))));
    let limits = (0..9).flat_map(|device| [-1e7, if device == 4 { -1e6 } else { 1e6 }]).collect();
    let settings = &mut scenario.deployment.workflow.stages[2].settings;
    settings.insert("wells".into(), Setting::Matrix(wells.into()));
    settings.insert("valid_ranges".into(), Setting::Vector(limits));
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_to_end();
    let source = Source::from_history(&scenario, simulation.take_history()).unwrap();
    let dashboard = Dashboard::start(source, "127.0.0.1:0".parse().unwrap()).unwrap();
    let snapshot = get_json(&dashboard.get_url(), "/api/snapshot");
    assert_eq!(snapshot["cycle"]["sentence"], "This cycle is finished, with 1 of 9 devices to check.");
    let farms =
        snapshot["farms"].as_array().unwrap().iter().map(|farm| json!([farm["name"], farm["fault_count"]]));
    assert_eq!(json!(Vec::from_iter(farms)), json!([["Ford", 0], ["Peña", 1]]));
    assert_eq!(get_json(&dashboard.get_url(), "/api/mesh")["devices"][4]["group"], "Peña");
    let detail = get_json(&dashboard.get_url(), "/api/devices/4").to_string();
    assert!(detail.contains("outside the range in which the aquifer model is valid"), "{detail}");
}
