//! The allocation against an exact solver that sorts all breakpoints.

use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Member, Operand, Settings, StageError};
use nexmoor_core::{Mesh, Reason};
use nexmoor_processors::build_registry;
use nexmoor_processors::reducers::Ball;
use nexmoor_processors::reducers::allocation::{Claim, ConvexCost, build_allocation_with_cost};
use num::{One, Zero};
use rand::Rng;

use crate::driver::{Driver, Inputs, StageRun};
use crate::exact::{Exact, Response, check_bounds, find_level, to_exact};
use crate::readings::{
    Distribution, IRRIGATION_FIELDS, build_level_workflow, compute_quota, create_generator,
};

pub const QUADRATIC: &str = "";
pub const FAIRNESS: &str = "cost = 'proportional_fairness'";

fn run_workflow(workflow: &str, inputs: &Inputs, quota: f64) -> Result<StageRun, StageError> {
    Driver::new(workflow, inputs.len(), &build_registry()).unwrap().run_round(inputs, &[Some(quota)])
}

pub fn build_responses(
    inputs: &Inputs,
    settings: &str,
    get_demand: impl Fn(&[Exact]) -> Exact,
) -> Vec<Response> {
    let responses = inputs.iter().map(|input| {
        let values: Vec<Exact> =
            input.as_deref().unwrap_or(&[0.0, 1.0, 0.0, 0.0]).iter().copied().map(to_exact).collect();
        let (demand, weight, lower) = (get_demand(&values), values[1].clone(), values[2].clone());
        let upper = demand.clone().clamp(lower.clone(), values[3].clone());
        let (intercept, slope) =
            if settings.contains(FAIRNESS) { (Exact::zero(), weight) } else { (demand, weight.recip()) };
        Response { intercept, slope, lower, upper }
    });
    responses.collect()
}

fn build_level_responses(inputs: &Inputs, settings: &str, reference: &Exact) -> Vec<Response> {
    build_responses(inputs, settings, |values| {
        let fraction =
            (to_exact(0.5) + (reference - &values[0]) / to_exact(0.2)).clamp(Exact::zero(), Exact::one());
        &values[2] + (&values[3] - &values[2]) * fraction
    })
}

pub fn build_irrigation_responses(inputs: &Inputs, settings: &str) -> Vec<Response> {
    let levels: Vec<Exact> = inputs.iter().flatten().map(|input| to_exact(input[0])).collect();
    build_level_responses(inputs, settings, &(levels.iter().sum::<Exact>() / to_exact(levels.len() as f64)))
}

/// Checks `run` against the exact allocation for `responses`, and returns its largest relative error bound.
fn check_shares(run: &StageRun, quota: f64, responses: &[Response]) -> f64 {
    let level = find_level(responses, &to_exact(quota));
    let shares: Vec<Exact> = responses.iter().map(|response| response.compute_share(&level)).collect();
    check_bounds(run.estimates.iter().zip(shares.chunks(1)), &format!("quota {quota}"))
}

/// Runs the irrigation stages, asserts that their bounds hold, and returns the largest relative bound.
fn check_irrigation_bounds(inputs: &Inputs, quota: f64, settings: &str) -> (StageRun, f64) {
    let run = run_workflow(&build_level_workflow(settings), inputs, quota).unwrap();
    let bound = check_shares(&run, quota, &build_irrigation_responses(inputs, settings));
    (run, bound)
}

/// Also asserts that every device settles.
fn check_irrigation(inputs: &Inputs, quota: f64, settings: &str) -> StageRun {
    let (run, bound) = check_irrigation_bounds(inputs, quota, settings);
    assert!(bound <= 1e-6, "bound {bound:e} at quota {quota} with {settings} for {inputs:?}");
    run
}

pub fn get_values(run: &StageRun) -> Vec<f64> {
    run.estimates.iter().map(|estimate| estimate.values[0]).collect()
}

fn check_random_problems(settings: &str, seed_count: u64, max_sweep_count: usize) {
    for (seed, distribution) in (0..seed_count).zip(Distribution::ALL.into_iter().cycle()) {
        let mut generator = create_generator(seed);
        let node_count = generator.random_range(1..if distribution == Distribution::Wide { 20 } else { 60 });
        let mut inputs = distribution.sample_inputs(&mut generator, node_count);
        inputs.iter_mut().skip(1).filter(|_| generator.random_bool(0.1)).for_each(|input| *input = None);
        let fractions = [generator.random(), generator.random(), 1e-5, 1.0 - 1e-9, 1.0, 1.5, 0.0];
        let quota = compute_quota(&inputs, fractions[seed as usize % 7]) * (1.0 + 4.0 * f64::EPSILON);
        let sweep_count = check_irrigation(&inputs, quota, settings).sweeps.len();
        assert!(sweep_count <= max_sweep_count, "seed {seed} took {sweep_count} sweeps");
    }
}

#[test]
fn quadratic_shares_match_the_exact_solver() {
    check_random_problems(QUADRATIC, 210, 3);
}

#[test]
fn proportional_fairness_matches_the_exact_solver() {
    check_random_problems(FAIRNESS, 126, 4);
}

#[test]
fn bisection_matches_the_exact_solver() {
    check_random_problems("method = 'bisection'", 42, 12);
    check_random_problems("method = 'bisection'\ncost = 'proportional_fairness'", 42, 12);
}

/// Set `NEXMOOR_TEST_SEEDS`, as in `100..200`, for a longer search.
#[test]
fn inputs_at_the_limits_settle() {
    let seeds = std::env::var("NEXMOOR_TEST_SEEDS").unwrap_or("0..600".into());
    let (first_seed, end_seed) = seeds.split_once("..").expect("NEXMOOR_TEST_SEEDS must be START..END");
    for seed in first_seed.parse::<u64>().unwrap()..end_seed.parse().unwrap() {
        let mut generator = create_generator(seed);
        let node_count = generator.random_range(1..40);
        let mut select_value = |choices: &[f64]| choices[generator.random_range(0..choices.len())];
        let inputs = (0..node_count).map(|_| {
            let maximum = select_value(&[0.0, 1e-3, 1.0, 3.3, 1e4]);
            let minimum = maximum * select_value(&[0.0, 0.0, 0.5, 1.0]);
            let moisture = select_value(&[0.0, 0.2, 0.25, 0.3, 0.35, 0.4, 1.0]);
            Some(vec![moisture, select_value(&[1e-3, 0.3, 1.0, 1e3]), minimum, maximum])
        });
        let inputs: Vec<_> = inputs.collect();
        let quota = match select_value(&[0.0, 1e-6, 1e-3, 0.25, 0.5, 0.999, 1.0 - 1e-12, 1.0, 2.0]) {
            // A round quota often falls on a breakpoint, or on a constant part of the total.
            0.25 => compute_quota(&inputs, 0.25).ceil(),
            fraction => compute_quota(&inputs, fraction) * (1.0 + 16.0 * f64::EPSILON),
        };
        let settings = [QUADRATIC, QUADRATIC, FAIRNESS][seed as usize % 3];
        let (run, bound) = check_irrigation_bounds(&inputs, quota, settings);
        // The last bit of the mean moves a demand by 3e-16 of its range, so smaller shares are ill-conditioned.
        let total_range: f64 = inputs.iter().flatten().map(|input| input[3] - input[2]).sum();
        let is_ill_conditioned =
            quota > 0.0 && get_values(&run).iter().all(|share| *share < 1e-8 * total_range);
        assert!(
            bound <= 1e-6 || is_ill_conditioned,
            "seed {seed} has the bound {bound:e}: {quota} {inputs:?}"
        );
        assert!(run.sweeps.len() <= 6, "seed {seed} took {} sweeps", run.sweeps.len());
    }
}

#[test]
fn a_large_mesh_takes_one_sweep_and_has_a_tight_bound() {
    for distribution in [Distribution::Valley, Distribution::Ties] {
        let inputs = distribution.sample_inputs(&mut create_generator(7), 2000);
        let run = check_irrigation(&inputs, compute_quota(&inputs, 0.6), QUADRATIC);
        assert_eq!(run.sweeps.len(), 1);
        assert!(
            run.survey_bytes[1] <= 180 && run.sweeps[0][1] <= 400,
            "{:?} {:?}",
            run.survey_bytes,
            run.sweeps
        );
        assert!(run.estimates.iter().all(|estimate| estimate.absolute_error < 1e-11));
    }
}

#[test]
fn identical_devices_share_equally() {
    let inputs = vec![Some(vec![0.3, 2.0, 1.0, 5.0]); 3000];
    for settings in [QUADRATIC, FAIRNESS] {
        let run = run_workflow(&build_level_workflow(settings), &inputs, 6000.0).unwrap();
        assert!(get_values(&run).iter().all(|share| (share - 2.0).abs() < 1e-14));
        assert!(run.sweeps.last().unwrap()[1] < 120 && run.estimates[0].relative_error < 1e-12);
    }
}

#[test]
fn a_wrong_hint_costs_only_sweeps() {
    // The sketch assumes that the reference is the mean level.
    let workflow = build_level_workflow("").replace(r#"processor = "mean""#, r#"processor = "max""#);
    for (seed, distribution) in
        (0..).zip([Distribution::Valley, Distribution::Narrow, Distribution::Outliers])
    {
        let inputs = distribution.sample_inputs(&mut create_generator(seed), 600);
        let quota = compute_quota(&inputs, 0.9);
        let run = run_workflow(&workflow, &inputs, quota).unwrap();
        let reference = inputs.iter().flatten().map(|input| input[0]).fold(0.0, f64::max);
        assert!(
            check_shares(&run, quota, &build_level_responses(&inputs, QUADRATIC, &to_exact(reference)))
                < 1e-6
        );
        assert!((2..=4).contains(&run.sweeps.len()), "{distribution:?}: {:?}", run.sweeps);
    }
}

#[test]
fn breakpoints_one_bit_apart_are_resolved() {
    let build_input = |index: u32| Some(vec![0.3, 1.0, 0.0, 4.0 + f64::from(index) * 8.0 * f64::EPSILON]);
    let inputs: Vec<_> = (0..1000).map(build_input).collect();
    for quota in [1e-10, 1e-3, 1000.0] {
        assert!(check_irrigation(&inputs, quota, QUADRATIC).sweeps.len() <= 8);
    }
}

#[test]
fn a_quota_on_a_constant_part_of_the_total_settles() {
    // Under proportional fairness the total is 11 from the first device's maximum to the second's minimum.
    let inputs = [Some(vec![0.3, 1000.0, 0.0, 2.0]), Some(vec![0.3, 0.001, 10.0, 30.0])];
    assert_eq!(get_values(&check_irrigation(&inputs, 11.0, FAIRNESS)), [1.0, 10.0]);
}

#[test]
fn a_quota_of_the_minimums_gives_the_minimums() {
    let inputs = [Some(vec![0.2, 1.0, 0.1, 3.0]), None, Some(vec![0.3, 8.0, 0.2, 3.0])];
    assert_eq!(get_values(&check_irrigation(&inputs, 0.3, QUADRATIC)), [0.1, 0.0, 0.2]);
    let error = run_workflow(&build_level_workflow(""), &inputs, 0.3 - 1e-12).unwrap_err();
    assert_eq!(error.reason, Reason::Infeasible);
}

#[test]
fn an_infeasible_quota_names_the_devices_that_cause_it() {
    let mut inputs = vec![Some(vec![0.3, 1.0, 0.1, 900.0]); 100];
    inputs[3] = Some(vec![0.3, 1.0, 70.0, 900.0]);
    inputs[77] = Some(vec![0.3, 1.0, 500.0, 900.0]);
    for (settings, quota, expected) in [
        (QUADRATIC, 80.0, "they fit without device 77 (minimum 500)"),
        ("method = 'bisection'", 45.0, "they fit without device 77 (minimum 500), device 3 (minimum 70)"),
        (
            FAIRNESS,
            2.0,
            "the largest: device 77 (minimum 500), device 3 (minimum 70), device 0 (minimum 0.1), device 1 \
             (minimum 0.1), device 2 (minimum 0.1)",
        ),
    ] {
        let error = run_workflow(&build_level_workflow(settings), &inputs, quota).unwrap_err();
        assert_eq!(error.reason, Reason::Infeasible);
        assert_eq!(
            error.message,
            format!("the minimums add up to 579.8, above quota_m3 = {quota}; {expected}")
        );
    }
    inputs[77] = Some(vec![0.3, 1.0, 500.0, 6.0]);
    let error = run_workflow(&build_level_workflow(""), &inputs, 1e4).unwrap_err();
    assert_eq!(error.message, "the minimum 500 of device 77 exceeds its maximum 6");
}

#[test]
fn all_zero_answers_are_exact() {
    for (maximum, quota) in [(7.0, 0.0), (0.0, 0.0), (0.0, 50.0)] {
        let inputs: Vec<_> =
            (0..40).map(|index| Some(vec![0.007 * f64::from(index), 3.0, 0.0, maximum])).collect();
        for settings in [QUADRATIC, FAIRNESS, "method = 'bisection'"] {
            let run = check_irrigation(&inputs, quota, settings);
            assert!(
                run.estimates
                    .iter()
                    .all(|estimate| estimate.values == [0.0] && estimate.absolute_error == 0.0)
            );
        }
    }
}

#[test]
fn a_missing_quota_is_named() {
    let driver = Driver::new(&build_level_workflow(""), 1, &build_registry()).unwrap();
    let error = driver.run_round(&[Some(vec![0.3, 1.0, 0.0, 1.0])], &[None]).unwrap_err();
    assert_eq!(error.reason, Reason::MissingParameter);
}

fn build_direct_workflow(processor: &str, settings: &str) -> String {
    let limits = "quota = 'quota_m3'\nweight = 'priority'\nminimum = 'min_m3'\nmaximum = 'max_m3'";
    format!(
        "{IRRIGATION_FIELDS}[[stage]]\nname = 'allocation'\nprocessor = '{processor}'\n{limits}\n{settings}"
    )
}

#[test]
fn demand_comes_from_a_field_or_an_upstream_stage() {
    for seed in 0..12 {
        let mut generator = create_generator(seed);
        // Demands lie below, between and above the limits.
        let inputs: Vec<_> = (0..80)
            .map(|_| {
                Some(vec![
                    generator.random(),
                    f64::from(generator.random_range(1..4)),
                    generator.random_range(0.0..0.3),
                    generator.random_range(0.3..0.9),
                ])
            })
            .collect();
        let (quota, cost) = (generator.random_range(15.0..40.0), [QUADRATIC, FAIRNESS][seed as usize % 2]);
        let run = run_workflow(
            &build_direct_workflow("allocation", &format!("demand = 'moisture'\n{cost}")),
            &inputs,
            quota,
        )
        .unwrap();
        assert!(
            check_shares(&run, quota, &build_responses(&inputs, cost, |values| values[0].clone())) < 1e-9
        );
        assert_eq!(run.sweeps.len(), 1);

        let settings = format!("upstream = ['mean_moisture']\ndemand = 'mean_moisture'\n{cost}");
        let run = run_workflow(&build_direct_workflow("allocation", &settings), &inputs, quota).unwrap();
        let mean = inputs.iter().flatten().map(|input| to_exact(input[0])).sum::<Exact>() / to_exact(80.0);
        assert!(check_shares(&run, quota, &build_responses(&inputs, cost, |_| mean.clone())) < 1e-9);
        assert_eq!(run.sweeps.len(), 2);
    }
}

/// -weight * scale^2 / share has the optimum share = scale * sqrt(weight / price).
struct ReciprocalCost(Operand);

impl ConvexCost for ReciprocalCost {
    fn compute_marginal_cost(
        &self,
        member: &Member<'_>,
        claim: &Claim,
        share: Ball,
    ) -> Result<Ball, StageError> {
        let ratio = Ball::from(self.0.read_scalar(member)?) / share;
        Ok(-claim.weight * ratio * ratio)
    }
}

#[test]
fn a_custom_cost_meets_its_closed_form() {
    let mut registry = build_registry();
    registry.register("reciprocal", |mesh: &Mesh, spec: &StageSpec| {
        let mut settings = Settings::new(mesh, spec);
        let scale = settings.require("scale", Settings::get_scalar_operand)?;
        build_allocation_with_cost(settings, ReciprocalCost(scale))
    });
    let roots: Vec<f64> = (0..30).map(|index| f64::from(index % 5 + 1)).collect();
    let inputs: Vec<_> = roots.iter().map(|root| Some(vec![0.7, root * root, 0.0, 100.0])).collect();
    let driver =
        Driver::new(&build_direct_workflow("reciprocal", "scale = 'moisture'"), 30, &registry).unwrap();
    let run = driver.run_round(&inputs, &[Some(50.0)]).unwrap();
    let shares: Vec<Exact> = roots.iter().map(|root| to_exact(50.0 * root) / to_exact(90.0)).collect();
    assert!(check_bounds(run.estimates.iter().zip(shares.chunks(1)), "reciprocal") < 1e-8);
}
