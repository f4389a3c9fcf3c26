//! The checker passes a correct history, and names the rule that each altered one violates.

use nexmoor_core::manifest::{Medium, SparseMatrix, WeakNodePolicy};
use nexmoor_core::{NodeId, Reason, Round};
use nexmoor_testbed::check::{
    CentralSolver, CheckError, CheckOptions, OnTimeCounts, Report, Rule, build_solver, check_history,
};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor_testbed::history::{
    AnswerEvent, HistoryEvent, InputEvent, ParameterEvent, SealEvent, TrafficEvent,
};
use nexmoor_testbed::scenario::Scenario;

/// Two cycles on a 4 x 4 grid, whose corners (0, 3, 12, 15) have two neighbors.
struct Run {
    scenario: Scenario,
    inputs: Vec<InputEvent>,
    quotas: Vec<ParameterEvent>,
    seals: Vec<SealEvent>,
    replica_reads: Vec<SealEvent>,
    answers: Vec<AnswerEvent>,
    traffic: Vec<TrafficEvent>,
}

impl Run {
    /// Every answer is exact without the devices `excluded` and `absent`.
    fn new(excluded: &[u32], absent: &[u32]) -> Self {
        let options = GenerateOptions {
            topology: Some(Topology::Grid),
            cycle_count: 2,
            ..GenerateOptions::new(Kind::Ideal, 16, 1)
        };
        let scenario = generate_scenario(&options).unwrap();
        let solver = build_solver(&scenario.deployment.workflow).unwrap();
        let (mut inputs, mut quotas, mut seals, mut answers, mut traffic) =
            (vec![], vec![], vec![], vec![], vec![]);
        for (cycle, readings) in scenario.readings.chunks(16).enumerate() {
            let (start_s, round, quota_m3) =
                (300.0 * cycle as f64, Round(cycle as u64 + 1), scenario.parameters["quota_m3"][cycle]);
            let is_counted = |node: NodeId| !excluded.contains(&node.0) && !absent.contains(&node.0);
            let values: Vec<_> = readings
                .iter()
                .map(|row| row.values[..].try_into().ok().filter(|_| is_counted(row.node)))
                .collect();
            let solution = solver.solve_round(&values, Some(quota_m3));
            quotas.push(ParameterEvent {
                parameter_index: 0,
                submit_s: start_s,
                ack_s: Some(start_s + 0.1),
                value: quota_m3,
            });
            for (node, input) in readings.iter().map(|row| (row.node, row.values.clone())) {
                inputs.push(InputEvent {
                    node,
                    submit_s: start_s + 1.0,
                    ack_s: Some(start_s + 1.1),
                    input: input.clone(),
                });
                seals.push(SealEvent { node, round, time_s: start_s + 20.0, input: Some(input) });
                traffic.push(TrafficEvent { node, cycle, sent_bytes: 1000 * u64::from(node.0) });
                answers.extend((0..3).filter(|_| is_counted(node)).map(|stage_index| AnswerEvent {
                    node,
                    round,
                    time_s: start_s + 21.0 + stage_index as f64 + f64::from(node.0),
                    stage_index,
                    reason: None,
                    value: solution.get_value(stage_index, node.to_index()).map(|value| vec![value]),
                    error_bound: Some(1e-8),
                    result_hash: None,
                    method: None,
                    contributor_count: solution.contributor_count as u32,
                    excluded: excluded.iter().copied().map(NodeId).collect(),
                    absent: absent.iter().copied().map(NodeId).collect(),
                    suspended: Default::default(),
                    binding_cycle: Some(cycle),
                    is_late: false,
                    is_superseded: false,
                    parameters: vec![Some(quota_m3)],
                }));
            }
        }
        Self { scenario, inputs, quotas, seals, replica_reads: Vec::new(), answers, traffic }
    }

    fn add_fault(mut self, kind: FaultKind, nodes: &[u32]) -> Self {
        self.scenario = self.scenario.add_fault(kind, nodes.iter().copied(), 0.0, 600.0);
        self
    }

    /// Kills `nodes` once their first inputs are acknowledged.
    fn kill_devices(mut self, nodes: &[u32]) -> Self {
        self.scenario.faults.push(Fault::new(FaultKind::Crash, nodes.iter().copied(), 2.0, 600.0));
        self.inputs.retain(|input| input.submit_s < 2.0 || !nodes.contains(&input.node.0));
        self.seals.retain(|seal| !nodes.contains(&seal.node.0));
        self
    }

    fn check_events(&self, options: &CheckOptions) -> Report {
        let events = (self.answers.iter().rev().cloned().map(HistoryEvent::Answer))
            .chain(self.inputs.iter().rev().cloned().map(HistoryEvent::Input))
            .chain(self.quotas.iter().rev().cloned().map(HistoryEvent::Parameter))
            .chain(self.seals.iter().cloned().map(HistoryEvent::Seal))
            .chain(self.replica_reads.iter().cloned().map(HistoryEvent::ReplicaRead))
            .chain(self.traffic.iter().cloned().map(HistoryEvent::Traffic));
        check_history(&self.scenario, &Vec::from_iter(events), options).unwrap()
    }

    fn list_violated_rules(&self) -> Vec<Rule> {
        let violations = self.check_events(&CheckOptions::default()).violations;
        let mut rules: Vec<_> = violations.iter().map(|violation| violation.rule).collect();
        rules.sort();
        rules.dedup();
        rules
    }
}

#[test]
fn the_solver_matches_a_worked_example() {
    // The matrix [[0, 2, 0], [1, 0, 1], [0, 1, 4]] is nonsymmetric and needs pivoting.
    let matrix = SparseMatrix {
        row_offsets: vec![0, 1, 3, 5],
        columns: vec![1, 0, 2, 1, 2],
        values: vec![2.0, 1.0, 1.0, 1.0, 4.0],
    };
    let solver = CentralSolver::new(&matrix, vec![10.0, 5.0, 14.0]).unwrap();
    // The mean is 0.3, so the demands are 7.5 and 2. At price 1.5 the second device is at its minimum.
    let inputs = [Some([0.25, 1.0, 0.0, 10.0]), Some([0.35, 1.0, 1.0, 5.0]), None];
    let solution = solver.solve_round(&inputs, Some(7.0));
    for (stage_index, expected) in [[0.3; 3], [6.0, 1.0, 0.0], [1.0, 2.0, 3.0]].iter().enumerate() {
        assert!(
            (0..3)
                .all(|node| solution.get_relative_error(stage_index, node, expected[node]).unwrap() < 1e-14)
        );
    }
    assert!((solver.solve_round(&inputs, Some(100.0)).get_value(1, 0).unwrap() - 7.5).abs() < 1e-14);
    assert_eq!(solver.solve_round(&inputs, Some(1.0)).get_value(1, 0), Some(0.0));
    assert_eq!(solver.solve_round(&inputs, Some(0.99)).get_value(1, 0), None);
    assert_eq!(solver.solve_round(&[None; 3], Some(1.0)).get_value(0, 0), None);
    let singular =
        SparseMatrix { row_offsets: vec![0, 2, 4], columns: vec![0, 1, 0, 1], values: vec![1.0; 4] };
    assert_eq!(CentralSolver::new(&singular, vec![0.0; 2]).err(), Some(CheckError::SingularAquifer));
}

#[test]
fn a_correct_history_passes_with_its_figures() {
    let report = Run::new(&[], &[]).check_events(&CheckOptions::default());
    assert!(report.is_passed(), "{report}");
    let cycle = &report.cycles[1];
    assert_eq!((cycle.settled_count, cycle.settle_p50_s, cycle.settle_max_s), (16, Some(10.5), Some(18.0)));
    assert_eq!((cycle.sent_p50_kb, cycle.sent_max_kb), (Some(7.5), Some(15.0)));
}

#[test]
fn each_alteration_violates_its_rule() {
    fn build_extra_input(submit_s: f64, moisture: f64) -> InputEvent {
        InputEvent {
            node: NodeId(5),
            submit_s,
            ack_s: Some(submit_s + 0.1),
            input: vec![moisture, 1.0, 0.0, 1.0],
        }
    }
    type Alteration = fn(&mut Run);
    let cases: [(Rule, Alteration); 31] = [
        (Rule::WrongValue, |run| run.answers[2].value.as_mut().unwrap()[0] *= 1.0 + 2e-6),
        (Rule::WrongValue, |run| run.answers[2].value = Some(vec![f64::NAN])),
        (Rule::WrongValue, |run| run.answers[2].value = None),
        (Rule::WrongValue, |run| run.answers[2].parameters = vec![None]),
        (Rule::ErrorBound, |run| run.answers[2].value.as_mut().unwrap()[0] *= 1.0 + 1e-7),
        (Rule::ErrorBound, |run| run.answers[2].error_bound = Some(1e-5)),
        (Rule::ContributorCount, |run| run.answers[0].contributor_count = 15),
        (Rule::InvalidInput, |run| run.inputs.push(build_extra_input(2.0, 27.0))),
        (Rule::StaleInput, |run| run.inputs.push(build_extra_input(319.0, 0.5))),
        (Rule::StaleInput, |run| {
            run.inputs.push(build_extra_input(321.0, 0.5));
            run.answers.iter_mut().for_each(|answer| answer.binding_cycle = None);
        }),
        (Rule::InputOrder, |run| {
            // Round 2 counts an unacknowledged input that was submitted before that of round 1.
            run.inputs[5].ack_s = None;
            (run.inputs[21].submit_s, run.inputs[21].ack_s) = (0.5, None);
        }),
        (Rule::Finality, |run| run.answers[9].absent = [NodeId(5)].into()),
        (Rule::Finality, |run| run.answers[9].suspended = [NodeId(5)].into()),
        (Rule::Finality, |run| run.answers[11].parameters = vec![Some(1e3)]),
        (Rule::Finality, |run| {
            run.answers[9].value.iter_mut().flatten().for_each(|mean| *mean = mean.next_up())
        }),
        (Rule::Finality, |run| {
            (run.answers[1].result_hash, run.answers[10].result_hash) = (Some(1), Some(2))
        }),
        (Rule::Finality, |run| {
            let value = run.answers[11].value.as_ref().map(|values| vec![values[0].next_up()]);
            run.answers.insert(12, AnswerEvent { value, ..run.answers[11].clone() })
        }),
        (Rule::BindingRound, |run| run.answers[50].binding_cycle = Some(0)),
        (Rule::Conditions, |run| run.scenario.deployment.radio.medium = Medium::Hopping),
        (Rule::Conditions, |run| run.scenario.readings[0].at_s = Some(100.0)),
        (Rule::Conditions, |run| run.scenario.faults.push(Fault::new(FaultKind::Crash, [5], 14.0, 20.5))),
        (Rule::StaleInput, |run| run.seals[20].input = None),
        (Rule::StaleQuota, |run| {
            run.quotas.push(ParameterEvent { submit_s: 305.0, ack_s: Some(306.0), ..run.quotas[0] })
        }),
        (Rule::MissingRecord, |run| drop(run.seals.pop())),
        (Rule::UpstreamOrder, |run| run.answers[1].reason = Some(Reason::InProgress)),
        (Rule::RoundOrder, |run| run.answers.push(AnswerEvent { time_s: 400.0, ..run.answers[0].clone() })),
        (Rule::WrongValue, |run| {
            let answer = &mut run.answers[2];
            (answer.time_s, answer.is_late, answer.is_superseded, answer.value) =
                (400.0, true, true, Some(vec![-1e3]));
        }),
        (Rule::UpstreamOrder, |run| {
            let answer = &mut run.answers[1];
            (answer.time_s, answer.is_late, answer.is_superseded) = (400.0, true, true);
        }),
        (Rule::WeakNode, |run| {
            run.scenario.deployment.workflow.policy.weak_nodes = WeakNodePolicy::AlwaysPartial
        }),
        (Rule::Availability, |run| run.inputs.iter_mut().for_each(|input| input.ack_s = None)),
        (Rule::MissingTraffic, |run| run.traffic[1] = run.traffic[0].clone()),
    ];
    for (index, (expected, alter_run)) in cases.into_iter().enumerate() {
        let mut run = Run::new(&[], &[]);
        alter_run(&mut run);
        assert!(
            run.list_violated_rules().contains(&expected),
            "case {index}: {:?}",
            run.list_violated_rules()
        );
    }
}

#[test]
fn an_unacknowledged_input_may_count_or_not() {
    let mut run = Run::new(&[], &[]);
    run.inputs[20].ack_s = None;
    run.inputs.push(InputEvent { submit_s: 315.1, ack_s: None, ..run.inputs[5].clone() });
    assert_eq!(run.list_violated_rules(), []);
}

#[test]
fn a_repaired_device_may_settle_on_its_false_input_only_if_it_has_lost_its_disk() {
    let false_input = FaultKind::CorruptFirmware(FirmwareMode::FalseInput { relative_bias: 0.5 });
    let is_stale = |faults: &[&FaultKind], start_s: f64| {
        let mut run = Run::new(&[], &[]);
        run.inputs[21].input[0] /= 1.5;
        run.answers.iter_mut().for_each(|answer| answer.binding_cycle = None);
        run.scenario
            .faults
            .extend(faults.iter().map(|kind| Fault::new((*kind).clone(), [5], start_s, start_s + 3.0)));
        run.list_violated_rules().contains(&Rule::StaleInput)
    };
    assert!(is_stale(&[&false_input], 302.0) && is_stale(&[&FaultKind::WipeDisk], 302.0));
    assert!(!is_stale(&[&false_input, &FaultKind::WipeDisk], 302.0));
    // The device acknowledges its second input at 301.1 s.
    assert!(is_stale(&[&false_input, &FaultKind::WipeDisk], 290.0));
}

#[test]
fn only_a_corrupt_device_may_be_excluded() {
    let firmware = FaultKind::CorruptFirmware(FirmwareMode::Nan);
    assert_eq!(Run::new(&[5], &[]).list_violated_rules(), [Rule::HonestExcluded]);
    assert_eq!(Run::new(&[5], &[]).add_fault(firmware.clone(), &[5]).list_violated_rules(), []);
    assert_eq!(Run::new(&[1], &[]).add_fault(firmware, &[1]).list_violated_rules(), [Rule::WeakNode]);
}

#[test]
fn absence_needs_an_outage_the_timeout_and_a_quorum() {
    let list_rules = |absent: &[u32], crashed: &[u32], timeout_s: u64| {
        let mut run = Run::new(&[], absent).kill_devices(crashed);
        run.scenario.deployment.workflow.policy.quorum = 0.9;
        run.scenario.deployment.workflow.policy.absence_timeout =
            Some(std::time::Duration::from_secs(timeout_s));
        run.list_violated_rules()
    };
    assert_eq!(list_rules(&[5], &[5], 1), []);
    assert_eq!(list_rules(&[5], &[5], 20), [Rule::Absence]);
    assert_eq!(list_rules(&[5], &[], 1), [Rule::Absence]);
    assert_eq!(list_rules(&[5, 6], &[5, 6], 1), [Rule::Quorum]);
}

#[test]
fn the_absence_timeout_of_a_device_that_stays_suspended_does_not_start_again() {
    let mut run = Run::new(&[], &[5]).kill_devices(&[5]);
    run.answers.iter_mut().for_each(|answer| answer.suspended = std::mem::take(&mut answer.absent));
    run.scenario.deployment.workflow.policy.absence_timeout = Some(std::time::Duration::from_secs(10));
    assert_eq!(run.list_violated_rules(), [Rule::Absence]);
    // An earlier round, which did not settle, has missed the device.
    run.replica_reads.push(SealEvent { round: Round(0), time_s: 5.0, ..run.seals[0].clone() });
    assert_eq!(run.list_violated_rules(), []);
}

#[test]
fn a_device_may_settle_two_rounds_at_one_time_but_no_stage_on_a_replaced_upstream_value() {
    let mut run = Run::new(&[], &[]);
    for index in [0, 1, 2, 48, 49, 50] {
        run.answers[index].time_s = 330.0;
    }
    run.answers.reverse();
    assert_eq!(run.list_violated_rules(), []);
    run.answers.reverse();
    for index in [1, 2, 49, 50] {
        run.answers[index].time_s = 330.1;
    }
    run.answers.reverse();
    assert_eq!(run.list_violated_rules(), [Rule::UpstreamOrder]);
}

#[test]
fn a_counted_input_must_stay_although_no_client_saw_its_acknowledgment() {
    let (mut run, without_device) = (Run::new(&[], &[]), Run::new(&[], &[5]));
    run.answers.truncate(48);
    run.answers.extend_from_slice(&without_device.answers[45..]);
    (run.inputs[5].ack_s, run.inputs[21].ack_s) = (None, None);
    assert_eq!(run.list_violated_rules(), [Rule::Absence]);
}

#[test]
fn a_stored_input_must_count_unless_its_device_had_an_outage() {
    let mut run = Run::new(&[], &[]);
    run.inputs.push(InputEvent { submit_s: 310.0, ack_s: None, ..run.inputs[5].clone() });
    assert_eq!(run.list_violated_rules(), [Rule::StaleInput]);
    run.replica_reads = std::mem::take(&mut run.seals);
    assert_eq!(run.list_violated_rules(), []);
    assert_eq!(run.check_events(&CheckOptions::default()).missed_cycles, [1]);
    run.scenario.faults.push(Fault::new(FaultKind::Crash, [5], 310.0, 311.0));
    assert!(run.check_events(&CheckOptions::default()).is_passed());
}

#[test]
fn liveness_limits_are_enforced() {
    let mut run = Run::new(&[], &[]);
    let defaults = CheckOptions::default;
    assert_eq!(run.check_events(&CheckOptions { deadline_s: 17.9, ..defaults() }).missed_cycles, [0, 1]);
    assert_eq!(
        run.check_events(&CheckOptions { median_kb: 7.0, first_cycle: 1, ..defaults() }).missed_cycles,
        [1]
    );
    assert_eq!(run.check_events(&CheckOptions { max_kb: 14.9, ..defaults() }).missed_cycles, [0, 1]);
    run.answers.pop();
    let report = run.check_events(&defaults());
    assert_eq!(
        (report.missed_cycles, &report.cycles[1].unsettled_required_nodes[..]),
        (vec![1], &[NodeId(15)][..])
    );
    assert!(run.check_events(&CheckOptions { is_safety_only: true, ..defaults() }).is_passed());
}

#[test]
fn a_stored_input_after_the_last_acknowledged_one_completes_a_cycle() {
    let mut run = Run::new(&[], &[]);
    run.inputs[20].ack_s = None;
    run.inputs.push(InputEvent { submit_s: 300.2, ack_s: Some(300.3), ..run.inputs[4].clone() });
    assert!(run.check_events(&CheckOptions::default()).is_passed());
}

#[test]
fn an_absent_device_counts_only_through_a_replica_read() {
    let mut run = Run::new(&[], &[]);
    run.answers.iter_mut().for_each(|answer| answer.absent = [NodeId(5)].into());
    assert!(run.list_violated_rules().contains(&Rule::Absence));
    run.replica_reads = vec![run.seals[5].clone(), run.seals[21].clone()];
    run.seals[21].input = None;
    assert_eq!(run.list_violated_rules(), []);
    // The round begins with the read, so an input that is acknowledged afterwards need not count.
    run.inputs.push(InputEvent { submit_s: 318.0, ack_s: Some(319.0), ..run.inputs[5].clone() });
    assert_eq!(run.list_violated_rules(), [Rule::StaleInput]);
    run.replica_reads[1].time_s = 318.5;
    assert_eq!(run.list_violated_rules(), []);
}

#[test]
fn only_the_operator_may_suspend_a_reachable_device() {
    let mut run = Run::new(&[], &[5]);
    run.answers.iter_mut().for_each(|answer| answer.suspended = std::mem::take(&mut answer.absent));
    assert_eq!(run.list_violated_rules(), [Rule::Absence]);
    assert_eq!(run.add_fault(FaultKind::Suspend, &[5]).list_violated_rules(), []);
}

#[test]
fn a_cycle_is_not_missed_for_the_input_of_a_suspended_device() {
    let options = GenerateOptions { cycle_count: 2, ..GenerateOptions::new(Kind::Ideal, 8, 1) };
    let scenario = generate_scenario(&options).unwrap().add_fault(FaultKind::Suspend, [5], 200.0, 700.0);
    let mut simulation = nexmoor_testbed::simulator::Simulation::new(&scenario, 1).unwrap();
    simulation.run_to_end();
    let list_missed_cycles = |scenario: &Scenario| {
        check_history(scenario, simulation.get_history(), &CheckOptions::default()).unwrap().missed_cycles
    };
    assert_eq!(list_missed_cycles(&scenario), [0; 0]);
    let mut resumed = scenario.clone();
    resumed.faults.last_mut().unwrap().until_s = 400.0;
    assert_eq!(list_missed_cycles(&resumed), [1]);
}

#[test]
fn a_suspended_device_may_settle_after_an_input_that_is_newer_than_its_seal() {
    let mut run = Run::new(&[], &[5]);
    run.answers.push(AnswerEvent { node: NodeId(5), ..run.answers[0].clone() });
    run.answers.iter_mut().for_each(|answer| answer.binding_cycle = None);
    run.seals[5].time_s = 19.0;
    run.inputs.push(InputEvent { submit_s: 19.5, ack_s: Some(19.6), ..run.inputs[21].clone() });
    run.answers.iter_mut().for_each(|answer| answer.suspended = std::mem::take(&mut answer.absent));
    assert!(run.list_violated_rules().contains(&Rule::StaleInput));
    let mut run = run.add_fault(FaultKind::Suspend, &[5]);
    assert_eq!(run.list_violated_rules(), []);
    run.inputs.push(InputEvent { submit_s: 20.5, ack_s: Some(20.6), ..run.inputs[21].clone() });
    assert_eq!(run.list_violated_rules(), [Rule::StaleInput]);
}

#[test]
fn an_expired_input_does_not_excuse_settling_after_a_newer_one() {
    let mut run = Run::new(&[], &[5]);
    run.scenario.deployment.workflow.policy.max_input_age = Some(std::time::Duration::from_secs(10));
    (run.seals[5].input, run.seals[21].input) = (None, None);
    run.answers.push(AnswerEvent { node: NodeId(5), ..run.answers[0].clone() });
    run.answers.iter_mut().for_each(|answer| (answer.absent, answer.binding_cycle) = Default::default());
    assert_eq!(run.list_violated_rules(), []);
    run.inputs.push(InputEvent { submit_s: 20.5, ack_s: Some(20.6), ..run.inputs[5].clone() });
    assert_eq!(run.list_violated_rules(), [Rule::StaleInput]);
}

#[test]
fn a_lost_disk_excuses_a_lost_input_only_without_replicas() {
    let mut run = Run::new(&[], &[]);
    run.inputs.push(InputEvent { submit_s: 305.0, ack_s: Some(306.0), ..run.inputs[5].clone() });
    run.scenario.faults.push(Fault::new(FaultKind::WipeDisk, [5], 307.0, 308.0));
    assert_eq!(run.list_violated_rules(), [Rule::StaleInput]);
    assert_eq!(
        run.check_events(&CheckOptions { has_local_acknowledgments: true, ..CheckOptions::default() })
            .violations,
        []
    );
}

#[test]
fn the_on_time_share_counts_required_devices_that_settle_the_binding_round_on_their_input() {
    let options = CheckOptions { min_on_time_share: Some(0.9), ..CheckOptions::default() };
    let mut run = Run::new(&[], &[]);
    assert!(run.check_events(&options).is_passed());
    run.replica_reads = std::mem::take(&mut run.seals);
    // In cycle 0, device 0 is late, 1 has no binding answer, and the round lacks the stored input of 2 and 3.
    run.answers[2].time_s = 50.1;
    run.answers[3..6].iter_mut().for_each(|answer| answer.binding_cycle = None);
    for (index, submit_s) in [(2, 14.9), (3, 15.1)] {
        run.inputs.push(InputEvent { submit_s, ack_s: None, ..run.inputs[16 + index].clone() });
    }
    // A dead link cuts off no device, but the corner 15 loses both of its links.
    for nodes in [[5, 6], [15, 14], [11, 15]] {
        run.scenario.faults.push(Fault::new(FaultKind::OneWayLink, nodes, 49.0, 269.0));
    }
    let report = run.check_events(&options);
    let expected =
        OnTimeCounts { required_count: 15, on_time_count: 12, input_count: 15, acknowledged_count: 14 };
    assert_eq!((report.cycles[0].on_time, report.shares.on_time_share), (expected, 28.0 / 31.0));
    assert!(report.is_passed(), "{report}");
    let strict_options = CheckOptions { min_on_time_share: Some(0.93), ..options };
    assert!(!run.check_events(&strict_options).is_passed());
    assert!(run.check_events(&CheckOptions { counts_any_round: true, ..strict_options }).is_passed());
    run.inputs[7].ack_s = Some(50.0);
    assert!(run.check_events(&options).is_passed());
    run.inputs[7].ack_s = Some(50.1);
    assert!(run.check_events(&options).is_share_missed);
}

#[test]
fn a_window_of_up_to_5_s_requires_the_inputs_of_its_first_half() {
    // The answers of the run follow a window that is 16 s longer.
    let options = CheckOptions { min_on_time_share: Some(0.9), deadline_s: 46.0, ..CheckOptions::default() };
    let mut run = Run::new(&[], &[]);
    run.scenario.deployment.workflow.policy.input_window = std::time::Duration::from_secs(4);
    (run.inputs[0].submit_s, run.inputs[0].ack_s) = (2.1, None);
    let report = run.check_events(&options);
    assert_eq!((report.cycles[0].on_time.input_count, report.is_share_missed), (15, false), "{report}");
    run.inputs[1..3].iter_mut().for_each(|input| input.ack_s = None);
    assert!(run.check_events(&options).is_share_missed);
}
