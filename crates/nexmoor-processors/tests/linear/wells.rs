//! Wells: each device's varying part applies exactly once, whichever devices hold the rows.

use std::collections::BTreeMap;

use nexmoor_core::stage::{Context, Member, Step};
use nexmoor_core::{NodeId, Reason, ZoneId};

use crate::driver::{Driver, assert_refused, assert_settles, keep_payload};
use crate::problem::{Matrix, Problem, Random, build_mesh};

/// Returns `x = source` on four devices, whose sources add up to 2.5.
fn build_identity(row_devices: &[usize], method: &str) -> Problem {
    let matrix = Matrix((0..row_devices.len()).map(|row| [(row, 1.0)].into()).collect());
    Problem {
        side: 2,
        constant: vec![0.0; row_devices.len()],
        sources: [2.0, 0.25, 0.25, 0.0].map(Some).into(),
        row_devices: row_devices.into(),
        ..Problem::new(matrix, method)
    }
}

#[test]
fn a_scalar_on_several_rows_or_none_is_refused() {
    assert_refused(build_identity(&[0, 0, 0, 0, 1, 2, 3], "auto"), "row_devices", "holds 4 rows");
    assert_refused(
        build_identity(&[1, 2, 3], "auto"),
        "row_devices",
        "device 0 has one varying value and holds 0",
    );
}

#[test]
fn an_ambiguous_stage_that_was_already_planned_builds_and_does_not_settle() {
    let problem = build_identity(&[0, 0, 1, 2, 3], "direct");
    let (mesh, spec) = (build_mesh(2, 0, problem.period), problem.to_spec());
    let algorithm =
        nexmoor_processors::build_registry().get_factory(&spec).unwrap().build(&mesh, &spec).unwrap();
    let context = Context {
        mesh: &mesh,
        parameters: &[],
        contributor_count: 1,
        inactive: &[],
        cycle: None,
        state: Default::default(),
    };
    let Ok(Step::Sweep(query)) = algorithm.begin(&context, None) else { panic!("expected a sweep") };
    let members = [Member::new(NodeId(0), Some(&[2.0]))];
    let error = algorithm.reduce_cell(&context, &query, ZoneId::ROOT, &members, &[]).unwrap_err();
    assert!(error.reason == Reason::ProcessorError && error.message.contains("wells.csv"), "{error}");
}

#[test]
fn shares_that_lose_or_duplicate_a_source_are_refused() {
    for shares in [[0.5, 0.25], [1.0, 1.0], [1.5, -0.5]] {
        let wells = Some(Matrix(vec![(0..).zip(shares).collect(); 4]));
        assert_refused(Problem { wells, ..build_identity(&[0, 1], "auto") }, "wells", "shares of device 0");
    }
    let wells = Some(Matrix(vec![[(2, 1.0)].into(); 4]));
    assert_refused(Problem { wells, ..build_identity(&[0, 1], "auto") }, "wells", "at most 2");
}

#[test]
fn wells_in_any_rows_settle_with_a_true_bound() {
    for (seed, (side, method)) in (0..12)
        .zip([(1, "direct"), (7, "direct"), (1, "block_jacobi"), (7, "block_jacobi")].repeat(3))
        .chain((0..12).zip([(1, "jacobi"), (7, "jacobi")].repeat(6)))
    {
        let (mut problem, mut random) =
            (Problem { side, ..Problem::build_aquifer(14, method) }, Random(seed));
        problem.row_devices = (0..196).map(|row| row / 7 % (side * side)).collect();
        let draw_wells = |device: usize| {
            let mut wells = BTreeMap::new();
            for share in [&[0.5, 0.3, 0.2][..], &[1.0], &[0.0], &[1.0, 0.0], &[]][device % 5] {
                *wells.entry((196.0 * random.draw_fraction()) as usize).or_default() += share;
            }
            wells
        };
        problem.wells = Some(Matrix((0..side * side).map(draw_wells).collect()));
        problem.sources.truncate(side * side);
        if seed >= 8 {
            problem.constant = random.draw_vector(196, -1.0..1.0);
            problem.sources.iter_mut().skip(5).step_by(11).for_each(|source| *source = None);
        }
        let driver = assert_settles(problem, method);
        assert_eq!(driver.queries.len(), 1, "seed {seed}");
    }
}

#[test]
fn many_devices_pump_from_one_row() {
    for (method, (side, grid_side)) in ["direct", "jacobi", "block_jacobi"]
        .into_iter()
        .flat_map(|method| [(12, 3), (20, 10), (24, 4)].map(|sides| (method, sides)))
    {
        let block = side / grid_side;
        let get_row = |device: usize| device / side / block * grid_side + device % side / block;
        let problem = Problem {
            side,
            sources: Random(1).draw_vector(side * side, 0.0..1.0).into_iter().map(Some).collect(),
            row_devices: (0..grid_side * grid_side)
                .map(|row| block * (row / grid_side * side + row % grid_side))
                .collect(),
            wells: Some(Matrix((0..side * side).map(|device| [(get_row(device), 1.0)].into()).collect())),
            ..Problem::build_aquifer(grid_side, method)
        };
        let driver = assert_settles(problem, method);
        assert_eq!(driver.queries.len(), 1, "{method}, side {side}");
    }
}

#[test]
fn a_large_source_does_not_raise_the_floor_of_the_relative_error() {
    let mut problem = build_identity(&[1, 2], "direct");
    problem.wells = Some(Matrix([0, 0, 1, 1].map(|row| [(row, 1.0)].into()).into()));
    (problem.constant, problem.sources) = (vec![-1e9, 1e-3], [1e9, 0.0, 0.0, 0.0].map(Some).into());
    for estimate in Driver::new(problem).unwrap().run_round(&keep_payload).unwrap().values() {
        assert!(estimate.relative_error >= estimate.absolute_error / 1e-3, "{estimate:?}");
    }
}

/// A manifest for a new period applies while the cycles still have the former length.
#[test]
fn the_volume_of_a_cycle_is_converted_to_the_period_of_the_system() {
    let problem = build_identity(&[0, 1, 2, 3], "direct");
    let period_s = nexmoor_core::manifest::Setting::Number(4.0 * problem.period.as_secs_f64());
    let mut driver = Driver::new(problem.with_setting("period_s", period_s)).unwrap();
    driver.cycle = Some(7);
    let estimate = &driver.run_round(&keep_payload).unwrap()[&NodeId(0)];
    assert!((estimate.values[0] - 8.0).abs() <= 1e-5, "{estimate:?}");
}
