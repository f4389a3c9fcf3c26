//! `status`, `explain`, `export --by link` and the fleet's metrics, at an agent that is far from the fault.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Command, Output, Stdio};

use nexmoor::testbed::generate::write_scenario;
use serde_json::{Value, json};

use crate::harness::{BINARY, Background, assert_error, build_scenario, run_command, wait_until};

const PACKAGING_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging");

fn read_text(output: &Output) -> String {
    String::from_utf8_lossy(&output.stdout).into()
}

fn fetch_metrics(address: &str) -> String {
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}

#[test]
fn the_office_sees_a_device_that_is_cut_off_and_its_return() {
    let directory = tempfile::tempdir().unwrap();
    write_scenario(&build_scenario(3.0), directory.path(), true).unwrap();
    let scenario = directory.path().to_str().unwrap();
    let mut launcher = Background::spawn(&["cluster", "up", scenario]);
    let cluster = launcher.read_result();
    let (agent, ledger) =
        (cluster["devices"][0]["api_address"].as_str().unwrap(), &format!("{scenario}/ledger.sqlite"));
    let mut command = Command::new(BINARY);
    command.args(["record", ledger, "--agent", agent, "--metrics-address=127.0.0.1:0"]);
    let mut recorder = Background(command.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap());
    let notice = BufReader::new(recorder.0.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let metrics_address = notice.split('/').nth(2).unwrap();
    let run_status = |options: &[&str]| run_command(&[&["status", "--agent", agent], options].concat());
    let set_links = |action| {
        for neighbor in ["5", "7"] {
            let url = cluster["dashboard_url"].as_str().unwrap();
            assert!(run_command(&["cluster", "fault", url, action, "8", neighbor]).status.success());
        }
    };
    let release = format!("device 8: release {}", env!("CARGO_PKG_VERSION"));
    wait_until("device 8 reports its release", || {
        read_text(&run_status(&["--device=8"])).starts_with(&release)
    });
    assert_error(run_status(&["--device=9"]), "no device named \"9\"");

    set_links("cut-link");
    wait_until("the status names device 8 and its links", || {
        let output = run_status(&[]);
        let expected =
            "1 of 9 devices, which are off or cut off: 8. The links that lead to them: 5 to 8, 7 to 8.";
        read_text(&output).contains(expected) && output.status.code() == Some(3)
    });
    assert!(!read_text(&run_status(&["--local"])).contains("cut off"));
    wait_until("the neighbors of device 8 report failed links", || {
        read_text(&run_status(&["--device=8"]))
            == "device 8 does not answer\nlink from 5: failed\nlink from 7: failed\n"
    });
    let fault_line = r#"nexmoor_fleet_link_fault{condition="failed",node_a="7",node_b="8"} 1"#;
    let rules = fs::read_to_string(format!("{PACKAGING_DIRECTORY}/nexmoor-alerts.yml")).unwrap();
    let words = rules.split(|character: char| !character.is_ascii_alphanumeric() && character != '_');
    let metric_names = Vec::from_iter(words.filter(|word| word.starts_with("nexmoor_fleet_")));
    wait_until("the metrics have the failed link and every series of the alert rules", || {
        let metrics = fetch_metrics(metrics_address);
        metrics.contains(fault_line)
            && metric_names.iter().all(|name| metrics.contains(&format!("# TYPE {name} ")))
    });
    wait_until("the latest cycle's explanation lists the absent device", || {
        let explanation: Value =
            serde_json::from_slice(&run_command(&["--json", "explain", ledger]).stdout).unwrap();
        [&explanation, &explanation["latest_traced"]].iter().any(|explanation| {
            explanation["absent_devices"] == json!(["8"]) && explanation["steps"][0]["kind"].is_string()
        })
    });
    assert_error(
        run_command(&["explain", ledger, "--cycle=1"]),
        "neither the round nor the steps of cycle 1",
    );

    set_links("restore-link");
    wait_until("the link is good again", || !fetch_metrics(metrics_address).contains(fault_line));
    wait_until("the status lists no absent device", || !read_text(&run_status(&[])).contains("cut off"));
    fs::write(
        directory.path().join("links.csv"),
        run_command(&["export", ledger, "--by=link", "--plain"]).stdout,
    )
    .unwrap();
    let report: Value =
        serde_json::from_slice(&run_command(&["--json", "plan", scenario, "--dry-run"]).stdout).unwrap();
    assert_eq!(report["link_count"], 12, "{report}");
}

/// Opens more idle connections to `address` than a server keeps, and expects it to close the first.
fn check_connection_limit(address: &str) {
    let mut streams = Vec::from_iter((0..200).map(|_| TcpStream::connect(address).unwrap()));
    streams[0].set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    streams[0].read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn the_metrics_start_on_a_locked_ledger_and_both_servers_close_idle_connections() {
    let directory = tempfile::tempdir().unwrap();
    let ledger = &format!("{}/ledger.sqlite", directory.path().display());
    fs::copy(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/4e73ac9/ledger.sqlite"), ledger).unwrap();
    let other_program = rusqlite::Connection::open(ledger).unwrap();
    other_program.execute_batch("BEGIN EXCLUSIVE").unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let address = &listener.local_addr().unwrap().to_string();
    nexmoor_ledger::serve_metrics(ledger.into(), listener).unwrap();
    drop(other_program);
    check_connection_limit(address);
    // This ledger has no health reports.
    let metrics = fetch_metrics(address);
    assert!(
        metrics.contains("links{condition=\"good\"} 0\n") && !metrics.contains("\"unknown\"} 0\n"),
        "{metrics}"
    );

    let source = nexmoor_dashboard::Source::from_ledger(ledger.as_ref(), nexmoor::build_registry()).unwrap();
    let dashboard = nexmoor_dashboard::Dashboard::start(source, "127.0.0.1:0".parse().unwrap()).unwrap();
    check_connection_limit(dashboard.get_url().trim_start_matches("http://"));
}

/// Without promtool the test is skipped, unless the variable `CI` is set.
#[test]
fn promtool_accepts_the_alert_rules_and_their_test() {
    let mut command = Command::new("promtool");
    match command.args(["test", "rules", "nexmoor-alerts-test.yml"]).current_dir(PACKAGING_DIRECTORY).output()
    {
        Ok(output) => assert!(output.status.success(), "{output:?}"),
        Err(error) => {
            assert!(std::env::var_os("CI").is_none(), "CI is set, but promtool does not run: {error}")
        }
    }
}
