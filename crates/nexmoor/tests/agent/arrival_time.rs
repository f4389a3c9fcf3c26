//! A frame is never stamped with a time before its arrival, on which the ages of published values rest.

use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::Duration;

use nexmoor::agent::{AgentOptions, Direction, Frame, Hooks, run_agent};
use nexmoor_core::Instant;

use crate::harness::{TIMEOUT, TestMesh};

const PAUSE: Duration = Duration::from_millis(200);

/// Pauses the agent inside its handling of the first frame, after which `neighbor` sends the second.
struct PausingHooks {
    neighbor: UdpSocket,
    agent_address: SocketAddr,
    arrival_times: mpsc::Sender<Instant>,
}

impl Hooks for PausingHooks {
    fn filter_frame(&mut self, now: Instant, frame: Frame) -> Option<Frame> {
        if frame.direction == Direction::Inbound {
            self.arrival_times.send(now).unwrap();
        }
        if frame.bytes == b"first" {
            std::thread::sleep(PAUSE);
            self.neighbor.send_to(b"second", self.agent_address).unwrap();
        }
        None
    }
}

#[test]
fn a_frame_that_arrives_during_a_pause_has_the_time_after_it() {
    let mesh = TestMesh::new(2);
    let [agent_address, neighbor_address] = [0, 1].map(|index| {
        mesh.plan.mesh.get_manifest().devices[index].address.as_ref().unwrap().parse::<SocketAddr>().unwrap()
    });
    let (neighbor, (arrival_times, receiver)) = (UdpSocket::bind(neighbor_address).unwrap(), mpsc::channel());
    let hooks = PausingHooks { neighbor: neighbor.try_clone().unwrap(), agent_address, arrival_times };
    let mut options = AgentOptions::new(mesh.get_path("0"), mesh.get_path("0/data"));
    options.api_address.set_port(0);
    // The agent idles until the test process ends.
    std::thread::spawn(move || {
        let send_first = |_: &_| _ = neighbor.send_to(b"first", agent_address).unwrap();
        run_agent(options, &nexmoor::build_registry(), hooks, send_first).unwrap();
    });
    let [first, second] = [(); 2].map(|()| receiver.recv_timeout(TIMEOUT).unwrap());
    assert!(second >= first + PAUSE, "{first:?}, {second:?}");
}
