//! Plans a small mesh on loopback, and runs its agents as child processes.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpStream, UdpSocket};
use std::ops::Deref;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use nexmoor::agent::types::{AnswerReport, StatusReport, SubmissionReceipt, SubmissionReport, WaitOptions};
use nexmoor::agent::{Client, ClientError, DeviceDirectory, DeviceIdentity, StartReport, write_operator_key};
use nexmoor::plan::{Deployment, KeySource, Plan, build_plan};
use nexmoor_core::crypto::encode_value;
use nexmoor_core::founding::{SignedStart, StartList};
use rustix::process::{Pid, Signal, kill_process};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

pub use crate::directory::TestDirectory;

pub const BINARY: &str = env!("CARGO_BIN_EXE_nexmoor");
pub const TIMEOUT: Duration = Duration::from_secs(60);

const WORKFLOW: &str = r#"
radio_profile = "unlimited"
weak_nodes = "settle_if_verified"
absence_timeout = "never"
period = "1h"
input_window = "0s"
min_round_interval = "50ms"
rounds_per_device = 10000

[[input]]
name = "moisture"
minimum = 0
maximum = 1

[[parameter]]
name = "quota_m3"
minimum = 0

[[stage]]
name = "mean"
processor = "mean"
field = "moisture"
"#;

/// A planned ring of devices named `0`, `1` and so on.
pub struct TestMesh {
    directory: TestDirectory,
    pub plan: Plan,
    is_started: AtomicBool,
}

impl TestMesh {
    pub fn new(device_count: usize) -> Self {
        Self::with_settings(device_count, &[])
    }

    pub fn with_settings(device_count: usize, settings: &[(&str, &str)]) -> Self {
        Self::with_addresses(&Self::select_addresses(device_count), settings)
    }

    pub fn with_workflow(device_count: usize, workflow: &str) -> Self {
        Self::plan_ring(&Self::select_addresses(device_count), workflow, &[])
    }

    fn select_addresses(device_count: usize) -> Vec<SocketAddr> {
        // A random loopback address keeps parallel tests from taking a port while its agent is down.
        let [second, third, ..] = nexmoor::agent::generate_secret().unwrap();
        let sockets: Vec<_> = (0..device_count)
            .map(|_| UdpSocket::bind(format!("127.{second}.{third}.2:0")).unwrap())
            .collect();
        sockets.into_iter().map(|socket| socket.local_addr().unwrap()).collect()
    }

    pub fn with_addresses(addresses: &[impl std::fmt::Display], settings: &[(&str, &str)]) -> Self {
        Self::plan_ring(addresses, WORKFLOW, settings)
    }

    /// Returns a mesh whose links.csv has the content `links`.
    pub fn with_links(device_count: usize, links: &str, settings: &[(&str, &str)]) -> Self {
        Self::plan_mesh(&Self::select_addresses(device_count), links, WORKFLOW, settings)
    }

    fn plan_ring(addresses: &[impl std::fmt::Display], workflow: &str, settings: &[(&str, &str)]) -> Self {
        let device_count = addresses.len();
        let link_count = if device_count > 2 { device_count } else { device_count - 1 };
        let links = (0..link_count).map(|index| format!("{index},{},0,1\n", (index + 1) % device_count));
        let links = format!("node_a,node_b,loss,delay_ms\n{}", links.collect::<String>());
        Self::plan_mesh(addresses, &links, workflow, settings)
    }

    fn plan_mesh(
        addresses: &[impl std::fmt::Display],
        links: &str,
        workflow: &str,
        settings: &[(&str, &str)],
    ) -> Self {
        let directory = TestDirectory::new();
        let write_file = |name, content: &str| std::fs::write(directory.get_path(name), content).unwrap();
        let nodes = (0..).zip(addresses).map(|(name, address)| format!("{name},{address}\n"));
        write_file("nodes.csv", &format!("node_id,address\n{}", nodes.collect::<String>()));
        write_file("links.csv", links);
        write_file("workflow.toml", workflow);
        let settings: Vec<_> =
            settings.iter().map(|(key, value)| (key.to_string(), value.to_string())).collect();
        let deployment = Deployment::read_directory(&directory.get_path("."), &settings).unwrap();
        let plan = build_plan(&deployment, &nexmoor::build_registry(), KeySource::Random).unwrap();
        let mesh = Self { directory, plan, is_started: AtomicBool::new(false) };
        write_operator_key(&mesh.get_path("operator.key"), &mesh.plan.operator_key).unwrap();
        DeviceDirectory::new(mesh.get_path("."))
            .write_manifest(mesh.plan.signed_manifest.get_bytes())
            .unwrap();
        for (index, keys) in mesh.plan.device_keys.iter().cloned().enumerate() {
            let recovery_key = mesh.plan.mesh.get_manifest().get_recovery_key();
            let device_directory = DeviceDirectory::new(mesh.get_path(&index.to_string()));
            let identity = DeviceIdentity { name: index.to_string(), keys, recovery_key };
            device_directory.write_identity(&identity).unwrap();
            device_directory.write_manifest(mesh.plan.signed_manifest.get_bytes()).unwrap();
        }
        mesh
    }

    /// Starts the agent of one device of the started mesh.
    pub fn start_agent(&self, index: usize) -> TestAgent {
        self.admit_devices();
        self.start_device(&index.to_string())
    }

    /// Starts the mesh unless that has been done, and leaves every agent stopped. No frame is delivered meanwhile, so no
    /// round is decided.
    pub fn admit_devices(&self) {
        if self.is_started.swap(true, Ordering::Relaxed) {
            return;
        }
        let start_device = |index| self.start_device(&format!("{index} --udp-address 127.0.0.1:0"));
        let agents = Vec::from_iter((0..self.plan.device_keys.len()).map(start_device));
        let (mesh, manifest) = (&self.plan.mesh, self.plan.mesh.get_manifest());
        let list = StartList {
            manifest_version: manifest.version,
            manifest_digest: mesh.get_digest(),
            continued_log_id: None,
            nonces: agents.iter().map(|agent| agent.read_nonce().unwrap()).collect(),
            late_members: Default::default(),
        };
        let start = encode_value(&SignedStart::sign(list, manifest, &self.plan.operator_key));
        let body = json!({ "signed_start": hex::encode(start) }).to_string();
        for agent in &agents {
            assert_eq!(
                agent.send_request("PUT /v1/start", "Content-Type: application/json\r\n", &body).status,
                200
            );
            assert_eq!(agent.read_nonce(), None);
        }
    }

    /// Plans the mesh into `plan`, with new keys, starts each device from `deviceNAME`, and starts the log.
    pub fn install_devices(&self) -> Vec<TestAgent> {
        self.run_checked("plan . --out plan", 0, "Wrote plan");
        let names = 0..self.plan.device_keys.len();
        let agents = Vec::from_iter(
            names.map(|name| self.install_device(&name.to_string(), &format!("device{name}"))),
        );
        self.start_mesh("plan", &agents[0]);
        agents
    }

    /// Starts every agent, and the first time runs `nexmoor start`.
    pub fn start_agents(&self) -> Vec<TestAgent> {
        let agents = Vec::from_iter(
            (0..self.plan.device_keys.len()).map(|index| self.start_device(&index.to_string())),
        );
        if !self.is_started.swap(true, Ordering::Relaxed) {
            self.start_mesh(".", &agents[0]);
        }
        agents
    }
}

impl Deref for TestMesh {
    type Target = TestDirectory;

    fn deref(&self) -> &TestDirectory {
        &self.directory
    }
}

/// A child process, which is killed when dropped.
pub struct TestProcess(Child);

impl TestProcess {
    /// Returns the process and the JSON document on its first line of output.
    pub fn spawn<T: DeserializeOwned>(command: &mut Command) -> (Self, T) {
        let mut process = Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap());
        let mut line = String::new();
        BufReader::new(process.0.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        (process, serde_json::from_str(&line).expect(&line))
    }

    pub fn terminate_process(&mut self) -> ExitStatus {
        // `wait` closes standard input, which would stop an agent even if it ignored the signal.
        let _stdin = self.0.stdin.take();
        kill_process(Pid::from_child(&self.0), Signal::TERM).unwrap();
        self.0.wait().unwrap()
    }

    fn kill_process(&mut self) {
        let _ = self.0.kill();
        self.0.wait().unwrap();
    }
}

impl Drop for TestProcess {
    fn drop(&mut self) {
        self.kill_process();
    }
}

/// A running agent.
pub struct TestAgent {
    process: TestProcess,
    pub address: SocketAddr,
    pub client: Client,
}

impl TestAgent {
    pub fn spawn(command: &mut Command) -> Self {
        let (process, StartReport { api_address, .. }) =
            TestProcess::spawn(command.arg("--exit-on-eof").env("NEXMOOR_LOG_LEVEL", "off"));
        Self { process, address: api_address, client: Client::new(api_address).unwrap() }
    }

    pub fn kill_process(&mut self) {
        self.process.kill_process();
    }

    pub fn terminate_process(&mut self) -> ExitStatus {
        self.process.terminate_process()
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.process.0), signal).unwrap();
    }

    pub async fn wait_for_exit(&mut self) -> ExitStatus {
        let start = Instant::now();
        loop {
            if let Some(status) = self.process.0.try_wait().unwrap() {
                return status;
            }
            assert!(start.elapsed() < TIMEOUT, "the agent is still running");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    pub fn close_stdin(&mut self) -> ExitStatus {
        drop(self.process.0.stdin.take());
        self.process.0.wait().unwrap()
    }

    pub async fn try_submit_moisture(&self, moisture: f64) -> Result<SubmissionReport, ClientError> {
        self.client.submit_input(&json!({ "moisture": moisture })).await
    }

    pub async fn submit_moisture(&self, moisture: f64) {
        let client = self.client.clone().with_acknowledgment_timeout(TIMEOUT);
        let report = client.submit_input(&json!({ "moisture": moisture })).await.unwrap();
        assert_eq!(report.receipt, SubmissionReceipt::Acknowledged);
    }

    /// Submits an input that no round can acknowledge.
    pub fn store_moisture(&self, moisture: f64) {
        let body = json!({ "moisture": moisture }).to_string();
        assert_eq!(self.post_json("/v1/input?timeout_s=0", &body).status, 202);
    }

    /// Submits an input on an empty or damaged disk that no round has confirmed.
    pub fn store_unconfirmed_moisture(&self, moisture: f64) {
        let body = json!({ "moisture": moisture }).to_string();
        self.post_json("/v1/input?timeout_s=0", &body).assert_error(503, "disk_unconfirmed");
    }

    pub async fn wait_for_fresh_answer(&self) -> AnswerReport {
        let options = WaitOptions { fresh: true, timeout_s: TIMEOUT.as_secs_f64(), min_round: 0 };
        self.client.wait_for_answer("mean", options).await.unwrap()
    }

    pub async fn wait_for_status(&self, is_expected: impl Fn(&StatusReport) -> bool) -> StatusReport {
        let start = Instant::now();
        loop {
            let status = self.client.get_status().await.unwrap();
            if is_expected(&status) {
                return status;
            }
            assert!(start.elapsed() < TIMEOUT, "unexpected status {status:#?}");
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    }

    /// Opens a connection and sends `text`.
    pub fn send_text(&self, text: &str) -> TcpStream {
        let mut stream = TcpStream::connect(self.address).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(text.as_bytes()).unwrap();
        stream
    }

    /// Sends one request. `head` is the method and the path, and each of `headers` ends with CRLF.
    pub fn send_request(&self, head: &str, headers: &str, body: &str) -> Response {
        let host = if headers.contains("Host:") { "" } else { "Host: localhost\r\n" };
        let length = body.len();
        read_response(self.send_text(&format!(
            "{head} HTTP/1.1\r\n{host}{headers}Connection: close\r\nContent-Length: {length}\r\n\r\n{body}"
        )))
    }

    /// Returns the nonce of an agent that has no link, once its own reply to a poll of the disks has arrived.
    fn read_nonce(&self) -> Option<u64> {
        let start = Instant::now();
        loop {
            let report = self.send_request("POST /v1/start/poll?timeout_s=0", "", "").parse_body();
            if let Some(disk) = report["disks"].get(0) {
                return disk["nonce"].as_str().map(|text| u64::from_str_radix(text, 16).unwrap());
            }
            assert!(start.elapsed() < TIMEOUT, "the agent does not reply to its own poll");
        }
    }

    pub fn read_metric(&self, name: &str) -> u64 {
        let metrics = self.send_request("GET /metrics", "", "").body;
        let value = metrics.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' '));
        value.expect(&metrics).parse().unwrap()
    }

    /// Returns a field of the process's status, such as `VmRSS`.
    pub fn read_memory_kib(&self, field: &str) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.process.0.id())).unwrap();
        let line = status.lines().find(|line| line.starts_with(field)).expect(&status);
        line.split_whitespace().nth(1).unwrap().parse().unwrap()
    }

    pub fn post_json(&self, path: &str, body: &str) -> Response {
        self.send_request(&format!("POST {path}"), "Content-Type: application/json\r\n", body)
    }
}

#[derive(Debug)]
pub struct Response {
    pub status: u16,
    pub body: String,
}

impl Response {
    pub fn parse_body(&self) -> Value {
        serde_json::from_str(&self.body).expect(&self.body)
    }

    #[track_caller]
    pub fn assert_error(&self, status: u16, code: &str) {
        assert_eq!((self.status, &self.parse_body()["code"]), (status, &json!(code)), "{self:?}");
    }
}

pub fn read_response(mut stream: TcpStream) -> Response {
    let mut bytes = Vec::new();
    // A server that leaves a request unread resets the connection after its reply.
    let _ = stream.read_to_end(&mut bytes);
    let text = String::from_utf8(bytes).unwrap();
    let (head, body) = text.split_once("\r\n\r\n").expect(&text);
    Response { status: head[9..12].parse().unwrap(), body: body.into() }
}

pub fn has_problem(status: &StatusReport, code: &str) -> bool {
    status.problems.iter().any(|problem| problem.code == code)
}

#[track_caller]
pub fn assert_settled(answer: &AnswerReport, expected_value: f64, expected_contributor_count: u32) {
    assert!(answer.is_settled(), "{answer:#?}");
    assert_eq!(answer.contributor_count, expected_contributor_count, "{answer:#?}");
    let value = answer.value.as_ref().unwrap().as_slice()[0];
    assert!((value - expected_value).abs() < 1e-12, "value is {value}; expected {expected_value}");
}
