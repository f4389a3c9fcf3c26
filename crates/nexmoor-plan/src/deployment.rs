//! What the operator describes: devices, links, the radio and the workflow, in memory or in a directory.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt::Display;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Link, Manifest, Radio, Setting, Workflow};

use crate::address::check_addresses;
use crate::files::{
    Column, DeviceIndex, FilePeriods, MAX_VALUE_COUNT, TableReader, Topology, find_input_file,
    find_optional_file, read_device_column, read_matrix_with_period, read_text, read_vector,
};
use crate::graph::Graph;
use crate::workflow::{DerivedFile, FileReference, SystemReader, parse_document};
use crate::{
    IRRIGATION_WORKFLOW, LayoutSettings, NewEpoch, PlanError, RADIO_PROFILES, RadioSettings, ScheduleChange,
    WorkflowLines,
};

/// The largest mesh that is planned.
pub const MAX_DEVICE_COUNT: usize = 50_000;
const MAX_WORKFLOW_BYTES: u64 = 1 << 20;
/// The loss of a link for which none is given.
pub(crate) const DEFAULT_LOSS: f32 = 0.2;
/// The delay of a link for which none is given.
pub(crate) const DEFAULT_DELAY_MS: f32 = 30.0;

/// One device, before it has keys.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeviceSpec {
    /// The unique name, such as `17` or `V-0412`.
    pub name: String,
    /// The group, such as a farm.
    pub group: String,
    /// The position in meters.
    pub position: [f32; 2],
    /// The UDP address, as `host:port`.
    pub address: Option<String>,
    /// The values of the columns of nodes.csv that [`Deployment::maximum_columns`] names.
    pub columns: BTreeMap<String, f64>,
    /// Whether the device has no input and no well, and only relays.
    pub is_repeater: bool,
}

/// The planner's input.
#[derive(Clone, Debug)]
pub struct Deployment {
    /// The devices. A [`NodeId`] is an index into them.
    pub devices: Vec<DeviceSpec>,
    /// The undirected radio links, each listed once.
    pub links: Vec<Link>,
    /// Further links, which may appear. `links` must connect the mesh without them.
    pub standby_links: Vec<Link>,
    /// The radio that all devices use.
    pub radio: Radio,
    /// The workflow's keys for the radio, which a scenario may change.
    pub radio_settings: RadioSettings,
    /// The inputs, parameters, stages and policy.
    pub workflow: Workflow,
    /// Pairs of an input field's index and the key in [`DeviceSpec::columns`] that lowers its maximum.
    pub maximum_columns: Vec<(u16, String)>,
    /// The shape of the zone tree.
    pub layout: LayoutSettings,
    /// Whether every device or none votes with a BLS key. With `None`, the planner chooses.
    pub aggregates_signatures: Option<bool>,
    /// Where the workflow's keys were written, for error messages.
    pub workflow_lines: WorkflowLines,
    /// The periods that imported files state, which must equal the workflow's.
    pub file_periods: FilePeriods,
    /// Set if the plan starts a new epoch of an existing mesh.
    pub new_epoch: Option<NewEpoch>,
    /// The names of devices of an existing mesh that are down, and that the plan keeps out of all committees.
    pub avoided: Vec<String>,
    /// Whether the plan may refuse inputs that the previous plan of an existing mesh accepts.
    pub may_drop_inputs: bool,
    /// The names of the other [losses](nexmoor_core::manifest::Loss) that the operator accepts.
    pub accepted_losses: Vec<String>,
    /// The manifest that the mesh runs, if the previous plan never took effect. The losses are those since that manifest.
    pub running_manifest: Option<Manifest>,
    /// The time of the plan, at which the initial values of a stage that begins its state are current.
    pub unix_time: Option<Duration>,
    /// The `--set` options that the manifest records.
    pub recorded_overrides: BTreeMap<String, String>,
    /// It applies if the plan changes the schedule of an existing mesh.
    pub schedule_change: ScheduleChange,
}

impl Deployment {
    /// Returns a deployment with the default layout.
    pub fn new(devices: Vec<DeviceSpec>, links: Vec<Link>, radio: Radio, workflow: Workflow) -> Self {
        let (radio_settings, maximum_columns, layout, workflow_lines, new_epoch) = Default::default();
        Self {
            devices,
            links,
            standby_links: Vec::new(),
            radio,
            radio_settings,
            workflow,
            maximum_columns,
            layout,
            aggregates_signatures: None,
            workflow_lines,
            file_periods: FilePeriods::default(),
            new_epoch,
            avoided: Vec::new(),
            may_drop_inputs: false,
            accepted_losses: Vec::new(),
            running_manifest: None,
            unix_time: None,
            recorded_overrides: BTreeMap::new(),
            schedule_change: ScheduleChange::default(),
        }
    }

    /// Returns a deployment of devices named `0`, `1` and so on, on the default radio. Every link has 20% loss
    /// and a delay of 30 ms.
    pub fn from_edges(
        device_count: u32,
        edges: impl IntoIterator<Item = (u32, u32)>,
        workflow: Workflow,
    ) -> Self {
        let devices =
            (0..device_count).map(|index| DeviceSpec { name: index.to_string(), ..DeviceSpec::default() });
        let links = edges.into_iter().map(|(first, second)| Link {
            nodes: [NodeId(first), NodeId(second)],
            loss: DEFAULT_LOSS,
            delay_ms: DEFAULT_DELAY_MS,
        });
        Self::new(devices.collect(), links.collect(), RADIO_PROFILES[0].1, workflow)
    }

    /// Reads nodes.csv, links.csv, workflow.toml and the files that the workflow names. If workflow.toml is
    /// missing or has only top-level keys, the inputs, parameters and stages are those of [`IRRIGATION_WORKFLOW`].
    ///
    /// Each of `overrides` is a key and a value. The key is a top-level key of the workflow, or `stage.key`.
    pub fn read_directory(directory: &Path, overrides: &[(String, String)]) -> Result<Self, PlanError> {
        Self::read_with_reader(directory, overrides, &TableReader::default())
    }

    /// Like [`Self::read_directory`], but `reader` decodes the CSV files and collects the notes on them.
    pub fn read_with_reader(
        directory: &Path,
        overrides: &[(String, String)],
        reader: &TableReader,
    ) -> Result<Self, PlanError> {
        Ok(Self::read_successor(directory, overrides, reader, None)?.0)
    }

    /// Like [`Self::read_with_reader`], but the devices of the `previous` plan keep their matrix rows. If that takes a
    /// wells.csv which `directory` lacks, the file is returned too.
    pub fn read_successor(
        directory: &Path,
        overrides: &[(String, String)],
        reader: &TableReader,
        previous: Option<&Manifest>,
    ) -> Result<(Self, Option<DerivedFile>), PlanError> {
        let mut topology = Topology::read_directory(directory, reader)?;
        let data_files = RefCell::new(BTreeMap::new());
        let file_periods = RefCell::new(FilePeriods::default());
        let value_count = Cell::new(0);
        let load_file = |setting_path: &str, reference| {
            let (FileReference::Matrix { matrix_file: name }
            | FileReference::Vector { vector_file: name, .. }) = &reference;
            let path = find_input_file(directory, name)?;
            if !path.exists() {
                let message = format!(
                    "the file does not exist, and the workflow's setting {setting_path} reads it; the built-in \
                     workflow needs aquifer.mtx and recharge.csv, unless a workflow.toml replaces its stages"
                );
                return Err(PlanError::from_file(&path, message));
            }
            data_files.borrow_mut().insert(setting_path.into(), path.clone());
            load_setting(reader, &path, reference, &topology.device_index, &mut file_periods.borrow_mut())
                .and_then(|setting| count_values(setting, &value_count))
        };
        let workflow_path = find_optional_file(directory, "workflow.toml")?;
        let text = workflow_path
            .as_deref()
            .map(|path| read_text(path, MAX_WORKFLOW_BYTES))
            .transpose()?
            .unwrap_or_default();
        let mut document =
            parse_document(&text, workflow_path.as_deref(), IRRIGATION_WORKFLOW, overrides, &load_file)?;
        document.lines.data_files = data_files.take();
        let derived_file = SystemReader {
            directory,
            reader,
            devices: &topology.device_index,
            positions: topology.devices.iter().map(|device| device.position).collect(),
            has_rows_in_node_order: document.has_rows_in_node_order,
            previous,
        }
        .read_systems(&mut document, &mut file_periods.borrow_mut())?;
        topology.read_caps(directory, reader, &mut document.workflow, previous)?;
        topology.read_group_columns(&mut document.workflow)?;
        for (field_index, column) in &document.maximum_columns {
            topology.read_limit_column(column, &document.workflow.inputs[usize::from(*field_index)])?;
        }
        let deployment = Self {
            devices: topology.devices,
            links: topology.links,
            standby_links: topology.standby_links,
            radio: document.radio.build_radio(),
            radio_settings: document.radio,
            workflow: document.workflow,
            maximum_columns: document.maximum_columns,
            layout: document.layout,
            aggregates_signatures: document.aggregates_signatures,
            workflow_lines: document.lines,
            file_periods: file_periods.take(),
            new_epoch: None,
            avoided: Vec::new(),
            may_drop_inputs: false,
            accepted_losses: Vec::new(),
            running_manifest: None,
            unix_time: None,
            recorded_overrides: BTreeMap::new(),
            schedule_change: ScheduleChange::default(),
        };
        Ok((deployment, derived_file))
    }

    /// Returns a map from device names to ids.
    pub fn index_devices(&self) -> DeviceIndex {
        DeviceIndex::from_devices(&self.devices)
    }

    /// Refuses a disconnected mesh, and a link whose ends cannot exchange datagrams.
    pub(crate) fn check_links(&self) -> Result<(), PlanError> {
        let names: Vec<_> = self.devices.iter().map(|device| &device.name).collect();
        if let Some((_, message)) = find_disconnected_device(&names, &self.links) {
            return Err(PlanError::new(message));
        }
        check_addresses(&self.devices, &[&self.links[..], &self.standby_links].concat())
    }
}

pub(crate) fn check_device_count(device_count: usize) -> Result<(), String> {
    match device_count {
        0 => Err("there is no device".into()),
        1..=MAX_DEVICE_COUNT => Ok(()),
        _ => Err(format!("there are {device_count} devices; the limit is {MAX_DEVICE_COUNT}")),
    }
}

/// Returns the first device outside the largest connected component, and a description of the problem.
pub(crate) fn find_disconnected_device(names: &[impl Display], links: &[Link]) -> Option<(usize, String)> {
    let edges = links.iter().map(|link| (link.nodes[0].to_index(), link.nodes[1].to_index(), 1));
    let components = Graph::from_edges(names.len(), edges).find_components(|_| true);
    let largest = components.iter().rev().max_by_key(|component| component.len())?;
    let other = components.iter().find(|component| component[0] != largest[0])?;
    let message = format!(
        "the mesh is disconnected into {} parts: device {} (in a part of {}) has no path to device {} (in a part \
         of {})",
        components.len(),
        names[other[0]],
        other.len(),
        names[largest[0]],
        largest.len(),
    );
    Some((other[0], message))
}

/// Adds the numbers of `setting` to `value_count`, which bounds the memory of a workflow that names many files.
fn count_values(setting: Setting, value_count: &Cell<usize>) -> Result<Setting, PlanError> {
    value_count.update(|count| match &setting {
        Setting::Matrix(matrix) => count + matrix.values.len().max(matrix.row_offsets.len()),
        Setting::Vector(values) => count + values.len(),
        _ => count,
    });
    match value_count.get() {
        ..=MAX_VALUE_COUNT => Ok(setting),
        _ => Err(PlanError::new(format!(
            "the workflow's files together exceed the limit of {MAX_VALUE_COUNT} numbers"
        ))),
    }
}

fn load_setting(
    reader: &TableReader,
    path: &Path,
    reference: FileReference,
    devices: &DeviceIndex,
    file_periods: &mut FilePeriods,
) -> Result<Setting, PlanError> {
    Ok(match reference {
        FileReference::Matrix { .. } => {
            let (matrix, period_s) = read_matrix_with_period(path)?;
            file_periods.add_period(path, period_s);
            Setting::Matrix(Arc::new(matrix))
        }
        FileReference::Vector { column: Some(column), .. } => {
            Setting::Vector(read_device_column(reader, path, Column::new_number(&column), devices)?.into())
        }
        FileReference::Vector { vector_file, .. }
            if vector_file.to_lowercase().trim_end_matches(".gz").ends_with(".csv") =>
        {
            return Err(PlanError::new(format!("add column = \"...\" to name the column of {vector_file}")));
        }
        FileReference::Vector { .. } => Setting::Vector(read_vector(path)?.into()),
    })
}
