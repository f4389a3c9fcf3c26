//! The notifications for systemd's watchdog.

use std::os::unix::net::UnixDatagram;
use std::time::Duration;

use crate::harness::{BINARY, TestAgent, TestMesh};

/// The shell replaces itself as the release loader does, and the idle agent has no timer within `WATCHDOG_USEC`.
#[test]
fn an_idle_agent_keeps_notifying_the_watchdog_of_its_process() {
    let mesh = TestMesh::new(2);
    let socket = UnixDatagram::bind(mesh.get_path("notify")).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let mut command = mesh.build_command("/bin/sh");
    command.args(["-c", r#"WATCHDOG_PID=$$ exec "$0" "$@""#, BINARY, "agent", "--json", "0"]);
    let _agent = TestAgent::spawn(
        command.env("NOTIFY_SOCKET", mesh.get_path("notify")).env("WATCHDOG_USEC", "200000"),
    );
    for _ in 0..10 {
        let mut buffer = [0; 64];
        let byte_count = socket.recv(&mut buffer).expect("the agent sends no notification");
        assert_eq!(&buffer[..byte_count], b"WATCHDOG=1\n");
    }
}
