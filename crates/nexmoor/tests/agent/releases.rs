//! Staged upgrades of running agents. `python/tests/upgrade_trial.py` repeats this with another link version and 60 agents.

use std::fs;
use std::time::Instant;

use nexmoor::agent::generate_secret;
use nexmoor::agent::types::StagingReport;

use crate::harness::{BINARY, TIMEOUT, TestAgent, TestMesh, assert_settled};

async fn wait_for_staging(agent: &TestAgent, is_expected: impl Fn(&StagingReport) -> bool) {
    let start = Instant::now();
    // The agent does not answer while it switches.
    while !agent.client.get_staging().await.is_ok_and(|report| is_expected(&report)) {
        assert!(start.elapsed() < 5 * TIMEOUT, "unexpected {:?}", agent.client.get_staging().await);
        tokio::time::sleep(TIMEOUT / 600).await;
    }
}

async fn wait_for_release(agent: &TestAgent) {
    wait_for_staging(agent, |report| report.upgrade.running.as_ref().is_some_and(|id| id.starts_with("1-")))
        .await;
}

#[tokio::test]
async fn all_agents_switch_to_a_release_with_their_inputs_and_one_that_was_off_follows() {
    let mesh = TestMesh::new(4);
    mesh.run_checked("plan . --out plan --set period=4s --set deadline=2s", 0, "Wrote plan");
    // An agent binds its API again after the switch, so the port must be fixed.
    let [second, third, ..] = generate_secret().unwrap();
    let start_device = |index: usize| {
        mesh.start_device(&format!(
            "plan/devices/{index} --api-address 127.{second}.{third}.{}:7411",
            index + 3
        ))
    };
    let mut agents = Vec::from_iter((0..4).map(start_device));
    mesh.start_mesh("plan", &agents[0]);
    for (agent, moisture) in agents.iter().zip([0.1, 0.2, 0.3, 0.4]) {
        agent.submit_moisture(moisture).await;
    }
    agents[3].kill_process();

    let mut strip = mesh.build_command("strip");
    assert!(strip.env("PATH", env!("PATH")).args(["-o", "next", BINARY]).status().unwrap().success());
    mesh.run_checked("sign-release plan next", 0, "Wrote release 1-");
    let option = format!("--agent {}", agents[0].address);
    mesh.run_checked(&format!("activate-release plan {option}"), 1, "has no staged release");
    mesh.run_checked(&format!("stage-release plan/releases/1.release {option}"), 0, "is staged");
    wait_for_staging(&agents[0], |report| report.unstaged_devices.len() == 1).await;
    // The command refuses until a round has shown that device 3 is down.
    let start = Instant::now();
    while let output = mesh.run_command(&format!("activate-release plan {option}"))
        && output.status.code() == Some(1)
    {
        let is_expected = String::from_utf8_lossy(&output.stderr).contains("have not staged the release: 3.");
        assert!(is_expected && start.elapsed() < TIMEOUT, "{output:?}");
    }
    for agent in &agents[..3] {
        wait_for_release(agent).await;
    }
    assert_settled(&agents[1].wait_for_fresh_answer().await, 0.25, 4);

    // Both start from the installed executable.
    agents[2].kill_process();
    agents.splice(2.., [2, 3].map(start_device));
    assert!(agents[2].client.get_status().await.unwrap().upgrade.running.is_some());
    wait_for_release(&agents[3]).await;
    agents[3].submit_moisture(0.8).await;
    assert_settled(&agents[3].wait_for_fresh_answer().await, 0.35, 4);
}

#[tokio::test]
async fn a_release_is_refused_for_a_wrong_key_architecture_or_program() {
    let mesh = TestMesh::new(2);
    let agents = mesh.install_devices();
    let mut executable = fs::read("/bin/true").unwrap();
    fs::write(mesh.get_path("native"), &executable).unwrap();
    // The field e_machine, for Motorola 68000.
    executable[18..20].copy_from_slice(&4_u16.to_ne_bytes());
    fs::write(mesh.get_path("foreign"), executable).unwrap();
    mesh.run_checked("sign-release plan nodes.csv", 1, "nodes.csv is not a readable ELF executable");
    mesh.run_checked("sign-release plan native native", 1, "each for another architecture");
    mesh.run_checked(
        "sign-release plan native --recovery-key plan/operator.key",
        1,
        "not the mesh's recovery key",
    );
    mesh.run_checked("plan . --out other", 0, "Wrote other");
    for arguments in ["other native", "plan foreign", "plan native"] {
        mesh.run_checked(&format!("sign-release {arguments}"), 0, "Wrote release");
    }
    mesh.run_checked("sign-release plan native --number 2", 1, "2.release");
    let cases = [
        ("plan/operator.key", "is not a release"),
        ("other/releases/1.release", "not signed by this mesh's recovery key"),
        ("plan/releases/1.release", "only for 68k"),
        ("plan/releases/2.release", "did not confirm that it reads this device's files"),
    ];
    for (path, expected_text) in cases {
        mesh.run_checked(&format!("stage-release {path} --agent {}", agents[0].address), 1, expected_text);
    }
    mesh.run_checked(&format!("stage-release --agent {}", agents[0].address), 0, "no release is staged");
}
