//! An epoch that moves the rows must keep the pumping of the binding round that it interrupts.

use nexmoor_core::manifest::{Setting, SparseMatrix};
use nexmoor_core::wire::Item;
use nexmoor_plan::{Deployment, NewEpoch};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;

use super::super::{add_fault, remove_device, submit_update};
use super::random_faults::count_settled_devices;
use super::{
    ALLOCATION, GROUNDWATER, INITIAL_HEAD, PERIOD_S, ROW_COUNT, Run, create_scenario, get_demand,
    list_binding_answers, solve_step,
};
use crate::schedules::drop_items;

const INTERRUPTED_CYCLE: usize = 2;
const LAST_CYCLE: usize = 6;
/// It reduces every share by the same amount, and none to 0.
const QUOTA: f64 = 75.0;

/// Gives device `k` a well at row `k`, and that row to the device `offset` later. Any offset but 0 appends rows for every well.
fn assign_rows(deployment: &mut Deployment, offset: usize) {
    let count = deployment.devices.len();
    let wells = SparseMatrix::from_entries(count, (0..count as u32).map(|row| (row, row, 1.0)).collect());
    let row_devices = (0..ROW_COUNT).map(|row| ((row + offset) % count) as f64).collect();
    let settings = &mut deployment.workflow.stages[GROUNDWATER].settings;
    settings.insert("wells".into(), Setting::Matrix(wells.into()));
    settings.insert("row_devices".into(), Setting::Vector(row_devices));
}

/// Returns the aquifer without curtailment, so that the shares follow from the demands alone.
fn create_uncurtailed_scenario(method: &str) -> Scenario {
    let mut scenario = create_scenario(method);
    let settings = &mut scenario.deployment.workflow.stages[ALLOCATION].settings;
    settings.retain(|key, _| !key.starts_with("curtail.") && key != "previous");
    scenario.deployment.workflow.parameters[0].default = Some(QUOTA);
    assign_rows(&mut scenario.deployment, 1);
    scenario
}

/// Keeps the phases of a binding round from ending, starts an epoch of `deployment`, and checks the later heads. With
/// `has_gap`, the cycle before that round has none.
fn check_epoch_during_round(
    scenario: &Scenario,
    mut deployment: Deployment,
    [has_shares, has_gap]: [bool; 2],
) {
    let mut run = Run::new(scenario, 1);
    run.run_until(INTERRUPTED_CYCLE - 1, 0.0);
    for node in (0..ROW_COUNT as u32).filter(|_| has_gap) {
        add_fault(&mut run.simulation, FaultKind::Crash, node, PERIOD_S + 0.5);
    }
    run.run_until(INTERRUPTED_CYCLE, 1.0);
    drop_items(&mut run.simulation, |item| matches!(item, Item::Aggregate(_) | Item::Iterate(..)));
    run.run_until(INTERRUPTED_CYCLE, 15.0);
    let is_settled = |stage_index| count_settled_devices(&run, INTERRUPTED_CYCLE, stage_index) > 0;
    assert_eq!([ALLOCATION, GROUNDWATER].map(is_settled), [has_shares, false]);
    deployment.new_epoch = Some(NewEpoch { unix_time: run.simulation.get_unix_time(), lost: Vec::new() });
    submit_update(&mut run.simulation, &deployment, 0);
    run.run_until(LAST_CYCLE, 50.0);
    let mut heads = vec![INITIAL_HEAD; ROW_COUNT];
    for cycle in 0..=LAST_CYCLE {
        let device_count = match cycle {
            _ if cycle != INTERRUPTED_CYCLE && !run.bound_cycles.contains(&cycle) => 0,
            ..=INTERRUPTED_CYCLE => ROW_COUNT,
            _ => deployment.devices.len(),
        };
        let reduction = ((0..device_count).map(get_demand).sum::<f64>() - QUOTA) / device_count as f64;
        let running = if cycle <= INTERRUPTED_CYCLE { &scenario.deployment } else { &deployment };
        let Setting::Number(scale) = running.workflow.stages[GROUNDWATER].settings["upstream_scale"] else {
            panic!()
        };
        let compute_share =
            |row| if row < device_count { (reduction - get_demand(row)) * scale } else { 0.0 };
        let shares = Vec::from_iter((0..ROW_COUNT).map(compute_share));
        heads = solve_step(&heads, &shares);
    }
    let answers = Vec::from_iter(list_binding_answers(&run.simulation).filter(|(cycle, answer)| {
        (*cycle, answer.stage_index, answer.reason) == (LAST_CYCLE, GROUNDWATER, None)
    }));
    assert!(answers.len() >= deployment.devices.len(), "{:?}", run.list_binding_reasons(GROUNDWATER));
    for (_, answer) in answers {
        let expected = heads[answer.node.to_index()];
        let error = (answer.value.as_ref().unwrap()[0] - expected).abs();
        assert!(
            error <= answer.error_bound.unwrap() * expected,
            "a settled head is not {expected}: {answer:?}"
        );
    }
}

#[test]
fn the_first_plan_after_an_upgrade_keeps_the_deferred_pumping_of_rows_that_it_moves() {
    let mut scenario = create_uncurtailed_scenario("jacobi");
    let mut deployment = scenario.deployment.clone();
    assign_rows(&mut deployment, 0);
    scenario.deployment.workflow.policy.numerics_version = 2;
    for has_gap in [false, true] {
        check_epoch_during_round(&scenario, deployment.clone(), [true, has_gap]);
    }
}

/// No site knows the shares, so the log migration replays the round. The epoch has `edit_deployment`, and other rows.
fn check_replay(edit_deployment: fn(&mut Deployment)) {
    let mut scenario = create_uncurtailed_scenario("direct");
    let settings = &mut scenario.deployment.workflow.stages[ALLOCATION].settings;
    settings.insert("method".into(), Setting::Text("bisection".into()));
    let mut deployment = scenario.deployment.clone();
    edit_deployment(&mut deployment);
    assign_rows(&mut deployment, 0);
    check_epoch_during_round(&scenario, deployment, [false; 2]);
}

#[test]
fn a_replay_under_other_rows_keeps_the_pumping() {
    check_replay(|_| {});
}

#[test]
fn a_replay_keeps_the_pumping_of_a_device_that_the_epoch_retires() {
    check_replay(|deployment| remove_device(deployment, ROW_COUNT as u32 - 1));
}

#[test]
fn a_replay_runs_the_stages_of_its_own_manifest() {
    check_replay(|deployment| {
        let settings = &mut deployment.workflow.stages[GROUNDWATER].settings;
        settings.insert("upstream_scale".into(), Setting::Number(-2.0));
    });
}
