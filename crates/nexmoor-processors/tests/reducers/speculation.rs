//! Speculated rounds of the irrigation workflow against exact shares and a dense solver.

use nexmoor_core::manifest::Policy;
use nexmoor_core::stage::{Payload, PayloadValue, Verdict};
use nexmoor_core::{Mesh, Reason};
use nexmoor_plan::parse_workflow;
use num::ToPrimitive;
use rand::Rng;

use crate::allocation::{FAIRNESS, QUADRATIC, build_irrigation_responses, build_responses};
use crate::caps::solve_by_progressive_filling;
use crate::districts::District;
use crate::exact::{Exact, check_bounds, find_level, to_exact};
use crate::problem::{Matrix, Problem, Random, build_mesh};
use crate::readings::{Distribution, build_level_workflow, compute_quota, create_generator, sample_normal};
use crate::rounds::{Guess, Pipeline, Round};

type Inputs = Vec<Option<Vec<f64>>>;

/// The side of the grid of devices, which has four regions.
const SIDE: usize = 10;

struct Valley {
    pipeline: Pipeline,
    aquifer: Problem,
}

impl Valley {
    /// `workflow` ends with an allocation, whose shares are pumped from `aquifer`.
    fn new(workflow: &str, aquifer: Problem) -> Self {
        let mut manifest = build_mesh(aquifer.side, 0, aquifer.period).into_manifest();
        let (mut spec, registry) = (aquifer.to_spec(), nexmoor_processors::build_registry());
        spec.upstream = vec![1];
        spec.settings.remove("field");
        spec.settings.insert("upstream_scale".into(), nexmoor_core::manifest::Setting::Number(-1.0));
        manifest.workflow = parse_workflow(workflow).unwrap();
        manifest.workflow.stages.push(spec);
        let region_size = (aquifer.side * aquifer.side / 4) as u32;
        manifest.workflow.policy = Policy { region_size, ..Policy::default() };
        let mesh = Mesh::new(manifest).unwrap();
        assert_eq!(mesh.get_regions().len(), 4);
        Self { pipeline: Pipeline { stages: registry.build_stages(&mesh).unwrap(), mesh }, aquifer }
    }

    fn build_default() -> Self {
        Self::new(&build_level_workflow(QUADRATIC), Problem::build_aquifer(SIDE, "direct"))
    }

    /// Asserts that every bound of `round` holds for the exact `shares`, and is within the tolerance.
    #[track_caller]
    fn check_answers(&self, round: &Round, shares: &[Exact]) {
        let bound = check_bounds(round.estimates[1].iter().zip(shares.chunks(1)), "shares");
        assert!(bound <= 1e-6, "a share has the bound {bound:e}");
        let sources = shares.iter().map(|share| Some(-share.to_f64().unwrap())).collect();
        let heads = Problem { sources, ..self.aquifer.clone() }.solve_exactly();
        let largest = heads.iter().fold(0.0, |largest, head| head.abs().max(largest));
        for (device, estimate) in round.estimates[2].iter().enumerate() {
            let wells = self.aquifer.get_wells(device);
            assert!(estimate.relative_error <= 1e-6 && estimate.values.len() == wells.len(), "{estimate:?}");
            for (expected, actual) in wells.keys().map(|row| heads[*row]).zip(&estimate.values) {
                // Only rounding may use the floor of the relative error.
                let limit = estimate.absolute_error.min((1e-6 * expected.abs()).max(1e-11 * largest));
                assert!(
                    (actual - expected).abs() <= limit,
                    "device {device}: expected {expected}, found {estimate:?}"
                );
            }
        }
    }

    /// Runs a round, and checks its answers.
    #[track_caller]
    fn check_round(&self, inputs: &Inputs, quota: f64, guesses: &[Guess]) -> Round {
        let round = self.pipeline.run_round(inputs, &[Some(quota)], guesses).unwrap();
        let settings = &self.pipeline.mesh.get_manifest().workflow.stages[1].settings;
        let responses = match (settings.contains_key("level"), settings.contains_key("cost")) {
            (true, _) => build_irrigation_responses(inputs, QUADRATIC),
            (false, is_fair) => {
                build_responses(inputs, if is_fair { FAIRNESS } else { QUADRATIC }, |values| {
                    values[3].clone()
                })
            }
        };
        let level = find_level(&responses, &to_exact(quota));
        self.check_answers(
            &round,
            &Vec::from_iter(responses.iter().map(|response| response.compute_share(&level))),
        );
        round
    }

    /// Returns the guess of a forecast that has seen the `previous` table and every second one of `inputs`.
    fn forecast_guess(&self, previous: Option<(&Inputs, &Round)>, inputs: &Inputs, quota: f64) -> Guess {
        let arrived = Vec::from_iter(
            inputs.iter().zip(0..).map(|(input, index)| input.clone().filter(|_| index % 2 == 0)),
        );
        let forecast = self
            .pipeline
            .compute_forecast(previous.map_or(&vec![None; inputs.len()], |(table, _)| table), &arrived);
        self.pipeline.build_guess(&[Some(quota); 256], previous.map(|(_, round)| round), Some(&forecast))
    }

    /// Returns the phases of a first round with a forecast, and of a repetition with a guess from its result.
    #[track_caller]
    fn count_phases(&self, inputs: &Inputs, quota: f64) -> [usize; 2] {
        let first = self.check_round(inputs, quota, &[self.forecast_guess(None, inputs, quota)]);
        let guess = self.pipeline.build_guess(&[Some(quota)], Some(&first), None);
        [first.phase_count, self.check_round(inputs, quota, &[guess]).phase_count]
    }
}

fn sample_valley(seed: u64) -> Inputs {
    Distribution::Valley.sample_inputs(&mut create_generator(seed), SIDE * SIDE)
}

/// Returns `inputs` with `change` of each device's index added to its moisture.
fn change_moisture(inputs: &Inputs, mut change: impl FnMut(usize) -> f64) -> Inputs {
    let mut inputs = inputs.clone();
    for (index, input) in inputs.iter_mut().enumerate() {
        input.iter_mut().for_each(|input| input[0] = (input[0] + change(index)).clamp(0.0, 1.0));
    }
    inputs
}

#[test]
fn a_round_in_which_some_regions_lack_a_guess_supplies_the_next_one() {
    let (valley, inputs) = (Valley::build_default(), sample_valley(1));
    let quota = compute_quota(&inputs, 0.6);
    let first =
        valley.check_round(&inputs, quota, &[valley.forecast_guess(None, &inputs, quota), Guess::default()]);
    let guess = valley.pipeline.build_guess(&[Some(quota)], Some(&first), None);
    assert!(first.phase_count > 0);
    assert_eq!(valley.check_round(&inputs, quota, &[guess]).phase_count, 0);
}

#[test]
fn a_forecast_hits_in_the_first_cycle_and_after_uneven_rain() {
    let (valley, mut generator, mut table) = (Valley::build_default(), create_generator(1), sample_valley(1));
    table.iter_mut().step_by(37).for_each(|input| *input = None);
    let quota = compute_quota(&table, 0.6);
    let mut round = valley.check_round(&table, quota, &[valley.forecast_guess(None, &table, quota)]);
    assert_eq!(round.phase_count, 0);
    // The new moistures have 64-bit fractions.
    for (rain, fraction) in [(0.0, 0.5), (0.03, 0.7), (-0.05, 0.4)] {
        let inputs = change_moisture(&table, |index| {
            0.004 * sample_normal(&mut generator) + rain * f64::from(index < 50)
        });
        let quota = compute_quota(&inputs, fraction);
        round = valley.check_round(
            &inputs,
            quota,
            &[valley.forecast_guess(Some((&table, &round)), &inputs, quota)],
        );
        assert_eq!(round.phase_count, 0, "rain {rain}");
        table = inputs;
    }
}

#[test]
fn a_miss_and_a_round_without_a_guess_take_one_phase() {
    let (valley, table) = (Valley::build_default(), sample_valley(2));
    let quota = compute_quota(&table, 0.6);
    let first = valley.check_round(&table, quota, &[Guess::default()]);
    assert_eq!(first.phase_count, 1);
    let inputs = change_moisture(&table, |index| if index < 50 { 0.08 } else { 0.0 });
    let guesses = [
        valley.pipeline.build_guess(&[Some(quota)], Some(&first), None),
        valley.forecast_guess(Some((&table, &first)), &table, quota),
    ];
    for guess in guesses {
        assert_eq!(valley.check_round(&inputs, quota, std::slice::from_ref(&guess)).phase_count, 1);
        assert_eq!(valley.check_round(&table, quota, &[guess, Guess::default()]).phase_count, 1);
    }
}

#[test]
fn regions_with_different_guesses_hit_together() {
    let (valley, inputs) = (Valley::build_default(), sample_valley(3));
    let quota = compute_quota(&inputs, 0.5);
    let first = valley.check_round(&inputs, quota, &[Guess::default()]);
    let guesses = [
        valley.pipeline.build_guess(&[Some(quota)], Some(&first), None),
        valley.forecast_guess(None, &inputs, quota),
    ];
    assert_eq!(valley.check_round(&inputs, quota, &guesses).phase_count, 0);
}

#[test]
fn answers_are_right_on_both_sides_of_each_edge_of_the_box() {
    let (valley, inputs) = (Valley::build_default(), sample_valley(4));
    let quota = compute_quota(&inputs, 0.5);
    let first = valley.check_round(&inputs, quota, &[valley.forecast_guess(None, &inputs, quota)]);
    let guesses = [valley.forecast_guess(Some((&inputs, &first)), &inputs, quota)];
    for (moisture_change, quota_change) in [(0.1, 0.0), (-0.1, 0.0), (0.0, 0.4), (0.0, -0.3)] {
        let move_round = |step: f64| {
            (change_moisture(&inputs, |_| step * moisture_change), quota * (1.0 + step * quota_change))
        };
        let mut steps = [0.0_f64, 1.0];
        for _ in 0..53 {
            let step = steps[0].midpoint(steps[1]);
            let (inputs, quota) = move_round(step);
            let round = valley.pipeline.run_round(&inputs, &[Some(quota)], &guesses).unwrap();
            steps[round.phase_count.min(1)] = step;
        }
        let phase_counts = steps
            .map(move_round)
            .map(|(inputs, quota)| valley.check_round(&inputs, quota, &guesses).phase_count);
        assert_eq!(phase_counts, [0, 1], "moisture {moisture_change}, quota {quota_change}");
    }
}

#[test]
fn a_free_resource_hits_and_an_infeasible_quota_names_its_devices() {
    let (valley, inputs) = (Valley::build_default(), sample_valley(5));
    assert_eq!(valley.count_phases(&inputs, 2.0 * compute_quota(&inputs, 1.0)), [0, 0]);
    let minimum = compute_quota(&inputs, 0.0);
    assert!(
        valley.count_phases(&inputs, minimum * (1.0 + 4.0 * f64::EPSILON)).iter().all(|count| *count <= 3)
    );
    for guess in [Guess::default(), valley.forecast_guess(None, &inputs, 0.9 * minimum)] {
        let error = valley.pipeline.run_round(&inputs, &[Some(0.9 * minimum)], &[guess]).unwrap_err();
        assert!(
            error.reason == Reason::Infeasible && error.message.contains("the minimums add up"),
            "{error}"
        );
    }
}

/// Set `NEXMOOR_TEST_SEEDS`, as in `100..200`, for a longer search.
fn list_seeds(default_count: usize) -> std::ops::Range<usize> {
    let seeds = std::env::var("NEXMOOR_TEST_SEEDS").unwrap_or(format!("0..{default_count}"));
    let (first_seed, end_seed) = seeds.split_once("..").expect("NEXMOOR_TEST_SEEDS must be START..END");
    first_seed.parse().unwrap()..end_seed.parse().unwrap()
}

#[test]
fn all_kinds_of_readings_and_demands_settle() {
    let mut aquifer = Problem::build_aquifer(6, "direct");
    aquifer.constant.iter_mut().for_each(|recharge| *recharge *= 1e3);
    let build_direct =
        |settings| build_level_workflow(settings).replace("level = \"moisture\"\nramp_width = 0.2", "");
    let workflows = [build_level_workflow(QUADRATIC), build_direct(QUADRATIC), build_direct(FAIRNESS)];
    let valleys = workflows.map(|workflow| Valley::new(&workflow, aquifer.clone()));
    let mut counts = [0; 8];
    for seed in list_seeds(36) {
        let mut generator = create_generator(seed as u64);
        let mut inputs = Distribution::ALL[seed % 6].sample_inputs(&mut generator, 36);
        inputs.iter_mut().skip(1).filter(|_| generator.random_bool(0.1)).for_each(|input| *input = None);
        let quota = compute_quota(&inputs, generator.random_range(0.0..2.5));
        for phase_count in valleys[seed / 6 % 3].count_phases(&inputs, quota) {
            counts[phase_count] += 1;
        }
    }
    let round_count: usize = counts.iter().sum();
    println!("rounds by their number of phases: {counts:?}");
    assert!(
        2 * counts[0] > round_count && 10 * counts[3..].iter().sum::<usize>() < round_count,
        "{counts:?}"
    );
}

#[test]
fn a_quota_of_zero_takes_no_more_phases_than_without_speculation() {
    let (valley, mut inputs) = (Valley::build_default(), sample_valley(12));
    inputs.iter_mut().flatten().for_each(|input| input[2] = 0.0);
    let phase_counts = valley.count_phases(&inputs, 0.0);
    assert!(phase_counts.iter().all(|count| *count <= 2), "{phase_counts:?}");
}

#[test]
fn long_boundaries_leave_the_solve_to_one_phase() {
    let (inputs, mut aquifer) = (
        Distribution::Valley.sample_inputs(&mut create_generator(13), 196),
        Problem::build_aquifer(14, "direct"),
    );
    for row in 0..196 {
        aquifer.matrix.add_entry(row, (row + 91) % 196, -0.5);
    }
    let valley = Valley::new(&build_level_workflow(QUADRATIC), aquifer);
    let quota = compute_quota(&inputs, 0.5);
    let round = valley.check_round(&inputs, quota, &[valley.forecast_guess(None, &inputs, quota)]);
    let verdicts = [1, 2].map(|index| &round.conclusions[index].as_ref().unwrap().verdict);
    assert!(
        matches!((verdicts, round.phase_count), ([Verdict::Hit(_), Verdict::Retry(_)], 1)),
        "{verdicts:?}"
    );
}

#[test]
fn heads_of_both_signs_keep_their_digits() {
    let (inputs, mut aquifer) = (sample_valley(6), Problem::build_aquifer(SIDE, "direct"));
    let quota = compute_quota(&inputs, 0.5);
    let shares = Valley::build_default().check_round(&inputs, quota, &[Guess::default()]).estimates.remove(1);
    // The constant makes the heads fall from 1 to 1e-9 and change their sign.
    let heads =
        Vec::from_iter((0..100).map(|row| 10f64.powi(-row % 10) * if row % 3 == 0 { -1.0 } else { 1.0 }));
    for ((constant, row), share) in aquifer.constant.iter_mut().zip(&aquifer.matrix.0).zip(shares) {
        *constant = share.values[0] + row.iter().map(|(column, value)| value * heads[*column]).sum::<f64>();
    }
    assert_eq!(Valley::new(&build_level_workflow(QUADRATIC), aquifer).count_phases(&inputs, quota), [0, 0]);
}

#[test]
fn a_guess_that_is_too_coarse_for_the_heads_costs_one_phase_once() {
    let (valley, table) = (Valley::build_default(), sample_valley(7));
    let quota = compute_quota(&table, 0.5);
    let mut round = valley.check_round(&table, quota, &[valley.forecast_guess(None, &table, quota)]);
    assert_eq!(round.phase_count, 0);
    let mut inputs = table.clone();
    inputs[22] = Some(vec![0.3, 1.0, 3000.0, 3000.0]);
    let quota = compute_quota(&inputs, 0.5);
    for expected_count in [1, 0] {
        round = valley.check_round(
            &inputs,
            quota,
            &[valley.forecast_guess(Some((&inputs, &round)), &inputs, quota)],
        );
        assert!(round.estimates[2][22].values[0] < 0.0);
        assert_eq!(round.phase_count, expected_count);
    }
}

#[test]
fn wells_and_stiff_or_unsymmetric_matrices_settle() {
    let (inputs, mut random) = (sample_valley(8), Random(5));
    let mut build_stiff = |storage| Problem {
        constant: vec![2.0; 100],
        ..Problem::new(
            Matrix::build_diffusion(SIDE, storage, || 1.0 + 5.0 * random.draw_fraction()),
            "direct",
        )
    };
    let wells = (0..100).map(|device| [(device, 0.25), ((device + 13) % 100, 0.75)].into());
    let aquifers = [
        (Problem { wells: Some(Matrix(wells.collect())), ..Problem::build_aquifer(SIDE, "direct") }, 0),
        (build_stiff(0.008), 0),
        (Problem::new(Matrix::build_advection(SIDE, 10.0), "direct"), 1),
        (build_stiff(1e-7), 1),
    ];
    for (index, (aquifer, max_count)) in aquifers.into_iter().enumerate() {
        let phase_counts = Valley::new(&build_level_workflow(QUADRATIC), aquifer)
            .count_phases(&inputs, compute_quota(&inputs, 0.5));
        assert!(phase_counts.iter().all(|count| *count <= max_count), "aquifer {index}: {phase_counts:?}");
    }
}

#[test]
fn a_damaged_guess_or_forecast_changes_no_answer() {
    let (valley, inputs, mut generator) = (Valley::build_default(), sample_valley(9), create_generator(9));
    let (parameters, pipeline) = ([Some(compute_quota(&inputs, 0.5))], &valley.pipeline);
    let forecast = pipeline.compute_forecast(&inputs, &inputs);
    let expected = valley.check_round(&inputs, parameters[0].unwrap(), &[Guess::default()]);
    let mut damage_payloads = |payloads: &mut Vec<Option<Payload>>| {
        for Payload { bytes, .. } in payloads.iter_mut().flatten() {
            let index = generator.random_range(0..bytes.len());
            bytes[index] = generator.random();
        }
    };
    let mut hit_count = 0;
    for trial in 0..100 {
        let mut forecast = forecast.clone();
        (trial % 2 == 0).then(|| damage_payloads(&mut forecast));
        let mut guess = pipeline.build_guess(&parameters, Some(&expected), Some(&forecast));
        (trial % 2 == 1).then(|| damage_payloads(&mut guess.stages));
        let round = pipeline.run_round(&inputs, &parameters, &[guess]).unwrap();
        hit_count += usize::from(matches!(round.conclusions[1].as_ref().unwrap().verdict, Verdict::Hit(_)));
        for (actual, expected) in round.estimates.iter().flatten().zip(expected.estimates.iter().flatten()) {
            let error = (actual.values[0] - expected.values[0]).abs();
            assert!(
                actual.relative_error <= 1e-6 && error <= actual.absolute_error + expected.absolute_error,
                "trial {trial}"
            );
        }
    }
    assert!((1..100).contains(&hit_count), "{hit_count} hits");
}

/// Runs a first round and three later ones under the caps of `district`, and returns their phases.
fn count_capped_phases(
    district: &District,
    mut table: Inputs,
    caps: &mut [Option<f64>],
    seed: u64,
) -> Vec<usize> {
    let mut aquifer = Problem::build_aquifer(table.len().isqrt(), "direct");
    aquifer.constant.iter_mut().for_each(|recharge| *recharge *= 1e3);
    let (valley, mut generator) =
        (Valley::new(&district.build_workflow(QUADRATIC), aquifer), create_generator(seed));
    let mut rounds: Vec<Round> = Vec::new();
    for (rain, quota_factor) in [(0.0, 1.0), (0.0, 1.0), (0.0, 1.03), (0.05, 1.0)] {
        let half = table.len() / 2;
        let inputs = change_moisture(&table, |index| {
            0.002 * sample_normal(&mut generator) + rain * f64::from(index < half)
        });
        caps[0] = caps[0].map(|quota| quota * quota_factor);
        let guess =
            valley.forecast_guess(rounds.last().map(|round| (&table, round)), &inputs, caps[0].unwrap());
        let round = valley.pipeline.run_round(&inputs, caps, &[guess]).unwrap();
        valley.check_answers(
            &round,
            &solve_by_progressive_filling(district, build_irrigation_responses(&inputs, QUADRATIC), caps),
        );
        rounds.push(round);
        table = inputs;
    }
    rounds.iter().map(|round| round.phase_count).collect()
}

/// Returns the phases of four rounds under nested caps, of which one is 0.
fn count_phases_under_nested_caps() -> Vec<usize> {
    let (mut generator, mut inputs) = (create_generator(10), sample_valley(10));
    let district = District::generate(&mut generator, (0..100).collect(), &[2, 3]);
    district.groups[3].iter().for_each(|device| inputs[*device].as_mut().unwrap()[2] = 0.0);
    let mut caps = district.sample_caps(&inputs, || generator.random_range(0.5..1.0));
    (caps[0], caps[3]) = (Some(compute_quota(&inputs, 0.55)), Some(0.0));
    count_capped_phases(&district, inputs, &mut caps, 10)
}

#[test]
#[should_panic(expected = "the first round takes a phase")]
fn known_issue_the_first_round_under_caps_misses_its_guess() {
    assert_eq!(count_phases_under_nested_caps()[0], 0, "the first round takes a phase");
}

#[test]
fn nested_caps_hit_after_a_first_round_and_a_closed_farm_gets_nothing() {
    let phase_counts = count_phases_under_nested_caps();
    assert!(matches!(phase_counts[..], [1 | 2, 0, 0, 0 | 1]), "{phase_counts:?}");
}

#[test]
fn all_kinds_of_readings_settle_under_caps() {
    let mut counts = [0; 8];
    for seed in list_seeds(12) {
        let mut generator = create_generator(seed as u64);
        let mut inputs = Distribution::ALL[seed % 6].sample_inputs(&mut generator, 36);
        inputs.iter_mut().skip(1).filter(|_| generator.random_bool(0.1)).for_each(|input| *input = None);
        let district = District::generate(&mut generator, (0..36).collect(), &[2, 2][..1 + seed / 6 % 2]);
        let mut caps = district.sample_caps(&inputs, || generator.random_range(0.1..1.3));
        count_capped_phases(&district, inputs, &mut caps, seed as u64)
            .into_iter()
            .for_each(|count| counts[count] += 1);
    }
    println!("rounds by their number of phases: {counts:?}");
    assert!(counts[0] + counts[1] > counts[2..].iter().sum(), "{counts:?}");
}

#[test]
fn a_cap_below_the_minimums_is_named_without_a_retry() {
    let (inputs, district) =
        (sample_valley(11), District { groups: vec![(0..100).collect(), (20..70).collect()] });
    let workflow = district.build_workflow("on_shortage = 'infeasible'");
    let valley = Valley::new(&workflow, Problem::build_aquifer(SIDE, "direct"));
    let quota = compute_quota(&inputs, 0.5);
    let guess = valley.forecast_guess(None, &inputs, quota);
    let error = valley.pipeline.run_round(&inputs, &[Some(quota), Some(1.0)], &[guess]).unwrap_err();
    assert!(error.reason == Reason::Infeasible && error.message.contains("above cap_1 = 1"), "{error}");
}

/// Returns the encoding of a box with the center and the radius of the reference, and those of the price.
fn encode_box(intervals: [[f64; 2]; 2]) -> Payload {
    let encode_interval =
        |interval: [f64; 2]| [0x88].into_iter().chain(interval.into_iter().flat_map(f64::to_be_bytes));
    Payload { reals: Vec::new(), bytes: intervals.into_iter().flat_map(encode_interval).collect() }
}

#[test]
fn extreme_boxes_and_precisions_change_no_answer() {
    let mut aquifer = Problem::build_aquifer(6, "direct");
    let small_heads = aquifer.clone();
    aquifer.constant.iter_mut().for_each(|recharge| *recharge *= 1e3);
    let build_direct =
        |settings| build_level_workflow(settings).replace("level = \"moisture\"\nramp_width = 0.2", "");
    let valleys = [
        Valley::new(&build_level_workflow(QUADRATIC), aquifer.clone()),
        Valley::new(&build_level_workflow(QUADRATIC), small_heads),
        Valley::new(&build_direct(QUADRATIC), aquifer.clone()),
        Valley::new(&build_direct(FAIRNESS), aquifer),
    ];
    let mut hit_count = 0;
    for seed in list_seeds(24) {
        let (valley, mut generator) = (&valleys[seed / 6 % 4], create_generator(seed as u64));
        let inputs = Distribution::ALL[seed % 6].sample_inputs(&mut generator, 36);
        let quota = compute_quota(&inputs, generator.random_range(0.0..1.5));
        let first = valley.check_round(&inputs, quota, &[Guess::default()]);
        let mean = if seed / 6 % 4 < 2 { first.estimates[0][0].values[0] } else { 0.0 };
        // The state starts with the reference and the price as `f32` values.
        let state = &first.conclusions[1].as_ref().unwrap().state.bytes;
        let price = state.get(4..8).map_or(0.0, |bytes| f32::from_le_bytes(bytes.try_into().unwrap()).into());
        for _ in 0..8 {
            let mut sample_guess = || {
                let intervals = [mean, price].map(|value: f64| {
                    let max_exponent = [0, 0, 3, 20, 150][generator.random_range(0..5)];
                    let radius = match generator.random_range(0..12) {
                        0 => 0.0,
                        1 => f64::MIN_POSITIVE / 4.0,
                        _ => 10f64.powi(generator.random_range(-(max_exponent.min(12) + 3)..=max_exponent)),
                    };
                    [(value + radius * generator.random_range(-1.0..1.0)).abs(), radius]
                });
                let precision = match generator.random_range(0..3) {
                    0 => vec![0],
                    1 => vec![1, 0, 0],
                    _ => vec![1, generator.random(), generator.random()],
                };
                let stages = vec![
                    None,
                    Some(encode_box(intervals)),
                    Some(Payload { reals: Vec::new(), bytes: precision }),
                ];
                Guess { stages, has_forecast: generator.random() }
            };
            let guesses = Vec::from_iter((0..1 + seed % 5 % 2).map(|_| sample_guess()));
            hit_count += usize::from(valley.check_round(&inputs, quota, &guesses).phase_count == 0);
        }
    }
    assert!(hit_count > 0);
}

/// Returns a forecast whose first grid has `coarseness`, and one node in each of `row_count` distant rows.
fn forge_forecast(honest: &Payload, coarseness: u8, row_count: usize) -> Payload {
    let mut forged = Payload { reals: honest.reals.clone(), bytes: vec![1, 1] };
    (row_count, coarseness, 1.0_f32, 0_i64).write_to(&mut forged);
    (0..row_count).for_each(|_| (1_u64 << 45, 0_i64, u8::MAX).write_to(&mut forged));
    // The second grid is empty, and five `f32` values follow it.
    forged.bytes.extend([0].iter().chain(&honest.bytes[honest.bytes.len() - 20..]));
    forged
}

#[test]
fn merging_a_forecast_with_a_forged_grid_terminates() {
    let (valley, inputs) = (Valley::build_default(), sample_valley(14));
    let (pipeline, quota) = (&valley.pipeline, compute_quota(&inputs, 0.5));
    let honest = pipeline.compute_forecast(&inputs, &inputs).remove(1).unwrap();
    let (stage, context) = (pipeline.stages[1].get_speculation().unwrap(), pipeline.get_context(&[], 0));
    for coarseness in [0, 200, u8::MAX] {
        let merged = stage.merge_forecasts(&context, &[&forge_forecast(&honest, coarseness, 100)]);
        assert!(merged.as_ref().is_some_and(|merged| merged.bytes.len() < 400), "coarseness {coarseness}");
        let guess = pipeline.build_guess(&[Some(quota)], None, Some(&vec![None, merged, None]));
        valley.check_round(&inputs, quota, &[guess]);
    }
    assert_eq!(stage.merge_forecasts(&context, &[&forge_forecast(&honest, 0, 1_000)]), None);
}
