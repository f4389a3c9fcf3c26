//! The differences between a plan and its predecessor, and the warnings that follow from them.

use std::collections::{BTreeSet, HashMap};
use std::fmt;
use std::time::Duration;

use nexmoor_agent::DeviceName;
use nexmoor_agent::types::SegmentReport;
use nexmoor_core::manifest::{Device, Manifest, Setting, StageSpec};
use nexmoor_plan::format_list;
use serde::Serialize;

/// The devices that differ from the previous plan.
#[derive(Serialize)]
pub(super) struct FleetChanges {
    added: Vec<DeviceName>,
    pub(super) replaced: Vec<DeviceName>,
    pub(super) retired: Vec<DeviceName>,
    /// The input fields that saved inputs lack, which makes every device drop its input.
    added_input_fields: Vec<String>,
    /// The stages whose matrix is unchanged although devices changed their index, as after sorting nodes.csv.
    stale_matrix_stages: Vec<String>,
    /// What the plan loses, with the operator's consent.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    accepted_losses: Vec<String>,
    /// The `--set` options of the previous plan that this one reverts without consent.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    omitted_overrides: Vec<String>,
    /// The schedule that starts in the future.
    #[serde(skip_serializing_if = "Option::is_none")]
    pending_schedule: Option<SegmentReport>,
    /// The time until it starts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pending_schedule_in_s: Option<u64>,
}

impl FleetChanges {
    /// Returns whether the operator must install an added or replaced device.
    pub(super) fn has_new_devices(&self) -> bool {
        !self.added.is_empty() || !self.replaced.is_empty()
    }

    /// `running` is `previous`, unless the operator has stated that the mesh runs an earlier version.
    pub(super) fn from_manifests(
        previous: &Manifest,
        running: &Manifest,
        current: &Manifest,
        unix_time: Duration,
    ) -> Self {
        let losses = current.list_losses(running, &[]).into_iter().map(|loss| loss.name);
        let accepted_losses = BTreeSet::from_iter(losses).into_iter().collect();
        let omitted = current.check_consent(running, current.list_omitted_overrides(running)).err();
        let omitted_overrides = (omitted.into_iter().flat_map(|error| error.losses))
            .map(|loss| format!("--set {}={}", loss.name, running.lineage.ancestry.overrides[&loss.name]))
            .collect();
        let pending =
            current.workflow.policy.segments.last().filter(|segment| segment.start_time > unix_time);
        let field_names = current.workflow.inputs.iter().map(|field| field.name.clone());
        let added_input_fields = field_names
            .filter(|name| previous.workflow.inputs.iter().all(|field| field.name != *name))
            .collect();
        let stale_matrix_stages = list_stale_matrix_stages(previous, current);
        let (previous, current) = (&previous.devices, &current.devices);
        let index_keys = |devices: &[Device]| -> HashMap<_, _> {
            devices.iter().map(|device| (device.name.clone(), device.signing_key)).collect()
        };
        let select_names = |devices: &[Device], is_selected: &dyn Fn(&Device) -> bool| {
            devices
                .iter()
                .filter(|device| is_selected(device))
                .map(|device| DeviceName(device.name.to_string()))
                .collect()
        };
        let (previous_keys, current_keys) = (index_keys(previous), index_keys(current));
        Self {
            added_input_fields,
            stale_matrix_stages,
            accepted_losses,
            omitted_overrides,
            pending_schedule: pending.map(SegmentReport::from_segment),
            pending_schedule_in_s: pending.map(|segment| (segment.start_time - unix_time).as_secs()),
            added: select_names(current, &|device| !previous_keys.contains_key(&device.name)),
            replaced: select_names(current, &|device| {
                previous_keys.get(&device.name).is_some_and(|key| *key != device.signing_key)
            }),
            retired: select_names(previous, &|device| !current_keys.contains_key(&device.name)),
        }
    }
}

impl fmt::Display for FleetChanges {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        for (label, names) in
            [("Added", &self.added), ("Replaced", &self.replaced), ("Retired", &self.retired)]
        {
            writeln!(formatter, "{label}: {}", format_list(names.iter()))?;
        }
        if let Some((SegmentReport { first_cycle, start_unix_s, period_s, .. }, delay_s)) =
            self.pending_schedule.zip(self.pending_schedule_in_s)
        {
            writeln!(
                formatter,
                "Schedule: the period of {period_s} s starts with cycle {first_cycle}, in {delay_s} s, at Unix time \
                 {start_unix_s}. The mesh must switch to this plan before then; --schedule-delay sets that time."
            )?;
        }
        if !self.accepted_losses.is_empty() {
            writeln!(formatter, "Accepted losses: {}", self.accepted_losses.join(", "))?;
        }
        for option in &self.omitted_overrides {
            writeln!(
                formatter,
                "Warning: the previous plan had {option}, and this one takes that setting from the input files. A mesh \
                 that runs the previous plan refuses this one. Repeat the option, put it in [overrides] of workflow.toml, or \
                 pass its key to --accept-loss, and plan again."
            )?;
        }
        if !self.added_input_fields.is_empty() {
            let names = self.added_input_fields.join(", ");
            writeln!(formatter, "Warning: saved inputs lack {names}, so every device must submit again.")?;
        }
        for stage in &self.stale_matrix_stages {
            writeln!(
                formatter,
                "Warning: the order of nodes.csv changed and the matrix of stage {stage} did not, so its rows now \
                 belong to other devices. If that is unintended, restore the order and plan again."
            )?;
        }
        Ok(())
    }
}

/// Without wells, a matrix refers to devices by index, so reordering nodes.csv alone gives a valid but different system.
fn list_stale_matrix_stages(previous: &Manifest, current: &Manifest) -> Vec<String> {
    let previous_indexes: HashMap<_, _> =
        previous.devices.iter().map(|device| &device.name).zip(0..).collect();
    let is_reordered = (current.devices.iter().zip(0..)).any(|(device, index)| {
        previous_indexes.get(&device.name).is_some_and(|previous_index| *previous_index != index)
    });
    let is_stale = |stage: &&StageSpec| {
        let Some(previous_stage) = previous.workflow.stages.iter().find(|other| other.name == stage.name)
        else {
            return false;
        };
        let is_unchanged = |key: &str| previous_stage.settings.get(key) == stage.settings.get(key);
        !stage.settings.contains_key("wells")
            && is_unchanged("row_devices")
            && stage
                .settings
                .iter()
                .any(|(key, setting)| matches!(setting, Setting::Matrix(_)) && is_unchanged(key))
    };
    let stages = current.workflow.stages.iter();
    stages.filter(|stage| is_reordered && is_stale(stage)).map(|stage| stage.name.clone()).collect()
}
