//! The UDP socket and the neighbors' addresses.
//!
//! A datagram is one frame, and its source address names the neighbor; the link layer authenticates it. Any
//! send or receive error is a lost frame.

use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::Duration;

use nexmoor_core::NodeId;
use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::task::JoinSet;

const RESOLVE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const RESOLVE_REFRESH_INTERVAL: Duration = Duration::from_secs(120);

pub(crate) struct UdpLinks {
    /// `None` once it is closed.
    socket: Option<UdpSocket>,
    local_address: SocketAddr,
    neighbors: Vec<(NodeId, watch::Receiver<Option<SocketAddr>>)>,
    /// One task for each neighbor that has a host name. Dropping the set aborts them.
    resolvers: JoinSet<()>,
}

/// Returns the address to bind for a device whose manifest address is `address`.
pub(crate) fn get_bind_address(address: &str) -> io::Result<SocketAddr> {
    if let Ok(literal) = address.parse() {
        return Ok(literal);
    }
    // A host often resolves its own name to loopback, so only the IP version and the port are kept.
    let resolved = address.to_socket_addrs()?.next().ok_or(io::ErrorKind::NotFound)?;
    let ip: IpAddr =
        if resolved.is_ipv4() { Ipv4Addr::UNSPECIFIED.into() } else { Ipv6Addr::UNSPECIFIED.into() };
    Ok(SocketAddr::new(ip, resolved.port()))
}

/// Returns the form of `remote` that a socket bound to `local` can send to, if there is one.
fn convert_address(local: SocketAddr, remote: SocketAddr) -> Option<SocketAddr> {
    match remote {
        _ if local.is_ipv4() == remote.is_ipv4() => Some(remote),
        SocketAddr::V4(remote) if local.ip().is_unspecified() => {
            Some(SocketAddr::new(remote.ip().to_ipv6_mapped().into(), remote.port()))
        }
        _ => None,
    }
}

async fn resolve_periodically(local: SocketAddr, address: String, sender: watch::Sender<Option<SocketAddr>>) {
    loop {
        let candidates = lookup_host(&address).await.into_iter().flatten();
        // The lowest address is a stable choice when the resolver rotates its records.
        if let Some(resolved) = candidates.filter_map(|remote| convert_address(local, remote)).min() {
            sender.send_replace(Some(resolved));
        }
        let is_resolved = sender.borrow().is_some();
        tokio::time::sleep(if is_resolved { RESOLVE_REFRESH_INTERVAL } else { RESOLVE_RETRY_INTERVAL }).await;
    }
}

impl UdpLinks {
    pub fn bind(address: SocketAddr) -> io::Result<Self> {
        let socket = UdpSocket::bind(address)?;
        socket.set_nonblocking(true)?;
        Ok(Self {
            local_address: socket.local_addr()?,
            socket: Some(socket),
            neighbors: Vec::new(),
            resolvers: JoinSet::new(),
        })
    }

    /// Releases the address. Every later frame is lost.
    pub fn close_socket(&mut self) {
        self.socket = None;
    }

    pub fn get_socket(&self) -> io::Result<&UdpSocket> {
        Ok(self.socket.as_ref().ok_or(io::ErrorKind::NotConnected)?)
    }

    pub fn get_local_address(&self) -> SocketAddr {
        self.local_address
    }

    /// Replaces the neighbors. Each address is `host:port`.
    pub fn set_neighbors(&mut self, neighbors: impl Iterator<Item = (NodeId, String)>) {
        self.resolvers = JoinSet::new();
        self.neighbors.clear();
        for (node, address) in neighbors {
            let literal = address.parse().ok();
            let (sender, receiver) =
                watch::channel(literal.and_then(|remote| convert_address(self.local_address, remote)));
            if literal.is_none() {
                self.resolvers.spawn(resolve_periodically(self.local_address, address, sender));
            }
            self.neighbors.push((node, receiver));
        }
    }

    pub fn get_address(&self, neighbor: NodeId) -> Option<SocketAddr> {
        self.neighbors.iter().find(|(node, _)| *node == neighbor).and_then(|(_, address)| *address.borrow())
    }

    /// Returns whether the kernel accepted the frame.
    pub fn send_frame(&self, neighbor: NodeId, frame: &[u8]) -> bool {
        let route = self.socket.as_ref().zip(self.get_address(neighbor));
        route.is_some_and(|(socket, address)| socket.send_to(frame, address).is_ok())
    }

    /// Returns the sender and length of the next datagram, or `None` unless there is one from a neighbor.
    pub fn receive_frame(&self, buffer: &mut [u8]) -> Option<(NodeId, usize)> {
        let (byte_count, source) = self.socket.as_ref()?.recv_from(buffer).ok()?;
        let is_source = |address: SocketAddr| address.ip() == source.ip() && address.port() == source.port();
        let (node, _) = self.neighbors.iter().find(|(_, address)| address.borrow().is_some_and(is_source))?;
        Some((*node, byte_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::poller::Poller;

    fn wait_for_frame(links: &UdpLinks) -> Option<(NodeId, usize)> {
        let socket = links.get_socket().unwrap();
        assert!(Poller::new().unwrap().wait_for_data(socket, Duration::from_secs(60)).unwrap());
        links.receive_frame(&mut [0; 16])
    }

    async fn exchange_frame(bind_address: &str, host: &str) {
        let mut first = UdpLinks::bind(bind_address.parse().unwrap()).unwrap();
        let mut second = UdpLinks::bind(bind_address.parse().unwrap()).unwrap();
        let format_address = |links: &UdpLinks| format!("{host}:{}", links.get_local_address().port());
        first.set_neighbors([(NodeId(2), format_address(&second))].into_iter());
        first.neighbors[0].1.wait_for(Option::is_some).await.unwrap();
        assert!(first.send_frame(NodeId(2), b"unknown"));
        assert_eq!(wait_for_frame(&second), None);

        second.set_neighbors([(NodeId(1), format_address(&first))].into_iter());
        second.neighbors[0].1.wait_for(Option::is_some).await.unwrap();
        assert!(first.send_frame(NodeId(2), b"frame"));
        assert_eq!(wait_for_frame(&second), Some((NodeId(1), 5)));
        assert!(!first.send_frame(NodeId(3), b"no address"));
    }

    #[tokio::test]
    async fn ipv4_neighbors_are_identified_by_literal_or_host_name() {
        exchange_frame("127.0.0.1:0", "127.0.0.1").await;
        exchange_frame("127.0.0.1:0", "localhost").await;
    }

    #[tokio::test]
    async fn ipv6_neighbors_are_identified() {
        if std::net::UdpSocket::bind("[::1]:0").is_err() {
            return eprintln!("skipped: this host has no IPv6 loopback address");
        }
        exchange_frame("[::1]:0", "[::1]").await;
    }

    #[test]
    fn only_an_ipv6_wildcard_socket_reaches_the_other_ip_version() {
        let convert =
            |local: &str, remote: &str| convert_address(local.parse().unwrap(), remote.parse().unwrap());
        assert_eq!(convert("[::]:1", "127.0.0.1:2"), "[::ffff:127.0.0.1]:2".parse().ok());
        assert_eq!(convert("[::1]:1", "127.0.0.1:2"), None);
        assert_eq!(convert("0.0.0.0:1", "[::1]:2"), None);
    }
}
