//! Every method finds the mean without corrupt devices, and only the signed ones find it with them.

use clap::ValueEnum;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::generate::{GenerateOptions, Kind, generate_scenario};
use sums::{Measurement, MethodName, TOLERANCE, measure_method};

fn measure_all_methods(kind: Kind, corrupt_fraction: f64) -> Vec<(MethodName, Measurement)> {
    let defaults = GenerateOptions::new(kind, 30, 1);
    let options = GenerateOptions { cycle_count: 1, corrupt_fraction: Some(corrupt_fraction), ..defaults };
    let scenario = generate_scenario(&options).unwrap();
    let measure = |method: &MethodName| (*method, measure_method(&scenario, *method, 1).unwrap());
    MethodName::value_variants().iter().map(measure).collect()
}

#[test]
fn finds_the_mean_under_loss_and_stalls() {
    for (method, Measurement { time_s, error, .. }) in measure_all_methods(Kind::Calm, 0.0) {
        assert!(time_s.is_some() && error <= TOLERANCE, "{method:?}: time_s {time_s:?}, error {error}");
    }
}

#[test]
fn the_reference_leaves_out_an_absent_device_without_an_acknowledged_input() {
    let options = GenerateOptions { cycle_count: 1, ..GenerateOptions::new(Kind::Calm, 30, 1) };
    let scenario =
        generate_scenario(&options).unwrap().add_fault(FaultKind::Crash, [29], 0.0, Fault::NEVER_S);
    let Measurement { error, .. } = measure_method(&scenario, MethodName::RoutedZones, 1).unwrap();
    assert!(error <= TOLERANCE, "error {error}");
}

#[test]
fn tolerates_corrupt_firmware_only_with_signatures() {
    for (method, Measurement { error, .. }) in measure_all_methods(Kind::Valley, 0.1) {
        let is_signed = !matches!(method, MethodName::PushSum | MethodName::SpanningTree);
        assert_eq!(error <= TOLERANCE, is_signed, "{method:?}: error {error}");
    }
}
