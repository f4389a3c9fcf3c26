//! The dashboard, `explain`, `export`, the metrics and MQTT must agree on the latest cycle and on each cycle's outcome.

use std::collections::BTreeMap;
use std::time::Duration;

use nexmoor_dashboard::{Dashboard, Source};
use nexmoor_ledger::{Ledger, format_metrics};
use nexmoor_processors::build_registry;
use serde_json::Value;

use crate::harness::{get_json, run_command, wait_until};
use crate::mqtt::Broker;

const FIXTURE_PATH: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/f040e541/stateful/ledger.sqlite");
const RESTORE_STATEMENTS: &str = "INSERT INTO cycles SELECT * FROM later_cycles; INSERT INTO certificates SELECT * FROM later_certificates";
/// The cycles of the fixture that the test alters, in the order of their rounds.
const SLOW_REGION_CYCLE: u64 = 359_914_982;
const SHIFTED_CYCLE: u64 = 359_914_984;
const SLOW_PATH_CYCLE: u64 = 359_914_985;
const HIDDEN_FAILURE_CYCLE: u64 = 359_914_986;
const CUT_OFF_PATH_CYCLE: u64 = 359_914_987;
const LATEST_CYCLE: u64 = 359_914_989;
const PERIOD_S: u64 = 5;
/// The clocks are this many cycles ahead in the round of [`SHIFTED_CYCLE`].
const SHIFT_CYCLE_COUNT: u64 = 100_000_000;

fn execute_statements(ledger: &str, statements: &str) {
    let connection = rusqlite::Connection::open(ledger).unwrap();
    connection.busy_timeout(Duration::from_secs(60)).unwrap();
    connection.execute_batch(&format!("BEGIN IMMEDIATE; {statements}; COMMIT")).unwrap();
}

fn run_explain(ledger: &str, options: &[&str]) -> Value {
    let output = run_command(&[&["--json", "explain", ledger], options].concat());
    let explanation: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.success(), explanation["outcome"] == "on_time", "{output:?}");
    explanation
}

/// Returns the cycle and the outcome of each line by its round.
fn export_outcomes(ledger: &str) -> BTreeMap<u64, (u64, String)> {
    let text = String::from_utf8(run_command(&["export", ledger, "--by=cycle", "--plain"]).stdout).unwrap();
    let rows = Vec::from_iter(text.lines().map(|line| Vec::from_iter(line.split(','))));
    let [round, outcome] =
        ["round", "outcome"].map(|name| rows[0].iter().position(|column| *column == name).unwrap());
    let parse_row =
        |row: &Vec<&str>| Some((row[round].parse().ok()?, (row[0].parse().unwrap(), row[outcome].into())));
    rows.iter().filter_map(parse_row).collect()
}

#[test]
fn all_views_agree_on_the_latest_cycle_and_the_late_ones_after_clocks_that_were_ahead() {
    let Some(broker) = Broker::start(18_800) else { return };
    let (subscriber, ledger) = (broker.subscribe("scada", false), &broker.get_path("ledger.sqlite"));
    std::fs::copy(FIXTURE_PATH, ledger).unwrap();
    let future_cycle = SHIFTED_CYCLE + SHIFT_CYCLE_COUNT;
    let shifts = ["cycles", "devices", "certificates", "regions", "round_steps"]
        .map(|table| format!("UPDATE {table} SET cycle = {future_cycle} WHERE cycle = {SHIFTED_CYCLE};"));
    let statements = format!(
        "CREATE TABLE later_cycles AS SELECT * FROM cycles WHERE cycle > {SHIFTED_CYCLE};
        CREATE TABLE later_certificates AS SELECT * FROM certificates WHERE cycle > {SHIFTED_CYCLE};
        CREATE TABLE later_steps AS SELECT * FROM round_steps WHERE cycle = {SLOW_PATH_CYCLE};
        DELETE FROM cycles WHERE cycle > {SHIFTED_CYCLE}; DELETE FROM certificates WHERE cycle > {SHIFTED_CYCLE};
        DELETE FROM round_steps WHERE cycle = {SLOW_PATH_CYCLE} OR (cycle = {CUT_OFF_PATH_CYCLE} AND kind = 'settled');
        {}
        UPDATE cycles SET start_unix_s = cycle * {PERIOD_S} WHERE cycle = {future_cycle};
        UPDATE cycles SET duration_s = 1000 WHERE cycle = {SLOW_REGION_CYCLE};
        UPDATE later_steps SET sent_s = 1000 WHERE kind = 'settled';
        UPDATE devices SET state = 'partial', reason = 'weak_topology', groundwater = NULL WHERE cycle = {HIDDEN_FAILURE_CYCLE};
        UPDATE devices SET state = 'partial', reason = 'state_lost', allocation = NULL WHERE cycle = {LATEST_CYCLE}",
        shifts.concat()
    );
    execute_statements(ledger, &statements);

    // The cursor is created while the clocks are ahead. One critical path arrives after its cycle was published.
    let _publisher = broker.spawn_publisher(ledger, &[]);
    wait_until("the future cycle is overdue", || subscriber.has_status("overdue"));
    execute_statements(ledger, RESTORE_STATEMENTS);
    let get_last_payload = |topic| subscriber.list_payloads(topic).pop().unwrap_or_default();
    wait_until("the latest cycle arrives", || {
        ["nexmoor/cycle", "nexmoor/explanation"]
            .iter()
            .all(|topic| get_last_payload(topic)["cycle"] == LATEST_CYCLE)
    });
    execute_statements(ledger, "INSERT INTO round_steps SELECT * FROM later_steps");
    wait_until("the changed outcome arrives", || {
        subscriber.list_cycles("cycle/late").contains(&SLOW_PATH_CYCLE)
    });

    let (exported, payloads) = (
        export_outcomes(ledger),
        [subscriber.list_payloads("nexmoor/cycle"), subscriber.list_payloads("cycle/late")].concat(),
    );
    let dashboard = Dashboard::start(
        Source::from_ledger(ledger.as_ref(), build_registry()).unwrap(),
        "127.0.0.1:0".parse().unwrap(),
    )
    .unwrap();
    let (url, latest_s) = (&dashboard.get_url(), LATEST_CYCLE * PERIOD_S);
    let snapshot = get_json(url, &format!("/api/snapshot?time_s={latest_s}"));
    let report = get_json(url, &format!("/api/report?from_s={}&before_s={}", latest_s - 100, latest_s + 1));
    assert_eq!(exported.len(), 14);
    for (cycle, outcome) in exported.values() {
        let expected = match *cycle {
            SLOW_REGION_CYCLE | SLOW_PATH_CYCLE => "late",
            HIDDEN_FAILURE_CYCLE | LATEST_CYCLE => "failed",
            _ => "on_time",
        };
        assert_eq!(outcome, expected, "export of cycle {cycle}");
        let mut entries = vec![run_explain(ledger, &[&format!("--cycle={cycle}")])];
        if *cycle > SHIFTED_CYCLE {
            entries.push(payloads.iter().rfind(|payload| payload["cycle"] == *cycle).unwrap().clone());
        }
        for lines in [&snapshot["history"], &report["cycles"]].into_iter().filter(|_| *cycle != future_cycle)
        {
            let is_cycle = |line: &&Value| line["start_s"] == (cycle * PERIOD_S) as f64;
            entries.push(lines.as_array().unwrap().iter().find(is_cycle).unwrap().clone());
        }
        assert!(entries.iter().all(|entry| entry["outcome"] == expected), "cycle {cycle}: {entries:#?}");
    }

    assert_eq!(exported.last_key_value().unwrap().1.0, LATEST_CYCLE);
    let explanation = run_explain(ledger, &[]);
    assert!(
        explanation["cycle"] == LATEST_CYCLE && explanation["cause"].to_string().contains("state_lost"),
        "{explanation}"
    );
    assert_eq!(get_last_payload("nexmoor/explanation")["is_late"], true);
    assert_eq!(get_json(url, "/api/snapshot")["last_recorded_s"], latest_s as f64);
    assert_eq!(snapshot["cycle"]["status"], "fault");
    let metrics = format_metrics(&mut Ledger::open_for_reading(ledger.as_ref()).unwrap()).unwrap();
    for expected in
        [&format!("cycle_start_timestamp_seconds {latest_s}\n"), "cycle_outcome{outcome=\"failed\"} 1\n"]
    {
        assert!(metrics.contains(expected), "{expected} is not in {metrics}");
    }
}

#[test]
fn a_cycle_that_was_late_at_the_cut_off_office_is_explained_again_once_it_is_recorded() {
    let Some(broker) = Broker::start(18_900) else { return };
    let (subscriber, ledger) = (broker.subscribe("scada", false), &broker.get_path("ledger.sqlite"));
    std::fs::copy(FIXTURE_PATH, ledger).unwrap();
    let statements = format!(
        "CREATE TABLE later_cycles AS SELECT * FROM cycles WHERE cycle >= {CUT_OFF_PATH_CYCLE};
        CREATE TABLE later_certificates AS SELECT * FROM certificates WHERE cycle >= {CUT_OFF_PATH_CYCLE};
        DELETE FROM cycles WHERE cycle >= {CUT_OFF_PATH_CYCLE}; DELETE FROM certificates WHERE cycle >= {CUT_OFF_PATH_CYCLE};
        DELETE FROM round_steps WHERE cycle > {CUT_OFF_PATH_CYCLE} OR (cycle = {CUT_OFF_PATH_CYCLE} AND kind = 'settled')"
    );
    execute_statements(ledger, &statements);
    let _publisher = broker.spawn_publisher(ledger, &[]);
    let find_outcome = || {
        let payloads = subscriber.list_payloads("nexmoor/explanation");
        Some(payloads.into_iter().rfind(|payload| payload["cycle"] == CUT_OFF_PATH_CYCLE)?["outcome"].clone())
    };
    wait_until("the cycle is late at the office", || find_outcome().is_some_and(|outcome| outcome == "late"));

    execute_statements(ledger, RESTORE_STATEMENTS);
    wait_until("the cycle is on time", || find_outcome().is_some_and(|outcome| outcome == "on_time"));
    wait_until("the latest cycle is retained", || {
        subscriber.list_payloads("nexmoor/explanation").pop().unwrap()["cycle"] == LATEST_CYCLE
    });
}

#[test]
#[should_panic(expected = "the late report is not published")]
fn known_issue_a_late_report_about_a_cycle_of_a_moved_ledger_is_not_published() {
    let Some(broker) = Broker::start(19_000) else {
        panic!("without a broker, the late report is not published")
    };
    let (subscriber, ledger) = (broker.subscribe("scada", false), &broker.get_path("ledger.sqlite"));
    std::fs::copy(FIXTURE_PATH, ledger).unwrap();
    let cycle = LATEST_CYCLE - 1;
    let statements = format!(
        "CREATE TABLE later_cycles AS SELECT * FROM cycles WHERE cycle > {cycle};
        CREATE TABLE later_certificates AS SELECT * FROM certificates WHERE cycle > {cycle};
        CREATE TABLE later_reports AS SELECT * FROM delivery_reports ORDER BY number DESC LIMIT 1;
        DELETE FROM cycles WHERE cycle > {cycle}; DELETE FROM certificates WHERE cycle > {cycle};
        DELETE FROM delivery_reports WHERE number IN (SELECT number FROM later_reports)"
    );
    execute_statements(ledger, &statements);
    let _publisher = broker.spawn_publisher(ledger, &[]);
    let count_deliveries =
        || subscriber.list_payloads("/delivery").iter().filter(|payload| payload["cycle"] == cycle).count();
    wait_until("the cycle is explained", || subscriber.list_cycles("nexmoor/explanation").contains(&cycle));
    let former_count = count_deliveries();

    // Like a new file, the ledger then has the report and no round of its cycle.
    let statements = format!(
        "DELETE FROM cycles; DELETE FROM certificates; INSERT INTO delivery_reports SELECT * FROM later_reports;
        {RESTORE_STATEMENTS}"
    );
    execute_statements(ledger, &statements);
    wait_until("the next is explained", || {
        subscriber.list_cycles("nexmoor/explanation").contains(&LATEST_CYCLE)
    });
    assert!(former_count > 0 && count_deliveries() >= former_count);
    assert!(count_deliveries() > former_count, "the late report is not published");
}
