//! Every firmware mode against the irrigation workflow: no wrong settled answer, no honest device excluded,
//! every required device settled, bounded traffic, and the device readmitted once it is repaired.

use std::collections::BTreeSet;
use std::ops::Range;

use nexmoor_core::NodeId;
use nexmoor_testbed::check::{CheckOptions, Report, check_history};
use nexmoor_testbed::fault::{Fault, FaultKind, FirmwareMode};
use nexmoor_testbed::generate::{GenerateOptions, Kind, Placement, generate_scenario};
use nexmoor_testbed::history::HistoryEvent;
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;

use crate::resilience::list_settled_answers;
use crate::support::get_seeds;

const CYCLE_DURATION_S: f64 = 90.0;
/// The firmware is corrupt in cycles 0 and 1. Evidence lasts into cycle 2, and cycle 3 must be clean.
const REPAIR_S: f64 = 2.0 * CYCLE_DURATION_S;
const CYCLE_COUNT: usize = 4;
/// What an honest device may send in a cycle. A full radio sends 1,690 kB.
const MAX_SENT_KB: f64 = 400.0;

/// Returns a mesh whose corrupt devices are central, where they are committee members, hosts and relays.
pub fn create_scenario(mode: &FirmwareMode, placement: Placement, seed: u64) -> (Scenario, Vec<NodeId>) {
    create_scenario_with(if seed % 2 == 1 { "block_jacobi" } else { "direct" }, mode, placement, seed)
}

fn create_scenario_with(
    method: &str,
    mode: &FirmwareMode,
    placement: Placement,
    seed: u64,
) -> (Scenario, Vec<NodeId>) {
    let overrides = [("groundwater.method", method), ("groundwater.unit", "device")];
    let options = GenerateOptions {
        cycle_count: CYCLE_COUNT,
        cycle_duration_s: CYCLE_DURATION_S,
        input_window_s: 5.0,
        corrupt_fraction: Some(0.1),
        placement: Some(placement),
        overrides: overrides.map(|(key, value)| (key.into(), value.into())).into(),
        ..GenerateOptions::new(Kind::Valley, 40, seed)
    };
    let mut scenario = generate_scenario(&options).unwrap();
    let faults = scenario.faults.extract_if(.., |fault| fault.kind.is_corrupt_firmware());
    let nodes: Vec<_> = faults.flat_map(|fault| fault.nodes).collect();
    assert!(!nodes.is_empty(), "seed {seed} has no place for a corrupt device");
    let kind = FaultKind::CorruptFirmware(mode.clone());
    (scenario.add_fault(kind, nodes.iter().map(|node| node.0), 0.0, REPAIR_S), nodes)
}

fn run_scenario(scenario: &Scenario, seed: u64) -> Vec<HistoryEvent> {
    let mut simulation = Simulation::new(scenario, seed).unwrap();
    simulation.run_to_end();
    simulation.take_history()
}

/// A repaired device only stores its inputs until it is readmitted, so acknowledgments are checked separately.
fn check_run(scenario: &Scenario, history: &[HistoryEvent]) -> Report {
    check_history(scenario, history, &CheckOptions { requires_inputs: false, ..CheckOptions::default() })
        .unwrap()
}

fn assert_outcome(scenario: &Scenario, history: &[HistoryEvent], seed: u64) {
    assert_outcome_within(scenario, history, seed, MAX_SENT_KB);
}

fn assert_outcome_within(scenario: &Scenario, history: &[HistoryEvent], seed: u64, max_sent_kb: f64) {
    let report = check_run(scenario, history);
    let context = format!("replay with NEXMOOR_TEST_SEEDS={seed}..{}\n{report}", seed + 1);
    assert!(report.is_passed(), "{context}");
    assert_recovery(scenario, history, (&report, &context), max_sent_kb);
}

/// Returns 16 runs of `scenario`, which differ in their random events.
fn list_runs(scenario: &Scenario, seed: u64) -> impl Iterator<Item = Vec<HistoryEvent>> {
    (0..16).map(move |run_index| run_scenario(scenario, seed + 1000 * run_index))
}

/// As [`assert_outcome`] with twice the traffic limit, in each run until three more have met the limit than exceeded it.
fn assert_median_traffic(scenario: &Scenario, seed: u64) {
    let mut net_pass_count = 0;
    for history in list_runs(scenario, seed) {
        assert_outcome_within(scenario, &history, seed, 2.0 * MAX_SENT_KB);
        let cycles = check_run(scenario, &history).cycles;
        net_pass_count +=
            if cycles.iter().all(|cycle| cycle.sent_max_kb.unwrap() < MAX_SENT_KB) { 1 } else { -1 };
        if net_pass_count == 3 {
            return;
        }
    }
    panic!("seed {seed}: about half of the runs or more exceed {MAX_SENT_KB} kB");
}

/// Asserts the acknowledgments, the readmission and the last cycle, and then the traffic.
fn assert_recovery(
    scenario: &Scenario,
    history: &[HistoryEvent],
    (report, context): (&Report, &str),
    max_sent_kb: f64,
) {
    let Fault { nodes: corrupt_nodes, kind, .. } = scenario.faults.last().unwrap();
    // A device that the latest round excludes cannot promise that its input will count.
    let last_start_s = REPAIR_S + CYCLE_DURATION_S;
    let last_excluded =
        &list_settled_answers(history).filter(|answer| answer.time_s < last_start_s).last().unwrap().excluded;
    let unacknowledged = history.iter().find(|event| {
        let HistoryEvent::Input(input) = event else { return false };
        let is_readmitted = input.submit_s >= last_start_s && !last_excluded.contains(&input.node);
        let is_required = is_readmitted || !corrupt_nodes.contains(&input.node);
        is_required && !input.input[0].is_nan() && input.ack_s.is_none()
    });
    assert_eq!(unacknowledged, None, "{context}");
    // In the cycle after its repair, a device still sends the flood that its firmware had queued.
    let has_backlog = matches!(
        kind,
        FaultKind::CorruptFirmware(FirmwareMode::InterestFlood { .. } | FirmwareMode::ItemFlood { .. })
    );
    let first_limited_cycle = (REPAIR_S / CYCLE_DURATION_S) as usize + usize::from(has_backlog);
    let excessive = history.iter().find(|event| {
        let HistoryEvent::Traffic(traffic) = event else { return false };
        let is_limited = traffic.cycle >= first_limited_cycle || !corrupt_nodes.contains(&traffic.node);
        is_limited && traffic.sent_bytes as f64 >= 1e3 * max_sent_kb
    });
    let last_answer = list_settled_answers(history).last().unwrap();
    assert!(last_answer.excluded.is_empty() && last_answer.absent.is_empty(), "{last_answer:?}; {context}");
    assert_eq!(report.cycles[CYCLE_COUNT - 1].settled_count, scenario.get_node_count(), "{context}");
    assert_eq!(excessive, None, "{context}");
}

/// With `is_excluded`, the corrupt devices must also be excluded in the second cycle.
fn assert_mode(seeds: Range<u64>, is_excluded: bool, create: impl Fn(u64) -> (Scenario, Vec<NodeId>)) {
    for seed in get_seeds(seeds) {
        let (scenario, corrupt_nodes) = create(seed);
        let history = run_scenario(&scenario, seed);
        assert_outcome(&scenario, &history, seed);
        let answers = list_settled_answers(&history)
            .filter(|answer| answer.time_s < REPAIR_S && !corrupt_nodes.contains(&answer.node));
        let answer = answers.last().unwrap();
        assert!(
            !is_excluded || corrupt_nodes.iter().all(|node| answer.excluded.contains(node)),
            "seed {seed}: {answer:?}"
        );
    }
}

/// An item flood exceeds the traffic limit, and may cost the cycles before the repair, but no right answer.
fn assert_jacobi_mode(mode: FirmwareMode, placement: Placement, is_excluded: bool) {
    let create = |seed| create_scenario_with("jacobi", &mode, placement, seed);
    if mode == (Replay { age_s: 1.0 }) {
        // The strict traffic limit is in `known_issue_devices_that_send_late_exceed_the_traffic_limit_of_jacobi_in_some_runs`.
        return get_seeds(1..2).for_each(|seed| assert_median_traffic(&create(seed).0, seed));
    }
    if !matches!(mode, ItemFlood { .. }) {
        return assert_mode(1..2, is_excluded, create);
    }
    for seed in get_seeds(1..2) {
        let (scenario, _) = create(seed);
        let report = check_run(&scenario, &run_scenario(&scenario, seed));
        assert!(
            report.violations.is_empty() && report.missed_cycles.iter().all(|cycle| *cycle < 2),
            "{report}"
        );
    }
}

#[test]
#[should_panic(expected = "Some(Traffic(")]
fn known_issue_an_item_flood_exceeds_the_traffic_limit_of_jacobi_in_some_runs() {
    let mode = ItemFlood { message_count: 5 };
    let (scenario, _) = create_scenario_with("jacobi", &mode, Placement::Central, 1);
    for history in list_runs(&scenario, 1) {
        let report = check_run(&scenario, &history);
        assert!(report.violations.is_empty(), "{report}");
        assert_recovery(&scenario, &history, (&report, ""), MAX_SENT_KB);
    }
}

#[test]
fn forged_votes_and_certificates_neither_stall_nor_falsify_aggregated_certificates() {
    for mode in [FalseWitness, Collude { relative_bias: 0.1 }, Mutate { probability: 0.3 }] {
        for seed in get_seeds(2..3) {
            let (mut scenario, _) = create_scenario(&mode, Placement::Central, seed);
            scenario.deployment.aggregates_signatures = Some(true);
            assert_outcome(&scenario, &run_scenario(&scenario, seed), seed);
        }
    }
}

fn check_interest_flood(method: &str, seed: u64) -> Report {
    let (scenario, _) =
        create_scenario_with(method, &InterestFlood { message_count: 20 }, Placement::Central, seed);
    check_run(&scenario, &run_scenario(&scenario, seed))
}

#[test]
fn a_device_that_stops_flooding_at_the_end_of_a_cycle_is_in_the_next_one() {
    for seed in 8..40 {
        let report = check_interest_flood("direct", seed);
        assert!(report.is_passed(), "seed {seed}: {report}");
    }
}

/// See `journal/bugs/links/interest_flood_seeds.md`. Any change of the protocol shifts the seeds that fail.
#[test]
#[should_panic(expected = "an honest device has sent")]
fn known_issue_the_start_of_four_interest_floods_exceeds_the_traffic_limit_of_jacobi() {
    for seed in 3..16 {
        let sent_kb = check_interest_flood("jacobi", seed).cycles[0].sent_max_kb.unwrap();
        assert!(sent_kb < MAX_SENT_KB, "seed {seed}: an honest device has sent {sent_kb} kB");
    }
}

/// See `journal/bugs/solvers/K-D5.md`.
#[test]
#[should_panic(expected = "the first cycle is late or missed")]
fn known_issue_a_device_that_turns_corrupt_during_per_device_jacobi_delays_the_cycle() {
    for seed in [3, 10, 7, 2] {
        let (scenario, _) =
            create_scenario_with("jacobi", &Sleeper { sweep_count: 2 }, Placement::Central, seed);
        let report = check_run(&scenario, &run_scenario(&scenario, seed));
        assert!(report.violations.is_empty(), "{report}");
        assert!(
            report.is_passed() && report.cycles[0].settle_max_s <= Some(crate::schedules::SETTLE_S),
            "seed {seed}: the first cycle is late or missed\n{report}"
        );
    }
}

#[test]
#[ignore = "takes minutes"]
#[should_panic(expected = "Some(Traffic(")]
fn known_issue_devices_that_send_late_exceed_the_traffic_limit_of_jacobi_in_some_runs() {
    assert_mode(1..25, false, |seed| {
        create_scenario_with("jacobi", &Replay { age_s: 1.0 }, Placement::Central, seed)
    });
}

/// See `journal/decisions/marginal-tests.md`.
#[test]
#[should_panic(expected = "the first cycle is late")]
fn known_issue_devices_that_send_late_delay_per_device_jacobi() {
    let (scenario, _) = create_scenario_with("jacobi", &Replay { age_s: 1.0 }, Placement::Central, 1);
    for history in list_runs(&scenario, 1).take(4) {
        let report = check_run(&scenario, &history);
        let is_on_time =
            report.cycles[0].settle_max_s.is_some_and(|time_s| time_s <= crate::schedules::SETTLE_S);
        assert!(is_on_time, "the first cycle is late\n{report}");
    }
}

macro_rules! test_modes {
    ($($name:ident: $mode:expr, $placement:ident, $is_excluded:expr;)*) => {
        use FirmwareMode::*;
        $(
            #[test]
            fn $name() {
                assert_mode(1..3, $is_excluded, |seed| create_scenario(&$mode, Placement::$placement, seed));
            }
        )*

        mod per_device_jacobi {
            use super::*;
            $(
                #[test]
                fn $name() {
                    assert_jacobi_mode($mode, Placement::$placement, $is_excluded);
                }
            )*
        }
    };
}

test_modes! {
    excludes_nan: Nan, Central, true;
    excludes_huge_values: Huge { magnitude: 1e300 }, Central, true;
    excludes_random_values: Random { relative_range: [0.0, 2.0] }, Central, true;
    excludes_a_subtle_bias: SubtleBias { relative_bias: 1e-9 }, Central, true;
    excludes_a_stuck_value: Stuck, Central, true;
    excludes_equivocation: Equivocate { relative_spread: 0.05 }, Central, true;
    tolerates_replay: Replay { age_s: CYCLE_DURATION_S }, Central, false;
    tolerates_a_short_replay: Replay { age_s: 1.0 }, Central, false;
    tolerates_silence: Silent, Central, false;
    tolerates_covert_bias: Covert { relative_bias: 1e-3 }, Central, false;
    tolerates_stealth_bias: Stealth { relative_bias: 1e-3 }, Central, false;
    tolerates_adjacent_stealth_devices: Stealth { relative_bias: 1e-5 }, Pairs, false;
    tolerates_collusion: Collude { relative_bias: 1e-3 }, Pairs, false;
    tolerates_false_witnesses: FalseWitness, Central, false;
    tolerates_false_accusations: FalseAccusation, Pairs, false;
    tolerates_huge_rounds: HugeRound, Central, false;
    tolerates_huge_versions: HugeVersion, Central, false;
    tolerates_interest_floods: InterestFlood { message_count: 20 }, Central, false;
    tolerates_two_records: TwoRecords { relative_bias: -0.5 }, Central, false;
    tolerates_item_floods: ItemFlood { message_count: 5 }, Central, false;
    tolerates_an_oscillating_host: OscillatingHost { relative_amplitude: 0.01 }, Central, false;
    tolerates_a_nan_host: NanHost, Central, false;
    tolerates_an_equivocating_host: EquivocatingHost { relative_spread: 1e-4 }, Central, false;
    tolerates_a_device_that_behaves_until_the_last_stage: Sleeper { sweep_count: 2 }, Central, false;
    tolerates_a_relay_that_drops_routed_messages: DropRouted, Central, false;
    tolerates_a_relay_that_misroutes: Misroute, Central, false;
}

/// A request for a round is a record like any client's, so the flood gets the rounds that a client would.
#[test]
fn start_floods_cost_only_the_rounds_that_the_default_policy_grants() {
    for seed in get_seeds(1..3) {
        let (scenario, nodes) = create_scenario(&StartFlood, Placement::Central, seed);
        // A period below 300 s scales down the rounds of a device that asks for full polls, with the scheduled round.
        let rounds_per_device = f64::from(scenario.deployment.workflow.policy.rounds_per_device);
        let device_round_count = ((rounds_per_device + 1.0) * CYCLE_DURATION_S / 300.0) as usize - 1;
        let granted_count = 1 + nodes.len() * device_round_count;
        let history = run_scenario(&scenario, seed);
        let round_counts = Vec::from_iter((0..CYCLE_COUNT).map(|cycle| count_rounds(&history, cycle)));
        assert!(round_counts.iter().all(|count| *count <= granted_count), "seed {seed}: {round_counts:?}");
        assert_outcome(&scenario, &history, seed);
    }
}

/// Returns the number of rounds that have settled or read an input in `cycle`.
fn count_rounds(history: &[HistoryEvent], cycle: usize) -> usize {
    let is_in_cycle = |time_s: f64| (time_s / CYCLE_DURATION_S) as usize == cycle;
    let rounds = history.iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) if answer.is_settled() && is_in_cycle(answer.time_s) => {
            Some(answer.round)
        }
        HistoryEvent::ReplicaRead(read) if is_in_cycle(read.time_s) => Some(read.round),
        _ => None,
    });
    BTreeSet::from_iter(rounds).len()
}

#[test]
fn huge_rounds_keep_the_traffic_limit_of_jacobi_in_every_run() {
    let (scenario, _) = create_scenario_with("jacobi", &HugeRound, Placement::Central, 1);
    list_runs(&scenario, 1).for_each(|history| assert_outcome(&scenario, &history, 1));
}

/// Publications may fill the airtime that rounds leave, as an honest busy tag does, so traffic has no limit here.
/// The simulator fails the run if a backlog is unbounded.
#[test]
fn pubsub_floods_stop_no_round() {
    for seed in get_seeds(1..2) {
        let (scenario, _) =
            create_scenario(&FirmwareMode::PubsubFlood { message_count: 5 }, Placement::Central, seed);
        assert_outcome_within(&scenario, &run_scenario(&scenario, seed), seed, f64::INFINITY);
    }
}

#[test]
#[should_panic(expected = "Some(Traffic(")]
fn known_issue_a_pubsub_flood_exceeds_the_traffic_limit() {
    let (scenario, _) =
        create_scenario(&FirmwareMode::PubsubFlood { message_count: 5 }, Placement::Central, 1);
    assert_outcome_within(&scenario, &run_scenario(&scenario, 1), 1, MAX_SENT_KB);
}

#[test]
fn a_false_input_within_limits_changes_only_that_contribution() {
    for seed in get_seeds(1..2) {
        let (scenario, nodes) =
            create_scenario(&FirmwareMode::FalseInput { relative_bias: -0.5 }, Placement::Central, seed);
        let history = run_scenario(&scenario, seed);
        let is_false_input = |event: &HistoryEvent| {
            let HistoryEvent::ReplicaRead(read) = event else { return false };
            let mut readings = scenario.readings.iter().filter(|reading| reading.node == read.node);
            nodes.contains(&read.node)
                && readings.any(|reading| {
                    read.input.as_ref().is_some_and(|input| input[0] == reading.values[0] / 2.0)
                })
        };
        assert!(history.iter().any(is_false_input), "seed {seed}: no round read a false input");
        assert_outcome(&scenario, &history, seed);
    }
}
