//! Fleet changes that could lose acknowledged inputs.

use nexmoor_core::Manifest;
use nexmoor_core::manifest::Loss;
use nexmoor_plan::{Deployment, KeySource, build_plan, parse_workflow};

const WORKFLOW: &str = r#"
input = [{ name = "low", minimum = 0, maximum = 9 }, { name = "high", minimum = 0, maximum = 9 }]
stage = [{ name = "mean", processor = "mean", field = "low" }]
"#;

fn create_manifest() -> Manifest {
    let mut deployment = Deployment::from_edges(2, [(0, 1)], parse_workflow(WORKFLOW).unwrap());
    deployment.workflow.stages.clear();
    let plan = build_plan(&deployment, &Default::default(), KeySource::Seeded(1));
    let mut manifest = plan.unwrap().mesh.get_manifest().clone();
    manifest.devices[1].input_maximums.push((1, 5.0));
    manifest
}

fn check_edit(edit: fn(&mut Manifest), may_drop_inputs: bool) -> Result<(), String> {
    let (previous, mut manifest) = (create_manifest(), create_manifest());
    edit(&mut manifest);
    manifest.lineage.ancestry.accept_losses(may_drop_inputs.then(|| Loss::INPUTS.into()), 2);
    manifest.check_losses(&previous, &[]).map_err(|error| error.to_string())
}

#[test]
fn each_narrowing_needs_the_option() {
    let cases: [(fn(&mut Manifest), _); 6] = [
        (|manifest| manifest.devices[1].is_repeater = true, "device 1 becomes a repeater"),
        (|manifest| manifest.workflow.inputs[1].name = "top".into(), "the field top is new"),
        (|manifest| manifest.workflow.inputs[0].minimum = 1.0, "minimum of low rises from 0.0 to 1.0"),
        (|manifest| manifest.workflow.inputs[1].maximum = 8.0, "falls from 9.0 to 8.0 at device 0\n"),
        (|manifest| manifest.devices[1].input_maximums[0].1 = 3.0, "high falls from 5.0 to 3.0 at device 1"),
        (|manifest| manifest.workflow.inputs[0].at_most_field = Some(1), "low may no longer exceed high"),
    ];
    for (edit, expected) in cases {
        let error = check_edit(edit, false).unwrap_err();
        assert!(error.contains(expected) && error.contains("--drop-inputs"), "{error}");
        assert_eq!(check_edit(edit, true), Ok(()));
    }
}

#[test]
fn a_change_that_refuses_no_input_needs_no_option() {
    let edits: [fn(&mut Manifest); 5] = [
        |manifest| manifest.workflow.inputs[0].maximum = 10.0,
        |manifest| manifest.workflow.inputs.truncate(1),
        |manifest| manifest.workflow.policy.input_replicas = 12,
        |manifest| {
            manifest.workflow.inputs.reverse();
            manifest.devices[1].input_maximums[0].0 = 0;
            manifest.devices.reverse();
        },
        |manifest| {
            (manifest.devices[1].signing_key, manifest.devices[1].input_maximums[0].1) = ([7; 32], 1.0)
        },
    ];
    for edit in edits {
        assert_eq!(check_edit(edit, false), Ok(()));
    }
}

#[test]
fn input_replicas_never_changes_to_or_from_zero() {
    let (replicated, mut local) = (create_manifest(), create_manifest());
    local.workflow.policy.input_replicas = 0;
    for (previous, manifest) in [(&replicated, &local), (&local, &replicated)] {
        let error = manifest.check_acknowledgment_rule(previous).unwrap_err().to_string();
        assert!(error.contains("input_replicas cannot change"), "{error}");
    }
}
