//! Elements far below the largest one, small tolerances and correlated features.

use nexmoor_processors::build_registry;
use num::ToPrimitive;
use rand::Rng;

use crate::driver::Driver;
use crate::exact::to_exact;
use crate::readings::create_generator;

/// Returns a workflow that shares `quota` by the fields `weight` and `maximum`, with `settings` added to the stage.
fn build_allocation(tolerance: f64, settings: &str) -> String {
    format!(
        "tolerance = {tolerance:e}
        input = [{{ name = 'weight', minimum = 0.001, maximum = 1000 }}, {{ name = 'maximum', minimum = 0, maximum = 1e7 }}]
        parameter = [{{ name = 'quota', minimum = 0 }}, {{ name = 'cap', minimum = 0 }}]
        [[stage]]
        name = 'allocation'
        processor = 'allocation'
        quota = 'quota'
        weight = 'weight'
        maximum = 'maximum'
        {settings}"
    )
}

/// Devices of equal weight each give up the same amount, which leaves the last one `small_share`.
fn assert_shares_are_accurate(tolerance: f64, settings: &str, small_share: f64) {
    let maximums: Vec<f64> = (0..40)
        .map(|index| if index == 39 { 0.7 + small_share } else { 3.1 + 0.37 * f64::from(index) })
        .collect();
    let quota = maximums.iter().map(|maximum| maximum - 0.7).sum::<f64>();
    let total: crate::exact::Exact = maximums.iter().map(|maximum| to_exact(*maximum)).sum();
    let reduction = (total - to_exact(quota)) / to_exact(40.0);
    let inputs: Vec<_> = maximums.iter().map(|maximum| Some(vec![3.0, *maximum])).collect();
    let driver = Driver::new(&build_allocation(tolerance, settings), 40, &build_registry()).unwrap();
    let run = driver.run_round(&inputs, &[Some(quota), Some(1e9)]).unwrap();
    for (maximum, estimate) in maximums.iter().zip(&run.estimates) {
        let expected = to_exact(*maximum) - &reduction;
        let error = ((to_exact(estimate.values[0]) - &expected) / expected).to_f64().unwrap().abs();
        assert!(
            error <= estimate.relative_error && estimate.relative_error <= tolerance,
            "{settings}: the relative error is {error:e}: {estimate:?}"
        );
        assert!(estimate.absolute_error <= tolerance * estimate.values[0], "{settings}: {estimate:?}");
    }
}

const METHODS: [&str; 3] = ["caps = [['cap', [0, 1, 2]]]", "method = 'breakpoints'", "method = 'bisection'"];

#[test]
fn a_small_share_is_within_its_relative_bound() {
    METHODS.into_iter().for_each(|settings| assert_shares_are_accurate(1e-6, settings, 2e-6));
}

#[test]
fn shares_meet_a_small_tolerance() {
    METHODS.into_iter().for_each(|settings| assert_shares_are_accurate(1e-12, settings, 1.0));
}

#[test]
fn least_squares_solves_32_correlated_features() {
    let names: Vec<String> = (0..32).map(|index| format!("f{index}")).collect();
    let inputs: String = names.iter().map(|name| format!("{{ name = '{name}' }}, ")).collect();
    let workflow = format!(
        "input = [{inputs}{{ name = 'y' }}]
        stage = [{{ name = 'fit', processor = 'least_squares', features = {names:?}, target = 'y', intercept = true }}]"
    );
    let mut generator = create_generator(1);
    // Each row samples a smooth curve. All values are integers, so the fit is exact: the coefficient at `index` is `index` + 1.
    let build_row = |_| {
        let curve = (0..32).scan((0.0, 0.0), |(slope, value), _| {
            *slope += f64::from(generator.random_range(-100..=100));
            *value += *slope;
            Some(*value)
        });
        let mut row: Vec<f64> = curve.collect();
        row.push(
            33.0 + row.iter().zip(1..).map(|(feature, factor)| feature * f64::from(factor)).sum::<f64>(),
        );
        Some(row)
    };
    let rows: Vec<_> = (0..84).map(build_row).collect();
    let run = Driver::new(&workflow, 84, &build_registry()).unwrap().run_round(&rows, &[]).unwrap();
    let estimate = &run.estimates[0];
    assert!(estimate.values.len() == 33 && estimate.relative_error < 1e-12, "{estimate:?}");
    for (value, expected) in estimate.values.iter().zip(1..) {
        assert!((value - f64::from(expected)).abs() <= estimate.absolute_error, "{estimate:?}");
    }
}
