//! UDP addresses in nodes.csv.

use nexmoor_core::stage::Registry;
use nexmoor_plan::{KeySource, PlanError, build_plan};

use crate::{assert_error, read_files};

/// Plans two linked devices, and returns their addresses in the manifest.
fn plan_addresses([first, second]: [&str; 2]) -> Result<Vec<String>, PlanError> {
    let (deployment, _) = read_files(&[
        ("nodes.csv", &format!("node_id,address\nA,{first}\nB,{second}")),
        ("links.csv", "node_a,node_b\nA,B"),
        ("workflow.toml", "stage = []"),
    ])?;
    let plan = build_plan(&deployment, &Registry::default(), KeySource::Seeded(1))?;
    Ok(plan
        .mesh
        .get_manifest()
        .devices
        .iter()
        .flat_map(|device| device.address.as_deref())
        .map(String::from)
        .collect())
}

#[test]
fn usable_addresses_reach_the_manifest() {
    for addresses in [
        ["[fe80::1%wpan0]:4700", "[fe80::2%tun0]:4700"],
        ["[fe80::1%3]:4700", "[fd00::2]:4700"],
        ["10.0.0.1:4700", "valve.example:4700"],
    ] {
        assert_eq!(plan_addresses(addresses).unwrap(), addresses);
    }
}

#[test]
fn addresses_that_cannot_carry_traffic_are_refused() {
    for (address, expected) in [
        ("[fe80::2]:4700", ["line 3", "as its zone"]),
        ("[fe80::2%]:4700", ["line 3", "as its zone"]),
        ("[fd00::2%wpan0]:4700", ["line 3", "only a link-local address"]),
        ("[::]:4700", ["line 3", "unicast"]),
        ("0.0.0.0:4700", ["line 3", "unicast"]),
        ("[ff02::1]:4700", ["line 3", "unicast"]),
        ("[::ffff:10.0.0.2]:4700", ["line 3", "IPv4-mapped"]),
        ("fd00::2:4700", ["line 3", "host:port"]),
        ("[fd00::2]:0", ["line 3", "host:port"]),
        ("[FD00:0::1]:4700", ["line 3", "already listed on line 2"]),
        ("10.0.0.2:4700", ["A (fd00::1) and B (10.0.0.2)", "an IPv4 and an IPv6 address"]),
        ("[::1]:4700", ["A (fd00::1) and B (::1)", "a loopback and a network address"]),
    ] {
        assert_error(plan_addresses(["[fd00::1]:4700", address]).unwrap_err(), &expected);
    }
}
