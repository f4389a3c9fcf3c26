//! Key rotation on real processes, and the limits of each key's authority.

use std::fs;

use nexmoor::agent::{ClientError, DeviceDirectory, read_operator_key};
use nexmoor_core::Manifest;
use nexmoor_core::crypto::SigningKey;
use nexmoor_core::manifest::{OperatorCertificate, SignedManifest};

use crate::harness::{TestAgent, TestMesh, assert_settled};

/// Starts agents with inputs and a quota of 7. The recovery key is in `offline.key`, and `stolen` copies `plan`.
async fn start_mesh(device_count: usize) -> (TestMesh, Vec<TestAgent>) {
    let mesh = TestMesh::new(device_count);
    let agents = mesh.install_devices();
    fs::rename(mesh.get_path("plan/recovery.key"), mesh.get_path("offline.key")).unwrap();
    fs::remove_dir_all(mesh.get_path("plan/devices")).unwrap();
    mesh.copy_directory("plan", "stolen");
    for agent in &agents {
        agent.submit_moisture(0.25).await;
    }
    set_quota(&mesh, &agents[0], "7 --key plan/daily.key", 0, "saved");
    (mesh, agents)
}

#[track_caller]
fn set_quota(mesh: &TestMesh, agent: &TestAgent, arguments: &str, expected_code: i32, expected_text: &str) {
    mesh.run_checked(
        &format!("set-parameter quota_m3={arguments} --agent {}", agent.address),
        expected_code,
        expected_text,
    );
}

#[track_caller]
fn rotate_key(mesh: &TestMesh, agent: &TestAgent, arguments: &str, expected_text: &str) {
    mesh.run_checked(&format!("rotate-key {arguments} --agent {}", agent.address), 0, expected_text);
}

async fn assert_quota(agents: &[TestAgent], expected_quota: Option<f64>) {
    for agent in agents {
        let answer = agent.wait_for_fresh_answer().await;
        assert_settled(&answer, 0.25, agents.len() as u32);
        assert_eq!(answer.parameters["quota_m3"], expected_quota);
    }
}

/// Returns the first manifest after `edit_manifest`, signed by `stolen/{key_name}`.
fn sign_manifest(mesh: &TestMesh, key_name: &str, edit_manifest: impl FnOnce(&mut Manifest)) -> Vec<u8> {
    let read_key = |name: &str| read_operator_key(&mesh.get_path("stolen").join(name)).unwrap();
    let directory = DeviceDirectory::new(mesh.get_path("stolen"));
    let mut manifest = directory.read_manifest(read_key("operator.key").verifying_key().as_bytes()).unwrap();
    edit_manifest(&mut manifest);
    SignedManifest::sign(&manifest, &read_key(key_name), <[u8]>::len).unwrap().get_bytes().into()
}

#[tokio::test]
async fn the_recovery_key_overrides_a_stolen_operator_key() {
    let (mesh, mut agents) = start_mesh(4).await;
    let last_manifest = sign_manifest(&mesh, "operator.key", |manifest| {
        (manifest.version, manifest.delegation.daily_key) = (99_999, None);
    });
    fs::write(mesh.get_path("stolen/manifest.bin"), last_manifest).unwrap();
    mesh.update_manifest("stolen", &agents, 99_999).await;
    let stolen_arguments = "999 --key stolen/operator.key";
    set_quota(&mesh, &agents[0], stolen_arguments, 0, "saved");
    assert_quota(&agents, Some(999.0)).await;
    mesh.run_checked("plan . --out stolen", 1, "99999 is the last that this operator key may sign");
    mesh.run_checked("rotate-key operator stolen --drop-parameters", 1, "only with the recovery key");

    agents[3].kill_process();
    fs::remove_file(mesh.get_path("plan/operator.key")).unwrap();
    rotate_key(
        &mesh,
        &agents[0],
        "operator plan --recovery-key offline.key --drop-parameters",
        "after the switch: all",
    );
    assert!(!mesh.get_path("plan/recovery.key").exists());
    mesh.update_manifest("plan", &agents[..3], 100_001).await;
    agents[3] = mesh.start_device("device3");
    agents[3].wait_for_status(|status| status.manifest_version == 100_001).await;
    assert_quota(&agents, None).await;

    agents[1].kill_process();
    fs::remove_dir_all(mesh.get_path("device1/data")).unwrap();
    agents[1] = mesh.start_device("device1");
    agents[1].wait_for_status(|status| status.manifest_version == 100_001).await;
    set_quota(&mesh, &agents[2], "8 --key plan/daily.key", 0, "saved");
    for agent in &agents {
        set_quota(&mesh, agent, stolen_arguments, 1, "not signed by this mesh's");
        set_quota(&mesh, agent, "999 --key stolen/daily.key", 1, "not signed by this mesh's");
        mesh.run_checked(
            &format!("update-manifest stolen --agent {}", agent.address),
            1,
            "already has version 100001",
        );
    }
    assert_quota(&agents, Some(8.0)).await;
}

#[tokio::test]
async fn manifests_beyond_the_authority_of_their_key_are_refused() {
    let (mesh, mut agents) = start_mesh(2).await;
    type EditCertificate = fn(&mut Option<OperatorCertificate>);
    let edits: [(_, _, EditCertificate); 6] = [
        ("daily.key", 2, |_| {}),
        ("operator.key", 100_000, |_| {}),
        ("operator.key", u32::MAX, |_| {}),
        ("operator.key", 2, |certificate| *certificate = None),
        ("operator.key", 100_001, |certificate| certificate.as_mut().unwrap().generation = 1),
        ("operator.key", 2, |certificate| {
            *certificate = Some(OperatorCertificate::sign(
                &SigningKey::from([1; 32]),
                certificate.unwrap().operator_key,
                0,
            ));
        }),
    ];
    for (key_name, version, edit_certificate) in edits {
        let bytes = sign_manifest(&mesh, key_name, |manifest| {
            manifest.version = version;
            edit_certificate(&mut manifest.delegation.certificate);
        });
        let error = agents[0].client.update_manifest(bytes).await.unwrap_err();
        assert!(matches!(error, ClientError::Refused { status: 403, .. }), "{key_name}, {version}: {error}");
    }

    // Device 1 is made to trust the operator key alone, so that it offers such a manifest over its link.
    agents[1].kill_process();
    mesh.copy_directory("device1", "modified1");
    let directory = DeviceDirectory::new(mesh.get_path("modified1"));
    let mut identity = directory.read_identity().unwrap();
    let bytes = sign_manifest(&mesh, "operator.key", |manifest| {
        (manifest.version, manifest.delegation.certificate) = (u32::MAX, None);
        identity.recovery_key = manifest.operator_key;
    });
    directory.write_manifest(&bytes).and_then(|()| directory.write_identity(&identity)).unwrap();
    agents[1] = mesh.start_device("modified1");
    agents[1].wait_for_status(|status| status.neighbors[0].is_responsive && status.pending_bytes == 0).await;
    let status = agents[0].client.get_status().await.unwrap();
    assert_eq!((status.manifest_version, status.update), (1, None));
}

#[tokio::test]
async fn rotations_and_later_plans_retain_the_parameters() {
    let (mesh, agents) = start_mesh(2).await;
    rotate_key(&mesh, &agents[0], "daily plan", "Retained parameters: quota_m3=7");
    mesh.run_checked(&format!("update-manifest plan --agent {}", agents[0].address), 0, "is stored");
    for directory in ["stolen", "plan"] {
        set_quota(
            &mesh,
            &agents[0],
            &format!("9 --key {directory}/daily.key"),
            1,
            "the keys are being rotated",
        );
    }
    agents[0].wait_for_status(|status| status.manifest_version == 2).await;
    assert_quota(&agents, Some(7.0)).await;
    set_quota(&mesh, &agents[0], "9 --key plan/archive/1/daily.key", 1, "not signed by this mesh's");

    rotate_key(
        &mesh,
        &agents[0],
        "operator plan --recovery-key offline.key",
        "Retained parameters: quota_m3=7",
    );
    mesh.run_checked("plan . --out plan", 0, "Manifest version 100002");
    mesh.update_manifest("plan --start-epoch", &agents, 100_002).await;
    assert_quota(&agents, Some(7.0)).await;
    set_quota(&mesh, &agents[0], "9 --key plan/daily.key", 0, "saved");
    assert_quota(&agents, Some(9.0)).await;
}

#[tokio::test]
async fn a_device_that_a_stolen_key_retired_needs_only_the_new_manifest() {
    let (mesh, mut agents) = start_mesh(1).await;
    mesh.run_checked("plan . --out stolen --replace 0 --new-epoch", 0, "Replaced: 0");
    mesh.run_checked(&format!("update-manifest stolen --agent {}", agents[0].address), 0, "is stored");
    agents[0].kill_process();
    mesh.run_checked("agent device0", 4, "is retired");
    let rotation = "rotate-key operator plan --recovery-key offline.key";
    mesh.run_checked(&format!("{rotation} --drop-parameters"), 0, "Wrote manifest version 100001");
    fs::copy(mesh.get_path("plan/manifest.bin"), mesh.get_path("device0/manifest.bin")).unwrap();
    let agents = [mesh.start_device("device0")];
    mesh.sign_unknown_values("plan", &agents).await;
    assert_quota(&agents, None).await;
}
