//! Only devices that have never run found the log.

use std::fs;

use nexmoor::agent::types::WaitOptions;

use crate::harness::{BINARY, TestAgent, TestMesh, assert_settled, has_problem};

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

/// No neighbor tells the nine of the log, so only their lack of tokens keeps them from founding another.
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
    agents[1].store_unconfirmed_moisture(1.0);
    if is_survivor_off {
        assert_log_stalls(&agents[1..]).await;
        agents[0] = mesh.start_device("device0");
    }
    assert_log_stalls(&agents).await;
    assert_never_settled(&agents[1..]).await;

    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[1].submit_moisture(0.25).await;
    assert_settled(&agents[5].wait_for_fresh_answer().await, 0.25, 10);
}

#[tokio::test]
async fn devices_that_are_reinstalled_with_copied_tokens_learn_of_the_log_from_the_remaining_one() {
    let mesh = TestMesh::new(10);
    let mut agents = mesh.install_devices();
    agents[5].submit_moisture(0.25).await;
    agents[0].wait_for_fresh_answer().await;
    agents.truncate(1);
    let reinstall_device = |name: u32| mesh.install_device(&name.to_string(), &format!("new{name}"));
    let reinstalled: Vec<_> = (1..10).map(reinstall_device).collect();
    assert_log_stalls(&reinstalled).await;
    assert_never_settled(&reinstalled).await;
}

#[tokio::test]
async fn devices_that_are_all_reinstalled_from_the_plan_of_an_operated_mesh_do_not_start_anew() {
    let mesh = TestMesh::new(4);
    let agents = mesh.install_devices();
    let set_quota = format!("set-parameter quota_m3=2 --key plan/daily.key --agent {}", agents[0].address);
    mesh.run_checked(&set_quota, 0, "saved");
    // The token of a device that no running manifest has yet stays.
    mesh.copy_directory("plan", "earlier_plan");
    mesh.run_checked("plan . --out plan --replace 2", 0, "Replaced: 2");
    mesh.run_checked(&set_quota, 0, "saved");
    assert!(mesh.get_path("plan/devices/2/first-start").exists());
    drop(agents);
    let agents = [0, 1, 2, 3].map(|name| mesh.start_device(&format!("earlier_plan/devices/{name}")));
    agents[0].store_unconfirmed_moisture(0.25);
    assert_log_stalls(&agents).await;
    assert_never_settled(&agents).await;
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
    let agents = mesh.start_agents();
    assert_log_stalls(&agents).await;
    assert_never_settled(&agents).await;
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
async fn a_crash_at_any_step_of_the_first_start_still_founds_the_log() {
    let mesh = TestMesh::new(3);
    // Device 0 crashes inside its first write, device 1 before it removes the token, and device 2 after that.
    fs::create_dir(mesh.get_path("0/data")).unwrap();
    fs::write(mesh.get_path("0/data/state.0"), [0x5a; 100]).unwrap();
    let token = fs::read(mesh.get_path("1/first-start")).unwrap();
    for index in [1, 2] {
        mesh.start_agent(index).store_moisture(0.25);
        assert!(!mesh.get_path(&format!("{index}/first-start")).exists());
    }
    fs::write(mesh.get_path("1/first-start"), token).unwrap();
    let agents = mesh.start_agents();
    agents[0].submit_moisture(0.25).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 3);
    assert!(["0/first-start", "1/first-start"].iter().all(|path| !mesh.get_path(path).exists()));
}

#[tokio::test]
async fn a_plan_without_tokens_starts_only_after_init() {
    let mesh = TestMesh::new(3);
    // The token of another device does not count.
    fs::copy(mesh.get_path("0/first-start"), mesh.get_path("1/first-start")).unwrap();
    fs::rename(mesh.get_path("0/first-start"), mesh.get_path("2/first-start")).unwrap();
    let agents = mesh.start_agents();
    assert_log_stalls(&agents).await;
    assert_never_settled(&agents).await;
    drop(agents);
    mesh.run_checked("init 0", 1, "an agent has already run");
    let start_device = |index| {
        let arguments = format!("{index} --data-directory state{index}");
        mesh.run_checked(&format!("init {arguments}"), 0, "first");
        mesh.start_device(&arguments)
    };
    let agents = [0, 1, 2].map(start_device);
    agents[0].submit_moisture(0.25).await;
    assert!(!mesh.get_path("state0/first-start").exists());
}

#[tokio::test]
async fn a_plan_issues_a_token_only_with_new_keys() {
    let mesh = TestMesh::new(3);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    // A mesh that has never run may be planned again.
    mesh.run_checked("plan . --out plan", 0, "Manifest version 2");
    let agents = ["0", "1", "2"].map(|name| mesh.start_device(&format!("plan/devices/{name}")));
    for agent in &agents {
        agent.submit_moisture(0.25).await;
    }
    drop(agents);
    mesh.run_checked("plan . --out plan --replace 2", 0, "Replaced: 2");
    let has_token = |name| mesh.get_path(&format!("plan/devices/{name}/first-start")).exists();
    assert_eq!([0, 1, 2].map(has_token), [false, false, true]);
}

#[tokio::test]
async fn a_token_in_a_read_only_directory_counts_only_once_it_is_moved() {
    let mesh = TestMesh::new(1);
    let build_command = |script: &str| {
        let mut command = mesh.build_command("unshare");
        let script = format!("mount --bind -o ro 0 0 && {script}");
        command.args(["--map-root-user", "--mount", "sh", "-c", &script, BINARY]);
        command.env("PATH", std::env::var_os("PATH").unwrap_or_default());
        command
    };
    if !build_command("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: mount namespaces are not available");
    }
    let start_agent = |data_directory: &str| {
        TestAgent::spawn(&mut build_command(&format!(
            r#"exec "$0" agent 0 --json --data-directory {data_directory} "$@""#
        )))
    };
    let agents = [start_agent("lost")];
    assert_log_stalls(&agents).await;
    assert_never_settled(&agents).await;
    drop(agents);
    fs::create_dir(mesh.get_path("new")).unwrap();
    fs::rename(mesh.get_path("0/first-start"), mesh.get_path("new/first-start")).unwrap();
    start_agent("new").submit_moisture(0.25).await;
}
