//! Chooses each device's port, which serves both its UDP socket and its HTTP API.
//!
//! Free ports are reserved in blocks below the ephemeral range, so the kernel never gives a stopped agent's port to
//! an outgoing connection. A UDP socket on a block's first port is the lock that excludes other launchers.

use std::collections::BTreeSet;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, UdpSocket};
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use super::{ClusterError, ClusterOptions};

const RESERVABLE_PORTS: Range<u16> = 16384..32768;
const BLOCK_SIZE: u16 = 64;

/// The ports of all devices. Dropping it releases the reservation.
pub(super) struct Ports {
    pub numbers: Vec<u16>,
    _locks: Vec<UdpSocket>,
}

pub(super) fn get_loopback_address(port: u16) -> SocketAddr {
    (Ipv4Addr::LOCALHOST, port).into()
}

fn is_port_free(port: u16) -> bool {
    UdpSocket::bind(get_loopback_address(port)).is_ok()
        && TcpListener::bind(get_loopback_address(port)).is_ok()
}

/// Binds the lock at `port` again. A child that another thread has forked shares the former socket until its `exec`.
fn wait_for_lock(port: u16) -> std::io::Result<UdpSocket> {
    let deadline = Instant::now() + Duration::from_secs(3);
    loop {
        match UdpSocket::bind(get_loopback_address(port)) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(20)),
            result => return result,
        }
    }
}

impl Ports {
    /// Returns the ports from `options.base_port`, or else those of the `previous` launcher, or else free ones.
    pub fn reserve(
        options: &ClusterOptions,
        node_count: usize,
        previous: Option<&[u16]>,
    ) -> Result<Self, ClusterError> {
        if let Some(base_port) = options.base_port {
            return Ok(Self {
                numbers: (base_port..=u16::MAX).take(node_count).collect(),
                _locks: Vec::new(),
            });
        }
        let Some(numbers) = previous else { return Self::reserve_free_ports(node_count) };
        let lock_block = |port: u16| {
            wait_for_lock(port).map_err(|error| {
                ClusterError::Invalid(format!("cannot reserve the run's ports from {port} again: {error}"))
            })
        };
        let blocks: BTreeSet<_> = numbers.iter().map(|port| port - port % BLOCK_SIZE).collect();
        Ok(Self {
            numbers: numbers.into(),
            _locks: blocks.into_iter().map(lock_block).collect::<Result<_, _>>()?,
        })
    }

    fn reserve_free_ports(node_count: usize) -> Result<Self, ClusterError> {
        let mut blocks: Vec<_> = RESERVABLE_PORTS.step_by(BLOCK_SIZE.into()).collect();
        // Starting at a different block makes it unlikely that an interrupted run's ports are taken.
        static RESERVATION_COUNT: AtomicUsize = AtomicUsize::new(0);
        let reservation_index = RESERVATION_COUNT.fetch_add(1, Ordering::Relaxed);
        let first_block = (std::process::id() as usize * 97 + reservation_index * 5) % blocks.len();
        blocks.rotate_left(first_block);
        let (mut numbers, mut locks) = (Vec::new(), Vec::new());
        for block in blocks {
            let Ok(lock) = UdpSocket::bind(get_loopback_address(block)) else { continue };
            locks.push(lock);
            let needed_count = node_count - numbers.len();
            numbers.extend(
                (block + 1..block + BLOCK_SIZE).filter(|port| is_port_free(*port)).take(needed_count),
            );
            if numbers.len() == node_count {
                return Ok(Self { numbers, _locks: locks });
            }
        }
        Err(ClusterError::Invalid(format!(
            "only {} of the ports {RESERVABLE_PORTS:?} are free, and {node_count} are needed; pass --base-port",
            numbers.len()
        )))
    }

    /// Returns the UDP address of the device with `node_index`, as `host:port`.
    pub fn format_address(&self, options: &ClusterOptions, node_index: usize) -> String {
        let port = self.numbers[node_index];
        let Some(hosts) = &options.hosts else { return get_loopback_address(port).to_string() };
        let name = &hosts.names[hosts.find_host(node_index, self.numbers.len())];
        name.parse::<IpAddr>()
            .map_or_else(|_| format!("{name}:{port}"), |ip| SocketAddr::new(ip, port).to_string())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_cluster_leaves_the_ports_of_a_stopped_one_free() {
        let stopped = Ports::reserve_free_ports(1).unwrap().numbers;
        assert_ne!(Ports::reserve_free_ports(1).unwrap().numbers, stopped);
    }
}
