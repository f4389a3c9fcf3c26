//! The UDP socket and the neighbors' addresses.
//!
//! A datagram is one frame, and its source address names the neighbor; the link layer authenticates it. Any
//! send or receive error is a lost frame. A neighbor that runs a later manifest may have another address, which is learned
//! from its handshake and used beside the listed one. One that runs an earlier manifest may have a former address.
//!
//! The zone of a link-local address, as in `[fe80::1%wpan0]:4700`, names an interface of the device that has the
//! address. So a socket that is bound to an interface sends through it, whatever the neighbor's zone is.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::time::Duration;

use nexmoor_core::{Instant, NodeId};
use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::task::JoinSet;

const RESOLVE_RETRY_INTERVAL: Duration = Duration::from_secs(2);
const RESOLVE_REFRESH_INTERVAL: Duration = Duration::from_secs(120);
/// How long an idle agent can miss frames after its interface was created again.
const INTERFACE_CHECK_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct UdpLinks {
    /// `None` once it is closed.
    socket: Option<UdpSocket>,
    local_address: SocketAddr,
    /// The text of the bound address, if it has a zone.
    zoned_address: Option<String>,
    next_interface_check: Instant,
    neighbors: Vec<(NodeId, watch::Receiver<Option<SocketAddr>>)>,
    /// The addresses that earlier manifests gave the neighbors.
    former_addresses: Vec<(NodeId, watch::Receiver<Option<SocketAddr>>)>,
    /// The other source of each neighbor's handshake, until a datagram arrives from its listed address.
    learned_addresses: BTreeMap<NodeId, SocketAddr>,
    /// One task for each neighbor that has a host name. Dropping the set aborts them.
    resolvers: JoinSet<()>,
}

/// Splits `[ip%zone]:port` into the address without its zone, and `ip%zone`, which the system's resolver takes.
fn split_zoned_address(address: &str) -> Option<(SocketAddr, &str)> {
    let (host, port) = address.strip_prefix('[')?.split_once("]:")?;
    Some((SocketAddr::new(host.split_once('%')?.0.parse().ok()?, port.parse().ok()?), host))
}

/// Returns the address to bind for a device whose manifest address is `address`.
fn get_bind_address(address: &str) -> io::Result<SocketAddr> {
    if let Ok(literal) = address.parse() {
        return Ok(literal);
    }
    if let Some((literal, host)) = split_zoned_address(address) {
        let resolved = (host, literal.port()).to_socket_addrs().into_iter().flatten().next();
        return resolved
            .ok_or_else(|| io::Error::other("its zone is not a network interface of this device"));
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

/// Returns the link-local `remote` on the interface that has the address `local`. The neighbor's zone is its own name
/// for the radio, which this device may lack.
fn add_local_scope(local: SocketAddr, remote: SocketAddr) -> Option<SocketAddr> {
    let SocketAddr::V6(mut remote) = remote else { return None };
    let mut interfaces = if_addrs::get_if_addrs().ok()?.into_iter();
    remote.set_scope_id(interfaces.find(|interface| interface.ip() == local.ip())?.index?);
    Some(remote.into())
}

async fn resolve_periodically(local: SocketAddr, address: String, sender: watch::Sender<Option<SocketAddr>>) {
    loop {
        let candidates: Vec<_> = match split_zoned_address(&address) {
            Some((literal, host)) => match lookup_host((host, literal.port())).await {
                Ok(addresses) => addresses.collect(),
                Err(_) => Vec::from_iter(add_local_scope(local, literal)),
            },
            None => lookup_host(&address).await.into_iter().flatten().collect(),
        };
        // The lowest address is a stable choice when the resolver rotates its records.
        if let Some(resolved) =
            candidates.into_iter().filter_map(|remote| convert_address(local, remote)).min()
        {
            sender.send_replace(Some(resolved));
        }
        let is_resolved = sender.borrow().is_some();
        tokio::time::sleep(if is_resolved { RESOLVE_REFRESH_INTERVAL } else { RESOLVE_RETRY_INTERVAL }).await;
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<UdpSocket> {
    let socket = UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    Ok(socket)
}

/// Checks that a process which has bound `current_address` can bind `address` once it has released that.
pub(crate) fn check_new_address(address: &str, current_address: SocketAddr) -> io::Result<()> {
    let mut address = get_bind_address(address)?;
    let may_overlap = address.ip() == current_address.ip()
        || address.ip().is_unspecified()
        || current_address.ip().is_unspecified();
    if may_overlap && address.port() == current_address.port() {
        address.set_port(0);
    }
    bind_socket(address).map(drop)
}

impl UdpLinks {
    pub fn bind(address: &str) -> io::Result<Self> {
        let socket = bind_socket(get_bind_address(address)?)?;
        Ok(Self {
            local_address: socket.local_addr()?,
            zoned_address: split_zoned_address(address).map(|_| address.into()),
            next_interface_check: Instant(0),
            socket: Some(socket),
            neighbors: Vec::new(),
            former_addresses: Vec::new(),
            learned_addresses: BTreeMap::new(),
            resolvers: JoinSet::new(),
        })
    }

    /// Follows the zone's interface, and returns when to call this again. A socket whose interface was deleted reports
    /// no error while it only receives, and an accepted frame does not prove that the interface exists.
    pub fn check_interface(&mut self, now: Instant) -> Option<Instant> {
        self.zoned_address.as_ref()?;
        if now >= self.next_interface_check {
            self.next_interface_check = now + INTERFACE_CHECK_INTERVAL;
            // If the interface or its address is still missing, the next check retries.
            let _ = self.rebind_socket();
        }
        Some(self.next_interface_check)
    }

    /// Binds again if the zone's interface has a new index, as it does after its radio's daemon restarts.
    fn rebind_socket(&mut self) -> io::Result<()> {
        let Some(address) = self.zoned_address.as_deref().filter(|_| self.socket.is_some()) else {
            return Ok(());
        };
        let mut current = get_bind_address(address)?;
        current.set_port(self.local_address.port());
        if current != self.local_address {
            (self.socket, self.local_address) = (Some(bind_socket(current)?), current);
        }
        Ok(())
    }

    /// Returns the index of the interface that the socket is bound to, if any.
    fn get_scope_id(&self) -> Option<u32> {
        let SocketAddr::V6(local) = self.local_address else { return None };
        Some(local.scope_id()).filter(|scope_id| *scope_id != 0)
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
        self.former_addresses.clear();
        self.learned_addresses.clear();
        for (node, address) in neighbors {
            let receiver = self.resolve_address(address);
            self.neighbors.push((node, receiver));
        }
    }

    /// Adds an `address` that `neighbor` has for as long as it lacks the running manifest.
    pub fn add_former_address(&mut self, neighbor: NodeId, address: String) {
        let receiver = self.resolve_address(address);
        self.former_addresses.push((neighbor, receiver));
    }

    fn resolve_address(&mut self, address: String) -> watch::Receiver<Option<SocketAddr>> {
        let unzoned = self.get_scope_id().and(split_zoned_address(&address)).map(|parts| parts.0);
        let literal = unzoned.or_else(|| address.parse().ok());
        let (sender, receiver) =
            watch::channel(literal.and_then(|remote| convert_address(self.local_address, remote)));
        if literal.is_none() {
            self.resolvers.spawn(resolve_periodically(self.local_address, address, sender));
        }
        receiver
    }

    pub fn get_address(&self, neighbor: NodeId) -> Option<SocketAddr> {
        self.read_address(&self.neighbors.iter().find(|(node, _)| *node == neighbor)?.1)
    }

    fn read_address(&self, receiver: &watch::Receiver<Option<SocketAddr>>) -> Option<SocketAddr> {
        let mut address = (*receiver.borrow())?;
        if let (SocketAddr::V6(remote), Some(scope_id)) = (&mut address, self.get_scope_id())
            && remote.ip().is_unicast_link_local()
        {
            remote.set_scope_id(scope_id);
        }
        Some(address)
    }

    /// Returns whether the kernel accepted the frame.
    pub fn send_frame(&mut self, neighbor: NodeId, frame: &[u8]) -> bool {
        let mut is_sent = false;
        for address in self.get_address(neighbor).iter().chain(self.learned_addresses.get(&neighbor)) {
            is_sent |= self.socket.as_ref().is_some_and(|socket| socket.send_to(frame, address).is_ok());
        }
        is_sent
    }

    /// Sends a copy of `frame` to each former address of `neighbor` that [`Self::send_frame`] does not use.
    pub fn probe_former_addresses(&self, neighbor: NodeId, frame: &[u8]) {
        let former = self.former_addresses.iter().filter(|(node, _)| *node == neighbor);
        for address in former.filter_map(|(_, receiver)| self.read_address(receiver)) {
            if let Some(socket) = &self.socket
                && self.learned_addresses.get(&neighbor) != Some(&address)
            {
                let _ = socket.send_to(frame, address);
            }
        }
    }

    /// Returns the possible senders and the length of the next datagram. Fails if none is queued. `identify_sender`
    /// gets every frame, since a later manifest may give one neighbor's listed address to another.
    pub fn receive_frame(
        &mut self,
        buffer: &mut [u8],
        identify_sender: impl FnOnce(&[u8]) -> Option<NodeId>,
    ) -> std::io::Result<(Vec<NodeId>, usize)> {
        let (byte_count, source) =
            self.socket.as_ref().ok_or(std::io::ErrorKind::NotConnected)?.recv_from(buffer)?;
        let is_source = |address: SocketAddr| address.ip() == source.ip() && address.port() == source.port();
        let [listed, former] = [&self.neighbors, &self.former_addresses].map(|entries| {
            entries.iter().find(|(_, address)| address.borrow().is_some_and(is_source)).map(|(node, _)| *node)
        });
        let identified = identify_sender(&buffer[..byte_count])
            .or(former.filter(|_| listed.is_none()))
            .filter(|node| Some(*node) != listed);
        self.learned_addresses.extend(identified.map(|node| (node, source)));
        let learned = self.learned_addresses.iter().filter(|(_, address)| is_source(**address));
        let senders = Vec::from_iter(listed.into_iter().chain(learned.map(|(node, _)| *node)));
        if let (Some(node), 1) = (listed, senders.len()) {
            self.learned_addresses.remove(&node);
        }
        Ok((senders, byte_count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::poller::Poller;

    fn wait_for_frame(links: &mut UdpLinks) -> Option<(NodeId, usize)> {
        let socket = links.get_socket().unwrap();
        assert!(Poller::new().unwrap().wait_for_data(socket, Duration::from_secs(60)).unwrap());
        let (senders, byte_count) = links.receive_frame(&mut [0; 16], |_| None).unwrap();
        assert!(senders.len() <= 1);
        Some((*senders.first()?, byte_count))
    }

    async fn exchange_frame(bind_address: &str, host: &str) {
        let mut first = UdpLinks::bind(bind_address).unwrap();
        let mut second = UdpLinks::bind(bind_address).unwrap();
        let format_address = |links: &UdpLinks| format!("{host}:{}", links.get_local_address().port());
        first.set_neighbors([(NodeId(2), format_address(&second))].into_iter());
        first.neighbors[0].1.wait_for(Option::is_some).await.unwrap();
        assert!(first.send_frame(NodeId(2), b"unknown"));
        assert_eq!(wait_for_frame(&mut second), None);

        second.set_neighbors([(NodeId(1), format_address(&first))].into_iter());
        second.neighbors[0].1.wait_for(Option::is_some).await.unwrap();
        assert!(first.send_frame(NodeId(2), b"frame"));
        assert_eq!(wait_for_frame(&mut second), Some((NodeId(1), 5)));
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
