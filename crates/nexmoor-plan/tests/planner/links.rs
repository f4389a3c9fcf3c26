//! Site surveys: both directions, dead links and too many neighbors.

use nexmoor_plan::{Deployment, PlanError};

use crate::{Random, assert_error, plan_deployment, read_files};

fn read_survey(
    device_count: u32,
    rows: impl IntoIterator<Item = (u32, u32, f32, f32)>,
) -> Result<(Deployment, String), PlanError> {
    let nodes: String = (0..device_count).map(|node| format!("\n{node}")).collect();
    let links: String =
        rows.into_iter().map(|(a, b, loss, delay)| format!("\n{a},{b},{loss},{delay}")).collect();
    let (deployment, notes) = read_files(&[
        ("nodes.csv", &format!("node_id{nodes}")),
        ("links.csv", &format!("node_a,node_b,loss,delay_ms{links}")),
        ("workflow.toml", "stage = []"),
    ])?;
    Ok((deployment, notes.join("\n")))
}

fn list_neighbors(deployment: &Deployment, node: u32) -> Vec<u32> {
    let ends = deployment.links.iter().map(|link| link.nodes.map(|end| end.0));
    ends.filter(|ends| ends.contains(&node)).map(|[first, second]| first + second - node).collect()
}

fn list_pairs(device_count: u32) -> impl Iterator<Item = (u32, u32)> {
    (0..device_count).flat_map(|second| (0..second).map(move |first| (first, second)))
}

#[test]
fn two_directions_merge_into_a_link_with_the_same_round_trip() {
    // A round trip succeeds with probability 0.9 * 0.4 = 0.6 * 0.6.
    let (deployment, notes) =
        read_survey(2, [(0, 1, 0.1, 20.0), (1, 0, 0.6, 30.0), (0, 1, 0.1, 20.0)]).unwrap();
    let [link] = deployment.links[..] else { panic!("{:?}", deployment.links) };
    assert!((link.loss - 0.4).abs() < 1e-6 && link.delay_ms == 25.0, "{link:?}");
    assert!(notes.contains("directions differ and were merged: 1"), "{notes}");
}

#[test]
fn a_link_that_delivers_nothing_is_omitted_or_refused_as_a_bridge() {
    let rows = [(0, 1, 0.1, 5.0), (1, 2, 0.1, 5.0), (2, 1, 1.0, 5.0), (0, 2, 0.9, 5.0)];
    let error = read_survey(3, rows[..3].to_vec()).unwrap_err();
    assert_error(error, &["links.csv, line 4", "between 1 and 2 has loss 1", "disconnected"]);
    let (deployment, notes) = read_survey(3, rows).unwrap();
    assert_eq!(list_neighbors(&deployment, 2), [0]);
    assert!(
        notes.contains("line 4: loss is 1") && notes.contains("line 5: warning: loss is 0.8 or more"),
        "{notes}"
    );
}

#[test]
fn a_device_keeps_its_best_links_and_those_without_an_alternative() {
    let spokes = (1..=20).map(|node| (0, node, node as f32 / 50.0, 30.0));
    let rim = (1..19).map(|node| (node, node + 1, 0.5, 30.0));
    let (deployment, notes) = read_survey(21, spokes.clone().chain(rim)).unwrap();
    assert_eq!(list_neighbors(&deployment, 0), Vec::from_iter((1..=15).chain([20])));
    assert!(notes.contains("kept the best 34 of 38 links") && notes.contains("16 neighbors: 0"), "{notes}");
    assert_error(read_survey(21, spokes).unwrap_err(), &["links.csv", "16 neighbors: 0", "disconnected"]);
}

#[test]
fn dense_farms_keep_their_three_best_links_to_each_other() {
    let rows = list_pairs(60).map(|(first, second)| match (first / 30 == second / 30, second - first) {
        (true, _) => (first, second, 0.1, 30.0),
        (false, 30) => (first, second, 0.5 + first as f32 / 1000.0, 30.0),
        _ => (first, second, 0.7, 30.0),
    });
    let (deployment, _) = read_survey(60, rows).unwrap();
    for node in 0..60 {
        assert!((3..=16).contains(&list_neighbors(&deployment, node).len()), "device {node}");
    }
    let good_links = deployment.links.iter().filter(|link| (0.5..0.6).contains(&link.loss));
    assert!(good_links.count() >= 3);
}

#[test]
fn a_tower_with_the_best_links_still_reaches_the_devices_that_need_it() {
    for seed in 0..20 {
        let mut random = Random(seed);
        let dense = list_pairs(40).map(|(first, second)| {
            (first, second, if first == 0 { 0.0 } else { 0.1 + random.draw_below(50) as f32 / 100.0 }, 30.0)
        });
        let (deployment, _) =
            read_survey(50, dense.chain((40..50).map(|node| (0, node, 0.7, 30.0)))).unwrap();
        assert_eq!(list_neighbors(&deployment, 0)[6..], Vec::from_iter(40..50));
        assert_eq!(plan_deployment(&deployment).mesh.get_node_count(), 50);
    }
}

fn read_standby_survey(device_count: u32, rows: &str) -> Result<(Deployment, Vec<String>), PlanError> {
    let nodes: String = (0..device_count).map(|node| format!("\n{node}")).collect();
    read_files(&[
        ("nodes.csv", &format!("node_id{nodes}")),
        ("links.csv", &format!("node_a,node_b,loss,standby\n{rows}")),
        ("workflow.toml", "stage = []"),
    ])
}

#[test]
fn a_standby_link_is_signed_and_makes_no_neighbors() {
    let (deployment, _) = read_standby_survey(4, "0,2,0.1,\n2,3,0.1,no\n3,1,0.1,0\n1,0,1,TRUE").unwrap();
    let plan = plan_deployment(&deployment);
    assert_eq!(plan.signed_manifest.to_manifest().unwrap().standby_links, deployment.standby_links);
    assert_eq!(deployment.standby_links[0].loss, 0.2);
    let [planned, standby] = plan.mesh.get_peers(nexmoor_core::NodeId(0)) else { panic!("expected 2 peers") };
    assert_eq!([planned, standby].map(|peer| (peer.node.0, peer.is_standby())), [(2, false), (1, true)]);
    assert_eq!(standby.standby_cost_us, 3 * planned.cost_us);
    assert!(!plan.mesh.are_neighbors(nexmoor_core::NodeId(0), standby.node));
}

#[test]
fn invalid_standby_links_are_refused_and_those_beyond_the_neighbor_limit_omitted() {
    let read_error = |rows| read_standby_survey(3, rows).unwrap_err();
    assert_error(read_error("0,1,0.1,\n1,2,0.1,yes"), &["disconnected", "that is not standby"]);
    assert_error(read_error("0,1,0.1,\n1,2,0.1,maybe"), &["line 3", "true, false or empty"]);
    assert_error(read_error("0,1,0.1,\n1,2,0.1,\n2,1,0.1,yes"), &["line 4", "another standby on line 3"]);
    let chain: String = (0..19).map(|node| format!("{node},{},0.1,\n", node + 1)).collect();
    let star: String = (2..20).map(|node| format!("0,{node},0.{node:02},yes\n")).collect();
    let (deployment, notes) = read_standby_survey(20, &(chain + &star)).unwrap();
    assert_eq!(
        Vec::from_iter(deployment.standby_links.iter().map(|link| link.nodes[1].0)),
        Vec::from_iter(2..17)
    );
    assert!(notes.join("\n").contains("the standby link is omitted"), "{notes:?}");
}
