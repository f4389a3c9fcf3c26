//! Values far below the largest one, and rows far larger than the others.

use std::time::Duration;

use crate::driver::{Driver, assert_settles, keep_payload};
use crate::problem::{Matrix, Problem};

const SMALL_ROW: usize = 65;

/// Returns an aquifer with heads of 50 m, and `small_head_m` at [`SMALL_ROW`].
fn build_drawdown(method: &str, small_head_m: f64) -> Problem {
    let mut problem = Problem::build_aquifer(12, method);
    let get_head = |row: usize| if row == SMALL_ROW { small_head_m } else { 50.0 };
    for (row, entries) in problem.matrix.0.iter().enumerate() {
        let total: f64 = entries.iter().map(|(column, entry)| entry * get_head(*column)).sum();
        problem.sources[row] = Some(total - problem.constant[row]);
    }
    problem
}

#[test]
fn a_small_head_is_within_its_relative_bound() {
    for method in ["direct", "jacobi", "block_jacobi"] {
        let problem = build_drawdown(method, 1.234_567_8e-4);
        let exact = problem.solve_exactly();
        for (node, estimate) in Driver::new(problem).unwrap().run_round(&keep_payload).unwrap() {
            let error = (estimate.values[0] / exact[node.to_index()] - 1.0).abs();
            assert!(
                error <= estimate.relative_error && estimate.relative_error <= 1e-6,
                "{method}: {node:?} has the relative error {error:e}: {estimate:?}"
            );
            assert_eq!(estimate.method, method);
        }
    }
}

#[test]
fn a_head_that_cancels_to_zero_settles_within_the_rounding_error() {
    for method in ["direct", "jacobi", "block_jacobi"] {
        let problem = build_drawdown(method, 0.0);
        let estimates = Driver::new(problem).unwrap().run_round(&keep_payload).unwrap();
        let estimate = estimates.values().nth(SMALL_ROW).unwrap();
        assert!(
            estimate.relative_error <= 1e-6 && estimate.absolute_error <= 5e-11,
            "{method}: {estimate:?}"
        );
    }
}

#[test]
fn a_fixed_head_with_a_penalty_row_settles() {
    let mut problem = Problem::build_aquifer(12, "direct");
    problem.matrix.0[0].insert(0, 1e12);
    problem.constant[0] = 50.0 * 1e12;
    assert_settles(problem, "direct");
}

#[test]
fn jacobi_gets_a_second_attempt_in_a_short_period() {
    let problem = Problem { period: Duration::from_secs(65), ..build_drawdown("jacobi", 1e-3) };
    assert_eq!(assert_settles(problem, "jacobi").queries.len(), 2);
}

#[test]
fn direct_takes_over_if_the_first_attempt_of_jacobi_times_out_in_a_short_period() {
    assert_settles(Problem { period: Duration::from_secs(60), ..build_drawdown("jacobi", 1e-3) }, "direct");
}

#[test]
fn the_attempts_of_block_jacobi_end_within_the_cycle() {
    let matrix = Matrix::build_diffusion(12, 1e-5, || 3.0);
    let problem = Problem { period: Duration::from_secs(60), ..Problem::new(matrix, "block_jacobi") };
    let driver = assert_settles(problem, "direct");
    let plans = driver.queries.iter().filter_map(|query| query.iteration.as_ref());
    let total_hops: u32 = plans.map(|plan| plan.timeout_hops).sum();
    // The cycle has 40 s after its input window, and a hop takes at least the link's delay of 30 ms.
    assert!(total_hops <= 40_000 / 30, "the attempts take {total_hops} hop times");
}
