//! The power method.

use std::sync::Arc;

use nexmoor::manifest::{Setting, SparseMatrix};

use crate::*;

type Dense = [[f64; NODE_COUNT as usize]; NODE_COUNT as usize];

fn build_dense(get_weight: impl Fn(u32, u32) -> f64) -> Dense {
    let mut dense = Dense::default();
    for (first, second) in EDGES {
        dense[first as usize][second as usize] = get_weight(first, second);
        dense[second as usize][first as usize] = get_weight(first, second);
    }
    dense
}

fn compute_eigenvalue(dense: &Dense) -> Vec<Vec<f64>> {
    let (mut vector, mut eigenvalue) = ([1.0; NODE_COUNT as usize], 0.0);
    for _ in 0..5000 {
        let product =
            dense.map(|row| row.iter().zip(vector).map(|(entry, element)| entry * element).sum::<f64>());
        eigenvalue = product[0] / vector[0];
        vector = std::array::from_fn(|index| (vector[index] + product[index]) / (vector[0] + product[0]));
    }
    repeat_for_devices(vec![eigenvalue])
}

fn build_matrix_scenario(dense: &Dense) -> Scenario {
    let matrix = SparseMatrix {
        row_offsets: (0..=NODE_COUNT).map(|row| row * NODE_COUNT).collect(),
        columns: (0..NODE_COUNT).cycle().take(dense.as_flattened().len()).collect(),
        values: dense.as_flattened().to_vec(),
    };
    let mut scenario = build_scenario("processor = 'power_method'", 1);
    scenario.deployment.workflow.stages[0]
        .settings
        .insert("matrix".into(), Setting::Matrix(Arc::new(matrix)));
    scenario
}

#[test]
fn the_eigenvalue_includes_the_inputs_and_survives_restarts() {
    let mut dense = build_dense(|_, _| 1.0);
    list_contributors().for_each(|index| dense[index as usize][index as usize] = get_input(0, index)[2]);
    let mut simulation = start_with_restarts("processor = 'power_method'\ndiagonal = 'y'", 1);
    assert_settles(&mut simulation, &compute_eigenvalue(&dense));
}

#[test]
fn the_eigenvalue_of_a_weighted_matrix_is_found() {
    let dense = build_dense(|first, second| f64::from(1 + (3 * first + second) % 5));
    let mut simulation = Simulation::new(&build_matrix_scenario(&dense), 2).unwrap();
    assert_settles(&mut simulation, &compute_eigenvalue(&dense));
}

#[test]
fn a_matrix_that_breaks_the_bound_is_refused() {
    for (row, column, value, expected) in
        [(0, 1, 2.0, "transpose"), (0, 11, 1.0, "no radio link"), (0, 0, -1.0, "must be from 0")]
    {
        let mut dense = build_dense(|_, _| 1.0);
        dense[row][column] = value;
        let error = Simulation::new(&build_matrix_scenario(&dense), 1).err().expect(expected).to_string();
        assert!(error.contains(expected), "{error}");
    }
}

/// Device 6 of a grid of 8 x 2 stops when the estimate is close to the eigenvalue, and its unit moves.
#[test]
fn a_moved_unit_does_not_restart_the_iteration() {
    let eigenvalue = 1.0 + 2.0 * (std::f64::consts::PI / 9.0).cos();
    for (seed, kind, duration_s) in [(1, FaultKind::Pause, 15.0), (2, FaultKind::Crash, 400.0)] {
        let workflow =
            parse_workflow(&format!("{HEADER}[[stage]]\nname = 'result'\nprocessor = 'power_method'"));
        let edges = (0..8).map(|row| (2 * row, 2 * row + 1)).chain((0..14).map(|node| (node, node + 2)));
        let scenario = Scenario::new(Deployment::from_edges(16, edges, workflow.unwrap()))
            .add_readings(0, |index| get_input(0, index));
        let compute_shortfall = |simulation: &Simulation| {
            eigenvalue - get_answer(simulation, 0, 0).value.as_ref().map_or(0.0, |value| value[0])
        };
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        assert!(simulation.wait_until(100.0, |simulation| compute_shortfall(simulation) < 1e-3));
        let fault_s = simulation.get_time_s();
        let scenario = scenario.add_fault(kind, [6], fault_s, fault_s + duration_s);
        let mut simulation = Simulation::new(&scenario, seed).unwrap();
        simulation.run_until(fault_s + 1.0);
        assert_eq!(get_answer(&simulation, 0, 0).reason, Some(Reason::InProgress));
        let is_settled =
            simulation.wait_until(200.0, |simulation| get_answer(simulation, 0, 0).reason.is_none());
        assert!(is_settled && compute_shortfall(&simulation).abs() < 1e-6 * eigenvalue, "seed {seed}");
    }
}
