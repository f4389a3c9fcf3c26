//! Acknowledgments, finality and binding rounds, as clients see them on a 3 x 3 grid of processes.

use std::collections::BTreeMap;
use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;
use std::time::Duration;

use nexmoor::NodeId;
use nexmoor::agent::types::SubmissionReceipt::{self, Acknowledged, Stored};
use nexmoor::agent::types::{AnswerReport, BindingWaitOptions, StatusReport, WaitOptions};
use nexmoor::agent::{Client, DeviceName};
use nexmoor::testbed::cluster::{Cluster, FaultCommand, ProcessState};
use nexmoor::testbed::fault::FaultKind;
use nexmoor::testbed::history::HistoryEvent;
use nexmoor::testbed::scenario::Scenario;
use serde_json::json;

use crate::harness::{build_options, build_scenario, wait_until};

const DEVICE_COUNT: u32 = 9;
const CORNER: u32 = 0;
const CORNER_NEIGHBORS: [u32; 2] = [1, 3];
const CENTER: u32 = 4;
const QUOTA_M3: f64 = 12.0;
const MOISTURE: f64 = 0.3;

fn get_name(index: u32) -> DeviceName {
    DeviceName(index.to_string())
}

fn get_value(answer: &AnswerReport) -> f64 {
    answer.value.as_ref().unwrap().as_slice()[0]
}

/// Asserts that the corner counts with `moisture`, and every other device with `MOISTURE`.
#[track_caller]
fn assert_corner_counts(answer: &AnswerReport, moisture: f64) {
    let expected = MOISTURE + (moisture - MOISTURE) / f64::from(DEVICE_COUNT);
    assert!((get_value(answer) - expected).abs() < 1e-9, "expected {expected} in {answer:#?}");
    assert_eq!(answer.contributor_count, DEVICE_COUNT);
}

struct Grid(Cluster);

impl Grid {
    /// Returns once all inputs are acknowledged.
    fn start(configure: impl FnOnce(Scenario) -> Scenario) -> Self {
        let mut scenario = build_scenario(300.0);
        scenario.readings.iter_mut().for_each(|reading| {
            (reading.at_s, reading.values) = (Some(0.0), vec![MOISTURE, 1.0, 0.0, 4.0]);
        });
        scenario.deployment.workflow.policy.min_round_interval = Duration::from_millis(100);
        let scenario = configure(scenario.set_parameter("quota_m3", &[QUOTA_M3]));
        let grid = Self(Cluster::start(&scenario, build_options()).unwrap());
        for index in 0..DEVICE_COUNT {
            grid.wait_for_acknowledgment(index);
        }
        grid
    }

    fn start_settled() -> Self {
        let grid = Self::start(|scenario| scenario);
        assert_corner_counts(&grid.wait_for_answer(CORNER, "mean_moisture", true), MOISTURE);
        grid
    }

    fn get_client(&self, index: u32) -> Client {
        self.0.get_client(NodeId(index)).unwrap()
    }

    fn get_status(&self, index: u32) -> StatusReport {
        self.0.block_on(self.get_client(index).get_status()).unwrap()
    }

    /// A 202 must come with the default timeout, and a 200 may be late on a busy machine.
    fn get_submitter(&self, expected: SubmissionReceipt) -> Client {
        let client = self.get_client(CORNER);
        if expected == Stored { client } else { client.with_acknowledgment_timeout(Duration::from_secs(60)) }
    }

    #[track_caller]
    fn submit_corner_input(&self, moisture: f64, expected: SubmissionReceipt) {
        let input = json!({ "moisture": moisture, "priority": 1, "min_m3": 0, "max_m3": 4 });
        assert_eq!(
            self.0.block_on(self.get_submitter(expected).submit_input(&input)).unwrap().receipt,
            expected
        );
    }

    #[track_caller]
    fn submit_corner_quota(&self, quota_m3: f64, expected: SubmissionReceipt) {
        let client = self.get_submitter(expected);
        assert_eq!(
            self.0
                .block_on(client.set_parameter(self.0.get_operator_key(), "quota_m3", quota_m3))
                .unwrap()
                .receipt,
            expected
        );
    }

    #[track_caller]
    fn wait_for_acknowledgment(&self, index: u32) {
        wait_until("the stored input is acknowledged", || {
            let status = self.get_status(index);
            status.stored_version.is_some() && status.stored_version == status.acknowledged_version
        });
    }

    #[track_caller]
    fn wait_for_answer(&self, index: u32, stage: &str, fresh: bool) -> AnswerReport {
        self.0
            .block_on(
                self.get_client(index).wait_for_answer(stage, WaitOptions { fresh, ..Default::default() }),
            )
            .unwrap()
    }

    fn set_corner_isolated(&self, is_isolated: bool) {
        for (device, neighbor) in CORNER_NEIGHBORS.map(|index| (get_name(CORNER), get_name(index))) {
            let command = if is_isolated {
                FaultCommand::CutLink { device, neighbor }
            } else {
                FaultCommand::RestoreLink { device, neighbor }
            };
            self.0.apply_command(&command).unwrap();
        }
        // The processes get the command asynchronously, and do not confirm it.
        std::thread::sleep(Duration::from_millis(500));
    }

    /// Applies `command`, and waits until the former process of the device has ended.
    fn replace_process(&self, index: u32, command: fn(DeviceName) -> FaultCommand, expected: ProcessState) {
        let get_device = || self.0.list_devices().swap_remove(index as usize);
        let process_id = get_device().process_id;
        self.0.apply_command(&command(get_name(index))).unwrap();
        wait_until("the process has changed", || {
            let device = get_device();
            device.state == expected && device.process_id != process_id
        });
    }

    fn kill_device(&self, index: u32) {
        self.replace_process(index, |device| FaultCommand::Kill { device }, ProcessState::Stopped);
    }

    fn restart_device(&self, index: u32) {
        self.replace_process(index, |device| FaultCommand::Restart { device }, ProcessState::Running);
    }

    fn wipe_device(&self, index: u32) {
        self.replace_process(index, |device| FaultCommand::WipeDisk { device }, ProcessState::Running);
    }

    /// Returns a function that writes the corner's present state back to its disk.
    fn take_corner_snapshot(&self) -> impl FnOnce() + use<> {
        let directory = self.0.list_devices()[CORNER as usize].directory.join("data");
        let files = ["state.0", "state.1"]
            .map(|name| (directory.join(name), fs::read(directory.join(name)).unwrap()));
        move || files.into_iter().for_each(|(path, content)| fs::write(path, content).unwrap())
    }

    /// Stops the cluster, and asserts that each round has one mean and that no device went back to an earlier round.
    fn assert_finality(self) {
        let mut history = self.0.open_history().unwrap();
        assert!(self.0.stop().unwrap().list_unexpected_exits().is_empty());
        let (mut results, mut latest_rounds) = (BTreeMap::new(), BTreeMap::new());
        for event in history.read_new_events().unwrap() {
            if let HistoryEvent::Answer(answer) = event
                && answer.is_settled()
                && answer.stage_index == 0
            {
                let result = (answer.value, answer.absent, answer.binding_cycle);
                assert_eq!(*results.entry(answer.round).or_insert_with(|| result.clone()), result);
                // A late binding answer does not replace the device's current one.
                if !answer.is_late {
                    assert!(latest_rounds.insert(answer.node, answer.round) <= Some(answer.round));
                }
            }
        }
        assert!(!results.is_empty());
    }
}

#[test]
fn an_absent_device_counts_and_its_return_changes_no_settled_round() {
    let grid = Grid::start_settled();
    grid.submit_corner_input(0.9, Acknowledged);
    grid.kill_device(CORNER);
    let answer = grid.wait_for_answer(CENTER, "mean_moisture", true);
    assert_corner_counts(&answer, 0.9);
    assert_eq!(answer.absent, [get_name(CORNER)]);
    grid.restart_device(CORNER);
    let returned = grid.wait_for_answer(CORNER, "mean_moisture", false);
    assert_corner_counts(&returned, 0.9);
    assert!(returned.round > answer.round || returned == answer, "{returned:#?}");
    grid.assert_finality();
}

#[test]
fn binding_allocations_keep_the_quota_after_a_late_input() {
    let grid = Grid::start(|mut scenario| {
        scenario.deployment.workflow.policy.input_window = Duration::from_secs(4);
        scenario
    });
    let wait_for_binding = |index| {
        let client = grid.get_client(index);
        grid.0.block_on(client.wait_for_binding_answer("allocation", BindingWaitOptions::default())).unwrap()
    };
    let binding = wait_for_binding(CORNER);
    assert!(binding.binding_cycle.is_some() && binding.inputs_fixed_unix_s.is_some());
    grid.submit_corner_input(0.0, Acknowledged);
    let extra = grid.wait_for_answer(CORNER, "allocation", false);
    assert!(extra.binding_cycle.is_none() && get_value(&extra) > get_value(&binding) + 1.0, "{extra:#?}");
    assert_eq!(wait_for_binding(CORNER), AnswerReport { is_input_outdated: true, ..binding.clone() });
    grid.restart_device(CORNER);
    let total_m3: f64 = (0..DEVICE_COUNT).map(|index| get_value(&wait_for_binding(index))).sum();
    assert!((total_m3 - QUOTA_M3).abs() < 1e-5, "{total_m3}");
    let next_cycle = BindingWaitOptions { timeout_s: 0.0, min_cycle: binding.binding_cycle.unwrap() + 1 };
    grid.0.block_on(grid.get_client(CORNER).wait_for_binding_answer("allocation", next_cycle)).unwrap_err();
    grid.assert_finality();
}

#[test]
fn a_client_sees_no_stage_settled_before_its_upstream_stage_when_two_outcomes_arrive_at_once() {
    let grid = Grid::start_settled();
    let mut stream = TcpStream::connect(grid.0.list_devices()[CORNER as usize].api_address).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    stream.write_all(b"GET /v1/stream HTTP/1.0\r\nHost: localhost\r\n\r\n").unwrap();
    let mut lines = BufReader::new(stream).lines().map(Result::unwrap);
    assert!(lines.next().unwrap().contains("200"));
    // The outcomes of both rounds wait in the paused agent's socket.
    grid.0.apply_command(&FaultCommand::Pause { device: get_name(CORNER) }).unwrap();
    wait_until("the corner is paused", || {
        grid.0.list_devices()[CORNER as usize].state == ProcessState::Paused
    });
    let [_, last_round] = [(); 2].map(|()| grid.wait_for_answer(CENTER, "groundwater", true).round);
    grid.0.apply_command(&FaultCommand::Resume { device: get_name(CORNER) }).unwrap();

    let assert_order = |answers: &[AnswerReport]| {
        for pair in answers.windows(2).filter(|pair| pair[1].is_settled()) {
            assert!(pair[0].is_settled() && pair[0].round == pair[1].round, "{answers:#?}");
        }
    };
    let client = grid.get_client(CORNER);
    wait_until("the corner has settled the last round", || {
        assert_order(&grid.0.block_on(client.list_binding_answers()).unwrap().answers);
        let answers = grid.0.block_on(client.list_answers()).unwrap().answers;
        assert_order(&answers);
        answers[2].is_settled() && answers[2].round >= last_round
    });
    let mut streamed = Vec::<AnswerReport>::new();
    while streamed.get(2).is_none_or(|answer| !answer.is_settled() || answer.round < last_round) {
        let line = lines.next().unwrap();
        let Some(data) = line.strip_prefix("data: ") else { continue };
        let answer: AnswerReport = serde_json::from_str(data).unwrap();
        let index = streamed.iter().position(|other| other.stage == answer.stage).unwrap_or(streamed.len());
        streamed.splice(index..streamed.len().min(index + 1), [answer]);
        assert_order(&streamed[..=index]);
    }
    grid.assert_finality();
}

#[test]
fn an_isolated_device_acknowledges_no_input() {
    let grid = Grid::start_settled();
    grid.set_corner_isolated(true);
    grid.submit_corner_input(0.9, Stored);
    assert_corner_counts(&grid.wait_for_answer(CENTER, "mean_moisture", true), MOISTURE);
    let status = grid.get_status(CORNER);
    assert!(status.stored_version > status.acknowledged_version && !status.answers[0].is_settled());
    grid.set_corner_isolated(false);
    grid.wait_for_acknowledgment(CORNER);
    assert_corner_counts(&grid.wait_for_answer(CENTER, "mean_moisture", true), 0.9);
    grid.assert_finality();
}

#[test]
fn a_quota_is_acknowledged_only_if_the_other_side_uses_it() {
    let grid = Grid::start_settled();
    let get_quota = || grid.wait_for_answer(CENTER, "allocation", true).parameters["quota_m3"];
    grid.set_corner_isolated(true);
    grid.submit_corner_quota(2.0, Stored);
    assert_eq!(get_quota(), Some(QUOTA_M3));
    grid.set_corner_isolated(false);
    grid.submit_corner_quota(1.0, Acknowledged);
    grid.kill_device(CORNER);
    assert_eq!(get_quota(), Some(1.0));
    grid.assert_finality();
}

#[test]
fn the_second_of_two_quick_inputs_survives_wiping_the_device_and_its_neighbors() {
    let grid = Grid::start_settled();
    grid.submit_corner_input(0.6, Acknowledged);
    grid.submit_corner_input(0.9, Acknowledged);
    let indexes = [CORNER, CORNER_NEIGHBORS[0], CORNER_NEIGHBORS[1]];
    indexes.into_iter().for_each(|index| grid.kill_device(index));
    indexes.into_iter().for_each(|index| grid.wipe_device(index));
    assert_corner_counts(&grid.wait_for_answer(CORNER, "mean_moisture", true), 0.9);
    assert_eq!(grid.get_status(CORNER).input.unwrap()["moisture"], 0.9);
    grid.assert_finality();
}

#[test]
fn an_input_survives_an_old_disk_a_clock_set_back_and_a_restart() {
    let clock_jump = FaultKind::ClockJump { offset_s: -3600.0 };
    let mut grid = Grid::start(|scenario| scenario.add_fault(clock_jump, [CORNER], 4.0, 300.0));
    let restore_snapshot = grid.take_corner_snapshot();
    grid.restart_device(CORNER);
    grid.submit_corner_input(0.6, Acknowledged);
    grid.kill_device(CORNER);
    restore_snapshot();
    grid.0.run_until(4.0).unwrap();
    grid.restart_device(CORNER);
    grid.submit_corner_input(0.9, Acknowledged);
    grid.restart_device(CORNER);
    assert_corner_counts(&grid.wait_for_answer(CORNER, "mean_moisture", true), 0.9);
    grid.assert_finality();
}

#[test]
fn an_old_disk_and_a_partition_do_not_bring_back_an_earlier_round() {
    let grid = Grid::start_settled();
    let restore_snapshot = grid.take_corner_snapshot();
    grid.submit_corner_input(0.9, Acknowledged);
    let round = grid.wait_for_answer(CORNER, "mean_moisture", true).round;
    grid.kill_device(CORNER);
    restore_snapshot();
    grid.set_corner_isolated(true);
    grid.restart_device(CORNER);
    let options = WaitOptions { timeout_s: 3.0, ..Default::default() };
    grid.0.block_on(grid.get_client(CORNER).wait_for_answer("mean_moisture", options)).unwrap_err();
    grid.set_corner_isolated(false);
    let answer = grid.wait_for_answer(CORNER, "mean_moisture", false);
    assert_corner_counts(&answer, 0.9);
    assert!(answer.round >= round);
    grid.assert_finality();
}

#[test]
fn inputs_beyond_rounds_per_device_are_used_within_the_cycle() {
    let grid = Grid::start_settled();
    for step in 0..grid.0.get_mesh().get_policy().rounds_per_device + 2 {
        let moisture = f64::from(step) / 20.0;
        grid.submit_corner_input(moisture, Acknowledged);
        assert_corner_counts(&grid.wait_for_answer(CORNER, "mean_moisture", false), moisture);
    }
    assert!(grid.0.get_time_s() < 300.0);
    grid.assert_finality();
}
