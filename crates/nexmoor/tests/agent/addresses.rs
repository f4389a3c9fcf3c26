//! A plan that gives a device an address which it cannot bind.

use std::fs;
use std::net::UdpSocket;

use nexmoor::agent::DeviceDirectory;
use nexmoor_core::manifest::SignedManifest;

use crate::harness::{TestAgent, TestMesh, assert_settled, has_problem};

#[tokio::test]
async fn a_device_that_cannot_bind_its_new_address_gets_the_corrected_plan() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    agents[3].submit_moisture(0.25).await;
    let (nodes, occupied) =
        (fs::read_to_string(mesh.get_path("nodes.csv")).unwrap(), UdpSocket::bind("127.0.0.1:0").unwrap());
    let address = mesh.plan.mesh.get_manifest().devices[3].address.as_deref().unwrap();
    let wrong_nodes =
        nodes.replace(&format!("3,{address}"), &format!("3,{}", occupied.local_addr().unwrap()));
    fs::write(mesh.get_path("nodes.csv"), wrong_nodes).unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[3].address), 1, "cannot bind");
    mesh.update_manifest("plan", &agents[..3], 2).await;
    agents[3].wait_for_status(|status| has_problem(status, "update_failed")).await;
    agents[3].kill_process();
    agents[3] = mesh.start_device("device3");

    fs::write(mesh.get_path("nodes.csv"), nodes).unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 3).await;
    assert_settled(&agents[3].wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn a_device_that_loses_its_new_address_before_the_switch_gets_the_corrected_plan() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    agents[3].submit_moisture(0.25).await;
    let nodes = fs::read_to_string(mesh.get_path("nodes.csv")).unwrap();
    write_new_addresses(&mesh, &[3]);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    agents[3].client.update_manifest(fs::read(mesh.get_path("plan/manifest.bin")).unwrap()).await.unwrap();
    let address = mesh.plan.mesh.get_manifest().devices[3].address.as_deref().unwrap();
    let _occupied = UdpSocket::bind(address.replace(".2:", ".3:")).unwrap();
    agents[3].wait_for_status(|status| status.manifest_version == 2).await;
    agents[3].kill_process();
    agents[3] = mesh.start_device("device3");

    fs::write(mesh.get_path("nodes.csv"), nodes).unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 3).await;
    assert_settled(&agents[3].wait_for_fresh_answer().await, 0.25, 1);
}

fn write_new_addresses(mesh: &TestMesh, moved: &[usize]) {
    let mut nodes = fs::read_to_string(mesh.get_path("nodes.csv")).unwrap();
    for &index in moved {
        let address = mesh.plan.mesh.get_manifest().devices[index].address.as_deref().unwrap();
        nodes = nodes
            .replace(&format!("{index},{address}"), &format!("{index},{}", address.replace(".2:", ".3:")));
    }
    fs::write(mesh.get_path("nodes.csv"), nodes).unwrap();
}

fn write_links(mesh: &TestMesh, pairs: impl Iterator<Item = (usize, usize)>) {
    let links = String::from_iter(pairs.map(|(first, second)| format!("{first},{second},0,1\n")));
    fs::write(mesh.get_path("links.csv"), format!("node_a,node_b,loss,delay_ms\n{links}")).unwrap();
}

/// Gives the `moved` devices of a mesh of two new addresses while device 1 is off.
async fn move_devices(moved: &[usize]) -> (TestMesh, Vec<TestAgent>) {
    let mesh = TestMesh::new(2);
    let mut agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    agents.pop();
    write_new_addresses(&mesh, moved);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    (mesh, agents)
}

async fn read_version_after_return(mesh: &TestMesh, directory: &str) -> u32 {
    let returned = mesh.start_device(directory);
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    returned.client.get_status().await.unwrap().manifest_version
}

async fn read_version_after_move(moved: &[usize]) -> u32 {
    let (mesh, _agents) = move_devices(moved).await;
    read_version_after_return(&mesh, "device1").await
}

#[tokio::test]
async fn a_wiped_device_whose_host_lacks_its_installed_address_fetches_the_manifest() {
    let mesh = TestMesh::new(2);
    let mut installed = mesh.plan.mesh.get_manifest().clone();
    let address = installed.devices[1].address.clone().unwrap();
    let (_, port) = address.rsplit_once(':').unwrap();
    // No host has an address of this documentation range. Only device 1 runs this manifest, so no frame is sent there.
    installed.devices[1].address = Some(format!("192.0.2.1:{port}").into());
    let signed = SignedManifest::sign(&installed, &mesh.plan.operator_key, <[u8]>::len).unwrap();
    DeviceDirectory::new(mesh.get_path("1")).write_manifest(signed.get_bytes()).unwrap();
    let plan_directory = DeviceDirectory::new(mesh.get_path("plan"));
    plan_directory.write_manifest(signed.get_bytes()).unwrap();
    fs::copy(mesh.get_path("operator.key"), mesh.get_path("plan/operator.key")).unwrap();
    mesh.run_checked("plan . --out plan", 0, "Manifest version 2");
    fs::copy(plan_directory.get_manifest_path(), mesh.get_path("0/manifest.bin")).unwrap();
    let _same_port = UdpSocket::bind(address.replace(".2:", ".3:")).unwrap();
    let agents = ["0", "1"].map(|name| mesh.start_device(name));
    agents[1].wait_for_status(|status| status.manifest_version == 2).await;
    mesh.start_mesh("plan", &agents[0]);
    agents[1].submit_moisture(0.25).await;
}

#[tokio::test]
async fn a_device_with_a_damaged_installed_manifest_runs_the_stored_one() {
    let (mesh, mut agents) = move_devices(&[0]).await;
    agents[0].kill_process();
    fs::write(mesh.get_path("device0/manifest.bin"), "damaged").unwrap();
    let status = mesh.start_device("device0").client.get_status().await.unwrap();
    assert!(status.manifest_version == 2 && has_problem(&status, "storage_damaged"));
}

#[tokio::test]
async fn a_device_that_was_off_reaches_a_neighbor_with_a_new_address() {
    assert_eq!(read_version_after_move(&[0]).await, 2, "the device keeps the former manifest");
}

#[tokio::test]
async fn a_device_that_was_off_reaches_neighbors_that_exchanged_addresses() {
    let mesh = TestMesh::new(3);
    let mut agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    agents.pop();
    let [first, second, third] =
        [0, 1, 2].map(|index| mesh.plan.mesh.get_manifest().devices[index].address.as_deref().unwrap());
    fs::write(mesh.get_path("nodes.csv"), format!("node_id,address\n0,{second}\n1,{first}\n2,{third}\n"))
        .unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    agents.clear();
    for name in ["device0", "device1"] {
        fs::copy(mesh.get_path("plan/manifest.bin"), mesh.get_path(&format!("{name}/manifest.bin"))).unwrap();
        agents.push(mesh.start_device(name));
    }
    agents[0].wait_for_status(|status| status.manifest_version == 2).await;
    mesh.start_device("device2").wait_for_status(|status| status.manifest_version == 2).await;
}

#[tokio::test]
async fn a_replacement_spreads_no_plan_that_the_running_mesh_has_not_checked() {
    let mesh = TestMesh::new(2);
    drop(mesh.install_devices());
    mesh.run_checked("plan . --out plan --replace 0", 0, "Replaced: 0");
    let agents = [mesh.install_device("0", "replacement0"), mesh.start_device("device1")];
    agents[0].wait_for_status(|status| status.neighbors[0].has_key_mismatch).await;
    agents[1].wait_for_status(|status| status.neighbors[0].has_key_mismatch).await;
    assert_eq!(agents[1].client.get_status().await.unwrap().manifest_version, 1);
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[0].address), 0, "version 2");
    tokio::time::sleep(std::time::Duration::from_secs(15)).await;
    assert_eq!(agents[1].client.get_status().await.unwrap().manifest_version, 1);
    mesh.update_manifest("plan", &agents[1..], 2).await;
}

/// Replaces device 5 and gives the `moved` devices new addresses, while device 6, which has no other neighbor, is off.
async fn replace_neighbor_of_leaf(moved: &[usize]) -> (TestMesh, Vec<TestAgent>) {
    let mesh = TestMesh::new(7);
    write_links(
        &mesh,
        (0..6).flat_map(|second| (0..second).map(move |first| (first, second))).chain([(5, 6)]),
    );
    let mut agents = mesh.install_devices();
    for agent in &agents {
        agent.submit_moisture(0.25).await;
    }
    agents.truncate(5);
    write_new_addresses(&mesh, moved);
    mesh.run_checked("plan . --out plan --replace 5", 0, "Replaced: 5");
    agents.push(mesh.install_device("5", "replacement5"));
    mesh.update_manifest("plan", &agents, 2).await;
    (mesh, agents)
}

#[tokio::test]
async fn a_device_that_was_off_reaches_a_neighbor_with_a_new_key() {
    let (mesh, _agents) = replace_neighbor_of_leaf(&[]).await;
    let returned = mesh.start_device("device6");
    returned.wait_for_status(|status| status.manifest_version == 2).await;
    returned.submit_moisture(1.0).await;
    assert_settled(&returned.wait_for_fresh_answer().await, 0.375, 6);
}

#[tokio::test]
async fn a_device_that_was_off_reaches_a_neighbor_if_both_have_new_addresses() {
    assert_eq!(read_version_after_move(&[0, 1]).await, 2, "the device keeps the former manifest");
}

#[tokio::test]
async fn a_restarted_agent_probes_the_former_address_of_a_neighbor() {
    let (mesh, agents) = move_devices(&[0, 1]).await;
    drop(agents);
    let _restarted = mesh.start_device("device0");
    let returned = mesh.start_device("device1");
    returned.wait_for_status(|status| status.manifest_version == 2).await;
    assert_settled(&returned.wait_for_fresh_answer().await, 0.25, 1);
}

/// Replaces the `replaced` devices of a chain of 7, whose council needs both ends.
async fn replace_cut_vertices(replaced: &[usize]) {
    let mesh = TestMesh::new(7);
    write_links(&mesh, (0..6).map(|index| (index, index + 1)));
    let mut agents = mesh.install_devices();
    for agent in &agents {
        agent.submit_moisture(0.25).await;
    }
    let options = String::from_iter(replaced.iter().map(|name| format!(" --replace {name}")));
    mesh.run_checked(&format!("plan . --out plan{options}"), 0, "Replaced");
    for &name in replaced {
        agents[name].kill_process();
        agents[name] = mesh.install_device(&name.to_string(), &format!("replacement{name}"));
    }
    mesh.update_manifest("plan", &agents, 2).await;
    assert_settled(&agents[6].wait_for_fresh_answer().await, 0.25, 7 - replaced.len() as u32);
}

#[tokio::test]
async fn a_plan_passes_a_replaced_cut_vertex() {
    replace_cut_vertices(&[3]).await;
}

#[tokio::test]
async fn a_plan_passes_two_adjacent_replaced_cut_vertices() {
    replace_cut_vertices(&[2, 3]).await;
}

#[tokio::test]
#[should_panic(expected = "the device keeps the former manifest")]
async fn known_issue_a_device_that_was_off_does_not_reach_a_neighbor_with_a_new_key_and_address() {
    let (mesh, _agents) = replace_neighbor_of_leaf(&[5]).await;
    assert_eq!(read_version_after_return(&mesh, "device6").await, 2, "the device keeps the former manifest");
}
