//! The direct method.

use nexmoor_core::NodeId;
use nexmoor_core::manifest::Setting;

use crate::driver::{Driver, assert_settles, keep_payload};
use crate::problem::{Matrix, Problem, Random};

#[test]
fn poisson_and_advection_diffusion_settle_in_one_sweep() {
    for peclet_number in [0.0, 1.5, 30.0] {
        let driver =
            assert_settles(Problem::new(Matrix::build_advection(22, peclet_number), "direct"), "direct");
        assert_eq!(driver.queries.len(), 1, "Peclet number {peclet_number}");
    }
}

#[test]
fn stiff_and_heterogeneous_aquifers_settle() {
    let mut random = Random(1);
    assert_settles(Problem::new(Matrix::build_diffusion(22, 0.008, || 3.0), "direct"), "direct");
    let matrix = Matrix::build_diffusion(22, 0.01, || 10_f64.powf(6.0 * random.draw_fraction() - 3.0));
    assert_settles(Problem::new(matrix, "direct"), "direct");
}

#[test]
fn an_ill_conditioned_system_with_both_signs_settles_in_extended_precision() {
    let mut random = Random(4);
    let matrix = Matrix::build_diffusion(22, 1e-3, || 10_f64.powf(10.0 * random.draw_fraction() - 5.0));
    let driver = assert_settles(Problem::new(matrix, "direct"), "direct");
    assert!(
        driver.report[0].contains("extended precision") && driver.queries.len() == 1,
        "{:?}",
        driver.report
    );
}

#[test]
fn rows_without_a_pivot_in_their_zone_are_delayed() {
    let (mut matrix, mut random) = (Matrix::build_advection(14, 0.0), Random(2));
    for (row, entries) in matrix.0.iter_mut().enumerate() {
        entries.remove(&row);
        entries.values_mut().for_each(|value| *value = 0.5 + random.draw_fraction());
    }
    assert_settles(Problem::new(matrix, "direct"), "direct");
    let cyclic_shift = Matrix((0..144).map(|row| [((row + 50) % 144, 2.0)].into()).collect());
    assert_settles(Problem::new(cyclic_shift, "direct"), "direct");
}

#[test]
fn random_one_way_couplings_across_the_mesh_settle() {
    for seed in 0..10 {
        let (mut problem, mut random) = (Problem::build_aquifer(13, "direct"), Random(seed));
        for _ in 0..60 {
            let [row, column] = [0; 2].map(|_| (169.0 * random.draw_fraction()) as usize);
            problem.matrix.add_entry(row, column, 8.0 * random.draw_fraction() - 4.0);
        }
        assert_settles(problem, "direct");
    }
}

#[test]
fn rows_of_very_different_scale_settle() {
    let mut problem = Problem::build_aquifer(12, "direct");
    for (row, entries) in problem.matrix.0.iter_mut().enumerate() {
        let scale = 10_f64.powi(row as i32 % 41 - 20);
        entries.values_mut().for_each(|value| *value *= scale);
        (problem.constant[row], problem.sources[row]) = (problem.constant[row] * scale, Some(0.0));
    }
    assert_settles(problem, "direct");
}

#[test]
fn absent_zones_keep_their_constant_part() {
    let mut problem = Problem::build_aquifer(24, "direct");
    (0..576)
        .filter(|node| (node / 24 < 12 && node % 24 < 12) || node % 17 == 0)
        .for_each(|node| problem.sources[node] = None);
    assert_settles(problem, "direct");
}

#[test]
fn a_point_source_settles_where_the_solution_has_decayed_to_nothing() {
    let mut problem = Problem::new(Matrix::build_diffusion(22, 50.0, || 1.0), "direct");
    (problem.constant, problem.sources) = (vec![0.0; 484], vec![Some(0.0); 484]);
    let estimates = assert_settles(problem.clone(), "direct").run_round(&keep_payload).unwrap();
    assert!(estimates.values().all(|estimate| estimate.values == [0.0] && estimate.relative_error == 0.0));
    problem.sources[0] = Some(1e6);
    assert_settles(problem, "direct");
}

#[test]
fn a_short_encoding_that_misses_the_tolerance_is_repeated_at_full_precision() {
    let problem = Problem::build_aquifer(12, "direct").with_setting("value_bytes", Setting::Number(3.0));
    assert_eq!(assert_settles(problem, "direct").queries.len(), 2);
}

#[test]
fn only_vectors_that_leave_a_region_are_quantized() {
    for (region_size, expected_sweep_count) in [(40, 2), (144, 1)] {
        let problem = Problem { region_size, ..Problem::build_aquifer(12, "direct") };
        let driver = assert_settles(problem.with_setting("value_bytes", Setting::Number(3.0)), "direct");
        assert_eq!(driver.queries.len(), expected_sweep_count, "region_size {region_size}");
    }
}

#[test]
fn the_cell_answer_holds_the_rows_of_excluded_devices() {
    let mut problem =
        Problem::build_aquifer(6, "direct").with_setting("answer", Setting::Text("cell".into()));
    problem.sources[1] = None;
    let exact = problem.solve_exactly();
    let estimate = &Driver::new(problem).unwrap().run_round(&keep_payload).unwrap()[&NodeId(0)];
    assert_eq!(estimate.values.len(), 9);
    for (row, value) in [0, 1, 2, 6, 7, 8, 12, 13, 14].into_iter().zip(&estimate.values) {
        assert!((value - exact[row]).abs() <= estimate.absolute_error);
    }
}

#[test]
fn preparing_one_device_changes_no_result() {
    let [mut prepared, mut unprepared] =
        [0; 2].map(|_| Driver::new(Problem::build_aquifer(14, "direct")).unwrap());
    prepared.algorithm.prepare_device(&prepared.mesh, NodeId(100));
    assert_eq!(prepared.run_round(&keep_payload), unprepared.run_round(&keep_payload));
}
