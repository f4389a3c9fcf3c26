//! Validates UDP addresses: each by itself, and the two of every link together.

use std::net::{IpAddr, SocketAddr};
use std::num::NonZeroU16;
use std::str::FromStr;

use nexmoor_core::manifest::Link;

use crate::{DeviceSpec, PlanError};

const MAX_HOST_NAME_BYTES: usize = 253;
const MAX_INTERFACE_NAME_BYTES: usize = 15;
const SYNTAX_ERROR: &str =
    "expected host:port, such as 10.0.0.7:4700, [fd00::7]:4700 or [fe80::7%wpan0]:4700";

#[derive(Debug, PartialEq, Eq, Hash)]
enum Host {
    Ip(IpAddr),
    Name(String),
}

/// A unicast address as neighbors compare it: canonical, and without the zone, which only its owner interprets.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Address {
    host: Host,
    port: NonZeroU16,
}

fn is_identifier(text: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&text.len())
        && text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._".contains(&byte))
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, &'static str> {
        let (host, port) = text.rsplit_once(':').ok_or(SYNTAX_ERROR)?;
        let port = port.parse().map_err(|_| SYNTAX_ERROR)?;
        if is_identifier(host, MAX_HOST_NAME_BYTES) && host.bytes().any(|byte| byte.is_ascii_alphabetic()) {
            return Ok(Self { host: Host::Name(host.to_ascii_lowercase()), port });
        }
        let (literal, zone) = match host.strip_suffix(']').and_then(|host| host.split_once('%')) {
            Some((ip, zone)) => (format!("{ip}]:{port}"), Some(zone)),
            None => (text.into(), None),
        };
        let ip = literal.parse::<SocketAddr>().map_err(|_| SYNTAX_ERROR)?.ip();
        let is_link_local = matches!(ip, IpAddr::V6(ip) if ip.is_unicast_link_local());
        if ip.is_unspecified() || ip.is_multicast() || matches!(ip, IpAddr::V4(ip) if ip.is_broadcast()) {
            Err(
                "neighbors send to it and identify the device by it, so it must be the device's unicast address",
            )
        } else if ip != ip.to_canonical() {
            Err("write an IPv4-mapped address as IPv4, such as 10.0.0.7:4700")
        } else if is_link_local
            && !zone.is_some_and(|zone| zone != "0" && is_identifier(zone, MAX_INTERFACE_NAME_BYTES))
        {
            Err(
                "a link-local address needs the device's radio interface as its zone, as in [fe80::7%wpan0]:4700",
            )
        } else if !is_link_local && zone.is_some() {
            Err("only a link-local address has a zone, so remove the part from % on")
        } else {
            Ok(Self { host: Host::Ip(ip), port })
        }
    }
}

/// Refuses an invalid address, and a link whose ends have literal addresses that cannot exchange datagrams.
pub(crate) fn check_addresses(devices: &[DeviceSpec], links: &[Link]) -> Result<(), PlanError> {
    let parse_literal = |device: &DeviceSpec| match device.address.as_deref().map(str::parse) {
        Some(Ok(Address { host: Host::Ip(ip), .. })) => Ok(Some(ip)),
        Some(Err(cause)) => {
            Err(PlanError::new(format!("the address of device {} is invalid; {cause}", device.name)))
        }
        _ => Ok(None),
    };
    let ips = devices.iter().map(parse_literal).collect::<Result<Vec<_>, _>>()?;
    for link in links {
        let [Some(first), Some(second)] = link.nodes.map(|node| ips[node.to_index()]) else { continue };
        let cause = if first.is_ipv4() != second.is_ipv4() {
            "an IPv4 and an IPv6 address"
        } else if first.is_loopback() != second.is_loopback() {
            "a loopback and a network address"
        } else {
            continue;
        };
        let [first_name, second_name] = link.nodes.map(|node| &devices[node.to_index()].name);
        return Err(PlanError::new(format!(
            "the link between {first_name} ({first}) and {second_name} ({second}) joins {cause}, which cannot reach \
             each other; give both devices the same kind of address in nodes.csv"
        )));
    }
    Ok(())
}
