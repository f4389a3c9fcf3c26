//! Two agents with link-local addresses, each in its own network namespace, joined by a virtual Ethernet pair.

use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use crate::harness::{BINARY, TestAgent, TestMesh};

/// The names differ, so an agent that looked up its neighbor's zone would find no such interface.
const DIFFERENT_INTERFACES: [&str; 2] = ["wpan0", "tun1"];

/// A network namespace, which exists as long as its process.
struct Namespace(Child);

impl Namespace {
    /// Returns `None` if `unshare_command` is not installed or not permitted.
    fn spawn_process(unshare_command: &mut Command) -> Option<Self> {
        let command =
            unshare_command.args(["--net", "sh", "-c", "ip link set lo up && echo ready && exec cat"]);
        let mut namespace = Self(command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().ok()?);
        BufReader::new(namespace.0.stdout.take()?).lines().next().map(|_| namespace)
    }

    fn build_command(&self, program: &str) -> Command {
        let mut command = Command::new("nsenter");
        command.args([
            "--user",
            "--net",
            "--preserve-credentials",
            "--target",
            &self.0.id().to_string(),
            program,
        ]);
        command
    }

    fn run_command(&self, program: &str, arguments: &str) -> Vec<u8> {
        let output = self.build_command(program).args(arguments.split(' ')).output().unwrap();
        // `nexmoor` exits with 3 for an input that is stored but not yet acknowledged.
        assert!(matches!(output.status.code(), Some(0 | 3)), "{program} {arguments}: {output:?}");
        output.stdout
    }
}

impl Drop for Namespace {
    fn drop(&mut self) {
        // `wait` closes standard input, which ends `cat`.
        let _ = self.0.wait();
    }
}

fn create_namespaces() -> Option<[Namespace; 2]> {
    let first = Namespace::spawn_process(Command::new("unshare").arg("--map-root-user"))?;
    let second = Namespace::spawn_process(&mut first.build_command("unshare"))?;
    Some([first, second])
}

fn add_interfaces(namespaces: &[Namespace; 2], names: [&str; 2], ips: [&str; 2]) {
    let peer = format!("peer name {} netns {}", names[1], namespaces[1].0.id());
    namespaces[0].run_command("ip", &format!("link add {} type veth {peer}", names[0]));
    for ((namespace, name), ip) in namespaces.iter().zip(names).zip(ips) {
        namespace.run_command("ip", &format!("link set {name} up"));
        namespace.run_command("ip", &format!("address add {ip}/64 dev {name} nodad"));
        namespace.run_command("ip", &format!("route add fd00::/8 dev {name}"));
    }
}

/// Checks that both agents settle on new inputs at first, and after each re-creation of their interfaces.
fn check_traffic(interfaces: [&str; 2], addresses: [&str; 2], recreation_count: u32) {
    let Some(namespaces) = create_namespaces() else {
        assert!(std::env::var_os("CI").is_none(), "the test needs user namespaces, util-linux and iproute2");
        return eprintln!("skipped: this host cannot create a network namespace");
    };
    let ips = addresses.map(|address| address.split(['[', '%', ']']).nth(1).unwrap());
    add_interfaces(&namespaces, interfaces, ips);
    let mesh = TestMesh::with_addresses(&addresses, &[]);
    let _agents = [0, 1].map(|index| {
        let mut command = namespaces[index].build_command(BINARY);
        command.args(["agent", "--json"]).arg(mesh.get_path(&index.to_string()));
        TestAgent::spawn(command.args((index == 1).then(|| format!("--udp-address={}", addresses[1]))))
    });
    namespaces[0].run_command(BINARY, &format!("start {}", mesh.get_path(".").display()));
    for iteration in 0..=recreation_count {
        if iteration > 0 {
            namespaces[0].run_command("ip", &format!("link delete {}", interfaces[0]));
            add_interfaces(&namespaces, interfaces, ips);
            // The first agent has nothing to send, and this round needs its vote.
            let output = namespaces[1].run_command(BINARY, "answer mean --fresh --json");
            assert_eq!(serde_json::from_slice::<Value>(&output).unwrap()["label"], "settled");
        }
        let expected = 0.25 * f64::from(iteration + 1);
        for (namespace, moisture) in namespaces.iter().zip([expected - 0.125, expected + 0.125]) {
            namespace.run_command(BINARY, &format!("submit moisture={moisture}"));
        }
        for namespace in &namespaces {
            let answer: Value =
                serde_json::from_slice(&namespace.run_command(BINARY, "answer mean --fresh --json")).unwrap();
            assert_eq!(
                (&answer["label"], &answer["value"]),
                (&"settled".into(), &expected.into()),
                "{answer}"
            );
        }
    }
}

#[test]
fn link_local_neighbors_settle_also_after_their_interfaces_are_recreated() {
    check_traffic(DIFFERENT_INTERFACES, ["[fe80::1%wpan0]:4700", "[fe80::2%tun1]:4700"], 1);
}

#[test]
fn a_device_with_a_routable_address_reaches_a_link_local_neighbor() {
    check_traffic(["wpan0"; 2], ["[fd00::1]:4700", "[fe80::2%wpan0]:4700"], 0);
}

#[test]
fn a_device_with_a_routable_address_reaches_a_link_local_neighbor_whose_interface_has_another_name() {
    check_traffic(DIFFERENT_INTERFACES, ["[fd00::1]:4700", "[fe80::2%tun1]:4700"], 0);
}
