//! The dashboard's server. The page itself has a browser test in the dashboard's crate.

use nexmoor::testbed::fault::FaultKind;
use nexmoor::testbed::simulator::{Simulation, WARM_UP_S};
use nexmoor_dashboard::{Dashboard, Source};
use serde_json::json;

use crate::harness::{
    Background, assert_error, build_scenario, get_json, run_command, send_request, wait_until,
};

const JSON_HEADER: &str = "content-type: application/json";

#[test]
fn a_replay_shows_the_state_at_any_time() {
    let scenario = build_scenario(300.0).add_fault(FaultKind::Crash, [8], -WARM_UP_S, 100.0);
    let mut simulation = Simulation::new(&scenario, 1).unwrap();
    simulation.run_to_end();
    let source = Source::from_history(&scenario, simulation.take_history()).unwrap();
    let dashboard = Dashboard::start(source, "127.0.0.1:0".parse().unwrap()).unwrap();
    let url = &dashboard.get_url();
    assert_eq!(get_json(url, "/api/mesh")["sparse"], json!([0, 2, 6, 8]));

    let snapshot = get_json(url, "/api/snapshot?time_s=99");
    assert_eq!((&snapshot["absent"], &snapshot["states"][0]), (&json!([8]), &json!("settled")));
    assert_eq!(snapshot["cycle"]["sentence"], "This cycle is finished, with 1 of 9 devices to check.");

    let snapshot = get_json(url, "/api/snapshot?time_s=299");
    assert_eq!(snapshot["states"], json!(vec!["settled"; 9]));
    assert!(
        (snapshot["quota"]["used"].as_f64().unwrap() / scenario.parameters["quota_m3"][0] - 1.0).abs() < 1e-6
    );
    for path in ["devices/9", "snapshot?time_s=NaN"] {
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
