//! Runs the `nexmoor` binary, and builds small scenarios.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use nexmoor::testbed::cluster::ClusterOptions;
use nexmoor::testbed::generate::{GenerateOptions, Kind, Topology, generate_scenario};
use nexmoor::testbed::scenario::Scenario;
use serde_json::Value;

pub const BINARY: &str = env!("CARGO_BIN_EXE_nexmoor");
const TIMEOUT: Duration = Duration::from_secs(90);

pub fn build_options() -> ClusterOptions {
    ClusterOptions { warm_up_s: 1.0, ..ClusterOptions::new(BINARY, nexmoor::build_registry()) }
}

/// Returns one cycle on a 3 x 3 grid with a fast radio.
pub fn build_scenario(cycle_duration_s: f64) -> Scenario {
    let options = GenerateOptions {
        topology: Some(Topology::Grid),
        cycle_count: 1,
        cycle_duration_s,
        input_window_s: 1.0,
        radio_profile: "wisun_ofdm_1200".into(),
        delay_ms: Some(2.0),
        ..GenerateOptions::new(Kind::Ideal, 9, 1)
    };
    generate_scenario(&options).unwrap()
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !condition() {
        assert!(Instant::now() < deadline, "timed out waiting until {description}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

pub fn run_command(arguments: &[&str]) -> Output {
    Command::new(BINARY).args(arguments).output().unwrap()
}

#[track_caller]
pub fn assert_error(output: Output, expected: &str) {
    let message = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && message.contains(expected), "expected {expected:?} in {message:?}");
}

/// A background `nexmoor` process. Dropping it sends SIGKILL.
pub struct Background(pub Child);

impl Background {
    pub fn spawn(arguments: &[&str]) -> Self {
        Self(Command::new(BINARY).arg("--json").args(arguments).stdout(Stdio::piped()).spawn().unwrap())
    }

    pub fn read_result(&mut self) -> Value {
        let mut line = String::new();
        BufReader::new(self.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        serde_json::from_str(&line).unwrap()
    }
}

impl Drop for Background {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

/// Sends a request to `address`, which may start with `http://`, and returns the status and the JSON body.
pub fn send_request(address: &str, method_and_path: &str, headers: &[&str], body: &str) -> (u16, Value) {
    let address = address.trim_start_matches("http://");
    let mut lines = vec![format!("{method_and_path} HTTP/1.1"), format!("content-length: {}", body.len())];
    lines.extend(headers.iter().chain(&["connection: close"]).map(|header| header.to_string()));
    if !headers.iter().any(|header| header.starts_with("host:")) {
        lines.push(format!("host: {address}"));
    }
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(format!("{}\r\n\r\n{body}", lines.join("\r\n")).as_bytes()).unwrap();
    let mut response = String::new();
    stream.read_to_string(&mut response).unwrap();
    let (head, body) = response.split_once("\r\n\r\n").unwrap();
    (head[9..12].parse().unwrap(), serde_json::from_str(body).unwrap_or_default())
}

pub fn get_json(address: &str, path: &str) -> Value {
    let (status, body) = send_request(address, &format!("GET {path}"), &[], "");
    assert_eq!(status, 200, "{body}");
    body
}

/// Returns the state letter of a process, or `None` if it has exited.
pub fn get_process_state(process_id: u64) -> Option<char> {
    let status = std::fs::read_to_string(format!("/proc/{process_id}/stat")).ok()?;
    status.rsplit_once(") ")?.1.chars().next().filter(|state| *state != 'Z')
}
