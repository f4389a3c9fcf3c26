//! A tag at 5,000 updates a second.

use nexmoor_core::NodeId;
use nexmoor_core::archive::PartStatus;
use nexmoor_core::wire::PartKey;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::simulator::Simulation;

use super::{PubsubRun, create_mesh};
use crate::support::get_seeds;

const UPDATE_INTERVAL_S: f64 = 1.0 / 5000.0;
/// Two link delays, and the airtime of one value and its acknowledgment.
const ROUND_TRIP_S: f64 = 0.07;
const STALL_S: f64 = 0.3;
const MAX_MESSAGES_PER_S: f64 = 27.0;

fn publish_for(run: &mut PubsubRun, duration_s: f64) {
    for _ in 0..(duration_s / UPDATE_INTERVAL_S).round() as usize {
        run.publish_value(0, "busy");
        run.run_for(UPDATE_INTERVAL_S);
    }
}

/// Stalls `stalled_node` 15 times, with `gap_s` between the stalls. Returns the median and the maximum of the time from
/// the end of a stall until the neighbor has a value that was published after it.
fn measure_stall_delays(stalled_node: u32, gap_s: f64, seed: u64) -> (f64, f64) {
    let mut run = PubsubRun::new(&create_mesh(6, 0.0), seed);
    run.add_subscription((1, 0, "busy"));
    // The first round ends before this, so that only the tag is pending.
    run.run_for(20.0);
    publish_for(&mut run, 1.0);
    run.take_message_count("Pubsub");
    let mut delays_s: Vec<f64> = (0..15)
        .map(|index| {
            let end_s = run.simulation.get_time_s() + STALL_S;
            let stall = FaultKind::Stall { duration_ms: STALL_S * 1e3, mean_interval_s: 0.04 };
            // Each stall starts at a random time and ends with its fault. The first of 40 starts after about 1 ms.
            (0..40).for_each(|_| run.inject_fault(stall.clone(), [stalled_node], STALL_S));
            publish_for(&mut run, STALL_S);
            let pending_bytes = run.simulation.get_status(NodeId(0)).unwrap().pending_bytes;
            assert!(pending_bytes < 250, "{pending_bytes} bytes are pending; expected one message");
            publish_for(&mut run, gap_s + f64::from(index) * 0.003);
            let history = &run.received[&(1, 0, "busy")];
            assert!(!history.iter().any(|received| (end_s - 0.2..end_s).contains(&received.time_s)));
            let is_current = |value_index: usize| run.published[value_index].0 >= end_s - UPDATE_INTERVAL_S;
            history.iter().find(|received| is_current(received.value_index)).unwrap().time_s - end_s
        })
        .collect();
    delays_s.sort_by(f64::total_cmp);
    let (message_count, _) = run.take_message_count("Pubsub");
    println!("seed {seed}, stall of {stalled_node}: {delays_s:.3?}, {message_count} messages");
    assert!((message_count as f64) < MAX_MESSAGES_PER_S * 15.0 * (STALL_S + gap_s));
    (delays_s[7], delays_s[14])
}

/// The links' jitter moves each delay, so the limits apply to the median of three runs.
#[test]
fn a_neighbor_has_the_newest_value_about_one_round_trip_after_a_stall() {
    for stalled_node in [0, 1] {
        let (mut medians_s, mut maxima_s): (Vec<_>, Vec<_>) =
            (1..4).map(|seed| measure_stall_delays(stalled_node, 1.5, seed)).unzip();
        medians_s.sort_by(f64::total_cmp);
        maxima_s.sort_by(f64::total_cmp);
        assert!(medians_s[1] < ROUND_TRIP_S * 1.25, "{medians_s:?}");
        assert!(maxima_s[1] < ROUND_TRIP_S * 1.5 && maxima_s[2] < ROUND_TRIP_S * 2.0, "{maxima_s:?}");
    }
}

/// The limit on the longest delay is that of the test below.
#[test]
fn frequent_stalls_delay_only_few_values() {
    for stalled_node in [0, 1] {
        let runs = Vec::from_iter((1..6).map(|seed| measure_stall_delays(stalled_node, 0.4, seed)));
        let on_time_count = runs.iter().filter(|(median_s, _)| *median_s < ROUND_TRIP_S * 1.25).count();
        assert!(on_time_count >= 3 && runs.iter().all(|(_, max_s)| *max_s < STALL_S), "{runs:?}");
    }
}

/// The late acknowledgments are no contention. See `journal/bugs/links/jitter_taken_for_contention.md`.
#[test]
fn frequent_stalls_do_not_delay_the_newest_value() {
    for seed in 1..25 {
        let (_, max_delay_s) = measure_stall_delays(0, 0.4, seed);
        assert!(max_delay_s < ROUND_TRIP_S * 2.0, "seed {seed}: the newest value took {max_delay_s} s");
    }
}

#[test]
fn a_busy_tag_starves_neither_a_round_nor_another_tag() {
    assert_no_starvation(1);
}

#[test]
fn a_busy_tag_does_not_starve_the_first_round() {
    assert_no_starvation(0);
}

/// Runs a busy tag during the scheduled round of `cycle`.
fn assert_no_starvation(cycle: usize) {
    let round_start_s = 60.0 * cycle as f64 + 5.0;
    for seed in get_seeds(0..2) {
        let [(idle_round_s, idle_tag_s), (round_s, tag_s)] = [false, true].map(|is_busy| {
            let stall = FaultKind::Stall { duration_ms: STALL_S * 1e3, mean_interval_s: 10.0 };
            let scenario = create_mesh(24, 0.2).add_readings(cycle, |index| vec![index.into()]);
            let mut run = PubsubRun::new(&scenario.add_fault(stall, 0..24, 0.0, 1e9), seed);
            (1..24).for_each(|subscriber| run.add_subscription((subscriber, 0, "busy")));
            run.add_subscription((12, 0, "quiet"));
            run.run_for(round_start_s - 2.0);
            let (mut round_s, mut quiet_index) = (None, None);
            while run.simulation.get_time_s() < round_start_s + 10.0 {
                if is_busy {
                    publish_for(&mut run, 0.01)
                } else {
                    run.run_for(0.01)
                }
                let now_s = run.simulation.get_time_s();
                if now_s >= round_start_s {
                    quiet_index = quiet_index.or_else(|| run.publish_value(0, "quiet"));
                    let is_settled = (0..24)
                        .all(|node| run.simulation.get_settled_value(NodeId(node), 0) == Some(&[11.5]));
                    round_s = round_s.or(is_settled.then_some(now_s - round_start_s));
                }
            }
            let tag_s = run.received[&(12, 0, "quiet")][0].time_s - run.published[quiet_index.unwrap()].0;
            assert!(!is_busy || run.received[&(12, 0, "busy")].len() > 20, "seed {seed}");
            run.wait_for_newest_values(10.0);
            (
                round_s.unwrap_or_else(|| panic!("seed {seed}, is_busy {is_busy}: the round did not settle")),
                tag_s,
            )
        });
        println!("round {idle_round_s:.2} {round_s:.2} s, quiet tag {idle_tag_s:.2} {tag_s:.2} s");
        assert!(round_s < idle_round_s + 2.0 && tag_s < idle_tag_s + 2.0, "seed {seed}");
    }
}

#[test]
fn a_hundred_devices_that_subscribe_at_once_are_all_served() {
    let edges = (0..100).flat_map(|index| {
        let (has_right, has_below) = (index % 10 < 9, index < 90);
        [(has_right, 1), (has_below, 10)]
            .into_iter()
            .filter(|edge| edge.0)
            .map(move |edge| (index, index + edge.1))
    });
    let mut run = PubsubRun::new(&crate::support::create_scenario(100, edges), 1);
    run.publish_value(0, "tag");
    (1..100).for_each(|subscriber| run.add_subscription((subscriber, 0, "tag")));
    let first_s = run.wait_for_newest_values(60.0);
    run.run_for(10.0);
    let (_, repeated_bytes) = run.take_message_count("Pubsub, repeated");
    run.publish_value(0, "tag");
    let next_s = run.wait_for_newest_values(10.0);
    run.run_for(60.0);
    let (repetition_count, _) = run.take_message_count("Pubsub, repeated");
    println!(
        "99 subscribers: first value {first_s:.1} s with {repeated_bytes} bytes repeated, next {next_s:.1} s"
    );
    assert_eq!(repetition_count, 0);
}

/// Publishes 2,000 bytes four times a second for a minute, at a duty cycle of 1%. The simulation limits the pending bytes.
fn exhaust_airtime_budget(period_s: u64, seed: u64) -> PubsubRun {
    let mut scenario = create_mesh(7, 0.2);
    scenario.deployment.radio.duty_cycle_ppm = Some(10_000);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(period_s);
    let mut run = PubsubRun { value_byte_count: 2000, ..PubsubRun::new(&scenario, seed) };
    [1, 3, 6].into_iter().for_each(|subscriber| run.add_subscription((subscriber, 0, "busy")));
    run.run_for(20.0);
    for _ in 0..240 {
        run.publish_value(0, "busy");
        run.run_for(0.25);
    }
    run
}

#[test]
fn superseded_values_do_not_queue_behind_an_exhausted_airtime_budget() {
    for seed in get_seeds(0..3) {
        let delay_s = exhaust_airtime_budget(300, seed).wait_for_newest_values(300.0);
        println!("seed {seed}: the newest value took {delay_s:.0} s");
    }
}

#[test]
#[should_panic(expected = "bytes are pending; the limit is")]
fn known_issue_superseded_values_queue_if_the_rounds_take_most_of_the_budget() {
    for seed in 0..12 {
        exhaust_airtime_budget(60, seed).wait_for_newest_values(3600.0);
    }
}

#[test]
fn publications_that_use_up_the_budget_of_their_relays_leave_a_recorder_its_airtime() {
    let mut scenario = create_mesh(32, 0.0).add_readings(0, |_| vec![1.0]);
    scenario.deployment.radio.duty_cycle_ppm = Some(30_000);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(300);
    let simulation = Simulation::new(&scenario, 1).unwrap();
    let mut run = PubsubRun { simulation, value_byte_count: 200, ..PubsubRun::new(&scenario, 1) };
    (1..32).for_each(|publisher| run.add_subscription((0, publisher, "busy")));
    let (mut holder, key) = (12, PartKey { cycle: 0, region: Some(PartKey::HEALTH_REGION) });
    for step in 0..460 {
        (1..32).for_each(|publisher| _ = run.publish_value(publisher, "busy"));
        run.run_for(1.0);
        if step >= 400 && holder < 16 {
            let status = run
                .simulation
                .update_agent(NodeId(0), |agent, now| agent.poll_archive_part(now, NodeId(holder), key));
            holder += u32::from(matches!(status, Some(PartStatus::Complete(_))));
        }
    }
    assert_eq!(holder, 16, "the part of device {holder} has not arrived in 60 s");
}

/// Every publisher is within its own budget.
#[test]
#[should_panic(expected = "a value arrived after")]
fn known_issue_publications_beyond_the_budget_of_their_relays_arrive_minutes_old() {
    let mut scenario = create_mesh(32, 0.0);
    scenario.deployment.radio.duty_cycle_ppm = Some(10_000);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(300);
    let simulation = Simulation::new(&scenario, 1).unwrap();
    let mut run = PubsubRun { simulation, value_byte_count: 400, ..PubsubRun::new(&scenario, 1) };
    (1..32).for_each(|publisher| run.add_subscription((0, publisher, "busy")));
    for _ in 0..120 {
        (1..32).for_each(|publisher| _ = run.publish_value(publisher, "busy"));
        run.run_for(5.0);
    }
    let delays_s =
        run.received.values().flatten().map(|value| value.time_s - run.published[value.value_index].0);
    let max_delay_s = delays_s.fold(0.0, f64::max);
    assert!(max_delay_s <= 60.0, "a value arrived after {max_delay_s:.0} s");
}

/// Returns the share of an hour in which a busy publisher transmits, if it restarts `restart_count` times.
fn measure_duty_cycle(restart_count: u32) -> f64 {
    let mut scenario = crate::support::create_scenario(2, [(0, 1)]);
    scenario.deployment.radio.duty_cycle_ppm = Some(10_000);
    scenario.deployment.workflow.policy.period = std::time::Duration::from_secs(3600);
    let simulation = Simulation::new(&scenario, 1).unwrap();
    let mut run = PubsubRun { simulation, value_byte_count: 2000, ..PubsubRun::new(&scenario, 1) };
    run.add_subscription((1, 0, "busy"));
    for second in 1..3600 {
        if second % (3600 / (restart_count + 1)) == 0 {
            run.inject_fault(FaultKind::Crash, [0], 0.1);
        }
        run.run_for(1.0);
        run.publish_value(0, "busy");
    }
    let bits_per_second = f64::from(scenario.deployment.radio.bits_per_second.unwrap());
    8.0 * run.simulation.get_sent_bytes(NodeId(0), 0) as f64 / bits_per_second / 3600.0
}

#[test]
#[should_panic(expected = "the restarts exceed duty_cycle")]
fn known_issue_an_agent_that_restarts_every_two_minutes_exceeds_its_duty_cycle() {
    assert!(measure_duty_cycle(0) <= 0.01, "the control without a restart failed");
    let duty_cycle = measure_duty_cycle(29);
    assert!(duty_cycle <= 0.01, "the restarts exceed duty_cycle: {duty_cycle:.3} of 0.01");
}
