//! A local write acknowledges an input only while the mesh runs without replicas.

use std::fs;

use nexmoor_core::manifest::SignedManifest;

use crate::harness::{TestAgent, TestMesh, assert_settled};

fn post_input(agent: &TestAgent) -> u16 {
    agent.post_json("/v1/input?timeout_s=1", r#"{"moisture": 0.5}"#).status
}

#[tokio::test]
async fn a_new_device_acknowledges_nothing_before_the_switch() {
    let mesh = TestMesh::new(4);
    let plan = "plan . --out plan --set input_replicas=0";
    mesh.run_checked(plan, 0, "Wrote plan");
    let mut agents = ["0", "1", "2", "3"].map(|name| mesh.install_device(name, &format!("device{name}")));
    mesh.start_mesh("plan", &agents[0]);
    agents[0].submit_moisture(0.25).await;
    agents[0].wait_for_fresh_answer().await;
    agents[3].kill_process();
    mesh.run_checked(&format!("{plan} --replace 3"), 0, "Replaced: 3");
    agents[3] = mesh.install_device("3", "replacement3");
    assert_eq!(post_input(&agents[3]), 503);
    mesh.update_manifest("plan", &agents, 2).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.375, 2);
    agents[3].submit_moisture(0.5).await;
}

#[tokio::test]
async fn a_device_of_the_first_plan_acknowledges_alone_if_it_is_installed_from_a_later_one() {
    // Of 20 devices, some are outside the first council.
    for (device_count, options) in [(20, ""), (4, " --replace 0")] {
        let mesh = TestMesh::new(device_count);
        let plan = "plan . --out plan --set input_replicas=0";
        mesh.run_checked(plan, 0, "Wrote plan");
        mesh.run_checked(&format!("{plan}{options}"), 0, "Manifest version 2");
        let install_device = |name: usize| mesh.install_device(&name.to_string(), &format!("device{name}"));
        let agents = Vec::from_iter((0..device_count).map(install_device));
        assert_eq!(post_input(&agents[1]), 503);
        mesh.start_mesh("plan", &agents[0]);
        for agent in &agents {
            agent.wait_for_status(|status| !status.is_catching_up).await;
        }
        drop(agents);
        for name in 1..device_count {
            let agent = mesh.start_device(&format!("device{name}"));
            let reply = agent.post_json("/v1/input?timeout_s=10", r#"{"moisture": 0.5}"#);
            assert_eq!(reply.status, 200, "device {name} of {device_count}");
        }
    }
}

#[tokio::test]
async fn a_wiped_device_acknowledges_nothing_until_a_round_has_confirmed_it() {
    let mesh = TestMesh::with_settings(3, &[("input_replicas", "0")]);
    mesh.start_agents()[0].wait_for_status(|status| !status.is_catching_up).await;
    fs::remove_dir_all(mesh.get_path("0/data")).unwrap();
    for _ in 0..2 {
        assert_eq!(post_input(&mesh.start_agent(0)), 503);
    }
}

#[tokio::test]
async fn a_wiped_device_acknowledges_locally_once_a_round_has_confirmed_it() {
    let mesh = TestMesh::with_settings(4, &[("input_replicas", "0")]);
    let mut agents = mesh.start_agents();
    for agent in &agents {
        agent.wait_for_status(|status| !status.is_catching_up).await;
    }
    agents[0].kill_process();
    fs::remove_dir_all(mesh.get_path("0/data")).unwrap();
    agents[0] = mesh.start_agent(0);
    agents[0].submit_moisture(0.25).await;
    agents.truncate(1);
    assert_eq!(post_input(&agents[0]), 200);
    agents.clear();
    assert_eq!(post_input(&mesh.start_agent(0)), 200);
}

#[tokio::test]
async fn a_submission_that_does_not_wait_is_acknowledged_with_its_write() {
    let mesh = TestMesh::with_settings(3, &[("input_replicas", "0")]);
    let agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    for index in 0..200 {
        let body = format!(r#"{{"moisture": 0.{index:03}}}"#);
        assert_eq!(agents[0].post_json("/v1/input?timeout_s=0", &body).status, 200, "submission {index}");
    }
}

/// Under a later plan with replicas, no round would wait for the input that such a device acknowledges.
#[test]
fn a_restored_device_acknowledges_under_no_former_rule_since_no_plan_changes_it() {
    for (earlier, planned) in [(0, 9), (9, 0)] {
        let mesh = TestMesh::new(3);
        mesh.run_checked(&format!("plan . --out plan --set input_replicas={earlier}"), 0, "Wrote plan");
        let error = format!("input_replicas cannot change from {earlier} to {planned}");
        for options in ["", " --new-epoch --drop-inputs"] {
            mesh.run_checked(
                &format!("plan . --out plan --set input_replicas={planned}{options}"),
                1,
                &error,
            );
        }
    }
}

/// An earlier release may have planned the change.
#[tokio::test]
async fn a_running_mesh_refuses_a_manifest_without_its_replicas() {
    let mesh = TestMesh::new(3);
    let agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    let mut manifest = mesh.plan.mesh.get_manifest().clone();
    manifest.version = 2;
    manifest.workflow.policy.input_replicas = 0;
    let signed = SignedManifest::sign(&manifest, &mesh.plan.operator_key, <[u8]>::len).unwrap();
    let error = agents[0].client.update_manifest(signed.get_bytes().into()).await.unwrap_err();
    assert!(error.to_string().contains("input_replicas cannot change from 9 to 0"), "{error}");
}
