//! The clients' schedule.

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::{FaultKind, FirmwareMode, SensorFault};
use nexmoor_testbed::scenario::Reading;
use nexmoor_testbed::workload::Workload;

use crate::support::{create_ring, create_scenario};

#[test]
fn rows_are_spread_over_the_window_in_file_order_and_only_the_last_is_retried() {
    let mut scenario = create_ring(5).add_readings(1, |_| vec![9.0]);
    scenario.readings.extend([4.0, 3.0, 2.0, 1.0, 0.0].map(|value| Reading {
        cycle: 0,
        at_s: None,
        node: NodeId(2),
        values: vec![value],
    }));
    let inputs = Workload::new(&scenario, 1).inputs;
    let rows: Vec<_> =
        inputs[2].iter().map(|input| (input.at_s, input.values[0], input.is_retried)).collect();
    assert_eq!(
        rows[..5],
        [(0.5, 4.0, false), (1.5, 3.0, false), (2.5, 2.0, false), (3.5, 1.0, false), (4.5, 0.0, true)]
    );
    assert!(inputs.iter().all(|inputs| (60.0..65.0).contains(&inputs.last().unwrap().at_s)));
    assert_eq!(inputs, Workload::new(&scenario, 1).inputs);
    assert_ne!(inputs, Workload::new(&scenario, 2).inputs);
}

#[test]
fn readings_with_times_are_submitted_at_those_times_in_ascending_order() {
    let mut scenario = create_ring(5);
    scenario.readings.extend([41.5, 12.0].map(|at_s| Reading {
        cycle: 0,
        at_s: Some(at_s),
        node: NodeId(2),
        values: vec![at_s],
    }));
    let inputs = Workload::new(&scenario, 1).inputs;
    let rows: Vec<_> =
        inputs[2].iter().map(|input| (input.at_s, input.values[0], input.is_retried)).collect();
    assert_eq!(rows, [(12.0, 12.0, true), (41.5, 41.5, true)]);
}

#[test]
fn failing_sensors_alter_readings_while_they_are_active() {
    let sensor = |mode: &str, value, offset| {
        FaultKind::FailingSensor(SensorFault { field: None, mode: mode.into(), value, offset })
    };
    let scenario = (create_ring(5).add_readings(0, |_| vec![10.0]))
        .add_fault(sensor("nan", None, 0.0), [0], 0.0, 60.0)
        .add_fault(sensor("stuck", Some(3.0), 0.0), [1], 0.0, 60.0)
        .add_fault(sensor("drift", None, 0.5), [2], 0.0, 60.0)
        .add_fault(sensor("nan", None, 0.0), [3], 5.0, 60.0);
    let values: Vec<_> =
        Workload::new(&scenario, 1).inputs.iter().map(|inputs| inputs[0].values[0]).collect();
    assert!(values[0].is_nan());
    assert_eq!(values[1..], [3.0, 10.5, 10.0, 10.0]);
}

#[test]
fn parameters_enter_at_a_live_honest_device_of_the_main_mesh() {
    let sides = vec![(0..7).map(NodeId).collect(), (7..9).map(NodeId).collect()];
    let scenario = (create_scenario(9, (0..8).map(|index| (index, index + 1)))
        .set_parameter("limit", &[2.0; 30]))
    .add_fault(FaultKind::Crash, [1], 0.0, 1e4)
    .add_fault(FaultKind::CorruptFirmware(FirmwareMode::Nan), [2], 0.0, 1e4)
    .add_fault(FaultKind::Partition { sides, one_way: false }, [], 0.0, 1e4);
    let submissions = Workload::new(&scenario, 1).parameters;
    assert!(
        submissions.iter().map(|submission| submission.at_s).eq((0..30).map(|cycle| f64::from(cycle) * 60.0))
    );
    assert!(submissions.iter().all(|submission| (3..7).contains(&submission.node.0)));
}
