//! Jacobi on every device, its check, and the turn to the direct method.

use std::cell::Cell;

use nexmoor_core::ZoneId;
use nexmoor_core::manifest::Setting;
use nexmoor_core::stage::Payload;

use crate::driver::{Driver, assert_refused, assert_settles, keep_payload, scale_payload};
use crate::problem::{Matrix, Problem};

const CORRUPT_UNIT: ZoneId = ZoneId(65);

fn list_moves(driver: &Driver) -> &[(u32, u8)] {
    &driver.queries.last().unwrap().iteration.as_ref().unwrap().moves
}

#[test]
fn the_first_check_passes_under_any_delay() {
    for (cancels_echo, delivery_probability) in [(true, 1.0), (true, 0.3), (true, 0.02), (false, 0.3)] {
        let problem = Problem::build_aquifer(16, "jacobi");
        let mut driver =
            Driver::new(problem.with_setting("echo_cancellation", Setting::Flag(cancels_echo))).unwrap();
        driver.delivery_probability = delivery_probability;
        driver.assert_round_settles("jacobi", &keep_payload);
        assert_eq!(driver.queries.len(), 1, "delivery_probability {delivery_probability}");
    }
}

#[test]
fn echo_cancellation_and_a_warm_start_each_save_publications() {
    let problem = Problem::build_aquifer(12, "jacobi");
    let textbook =
        assert_settles(problem.clone().with_setting("echo_cancellation", Setting::Flag(false)), "jacobi");
    let mut driver = assert_settles(problem, "jacobi");
    let cold_count = driver.publication_count;
    assert!(3 * cold_count < 2 * textbook.publication_count, "{cold_count}, {}", textbook.publication_count);
    driver.problem.sources[0] = Some(-3.0);
    driver.problem.sources[100] = None;
    driver.assert_round_settles("jacobi", &keep_payload);
    assert!(driver.queries.len() == 1 && 10 * driver.publication_count < 9 * cold_count);
}

#[test]
fn solutions_that_change_sign_settle() {
    let aquifer = Problem::build_aquifer(12, "jacobi");
    let overdrawn =
        Problem { sources: (0..144).map(|node| Some(-f64::from(node))).collect(), ..aquifer.clone() };
    assert!(assert_settles(overdrawn, "jacobi").queries.len() <= 2);
    let zero = Problem { constant: vec![0.0; 144], sources: vec![Some(0.0); 144], ..aquifer.clone() };
    let mut point_source = zero.clone();
    point_source.sources[0] = Some(5.0);
    for problem in [Problem::new(aquifer.matrix, "jacobi"), zero, point_source] {
        assert_eq!(assert_settles(problem, "jacobi").queries.len(), 1);
    }
}

#[test]
fn h_matrices_of_any_sign_pattern_and_scaling_settle() {
    let mut mixed = Matrix::build_diffusion(10, 0.5, || 1.0);
    for (row, entries) in mixed.0.iter_mut().enumerate() {
        for (column, entry) in entries {
            *entry *= [1.0, -1.0, 1.0, 1.0, 1.0][(row + 2 * column) % 5] * [1.0, 3.0, 0.5][column % 3];
        }
    }
    for matrix in [Matrix::build_advection(10, 0.0), Matrix::build_advection(10, 2.0), mixed] {
        assert_eq!(assert_settles(Problem::new(matrix, "jacobi"), "jacobi").queries.len(), 1);
    }
}

#[test]
fn intermittent_garbage_is_rejected_and_the_first_check_passes() {
    for factor in [1e300, 1e6, -1e4] {
        let (mut driver, count) = (Driver::new(Problem::build_aquifer(12, "jacobi")).unwrap(), Cell::new(0));
        driver.assert_round_settles("jacobi", &|unit, is_commit, payload| {
            let is_garbage = unit == CORRUPT_UNIT && !is_commit && count.replace(count.get() + 1) % 7 == 0;
            scale_payload(payload, if is_garbage { factor } else { 1.0 })
        });
        assert_eq!(driver.queries.len(), 1, "factor {factor}");
    }
}

#[test]
fn the_rows_of_a_corrupt_device_move() {
    let alterations: [&dyn Fn(bool, Payload) -> Option<Payload>; 8] = [
        &|_, payload| scale_payload(payload, 1.001),
        &|_, payload| scale_payload(payload, 1e100),
        &|_, payload| scale_payload(payload, 1e300),
        &|_, payload| scale_payload(payload, 0.0),
        &|_, payload| Some(Payload { bytes: vec![0x40; 9], ..payload }),
        &|_, _| Some(Payload::from(vec![50.0; 9])),
        &|is_commit, payload| scale_payload(payload, if is_commit { 1.00001 } else { 1.0 }),
        &|is_commit, payload| scale_payload(payload, if is_commit { 1.0 } else { -3.0 }),
    ];
    for (index, alter) in alterations.iter().enumerate() {
        let mut driver = Driver::new(Problem::build_aquifer(12, "jacobi")).unwrap();
        driver.assert_round_settles("jacobi", &|unit, is_commit, payload| {
            if unit == CORRUPT_UNIT { alter(is_commit, payload) } else { Some(payload) }
        });
        assert!((2..=3).contains(&driver.queries.len()), "alteration {index}: {:?}", list_moves(&driver));
    }
}

#[test]
fn only_the_silent_device_moves_when_its_peers_time_out() {
    let mut driver = Driver::new(Problem::build_aquifer(12, "jacobi")).unwrap();
    driver.assert_round_settles("jacobi", &|unit, _, payload| (unit != CORRUPT_UNIT).then_some(payload));
    assert_eq!((driver.queries.len(), list_moves(&driver)), (2, &[(CORRUPT_UNIT.0, 1)][..]));
}

#[test]
fn auto_turns_to_the_direct_method_after_a_failed_check() {
    let mut driver = assert_settles(Problem::build_aquifer(6, "auto"), "jacobi");
    driver.assert_round_settles("direct", &|unit, _, payload| (unit != ZoneId(20)).then_some(payload));
    assert_eq!(
        driver.queries.iter().map(|query| query.iteration.is_some()).collect::<Vec<_>>(),
        [true, false]
    );
}

#[test]
fn auto_turns_to_the_direct_method_if_the_period_has_no_time_for_another_attempt() {
    let problem = Problem { period: std::time::Duration::from_secs(21), ..Problem::build_aquifer(6, "auto") };
    let mut driver = Driver::with_planned_period(std::time::Duration::from_secs(300), problem).unwrap();
    driver.assert_round_settles("direct", &|unit, _, payload| {
        scale_payload(payload, if unit == ZoneId(20) { 1.001 } else { 1.0 })
    });
    assert!(driver.queries[0].iteration.is_some());
}

#[test]
fn a_cell_whose_values_exceed_a_message_is_refused() {
    let wells = Some(Matrix(vec![[(0, 1.0)].into()]));
    let problem =
        Problem { side: 1, wells, row_devices: vec![0; 1369], ..Problem::build_aquifer(37, "jacobi") };
    assert_refused(problem.with_setting("unit", Setting::Text("device".into())), "method", "1369 values");
}

#[test]
fn a_method_that_is_set_turns_to_the_direct_one_after_four_failed_checks() {
    for method in ["jacobi", "block_jacobi"] {
        let mut driver = Driver::new(Problem::build_aquifer(12, method)).unwrap();
        // No move helps, since every host commits wrong values.
        driver.corrupts_moved_units = true;
        driver.assert_round_settles("direct", &|_, is_commit, payload| {
            scale_payload(payload, if is_commit { 1.001 } else { 1.0 })
        });
        assert_eq!(driver.queries.iter().filter(|query| query.iteration.is_some()).count(), 4, "{method}");
    }
}
