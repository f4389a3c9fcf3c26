//! Nested caps against an exact solver that works by another method: it repeatedly finds the group whose cap is
//! reached first as all unfixed shares grow together, and fixes that group's shares.

use nexmoor_core::Reason;
use nexmoor_processors::build_registry;
use num::Zero;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::allocation::{FAIRNESS, QUADRATIC, build_irrigation_responses, get_values};
use crate::districts::District;
use crate::driver::{Driver, Inputs, StageRun};
use crate::exact::{Exact, Response, check_bounds, find_level, to_exact};
use crate::readings::{Distribution, build_level_workflow, create_generator};

pub fn solve_by_progressive_filling(
    district: &District,
    mut responses: Vec<Response>,
    caps: &[Option<f64>],
) -> Vec<Exact> {
    let find_saturation_level = |responses: &[Response], group: usize| {
        let members: Vec<_> =
            district.groups[group].iter().map(|device| responses[*device].clone()).collect();
        (find_level(&members, &to_exact(caps[group].unwrap())), group)
    };
    let mut levels: Vec<_> = (0..caps.len()).map(|group| find_saturation_level(&responses, group)).collect();
    let mut shares = vec![Exact::zero(); responses.len()];
    // Fixing shares only raises other groups' levels, so the lowest stored level is final if it is still current.
    while let Some(index) = (0..levels.len()).min_by_key(|index| &levels[*index]) {
        let (stored_level, group) = levels.swap_remove(index);
        let (level, _) = find_saturation_level(&responses, group);
        if level > stored_level {
            levels.push((level, group));
            continue;
        }
        for &device in &district.groups[group] {
            shares[device] = responses[device].compute_share(&level);
            (responses[device].lower, responses[device].upper) =
                (shares[device].clone(), shares[device].clone());
        }
    }
    shares
}

fn build_driver(district: &District, settings: &str) -> Driver {
    Driver::new(&district.build_workflow(settings), district.groups[0].len(), &build_registry()).unwrap()
}

/// Asserts that every error bound holds, and returns the run with its largest relative bound.
fn check_district(
    district: &District,
    inputs: &Inputs,
    caps: &[Option<f64>],
    settings: &str,
) -> (StageRun, f64) {
    let run = build_driver(district, settings).run_round(inputs, caps).unwrap();
    let shares = solve_by_progressive_filling(district, build_irrigation_responses(inputs, settings), caps);
    let bound = check_bounds(run.estimates.iter().zip(shares.chunks(1)), &format!("{caps:?} {settings}"));
    (run, bound)
}

#[test]
fn capped_shares_match_the_exact_solver() {
    for (seed, distribution) in (0..96).zip(Distribution::ALL.into_iter().cycle()) {
        let mut generator = create_generator(seed);
        let node_count = generator.random_range(2..if distribution == Distribution::Wide { 14 } else { 40 });
        let mut inputs = distribution.sample_inputs(&mut generator, node_count);
        inputs.iter_mut().skip(1).filter(|_| generator.random_bool(0.1)).for_each(|input| *input = None);
        let mut devices: Vec<usize> = (0..node_count).collect();
        devices.shuffle(&mut generator);
        let mut district = District::generate(&mut generator, devices, &[2, 3, 2][..=seed as usize / 6 % 3]);
        // Leaves a group with both subgroups and devices of its own.
        district.groups.truncate((district.groups.len() - 1).max(2));
        let caps = district.sample_caps(&inputs, || match generator.random_bool(0.7) {
            true => generator.random(),
            false => *[0.0, 1e-5, 1.0 - 1e-9, 1.0, 1.5].choose(&mut generator).unwrap(),
        });
        let (run, bound) =
            check_district(&district, &inputs, &caps, [QUADRATIC, FAIRNESS][seed as usize / 48]);
        assert!(bound <= 1e-6 && run.sweeps.len() <= 2, "seed {seed}: bound {bound:e}, {:?}", run.sweeps);
    }
}

#[test]
fn a_capped_farm_leaves_its_water_to_the_others() {
    let district = District { groups: vec![vec![0, 1, 2, 3, 4], vec![0, 1, 2], vec![0], vec![4]] };
    let inputs = vec![Some(vec![0.25, 1.0, 0.0, 20.0]); 5];
    let run = build_driver(&district, "").run_round(&inputs, &[17.0, 9.0, 1.0, 0.0].map(Some)).unwrap();
    for (share, expected) in get_values(&run).into_iter().zip([1.0, 4.0, 4.0, 8.0, 0.0]) {
        assert!((share - expected).abs() <= 1e-9 * expected, "{:?}", run.estimates);
    }
    let run = build_driver(&district, "").run_round(&inputs, &[0.0, 9.0, 1.0, 5.0].map(Some)).unwrap();
    assert!(run.estimates.iter().all(|estimate| estimate.values == [0.0] && estimate.relative_error == 0.0));
}

#[test]
fn sixty_farms_on_ten_canals_take_one_sweep() {
    let mut generator = create_generator(1);
    let inputs = Distribution::Valley.sample_inputs(&mut generator, 4000);
    let district = District::generate(&mut generator, (0..4000).collect(), &[10, 6]);
    let caps = district.sample_caps(&inputs, || generator.random_range(0.4..0.8));
    let (run, bound) = check_district(&district, &inputs, &caps, QUADRATIC);
    // Depth 2 has zones of 250 devices.
    assert!(bound < 1e-6 && run.sweeps.len() == 1 && run.sweeps[0][2] < 1700, "{bound:e} {:?}", run.sweeps);
}

#[test]
fn breakpoints_that_exceed_a_payload_cost_only_sweeps() {
    let mut generator = create_generator(2);
    let inputs = Distribution::Valley.sample_inputs(&mut generator, 16_000);
    let district = District::generate(&mut generator, (0..16_000).collect(), &[7]);
    let mut caps = district.sample_caps(&inputs, || generator.random_range(0.2..0.9));
    caps[0] = Some(1e9);
    for cost in [QUADRATIC, FAIRNESS] {
        // With a fixed reference and a slack quota, each group is an allocation without caps.
        let settings = format!("reference = 0.29\n{cost}");
        let run = build_driver(&district, &settings).run_round(&inputs, &caps).unwrap();
        assert!((2..=3).contains(&run.sweeps.len()), "{:?}", run.sweeps);
        for (devices, cap) in district.groups.iter().zip(&caps).skip(1) {
            let driver =
                Driver::new(&build_level_workflow(&settings), devices.len(), &build_registry()).unwrap();
            let group_run = driver.run_round(&inputs[devices[0]..][..devices.len()], &[*cap]).unwrap();
            for (expected, actual) in group_run.estimates.iter().zip(&run.estimates[devices[0]..]) {
                let error = (expected.values[0] - actual.values[0]).abs();
                assert!(error <= expected.absolute_error + actual.absolute_error, "{expected:?} {actual:?}");
                assert!(actual.relative_error < 1e-6, "{actual:?}");
            }
        }
    }
}

/// Returns 8,000 devices whose first quarter has all 255 groups, with their inputs and caps.
fn build_district_of_255_groups() -> (District, Box<Inputs>, Vec<Option<f64>>) {
    let mut generator = create_generator(3);
    let inputs = Distribution::Valley.sample_inputs(&mut generator, 8000);
    let groups = (0..255).map(|group| Vec::from_iter(7 * group..7 * group + 7));
    let district = District { groups: [Vec::from_iter(0..8000)].into_iter().chain(groups).collect() };
    let caps = district.sample_caps(&inputs, || generator.random_range(0.2..0.9));
    (district, inputs.into(), caps)
}

#[test]
fn a_large_zone_may_have_devices_of_all_255_groups() {
    let (district, inputs, caps) = build_district_of_255_groups();
    for cost in [QUADRATIC, FAIRNESS] {
        assert!(check_district(&district, &inputs, &caps, cost).1 < 1e-6);
    }
}

#[test]
#[should_panic(expected = "lower region_size")]
fn known_issue_a_region_with_devices_of_all_255_groups_ends_as_a_processor_error() {
    let (district, inputs, caps) = build_district_of_255_groups();
    for cost in [QUADRATIC, FAIRNESS] {
        let workflow = format!("region_size = 2000\n{}", district.build_workflow(cost));
        Driver::new(&workflow, inputs.len(), &build_registry()).unwrap().run_round(&inputs, &caps).unwrap();
    }
}

#[test]
fn an_infeasible_cap_names_its_parameter_and_a_device_of_its_group() {
    let district = District { groups: vec![(0..40).collect(), (0..30).collect(), (5..25).collect()] };
    let mut inputs = vec![Some(vec![0.25, 1.0, 0.1, 900.0]); 40];
    inputs[21] = Some(vec![0.25, 1.0, 500.0, 900.0]);
    inputs[35] = Some(vec![0.25, 1.0, 800.0, 900.0]);
    let error = build_driver(&district, "on_shortage = 'infeasible'")
        .run_round(&inputs, &[5000.0, 60.0, 45.0].map(Some))
        .unwrap_err();
    assert_eq!(error.reason, Reason::Infeasible);
    assert_eq!(
        error.message,
        "the minimums add up to 501.9, above cap_2 = 45; they fit without device 21 (minimum 500)"
    );
}

#[test]
fn a_group_that_is_short_of_its_minimums_shares_its_cap_and_stops_no_other() {
    let district = District { groups: vec![vec![0, 1, 2, 3, 4], vec![0, 1, 2], vec![0, 1], vec![3]] };
    let inputs = [1.0, 3.0, 2.0, 1.0, 1.0].map(|minimum| Some(vec![0.25, 1.0, minimum, 5.0]));
    for settings in [QUADRATIC, FAIRNESS] {
        let driver = build_driver(&district, settings);
        for (caps, expected_shares) in [
            ([99.0, 99.0, 2.0, 0.0], [0.5, 1.5, 3.5, 0.0, 3.0]),
            // The canal scales what its farm's cap has left.
            ([99.0, 1.0, 2.0, 0.5], [0.125, 0.375, 0.5, 0.5, 3.0]),
            ([2.5, 1.0, 2.0, 0.5], [0.125, 0.375, 0.5, 0.5, 1.0]),
        ] {
            let run = driver.run_round(&inputs, &caps.map(Some)).unwrap();
            for (estimate, expected) in run.estimates.iter().zip(expected_shares) {
                let is_close = (estimate.values[0] - expected).abs() <= estimate.absolute_error + 1e-15;
                assert!(is_close && estimate.relative_error < 1e-6, "{caps:?}: {:?}", run.estimates);
            }
        }
        let error = driver.run_round(&inputs, &[2.4, 1.0, 2.0, 0.5].map(Some)).unwrap_err();
        assert_eq!(error.reason, Reason::Infeasible);
    }
}

/// In binary, 0.1 + 0.2 exceeds 0.3.
#[test]
fn bounds_hold_under_a_cap_that_is_below_the_minimums_by_a_rounding_error() {
    let district = District { groups: vec![vec![0, 1, 2, 3], vec![0, 1], vec![2]] };
    let minimums = [0.1, 0.2, 1.7_f64.next_up(), 0.0];
    let inputs = minimums.map(|minimum| Some(vec![0.25, 1.0, minimum, 5.0]));
    let factor = to_exact(0.3) / (to_exact(0.1) + to_exact(0.2));
    let shares = [&factor * to_exact(0.1), &factor * to_exact(0.2), to_exact(1.7)];
    for settings in [QUADRATIC, FAIRNESS] {
        let run = build_driver(&district, settings).run_round(&inputs, &[99.0, 0.3, 1.7].map(Some)).unwrap();
        assert!(check_bounds(run.estimates.iter().zip(shares.chunks(1)), settings) < 1e-12);
    }
}

#[test]
fn bounds_hold_for_tiny_shares_and_for_a_device_at_its_own_cap() {
    for seed in 0..100 {
        let mut generator = create_generator(seed);
        let mut inputs = Distribution::Valley.sample_inputs(&mut generator, 12);
        inputs.iter_mut().flatten().take(4).for_each(|input| input[2] = 0.0);
        let district =
            District { groups: vec![(0..12).collect(), vec![0], vec![1], vec![2, 3], vec![4, 5, 6]] };
        let mut caps = district.sample_caps(&inputs, || generator.random());
        (caps[2], caps[3]) = (Some(4e-7), Some(8e-7));
        check_district(&district, &inputs, &caps, [QUADRATIC, FAIRNESS][seed as usize % 2]);
    }
}

#[test]
fn invalid_groups_are_refused() {
    for (groups, settings, expected) in [
        (
            vec![vec![0, 1, 2], vec![2, 3]],
            "",
            "cap_2 has device 2 inside the group of cap_1 and device 3 outside",
        ),
        (vec![vec![0, 9]], "", "unknown device \"9\""),
        (vec![vec![]], "", "cap_1 has no device"),
        (vec![vec![0]], "method = 'bisection'", "caps need a built-in cost"),
    ] {
        let district = District { groups: [vec![(0..4).collect()], groups].concat() };
        let error = Driver::new(&district.build_workflow(settings), 4, &build_registry()).err().unwrap();
        assert!(error.key == "caps" && error.message.contains(expected), "{error}");
    }
}
