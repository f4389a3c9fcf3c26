//! The planner's choices and refusals.

use nexmoor_core::manifest::Setting;

use crate::driver::{Driver, assert_refused, assert_settles};
use crate::problem::{Matrix, Problem};

#[test]
fn auto_chooses_direct_where_jacobi_is_slow_or_may_diverge() {
    for (matrix, cause) in [
        (Matrix::build_diffusion(20, 0.008, || 3.0), "leaves no time"),
        (Matrix::build_advection(12, 30.0), "cannot run"),
    ] {
        let driver = assert_settles(Problem::new(matrix, "auto"), "direct");
        assert_eq!(driver.queries.len(), 1);
        assert!(driver.report.last().unwrap().contains(cause), "{:?}", driver.report);
    }
}

#[test]
fn auto_settles_a_time_step_whose_heads_are_near_zero() {
    for (side, method) in [(8, "direct"), (20, "jacobi"), (32, "block_jacobi")] {
        let problem = Problem::new(Matrix::build_diffusion(side, 40.0, || 3.0), "auto");
        assert_settles(Problem { period: std::time::Duration::from_secs(900), ..problem }, method);
    }
}

#[test]
fn auto_chooses_jacobi_for_a_time_step_of_a_transient_aquifer() {
    for (side, method) in [(8, "jacobi"), (20, "jacobi"), (32, "block_jacobi")] {
        let (matrix, constant) =
            (Matrix::build_diffusion(side, 40.0, || 3.0), vec![40.0 * 50.0; side * side]);
        let problem = Problem { matrix, constant, ..Problem::build_aquifer(side, "auto") };
        let driver =
            assert_settles(Problem { period: std::time::Duration::from_secs(900), ..problem }, method);
        assert_eq!(driver.queries.len(), 1, "side {side}");
    }
}

#[test]
fn jacobi_takes_shards_as_units_only_where_devices_would_miss_the_deadline() {
    assert_settles(Problem::build_aquifer(20, "jacobi"), "jacobi");
    let stiff = Problem::new(Matrix::build_diffusion(20, 0.05, || 3.0), "jacobi");
    let report = assert_settles(stiff.clone(), "block_jacobi").report;
    assert!(report.last().unwrap().contains("with one for each device"), "{report:?}");
    let report = Driver::new(stiff.with_setting("unit", Setting::Text("device".into()))).unwrap().report;
    assert!(report.last().unwrap().contains("jacobi, as set"), "{report:?}");
}

#[test]
fn the_report_bounds_the_spectral_radius() {
    // Interior rows have off-diagonal sums of 4 and a diagonal of 5, and no row has a larger ratio.
    let report = Driver::new(Problem::new(Matrix::build_diffusion(24, 1.0, || 1.0), "auto")).unwrap().report;
    assert!(report[1].contains("at most 0.7999") || report[1].contains("at most 0.8000"), "{report:?}");
}

#[test]
fn singular_matrices_are_refused_with_the_cause() {
    let refuse = |matrix, cause| assert_refused(Problem::new(matrix, "auto"), "matrix", cause);
    refuse(Matrix::build_diffusion(12, 0.0, || 0.7), "singular");
    refuse(Matrix::build_diffusion(12, 1e-12, || 1.0), "nearly singular");
    let poisson = Matrix::build_advection(12, 0.0);
    let [mut zero_row, mut zero_column, mut repeated_row, mut infinite] = [0; 4].map(|_| poisson.clone());
    zero_row.0[4].clear();
    refuse(zero_row, "row 5 is zero");
    zero_column.0.iter_mut().for_each(|row| row.retain(|column, _| *column != 9));
    refuse(zero_column, "column 10 is zero");
    repeated_row.0[100] = poisson.0[3].clone();
    refuse(repeated_row, "singular");
    infinite.add_entry(2, 3, f64::INFINITY);
    refuse(infinite, "row 3 holds inf");
}

#[test]
fn invalid_settings_are_refused() {
    let problem = Problem::build_aquifer(6, "auto");
    assert_refused(Problem::new(Matrix::build_advection(6, 30.0), "jacobi"), "method", "not an H-matrix");
    assert_refused(Problem { constant: vec![1.0; 35], ..problem.clone() }, "constant", "expected 36");
    assert_refused(Problem { row_devices: vec![36; 36], ..problem.clone() }, "row_devices", "from 0 to 35");
    assert_refused(problem.with_setting("metod", Setting::Flag(true)), "metod", "unknown setting");
}

#[test]
fn a_front_past_the_limit_is_refused() {
    let wells = Some(Matrix(vec![[(0, 1.0)].into()]));
    let problem =
        Problem { side: 1, wells, row_devices: vec![0; 2500], ..Problem::build_aquifer(50, "auto") };
    assert_refused(problem, "matrix", "more than 1800 rows");
}

#[test]
fn auto_chooses_direct_if_the_next_cycle_would_end_the_iteration() {
    let problem = Problem::build_aquifer(6, "auto");
    assert_settles(problem.clone(), "jacobi");
    let driver = assert_settles(Problem { period: std::time::Duration::from_secs(21), ..problem }, "direct");
    assert!(driver.report.last().unwrap().contains("period"), "{:?}", driver.report);
}

#[test]
fn auto_chooses_direct_if_a_stalled_iteration_would_miss_the_deadline() {
    // The slowest run takes 73 s, and the stall before it 51 s, of a deadline of 120 s.
    let driver = assert_settles(Problem::new(Matrix::build_diffusion(6, 0.45, || 1.0), "auto"), "direct");
    assert!(driver.report.last().unwrap().contains("failed check; the deadline"), "{:?}", driver.report);
}
