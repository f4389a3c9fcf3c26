//! `nexmoor mqtt` against mosquitto. Without that program the tests are skipped, unless the variable `CI` is set.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{Ipv4Addr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::Command;

use nexmoor::testbed::generate::write_scenario;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{Background, assert_error, build_scenario, run_command, send_request, wait_until};

const LOGIN: [&str; 2] = ["office", "test password"];

/// A broker with a listener without TLS at `port`, and one with TLS at `port + 1`.
pub struct Broker {
    process: Option<Background>,
    program: PathBuf,
    host: String,
    port: u16,
    directory: TempDir,
}

fn run_tool(command: &mut Command) {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{command:?}: {output:?}");
}

fn terminate_process(mut process: Background) {
    kill_process(Pid::from_child(&process.0), Signal::TERM).unwrap();
    assert!(process.0.wait().unwrap().success());
}

fn create_certificate(directory: &Path, name: &str, host: &str) {
    let arguments = format!(
        "req -x509 -config /dev/null -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 -subj /CN={name} \
         -addext subjectAltName=IP:{host} -keyout {name}.key -out {name}.pem"
    );
    run_tool(Command::new("openssl").args(arguments.split(' ')).current_dir(directory));
}

impl Broker {
    /// The address is specific to the process, and `first_port` to the test and below the ephemeral range. So no other
    /// socket takes a port while the broker is stopped.
    pub fn start(first_port: u16) -> Option<Self> {
        Self::start_with_settings(first_port, "")
    }

    fn start_with_settings(first_port: u16, settings: &str) -> Option<Self> {
        let search_path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default());
        let mut candidates = std::env::split_paths(&search_path).map(|directory| directory.join("mosquitto"));
        let Some(program) = candidates.find(|path| path.is_file()) else {
            assert!(std::env::var_os("CI").is_none(), "CI is set, but mosquitto is not installed");
            eprintln!("skipped: mosquitto is not installed");
            return None;
        };
        let host = Ipv4Addr::from(0x7f80_0000 | std::process::id()).to_string();
        let is_free = |port: u16| TcpListener::bind((host.as_str(), port)).is_ok();
        let port = (first_port..first_port + 90).find(|port| is_free(*port) && is_free(port + 1)).unwrap();
        let directory = tempfile::tempdir().unwrap();
        create_certificate(directory.path(), "broker", &host);
        run_tool(
            Command::new("mosquitto_passwd").args(["-c", "-b", "users"]).args(LOGIN).current_dir(&directory),
        );
        fs::write(directory.path().join("password"), format!("{}\n", LOGIN[1])).unwrap();
        // `user root` keeps a broker that root has started from switching to a user without access to the directory.
        let configuration = format!(
            "{settings}user root\nlog_dest none\npassword_file users\npersistence true\nmax_queued_messages 100000\n\
             listener {port} {host}\nlistener {} {host}\ncertfile broker.pem\nkeyfile broker.key\n",
            port + 1
        );
        fs::write(directory.path().join("mosquitto.conf"), configuration).unwrap();
        let mut broker = Self { process: None, program, host, port, directory };
        broker.start_process();
        Some(broker)
    }

    fn start_process(&mut self) {
        let mut command = Command::new(&self.program);
        self.process = Some(Background(
            command.args(["-c", "mosquitto.conf"]).current_dir(&self.directory).spawn().unwrap(),
        ));
        wait_until("the broker listens", || TcpStream::connect((self.host.as_str(), self.port + 1)).is_ok());
    }

    /// The broker saves its sessions to `mosquitto.db`.
    fn stop_process(&mut self) {
        terminate_process(self.process.take().unwrap());
    }

    pub fn get_path(&self, name: &str) -> String {
        self.directory.path().join(name).to_str().unwrap().into()
    }

    /// Returns a subscriber whose persistent session exists on return, so that it misses no later message. Unless
    /// `includes_retained`, it never repeats that subscription, which would duplicate the retained messages.
    pub fn subscribe(&self, client_id: &str, includes_retained: bool) -> Subscriber {
        let build_command = |topic| {
            let mut command = Command::new("mosquitto_sub");
            command.args(["-h", &self.host, "-p", &self.port.to_string(), "-u", LOGIN[0], "-P", LOGIN[1]]);
            command.args(["-c", "-i", client_id, "-q", "1", "-t", topic, "-v"]);
            command
        };
        run_tool(build_command("nexmoor/#").arg("-E"));
        let topic = if includes_retained { "nexmoor/#" } else { "unused" };
        let path = self.get_path(client_id);
        Subscriber {
            _process: Background(build_command(topic).stdout(File::create(&path).unwrap()).spawn().unwrap()),
            path,
        }
    }

    pub fn spawn_publisher(&self, ledger: &str, options: &[&str]) -> Background {
        let url = format!("mqtts://{}:{}", self.host, self.port + 1);
        let [ca_path, password_path] = ["broker.pem", "password"].map(|name| self.get_path(name));
        let login = ["--ca-file", &ca_path, "--username", LOGIN[0], "--password-file", &password_path];
        Background::spawn(&[&["mqtt", ledger, "--broker", &url][..], &login, options].concat())
    }

    /// Returns a copy of a ledger of 13 cycles with a fleet change.
    fn copy_fixture(&self) -> String {
        let fixture =
            Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/8b27465/changed/ledger.sqlite");
        fs::copy(fixture, self.get_path("ledger.sqlite")).unwrap();
        self.get_path("ledger.sqlite")
    }
}

pub struct Subscriber {
    _process: Background,
    path: String,
}

impl Subscriber {
    /// Returns the payloads of the topics that end with `suffix`, in the order of arrival.
    pub fn list_payloads(&self, suffix: &str) -> Vec<Value> {
        let text = fs::read_to_string(&self.path).unwrap();
        let messages = text.lines().filter_map(|line| line.split_once(' '));
        let messages = messages.filter(|(topic, _)| topic.ends_with(suffix));
        messages.filter_map(|(_, payload)| serde_json::from_str(payload).ok()).collect()
    }

    pub fn list_cycles(&self, suffix: &str) -> BTreeSet<u64> {
        self.list_payloads(suffix).iter().map(|payload| payload["cycle"].as_u64().unwrap()).collect()
    }

    pub fn has_status(&self, state: &str) -> bool {
        self.list_payloads("nexmoor/status").contains(&json!({"state": state}))
    }
}

fn list_recorded_cycles(ledger: &str) -> BTreeSet<u64> {
    let connection = rusqlite::Connection::open(ledger).unwrap();
    connection.busy_timeout(std::time::Duration::from_secs(60)).unwrap();
    let mut statement = connection.prepare("SELECT cycle FROM cycles").unwrap();
    statement.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

#[test]
fn results_and_deliveries_of_running_agents_arrive_across_a_broker_restart() {
    let Some(mut broker) = Broker::start(18_100) else { return };
    let (subscriber, directory) = (broker.subscribe("scada", false), tempfile::tempdir().unwrap());
    write_scenario(&build_scenario(3.0), directory.path(), true).unwrap();
    let mut launcher = Background::spawn(&["cluster", "up", directory.path().to_str().unwrap()]);
    let cluster = launcher.read_result();
    let (agent, ledger) =
        (cluster["devices"][0]["api_address"].as_str().unwrap(), &broker.get_path("ledger.sqlite"));
    let _recorder = Background::spawn(&["record", ledger, "--agent", agent]);
    wait_until("the ledger has a cycle", || !run_command(&["export", ledger]).stdout.is_empty());
    let _publisher = broker.spawn_publisher(ledger, &["--from-start"]);
    wait_until("a cycle arrives", || !subscriber.list_cycles("nexmoor/cycle").is_empty());

    broker.stop_process();
    let body = r#"{"claim_id": "outage", "delivered": 1.25, "age_s": 0}"#;
    let (status, reply) =
        send_request(agent, "POST /v1/deliveries", &["content-type: application/json"], body);
    assert_eq!(status, 200, "{reply}");
    let cycle_count = list_recorded_cycles(ledger).len();
    wait_until("two more cycles are recorded", || list_recorded_cycles(ledger).len() >= cycle_count + 2);
    let expected_cycles = list_recorded_cycles(ledger);
    broker.start_process();

    wait_until("the result of every recorded cycle arrives", || {
        let cycles =
            &subscriber.list_cycles("/devices/4/result") | &subscriber.list_cycles("/devices/4/result/late");
        cycles.is_superset(&expected_cycles)
    });
    wait_until("the delivery arrives", || {
        subscriber.list_payloads("/devices/0/delivery").iter().any(|payload| payload["delivered"] == 1.25)
    });
    assert_eq!(send_request(agent, "POST /v1/input", &["content-type: application/json"], "{}").0, 422);
    wait_until("the agent's own problem and a cycle's explanation arrive", || {
        let has_problem = |payload: &Value| {
            let device = &payload["devices"][0];
            device["device"] == "0"
                && device["problems"].as_array().unwrap().contains(&json!("input_refused"))
        };
        subscriber.list_payloads("nexmoor/health").iter().any(has_problem)
            && !subscriber.list_cycles("nexmoor/explanation").is_empty()
    });
}

#[test]
fn reports_that_precede_their_rounds_in_a_new_ledger_zero_no_published_allocation() {
    let Some(broker) = Broker::start(18_700) else { return };
    let (subscriber, ledger) = (broker.subscribe("scada", false), &broker.get_path("ledger.sqlite"));
    let fixture =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/f040e541/stateful/ledger.sqlite");
    fs::copy(fixture, ledger).unwrap();
    let list_allocations = || {
        let payloads = subscriber.list_payloads("/devices/V-1/delivery").into_iter();
        Vec::from_iter(
            payloads
                .filter(|payload| payload["delivered"] == 0.25)
                .map(|payload| payload["allocated"].as_f64()),
        )
    };
    let _publisher = broker.spawn_publisher(ledger, &["--from-start"]);
    let cycles = list_recorded_cycles(ledger);
    wait_until("all cycles arrive", || {
        subscriber.list_cycles("nexmoor/cycle") == cycles && !list_allocations().is_empty()
    });

    let connection = rusqlite::Connection::open(ledger).unwrap();
    connection.busy_timeout(std::time::Duration::from_secs(60)).unwrap();
    let statements = "BEGIN IMMEDIATE;
        CREATE TABLE old_cycles AS SELECT * FROM cycles; CREATE TABLE old_certificates AS SELECT * FROM certificates;
        DELETE FROM cycles; DELETE FROM certificates;
        UPDATE delivery_reports SET number = number + 1000; UPDATE delivery_ranges SET report = report + 1000; COMMIT";
    connection.execute_batch(statements).unwrap();
    // The reports are read again, which sends nothing to wait for.
    std::thread::sleep(std::time::Duration::from_secs(3));
    let statements = "BEGIN IMMEDIATE;
        INSERT INTO cycles SELECT * FROM old_cycles; INSERT INTO certificates SELECT * FROM old_certificates; COMMIT";
    connection.execute_batch(statements).unwrap();
    assert!(list_allocations().iter().all(|volume| *volume > Some(0.0)), "{:?}", list_allocations());
}

#[test]
fn a_stored_ledger_is_published_with_filled_gaps_and_restored_retained_messages() {
    let Some(mut broker) = Broker::start(18_200) else { return };
    let (subscriber, ledger) = (broker.subscribe("scada", false), &broker.copy_fixture());
    let mut cycles = list_recorded_cycles(ledger);
    let (first_cycle, last_cycle) = (cycles.pop_first().unwrap(), *cycles.last().unwrap());
    let statement = "DELETE FROM certificates WHERE cycle = ?";
    rusqlite::Connection::open(ledger).unwrap().execute(statement, [first_cycle]).unwrap();
    let publisher = broker.spawn_publisher(ledger, &["--from-start"]);
    wait_until("all cycles arrive", || subscriber.list_cycles("nexmoor/cycle") == cycles);
    assert_eq!(subscriber.list_cycles("nexmoor/problems"), cycles);
    terminate_process(publisher);
    wait_until("the will arrives", || subscriber.has_status("offline"));

    // The cursor file resumes at the filled gap, and only the retained cycle is repeated.
    broker.copy_fixture();
    let _publisher = broker.spawn_publisher(ledger, &[]);
    wait_until("the last cycle is repeated", || {
        subscriber.list_payloads("nexmoor/cycle").len() > cycles.len()
    });
    assert_eq!(subscriber.list_payloads("nexmoor/cycle")[cycles.len()]["cycle"], last_cycle);
    assert_eq!(subscriber.list_cycles("nexmoor/cycle/late"), [first_cycle].into());

    let export = String::from_utf8(run_command(&["export", ledger, "--plain"]).stdout).unwrap();
    let rows = Vec::from_iter(export.lines().map(|line| Vec::from_iter(line.split(','))));
    let (deliveries, results) = (subscriber.list_payloads("/delivery"), subscriber.list_payloads("/result"));
    let get_field =
        |row: &[&str], name| row[rows[0].iter().position(|column| *column == name).unwrap()].to_string();
    let device_rows = Vec::from_iter(rows[1..].iter().filter(|row| !get_field(row, "device").is_empty()));
    assert!(device_rows.len() > cycles.len());
    for row in device_rows {
        let (cycle, device) = (row[0].parse::<u64>().unwrap(), get_field(row, "device"));
        let is_match = |payload: &&Value| payload["cycle"] == cycle && payload["device"] == device;
        for name in ["allocated", "released", "delivered", "unconfirmed"] {
            assert_eq!(
                deliveries.iter().rfind(is_match).unwrap()[name].as_f64(),
                get_field(row, name).parse().ok()
            );
        }
        if cycle != first_cycle {
            let result = results.iter().rfind(is_match).unwrap();
            assert_eq!(result["values"]["allocation"].as_f64(), get_field(row, "allocation").parse().ok());
            assert_eq!(result["state"], get_field(row, "state"));
        }
    }

    drop(subscriber);
    broker.stop_process();
    fs::remove_file(broker.get_path("mosquitto.db")).unwrap();
    broker.start_process();
    let subscriber = broker.subscribe("first", true);
    wait_until("the last cycle is restored", || {
        subscriber.list_cycles("nexmoor/cycle") == [last_cycle].into()
    });
    let subscriber = broker.subscribe("second", true);
    wait_until("it is retained", || subscriber.list_cycles("nexmoor/cycle") == [last_cycle].into());
    fs::remove_file(ledger).unwrap();
    wait_until("the status reports the missing ledger", || subscriber.has_status("error"));
}

#[test]
fn an_invalid_url_a_refused_login_and_an_untrusted_certificate_are_errors() {
    let Some(broker) = Broker::start(18_300) else { return };
    let ledger = &broker.copy_fixture();
    let run_publisher =
        |url: &str, options: &[&str]| run_command(&[&["mqtt", ledger, "--broker", url], options].concat());
    let url = format!("mqtt://{}:{}", broker.host, broker.port);
    assert_error(run_publisher(&url.replace("mqtt", "http"), &[]), "invalid broker URL");
    assert_error(run_publisher(&url, &[]), "refused the login");
    let login = ["--username", "other", "--password-file", &broker.get_path("password")];
    assert_error(run_publisher(&url, &login), "refused the login");
    create_certificate(broker.directory.path(), "other", &broker.host);
    let url = format!("mqtts://{}:{}", broker.host, broker.port + 1);
    assert_error(
        run_publisher(&url, &["--ca-file", &broker.get_path("other.pem")]),
        "invalid peer certificate",
    );
}

#[test]
fn a_message_above_the_size_limit_of_the_broker_is_truncated_and_blocks_no_other() {
    let Some(broker) = Broker::start_with_settings(18_400, "max_packet_size 1000\n") else { return };
    let (subscriber, ledger) = (broker.subscribe("scada", false), &broker.copy_fixture());
    let statement = "UPDATE devices SET state = 'absent', farm = printf('%.100c', 'f')";
    rusqlite::Connection::open(ledger).unwrap().execute(statement, []).unwrap();
    let _publisher = broker.spawn_publisher(ledger, &["--from-start"]);
    let cycles = list_recorded_cycles(ledger);
    wait_until("all cycles arrive", || subscriber.list_cycles("nexmoor/cycle") == cycles);
    let problems = subscriber.list_payloads("nexmoor/problems").pop().unwrap();
    let listed_count = problems["devices"].as_array().unwrap().len() as u64;
    assert!(
        problems["is_truncated"] == true && problems["device_count"].as_u64() > Some(listed_count),
        "{problems}"
    );
}

#[test]
fn the_publisher_waits_for_its_ledger_and_reports_an_error_until_its_cursor_is_written() {
    let Some(broker) = Broker::start(18_500) else { return };
    let (subscriber, ledger) = (broker.subscribe("scada", false), &broker.get_path("later.sqlite"));
    let [directory, moved_directory, cursor] =
        ["cursors", "moved", "cursors/cursor.json"].map(|name| broker.get_path(name));
    fs::create_dir(&directory).unwrap();
    let _publisher = broker.spawn_publisher(ledger, &["--cursor-file", &cursor]);
    // The publisher sends nothing to wait for.
    std::thread::sleep(std::time::Duration::from_secs(1));
    fs::rename(broker.copy_fixture(), ledger).unwrap();
    let list_states = || {
        Vec::from_iter(
            subscriber.list_payloads("nexmoor/status").iter().map(|status| status["state"].clone()),
        )
    };
    wait_until("the latest cycle has been published", || list_states() == ["overdue"]);

    fs::rename(&directory, &moved_directory).unwrap();
    let connection = rusqlite::Connection::open(ledger).unwrap();
    connection.busy_timeout(std::time::Duration::from_secs(60)).unwrap();
    let statement = "UPDATE certificates SET content = CAST(content || 'x' AS BLOB) WHERE cycle = (SELECT max(cycle) FROM cycles)";
    connection.execute(statement, []).unwrap();
    wait_until("the status is an error", || subscriber.has_status("error"));
    // The next attempt follows within 2.5 s.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!(list_states(), ["overdue", "error"]);
    fs::rename(&moved_directory, &directory).unwrap();
    wait_until("the error has ended", || list_states() == ["overdue", "error", "overdue"]);
}
