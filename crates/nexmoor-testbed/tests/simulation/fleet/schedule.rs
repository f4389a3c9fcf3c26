//! Cycle numbers across a change of `period`.

use std::time::Duration;

use super::*;

/// Plans the change at the start of the run, submits it at `submit_s`, and returns the binding rounds until `end_s`.
fn change_period(periods_s: [u64; 2], submit_s: f64, end_s: f64) -> Vec<(usize, u32)> {
    let set_period = |deployment: &mut Deployment, period_s| {
        let policy = &mut deployment.workflow.policy;
        (policy.period, policy.input_window) =
            (Duration::from_secs(period_s), Duration::from_secs(period_s / 3));
    };
    let mut scenario = create_small_scenario(5);
    set_period(&mut scenario.deployment, periods_s[0]);
    let (mut simulation, mut deployment) = (start_simulation(&scenario, 1), scenario.deployment);
    set_period(&mut deployment, periods_s[1]);
    let now = simulation.update_agent(NodeId(0), |agent, now| agent.get_mesh_time(now)).unwrap();
    deployment.schedule_change.unix_time =
        Some(now + Duration::from_secs_f64(200.0 - simulation.get_time_s()));
    simulation.plan_update(&deployment, &[]).unwrap();
    simulation.run_until(submit_s);
    simulation.submit_manifest(NodeId(0), 2).unwrap().unwrap();
    simulation.run_until(end_s);
    list_binding_rounds(&simulation)
}

#[test]
fn every_cycle_has_a_binding_round_with_the_next_number() {
    // The former period lasts until 240 s. The new input window of 80 s exceeds the former period of 60 s.
    for (periods_s, end_s, cycle_count) in [([120, 30], 360.0, 6), ([60, 240], 720.0, 6)] {
        let rounds = change_period(periods_s, 70.0, end_s);
        assert!(rounds.iter().map(|(cycle, _)| *cycle).eq(0..cycle_count), "{rounds:?}");
    }
}

#[test]
fn a_switch_after_the_new_period_began_repeats_no_number() {
    // Cycles 4 and 5 begin at 240 and 300 s under the first manifest, and cycle 6 at 720 s under the second.
    let rounds = change_period([60, 240], 330.0, 900.0);
    assert_eq!(rounds[4..], [(4, 1), (5, 1), (6, 2)]);
}

#[test]
fn a_stored_manifest_with_a_longer_period_keeps_the_numbers_of_its_cycles() {
    // The switch follows 220 s. Cycles 21 and 22 begin at 210 and 220 s under the first manifest, and at 240 and 480 s under the second.
    let rounds = change_period([10, 240], 205.0, 719.0);
    assert_eq!(rounds[rounds.len() - 3..], [(20, 1), (21, 2), (22, 2)]);
}

#[test]
#[should_panic(expected = "no binding round in the new period's cycle")]
fn known_issue_a_switch_after_a_longer_period_began_leaves_a_cycle_unbound() {
    // The new period has a whole cycle from 480 to 720 s.
    let rounds = change_period([60, 240], 330.0, 719.0);
    assert!(rounds.iter().any(|(_, version)| *version == 2), "no binding round in the new period's cycle");
}
