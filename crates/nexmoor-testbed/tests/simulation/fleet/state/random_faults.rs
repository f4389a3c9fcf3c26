//! Random faults and fleet changes against a central time-stepping solver, with allotments, curtailment and an aquifer.
//!
//! `NEXMOOR_TEST_SEEDS` selects other seeds.

use std::collections::BTreeSet;
use std::sync::Arc;

use nexmoor_core::manifest::{Setting, SparseMatrix};
use nexmoor_core::{NodeId, Reason};
use nexmoor_plan::{Deployment, StageBuilder, WorkflowBuilder};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::history::AnswerEvent;
use nexmoor_testbed::random::{Generator, create_generator};
use nexmoor_testbed::scenario::Scenario;
use rand::Rng;
use rand::seq::IndexedRandom;

use super::super::submit_update;
use super::{
    ALLOCATION, COUPLING, FULL_AT, GROUNDWATER, INITIAL_HEAD, LEAKAGE, PERIOD_S, Run, STORAGE, ZERO_AT,
    build_ring, get_demand, list_binding_answers, solve_step,
};
use crate::support::get_seeds;

pub(super) const BALANCE: usize = 2;
/// Device `k` is on farm `k % 3`. These are the farms' allotments, divided by the number of devices in the mesh.
const ALLOTMENTS: [f64; 3] = [3.3, 2.4, 100.0];
/// The second farm's allotment resets at each multiple of this many cycles.
pub(super) const RESET_CYCLE_COUNT: u64 = 4;
/// Faults start in the cycles from 1 to this one, and last under three cycles.
const LAST_FAULT_CYCLE: usize = 6;
const LAST_CYCLE: usize = 12;

/// Returns a ring of `device_count` devices. Only the method `direct` has curtailment, which reads the last heads.
pub(super) fn build_district(device_count: usize, method: &str) -> Deployment {
    let count = device_count as u32;
    let entries = (0..count).flat_map(|row| {
        let next = (row + 1) % count;
        [(row, row, 2.0 * COUPLING + LEAKAGE), (row, next, -COUPLING), (next, row, -COUPLING)]
    });
    let mut allocation = StageBuilder::new("allocation", "allocation")
        .set_text("quota", "quota")
        .set_text("maximum", "demand");
    if method == "direct" {
        allocation = allocation
            .set_text("curtail.by", "previous.groundwater")
            .set_number("curtail.zero_at", ZERO_AT)
            .set_number("curtail.full_at", FULL_AT);
    }
    let matrix = SparseMatrix::from_entries(device_count, entries.collect());
    let groundwater = StageBuilder::new("groundwater", "linear_solve")
        .add_upstream("allocation")
        .set_setting("matrix", Setting::Matrix(Arc::new(matrix)))
        .set_setting("constant", Setting::Vector(vec![LEAKAGE * INITIAL_HEAD; device_count].into()))
        .set_number("upstream_scale", -1.0)
        .set_number("storage", STORAGE)
        .set_number("initial", INITIAL_HEAD)
        .set_text("method", method);
    let mut builder = WorkflowBuilder::default().add_input("demand", 0.0..=10.0);
    builder = builder.add_parameter("quota", 0.0..=1e5, Some(1e4));
    let mut groups = Vec::new();
    for (farm, amount) in ALLOTMENTS.iter().enumerate() {
        let name = format!("farm_{farm}");
        builder = builder.add_parameter(&name, 0.0..=1e5, Some(amount * device_count as f64));
        let devices = (farm..device_count).step_by(3).map(|device| Setting::Text(device.to_string()));
        let resets = if farm == 1 { format!("every {}s", 60 * RESET_CYCLE_COUNT) } else { "never".into() };
        groups.push(Setting::List(vec![
            Setting::Text(name),
            Setting::List(devices.collect()),
            Setting::Text(resets),
        ]));
    }
    let balance = StageBuilder::new("balance", "allotment")
        .set_text("allocation", "allocation")
        .set_setting("groups", Setting::List(groups));
    let builder = builder.add_stage(allocation).add_stage(groundwater).add_stage(balance);
    build_ring(builder.build().unwrap(), count)
}

pub(super) fn start_run(deployment: &Deployment, seed: u64) -> Run {
    let scenario = Scenario::new(deployment.clone());
    Run::new(&scenario.add_readings(0, |index| vec![get_demand(index as usize)]), seed)
}

/// The state of the central solver.
#[derive(Clone, Debug, PartialEq)]
pub(super) struct District {
    pub heads: Vec<f64>,
    /// The heads of the last binding round, which curtailment reads also after skipped cycles.
    pub bound_heads: Vec<f64>,
    pub balances: [f64; 3],
}

impl District {
    /// Returns the share of each device, if those for which `is_counted` holds contribute.
    pub fn compute_shares(&self, has_curtailment: bool, is_counted: impl Fn(usize) -> bool) -> Vec<f64> {
        let compute_share = |row: usize, price: f64| {
            let factor = ((self.bound_heads[row] - ZERO_AT) / (FULL_AT - ZERO_AT)).clamp(0.0, 1.0);
            let maximum = get_demand(row) * if has_curtailment { factor } else { 1.0 };
            f64::from(is_counted(row)) * (get_demand(row) - price).clamp(0.0, maximum)
        };
        let prices = [0, 1, 2].map(|farm| {
            let (mut lower, mut upper) = (0.0, 10.0);
            for _ in 0..60 {
                let price = (lower + upper) / 2.0;
                let total: f64 =
                    (farm..self.heads.len()).step_by(3).map(|row| compute_share(row, price)).sum();
                *(if total > self.balances[farm] { &mut lower } else { &mut upper }) = price;
            }
            upper
        });
        (0..self.heads.len()).map(|row| compute_share(row, prices[row % 3])).collect()
    }

    /// Takes one time step with `shares`, and compares the settled `answers` of its binding round.
    fn advance_cycle(&self, shares: &[f64], answers: &[&AnswerEvent]) -> Result<Self, String> {
        let mut next = Self { heads: solve_step(&self.heads, shares), ..self.clone() };
        shares.iter().enumerate().for_each(|(row, share)| next.balances[row % 3] -= share);
        for answer in answers {
            let row = answer.node.to_index();
            // Balances are rounded down to 1e-6, which moves the shares by as much.
            let (expected, max_error) = match answer.stage_index {
                ALLOCATION => (shares[row], 2e-5),
                GROUNDWATER => (next.heads[row], answer.error_bound.unwrap() * next.heads[row] + 1e-6),
                _ => (self.balances[row % 3], 2e-5),
            };
            if (answer.value.as_ref().unwrap()[0] - expected).abs() > max_error {
                return Err(format!("expected {expected}: {answer:?}"));
            }
        }
        Ok(next)
    }
}

/// Asserts that every settled binding answer matches the central solver. A round that no device has settled may have
/// left out any of `uncounted_sets`.
pub(super) fn check_district(run: &Run, has_curtailment: bool, uncounted_sets: &[Vec<NodeId>]) {
    let device_count = run.simulation.get_mesh().get_node_count();
    let allotments = ALLOTMENTS.map(|amount| amount * device_count as f64);
    let heads = vec![INITIAL_HEAD; device_count];
    let mut districts = vec![District { bound_heads: heads.clone(), heads, balances: allotments }];
    for cycle in *run.bound_cycles.first().unwrap()..=*run.bound_cycles.last().unwrap() {
        let answers = list_binding_answers(&run.simulation);
        let answers = answers.filter(|(other, answer)| {
            *other == cycle && answer.reason.is_none() && answer.stage_index <= BALANCE
        });
        let answers = Vec::from_iter(answers.map(|(_, answer)| answer));
        let is_pending = run.count_pending_devices(cycle) > 0;
        let previous_cycle = run.bound_cycles.range(..cycle).next_back().copied();
        assert!(
            !is_pending
                || (has_curtailment && previous_cycle.is_some() && previous_cycle == run.deferred_cycle),
            "cycle {cycle} of {:?} is state_pending, and the test has interrupted cycle {:?}",
            run.bound_cycles,
            run.deferred_cycle
        );
        let sets = match answers.first() {
            // Curtailment allocates nothing in the round that completes a deferred step.
            _ if is_pending => vec![(0..device_count as u32).map(NodeId).collect()],
            Some(answer) => vec![[&answer.suspended[..], &answer.excluded].concat()],
            None if run.bound_cycles.contains(&cycle) => uncounted_sets.into(),
            None => vec![(0..device_count as u32).map(NodeId).collect()],
        };
        let mut results = Vec::new();
        for mut district in districts {
            if (run.simulation.get_first_cycle() + cycle as u64).is_multiple_of(RESET_CYCLE_COUNT) {
                district.balances[1] = allotments[1];
            }
            for set in &sets {
                let shares =
                    district.compute_shares(has_curtailment, |row| !set.contains(&NodeId(row as u32)));
                results.push(district.advance_cycle(&shares, &answers));
            }
        }
        results.dedup();
        districts = results.iter().flatten().cloned().collect();
        for district in districts.iter_mut().filter(|_| run.bound_cycles.contains(&cycle)) {
            district.bound_heads = district.heads.clone();
        }
        assert!(!districts.is_empty(), "cycle {cycle} of {:?}: {:?}", run.bound_cycles, results[0]);
    }
    assert_eq!(run.simulation.get_violations(), []);
}

pub(super) fn count_settled_devices(run: &Run, cycle: usize, stage_index: usize) -> usize {
    let answers = list_binding_answers(&run.simulation)
        .filter(|(other, answer)| (*other, answer.stage_index, answer.reason) == (cycle, stage_index, None));
    BTreeSet::from_iter(answers.map(|(_, answer)| answer.node)).len()
}

/// Returns a fault that starts now. Only `faulty_node` loses its disk or is corrupt.
fn generate_fault(run: &Run, generator: &mut Generator, faulty_node: u32) -> Fault {
    let (now_s, count) = (run.simulation.get_time_s(), run.simulation.get_mesh().get_node_count() as u32);
    let until_s =
        now_s + *[3.0, 20.0, 70.0, 150.0].choose(generator).unwrap() * generator.random_range(0.5..1.1);
    let first = generator.random_range(0..count);
    let list_arc = |start: u32, end: u32| (start..end).map(move |offset| (first + offset) % count);
    let length = generator.random_range(1..=count / 2);
    let (kind, nodes): (_, Vec<_>) = match generator.random_range(0..8) {
        0 => (FaultKind::Crash, list_arc(0, count).collect()),
        1 => (FaultKind::Crash, list_arc(0, length).collect()),
        2 => (
            FaultKind::Crash,
            list_arc(0, count).filter(|_| generator.random_bool(0.2)).chain([first]).collect(),
        ),
        3 => (FaultKind::Pause, list_arc(0, length).collect()),
        4 => (FaultKind::WipeDisk, vec![faulty_node]),
        5 => {
            let modes = [
                FirmwareMode::Silent,
                FirmwareMode::Stealth { relative_bias: 0.01 },
                FirmwareMode::Mutate { probability: 0.2 },
            ];
            (FaultKind::CorruptFirmware(modes.choose(generator).unwrap().clone()), vec![faulty_node])
        }
        _ => {
            let sides = [list_arc(0, length), list_arc(length, count)].map(|arc| arc.map(NodeId).collect());
            (FaultKind::Partition { sides: sides.into(), one_way: false }, Vec::new())
        }
    };
    Fault::new(kind, BTreeSet::from_iter(nodes), now_s, until_s)
}

fn run_random_faults(device_count: usize, seed: u64) {
    let generator = &mut create_generator(seed, "state faults", device_count as u64);
    let method = *["direct", "direct", "jacobi"].choose(generator).unwrap();
    let mut deployment = build_district(device_count, method);
    if device_count > 50 {
        (deployment.workflow.policy.region_size, deployment.workflow.policy.shard_size) = (40, 14);
    }
    let mut run = start_run(&deployment, seed);
    let [faulty_node, suspended_node] = [(); 2].map(|()| generator.random_range(0..device_count as u32));
    let (mut is_suspended, mut has_update) = (false, false);
    for cycle in 1..=LAST_FAULT_CYCLE {
        // Most faults start in the binding round or while its state is saved.
        let end_s = *[7.0, 12.0, 25.0, PERIOD_S].choose(generator).unwrap();
        run.run_until(cycle, generator.random_range(4.5..end_s));
        let entry = generator.random_range(0..device_count as u32);
        let is_running = run.simulation.update_agent(NodeId(entry), |_, _| ()).is_some();
        match generator.random_range(0..8) {
            0 | 1 if is_running => {
                is_suspended = !is_suspended;
                let names = Vec::from_iter(is_suspended.then(|| suspended_node.to_string()));
                let result = run.simulation.submit_suspension(NodeId(entry), names);
                println!("cycle {cycle}: suspension of {suspended_node} is {is_suspended}: {result:?}");
            }
            2 if is_running && !has_update && entry != faulty_node => {
                deployment.workflow.policy.region_size -= generator.random_range(0..2) * 4;
                submit_update(&mut run.simulation, &deployment, entry);
                has_update = true;
                println!("{} s: new manifest", run.simulation.get_time_s());
            }
            3 => {}
            _ => {
                let fault = generate_fault(&run, generator, faulty_node);
                println!("{fault:?}");
                run.simulation.inject_fault(&fault).unwrap();
            }
        }
    }
    run.run_until(LAST_CYCLE, PERIOD_S - 1.0);
    let sets = [&[][..], &[faulty_node], &[suspended_node], &[faulty_node, suspended_node]];
    check_district(&run, method == "direct", &sets.map(|set| set.iter().copied().map(NodeId).collect()));
    let reasons = [ALLOCATION, GROUNDWATER, BALANCE].map(|index| run.list_binding_reasons(index));
    assert!(
        (0..3).all(|stage_index| count_settled_devices(&run, LAST_CYCLE, stage_index) >= device_count - 1),
        "{method}, bound cycles {:?}: {reasons:?}",
        run.bound_cycles
    );
    assert!(!reasons.concat().contains(&Some(Reason::StateLost)));
}

fn run_seeds(device_count: usize, seeds: std::ops::Range<u64>) {
    let has_failed = |seed: &u64| {
        println!("seed {seed}");
        std::panic::catch_unwind(|| run_random_faults(device_count, *seed)).is_err()
    };
    assert_eq!(Vec::from_iter(get_seeds(seeds).filter(has_failed)), [0; 0], "these seeds have failed");
}

#[test]
fn random_faults_in_a_small_mesh_match_a_central_solver() {
    run_seeds(24, 0..3);
}

#[test]
fn random_faults_in_a_mesh_with_shards_match_a_central_solver() {
    run_seeds(78, 0..1);
}

#[test]
fn a_cut_off_region_does_not_stop_the_binding_rounds_of_the_others() {
    let mut deployment = build_district(78, "direct");
    (deployment.workflow.policy.region_size, deployment.workflow.policy.shard_size) = (16, 8);
    let mut run = start_run(&deployment, 1);
    let mesh = run.simulation.get_mesh().clone();
    let (inside, outside): (Vec<_>, Vec<_>) =
        mesh.get_nodes().partition(|node| mesh.get_node_region(*node) == mesh.get_regions()[0]);
    // The partition starts in a binding round, so a storing site outside the region saves that round.
    run.run_until(1, 6.0);
    let (now_s, connected_count) = (run.simulation.get_time_s(), outside.len());
    let kind = FaultKind::Partition { sides: vec![inside, outside], one_way: false };
    run.simulation.inject_fault(&Fault::new(kind, [], now_s, Fault::NEVER_S)).unwrap();
    run.run_until(4, PERIOD_S - 1.0);
    check_district(&run, true, &[Vec::new()]);
    assert_eq!([2, 3, 4].map(|cycle| count_settled_devices(&run, cycle, GROUNDWATER)), [connected_count; 3]);
}
