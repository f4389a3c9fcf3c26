//! States of the dashboard that the agents or the export must not contradict.

use std::collections::BTreeMap;
use std::path::Path;

use nexmoor::testbed::fault::{Fault, FaultKind};
use nexmoor::testbed::generate::write_scenario;
use nexmoor::testbed::history::HistoryEvent;
use nexmoor::testbed::scenario::Scenario;
use nexmoor::testbed::simulator::Simulation;
use nexmoor_core::NodeId;
use nexmoor_dashboard::{Dashboard, Source};
use nexmoor_ledger::Ledger;
use nexmoor_processors::build_registry;
use serde_json::{Value, json};

use crate::harness::{Background, build_scenario, get_json, send_request, wait_until};

const JSON_HEADER: &str = "content-type: application/json";

fn start_dashboard(source: Source) -> Dashboard {
    Dashboard::start(source, "127.0.0.1:0".parse().unwrap()).unwrap()
}

fn replay_scenario(scenario: &Scenario, end_s: f64) -> Dashboard {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_until(end_s);
    start_dashboard(Source::from_history(scenario, simulation.take_history()).unwrap())
}

fn get_snapshot(dashboard: &Dashboard, time_s: f64) -> Value {
    get_json(&dashboard.get_url(), &format!("/api/snapshot?time_s={time_s}"))
}

/// Returns the time at which each device settles the first binding allocation, ascending.
fn list_offers(scenario: &Scenario) -> Vec<(f64, NodeId)> {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_until(15.0);
    let mut offers = Vec::from_iter(simulation.get_history().iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) if answer.is_settled() && answer.stage_index == 1 => {
            answer.binding_cycle.map(|_| (answer.time_s, answer.node))
        }
        _ => None,
    }));
    offers.sort_by(|left, right| left.0.total_cmp(&right.0));
    offers
}

/// Shows a copy of a ledger of commit 4e73ac9, and returns the start of its first cycle.
fn show_ledger(directory: &Path) -> (Dashboard, f64) {
    let path = directory.join("ledger.sqlite");
    std::fs::copy(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/4e73ac9/ledger.sqlite"), &path)
        .unwrap();
    let first_s =
        Ledger::open_for_reading(&path).unwrap().find_next_cycle(0.0).unwrap().unwrap().start_unix_s;
    (start_dashboard(Source::from_ledger(&path, build_registry()).unwrap()), first_s)
}

#[test]
fn a_ledger_has_no_figure_and_no_late_cycle_before_the_mesh_began() {
    let directory = tempfile::tempdir().unwrap();
    let (dashboard, first_s) = show_ledger(directory.path());
    let snapshot = get_snapshot(&dashboard, first_s - 3600.0);
    assert_eq!((&snapshot["water"], &snapshot["cycle"]["status"]), (&Value::Null, &json!("fault")));
    let query = format!("/api/report?from_s={}&before_s={}", first_s - 3600.0, first_s + 1.0);
    let report = get_json(&dashboard.get_url(), &query);
    let counts =
        report["cycles"].as_array().unwrap().iter().map(|line| line["cycle_count"].as_u64().unwrap());
    assert!(counts.sum::<u64>() < 10, "{report}");
}

#[test]
fn a_cycle_in_the_future_is_not_shown_as_the_current_one() {
    // The cycle with the first round, or that with the latest.
    for order in ["ASC", "DESC"] {
        let directory = tempfile::tempdir().unwrap();
        let (dashboard, _) = show_ledger(directory.path());
        let mut ledger = Ledger::open_for_reading(&directory.path().join("ledger.sqlite")).unwrap();
        let version = ledger.find_next_cycle(0.0).unwrap().unwrap().manifest_version;
        let period_s = ledger.read_manifest(version).unwrap().mesh.get_policy().period.as_secs_f64();
        let statements = format!(
            "CREATE TEMP TABLE moved AS SELECT cycle FROM cycles ORDER BY round {order} LIMIT 1;
            UPDATE devices SET cycle = cycle + 1000000000 WHERE cycle IN moved;
            UPDATE cycles SET cycle = cycle + 1000000000, start_unix_s = start_unix_s + 1e9 * {period_s} WHERE cycle IN moved"
        );
        rusqlite::Connection::open(directory.path().join("ledger.sqlite"))
            .unwrap()
            .execute_batch(&statements)
            .unwrap();
        let snapshot = get_json(&dashboard.get_url(), "/api/snapshot");
        assert_eq!(snapshot["cycle"]["status"], "fault", "{order}: {}", snapshot["cycle"]);
        assert_ne!(snapshot["water"]["is_current"], true, "{order}");
    }
}

#[test]
fn a_failed_extra_round_holds_no_device_back() {
    let mut scenario = build_scenario(300.0);
    let mut reading = scenario.readings[3].clone();
    reading.values[2..].fill(500.0);
    reading.at_s = Some(100.0);
    scenario.readings.push(reading);
    let snapshot = get_snapshot(&replay_scenario(&scenario, 299.0), 290.0);
    assert!(snapshot["extra_round"]["failure"].is_string(), "{snapshot}");
    assert_eq!(snapshot["partial"], json!([]));
}

#[test]
fn a_device_that_was_stopped_during_the_round_does_not_make_it_late_when_it_returns() {
    let scenario = build_scenario(300.0);
    let (offer_s, node) = *list_offers(&scenario).last().unwrap();
    for kind in [FaultKind::Crash, FaultKind::Pause] {
        let dashboard =
            replay_scenario(&scenario.clone().add_fault(kind, [node.0], offer_s - 0.002, 100.0), 299.0);
        let outcomes =
            [90.0, 290.0].map(|time_s| get_snapshot(&dashboard, time_s)["history"][0]["outcome"].clone());
        assert_eq!(outcomes, ["on_time"; 2]);
    }
}

#[test]
fn a_replay_counts_no_water_that_arrived_after_its_cycle() {
    let scenario = build_scenario(20.0);
    let offer_s = list_offers(&scenario)[0].0;
    // A fault in the scenario would move the first offer, so it is injected into the run that `offer_s` comes from.
    let (mut simulation, pause_s) = (Simulation::new(&scenario, 1).unwrap(), offer_s + 1e-6);
    simulation.run_until(pause_s);
    simulation.inject_fault(&Fault::new(FaultKind::Pause, 0..9, pause_s, 20.1)).unwrap();
    simulation.run_until(39.0);
    // The round is decided, and only its first devices have the allocation before the pause.
    let [timely, late] = [0.0..20.0, 20.0..40.0].map(|interval_s| {
        BTreeMap::from_iter(simulation.get_history().iter().filter_map(|event| match event {
            HistoryEvent::Answer(answer) if answer.binding_cycle == Some(0) && answer.stage_index == 1 => {
                let volume = answer.value.as_ref().filter(|_| interval_s.contains(&answer.time_s))?[0];
                Some((answer.node, volume))
            }
            _ => None,
        }))
    });
    let has_late_water = late.iter().any(|(node, volume)| *volume > 0.0 && !timely.contains_key(node));
    assert!(has_late_water, "timely: {timely:?}, late: {late:?}");
    let scenario = scenario.add_fault(FaultKind::Pause, 0..9, pause_s, 20.1);
    let dashboard = start_dashboard(Source::from_history(&scenario, simulation.take_history()).unwrap());
    let report = get_json(&dashboard.get_url(), "/api/report?from_s=0&before_s=20");
    assert_eq!(report["cycles"][0]["water"]["released"], timely.values().sum::<f64>(), "{report}");
}

#[test]
fn cycles_that_are_shorter_than_the_deadline_show_a_lost_quorum() {
    let scenario = build_scenario(20.0).add_fault(FaultKind::Crash, 0..4, 15.0, Fault::NEVER_S);
    let cycle = &get_snapshot(&replay_scenario(&scenario, 100.0), 70.0)["cycle"];
    assert!(
        cycle["status"] == "fault" && cycle["sentence"].as_str().unwrap().contains("two thirds"),
        "{cycle}"
    );
}

#[test]
fn the_first_cycle_gives_no_false_advice_and_no_partial_total() {
    let scenario = build_scenario(300.0);
    let (dashboard, offers) = (replay_scenario(&scenario, 20.0), list_offers(&scenario));
    for time_s in [0.0, offers[0].0] {
        let detail =
            get_json(&dashboard.get_url(), &format!("/api/devices/{}?time_s={time_s}", offers[8].1.0));
        let remedy = detail["remedy"].as_str().unwrap();
        assert!(!remedy.contains("sensor") && !remedy.contains("Submit"), "{time_s} s: {detail}");
    }
    // Cut off without a fault that the replay knows of, the last device is still awaited.
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_until(20.0);
    let mut history = simulation.take_history();
    history.retain(|event| !matches!(event, HistoryEvent::Answer(answer) if answer.node == offers[8].1 && answer.time_s >= offers[8].0));
    let dashboard = start_dashboard(Source::from_history(&scenario, history).unwrap());
    let line = &get_json(&dashboard.get_url(), "/api/report?from_s=0&before_s=300")["cycles"][0];
    assert_eq!((&line["outcome"], &line["water"]), (&json!("running"), &Value::Null));
}

#[test]
fn a_generated_cluster_takes_its_schedule_and_its_stale_inputs_from_the_agents() {
    let mut launcher = Background::spawn(&[
        "cluster",
        "up",
        "--nodes",
        "3",
        "--set",
        "period=3s",
        "--set",
        "input_window=1s",
    ]);
    let cluster = launcher.read_result();
    let (url, agent) =
        (cluster["dashboard_url"].as_str().unwrap(), cluster["devices"][0]["api_address"].as_str().unwrap());
    assert_eq!(get_json(url, "/api/mesh")["period_s"], 3.0);
    let other_agent = cluster["devices"][1]["api_address"].as_str().unwrap();
    let new_input = json!({ "moisture": 0.3, "priority": 1, "min_m3": 0, "max_m3": 9 }).to_string();
    send_request(other_agent, "POST /v1/input?timeout_s=0", &[JSON_HEADER], &new_input);
    let same_input = get_json(agent, "/v1/status")["input"].to_string();
    wait_until("only the devices 1 and 2 are stale", || {
        send_request(agent, "POST /v1/input?timeout_s=0", &[JSON_HEADER], &same_input);
        get_json(url, "/api/snapshot")["stale"] == json!([1, 2])
    });
}

#[test]
fn a_test_cluster_shows_the_binding_answer_that_a_device_got_after_a_later_round() {
    let (directory, mut scenario) = (tempfile::tempdir().unwrap(), build_scenario(600.0));
    scenario.deployment.workflow.policy.input_window = std::time::Duration::from_secs(4);
    write_scenario(&scenario, directory.path(), true).unwrap();
    let mut launcher = Background::spawn(&["cluster", "up", directory.path().to_str().unwrap()]);
    let cluster = launcher.read_result();
    let url = cluster["dashboard_url"].as_str().unwrap();
    let [agent, cut_agent] = [0, 8].map(|index| cluster["devices"][index]["api_address"].as_str().unwrap());
    let change_links = |action: &str| {
        for neighbor in [5, 7] {
            let command = json!({ "action": action, "device": 8, "neighbor": neighbor }).to_string();
            assert_eq!(send_request(url, "POST /api/faults", &[JSON_HEADER], &command).0, 200);
        }
    };
    change_links("cut_link");
    wait_until("the cycle has a binding round", || {
        send_request(agent, "POST /v1/binding/allocation/wait", &[], "").0 == 200
    });
    let new_input = json!({ "moisture": 0.3, "priority": 1, "min_m3": 0, "max_m3": 9 }).to_string();
    send_request(agent, "POST /v1/input?timeout_s=0", &[JSON_HEADER], &new_input);
    wait_until("an extra round has run", || {
        send_request(agent, "POST /v1/answers/allocation/wait?fresh=true", &[], "").0 == 200
    });
    change_links("restore_link");
    wait_until("device 8 has its water", || {
        send_request(cut_agent, "POST /v1/binding/allocation/wait", &[], "").0 == 200
    });
    let value = get_json(cut_agent, "/v1/binding/allocation")["value"].clone();
    wait_until("the dashboard shows that water", || {
        get_json(url, "/api/snapshot")["water"]["devices"][8]
            == json!({ "amount": value, "release": "released" })
    });
    assert!(!get_json(url, "/api/devices/8")["remedy"].as_str().unwrap().contains("its power"));
    // The latest round's answers reach the device and the dashboard separately from the binding round's.
    wait_until("the dashboard shows that the device answers", || {
        !get_json(url, "/api/devices/8")["cause"].as_str().unwrap().contains("did not answer")
    });
}

#[test]
fn a_cycle_that_is_shown_follows_its_correction() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("ledger.sqlite");
    let corrected_path =
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/b809432/receipts/ledger.sqlite");
    std::fs::copy(corrected_path, &path).unwrap();
    let start_s = Ledger::open_for_reading(&path).unwrap().find_latest_cycle().unwrap().unwrap().start_unix_s;
    let statements =
        format!("DELETE FROM regions WHERE region = {}; UPDATE devices SET state = 'absent'", u32::MAX);
    rusqlite::Connection::open(&path).unwrap().execute_batch(&statements).unwrap();
    let dashboard = start_dashboard(Source::from_ledger(&path, build_registry()).unwrap());
    let get_release = || get_snapshot(&dashboard, start_s)["water"]["devices"][0]["release"].clone();
    assert_eq!(get_release(), "unknown");
    std::fs::copy(corrected_path, &path).unwrap();
    assert_eq!(get_release(), "released");
}

#[test]
fn a_recorded_cycle_without_the_result_of_a_stage_is_not_finished() {
    let directory = tempfile::tempdir().unwrap();
    let (dashboard, first_s) = show_ledger(directory.path());
    let statements = "UPDATE devices SET state = 'partial', reason = 'in_progress', groundwater = NULL";
    rusqlite::Connection::open(directory.path().join("ledger.sqlite"))
        .unwrap()
        .execute_batch(statements)
        .unwrap();
    let snapshot = get_snapshot(&dashboard, first_s);
    assert_eq!(snapshot["cycle"]["status"], "fault", "{}", snapshot["cycle"]);
    assert!(snapshot["cycle"].to_string().contains("lacks the result of a stage"), "{}", snapshot["cycle"]);
    assert_eq!(snapshot["history"].as_array().unwrap().last().unwrap()["outcome"], "failed");
    let query = format!("/api/report?from_s={first_s}&before_s={}", first_s + 1.0);
    assert_eq!(get_json(&dashboard.get_url(), &query)["cycles"][0]["outcome"], "failed");
}
