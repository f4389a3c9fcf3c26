//! Scenarios on real processes: scheduled faults, several machines, resumption and the demo.

use std::fs;
use std::net::{TcpListener, UdpSocket};
use std::time::SystemTime;

use nexmoor::NodeId;
use nexmoor::agent::types::WaitOptions;
use nexmoor::manifest::Medium;
use nexmoor::testbed::check::{CheckOptions, check_history};
use nexmoor::testbed::cluster::{Cluster, ClusterOptions, ProcessState};
use nexmoor::testbed::fault::FaultKind;
use nexmoor::testbed::generate::write_scenario;
use nexmoor::testbed::history::{HistoryEvent, HistoryFormat};
use nexmoor::testbed::scenario::{Reading, Scenario};
use nexmoor::testbed::simulator::Simulation;
use serde_json::{Value, json};

use crate::harness::{Background, assert_error, build_options, build_scenario, run_command, wait_until};

/// Liveness within a cycle of a few seconds would be a test of the machine's speed. Tests that complete a cycle
/// count its traffic events themselves.
fn assert_safety(scenario: &Scenario, events: &[HistoryEvent]) {
    let options = CheckOptions::for_safety_only();
    let report = check_history(scenario, events, &options).unwrap();
    assert!(report.is_passed(), "{report}");
}

/// The agents that are ready wait for the last one, and their shifted wall clocks stand still meanwhile.
#[test]
fn the_monotonic_clock_of_an_agent_follows_its_wall_clock_through_a_slow_launch() {
    use std::os::unix::fs::PermissionsExt;

    let directory = tempfile::tempdir().unwrap();
    let (executable, lock) = (directory.path().join("slow_agent"), directory.path().join("lock"));
    let script = format!(
        "#!/bin/sh\nmkdir {lock:?} 2>/dev/null && sleep 5\nexec {:?} \"$@\"\n",
        crate::harness::BINARY
    );
    fs::write(&executable, script).unwrap();
    fs::set_permissions(&executable, fs::Permissions::from_mode(0o755)).unwrap();
    let options = ClusterOptions { executable, ..build_options() };
    let warm_up_s = options.warm_up_s;
    let cluster = Cluster::start(&build_scenario(4.0), options).unwrap();
    for device in cluster.list_devices() {
        let earliest_s = cluster.get_time_s() + warm_up_s;
        let uptime_s =
            cluster.block_on(cluster.get_client(device.node).unwrap().get_status()).unwrap().uptime_s;
        let latest_s = cluster.get_time_s() + warm_up_s;
        assert!(
            (earliest_s - 1.0..latest_s + 1.0).contains(&uptime_s),
            "uptime_s {uptime_s}, wall clock {latest_s}"
        );
    }
}

#[test]
fn scheduled_faults_act_on_real_processes_and_disks() {
    let scenario = build_scenario(4.0)
        .add_fault(FaultKind::Crash, [0], 0.0, 1.5)
        .add_fault(FaultKind::Pause, [1], 1.2, 2.5)
        .add_fault(FaultKind::WipeDisk, [2], 2.0, 2.5)
        .add_fault(FaultKind::StaleDisk { snapshot_at_s: 0.0 }, [3], 2.0, 2.5)
        .add_fault(FaultKind::DamagedDisk, [5], 2.0, 2.5);
    let mut cluster = Cluster::start(&scenario, build_options()).unwrap();
    let (mut history, devices_before) = (cluster.open_history().unwrap(), cluster.list_devices());
    cluster.run_until(4.0).unwrap();
    wait_until("all agents run", || {
        cluster.list_devices().iter().all(|device| device.state == ProcessState::Running)
    });
    for (before, after) in devices_before.iter().zip(cluster.list_devices()) {
        assert_eq!(before.process_id != after.process_id, [0, 2, 3, 5].contains(&after.node.0));
        let client = cluster.get_client(before.node).unwrap();
        cluster.block_on(client.wait_for_answer("groundwater", WaitOptions::default())).unwrap();
        let status = cluster.block_on(client.get_status()).unwrap();
        assert_eq!(status.storage.damage.is_some(), after.node == NodeId(5), "{:?}", status.storage);
    }
    assert!(cluster.stop().unwrap().list_unexpected_exits().is_empty());
    let events = history.read_new_events().unwrap();
    assert_safety(&scenario, &events);
    let is_retry = |event: &HistoryEvent| match event {
        HistoryEvent::Input(input) => input.node == NodeId(0) && input.submit_s >= 1.5,
        _ => false,
    };
    assert!(events.iter().any(is_retry));
    assert_eq!(
        events
            .iter()
            .filter(|event| matches!(event, HistoryEvent::Traffic(traffic) if traffic.sent_bytes > 0))
            .count(),
        9
    );
}

#[test]
fn real_processes_settle_on_a_colliding_medium_with_mac_retries() {
    let mut scenario = build_scenario(3.0).add_fault(FaultKind::Crash, [0], 0.0, 1.5);
    (scenario.deployment.radio.medium, scenario.deployment.radio.mac_retry_count) = (Medium::Shared, 3);
    let mut cluster = Cluster::start(&scenario, build_options()).unwrap();
    let mut history = cluster.open_history().unwrap();
    cluster.run_until(3.0).unwrap();
    wait_until("all agents run", || {
        cluster.list_devices().iter().all(|device| device.state == ProcessState::Running)
    });
    for device in cluster.list_devices() {
        let client = cluster.get_client(device.node).unwrap();
        cluster.block_on(client.wait_for_answer("groundwater", WaitOptions::default())).unwrap();
        // A process counts only the frames that it models itself.
        assert_eq!(fs::read(device.directory.join("traffic.v1")).unwrap(), [0_u8; 0]);
    }
    assert!(cluster.stop().unwrap().list_unexpected_exits().is_empty());
    let events = history.read_new_events().unwrap();
    assert_safety(&scenario, &events);
    assert!(
        events.iter().any(|event| matches!(event, HistoryEvent::Run(run) if run.medium == Medium::Shared))
    );
    let has_traffic =
        |event: &&HistoryEvent| matches!(event, HistoryEvent::Traffic(traffic) if traffic.sent_bytes > 0);
    assert_eq!(events.iter().filter(has_traffic).count(), 9);
}

#[test]
fn a_burst_of_inputs_ends_with_its_last_one_acknowledged() {
    let mut scenario = build_scenario(300.0);
    let build_reading = |index: u32| Reading {
        cycle: 0,
        at_s: None,
        node: NodeId(0),
        values: vec![f64::from(index) / 2000.0, 1.0, 0.0, 4.0],
    };
    scenario.readings.extend((1..=2000).map(build_reading));
    let cluster = Cluster::start(&scenario, build_options()).unwrap();
    let (mut history, mut events) = (cluster.open_history().unwrap(), Vec::new());
    wait_until("the last input is acknowledged", || {
        events.extend(history.read_new_events().unwrap());
        events.iter().any(|event| matches!(event, HistoryEvent::Input(input) if input.input[0] == 1.0 && input.ack_s.is_some()))
    });
    cluster
        .block_on(
            cluster.get_client(NodeId(0)).unwrap().wait_for_answer("groundwater", WaitOptions::default()),
        )
        .unwrap();
    cluster.stop().unwrap();
    events.extend(history.read_new_events().unwrap());
    assert_safety(&scenario, &events);
    let input_count = events
        .iter()
        .filter(|event| matches!(event, HistoryEvent::Input(input) if input.node == NodeId(0) && input.ack_s.is_none()))
        .count();
    assert!(input_count > 5, "only {input_count} inputs of the burst were submitted");
}

#[test]
fn the_suspend_fault_drops_and_restores_inputs_on_processes_and_in_the_simulator() {
    let scenario = build_scenario(300.0).add_fault(FaultKind::Suspend, [2], 0.0, 6.0).add_fault(
        FaultKind::Suspend,
        [7],
        0.0,
        300.0,
    );
    let has_both_rounds = |events: &[HistoryEvent]| {
        [&[NodeId(2), NodeId(7)][..], &[NodeId(7)]].iter().all(|suspended| {
            events.iter().any(|event| {
                let HistoryEvent::Answer(answer) = event else { return false };
                answer.is_settled()
                    && *answer.suspended == **suspended
                    && answer.contributor_count as usize == 9 - suspended.len()
            })
        })
    };
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(60.0);
    assert!(has_both_rounds(simulation.get_history()));
    assert_safety(&scenario, simulation.get_history());
    let cluster = Cluster::start(&scenario, build_options()).unwrap();
    let (mut history, mut events) = (cluster.open_history().unwrap(), Vec::new());
    wait_until("the device has counted again", || {
        events.extend(history.read_new_events().unwrap());
        has_both_rounds(&events)
    });
    cluster.stop().unwrap();
    events.extend(history.read_new_events().unwrap());
    assert!(
        events
            .iter()
            .any(|event| matches!(event, HistoryEvent::Answer(answer) if answer.binding_cycle == Some(0)))
    );
    assert_safety(&scenario, &events);
}

#[test]
fn failing_writes_are_never_acknowledged() {
    let scenario = build_scenario(300.0).add_fault(FaultKind::FailingWrites, [4], -10.0, 300.0);
    let cluster = Cluster::start(&scenario, build_options()).unwrap();
    let input = json!({ "moisture": 0.2, "priority": 1, "min_m3": 0, "max_m3": 1 });
    let submit_input =
        |index| cluster.block_on(cluster.get_client(NodeId(index)).unwrap().submit_input(&input));
    assert!(matches!(submit_input(4), Err(nexmoor::agent::ClientError::Refused { status: 500.., .. })));
    submit_input(3).unwrap();
}

/// Returns the first of `count` free ports below the ranges of other clusters and of outgoing connections.
fn find_free_ports(count: u16) -> u16 {
    let is_free =
        |port| UdpSocket::bind(("127.0.0.1", port)).is_ok() && TcpListener::bind(("127.0.0.1", port)).is_ok();
    let candidates = (11000..16000).step_by(count.into()).cycle().skip(std::process::id() as usize % 500);
    candidates.take(500).find(|base| (*base..base + count).all(is_free)).unwrap()
}

#[test]
fn two_machines_share_a_scenario_and_a_killed_launcher_resumes() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |name: &str| directory.path().join(name).display().to_string();
    let scenario = build_scenario(3.0).set_parameter("quota_m3", &[20.0; 40]);
    write_scenario(&scenario, get_path("scenario").as_ref(), false).unwrap();
    let (base_port, start_time) = (
        find_free_ports(9).to_string(),
        (SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2).to_string(),
    );
    let spawn_launcher = |index: &str| {
        let hosts = ["--hosts", "localhost,127.0.0.1", "--host-index", index, "--interleave"];
        let shared = ["--base-port", &base_port, "--start-time", &start_time];
        let paths = [&get_path("scenario"), "--work-directory", &get_path(index)];
        Background::spawn(&[&["cluster", "run"][..], &paths, &hosts, &shared].concat())
    };
    let read_history =
        |index: &str| fs::read_to_string(get_path(&format!("{index}/history.jsonl"))).unwrap_or_default();
    let find_latest_settled_round = |index: &str| {
        let events = read_history(index)
            .lines()
            .filter_map(|line| serde_json::from_str(line).ok())
            .collect::<Vec<Value>>();
        let is_complete = |event: &&Value| event["stage"] == "groundwater" && event["label"] == "settled";
        events.iter().filter(is_complete).filter_map(|event| event["round"].as_u64()).max().unwrap_or(0)
    };
    let (first, second) = (spawn_launcher("0"), spawn_launcher("1"));
    wait_until("a round settles", || find_latest_settled_round("1") > 0);
    drop(second);
    // A power loss may leave half a line.
    let (round, before) = (find_latest_settled_round("1"), read_history("1"));
    fs::write(get_path("1/history.jsonl"), format!("{before}{{\"type\":\"se")).unwrap();
    let second = spawn_launcher("1");
    wait_until("a later round settles", || find_latest_settled_round("1") > round + 1);
    for mut launcher in [first, second] {
        rustix::process::kill_process(
            rustix::process::Pid::from_child(&launcher.0),
            rustix::process::Signal::TERM,
        )
        .unwrap();
        assert!(launcher.read_result()["error"].as_str().unwrap().contains("interrupted"));
    }
    assert!(read_history("1").starts_with(&before[..before.rfind('\n').unwrap()]));
    let format = HistoryFormat::new(scenario.get_device_names(), &scenario.deployment.workflow);
    let events = format.read_events((read_history("0") + &read_history("1")).as_bytes()).unwrap();
    let first_traffic =
        events.iter().filter(|event| matches!(event, HistoryEvent::Traffic(traffic) if traffic.cycle == 0));
    assert_eq!(first_traffic.count(), 9);
    assert_safety(&Scenario { cycle_count: 1, ..scenario }, &events);
    let other_run = ["cluster", "run", &get_path("scenario"), "--work-directory", &get_path("1")];
    assert_error(run_command(&other_run), "choose another work directory");
}

#[test]
fn a_launch_that_cannot_work_names_the_cause_and_loses_nothing() {
    let directory = tempfile::tempdir().unwrap();
    let scenario = build_scenario(300.0);
    let get_error = |options| Cluster::start(&scenario, options).err().unwrap().to_string();
    let key_path = directory.path().join("operator.key");
    fs::write(&key_path, "secret").unwrap();
    let work_directory = Some(directory.path().into());
    assert!(
        get_error(ClusterOptions { work_directory, ..build_options() })
            .contains("holds a plan that no cluster wrote")
    );
    assert_eq!(fs::read_to_string(key_path).unwrap(), "secret");
    assert!(
        get_error(ClusterOptions { base_port: Some(65530), ..build_options() }).contains("from 1 to 65527")
    );
    assert!(
        get_error(ClusterOptions { start_time_s: Some(1.0), ..build_options() })
            .contains("Unix time in seconds")
    );
    let other = Cluster::start(&scenario, build_options()).unwrap();
    let base_port = Some(other.list_devices()[0].api_address.port());
    assert!(get_error(ClusterOptions { base_port, ..build_options() }).contains("cannot bind"));
    let work_directory = Some(other.get_work_directory().into());
    assert!(
        get_error(ClusterOptions { work_directory, ..build_options() })
            .contains("in use by another launcher")
    );
}

#[test]
fn the_demo_settles_correctly_and_names_the_excluded_device() {
    let output = run_command(&["demo", "--nodes", "12", "--json"]);
    assert!(output.status.success(), "{output:?}");
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    let devices = result["devices"].as_array().unwrap();
    let corrupt = devices
        .iter()
        .filter(|device| device["is_corrupt"] == true)
        .map(|device| device["device"].to_string());
    assert_eq!(result["excluded"], json!(Vec::from_iter(corrupt)));
    assert!(devices.iter().any(|device| device["errors"][2].as_f64().is_some_and(|error| error <= 1e-6)));
}

/// The open files stand for an agent that has yet to exit after its launcher was killed.
#[test]
fn a_resumed_launcher_waits_for_the_agents_of_the_killed_one() {
    let (directory, scenario) = (tempfile::tempdir().unwrap(), build_scenario(300.0));
    let start_cluster = || {
        let work_directory = Some(directory.path().into());
        Cluster::start(&scenario, ClusterOptions { work_directory, ..build_options() })
    };
    let device_directory = directory.path().join("devices/4");
    let paths = ["data", "agent.log"].map(|name| device_directory.join(name));
    let cluster = start_cluster().unwrap();
    assert!(paths.iter().all(|path| fs::File::open(path).unwrap().try_lock().is_err()));
    drop(cluster);
    let files = paths.map(|path| fs::File::open(path).unwrap());
    files.iter().for_each(|file| file.lock().unwrap());
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_secs(3));
        drop(files);
    });
    start_cluster().unwrap();
}
