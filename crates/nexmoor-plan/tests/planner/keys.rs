use nexmoor_core::Manifest;
use nexmoor_core::link::derive_link_public_key;
use nexmoor_core::manifest::Workflow;
use nexmoor_core::stage::Registry;
use nexmoor_plan::{Deployment, KeySource, Plan, PlanError, build_plan};

use crate::{assert_error, build_chain};

fn plan_names(names: &[&str], key_source: KeySource) -> Result<Plan, PlanError> {
    let mut deployment =
        Deployment::from_edges(names.len() as u32, build_chain(names.len() as u32), Workflow::default());
    deployment.devices.iter_mut().zip(names).for_each(|(device, name)| device.name = name.to_string());
    build_plan(&deployment, &Registry::default(), key_source)
}

fn plan_next(previous: &Plan, names: &[&str], replaced: &[String]) -> Result<Plan, PlanError> {
    let (operator_key, manifest) = (&previous.operator_key, previous.mesh.get_manifest());
    plan_names(names, KeySource::Previous { operator_key, manifest, replaced })
}

fn get_secrets(plan: &Plan, index: usize) -> [[u8; 32]; 2] {
    [plan.device_keys[index].signing_secret, plan.device_keys[index].link_secret]
}

#[test]
fn the_manifest_is_signed_and_lists_the_public_keys() {
    let plan = plan_names(&["a", "b"], KeySource::Random).unwrap();
    let manifest = Manifest::decode_signed(
        plan.signed_manifest.get_bytes(),
        plan.operator_key.verifying_key().as_bytes(),
    )
    .unwrap();
    for (device, keys) in manifest.devices.iter().zip(&plan.device_keys) {
        assert_eq!(device.signing_key, keys.to_signing_key().verifying_key().to_bytes());
        assert_eq!(device.link_key, derive_link_public_key(&keys.link_secret));
        assert_ne!(keys.signing_secret, keys.link_secret);
    }
    assert_ne!(get_secrets(&plan, 0), get_secrets(&plan, 1));
    assert_ne!(get_secrets(&plan, 0), get_secrets(&plan_names(&["a", "b"], KeySource::Random).unwrap(), 0));
}

#[test]
fn only_replaced_and_added_devices_get_new_keys() {
    let first = plan_names(&["retired", "kept", "replaced", "other"], KeySource::Seeded(1)).unwrap();
    let second = plan_next(&first, &["kept", "replaced", "other"], &["replaced".into()]).unwrap();
    let third = plan_next(&second, &["kept", "replaced", "retired", "other"], &[]).unwrap();
    assert_eq!((third.mesh.get_manifest().version, &third.operator_key), (3, &first.operator_key));
    assert_eq!(get_secrets(&third, 0), get_secrets(&first, 1));
    assert_eq!(get_secrets(&third, 1), get_secrets(&second, 1));
    assert_ne!(get_secrets(&third, 1), get_secrets(&first, 2));
    assert_ne!(get_secrets(&third, 2), get_secrets(&first, 0));
    assert_error(
        plan_next(&third, &["kept"], &["typo".into()]).err().unwrap(),
        &["cannot replace device \"typo\""],
    );
}
