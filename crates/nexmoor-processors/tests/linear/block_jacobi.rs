//! Block Jacobi and its check.

use nexmoor_core::manifest::Setting;
use nexmoor_core::stage::{Payload, Placement};
use nexmoor_core::{NodeId, ZoneId};

use crate::driver::{Driver, assert_settles, keep_payload, scale_payload};
use crate::problem::{Matrix, Problem, Random};

#[test]
fn the_first_check_passes_for_every_overlap_and_delay() {
    for (overlap, delivery_probability) in [(0, 0.5), (1, 0.3), (3, 1.0), (3, 0.02)] {
        let problem = Problem::build_aquifer(24, "block_jacobi")
            .with_setting("overlap", Setting::Number(overlap.into()));
        let mut driver = Driver::new(problem).unwrap();
        driver.delivery_probability = delivery_probability;
        driver.assert_round_settles("block_jacobi", &keep_payload);
        assert_eq!(driver.queries.len(), 1, "overlap {overlap}");
    }
}

#[test]
fn solutions_that_change_sign_pass_the_first_check() {
    let aquifer = Problem::build_aquifer(20, "block_jacobi");
    let overdrawn =
        Problem { sources: (0..400).map(|node| Some(-0.4 * f64::from(node))).collect(), ..aquifer.clone() };
    let mut point_source =
        Problem { constant: vec![0.0; 400], sources: vec![Some(0.0); 400], ..aquifer.clone() };
    point_source.sources[0] = Some(5.0);
    for problem in [Problem::new(aquifer.matrix, "block_jacobi"), overdrawn, point_source] {
        assert_eq!(assert_settles(problem, "block_jacobi").queries.len(), 1);
    }
}

fn build_sharded(problem: Problem) -> Problem {
    problem
        .with_setting("method", Setting::Text("jacobi".into()))
        .with_setting("unit", Setting::Text("shard".into()))
}

#[test]
fn shards_pass_the_first_check_on_their_operands_alone() {
    let aquifer = Problem::build_aquifer(24, "jacobi");
    let overdrawn =
        Problem { sources: (0..576).map(|node| Some(-0.4 * f64::from(node))).collect(), ..aquifer.clone() };
    let mut driver = assert_settles(build_sharded(aquifer), "block_jacobi");
    assert_eq!(driver.queries[0].iteration.as_ref().unwrap().placement, Placement::Shard);
    assert_eq!(driver.queries.len(), 1);
    driver.problem.sources[7] = Some(-30.0);
    driver.delivery_probability = 0.1;
    driver.assert_round_settles("block_jacobi", &keep_payload);
    assert_eq!(driver.queries.len(), 1);
    // The planner has expected no value near 0, so the first operands are too coarse.
    assert!(assert_settles(build_sharded(overdrawn), "block_jacobi").queries.len() <= 2);
}

#[test]
fn poisson_and_upwind_advection_settle() {
    for peclet_number in [0.0, 2.0] {
        assert_settles(
            Problem::new(Matrix::build_advection(12, peclet_number), "block_jacobi"),
            "block_jacobi",
        );
    }
}

#[test]
fn a_warm_start_follows_changed_inputs() {
    let mut driver = assert_settles(Problem::build_aquifer(20, "block_jacobi"), "block_jacobi");
    driver.problem.sources[0] = Some(-30.0);
    driver.problem.sources[200] = None;
    driver.assert_round_settles("block_jacobi", &keep_payload);
    assert_eq!(driver.queries.len(), 1);
}

#[test]
fn a_corrupt_host_fails_the_check_and_is_replaced() {
    let alterations: [&dyn Fn(bool, Payload) -> Option<Payload>; 9] = [
        &|_, payload| scale_payload(payload, 1.001),
        &|_, payload| scale_payload(payload, 1e100),
        &|_, payload| scale_payload(payload, 1e305),
        &|_, payload| scale_payload(payload, 0.0),
        &|_, _| None,
        &|_, payload| Some(Payload { bytes: payload.bytes[..9].to_vec(), ..payload }),
        &|_, _| Some(Payload::from(vec![50.0; 9])),
        &|is_commit, payload| scale_payload(payload, if is_commit { 1.00001 } else { 1.0 }),
        &|is_commit, payload| scale_payload(payload, if is_commit { 1.0 } else { -3.0 }),
    ];
    let mut driver = Driver::new(Problem::build_aquifer(24, "block_jacobi")).unwrap();
    let corrupt_unit = driver.get_unit(NodeId(250));
    for (index, alter) in alterations.iter().enumerate() {
        driver.saved_states.clear();
        let tamper = |unit: ZoneId, is_commit, payload| {
            if unit == corrupt_unit { alter(is_commit, payload) } else { Some(payload) }
        };
        driver.assert_round_settles("block_jacobi", &tamper);
        assert!(
            (2..=3).contains(&driver.queries.len()),
            "alteration {index}: {} sweeps",
            driver.queries.len()
        );
    }
}

#[test]
fn mutated_publications_and_commits_never_settle_wrongly() {
    let mut driver = Driver::new(Problem::build_aquifer(12, "block_jacobi")).unwrap();
    let (random, corrupt_unit) = (std::cell::RefCell::new(Random(5)), driver.get_unit(NodeId(65)));
    let tamper = |unit: ZoneId, _, mut payload: Payload| {
        let [position, byte] = [payload.bytes.len(), 256]
            .map(|limit| (limit as f64 * random.borrow_mut().draw_fraction()) as usize);
        if unit == corrupt_unit {
            payload.bytes[position] = byte as u8;
        }
        Some(payload)
    };
    for _ in 0..100 {
        driver.assert_round_settles("block_jacobi", &tamper);
    }
}

#[test]
fn only_the_silent_host_moves_when_its_peers_time_out() {
    let mut driver = Driver::new(Problem::build_aquifer(24, "block_jacobi")).unwrap();
    let silent_unit = driver.get_unit(NodeId(250));
    driver.assert_round_settles("block_jacobi", &|unit, _, payload| (unit != silent_unit).then_some(payload));
    assert_eq!(driver.queries.last().unwrap().iteration.as_ref().unwrap().moves, [(silent_unit.0, 1)]);
}

#[test]
fn a_host_that_always_claims_a_timeout_is_replaced() {
    let mut driver = Driver::new(Problem::build_aquifer(12, "block_jacobi")).unwrap();
    let corrupt_unit = driver.get_unit(NodeId(65));
    driver.assert_round_settles("block_jacobi", &|unit, is_commit, mut payload| {
        if unit != corrupt_unit || !is_commit {
            return Some(payload);
        }
        *payload.bytes.last_mut().unwrap() = 0;
        scale_payload(payload, 1.001)
    });
    assert_eq!(driver.queries.len(), 3);
}

#[test]
fn a_stiff_system_does_not_settle_early() {
    let mut driver =
        Driver::new(Problem::new(Matrix::build_diffusion(12, 1e-5, || 3.0), "block_jacobi")).unwrap();
    driver.max_sweep_count = 2;
    assert_eq!(driver.run_round(&keep_payload), None);
}

#[test]
fn two_silent_hosts_turn_the_round_to_the_direct_method() {
    let mut driver = Driver::new(Problem::build_aquifer(24, "block_jacobi")).unwrap();
    let silent_units = [0, 575].map(|node| driver.get_unit(NodeId(node)));
    driver.assert_round_settles("direct", &|unit, _, payload| {
        (!silent_units.contains(&unit)).then_some(payload)
    });
    assert_eq!(driver.queries.iter().filter(|query| query.iteration.is_some()).count(), 1);
}
