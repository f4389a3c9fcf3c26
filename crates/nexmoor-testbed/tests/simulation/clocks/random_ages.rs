//! Seeded histories of submissions, restarts, pauses, partitions and clock steps, checked against each input's true age.

use std::collections::BTreeSet;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_testbed::fault::FaultKind;
use nexmoor_testbed::random::{Generator, create_generator};
use nexmoor_testbed::simulator::Simulation;
use rand::Rng;

use super::{MAX_AGE_S, PERIOD_S, limit_input_age, list_devices, step_clocks};
use crate::schedules::{get_total, inject_fault, isolate_nodes};
use crate::support::create_ring;

const NODE_COUNT: u32 = 7;
const SEED_COUNT: u64 = 8;
/// Each device owns one digit of the total in this base, which is 0 while its input does not count.
const BASE: u64 = 16;
/// Bounds the rounding of dates to seconds, and the differences between mesh times.
const TOLERANCE_S: f64 = 3.0;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Clocks {
    Correct,
    /// Two devices' clocks step.
    Minority,
    /// Those two step, and so do all clocks at once.
    Stepping,
}

struct Submission {
    digit: u64,
    time_s: f64,
    /// When its agent showed it as acknowledged, in the boot of the submission.
    acknowledged_s: Option<f64>,
    is_boot_over: bool,
}

struct History {
    simulation: Simulation,
    generator: Generator,
    clocks: Clocks,
    /// Each error that all clocks have shared, the current one last.
    offsets_s: Vec<f64>,
    submissions: Vec<Vec<Submission>>,
    checked_rounds: BTreeSet<nexmoor_core::Round>,
    /// How often a round has counted an input, and how often it has dropped one.
    counts: [usize; 2],
}

impl History {
    fn submit_input(&mut self, node: NodeId) {
        let submissions = &mut self.submissions[node.to_index()];
        let (digit, time_s) = (submissions.len() as u64 % (BASE - 1) + 1, self.simulation.get_time_s());
        if self.simulation.update_agent(node, |_, _| ()).is_some() {
            self.simulation.submit_input(node, &[(digit * BASE.pow(node.0)) as f64]).unwrap();
            submissions.push(Submission { digit, time_s, acknowledged_s: None, is_boot_over: false });
        }
    }

    fn crash_nodes(&mut self, nodes: &[NodeId], duration_s: f64) {
        inject_fault(&mut self.simulation, FaultKind::Crash, nodes, duration_s);
        for node in nodes {
            self.submissions[node.to_index()]
                .iter_mut()
                .for_each(|submission| submission.is_boot_over = true);
        }
    }

    /// Returns the latest simulated time at which the clocks may have shown `unix_time`.
    fn find_true_time_s(&self, unix_time: Duration) -> f64 {
        let now_s = self.simulation.get_time_s();
        let shown_s = now_s + unix_time.as_secs_f64() - self.simulation.get_unix_time().as_secs_f64();
        let times_s = self.offsets_s.iter().map(|offset_s| shown_s - offset_s);
        times_s
            .filter(|time_s| *time_s <= now_s + TOLERANCE_S)
            .reduce(f64::max)
            .expect("no clock has shown that time")
    }

    /// Checks the first answer of each round.
    fn check_answer(&mut self, observer: NodeId) -> Option<()> {
        let total = get_total(&self.simulation, observer)? as u64;
        let answer = &self.simulation.get_agent(observer)?.get_answers()[0];
        self.checked_rounds.insert(answer.round).then_some(())?;
        let read_s = self.find_true_time_s(answer.inputs_fixed_at.unwrap());
        // An unchecked wrong clock costs the input window and two round timeouts.
        let round_timeout_s = self.simulation.get_mesh().get_round_timeout().as_secs_f64();
        let margin_s =
            TOLERANCE_S + if self.clocks == Clocks::Correct { 0.0 } else { 5.0 + 2.0 * round_timeout_s };
        for (index, submissions) in (0..).zip(&self.submissions) {
            let digit = total / BASE.pow(index) % BASE;
            let context = format!("device {index} in round {:?} at {read_s} s", answer.round);
            let is_listed = answer.dropped.contains(&NodeId(index));
            if digit > 0 {
                assert!(!is_listed, "{context} counts and is listed as dropped");
                let counted = submissions.iter().rfind(|submission| submission.digit == digit).unwrap();
                assert!(
                    read_s - counted.time_s <= MAX_AGE_S + TOLERANCE_S,
                    "{context} counts from {} s",
                    counted.time_s
                );
                self.counts[0] += 1;
            } else if let Some(start) = submissions
                .iter()
                .rposition(|submission| submission.acknowledged_s.is_some_and(|time_s| time_s < read_s))
            {
                assert!(is_listed, "{context} neither counts nor is listed as dropped");
                // The stored date of a pending input lacks the time for which its device was off.
                let may_expire = |submission: &Submission| {
                    read_s - submission.time_s > MAX_AGE_S - margin_s
                        || (submission.is_boot_over && submission.acknowledged_s.is_none())
                };
                assert!(
                    self.clocks == Clocks::Stepping || submissions[start..].iter().any(may_expire),
                    "{context} has expired early"
                );
                self.counts[1] += 1;
            }
        }
        Some(())
    }

    fn run_for(&mut self, duration_s: u32) {
        for _ in 0..duration_s {
            self.simulation.run_for(1.0);
            for node in (0..NODE_COUNT).map(NodeId) {
                let is_acknowledged = self.simulation.get_status(node).is_some_and(|status| {
                    status.stored_version.is_some() && status.acknowledged_version == status.stored_version
                });
                let latest = self.submissions[node.to_index()].last_mut();
                let input = self.simulation.get_stored_input(node);
                if let Some(latest) = latest.filter(|latest| is_acknowledged && !latest.is_boot_over)
                    && input.is_some_and(|input| input.submit_s >= latest.time_s)
                {
                    latest.acknowledged_s.get_or_insert(self.simulation.get_time_s());
                }
                self.check_answer(node);
            }
        }
    }

    fn apply_event(&mut self) {
        let (nodes, node) =
            (list_devices(&self.simulation), NodeId(self.generator.random_range(0..NODE_COUNT)));
        let duration_s = self.generator.random_range(1..200);
        // A backward step that is shorter than the time since the latest round does not show.
        let offset_s = [-7200.0, -900.0, -300.0, 300.0, 900.0, 7200.0][self.generator.random_range(0..6)];
        match self.generator.random_range(0..20) {
            0..7 => self.submit_input(node),
            7..9 => {
                isolate_nodes(&mut self.simulation, &[node], duration_s.into());
                self.submit_input(node);
                self.run_for(1);
                let outage_s = self.generator.random_range(0.1..100.0);
                self.crash_nodes(&[node], outage_s);
            }
            9 => self.crash_nodes(&[node], duration_s.into()),
            10 => inject_fault(&mut self.simulation, FaultKind::Pause, &[node], duration_s.into()),
            11 => isolate_nodes(&mut self.simulation, &[node], duration_s.into()),
            12 => {
                self.crash_nodes(&nodes, duration_s.into());
                self.run_for(duration_s + 2 * PERIOD_S as u32);
            }
            13..16 if self.clocks != Clocks::Correct => {
                let node = NodeId(node.0 % 2 * 3);
                inject_fault(
                    &mut self.simulation,
                    FaultKind::ClockJump { offset_s },
                    &[node],
                    duration_s.into(),
                );
                self.submit_input(node);
            }
            16..18 if self.clocks == Clocks::Stepping => {
                step_clocks(&mut self.simulation, &nodes, offset_s);
                self.offsets_s.push(self.offsets_s.last().unwrap() + offset_s);
            }
            _ => {}
        }
    }
}

fn check_histories(clocks: Clocks) {
    let mut scenario = limit_input_age(create_ring(NODE_COUNT));
    scenario.readings.clear();
    scenario.deployment.workflow.inputs[0].maximum = BASE.pow(NODE_COUNT) as f64;
    let mut counts = [0; 2];
    for seed in 0..SEED_COUNT {
        println!("seed {seed}");
        let mut history = History {
            simulation: Simulation::new(&scenario, seed).unwrap(),
            generator: create_generator(seed, "ages", 0),
            clocks,
            offsets_s: vec![0.0],
            submissions: (0..NODE_COUNT).map(|_| Vec::new()).collect(),
            checked_rounds: BTreeSet::new(),
            counts,
        };
        history.run_for(20);
        for _ in 0..60 {
            history.apply_event();
            let delay_s = history.generator.random_range(1..60);
            history.run_for(delay_s);
        }
        counts = history.counts;
    }
    assert!(counts.iter().all(|count| *count > 200), "only {counts:?} inputs were counted and dropped");
}

#[test]
fn an_input_counts_for_its_true_age_with_correct_clocks() {
    check_histories(Clocks::Correct);
}

#[test]
fn an_input_counts_for_its_true_age_while_a_minority_of_clocks_steps() {
    check_histories(Clocks::Minority);
}

#[test]
fn no_input_counts_beyond_its_age_while_all_clocks_step() {
    check_histories(Clocks::Stepping);
}
