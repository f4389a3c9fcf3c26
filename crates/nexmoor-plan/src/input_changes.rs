//! Refuses a fleet change that could lose acknowledged inputs.

use nexmoor_core::manifest::InputField;
use nexmoor_core::{Manifest, NodeId};

use crate::PlanError;

/// The most narrowings that an error message lists.
const MAX_LISTED_COUNT: usize = 5;

/// Returns the maximum of the field at `field_index` for the device at `device_index`.
fn get_device_maximum(manifest: &Manifest, device_index: usize, field_index: usize) -> f64 {
    let maximums = manifest.devices[device_index].input_maximums.iter();
    let maximums = maximums.filter(|(index, _)| usize::from(*index) == field_index);
    maximums.fold(manifest.workflow.inputs[field_index].maximum, |lowest, (_, maximum)| lowest.min(*maximum))
}

fn get_bounding_field<'a>(manifest: &'a Manifest, field: &InputField) -> Option<&'a str> {
    Some(&manifest.workflow.inputs[usize::from(field.at_most_field?)].name)
}

/// Describes each change by which `manifest` may refuse an input that `previous` accepts. An added or replaced device
/// has no input to refuse.
fn list_narrowings(previous: &Manifest, manifest: &Manifest) -> Vec<String> {
    let (earlier_nodes, mut narrowings) = (manifest.map_nodes(previous), Vec::new());
    for (index, field) in manifest.workflow.inputs.iter().enumerate() {
        let name = &field.name;
        let mut earlier_fields = previous.workflow.inputs.iter().enumerate();
        let Some((earlier_index, earlier)) = earlier_fields.find(|(_, earlier)| earlier.name == *name) else {
            narrowings.push(format!("the field {name} is new"));
            continue;
        };
        if field.minimum > earlier.minimum {
            narrowings.push(format!(
                "the minimum of {name} rises from {:?} to {:?}",
                earlier.minimum, field.minimum
            ));
        }
        if let Some(other) = get_bounding_field(manifest, field)
            && get_bounding_field(previous, earlier) != Some(other)
        {
            narrowings.push(format!("{name} may no longer exceed {other}"));
        }
        for (device_index, earlier_node) in earlier_nodes.iter().enumerate() {
            let Some(earlier_device_index) = earlier_node.map(NodeId::to_index) else { continue };
            let earlier_maximum = get_device_maximum(previous, earlier_device_index, earlier_index);
            let maximum = get_device_maximum(manifest, device_index, index);
            if maximum < earlier_maximum {
                let device = &manifest.devices[device_index].name;
                narrowings.push(format!(
                    "the maximum of {name} falls from {earlier_maximum:?} to {maximum:?} at device {device}"
                ));
            }
        }
    }
    for (device, earlier_node) in manifest.devices.iter().zip(earlier_nodes) {
        if device.is_repeater
            && earlier_node.is_some_and(|node| !previous.devices[node.to_index()].is_repeater)
        {
            narrowings.push(format!("device {} becomes a repeater", device.name));
        }
    }
    narrowings
}

/// Checks that `manifest` acknowledges inputs as `previous` does, and accepts all of its inputs unless `may_drop_inputs`.
pub(crate) fn check_input_changes(
    previous: &Manifest,
    manifest: &Manifest,
    may_drop_inputs: bool,
) -> Result<(), PlanError> {
    manifest.check_acknowledgment_rule(previous).map_err(|error| PlanError::new(error.to_string()))?;
    let narrowings = list_narrowings(previous, manifest);
    if narrowings.is_empty() || may_drop_inputs {
        return Ok(());
    }
    let mut listed = narrowings[..narrowings.len().min(MAX_LISTED_COUNT)].join("; ");
    if narrowings.len() > MAX_LISTED_COUNT {
        listed += &format!("; and {} more", narrowings.len() - MAX_LISTED_COUNT);
    }
    Err(PlanError::new(format!(
        "the plan narrows the inputs of version {}: {listed}. An acknowledged input that it refuses stops counting, and \
         answers list its device in `dropped` until that submits again. Pass --drop-inputs to accept that",
        previous.version
    )))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Deployment, KeySource, build_plan, parse_workflow};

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
        check_input_changes(&previous, &manifest, may_drop_inputs).map_err(|error| error.to_string())
    }

    #[test]
    fn each_narrowing_needs_the_option() {
        let cases: [(fn(&mut Manifest), _); 6] = [
            (|manifest| manifest.devices[1].is_repeater = true, "device 1 becomes a repeater"),
            (|manifest| manifest.workflow.inputs[1].name = "top".into(), "the field top is new"),
            (|manifest| manifest.workflow.inputs[0].minimum = 1.0, "minimum of low rises from 0.0 to 1.0"),
            (|manifest| manifest.workflow.inputs[1].maximum = 8.0, "falls from 9.0 to 8.0 at device 0."),
            (
                |manifest| manifest.devices[1].input_maximums[0].1 = 3.0,
                "high falls from 5.0 to 3.0 at device 1",
            ),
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
            let error = check_input_changes(previous, manifest, true).unwrap_err().to_string();
            assert!(error.contains("input_replicas cannot change"), "{error}");
        }
    }
}
