//! Fleet changes on real processes, through `nexmoor plan` and `nexmoor update-manifest`.

use std::fs;
use std::net::UdpSocket;

use nexmoor::agent::ClientError;
use nexmoor::agent::types::{Problem, ReadOptions};
use serde_json::json;

use crate::harness::{TestMesh, assert_settled};

fn edit_lines(mesh: &TestMesh, file: &str, is_kept: impl Fn(&str) -> bool, added: &str) {
    let text = fs::read_to_string(mesh.get_path(file)).unwrap();
    let kept: String = text.split_inclusive('\n').filter(|line| is_kept(line)).collect();
    fs::write(mesh.get_path(file), kept + added).unwrap();
}

fn allocate_address(mesh: &TestMesh) -> String {
    let address = mesh.plan.mesh.get_manifest().devices[0].address.as_deref().unwrap();
    UdpSocket::bind((address.split_once(':').unwrap().0, 0)).unwrap().local_addr().unwrap().to_string()
}

#[tokio::test]
async fn devices_are_retired_replaced_added_and_moved_without_losing_inputs() {
    let mesh = TestMesh::new(5);
    let mut agents = mesh.install_devices();
    for (agent, moisture) in agents.iter().zip([0.9, 0.1, 0.2, 0.3, 0.9]) {
        agent.submit_moisture(moisture).await;
    }
    assert_settled(&agents[1].wait_for_fresh_answer().await, 0.48, 5);
    mesh.run_checked(&format!("publish note 7 --agent {}", agents[3].address), 0, "");
    agents[4].kill_process();

    let addresses = format!("3,{}\n5,{}\n", allocate_address(&mesh), allocate_address(&mesh));
    edit_lines(&mesh, "nodes.csv", |line| !line.starts_with(['0', '3']), &addresses);
    edit_lines(&mesh, "links.csv", |line| !line.starts_with(['0', '4']), "4,5,0,1\n5,1,0,1\n");
    mesh.run_checked("plan . --out plan --replace 4", 0, "Added: 5\nReplaced: 4\nRetired: 0");
    agents[4] = mesh.install_device("4", "replacement4");
    agents.push(mesh.install_device("5", "device5"));
    let update = format!("update-manifest plan --wait --agent {}", agents[1].address);
    mesh.run_checked(&update, 0, "the agent runs manifest version 2");
    mesh.start_mesh("plan", &agents[1]);

    assert_eq!(agents[0].wait_for_exit().await.code(), Some(4));
    mesh.run_checked("agent device0", 4, "device 0 is retired: manifest version 2 does not list it");
    agents[5].submit_moisture(0.4).await;
    for agent in &agents[1..] {
        agent.wait_for_status(|status| status.manifest_version == 2).await;
        assert_settled(&agent.wait_for_fresh_answer().await, 0.25, 4);
    }
    agents[1].client.read_value("3", "note", &ReadOptions::default()).await.unwrap();

    agents[2].kill_process();
    agents[2] = mesh.start_device("device2");
    assert_eq!(agents[2].client.get_status().await.unwrap().manifest_version, 2);
    agents[2].kill_process();
    fs::write(mesh.get_path("device2/data/manifest.bin"), "damaged").unwrap();
    agents[2] = mesh.start_device("device2");
    let status = agents[2].wait_for_status(|status| status.manifest_version == 2).await;
    assert!(status.storage.damage.is_some_and(|damage| damage.contains("manifest.bin")));
    assert_settled(&agents[2].wait_for_fresh_answer().await, 0.25, 4);
}

#[tokio::test]
async fn invalid_manifests_are_refused_with_the_cause() {
    let mesh = TestMesh::new(1);
    let mut agent = mesh.install_devices().remove(0);
    let address = agent.address;
    let submit_file = |path: &str, expected_code, expected_text| {
        mesh.run_checked(&format!("update-manifest {path} --agent {address}"), expected_code, expected_text);
    };
    submit_file("plan", 0, "the agent runs manifest version 1");
    submit_file("0", 1, "not signed by this mesh's operator key");
    submit_file("plan/operator.key", 1, "may be a key file");
    submit_file("missing.bin", 1, "missing.bin");
    edit_lines(&mesh, "workflow.toml", |_| true, "[[input]]\nname = \"depth\"\nminimum = 0\nmaximum = 1\n");
    mesh.run_checked("plan . --out plan", 1, "the field depth is new");
    mesh.run_checked("plan . --out plan --drop-inputs", 0, "saved inputs lack depth");
    let mut bytes = fs::read(mesh.get_path("plan/manifest.bin")).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    let error = agent.client.update_manifest(bytes).await.unwrap_err();
    assert!(matches!(error, ClientError::Refused { status: 422, .. }), "{error}");
    let head = "PUT /v1/manifest HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\nContent-Length: 40000000\r\n\r\n";
    crate::harness::read_response(agent.send_text(head)).assert_error(413, "body_too_large");

    fs::create_dir(mesh.get_path("device0/data/manifest.new")).unwrap();
    submit_file("plan", 1, "the data directory cannot be written");
    assert_eq!(agent.client.get_status().await.unwrap().update, None);
    fs::remove_dir(mesh.get_path("device0/data/manifest.new")).unwrap();
    submit_file("plan", 0, "manifest version 2 is stored");
    submit_file("plan/archive/1", 1, "this device already has version 2");

    mesh.run_checked("plan . --out plan --replace 0 --new-epoch", 0, "Replaced: 0");
    submit_file("plan", 0, "manifest version 3 is stored");
    agent.kill_process();
    mesh.run_checked("agent device0", 4, "this key of device 0 is retired: manifest version 3");
}

#[tokio::test]
async fn every_submission_during_a_switch_gets_a_receipt() {
    let mesh = TestMesh::new(3);
    let agents = mesh.install_devices();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[0].address), 0, "is stored");
    let submit_until_switch = async || {
        while agents[2].client.get_status().await.unwrap().manifest_version == 1 {
            agents[2].submit_moisture(0.5).await;
        }
    };
    let clients = async { tokio::join!(submit_until_switch(), submit_until_switch(), submit_until_switch()) };
    tokio::time::timeout(crate::harness::TIMEOUT, clients).await.unwrap();
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.5, 1);
}

#[tokio::test]
async fn a_different_manifest_of_the_same_version_is_diagnosed() {
    let mesh = TestMesh::new(2);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.copy_directory("plan", "fork");
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    edit_lines(&mesh, "links.csv", |line| !line.starts_with('0'), "0,1,0,2\n");
    mesh.run_checked("plan . --out fork --set period=2h", 0, "Wrote fork");
    let mut agents = vec![mesh.install_device("0", "device0")];
    for (directory, expected_code, expected_text) in [
        ("1", "neighbor_key_mismatch", "its keys differ"),
        (
            "fork/devices/1",
            "neighbor_manifest_conflict",
            "version 2, which differs in: links, workflow settings.",
        ),
    ] {
        agents.truncate(1);
        agents.push(mesh.start_device(directory));
        for agent in &agents {
            let is_expected = |problem: &Problem| {
                problem.code == expected_code && problem.explanation.contains(expected_text)
            };
            let status = agent.wait_for_status(|status| status.problems.iter().any(is_expected)).await;
            assert!(status.problems.iter().all(|problem| !problem.remedy.contains("radio")), "{status:#?}");
        }
    }
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 3).await;
    mesh.start_mesh("plan", &agents[0]);
    agents[1].submit_moisture(0.5).await;
    agents[1].wait_for_status(|status| status.problems.is_empty()).await;
}

#[tokio::test]
async fn a_restart_under_a_copied_manifest_keeps_the_input_of_a_device_that_is_off() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    agents[3].submit_moisture(0.75).await;
    agents[0].wait_for_fresh_answer().await;
    agents.clear();
    mesh.run_checked("plan . --out plan", 0, "Manifest version 2");
    for directory in ["device0", "device1", "device2"] {
        fs::copy(mesh.get_path("plan/manifest.bin"), mesh.get_path(directory).join("manifest.bin")).unwrap();
        agents.push(mesh.start_device(directory));
    }
    let answer = agents[1].wait_for_fresh_answer().await;
    assert_settled(&answer, 0.5, 2);
    assert_eq!(json!(answer.absent), json!([3]));
}

#[tokio::test]
async fn devices_that_lose_the_new_manifest_do_not_vote_under_the_old_one() {
    let mesh = TestMesh::new(3);
    let mut agents = mesh.install_devices();
    agents[1].submit_moisture(0.25).await;
    mesh.run_checked("plan . --out plan", 0, "Manifest version 2");
    mesh.update_manifest("plan", &agents, 2).await;
    for agent in &agents {
        agent.wait_for_fresh_answer().await;
    }
    agents.clear();
    for directory in ["device0", "device1", "device2"] {
        fs::remove_file(mesh.get_path(directory).join("data/manifest.bin")).unwrap();
        agents.push(mesh.start_device(directory));
    }
    assert_eq!(agents[0].post_json("/v1/input?timeout_s=3", r#"{"moisture": 0.75}"#).status, 202);
    mesh.update_manifest("plan", &agents, 2).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.5, 2);
}

#[tokio::test]
async fn a_new_epoch_continues_without_a_quorum() {
    let mesh = TestMesh::new(6);
    let mut agents = mesh.install_devices();
    for (agent, moisture) in agents.iter().zip([0.25, 0.5, 0.75, 1.0, 1.0, 1.0]) {
        agent.submit_moisture(moisture).await;
    }
    agents.truncate(3);
    mesh.run_checked("plan . --out other --new-epoch", 1, "need an earlier plan");
    mesh.run_checked(
        "plan . --out plan --new-epoch --lost 9",
        1,
        "the lost device \"9\" is not in nodes.csv",
    );
    mesh.run_checked("plan . --out plan --new-epoch --lost 0 1 2 3 4 5", 1, "every device lost");
    mesh.run_checked("plan . --out plan --new-epoch --lost 2 3 4 5", 1, "common neighbor");
    // An epoch waits for every device that is not declared lost, and the operator's agent names them.
    mesh.run_checked("plan . --out plan --new-epoch --lost 3", 0, "New epoch");
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[0].address), 0, "is stored");
    let is_expected =
        |problem: &Problem| problem.code == "switch_pending" && problem.explanation.ends_with(": 4 5.");
    agents[0].wait_for_status(|status| status.problems.iter().any(is_expected)).await;
    mesh.run_checked("plan . --out plan --new-epoch --lost 3 4 5", 0, "New epoch");
    mesh.update_manifest("plan", &agents, 3).await;
    let suspension =
        format!("suspend 3 4 5 --key plan/daily.key --timeout-s 60 --agent {}", agents[0].address);
    mesh.run_checked(&suspension, 0, "suspended devices: 3, 4, 5");
    assert_settled(&agents[1].wait_for_fresh_answer().await, 0.5, 3);
}

#[tokio::test]
async fn a_plan_whose_new_period_has_begun_is_refused_until_it_is_planned_again() {
    let mesh = TestMesh::with_settings(3, &[]);
    mesh.run_checked("plan . --out plan --set period=1s", 0, "Wrote plan");
    let agents = ["0", "1", "2"].map(|name| mesh.install_device(name, &format!("device{name}")));
    mesh.start_mesh("plan", &agents[0]);
    mesh.run_checked("plan . --out plan --set period=2s --schedule-delay 0s", 0, "the period of 2 s starts");
    tokio::time::sleep(std::time::Duration::from_secs(3)).await;
    let update = format!("update-manifest plan --agent {}", agents[0].address);
    mesh.run_checked(&update, 1, "--running-version 1");
    mesh.run_checked("plan . --out plan --set period=2s", 0, "Manifest version 3");
    mesh.run_checked(&update, 1, "--running-version 1");
    mesh.run_checked("plan . --out plan --set period=2s --running-version 1", 0, "the period of 2 s starts");
    mesh.update_manifest("plan", &agents, 4).await;
    mesh.run_checked("plan . --out plan --set period=3s --running-version 2", 0, "Manifest version 5");
    mesh.run_checked(&update, 1, "--running-version 4");
    // Version 2 has another period for the cycles that version 4 binds.
    agents[0].submit_moisture(0.25).await;
    agents[0].wait_for_fresh_answer().await;
    mesh.run_checked(&format!("{update} --renumber"), 1, "lacks the schedule of version 4");
    mesh.run_checked(
        "plan . --out plan --set period=3s --running-version 4 --schedule-delay 0s",
        0,
        "Manifest version 6",
    );
    mesh.run_checked(&update, 1, "--running-version 4");
    mesh.run_checked(&format!("{update} --renumber"), 0, "is stored");
}

#[tokio::test]
async fn a_plan_whose_transfer_outlasts_its_schedule_delay_is_refused() {
    let mesh = TestMesh::new(2);
    let plan = "plan . --out plan --set radio_profile=wisun_fsk_50";
    mesh.run_checked(&format!("{plan} --set period=20s"), 0, "Wrote plan");
    let agent = mesh.install_device("0", "device0");
    // The keys of 1,000 further devices take minutes to spread.
    let append_rows = |name, rows: String| {
        let path = mesh.get_path(name);
        std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + &rows).unwrap();
    };
    append_rows(
        "nodes.csv",
        (2..1002).map(|index| format!("{index},127.0.0.1:{}\n", 20_000 + index)).collect(),
    );
    append_rows("links.csv", (2..1002).map(|index| format!("{},{index},0,1\n", index / 2)).collect());
    let update = format!("update-manifest plan --agent {}", agent.address);
    for (delay, expected_code, expected_text) in [("300s", 1, "--running-version 1"), ("24h", 0, "is stored")]
    {
        let options = format!("--set period=40s --schedule-delay {delay} --running-version 1");
        mesh.run_checked(&format!("{plan} {options}"), 0, "Wrote plan");
        mesh.run_checked(&update, expected_code, expected_text);
    }
}

#[tokio::test]
async fn a_switch_keeps_subscribed_values_unless_their_key_is_replaced() {
    let mesh = TestMesh::new(7);
    let agents = mesh.install_devices();
    agents[1].submit_moisture(0.5).await;
    let read_note = async |publisher: usize, timeout_s| {
        let options = ReadOptions { after: None, timeout_s };
        let result = agents[1].client.read_value(&publisher.to_string(), "note", &options).await;
        result.ok().map(|report| report.value.get().to_string())
    };
    let publishers = [1, 2, 3];
    for publisher in publishers {
        mesh.run_checked(&format!("publish note {publisher} --agent {}", agents[publisher].address), 0, "");
        assert_eq!(read_note(publisher, 30.0).await, Some(publisher.to_string()));
        agents[publisher].client.delete_tag("note").await.unwrap();
    }
    // Retiring device 0 renumbers the publishers.
    edit_lines(&mesh, "nodes.csv", |line| !line.starts_with('0'), "");
    edit_lines(&mesh, "links.csv", |line| !line.starts_with(['0', '6']), "6,1,0,1\n");
    mesh.run_checked("plan . --out plan --replace 3", 0, "Retired: 0");
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[1].address), 0, "is stored");
    let renew_until_switch = async {
        while agents[1].client.get_status().await.unwrap().manifest_version == 1 {
            for publisher in publishers {
                read_note(publisher, 0.0).await;
            }
        }
    };
    tokio::time::timeout(crate::harness::TIMEOUT, renew_until_switch).await.unwrap();
    for (publisher, expected) in publishers.into_iter().zip([Some("1"), Some("2"), None]) {
        assert_eq!(read_note(publisher, 0.0).await.as_deref(), expected);
    }
    let version = agents[1].client.read_value("2", "note", &ReadOptions::default()).await.unwrap().version;
    mesh.run_checked(&format!("publish note 9 --agent {}", agents[2].address), 0, "");
    let options = ReadOptions { after: Some(version.to_string()), timeout_s: 30.0 };
    assert_eq!(agents[1].client.read_value("2", "note", &options).await.unwrap().value.get(), "9");
}

#[tokio::test]
async fn the_last_settled_answer_outlasts_switches() {
    let mesh = TestMesh::new(1);
    let agents = mesh.install_devices();
    agents[0].submit_moisture(0.5).await;
    let stage = agents[0].wait_for_fresh_answer().await.stage;
    // The stored input lacks the added field, so the stage stays partial.
    edit_lines(&mesh, "workflow.toml", |_| true, "[[input]]\nname = \"depth\"\nminimum = 0\nmaximum = 1\n");
    for version in [2, 3] {
        mesh.run_checked("plan . --out plan --drop-inputs", 0, "Wrote plan");
        mesh.update_manifest("plan", &agents, version).await;
        assert_settled(&agents[0].client.get_answer(&stage).await.unwrap().last_settled.unwrap(), 0.5, 1);
    }
}
