//! The dashboard's server. The page itself has a browser test in the dashboard's crate.

use nexmoor::testbed::fault::FaultKind;
use nexmoor::testbed::history::HistoryEvent;
use nexmoor::testbed::scenario::Scenario;
use nexmoor::testbed::simulator::{Simulation, WARM_UP_S};
use nexmoor_dashboard::{Dashboard, Source};
use serde_json::json;

use crate::harness::{
    Background, assert_error, build_scenario, get_json, run_command, send_request, wait_until,
};

const JSON_HEADER: &str = "content-type: application/json";

fn start_replay(scenario: &Scenario) -> (Dashboard, Vec<HistoryEvent>) {
    let mut simulation = Simulation::new(scenario, 1).unwrap();
    simulation.run_to_end();
    let source = Source::from_history(scenario, simulation.get_history().to_vec()).unwrap();
    (Dashboard::start(source, "127.0.0.1:0".parse().unwrap()).unwrap(), simulation.take_history())
}

#[test]
fn a_replayed_cycle_is_finished_only_when_its_last_device_is() {
    let scenario = build_scenario(300.0);
    let (dashboard, history) = start_replay(&scenario);
    let mut end_times_s = Vec::from_iter(history.iter().filter_map(|event| match event {
        HistoryEvent::Answer(answer) if answer.is_settled() && answer.stage_index == 2 => {
            answer.binding_cycle.map(|_| answer.time_s)
        }
        _ => None,
    }));
    end_times_s.sort_by(f64::total_cmp);
    let get_snapshot =
        |time_s: f64| get_json(&dashboard.get_url(), &format!("/api/snapshot?time_s={time_s}"));
    for time_s in &end_times_s[..8] {
        let (snapshot, count) =
            (get_snapshot(*time_s), end_times_s.iter().filter(|end_s| *end_s > time_s).count());
        let expected = format!("This cycle is not finished: {count} of 9 devices are still computing it.");
        assert_eq!((&snapshot["cycle"]["sentence"], &snapshot["history"]), (&json!(expected), &json!([])));
    }
    let snapshot = get_snapshot(end_times_s[8]);
    assert_eq!(snapshot["cycle"]["sentence"], "This cycle is finished.");
    assert!((snapshot["history"][0]["duration_s"].as_f64().unwrap() - (end_times_s[8] - 1.0)).abs() < 1e-9);
    let cycles = &get_json(&dashboard.get_url(), "/api/report?from_s=0&before_s=300")["cycles"];
    let released = cycles[0]["water"]["released"].as_f64().unwrap();
    assert!((released / scenario.parameters["quota_m3"][0] - 1.0).abs() < 1e-6 && cycles[1].is_null());
}

#[test]
fn a_replayed_infeasible_cycle_names_the_device_and_is_not_on_time() {
    let mut scenario = build_scenario(300.0);
    for reading in scenario.readings.iter_mut().filter(|reading| reading.node.0 == 5) {
        reading.values[2..].fill(500.0);
    }
    let (dashboard, _) = start_replay(&scenario);
    let snapshot = get_json(&dashboard.get_url(), "/api/snapshot");
    assert!(snapshot["cycle"]["sentence"].as_str().unwrap().ends_with("is 500, at device 5."), "{snapshot}");
    assert_eq!(snapshot["history"][0]["outcome"], "failed");
    let next_cycle = &get_json(&dashboard.get_url(), "/api/snapshot?time_s=300.5")["cycle"];
    let sentence = next_cycle["sentence"].as_str().unwrap();
    assert!(sentence.contains("The previous one ended") && sentence.ends_with("at device 5."), "{sentence}");
}

#[test]
fn a_replay_shows_the_state_at_any_time() {
    let scenario = build_scenario(300.0).add_fault(FaultKind::Crash, [8], -WARM_UP_S, 100.0);
    let (dashboard, _) = start_replay(&scenario);
    let url = &dashboard.get_url();
    assert_eq!(get_json(url, "/api/mesh")["sparse"], json!([0, 2, 6, 8]));

    let snapshot = get_json(url, "/api/snapshot?time_s=99");
    assert_eq!((&snapshot["absent"], &snapshot["states"][0]), (&json!([8]), &json!("settled")));
    assert_eq!(snapshot["cycle"]["sentence"], "This cycle is finished, with 1 of 9 devices to check.");

    let snapshot = get_json(url, "/api/snapshot?time_s=299");
    assert_eq!(snapshot["states"], json!(vec!["settled"; 9]));
    assert!(
        (snapshot["water"]["sum"]["released"].as_f64().unwrap() / scenario.parameters["quota_m3"][0] - 1.0)
            .abs()
            < 1e-6
    );
    for path in
        ["devices/9", "snapshot?time_s=NaN", "report?from_s=2&before_s=1", "report?from_s=0&before_s=inf"]
    {
        assert_eq!(send_request(url, &format!("GET /api/{path}"), &[], "").0, 400, "{path}");
    }
    assert_eq!(
        send_request(url, "POST /api/faults", &[JSON_HEADER], r#"{"action":"kill","device":0}"#).0,
        400
    );
}

#[test]
fn only_its_own_page_and_local_programs_may_inject_faults() {
    let mut launcher = Background::spawn(&["cluster", "up", "--nodes", "3"]);
    let result = launcher.read_result();
    let (url, body) = (result["dashboard_url"].as_str().unwrap(), r#"{"action":"kill","device":2}"#);
    for header in
        ["origin: http://other.invalid", "origin: null", "sec-fetch-site: same-site", "host: rebound.invalid"]
    {
        assert_eq!(send_request(url, "POST /api/faults", &[JSON_HEADER, header], body).0, 403, "{header}");
    }
    assert_eq!(send_request(url, "POST /api/faults", &["content-type: text/plain"], body).0, 400);
    for route in [
        "GET /api/mesh",
        "GET /api/snapshot",
        "GET /api/devices/0",
        "GET /api/report",
        "GET /api/processes",
        "POST /api/rounds",
        "POST /api/faults",
    ] {
        let (status, reply) = send_request(url, &format!("{route}?time=1"), &[JSON_HEADER], body);
        assert!(status == 400 && reply["error"].as_str().unwrap().contains("`time`"), "{route}: {reply}");
    }
    assert_eq!(get_json(url, "/api/snapshot")["stopped"], json!([]));
    let own_page = [JSON_HEADER, &format!("origin: {url}"), "sec-fetch-site: same-origin"];
    assert_eq!(send_request(url, "POST /api/faults", &own_page, body).0, 200);
    wait_until("device 2 is stopped", || get_json(url, "/api/snapshot")["stopped"] == json!([2]));
    let agent = result["devices"][0]["api_address"].as_str().unwrap();
    assert_error(
        run_command(&["dashboard", "--agent", agent, "--listen", "0.0.0.0:0"]),
        "not a loopback address",
    );
}
