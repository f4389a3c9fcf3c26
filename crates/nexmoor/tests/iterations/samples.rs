//! Regressions on arrays of samples.

use crate::optimization::solve_regression;
use crate::*;

const SAMPLE_COUNT: usize = 16;
const RIDGE: f64 = 0.5;

fn parse_regression(settings: &str) -> Deployment {
    let arrays = HEADER.replace("maximum = 1 }", &format!("maximum = 1, length = {SAMPLE_COUNT} }}"));
    let fields = format!("{{ name = 'used', minimum = 0, maximum = 1, length = {SAMPLE_COUNT} }},");
    let header = arrays.replace("input = [", &format!("input = [{fields} {{ name = 'short', length = 2 }},"));
    let stage = format!("[[stage]]\nname = 'result'\n{settings}");
    Deployment::from_edges(NODE_COUNT, EDGES, parse_workflow(&format!("{header}{stage}")).unwrap())
}

#[test]
fn every_regression_fits_a_different_number_of_samples_at_each_device() {
    let is_used = |sample: usize, index: u32| sample < 5 + index as usize;
    let list_used = |index| {
        (0..SAMPLE_COUNT)
            .filter(move |sample| is_used(*sample, index))
            .map(move |sample| get_input(sample, index))
    };
    let rows: Vec<_> = (0..NODE_COUNT).flat_map(list_used).collect();
    let total_ridge = RIDGE * f64::from(NODE_COUNT);
    let build_input = |index| {
        let weights = (0..SAMPLE_COUNT).map(|sample| f64::from(is_used(sample, index)));
        let arrays =
            (0..3).flat_map(|field| (0..SAMPLE_COUNT).map(move |sample| get_input(sample, index)[field]));
        weights.chain([0.0; 2]).chain(arrays).collect()
    };
    let squared: fn(f64, f64) -> f64 = |prediction, target| prediction - target;
    for (settings, compute_slope) in [
        (format!("processor = 'least_squares'\nridge = {total_ridge}"), squared),
        (format!("processor = 'gradient_tracking'\nridge = {RIDGE}"), squared),
        (
            format!("processor = 'admm'\nridge = {RIDGE}\nloss = 'huber'\nhuber_threshold = 0.05"),
            |prediction, target| (prediction - target).clamp(-0.05, 0.05),
        ),
    ] {
        let deployment =
            parse_regression(&format!("{settings}\nfeatures = ['a', 'b', 1]\ntarget = 'y'\nweight = 'used'"));
        let mut simulation =
            Simulation::new(&Scenario::new(deployment).add_readings(0, build_input), 1).unwrap();
        let expected = solve_regression(&rows, total_ridge / rows.len() as f64, compute_slope);
        assert_settles(&mut simulation, &repeat_for_devices(expected));
    }
}

#[test]
fn the_planner_refuses_arrays_of_the_wrong_length() {
    for (settings, expected) in [
        ("processor = 'least_squares'\nfeatures = ['a', 'short']\ntarget = 'y'", "the length of target, 16"),
        (
            "processor = 'least_squares'\nfeatures = 'a'\ntarget = ['y', 'b']",
            "found 2 elements; the limit is 1",
        ),
        ("processor = 'mean'\nfield = 'a'\nweight = 'used'", "found an array"),
    ] {
        let error =
            Simulation::new(&Scenario::new(parse_regression(settings)), 1).err().expect(settings).to_string();
        assert!(error.contains(expected), "{error}");
    }
    for (inputs, expected) in [
        ("{ name = 'a', length = 4000000000 }", "not from 1 to 256"),
        ("{ name = 'a', length = 200 }, { name = 'b', length = 200 }", "at most 256 inputs"),
    ] {
        let error = parse_workflow(&format!("input = [{inputs}]")).unwrap_err().to_string();
        assert!(error.contains(expected), "{error}");
    }
}
