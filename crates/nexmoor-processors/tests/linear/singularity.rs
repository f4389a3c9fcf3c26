//! Matrices that are singular within the rounding of their entries.

use nexmoor_core::manifest::Setting;

use crate::driver::{Driver, assert_refused, assert_settles};
use crate::problem::{Matrix, Problem, Random};

type Format = fn(f64) -> String;

const SEVEN_DIGITS: Format = |value| format!("{value:.6e}");
const FORMATS: [Format; 9] = [
    |value| format!("{value:.3e}"),
    |value| format!("{value:.5e}"),
    SEVEN_DIGITS,
    |value| format!("{value:.9e}"),
    |value| format!("{value:.3}"),
    |value| format!("{value:.6}"),
    |value| (value as f32).to_string(),
    |value| f64::from(value as f32).to_string(),
    |value| value.to_string(),
];

fn build_rounded_problem(mut matrix: Matrix, format: Format) -> Problem {
    matrix
        .0
        .iter_mut()
        .flat_map(|row| row.values_mut())
        .for_each(|value| *value = format(*value).parse().unwrap());
    Problem::new(matrix, "direct")
}

fn build_aquifer(side: usize, storage: f64, seed: u64) -> Matrix {
    let mut random = Random(seed);
    Matrix::build_diffusion(side, storage, || 10_f64.powf(2.0 * random.draw_fraction() - 1.0))
}

#[test]
fn a_rounded_aquifer_without_a_fixed_head_or_storage_is_refused() {
    for (format, seed) in FORMATS.into_iter().flat_map(|format| (0..4).map(move |seed| (format, seed))) {
        let problem = build_rounded_problem(build_aquifer(4 + 3 * seed as usize, 0.0, seed), format);
        assert_refused(problem, "matrix", "no fixed head or storage");
    }
    let uniform = Matrix::build_diffusion(6, 0.0, || 1.0 / 3.0);
    assert_refused(build_rounded_problem(uniform, SEVEN_DIGITS), "matrix", "within the 7 significant digits");
}

#[test]
fn a_rounded_aquifer_with_storage_or_one_fixed_head_is_accepted() {
    for format in FORMATS {
        let mut fixed_head = build_aquifer(12, 0.0, 1);
        fixed_head.0[77] = [(77, 1.0)].into();
        for matrix in [fixed_head, build_aquifer(12, 0.008, 1)] {
            Driver::new(build_rounded_problem(matrix, format)).unwrap();
        }
    }
}

#[test]
fn the_part_behind_a_barrier_is_named() {
    for barrier_conductance in [0.0, 1e-9, 1e-6] {
        let mut matrix = build_aquifer(6, 0.0, 2);
        (0..24).for_each(|row| matrix.add_entry(row, row, 0.5));
        for (first, second) in (18..24).zip(24..30) {
            let change = barrier_conductance + matrix.0[first][&second];
            for (row, column) in [(first, second), (second, first)] {
                matrix.add_entry(row, row, change);
                matrix.add_entry(row, column, -change);
            }
        }
        let cause =
            "rows 25, 26, 27, 28, 29 and 7 more (at devices 24, 25, 26, 27, 28 and 7 more) has no fixed head";
        assert_refused(build_rounded_problem(matrix, SEVEN_DIGITS), "matrix", cause);
    }
}

#[test]
fn a_rounded_matrix_with_a_dependent_row_is_refused() {
    for seed in 0..20 {
        let mut random = Random(seed);
        let mut matrix =
            Matrix((0..9).map(|_| (0..).zip(random.draw_vector(9, -1.0..1.0)).collect()).collect());
        assert_settles(build_rounded_problem(matrix.clone(), SEVEN_DIGITS), "direct");
        let weights = random.draw_vector(8, -1.0..1.0);
        let combine_rows =
            |column| (column, matrix.0.iter().zip(&weights).map(|(row, weight)| weight * row[&column]).sum());
        matrix.0[8] = (0..9).map(combine_rows).collect();
        assert_refused(build_rounded_problem(matrix, SEVEN_DIGITS), "matrix", "linearly dependent");
    }
}

#[test]
fn short_exact_entries_with_little_storage_are_accepted() {
    let mut one_leak = Matrix::build_diffusion(6, 0.0, || 0.25);
    one_leak.add_entry(14, 14, 1e-6);
    Driver::new(Problem::new(one_leak, "direct")).unwrap();
    for (conductance, storage) in [(1.0, 1e-6), (1.25, 0.01), (0.125, 0.001)] {
        Driver::new(Problem::new(Matrix::build_diffusion(6, storage, || conductance), "direct")).unwrap();
    }
}

#[test]
fn assume_exact_matrix_admits_only_a_nonsingular_matrix() {
    let build_problem = |storage| Problem::new(Matrix::build_diffusion(6, storage, || 1.234_567), "direct");
    let assume_exact = |problem: Problem| problem.with_setting("assume_exact_matrix", Setting::Flag(true));
    assert_refused(build_problem(1e-6), "matrix", "assume_exact_matrix");
    assert_settles(assume_exact(build_problem(1e-6)), "direct");
    assert_refused(assume_exact(build_problem(0.0)), "matrix", "no fixed head or storage");
}

#[test]
fn a_row_with_a_zero_diagonal_is_accepted_beside_a_much_larger_row() {
    let mut matrix = Matrix((0..9).map(|row| [(row, 1.0)].into()).collect());
    (matrix.0[0], matrix.0[1]) = ([(1, 1e-8)].into(), [(0, 1e8)].into());
    Driver::new(Problem::new(matrix, "direct")).unwrap();
}
