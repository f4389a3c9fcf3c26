//! An acknowledged order survives a recovery that has lost the latest decision.

use std::fs;

use crate::harness::{TestAgent, TestMesh};

/// Submits an input at every agent, and returns the parameter `name` of the next settled round.
async fn fetch_parameter(agents: &[TestAgent], name: &str) -> Option<f64> {
    for agent in agents {
        agent.submit_moisture(0.25).await;
    }
    agents[0].wait_for_fresh_answer().await.parameters[name]
}

#[tokio::test]
async fn a_cap_survives_an_unsubmitted_removal_and_a_new_epoch() {
    let mesh = TestMesh::new(4);
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    let cap_parameter = "\n[[parameter]]\nname = \"cap_m3\"\nminimum = 0\ndefault = 9\n";
    let write_workflow = |suffix| fs::write(mesh.get_path("workflow.toml"), format!("{workflow}{suffix}"));
    write_workflow(cap_parameter).unwrap();
    let mut agents = mesh.install_devices();
    let command = "set-parameter cap_m3=1 --key plan/daily.key --timeout-s 60";
    mesh.run_checked(&format!("{command} --agent {}", agents[0].address), 0, "saved");
    for suffix in ["", cap_parameter] {
        write_workflow(suffix).unwrap();
        mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    }
    mesh.update_manifest("plan", &agents, 3).await;
    assert_eq!(fetch_parameter(&agents, "cap_m3").await, Some(1.0));
    agents.truncate(1);
    for name in 1..4 {
        fs::remove_dir_all(mesh.get_path(&format!("device{name}/data"))).unwrap();
        agents.push(mesh.start_device(&format!("device{name}")));
    }
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.update_manifest("plan", &agents, 4).await;
    assert_eq!(fetch_parameter(&agents, "cap_m3").await, Some(1.0));
}

#[tokio::test]
async fn replacing_a_quorum_keeps_a_quota_that_was_set_during_a_rotation() {
    let mesh = TestMesh::new(4);
    let mut agents = mesh.install_devices();
    let address = agents[0].address;
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, None);
    agents[0].wait_for_status(|status| status.is_in_contact && !status.is_catching_up).await;
    mesh.run_checked(&format!("rotate-key daily plan --agent {address}"), 0, "Wrote manifest");
    let command = "set-parameter quota_m3=2 --key plan/archive/1/daily.key --timeout-s 60";
    mesh.run_checked(&format!("{command} --agent {address}"), 0, "saved");
    mesh.update_manifest("plan", &agents, 2).await;
    assert_eq!(fetch_parameter(&agents, "quota_m3").await, Some(2.0));
    agents.truncate(1);
    mesh.run_checked("plan . --out plan --replace 1 --replace 2 --replace 3", 0, "Replaced");
    agents.extend(["1", "2", "3"].map(|name| mesh.install_device(name, &format!("replacement{name}"))));
    mesh.update_manifest("plan", &agents, 3).await;
    let quota = fetch_parameter(&agents, "quota_m3").await;
    assert_eq!(quota, Some(2.0), "the quota is lost");
}
