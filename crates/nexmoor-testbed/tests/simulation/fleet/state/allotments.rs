//! Allotments for three farms, each with devices in both regions.

use std::collections::BTreeMap;

use nexmoor_core::NodeId;
use nexmoor_plan::{Deployment, parse_workflow};
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use super::super::{add_fault, remove_device, submit_update};
use super::{ALLOCATION, ROW_COUNT, Run, build_deployment, list_binding_answers};

const BALANCE: usize = 1;
/// Each farm has ten devices, whose minimums add up to 5 and whose demands to 20.
const ALLOTMENTS: [f64; 3] = [43.0, 70.0, 1000.0];

/// Device `k` is on farm `k % 3`. The second farm's allotment resets every 10 cycles.
fn build_farms(retired: Option<usize>) -> Deployment {
    let mut text = String::from(
        "[[input]]\nname = 'demand'\nminimum = 0\nmaximum = 10\n[[parameter]]\nname = 'quota'\ndefault = 1000\n",
    );
    let mut groups = Vec::new();
    for (farm, amount) in ALLOTMENTS.iter().enumerate() {
        let devices = Vec::from_iter((farm..ROW_COUNT).step_by(3).filter(|device| Some(*device) != retired));
        text += &format!("[[parameter]]\nname = 'farm_{farm}'\ndefault = {amount}\n");
        groups.push(format!("['farm_{farm}', {devices:?}, '{}']", ["never", "every 600s", "never"][farm]));
    }
    text += "[[stage]]\nname = 'allocation'\nprocessor = 'allocation'\nquota = 'quota'\nminimum = 0.5\ndemand = 'demand'\n";
    text += &format!(
        "[[stage]]\nname = 'balance'\nprocessor = 'allotment'\nallocation = 'allocation'\ngroups = [{}]",
        groups.join(",")
    );
    build_deployment(parse_workflow(&text).unwrap())
}

/// Returns each farm's certified balance in each cycle, which all devices must agree on.
fn list_balances(run: &Run) -> BTreeMap<usize, [f64; 3]> {
    let mut balances = BTreeMap::new();
    for (cycle, answer) in list_binding_answers(&run.simulation) {
        if let (BALANCE, Some(value)) = (answer.stage_index, &answer.value) {
            let held = &mut balances.entry(cycle).or_insert([f64::NAN; 3])[answer.node.to_index() % 3];
            assert!(held.is_nan() || *held == value[0], "{answer:?}");
            *held = value[0];
        }
    }
    balances
}

#[test]
fn the_planner_refuses_balances_that_depend_on_an_iteration() {
    let plan_farms = |method: &str| {
        let mut deployment = build_farms(None);
        let mean = format!(
            "[[input]]\nname = 'demand'\nminimum = 0\nmaximum = 10\n\
             [[stage]]\nname = 'mean'\nprocessor = 'mean'\nfield = 'demand'\nmethod = '{method}'"
        );
        let stages = &mut deployment.workflow.stages;
        stages[ALLOCATION].upstream = vec![0];
        stages.insert(0, parse_workflow(&mean).unwrap().stages.remove(0));
        Simulation::new(&Scenario::new(deployment), 1).map(drop).map_err(|error| error.to_string())
    };
    assert_eq!(plan_farms("certified"), Ok(()));
    let error = plan_farms("push_sum").unwrap_err();
    assert!(error.contains("stage mean, setting method: the state of stage balance depends on"), "{error}");
}

#[test]
fn no_farm_exceeds_its_allotment_and_an_exhausted_one_stops_no_other() {
    let mut run = Run::new(&Scenario::new(build_farms(None)).add_readings(0, |_| vec![2.0]), 4);
    let reset_cycle = 10 - (run.simulation.get_first_cycle() % 10) as usize;
    run.run_until(0, 40.0);
    // A suspension keeps the usage of its device, and a crashed device's share counts.
    run.simulation.submit_suspension(NodeId(1), vec!["0".into()]).unwrap();
    run.run_until(1, 2.0);
    [3, 7, 22].into_iter().for_each(|device| add_fault(&mut run.simulation, FaultKind::Crash, device, 70.0));
    // A retired device leaves its usage to its farm, and the regions change.
    run.run_until(2, 30.0);
    let mut deployment = build_farms(Some(29));
    remove_device(&mut deployment, 29);
    deployment.workflow.policy.region_size = 12;
    submit_update(&mut run.simulation, &deployment, 0);
    run.run_until(12, 40.0);

    let (balances, mut expected) = (list_balances(&run), ALLOTMENTS);
    let answers = Vec::from_iter(
        list_binding_answers(&run.simulation).filter(|(_, answer)| answer.stage_index == ALLOCATION),
    );
    for cycle in 0..=12 {
        expected[1] = if cycle % 10 == reset_cycle % 10 { ALLOTMENTS[1] } else { expected[1] };
        let Some(balances) = balances.get(&cycle) else { continue };
        assert!(
            (0..3).all(|farm| (balances[farm] - expected[farm]).abs() < 1e-5),
            "cycle {cycle}: {balances:?}; expected {expected:?}"
        );
        let settled = answers.iter().filter(|(other, answer)| *other == cycle && answer.reason.is_none());
        let is_retired = settled.clone().any(|(_, answer)| answer.contributor_count == 28);
        let counts = [if cycle == 0 { 10.0 } else { 9.0 }, 10.0, if is_retired { 9.0 } else { 10.0 }];
        let totals = [0, 1, 2].map(|farm| expected[farm].min(2.0 * counts[farm]));
        assert!(settled.clone().count() >= 24, "cycle {cycle}");
        for (_, answer) in settled.filter(|(_, answer)| answer.node != NodeId(0)) {
            let farm = answer.node.to_index() % 3;
            assert!(
                (answer.value.as_ref().unwrap()[0] - totals[farm] / counts[farm]).abs() < 1e-6,
                "{answer:?}"
            );
        }
        (0..3).for_each(|farm| expected[farm] -= totals[farm]);
    }
    assert!(
        balances.len() >= 12
            && balances[&12][0] == 0.0
            && run.simulation.get_manifest_version(NodeId(0)) == 2
    );
    let groups = &run.simulation.get_agent(NodeId(5)).unwrap().get_binding_answers()[BALANCE].groups;
    assert_eq!(groups[0], ("farm_0".into(), vec![0.0]));
}
