//! Each statistic against its definition in exact arithmetic, on input fields and on an upstream stage.

use nexmoor_core::Reason;
use nexmoor_core::stage::StageError;
use nexmoor_processors::build_registry;
use num::{One, Zero};
use rand::Rng;

use crate::driver::{Driver, Inputs, StageRun};
use crate::exact::{Exact, check_bounds, to_exact};
use crate::readings::{Distribution, build_level_workflow, compute_quota, create_generator, sample_normal};

pub fn build_workflow(processor: &str, settings: &str) -> String {
    let fields =
        ["x", "y"].map(|name| format!("{{ name = '{name}', minimum = -1e30, maximum = 1e30 }}")).join(", ");
    let inputs = format!("input = [{fields}, {{ name = 'w', minimum = 0, maximum = 10 }}]");
    format!("{inputs}\n[[stage]]\nname = 'result'\nprocessor = '{processor}'\n{settings}\n")
}

fn run_stage(processor: &str, settings: &str, inputs: &Inputs) -> Result<StageRun, StageError> {
    Driver::new(&build_workflow(processor, settings), inputs.len(), &build_registry())
        .unwrap()
        .run_round(inputs, &[])
}

/// Asserts that the stage settles on `expected`, and returns its number of phases after input collection.
fn check_stage(processor: &str, settings: &str, inputs: &Inputs, expected: &[Exact]) -> usize {
    let run = run_stage(processor, settings, inputs).unwrap();
    let label = format!("{processor} with {settings} on {} devices", inputs.len());
    let bound = check_bounds(std::iter::once((&run.estimates[0], expected)), &label);
    assert!(bound < 1e-12, "{label}: bound {bound:e}");
    assert!(run.estimates.iter().all(|estimate| *estimate == run.estimates[0]));
    run.sweeps.len()
}

/// Returns inputs that are, by seed: normal, offset by 1e9, spread over 24 decades, or full of ties.
fn sample_inputs(seed: u64, node_count: usize) -> Vec<Option<Vec<f64>>> {
    let mut generator = create_generator(seed);
    let inputs = (0..node_count).map(|index| {
        let [x, y] = [(); 2].map(|()| match (seed % 4, sample_normal(&mut generator)) {
            (0, sample) => sample,
            (1, sample) => 1e9 + sample,
            (2, sample) => sample * 10f64.powi(generator.random_range(-12..12)),
            (_, sample) => sample.round(),
        });
        let weight = if index % 5 == 4 { 0.0 } else { generator.random_range(0.5..10.0) };
        (index == 0 || generator.random_bool(0.9)).then(|| vec![x, y, weight])
    });
    inputs.collect()
}

fn list_cases() -> impl Iterator<Item = Vec<Option<Vec<f64>>>> {
    (0..20).map(|seed| sample_inputs(seed, [1, 2, 17, 90, 700][seed as usize % 5]))
}

fn get_column(inputs: &Inputs, index: usize) -> Vec<Exact> {
    inputs.iter().flatten().map(|input| to_exact(input[index])).collect()
}

fn compute_dot(left: &[Exact], right: &[Exact]) -> Exact {
    left.iter().zip(right).map(|(left, right)| left * right).sum()
}

#[test]
fn moments_match_their_definitions() {
    for inputs in list_cases() {
        let columns = [0, 1].map(|index| get_column(&inputs, index));
        let unit_weights = vec![Exact::one(); columns[0].len()];
        for (weights, setting) in [(unit_weights, ""), (get_column(&inputs, 2), "weight = 'w'")] {
            let (settings, total) = (format!("field = ['x', 'y']\n{setting}"), weights.iter().sum::<Exact>());
            let sums = columns.each_ref().map(|column| compute_dot(column, &weights));
            let means = sums.each_ref().map(|sum| sum / &total);
            let variances = [0, 1].map(|index| {
                let squares: Vec<Exact> = columns[index].iter().map(|value| value * value).collect();
                compute_dot(&squares, &weights) / &total - &means[index] * &means[index]
            });
            for (processor, expected) in [("sum", sums), ("mean", means), ("variance", variances)] {
                assert_eq!(check_stage(processor, &settings, &inputs, &expected), 0);
            }
        }
    }
}

#[test]
fn zero_and_tiny_results_settle() {
    let values = (0..200).map(|index| 0.1 * f64::from(index % 100) * if index < 100 { 1.0 } else { -1.0 });
    let mut inputs: Vec<_> = values.map(|value| Some(vec![value, 0.1, 0.3])).collect();
    check_stage("mean", "field = 'x'", &inputs, &[Exact::zero()]);
    check_stage("variance", "field = 'y'\nweight = 'w'", &inputs, &[Exact::zero()]);
    inputs[0] = Some(vec![1e-15, 0.1, 0.3]);
    check_stage("mean", "field = 'x'", &inputs, &[to_exact(1e-15) / to_exact(200.0)]);
}

#[test]
fn a_sample_variance_divides_by_one_less() {
    let inputs = [1.0, 2.0, 6.0].map(|value| Some(vec![value, 0.0, 0.0]));
    check_stage("variance", "field = 'x'\nsample = true", &inputs, &[to_exact(7.0)]);
    assert!(run_stage("variance", "field = 'x'\nsample = true", &inputs[..1]).is_err());
    assert_eq!(
        run_stage("mean", "field = 'x'\nweight = 'w'", &inputs).unwrap_err().reason,
        Reason::Infeasible
    );
}

#[test]
fn extrema_and_counts_match_their_definitions() {
    for inputs in list_cases() {
        let columns = [0, 1].map(|index| get_column(&inputs, index));
        let check = |processor, settings: &str, compute: &dyn Fn(&[Exact]) -> Vec<Exact>| {
            let expected: Vec<Exact> = columns.iter().flat_map(|column| compute(column)).collect();
            assert_eq!(
                check_stage(processor, &format!("field = ['x', 'y']\n{settings}"), &inputs, &expected),
                0
            );
        };
        let count_if = |column: &[Exact], test: &dyn Fn(&Exact) -> bool| {
            to_exact(column.iter().filter(|value| test(value)).count() as f64)
        };
        let to_flag = |flag: bool| vec![to_exact(f64::from(u8::from(flag)))];
        let (zero, one) = (&Exact::zero(), &Exact::one());
        check("min", "", &|column| column.iter().min().cloned().into_iter().collect());
        check("max", "", &|column| column.iter().max().cloned().into_iter().collect());
        check("count", "", &|column| vec![count_if(column, &|value| value != zero)]);
        check("count", "at_least = 0\nat_most = 1", &|column| {
            vec![count_if(column, &|value| zero <= value && value <= one)]
        });
        check("and", "at_least = 0", &|column| to_flag(column.iter().all(|value| value >= zero)));
        check("or", "at_most = 0", &|column| to_flag(column.iter().any(|value| value <= zero)));
        check("histogram", "edges = [0, 1]", &|column| {
            let tests: [&dyn Fn(&Exact) -> bool; 3] =
                [&|value| value < zero, &|value| zero <= value && value < one, &|value| value >= one];
            tests.map(|test| count_if(column, test)).into()
        });
        check_stage("count", "", &inputs, &[to_exact(columns[0].len() as f64)]);
    }
}

#[test]
fn order_statistics_match_a_sort() {
    for inputs in list_cases().chain([sample_inputs(0, 5000)]) {
        let mut columns = [0, 1].map(|index| get_column(&inputs, index));
        columns.iter_mut().for_each(|column| column.sort());
        let count = columns[0].len();
        let quantiles = columns.iter().flat_map(|column| {
            [0.0, 0.125, 0.5, 1.0].map(|probability| {
                let position = probability * (count - 1) as f64;
                let (lower, upper) = (&column[position as usize], &column[position.ceil() as usize]);
                lower + (upper - lower) * to_exact(position.fract())
            })
        });
        let settings = "field = ['x', 'y']\nprobabilities = [0, 0.125, 0.5, 1]";
        assert!(check_stage("quantile", settings, &inputs, &quantiles.collect::<Vec<_>>()) <= 2);
        for (fraction, dropped_count) in [(0.0, 0), (0.25, count / 4), (0.5, (count - 1) / 2)] {
            let means = columns.each_ref().map(|column| {
                let kept = &column[dropped_count..count - dropped_count];
                kept.iter().sum::<Exact>() / to_exact(kept.len() as f64)
            });
            let settings = format!("field = ['x', 'y']\nfraction = {fraction}");
            assert!(check_stage("trimmed_mean", &settings, &inputs, &means) <= 2);
        }
    }
}

#[test]
fn least_squares_solves_the_normal_equations() {
    for inputs in list_cases().filter(|inputs| inputs.len() > 2) {
        let [x, y, weights] = [0, 1, 2].map(|index| get_column(&inputs, index));
        let weighted_x: Vec<Exact> = x.iter().zip(&weights).map(|(x, weight)| x * weight).collect();
        let (total, sum_x, sum_y) =
            (weights.iter().sum::<Exact>(), compute_dot(&x, &weights), compute_dot(&y, &weights));
        for ridge in [0.0, 2.5] {
            let covariance = compute_dot(&weighted_x, &y) - &sum_x * &sum_y / &total;
            let slope =
                covariance / (compute_dot(&weighted_x, &x) + to_exact(ridge) - &sum_x * &sum_x / &total);
            let expected = [slope.clone(), (&sum_y - slope * &sum_x) / &total];
            let settings =
                format!("features = 'x'\ntarget = 'y'\nweight = 'w'\nintercept = true\nridge = {ridge}");
            let run = run_stage("least_squares", &settings, &inputs).unwrap();
            assert!(check_bounds(std::iter::once((&run.estimates[0], &expected[..])), &settings) < 1e-6);
        }
    }
}

#[test]
fn dependent_features_are_refused_unless_ridge_is_set() {
    let inputs: Vec<_> =
        (1..=20).map(|index| Some(vec![f64::from(index), f64::from(2 * index), 1.0])).collect();
    let error = run_stage("least_squares", "features = ['x', 'x']\ntarget = 'y'", &inputs).unwrap_err();
    assert!(error.reason == Reason::Infeasible && error.message.contains("column 1"), "{error}");
    // The sum of the squares is 2870, so each coefficient is 2 * 2870 / (2 * 2870 + ridge).
    check_stage(
        "least_squares",
        "features = ['x', 'x']\ntarget = 'y'\nridge = 5740",
        &inputs,
        &[0.5, 0.5].map(to_exact),
    );
}

#[test]
fn a_ridge_below_the_rounding_error_is_not_converged() {
    let inputs: Vec<_> = (1..=20).map(|index| Some(vec![0.1 * f64::from(index), 1.0, 1.0])).collect();
    let result = run_stage("least_squares", "features = ['x', 'x']\ntarget = 'y'\nridge = 1e-40", &inputs);
    assert_eq!(result.unwrap_err().reason, Reason::NotConverged);
}

#[test]
fn statistics_read_an_upstream_stage_with_its_error() {
    let mut inputs = Distribution::Valley.sample_inputs(&mut create_generator(3), 400);
    inputs.iter_mut().flatten().for_each(|input| input[2] = 0.0);
    let quota = compute_quota(&inputs, 0.2);
    let run_after_allocation = |settings: &str| {
        let stage = format!(
            "[[stage]]\nname = 'result'\nupstream = ['allocation']\nfield = 'allocation'\n{settings}"
        );
        let driver = Driver::new(&build_level_workflow(&stage), inputs.len(), &build_registry()).unwrap();
        driver.run_round(&inputs, &[Some(quota)]).unwrap().estimates.remove(0)
    };
    // The exact shares add up to the quota, and most of them are exactly 0.
    for (processor, expected) in [
        ("sum", to_exact(quota)),
        ("mean", to_exact(quota) / to_exact(400.0)),
        ("min", Exact::zero()),
        ("quantile", Exact::zero()),
        ("or", Exact::one()),
    ] {
        let estimate = run_after_allocation(&format!("processor = '{processor}'"));
        assert!(check_bounds(std::iter::once((&estimate, &[expected][..])), processor) < 1e-9, "{processor}");
    }
    let untrimmed = run_after_allocation("processor = 'trimmed_mean'\nfraction = 0");
    assert!(
        check_bounds(std::iter::once((&untrimmed, &[to_exact(quota) / to_exact(400.0)][..])), "trimmed")
            < 1e-9
    );
    let largest = run_after_allocation("processor = 'max'");
    let at_threshold =
        run_after_allocation(&format!("processor = 'count'\nat_least = {}", largest.values[0]));
    assert!(largest.absolute_error > 0.0 && at_threshold.relative_error > 1e-6, "{at_threshold:?}");
}

#[test]
fn each_device_gets_the_statistic_of_its_own_group() {
    let inputs = sample_inputs(0, 700);
    // The last devices are in no group, and form one of their own.
    let groups = Vec::from_iter(
        (0..12).map(|group| Vec::from_iter((0..700).filter(|index| (index / 60).min(11) == group))),
    );
    let items = Vec::from_iter(
        groups[..11].iter().enumerate().map(|(index, devices)| format!("['g{index}', {devices:?}]")),
    );
    for (processor, max_phase_count) in
        [("mean", 0), ("variance", 0), ("max", 0), ("count", 0), ("trimmed_mean", 1)]
    {
        let run =
            run_stage(processor, &format!("field = 'x'\ngroup_by = [{}]", items.join(",")), &inputs).unwrap();
        assert!(run.sweeps.len() <= max_phase_count, "{processor}: {:?}", run.sweeps);
        for devices in &groups {
            let own = run_stage(processor, "field = 'x'", &inputs[devices[0]..][..devices.len()]).unwrap();
            let mut errors =
                devices.iter().map(|device| run.estimates[*device].values[0] - own.estimates[0].values[0]);
            assert!(errors.all(|error| error.abs() < 1e-14), "{processor}: {devices:?}");
        }
    }
}

#[test]
fn an_error_below_the_smallest_ratio_is_not_stated_as_zero() {
    let workflow = build_workflow("sum", "field = 'x'").replace("1e30", "1e150");
    let inputs = [1e149, 1e-310].map(|x| Some(vec![x, 0.0, 1.0]));
    let run = Driver::new(&workflow, 2, &build_registry()).unwrap().run_round(&inputs, &[]).unwrap();
    let estimate = &run.estimates[0];
    assert!(estimate.values == [1e149] && estimate.relative_error > 0.0, "{estimate:?}");
}
