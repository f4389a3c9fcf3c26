//! Plans from an older copy of the plan directory, from a stolen key, and for a mesh in which devices are down.

use std::fs;
use std::time::{Duration, SystemTime};

use nexmoor::agent::DeviceDirectory;
use nexmoor::agent::types::StatusReport;
use nexmoor_core::command::{Assignment, OperatorCommand};
use nexmoor_core::manifest::{Epoch, MAX_CHUNK_BYTES, SignedManifest};

use crate::harness::{TestAgent, TestMesh, assert_settled, has_problem};

/// Starts agents with an input, and copies `plan` to `backup`.
async fn start_mesh(device_count: usize) -> (TestMesh, Vec<TestAgent>) {
    let mesh = TestMesh::new(device_count);
    let agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    mesh.copy_directory("plan", "backup");
    (mesh, agents)
}

#[track_caller]
fn run_at_agent(mesh: &TestMesh, agent: &TestAgent, command: &str, expected_code: i32, expected_text: &str) {
    mesh.run_checked(&format!("{command} --agent {}", agent.address), expected_code, expected_text);
}

async fn rotate_key(mesh: &TestMesh, agents: &[TestAgent], role: &str, directory: &str, version: u32) {
    run_at_agent(mesh, &agents[0], &format!("rotate-key {role} {directory}"), 0, "Wrote manifest");
    mesh.update_manifest(directory, agents, version).await;
}

#[tokio::test]
async fn a_plan_from_a_backup_revives_no_daily_key_by_any_route() {
    let (mesh, mut agents) = start_mesh(2).await;
    rotate_key(&mesh, &agents, "daily", "plan", 2).await;
    (0..2).for_each(|_| mesh.run_checked("plan . --out backup", 0, "Wrote backup"));
    run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "could make a revoked key valid again");

    agents[1].kill_process();
    mesh.copy_directory("device1", "copied1");
    fs::copy(mesh.get_path("backup/manifest.bin"), mesh.get_path("copied1/manifest.bin")).unwrap();
    mesh.run_checked("agent copied1", 1, "could make a revoked key valid again");
    // A device without a stored manifest cannot tell, and offers the plan to its neighbor.
    fs::remove_dir_all(mesh.get_path("copied1/data")).unwrap();
    agents[1] = mesh.start_device("copied1");
    let status = agents[0].wait_for_status(|status| has_problem(status, "update_failed")).await;
    assert_eq!(status.manifest_version, 2);

    agents[1].kill_process();
    agents[1] = mesh.start_device("device1");
    let running = agents[0].client.get_signed_manifest().await.unwrap();
    DeviceDirectory::new(mesh.get_path("backup")).write_manifest(&running).unwrap();
    (0..2).for_each(|_| mesh.run_checked("plan . --out backup", 0, "Wrote backup"));
    mesh.update_manifest("backup", &agents, 4).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
    let command = "set-parameter quota_m3=9 --key backup/daily.key";
    run_at_agent(&mesh, &agents[0], command, 1, "not signed by this mesh's");
}

#[tokio::test]
async fn a_rotation_from_a_backup_leaves_no_other_operator_key_valid() {
    let (mesh, agents) = start_mesh(1).await;
    rotate_key(&mesh, &agents, "operator", "plan", 100_001).await;
    agents[0].wait_for_fresh_answer().await;
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup", 0, "version 100001");
    for _ in 0..2 {
        run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "`nexmoor rotate-key operator` again");
        mesh.run_checked("plan . --out backup", 0, "Wrote backup");
    }
    rotate_key(&mesh, &agents, "operator", "backup", 200_001).await;
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 1, "already has version 200001");
}

#[tokio::test]
async fn a_rotation_from_a_backup_revives_a_device_key_only_on_request() {
    let (mesh, mut agents) = start_mesh(3).await;
    agents.pop();
    mesh.run_checked("plan . --out plan --replace 2", 0, "Replaced: 2");
    agents.push(mesh.install_device("2", "replacement2"));
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].wait_for_fresh_answer().await;
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup", 0, "version 100001");
    run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "for these devices: 2.");
    run_at_agent(&mesh, &agents[0], "update-manifest backup --restore-devices", 0, "is stored");
}

#[tokio::test]
async fn a_rotation_frees_the_cycles_that_a_stolen_key_has_used() {
    let mesh = TestMesh::new(1);
    mesh.run_checked("plan . --out plan --set period=2s", 0, "Wrote plan");
    mesh.copy_directory("plan", "stolen");
    let agents = [mesh.install_device("0", "device0")];
    mesh.start_mesh("plan", &agents[0]);
    agents[0].submit_moisture(0.25).await;
    wait_for_binding(&agents[0], 1);
    // An epoch uses up the current cycle, which the thief has made long.
    mesh.run_checked(
        "plan . --out stolen --set period=24h --schedule-delay 0s --new-epoch",
        0,
        "Wrote stolen",
    );
    run_at_agent(
        &mesh,
        &agents[0],
        "update-manifest stolen --renumber --keep-values",
        0,
        "runs manifest version 2",
    );
    agents[0].wait_for_fresh_answer().await;
    run_at_agent(&mesh, &agents[0], "rotate-key operator plan", 0, "version 100001");
    run_at_agent(
        &mesh,
        &agents[0],
        "update-manifest plan --renumber --keep-values",
        0,
        "runs manifest version 100001",
    );
    wait_for_binding(&agents[0], 100_000 * 1_000_000_000);
}

#[tokio::test]
async fn a_change_that_needs_a_device_which_is_down_is_refused() {
    let (mesh, mut agents) = start_mesh(4).await;
    agents.pop();
    let is_unavailable = |status: &StatusReport| status.unavailable_devices.len() == 1;
    agents[0].wait_for_fresh_answer().await;
    agents[0].wait_for_status(is_unavailable).await;
    mesh.run_checked("plan . --out plan --replace 2", 0, "Replaced: 2");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 1, "the remaining ones that are down: 3;");
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
}

async fn check_continued_schedule(rotation_options: &str) {
    let mesh = TestMesh::new(1);
    mesh.run_checked("plan . --out plan --set period=4s", 0, "Wrote plan");
    mesh.copy_directory("plan", "stolen");
    let agents = [mesh.install_device("0", "device0")];
    mesh.start_mesh("plan", &agents[0]);
    agents[0].submit_moisture(0.25).await;
    mesh.run_checked("plan . --out stolen --set period=1s --schedule-delay 0s", 0, "Wrote stolen");
    run_at_agent(&mesh, &agents[0], "update-manifest stolen --renumber --wait", 0, "runs manifest version 2");
    agents[0].wait_for_fresh_answer().await;
    let stolen_segments = agents[0].client.get_mesh().await.unwrap().workflow.segments;
    rotate_key(&mesh, &agents, rotation_options, "plan", 100_001).await;
    let segments = agents[0].client.get_mesh().await.unwrap().workflow.segments;
    let (last, earlier) = segments.split_last().unwrap();
    assert_eq!((earlier, last.period_s), (&stolen_segments[..], 4.0));
}

#[tokio::test]
async fn a_rotation_continues_the_cycle_numbers_of_a_stolen_keys_shorter_period() {
    check_continued_schedule("operator").await;
}

#[tokio::test]
async fn a_rotation_that_drops_the_parameters_reads_the_running_mesh_too() {
    check_continued_schedule("operator --drop-parameters").await;
}

#[tokio::test]
async fn a_rotation_from_a_backup_retires_an_added_device_only_on_request() {
    let (mesh, mut agents) = start_mesh(3).await;
    let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
    for (name, row) in
        [("nodes.csv", format!("3,{}\n", socket.local_addr().unwrap())), ("links.csv", "0,3,0,1\n".into())]
    {
        fs::write(mesh.get_path(name), fs::read_to_string(mesh.get_path(name)).unwrap() + &row).unwrap();
    }
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    drop(socket);
    agents.push(mesh.install_device("3", "device3"));
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].wait_for_fresh_answer().await;
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup", 0, "version 100001");
    run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "would retire these devices of it: 3.");
    run_at_agent(&mesh, &agents[0], "update-manifest backup --restore-devices", 0, "is stored");
}

#[tokio::test]
async fn a_plan_starts_the_epoch_of_an_unsubmitted_one_only_on_request() {
    let (mesh, agents) = start_mesh(1).await;
    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 1, "inherits the new epoch of version 2");
    run_at_agent(
        &mesh,
        &agents[0],
        "update-manifest plan --start-epoch --keep-values",
        0,
        "runs manifest version 3",
    );
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 4).await;
}

#[tokio::test]
async fn an_agent_does_not_start_with_another_manifest_of_the_version_that_it_has_run() {
    let (mesh, mut agents) = start_mesh(1).await;
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].submit_moisture(0.5).await;
    agents[0].kill_process();
    mesh.run_checked("plan . --out backup --set rounds_per_device=9999", 0, "Wrote backup");
    let copy_manifest = |source: &str| {
        fs::copy(mesh.get_path(&format!("{source}/manifest.bin")), mesh.get_path("device0/manifest.bin"))
            .unwrap()
    };
    copy_manifest("backup");
    let assert_refused = || {
        let mut command = mesh.build_command("timeout");
        let output =
            command.args(["30", env!("CARGO_BIN_EXE_nexmoor"), "agent", "device0"]).output().unwrap();
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(message.contains("has run another manifest with version 2"), "{output:?}");
    };
    assert_refused();
    // A device whose manifests were all copied has only its state to tell them apart.
    fs::remove_file(mesh.get_path("device0/data/manifest.bin")).unwrap();
    assert_refused();
    copy_manifest("plan");
    assert_settled(&mesh.start_device("device0").wait_for_fresh_answer().await, 0.5, 1);
}

#[tokio::test]
async fn a_rotation_from_a_backup_drops_a_later_parameter_only_on_request() {
    let (mesh, agents) = start_mesh(1).await;
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    fs::write(mesh.get_path("workflow.toml"), workflow.clone() + "[[parameter]]\nname = 'cap'\n").unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    run_at_agent(&mesh, &agents[0], "set-parameter cap=1 --key plan/daily.key", 0, "saved");
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup", 1, "would remove cap=1");
    run_at_agent(
        &mesh,
        &agents[0],
        "rotate-key operator backup --drop-parameters",
        0,
        "version 2 in: parameters",
    );

    fs::write(mesh.get_path("workflow.toml"), workflow).unwrap();
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    run_at_agent(&mesh, &agents[0], "rotate-key daily plan", 0, "after the switch: cap=1");
}

#[tokio::test]
async fn the_period_of_an_unsubmitted_plan_does_not_take_effect() {
    let (mesh, agents) = start_mesh(1).await;
    mesh.run_checked("plan . --out plan --set period=4s --schedule-delay 2h", 0, "Wrote plan");
    let correction = "plan . --out plan --set period=30m --schedule-delay 4h";
    mesh.run_checked(correction, 0, "Wrote plan");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 1, "--running-version 1");
    mesh.run_checked(&format!("{correction} --running-version 1"), 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 4).await;
    let segments = agents[0].client.get_mesh().await.unwrap().workflow.segments;
    assert_eq!(Vec::from_iter(segments.iter().map(|segment| segment.period_s)), [3600.0, 1800.0]);
}

#[tokio::test]
async fn a_change_that_needs_a_suspended_device_which_is_down_is_refused() {
    let (mesh, mut agents) = start_mesh(4).await;
    agents.pop();
    run_at_agent(&mesh, &agents[0], "suspend 3 --key plan/daily.key --timeout-s 60", 0, "3");
    agents[0].wait_for_fresh_answer().await;
    agents[0].wait_for_status(|status| status.unavailable_devices.len() == 1).await;
    mesh.run_checked("plan . --out plan --replace 2", 0, "Replaced: 2");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 1, "the remaining ones that are down: 3;");
}

#[tokio::test]
async fn a_rotation_from_a_backup_changes_no_default_that_is_in_force() {
    let (mesh, agents) = start_mesh(1).await;
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    let plan_default = |default: u32| {
        let parameter = format!("[[parameter]]\nname = 'cap'\ndefault = {default}\n");
        fs::write(mesh.get_path("workflow.toml"), workflow.clone() + &parameter).unwrap();
        mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    };
    for (version, default) in [(2, 5), (3, 1)] {
        plan_default(default);
        mesh.update_manifest("plan", &agents, version).await;
        run_at_agent(
            &mesh,
            &agents[0],
            "rotate-key operator backup",
            1,
            &format!("would remove cap={default}"),
        );
        fs::copy(mesh.get_path("plan/manifest.bin"), mesh.get_path("backup/manifest.bin")).unwrap();
    }
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup", 0, "Wrote manifest");
}

#[tokio::test]
async fn a_rotation_from_a_backup_with_a_higher_version_reverts_no_default() {
    let (mesh, agents) = start_mesh(1).await;
    let workflow = fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    let plan_default = |default: u32, directory: &str| {
        let parameter = format!("[[parameter]]\nname = 'cap'\ndefault = {default}\n");
        fs::write(mesh.get_path("workflow.toml"), workflow.clone() + &parameter).unwrap();
        mesh.run_checked(&format!("plan . --out {directory}"), 0, "Wrote ");
    };
    plan_default(9, "plan");
    fs::copy(mesh.get_path("plan/manifest.bin"), mesh.get_path("backup/manifest.bin")).unwrap();
    (0..2).for_each(|_| plan_default(9, "backup"));
    plan_default(1, "plan");
    mesh.update_manifest("plan", &agents, 3).await;
    let output = mesh.run_command(&format!("rotate-key operator backup --agent {}", agents[0].address));
    assert!(!output.status.success(), "the rotation reverts the default");
    agents[0].wait_for_fresh_answer().await;
    run_at_agent(&mesh, &agents[0], "rotate-key daily backup", 1, "would remove cap=1");
    // An unsubmitted change that was planned from the running manifest is intended.
    plan_default(2, "plan");
    rotate_key(&mesh, &agents, "daily", "plan", 5).await;
    assert_eq!(agents[0].wait_for_fresh_answer().await.parameters["cap"], Some(2.0));
}

/// Runs version 2 with `running_options`. A backup's version 3 with `backup_options` must be refused by every route, and
/// the same plan must take effect once it follows the running manifest.
async fn check_reused_version(running_options: &str, backup_options: [&str; 2], expected_text: &str) {
    let (mesh, mut agents) = start_mesh(2).await;
    mesh.run_checked(format!("plan . --out plan {running_options}").trim(), 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].wait_for_fresh_answer().await;
    let plan_backup =
        |options: &str| mesh.run_checked(format!("plan . --out backup {options}").trim(), 0, "Wrote backup");
    backup_options.into_iter().for_each(plan_backup);
    run_at_agent(&mesh, &agents[0], "update-manifest backup --start-epoch --renumber", 1, expected_text);

    agents[1].kill_process();
    mesh.copy_directory("device1", "copied1");
    fs::copy(mesh.get_path("backup/manifest.bin"), mesh.get_path("copied1/manifest.bin")).unwrap();
    mesh.run_checked("agent copied1", 1, expected_text);
    fs::remove_dir_all(mesh.get_path("copied1/data")).unwrap();
    agents[1] = mesh.start_device("copied1");
    let status = agents[0].wait_for_status(|status| has_problem(status, "update_failed")).await;
    assert_eq!(status.manifest_version, 2);

    let running = agents[0].client.get_signed_manifest().await.unwrap();
    DeviceDirectory::new(mesh.get_path("backup")).write_manifest(&running).unwrap();
    agents[1].kill_process();
    agents[1] = mesh.start_device("device1");
    (0..2).for_each(|_| plan_backup(&format!("--accept-loss period {}", backup_options[0])));
    mesh.update_manifest("backup", &agents, 4).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn a_plan_from_a_backup_that_lacks_a_change_of_period_is_refused() {
    check_reused_version("--set period=48h", ["", ""], "does not descend from version 2").await;
}

#[tokio::test]
async fn an_epoch_whose_version_the_mesh_has_run_is_refused() {
    check_reused_version("", ["--new-epoch", ""], "does not descend from version 2").await;
}

#[tokio::test]
async fn a_drop_of_the_parameters_whose_version_the_mesh_has_run_is_refused() {
    let (mesh, agents) = start_mesh(1).await;
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    run_at_agent(&mesh, &agents[0], "rotate-key daily backup --drop-parameters", 0, "version 2");
    mesh.run_checked("plan . --out backup", 0, "Wrote backup");
    run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "does not descend from version 2");
}

/// Returns the first binding round that `agent` offers from `first_round` on.
fn wait_for_binding(agent: &TestAgent, first_round: u64) -> u64 {
    let deadline = std::time::Instant::now() + crate::harness::TIMEOUT;
    loop {
        match agent.post_json("/v1/binding/mean/wait?timeout_s=1", "").parse_body()["round"].as_u64() {
            Some(round) if round >= first_round => return round,
            _ => assert!(std::time::Instant::now() < deadline, "no binding round from {first_round} on"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Plans a period of 1 s into `plan` and `backup`, and then one of 1 h into `plan`. Returns once that has begun, with the
/// devices installed from version 1 and not started.
async fn plan_longer_period(device_count: usize) -> TestMesh {
    let mesh = TestMesh::new(device_count);
    mesh.run_checked("plan . --out plan --set period=1s", 0, "Wrote plan");
    mesh.copy_directory("plan", "backup");
    (0..device_count)
        .for_each(|name| mesh.copy_directory(format!("plan/devices/{name}"), format!("device{name}")));
    let get_unix_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap();
    let recovery_key = DeviceDirectory::new(mesh.get_path("device0")).read_identity().unwrap().recovery_key;
    // A planner that misses the boundary starts the period an hour later.
    for delay_s in 2.. {
        let start_s = get_unix_time().as_secs() + delay_s;
        let options =
            format!("--set period=1h --set schedule_offset={}s --schedule-delay 0s", start_s % 3600);
        fs::copy(mesh.get_path("backup/manifest.bin"), mesh.get_path("plan/manifest.bin")).unwrap();
        mesh.run_checked(&format!("plan . --out plan {options}"), 0, "Manifest version 2");
        let manifest = DeviceDirectory::new(mesh.get_path("plan")).read_manifest(&recovery_key).unwrap();
        let start_time = manifest.workflow.policy.get_segment(u64::MAX).start_time;
        if start_time.as_secs() == start_s {
            tokio::time::sleep(start_time.saturating_sub(get_unix_time())).await;
            break;
        }
    }
    mesh
}

#[tokio::test]
async fn a_plan_from_a_backup_with_its_own_change_of_period_binds_no_cycle_twice_by_any_route() {
    let mesh = plan_longer_period(2).await;
    let copy_manifest = |source: &str, target: &str| {
        let [source, target] = [source, target].map(|name| mesh.get_path(name).join("manifest.bin"));
        fs::copy(source, target).unwrap();
    };
    let mut agents = ["device0", "device1"].map(|name| {
        copy_manifest("plan", name);
        mesh.start_device(name)
    });
    mesh.start_mesh("plan", &agents[0]);
    agents[0].submit_moisture(0.25).await;
    let binding_round = wait_for_binding(&agents[0], 1);
    agents[1].submit_moisture(0.25).await;
    mesh.run_checked("plan . --out backup --set period=1s", 0, "Wrote backup");
    mesh.run_checked("plan . --out backup --set period=2s", 0, "Wrote backup");
    let expected_text = "does not descend from version 2";
    run_at_agent(&mesh, &agents[0], "update-manifest backup --renumber", 1, expected_text);

    agents[1].terminate_process();
    mesh.copy_directory("device1", "copied1");
    copy_manifest("backup", "copied1");
    mesh.run_checked("agent copied1", 1, expected_text);
    fs::remove_dir_all(mesh.get_path("copied1/data")).unwrap();
    agents[1] = mesh.start_device("copied1");
    let status = agents[0].wait_for_status(|status| has_problem(status, "update_failed")).await;
    assert_eq!(status.manifest_version, 2);

    agents[1].kill_process();
    agents[1] = mesh.start_device("device1");
    copy_manifest("plan", "backup");
    let command = "plan . --out backup --set period=2s --accept-loss schedule_offset";
    (0..2).for_each(|_| mesh.run_checked(command, 0, "Wrote backup"));
    mesh.update_manifest("backup", &agents, 4).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 2);
    assert_eq!(wait_for_binding(&agents[0], 1), binding_round);
}

#[tokio::test]
async fn the_former_schedule_ends_the_wait_after_a_late_switch_to_a_longer_period() {
    let mesh = plan_longer_period(1).await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    let agent = mesh.start_device("device0");
    mesh.start_mesh("backup", &agent);
    agent.submit_moisture(0.25).await;
    wait_for_binding(&agent, 1);
    run_at_agent(&mesh, &agent, "update-manifest plan --renumber --wait", 0, "runs manifest version 2");
    agent.wait_for_fresh_answer().await;
    let command = "plan . --out plan --set period=1h --running-version 1 --accept-loss schedule_offset";
    mesh.run_checked(command, 0, "Wrote plan");
    run_at_agent(&mesh, &agent, "update-manifest plan --renumber --wait", 0, "runs manifest version 3");
    wait_for_binding(&agent, 2_000_000_000);
}

#[tokio::test]
async fn a_device_takes_a_manifest_without_its_schedule_once_its_bound_cycle_has_ended() {
    let mesh = TestMesh::new(4);
    mesh.run_checked("plan . --out plan --set period=1s", 0, "Wrote plan");
    mesh.copy_directory("plan/devices", "installed");
    mesh.run_checked("plan . --out plan --set period=8s --schedule-delay 0s", 0, "Wrote plan");
    let mut agents = ["0", "1", "2", "3"].map(|name| {
        let directory = format!("device{name}");
        mesh.copy_directory(format!("installed/{name}"), &directory);
        mesh.install_device(name, &directory)
    });
    mesh.start_mesh("plan", &agents[0]);
    agents[0].submit_moisture(0.25).await;
    mesh.run_checked("plan . --out plan --set period=1s --running-version 1", 0, "Wrote plan");
    wait_for_binding(&agents[0], wait_for_binding(&agents[0], 1) + 1);
    agents[1].kill_process();
    fs::copy(mesh.get_path("plan/manifest.bin"), mesh.get_path("device1/data/manifest.bin")).unwrap();
    agents[1] = mesh.start_device("device1");
    agents[0].wait_for_status(|status| status.manifest_version == 3).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
}

const OFFLINE_ROTATION: &str = "rotate-key operator backup --drop-parameters";

/// Returns a stopped mesh that has lost device 3 in an epoch, which the rotation in `backup` lacks.
async fn plan_rotation_without_epoch() -> (TestMesh, Vec<TestAgent>) {
    let (mesh, mut agents) = start_mesh(4).await;
    agents.pop();
    mesh.run_checked("plan . --out plan --new-epoch --lost 3", 0, "New epoch");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].wait_for_fresh_answer().await;
    agents.iter_mut().for_each(TestAgent::kill_process);
    run_at_agent(&mesh, &agents[0], OFFLINE_ROTATION, 0, "version 100001");
    (mesh, agents)
}

fn start_devices(mesh: &TestMesh, indexes: std::ops::Range<usize>) -> Vec<TestAgent> {
    indexes.map(|index| mesh.start_device(&format!("device{index}"))).collect()
}

/// Returns the first version of the epoch that `agent` runs.
async fn fetch_epoch_version(mesh: &TestMesh, agent: &TestAgent) -> u32 {
    let recovery_key = DeviceDirectory::new(mesh.get_path("device0")).read_identity().unwrap().recovery_key;
    let bytes = agent.client.get_signed_manifest().await.unwrap();
    SignedManifest::decode(bytes, &recovery_key).unwrap().get_header().epoch_version
}

#[tokio::test]
async fn a_copied_rotation_that_lacks_the_running_epoch_is_refused() {
    let (mesh, _) = plan_rotation_without_epoch().await;
    let installed_path = mesh.get_path("device0/manifest.bin");
    fs::copy(mesh.get_path("backup/manifest.bin"), &installed_path).unwrap();
    mesh.run_checked("agent device0", 1, "has not read version 2, and lacks the lost devices");
    fs::copy(mesh.get_path("plan/manifest.bin"), &installed_path).unwrap();
    assert_settled(&start_devices(&mesh, 0..3)[0].wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn an_empty_disk_spreads_a_rotation_that_lacks_the_running_epoch_as_a_later_epoch() {
    let (mesh, _) = plan_rotation_without_epoch().await;
    fs::copy(mesh.get_path("backup/manifest.bin"), mesh.get_path("device1/manifest.bin")).unwrap();
    fs::remove_dir_all(mesh.get_path("device1/data")).unwrap();
    let agents = start_devices(&mesh, 0..3);
    agents[0].wait_for_status(|status| status.manifest_version > 2).await;
    // A lost device stops voting at the header of an epoch above its own version.
    assert_eq!(fetch_epoch_version(&mesh, &agents[0]).await, 100_001);
}

#[tokio::test]
async fn a_rotation_that_lacks_the_running_epoch_is_refused_until_it_has_read_any_agent() {
    let (mesh, mut agents) = plan_rotation_without_epoch().await;
    // Without the other devices, this agent is out of contact.
    agents[0] = mesh.start_device("device0");
    run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "again with this --agent");
    run_at_agent(&mesh, &agents[0], OFFLINE_ROTATION, 0, "version 200001");
    run_at_agent(&mesh, &agents[0], "update-manifest backup --wait", 0, "version 200001");
    let _others = start_devices(&mesh, 1..4);
    mesh.sign_unknown_values("backup", &agents).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn a_rotation_starts_its_epoch_after_any_running_version_with_or_without_an_agent() {
    for has_agent in [true, false] {
        let (mesh, mut agents) = start_mesh(1).await;
        mesh.run_checked("plan . --out plan", 0, "Wrote plan");
        mesh.update_manifest("plan", &agents, 2).await;
        agents[0].wait_for_fresh_answer().await;
        mesh.run_checked("plan . --out backup --new-epoch", 0, "New epoch");
        if !has_agent {
            agents[0].kill_process();
        }
        run_at_agent(&mesh, &agents[0], OFFLINE_ROTATION, 0, "New epoch");
        agents[0].kill_process();
        agents[0] = mesh.start_device("device0");
        mesh.update_manifest("backup", &agents, 100_001).await;
        assert_eq!(fetch_epoch_version(&mesh, &agents[0]).await, 100_001);
        assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
    }
}

#[tokio::test]
async fn plans_that_together_retire_a_quorum_of_the_council_need_an_epoch_by_any_route() {
    let (mesh, mut agents) = start_mesh(4).await;
    agents.truncate(1);
    mesh.run_checked("plan . --out plan --replace 1 --replace 2 --replace 3", 1, "3 of the 4 devices");
    mesh.run_checked("plan . --out plan --replace 1 --replace 2", 0, "Manifest version 2");
    mesh.run_checked("plan . --out plan --replace 3", 0, "Manifest version 3");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 1, "since version 1, 3 of the 4 council members");

    agents[0].kill_process();
    fs::copy(mesh.get_path("plan/manifest.bin"), mesh.get_path("device0/manifest.bin")).unwrap();
    agents[0] = mesh.start_device("device0");
    agents.extend(["1", "2", "3"].map(|name| mesh.install_device(name, &format!("replacement{name}"))));
    agents[0].wait_for_status(|status| has_problem(status, "epoch_required")).await;
    mesh.run_checked("plan . --out plan", 0, "Manifest version 4");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 1, "again with --new-epoch");

    mesh.run_checked("plan . --out plan --new-epoch", 0, "New epoch");
    mesh.update_manifest("plan", &agents, 5).await;
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.25, 1);
    assert!(!has_problem(&agents[0].client.get_status().await.unwrap(), "epoch_required"));
}

/// Returns a mesh with version 3 in `plan`, and device 0 under a stray version 2. Device 1 is off.
async fn start_stray_device() -> (TestMesh, TestAgent) {
    let (mesh, mut agents) = start_mesh(2).await;
    agents.pop();
    mesh.run_checked("plan . --out backup --set period=48h", 0, "Wrote backup");
    agents[0].terminate_process();
    fs::copy(mesh.get_path("backup/manifest.bin"), mesh.get_path("device0/data/manifest.bin")).unwrap();
    let agent = mesh.start_device("device0");
    (0..2).for_each(|_| mesh.run_checked("plan . --out plan", 0, "Wrote plan"));
    (mesh, agent)
}

async fn assert_corrected(mesh: &TestMesh) {
    let neighbor = mesh.start_device("device1");
    neighbor.wait_for_status(|status| status.manifest_version == 3).await;
    assert_settled(&neighbor.wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn a_device_with_a_stray_manifest_takes_a_submitted_correction_on_request() {
    let (mesh, agent) = start_stray_device().await;
    run_at_agent(&mesh, &agent, "update-manifest plan", 1, "does not descend from version 2");
    run_at_agent(&mesh, &agent, "update-manifest plan --renumber", 0, "version 3");
    assert_corrected(&mesh).await;
}

#[tokio::test]
async fn a_device_with_a_stray_manifest_takes_a_submitted_correction_beside_a_conflicting_neighbor() {
    let (mesh, agent) = start_stray_device().await;
    fs::copy(mesh.get_path("plan/archive/2/manifest.bin"), mesh.get_path("device1/manifest.bin")).unwrap();
    let agents = [agent, mesh.start_device("device1")];
    let names_difference = |status: &StatusReport| !status.neighbors[0].manifest_conflicts.is_empty();
    agents[0].wait_for_status(names_difference).await;
    mesh.update_manifest("plan", &agents, 3).await;
    assert_settled(&agents[1].wait_for_fresh_answer().await, 0.25, 1);
}

#[tokio::test]
async fn a_device_with_a_stray_manifest_starts_with_a_copied_correction() {
    let (mesh, mut agent) = start_stray_device().await;
    agent.terminate_process();
    fs::copy(mesh.get_path("plan/manifest.bin"), mesh.get_path("device0/manifest.bin")).unwrap();
    let _restarted = mesh.start_device("device0");
    assert_corrected(&mesh).await;
}

#[tokio::test]
async fn a_quota_outranks_those_of_the_devices_that_an_epoch_of_an_earlier_release_has_lost() {
    let mesh = TestMesh::new(1);
    let mut manifest = mesh.plan.mesh.get_manifest().clone();
    (manifest.version, manifest.lineage.endorsers) = (2, vec![nexmoor_core::NodeId(0)]);
    manifest.lineage.epoch = Some(Epoch { first_version: 2, start_time: Duration::ZERO });
    let signed =
        SignedManifest::sign(&manifest, &mesh.plan.operator_key, |bytes| bytes.len().min(MAX_CHUNK_BYTES));
    mesh.start_agent(0).submit_moisture(0.25).await;
    DeviceDirectory::new(mesh.get_path("0")).write_manifest(signed.unwrap().get_bytes()).unwrap();
    let agent = mesh.start_agent(0);
    run_at_agent(&mesh, &agent, "set-parameter quota_m3=2 --key operator.key", 0, "saved");
    // This is the command with which a lost device returns.
    let log_id = agent.client.get_status().await.unwrap().log_id.unwrap().parse().unwrap();
    let earlier = OperatorCommand::sign(
        &mesh.plan.operator_key,
        log_id,
        0,
        Assignment::Parameter("quota_m3".into(), Some(15.0)),
    );
    agent.client.submit_command(earlier).await.unwrap_err();
    run_at_agent(&mesh, &agent, "resume --all --key operator.key", 0, "saved");
    assert_eq!(agent.wait_for_fresh_answer().await.parameters["quota_m3"], Some(2.0));
}

#[tokio::test]
async fn a_rotation_after_an_unsubmitted_plan_keeps_the_used_cycles_of_the_running_one() {
    let mesh = plan_longer_period(1).await;
    let agent = mesh.start_device("device0");
    mesh.start_mesh("backup", &agent);
    agent.submit_moisture(0.25).await;
    run_at_agent(&mesh, &agent, "rotate-key operator plan", 0, "version 100001");
    let recovery_key = DeviceDirectory::new(mesh.get_path("device0")).read_identity().unwrap().recovery_key;
    let [running, rotation] = ["device0", "plan"]
        .map(|name| DeviceDirectory::new(mesh.get_path(name)).read_manifest(&recovery_key).unwrap());
    assert!(!rotation.lineage.cycle_reset.unwrap().applies_to(1, running.compute_digest()));
}

#[tokio::test]
async fn a_rotation_keeps_the_used_cycles_of_every_ancestor_that_may_run() {
    for has_agent in [true, false] {
        let mesh = plan_longer_period(1).await;
        let mut agent = mesh.start_device("device0");
        mesh.start_mesh("backup", &agent);
        agent.submit_moisture(0.25).await;
        mesh.run_checked("plan . --out plan", 0, "Manifest version 3");
        if !has_agent {
            agent.terminate_process();
        }
        run_at_agent(&mesh, &agent, "rotate-key operator plan --drop-parameters", 0, "version 100001");
        let recovery_key =
            DeviceDirectory::new(mesh.get_path("device0")).read_identity().unwrap().recovery_key;
        let read_manifest =
            |path: &str| DeviceDirectory::new(mesh.get_path(path)).read_manifest(&recovery_key).unwrap();
        // A later plan inherits the exemptions.
        mesh.run_checked("plan . --out plan", 0, "Manifest version 100002");
        let lineage = read_manifest("plan").lineage;
        for version in 1..=3 {
            let mut ancestor = read_manifest(&format!("plan/archive/{version}"));
            assert!(!lineage.resets_cycles(version, ancestor.compute_digest()), "version {version}");
            ancestor.workflow.policy.period *= 2;
            assert!(lineage.resets_cycles(version, ancestor.compute_digest()), "forged version {version}");
        }
    }
}
