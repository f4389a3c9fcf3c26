//! A plan is judged against the manifest that the agent runs, whichever plans lie between the two.

use std::fs;
use std::time::{Duration, Instant};

use nexmoor::agent::{DeviceDirectory, read_operator_key};
use nexmoor_core::manifest::{MAX_CHUNK_BYTES, SignedManifest};
use serde_json::json;

use crate::harness::{TIMEOUT, TestAgent, TestMesh, assert_settled};

const ALLOCATION: &str =
    "[[stage]]\nname = 'allocation'\nprocessor = 'allocation'\nquota = 'quota_m3'\ndemand = 'moisture'\n";
/// The usage that the tests wait for. It takes several cycles, so that a refilled allotment differs from a kept one.
const ALLOTMENT: f64 = 2.0;
const ROUNDS_PER_MANIFEST: u64 = 1_000_000_000;

fn replace_text(mesh: &TestMesh, name: &str, old: &str, new: &str) {
    let text = fs::read_to_string(mesh.get_path(name)).unwrap();
    assert!(text.contains(old), "{text}");
    fs::write(mesh.get_path(name), text.replace(old, new)).unwrap();
}

#[track_caller]
fn run_at_agent(mesh: &TestMesh, agent: &TestAgent, command: &str, expected_code: i32, expected_text: &str) {
    mesh.run_checked(&format!("{command} --agent {}", agent.address), expected_code, expected_text);
}

fn write_allotment(mesh: &TestMesh, amount: &str) {
    let text = format!("group_by,group,cap_m3,allotment_m3,resets\nnode_id,0,none,{amount},never\n");
    fs::write(mesh.get_path("caps.csv"), text).unwrap();
}

/// Returns the first settled balance under the manifest of `version` that `is_expected`.
async fn wait_for_balance(agent: &TestAgent, version: u64, is_expected: fn(f64) -> bool) -> f64 {
    let start = Instant::now();
    loop {
        let answer = json!(agent.client.get_answer("balance").await.ok());
        if answer["label"] == "settled"
            && answer["round"].as_u64() > Some((version - 1) * ROUNDS_PER_MANIFEST)
            && let Some(balance) = answer["groups"]["0"].as_f64().filter(|balance| is_expected(*balance))
        {
            return balance;
        }
        assert!(start.elapsed() < TIMEOUT, "{answer}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}

/// Returns a mesh of one device that has used up its allotment, and no longer asks for water.
async fn start_exhausted_mesh() -> (TestMesh, Vec<TestAgent>) {
    let mesh = TestMesh::new(1);
    replace_text(&mesh, "workflow.toml", "\"1h\"", "\"1s\"");
    replace_text(&mesh, "workflow.toml", "\"quota_m3\"\n", "\"quota_m3\"\ndefault = 9\n");
    replace_text(&mesh, "workflow.toml", "[[stage]]", &format!("{ALLOCATION}[[stage]]"));
    write_allotment(&mesh, &ALLOTMENT.to_string());
    let agents = mesh.install_devices();
    mesh.copy_directory("plan", "backup");
    exhaust_allotment(&agents[0], 1).await;
    (mesh, agents)
}

async fn exhaust_allotment(agent: &TestAgent, version: u64) {
    agent.submit_moisture(1.0).await;
    wait_for_balance(agent, version, |balance| balance < 1e-3).await;
    agent.submit_moisture(0.0).await;
}

async fn assert_balance(mesh: &TestMesh, agents: &[TestAgent], directory: &str, version: u32, expected: f64) {
    mesh.update_manifest(directory, agents, version).await;
    let balance = wait_for_balance(&agents[0], version.into(), |_| true).await;
    assert!((balance - expected).abs() < 1e-3, "version {version} has the balance {balance}");
}

async fn save_running_manifest(mesh: &TestMesh, agent: &TestAgent, directory: &str) {
    let running = agent.client.get_signed_manifest().await.unwrap();
    DeviceDirectory::new(mesh.get_path(directory)).write_manifest(&running).unwrap();
}

/// Makes the plan in `directory` one that lists no ancestors, as those of format 5 do not.
fn remove_ancestry(mesh: &TestMesh, directory: &str) {
    let key = read_operator_key(&mesh.get_path(&format!("{directory}/operator.key"))).unwrap();
    let directory = DeviceDirectory::new(mesh.get_path(directory));
    let mut manifest = directory.read_manifest(key.verifying_key().as_bytes()).unwrap();
    manifest.lineage.ancestry = Default::default();
    let signed = SignedManifest::sign(&manifest, &key, |bytes| bytes.len().min(MAX_CHUNK_BYTES)).unwrap();
    directory.write_manifest(signed.get_bytes()).unwrap();
}

#[tokio::test]
async fn any_plan_from_an_outdated_backup_is_refused_and_the_named_remedy_keeps_the_usage() {
    let (mesh, agents) = start_exhausted_mesh().await;
    for version in [2, 3] {
        mesh.run_checked(&format!("plan . --out plan --set rounds_per_device={version}000"), 0, "Wrote plan");
    }
    assert_balance(&mesh, &agents, "plan", 3, 0.0).await;
    for command in
        ["plan . --out backup".into(), format!("rotate-key daily backup --agent {}", agents[0].address)]
            .iter()
            .cycle()
            .take(4)
    {
        mesh.run_checked(command, 0, "Wrote");
        run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "save `GET /v1/archive/manifest`");
    }
    save_running_manifest(&mesh, &agents[0], "backup").await;
    mesh.run_checked(
        "plan . --out backup --set rounds_per_device=3000",
        0,
        "state: continues from manifest 1;",
    );
    assert_balance(&mesh, &agents, "backup", 4, 0.0).await;
}

#[tokio::test]
async fn a_reset_takes_effect_only_if_a_plan_that_has_it_runs() {
    let (mesh, agents) = start_exhausted_mesh().await;
    mesh.run_checked("plan . --out plan --set balance.state_version=1", 0, "state: begins");
    mesh.run_checked("plan . --out plan", 0, "state: continues from manifest 1;");
    assert_balance(&mesh, &agents, "plan", 3, 0.0).await;

    mesh.run_checked("plan . --out plan --set balance.state_version=2", 0, "state: begins");
    mesh.run_checked(
        "plan . --out plan --set balance.state_version=2",
        0,
        "unless the mesh still runs an earlier",
    );
    assert_balance(&mesh, &agents, "plan", 5, ALLOTMENT).await;
    exhaust_allotment(&agents[0], 5).await;
    // The setting resets nothing again after a plan that has omitted it.
    for (version, option) in [(6, ""), (7, " --set balance.state_version=2")] {
        mesh.run_checked(&format!("plan . --out plan{option}"), 0, "state: continues");
        assert_balance(&mesh, &agents, "plan", version, 0.0).await;
    }
}

#[tokio::test]
async fn a_plan_without_a_stage_ends_its_state_only_if_it_runs() {
    let (mesh, agents) = start_exhausted_mesh().await;
    for (version, has_run, expected_balance) in [(2, false, 0.0), (4, true, ALLOTMENT)] {
        write_allotment(&mesh, "none");
        mesh.run_checked("plan . --out plan --accept-loss balance", 0, "Wrote plan");
        if has_run {
            mesh.update_manifest("plan", &agents, version).await;
            agents[0].wait_for_fresh_answer().await;
        }
        write_allotment(&mesh, &ALLOTMENT.to_string());
        mesh.run_checked("plan . --out plan", 0, "state: continues from manifest 1, unless");
        assert_balance(&mesh, &agents, "plan", version + 1, expected_balance).await;
    }
}

#[tokio::test]
async fn a_rotation_of_the_operator_key_from_a_backup_resets_a_state_only_with_consent() {
    let (mesh, agents) = start_exhausted_mesh().await;
    mesh.run_checked("plan . --out plan --set balance.state_version=1", 0, "Wrote plan");
    assert_balance(&mesh, &agents, "plan", 2, ALLOTMENT).await;
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup", 1, "balance does not continue");
    // Without an agent, only the submission can tell.
    mesh.run_checked("rotate-key operator backup --drop-parameters --agent 127.0.0.1:0", 0, "version 100001");
    run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "--accept-loss balance");
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup --accept-loss balance", 0, "version 200001");
    run_at_agent(&mesh, &agents[0], "update-manifest backup", 0, "is stored");
}

#[tokio::test]
async fn a_rotation_carries_out_the_loss_of_a_plan_that_never_ran_only_with_its_own_consent() {
    let (mesh, agents) = start_exhausted_mesh().await;
    for (amount, option) in [("2", "--set balance.state_version=1"), ("none", "--accept-loss balance")] {
        write_allotment(&mesh, amount);
        mesh.run_checked(&format!("plan . --out plan {option}"), 0, "Wrote plan");
        for key in ["daily", "operator"] {
            run_at_agent(
                &mesh,
                &agents[0],
                &format!("rotate-key {key} plan"),
                1,
                "with --accept-loss balance",
            );
        }
    }
    mesh.copy_directory("plan", "copy");
    run_at_agent(&mesh, &agents[0], "rotate-key daily copy --accept-loss balance", 0, "version 4");
    write_allotment(&mesh, &ALLOTMENT.to_string());
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    run_at_agent(&mesh, &agents[0], "rotate-key daily plan", 0, "version 5");
    assert_balance(&mesh, &agents, "plan", 5, 0.0).await;
}

#[tokio::test]
async fn a_rotation_that_restores_an_allotment_which_a_stolen_key_has_ended_does_not_refill_it() {
    let (mesh, agents) = start_exhausted_mesh().await;
    write_allotment(&mesh, "none");
    mesh.run_checked("plan . --out plan --accept-loss balance", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].wait_for_fresh_answer().await;
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup", 0, "version 100001");
    mesh.update_manifest("backup", &agents, 100_001).await;
    agents[0].wait_for_fresh_answer().await;
    let answer = json!(agents[0].client.get_answer("balance").await.unwrap());
    assert_eq!(answer["reason"], "state_lost", "{answer}");
}

/// The backup has an unsubmitted version 2 of its own, and the plan after the rotation changes the stored elements.
#[tokio::test]
async fn a_plan_after_that_rotation_does_not_refill_the_allotment_either() {
    let (mesh, agents) = start_exhausted_mesh().await;
    mesh.run_checked("plan . --out backup", 0, "Manifest version 2");
    write_allotment(&mesh, "none");
    mesh.run_checked("plan . --out plan --accept-loss balance", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].wait_for_fresh_answer().await;
    run_at_agent(&mesh, &agents[0], "rotate-key operator backup", 0, "version 100001");
    write_allotment(&mesh, &ALLOTMENT.to_string());
    replace_text(&mesh, "caps.csv", "never\n", "never\nfarm,Mill,none,9,never\n");
    replace_text(&mesh, "nodes.csv", "address\n0,", "farm,address\n0,Mill,");
    mesh.run_checked("plan . --out backup", 0, "state: continues");
    mesh.update_manifest("backup --start-epoch", &agents, 100_002).await;
    agents[0].wait_for_fresh_answer().await;
    let answer = json!(agents[0].client.get_answer("balance").await.unwrap());
    assert_eq!(answer["reason"], "state_lost", "{answer}");
}

#[tokio::test]
async fn an_agent_refuses_a_narrowing_that_the_planner_has_not_seen() {
    let mesh = TestMesh::new(1);
    replace_text(&mesh, "workflow.toml", "maximum = 1", "maximum = 0.5");
    let agents = mesh.install_devices();
    mesh.copy_directory("plan", "backup");
    replace_text(&mesh, "workflow.toml", "maximum = 0.5", "maximum = 1");
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].submit_moisture(0.75).await;
    replace_text(&mesh, "workflow.toml", "maximum = 1", "maximum = 0.5");
    mesh.run_checked("plan . --out plan --running-version 1", 0, "Wrote plan");
    (0..2).for_each(|_| mesh.run_checked("plan . --out backup", 0, "Wrote backup"));
    remove_ancestry(&mesh, "backup");
    for directory in ["plan", "backup"] {
        run_at_agent(&mesh, &agents[0], &format!("update-manifest {directory}"), 1, "with --drop-inputs");
    }
    assert_settled(&agents[0].wait_for_fresh_answer().await, 0.75, 1);
    // The consent outlasts a further plan, as it must for a device that was off.
    mesh.run_checked("plan . --out plan --drop-inputs", 0, "Wrote plan");
    mesh.run_checked("plan . --out plan", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 5).await;
}

/// Runs a version 2 with `running_options`, and with a further parameter. A backup's version 3 that lists no ancestors must be
/// refused, and a successor of version 2 that lists none must run.
async fn check_unlisted_ancestors(running_options: &str, backup_command: &str, has_backup_parameter: bool) {
    let mesh = TestMesh::new(1);
    let agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    mesh.copy_directory("plan", "backup");
    let plan_backup = || {
        mesh.run_checked(&backup_command.replace("AGENT", &agents[0].address.to_string()), 0, "Wrote");
        mesh.run_checked("plan . --out backup", 0, "Manifest version 3");
        remove_ancestry(&mesh, "backup");
    };
    (!has_backup_parameter).then(plan_backup);
    replace_text(&mesh, "workflow.toml", "[[stage]]", "[[parameter]]\nname = 'cap'\n[[stage]]");
    has_backup_parameter.then(plan_backup);
    let plan_next = || mesh.run_checked(format!("plan . --out plan {running_options}").trim(), 0, "Wrote");
    plan_next();
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].wait_for_fresh_answer().await;
    run_at_agent(&mesh, &agents[0], "update-manifest backup", 1, "does not descend from version 2");
    plan_next();
    remove_ancestry(&mesh, "plan");
    plan_next();
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 0, "version 4 is stored");
}

#[tokio::test]
async fn a_plan_that_lists_no_ancestors_is_refused_only_if_it_contradicts_the_running_one() {
    tokio::join!(
        check_unlisted_ancestors("", "plan . --out backup --new-epoch", true),
        check_unlisted_ancestors("", "rotate-key daily backup --drop-parameters --agent AGENT", true),
        check_unlisted_ancestors("--set period=48h", "plan . --out backup", true),
        check_unlisted_ancestors("", "plan . --out backup", false),
    );
}

/// Returns a mesh of five devices in a ring, whose device 4 is suspended and off.
async fn start_with_suspended_device() -> (TestMesh, Vec<TestAgent>) {
    let mesh = TestMesh::new(5);
    let mut agents = mesh.install_devices();
    agents[0].submit_moisture(0.25).await;
    run_at_agent(&mesh, &agents[0], "suspend 4 --key plan/daily.key --timeout-s 60", 0, "4");
    agents.pop();
    (mesh, agents)
}

#[tokio::test]
async fn a_device_that_one_plan_removes_and_the_next_adds_stays_suspended() {
    let (mesh, mut agents) = start_with_suspended_device().await;
    let files =
        ["nodes.csv", "links.csv"].map(|name| (name, fs::read_to_string(mesh.get_path(name)).unwrap()));
    for (name, text) in &files {
        let lines = text.lines().filter(|line| !line.starts_with("4,") && !line.starts_with("3,4,"));
        fs::write(mesh.get_path(name), Vec::from_iter(lines).join("\n")).unwrap();
    }
    mesh.run_checked("plan . --out plan", 0, "Retired: 4");
    files.iter().for_each(|(name, text)| fs::write(mesh.get_path(name), text).unwrap());
    mesh.run_checked("plan . --out plan", 0, "Added: 4");
    agents.push(mesh.install_device("4", "replacement4"));
    mesh.update_manifest("plan", &agents, 3).await;
    assert_eq!(json!(agents[0].wait_for_fresh_answer().await.suspended), json!([4]));
}

#[tokio::test]
async fn a_suspended_device_is_renamed_only_with_consent() {
    let (mesh, agents) = start_with_suspended_device().await;
    for (name, old, new) in
        [("nodes.csv", "\n4,", "\n9,"), ("links.csv", "\n4,", "\n9,"), ("links.csv", ",4,", ",9,")]
    {
        replace_text(&mesh, name, old, new);
    }
    mesh.run_checked("plan . --out plan", 0, "Added: 9");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 1, "with --accept-loss 4.suspension");
    mesh.run_checked("plan . --out plan --accept-loss 4.suspension", 0, "Wrote plan");
    let _renamed = mesh.install_device("9", "device9");
    run_at_agent(&mesh, &agents[0], "update-manifest plan", 0, "is stored");
}

#[tokio::test]
async fn a_plan_that_reverts_a_set_option_of_the_running_one_needs_consent() {
    let mesh = TestMesh::new(1);
    let agents = mesh.install_devices();
    agents[0].submit_moisture(0.5).await;
    mesh.run_checked("plan . --out plan --set max_input_age=5h --set region_size=50", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 2).await;
    agents[0].wait_for_fresh_answer().await;
    let workflow = std::fs::read_to_string(mesh.get_path("workflow.toml")).unwrap();
    std::fs::write(mesh.get_path("workflow.toml"), format!("region_size = 50\n{workflow}")).unwrap();
    // This plan never runs, so the next one need not repeat its option.
    mesh.run_checked("plan . --out plan --set max_input_age=5h --set quorum=0.9", 0, "Wrote plan");
    mesh.run_checked("plan . --out plan", 0, "the previous plan had --set max_input_age=5h");
    let command = format!("update-manifest plan --agent {}", agents[0].address);
    mesh.run_checked(&command, 1, "with --accept-loss max_input_age. If");
    run_at_agent(
        &mesh,
        &agents[0],
        "rotate-key operator plan",
        1,
        "with --accept-loss max_input_age. The rotation",
    );
    mesh.run_checked("plan . --out plan --accept-loss max_input_age", 0, "Wrote plan");
    mesh.update_manifest("plan", &agents, 5).await;
}
