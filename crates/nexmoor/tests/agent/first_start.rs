//! Only `nexmoor start` starts a log, and only once.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::{fs, io, thread};

use nexmoor::agent::types::{StatusReport, WaitOptions};
use serde_json::{Value, json};

use crate::harness::{TestAgent, TestMesh, assert_settled, has_problem};

/// Asserts that every agent names the council and the remedy, and that none is settled.
async fn assert_log_stalls(agents: &[TestAgent]) {
    let options = WaitOptions { fresh: true, timeout_s: 5.0, min_round: 0 };
    agents[0].client.wait_for_answer("mean", options).await.unwrap_err();
    for agent in agents {
        let status = agent
            .wait_for_status(|status| has_problem(status, "log_stalled") && !status.answers[0].is_settled())
            .await;
        let problem = status.problems.iter().find(|problem| problem.code == "log_stalled").unwrap();
        let members: Vec<_> = status.council.unwrap().members.iter().map(ToString::to_string).collect();
        assert!(problem.explanation.contains(&members.join(", ")) && problem.explanation.contains("wiped"));
        assert!(problem.remedy.contains("--new-epoch"));
        let has_failed_link = status.neighbors.iter().any(|neighbor| !neighbor.is_responsive);
        assert!(has_failed_link || status.problems.iter().all(|problem| !problem.remedy.contains("radio")));
    }
}

/// Asserts that every agent names the command and the epoch, and that none is settled.
async fn assert_not_started(agents: &[TestAgent]) {
    let options = WaitOptions { fresh: true, timeout_s: 5.0, min_round: 0 };
    agents[0].client.wait_for_answer("mean", options).await.unwrap_err();
    for agent in agents {
        let status = agent.client.get_status().await.unwrap();
        let problem = status.problems.iter().find(|problem| problem.code == "not_started").unwrap();
        assert!(problem.remedy.contains("nexmoor start") && problem.remedy.contains("--new-epoch"));
        assert_eq!(status.log_id, None);
    }
    let response = agents[0].post_json("/v1/input?timeout_s=0", r#"{"moisture": 0.25}"#);
    response.assert_error(503, "not_started");
    assert!(response.body.contains("nexmoor start"));
    assert_never_settled(agents).await;
}

fn format_start(plan_path: &str, agent: &TestAgent) -> String {
    format!("start {plan_path} --agent {}", agent.address)
}

fn read_record(mesh: &TestMesh, plan_path: &str) -> Value {
    serde_json::from_slice(&fs::read(mesh.get_path(&format!("{plan_path}/start.json"))).unwrap()).unwrap()
}

/// Installs the devices with `names` from `plan`, each in a new directory whose name begins with `prefix`.
fn install_devices(mesh: &TestMesh, prefix: &str, names: std::ops::Range<u32>) -> Vec<TestAgent> {
    names.map(|name| mesh.install_device(&name.to_string(), &format!("{prefix}{name}"))).collect()
}

async fn assert_never_settled(agents: &[TestAgent]) {
    for agent in agents {
        let status = agent.client.get_status().await.unwrap();
        assert!(status.is_catching_up && status.answers[0].last_settled.is_none(), "{status:#?}");
    }
}

#[tokio::test]
async fn nine_wiped_disks_of_ten_stall_the_log_until_a_new_epoch() {
    check_nine_wiped_disks(false).await;
}

/// No neighbor tells the nine of the log, so only the lack of a start keeps them from founding another.
#[tokio::test]
async fn nine_wiped_disks_of_ten_stall_the_log_while_the_tenth_device_is_off() {
    check_nine_wiped_disks(true).await;
}

async fn check_nine_wiped_disks(is_survivor_off: bool) {
    let mesh = TestMesh::new(10);
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    fs::write(mesh.get_path("workflow.toml"), workflow.replace("\"1h\"", "\"10s\"")).unwrap();
    let mut agents = mesh.install_devices();
    for agent in &agents {
        agent.submit_moisture(0.25).await;
    }
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 10);
    agents[usize::from(!is_survivor_off)..].iter_mut().for_each(TestAgent::kill_process);
    for (index, agent) in agents.iter_mut().enumerate().skip(1) {
        fs::remove_dir_all(mesh.get_path(&format!("device{index}/data"))).unwrap();
        *agent = mesh.start_device(&format!("device{index}"));
    }
    if is_survivor_off {
        assert_not_started(&agents[1..]).await;
        agents[0] = mesh.start_device("device0");
    }
    agents[1].wait_for_status(|status| status.log_id.is_some()).await;
    agents[1].store_unconfirmed_moisture(1.0);
    assert_log_stalls(&agents).await;
    assert_never_settled(&agents[1..]).await;

    mesh.run_checked(&format_start("plan", &agents[1]), 1, "already started");
    let log_id = read_record(&mesh, "plan")["log_id"].clone();

    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[0].address), 0, "nexmoor start");
    mesh.run_checked(&format_start("plan", &agents[0]), 0, "Empty disks admitted: 9");
    mesh.sign_unknown_values("plan", &agents).await;
    assert_eq!(json!(agents[5].client.get_status().await.unwrap().log_id), log_id);
    agents[1].submit_moisture(0.25).await;
    assert_settled(&agents[5].wait_for_fresh_answer().await, 0.25, 10);
}

#[tokio::test]
async fn devices_that_are_reinstalled_learn_of_the_log_from_the_remaining_one() {
    let mesh = TestMesh::new(10);
    let mut agents = mesh.install_devices();
    agents[5].submit_moisture(0.25).await;
    agents[0].wait_for_fresh_answer().await;
    agents.truncate(1);
    let reinstall_device = |name: u32| mesh.install_device(&name.to_string(), &format!("new{name}"));
    let reinstalled: Vec<_> = (1..10).map(reinstall_device).collect();
    assert_log_stalls(&reinstalled).await;
    assert_never_settled(&reinstalled).await;
    fs::remove_file(mesh.get_path("plan/start.json")).unwrap();
    mesh.run_checked(&format_start("plan", &reinstalled[4]), 1, "--new-epoch");
}

#[tokio::test]
async fn devices_that_are_all_reinstalled_from_the_plan_of_an_operated_mesh_do_not_start_anew() {
    let mesh = TestMesh::new(4);
    mesh.install_devices()[0].submit_moisture(0.25).await;
    let agents = install_devices(&mesh, "new", 0..4);
    mesh.run_checked(&format_start("plan", &agents[0]), 1, "--new-epoch");
    let replay = json!({ "signed_start": read_record(&mesh, "plan")["signed_start"] }).to_string();
    assert_not_started(&agents).await;
    let response = agents[0].send_request("PUT /v1/start", "Content-Type: application/json\r\n", &replay);
    assert_eq!(response.status, 200);
    assert_log_stalls(&agents).await;
    assert_never_settled(&agents).await;
    drop(agents);
    mesh.run_checked("plan . --out plan", 0, "Manifest version 2");
    let agents = install_devices(&mesh, "newer", 0..4);
    mesh.run_checked(&format_start("plan", &agents[0]), 1, "--new-epoch");
}

#[tokio::test]
async fn a_mesh_whose_disks_are_all_wiped_or_damaged_does_not_start_anew() {
    let mesh = TestMesh::new(4);
    mesh.start_agents()[0].submit_moisture(0.25).await;
    for index in 0..3 {
        fs::remove_dir_all(mesh.get_path(&format!("{index}/data"))).unwrap();
    }
    for path in ["3/data/state.0", "3/data/state.1"] {
        fs::write(mesh.get_path(path), [0x5a; 8192]).unwrap();
    }
    assert_not_started(&mesh.start_agents()).await;
}

#[tokio::test]
async fn a_dead_council_is_named_by_the_remaining_agents() {
    let mesh = TestMesh::with_settings(6, &[("period", "10s")]);
    let mut agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    agents.truncate(3);
    assert_log_stalls(&agents).await;
    let _others = [3, 4, 5].map(|index| mesh.start_agent(index));
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
    agents[0].wait_for_status(|status| !has_problem(status, "log_stalled")).await;
}

#[tokio::test]
async fn a_mesh_runs_only_after_its_start_and_refuses_a_second_one() {
    let mesh = TestMesh::new(3);
    mesh.run_checked("plan . --out plan", 0, "nexmoor start");
    // A mesh that has never run may be planned again.
    mesh.run_checked("plan . --out plan", 0, "Manifest version 2");
    let agents = install_devices(&mesh, "device", 0..3);
    assert_not_started(&agents).await;
    mesh.run_checked(&format_start(".", &agents[0]), 1, "not the plan's manifest");
    mesh.run_checked(&format_start("plan", &agents[0]), 0, "3 of the council's 3 members");
    assert_settled(&agents[1].wait_for_fresh_answer().await, 0.25, 1);
    for agent in &agents {
        let status = agent.client.get_status().await.unwrap();
        assert_eq!(json!(status.log_id), read_record(&mesh, "plan")["log_id"]);
        assert!(!has_problem(&status, "not_started"));
    }
    let record = read_record(&mesh, "plan");
    mesh.run_checked(&format_start("plan", &agents[2]), 0, "continues log");
    assert_eq!(read_record(&mesh, "plan"), record);
    drop(agents);
    let agents = install_devices(&mesh, "new", 0..3);
    mesh.run_checked(&format_start("plan", &agents[2]), 1, "already started");
}

/// Returns the address of a proxy for `agent` that closes a connection in place of forwarding the signed start.
fn spawn_start_filter(agent: &TestAgent) -> SocketAddr {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), agent.address.to_string());
    let address = listener.local_addr().unwrap();
    thread::spawn(move || {
        for mut client in listener.incoming().flatten() {
            let mut server = TcpStream::connect(&target).unwrap();
            let (mut reader, mut writer) = (server.try_clone().unwrap(), client.try_clone().unwrap());
            thread::spawn(move || io::copy(&mut reader, &mut writer));
            thread::spawn(move || {
                let mut buffer = [0; 4096];
                while let Ok(length @ 1..) = client.read(&mut buffer)
                    && !buffer.starts_with(b"PUT /v1/start")
                    && server.write_all(&buffer[..length]).is_ok()
                {}
                client.shutdown(Shutdown::Both)
            });
        }
    });
    address
}

#[tokio::test]
async fn a_start_that_no_device_has_stored_before_a_power_failure_is_sent_again() {
    let mesh = TestMesh::new(3);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    let agents = install_devices(&mesh, "device", 0..3);
    let output = mesh.run_command(&format!("start plan --agent {}", spawn_start_filter(&agents[0])));
    assert!(!output.status.success());
    let log_id = read_record(&mesh, "plan")["log_id"].clone();
    drop(agents);
    let agents = ["device0", "device1", "device2"].map(|directory| mesh.start_device(directory));
    mesh.run_checked(&format_start("plan", &agents[0]), 0, "3 of the council's 3 members");
    agents[1].submit_moisture(0.25).await;
    assert_eq!(json!(agents[1].client.get_status().await.unwrap().log_id), log_id);
    drop(agents);
    let agents = install_devices(&mesh, "new", 0..3);
    mesh.run_checked(&format_start("plan", &agents[0]), 1, "already started");
}

#[tokio::test]
async fn a_start_without_a_quorum_signs_nothing_and_a_later_member_joins_by_a_round() {
    let mesh = TestMesh::new(3);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    let mut agents = install_devices(&mesh, "device", 0..1);
    mesh.run_checked(&format!("{} --timeout-s 0", format_start("plan", &agents[0])), 1, "did not reply");
    assert!(!mesh.get_path("plan/start.json").exists());
    agents.extend(install_devices(&mesh, "device", 1..2));
    mesh.run_checked(&format_start("plan", &agents[0]), 0, "2 of the council's 3 members");
    // The start survives a power failure.
    drop(agents);
    let mut agents = Vec::from(["device0", "device1"].map(|directory| mesh.start_device(directory)));
    agents.extend(install_devices(&mesh, "device", 2..3));
    agents[2].submit_moisture(0.25).await;
    agents[0].kill_process();
    agents[2].submit_moisture(0.5).await;
}

#[tokio::test]
async fn an_idle_mesh_that_loses_its_quorum_before_reinstalled_members_join_accepts_an_epoch() {
    let mesh = TestMesh::new(6);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    let mut agents = install_devices(&mesh, "device", 0..6);
    mesh.start_mesh("plan", &agents[0]);
    // The start lists these two, so their second disks do not vote as those of late members would.
    agents.truncate(4);
    agents[0].submit_moisture(0.25).await;
    agents[0].wait_for_fresh_answer().await;
    agents.truncate(3);
    agents.extend(install_devices(&mesh, "new", 4..6));
    mesh.run_checked("plan . --out plan --new-epoch --lost 3", 0, "New epoch");
    // The latest round lists the reinstalled members as absent, so this attempt may be refused.
    if !mesh.run_command(&format!("update-manifest plan --agent {}", agents[0].address)).status.success() {
        agents[0].wait_for_status(|status| status.is_log_stalled).await;
    }
    mesh.update_manifest("plan", &agents, 2).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn a_second_start_from_a_copy_of_the_plan_is_a_conflict_at_both_ends_of_a_link() {
    let mesh = TestMesh::new(4);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.copy_directory("plan", "copy");
    let agents = install_devices(&mesh, "device", 0..4);
    mesh.start_mesh("plan", &agents[0]);
    agents[0].submit_moisture(0.25).await;
    drop(agents);
    let reinstalled = install_devices(&mesh, "new", 1..4);
    mesh.start_mesh("copy", &reinstalled[0]);
    let survivor = mesh.start_device("device0");
    let has_conflict = |status: &StatusReport| has_problem(status, "log_conflict");
    reinstalled[0].wait_for_status(has_conflict).await;
    reinstalled[0].submit_moisture(0.75).await;
    let status = survivor.wait_for_status(has_conflict).await;
    assert_eq!(json!(status.log_id), read_record(&mesh, "plan")["log_id"]);
    assert_never_settled(std::slice::from_ref(&survivor)).await;
    mesh.run_checked(&format_start("plan", &reinstalled[0]), 1, "belongs to log");

    let submit_start = |signed_start: &Value| {
        let body = json!({ "signed_start": signed_start }).to_string();
        survivor.send_request("PUT /v1/start", "Content-Type: application/json\r\n", &body)
    };
    submit_start(&read_record(&mesh, "copy")["signed_start"]).assert_error(409, "log_conflict");
    submit_start(&json!("00")).assert_error(422, "invalid_start");
    let other_mesh = TestMesh::new(1);
    other_mesh.start_agents();
    submit_start(&read_record(&other_mesh, ".")["signed_start"]).assert_error(403, "bad_signature");
}

#[tokio::test]
async fn a_mesh_of_two_needs_an_epoch_after_the_loss_of_a_disk_and_keeps_its_input() {
    let mesh = TestMesh::new(2);
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    fs::write(mesh.get_path("workflow.toml"), workflow.replace("\"1h\"", "\"10s\"")).unwrap();
    let mut agents = mesh.install_devices();
    agents[1].submit_moisture(0.25).await;
    agents.truncate(1);
    agents.extend(install_devices(&mesh, "new", 1..2));
    assert_log_stalls(&agents).await;
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.update_manifest("plan", &agents, 2).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn an_epoch_that_ran_without_a_start_is_not_started_after_a_later_loss_of_all_disks() {
    let mesh = TestMesh::new(3);
    let agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.run_checked(
        &format!("update-manifest plan --keep-values --agent {}", agents[0].address),
        0,
        "version 2",
    );
    assert_eq!(read_record(&mesh, "plan")["manifest_version"], 2);
    mesh.run_checked(&format_start("plan", &agents[0]), 0, "needs no empty disk");
    drop(agents);
    let agents = install_devices(&mesh, "new", 0..3);
    mesh.run_checked(&format_start("plan", &agents[0]), 1, "already started");
}
