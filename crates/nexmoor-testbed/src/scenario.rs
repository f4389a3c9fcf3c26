//! A scenario: a deployment, the readings and parameters of each cycle, and the faults.
//!
//! Time 0 is the start of cycle 0. The cycle length and the input window are those of the workflow's policy.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::Duration;

use nexmoor_core::NodeId;
use nexmoor_plan::files::{Column, Row, TableReader, find_input_file, find_optional_file, read_text};
use nexmoor_plan::{Deployment, PlanError, RadioSettings};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::cpu::CpuProfile;
use crate::fault::{Fault, FaultKind, parse_faults};
use crate::names::DeviceNames;

/// The largest number of cycles in a scenario.
pub const MAX_CYCLE_COUNT: usize = 1_000_000;
const MAX_SETTINGS_BYTES: u64 = 4 << 20;
const MAX_FAULTS_BYTES: u64 = 8 << 20;

/// One input that a device's client submits.
#[derive(Clone, Debug, PartialEq)]
pub struct Reading {
    /// The cycle.
    pub cycle: usize,
    /// The time of submission, from time 0. `None` selects a time in the cycle's input window.
    pub at_s: Option<f64>,
    /// The device.
    pub node: NodeId,
    /// The values, in the order of the workflow's input fields.
    pub values: Vec<f64>,
}

/// Everything that happens in one run.
#[derive(Clone, Debug)]
pub struct Scenario {
    /// The devices, links, radio and workflow.
    pub deployment: Deployment,
    /// The length of the run.
    pub cycle_count: usize,
    /// The inputs. Those of one device and cycle are submitted in this order.
    pub readings: Vec<Reading>,
    /// The value of a workflow parameter in each cycle, by name.
    pub parameters: BTreeMap<String, Vec<f64>>,
    /// The faults.
    pub faults: Vec<Fault>,
    /// The processor of every device, in the simulator.
    pub cpu_profile: CpuProfile,
}

/// The content of scenario.json.
#[derive(Deserialize)]
struct Settings {
    cycle_duration_s: f64,
    input_window_s: f64,
    #[serde(default)]
    cpu_profile: CpuProfile,
    #[serde(flatten)]
    other_keys: Map<String, Value>,
}

impl Scenario {
    /// Returns a scenario of one cycle with no readings, parameters or faults.
    pub fn new(deployment: Deployment) -> Self {
        Self {
            deployment,
            cycle_count: 1,
            readings: Vec::new(),
            parameters: BTreeMap::new(),
            faults: Vec::new(),
            cpu_profile: CpuProfile::None,
        }
    }

    /// Adds one reading for every device in `cycle`. `get_values` receives the device's index.
    pub fn add_readings(mut self, cycle: usize, mut get_values: impl FnMut(u32) -> Vec<f64>) -> Self {
        let indexes = 0..self.get_node_count() as u32;
        self.readings.extend(indexes.map(|index| Reading {
            cycle,
            at_s: None,
            node: NodeId(index),
            values: get_values(index),
        }));
        self.cycle_count = self.cycle_count.max(cycle + 1);
        self
    }

    /// Sets the value of the parameter `name` in each cycle.
    pub fn set_parameter(mut self, name: &str, values: &[f64]) -> Self {
        self.parameters.insert(name.into(), values.into());
        self.cycle_count = self.cycle_count.max(values.len());
        self
    }

    /// Adds a fault on the devices with the indexes `nodes`.
    pub fn add_fault(
        mut self,
        kind: FaultKind,
        nodes: impl IntoIterator<Item = u32>,
        at_s: f64,
        until_s: f64,
    ) -> Self {
        self.faults.push(Fault::new(kind, nodes, at_s, until_s));
        self
    }

    /// Reads a scenario's files. `overrides` are as in [`Deployment::read_directory`].
    pub fn read_directory(directory: &Path, overrides: &[(String, String)]) -> Result<Self, PlanError> {
        Self::read_with_reader(directory, overrides, &TableReader::default())
    }

    /// Like [`Self::read_directory`], but `reader` decodes the CSV files and collects the notes on them.
    pub fn read_with_reader(
        directory: &Path,
        overrides: &[(String, String)],
        reader: &TableReader,
    ) -> Result<Self, PlanError> {
        let check_overrides = |is_overridden: &dyn Fn(&str) -> bool| {
            let key =
                ["period", "input_window", "schedule_offset"].into_iter().find(|key| is_overridden(key));
            key.map_or(Ok(()), |key| {
                Err(PlanError::new(format!(
                    "{key} cannot be overridden; set cycle_duration_s and input_window_s in scenario.json, or in Python \
                     pass duration_s and input_window_s to simulate"
                )))
            })
        };
        check_overrides(&|key| overrides.iter().any(|(other, _)| other == key))?;
        let settings_path = find_input_file(directory, "scenario.json")?;
        if directory.is_dir() && !settings_path.exists() {
            return Err(PlanError::from_file(
                &settings_path,
                "the file does not exist; a scenario needs scenario.json and readings.csv beside the planner's \
                 files, as `nexmoor generate` writes them",
            ));
        }
        let settings_text = read_text(&settings_path, MAX_SETTINGS_BYTES)?;
        let mut scenario = Self::new(Deployment::read_with_reader(directory, overrides, reader)?);
        // The workflow's table of overrides is known only now.
        check_overrides(&|key| scenario.deployment.workflow_lines.is_overridden(key))?;
        scenario
            .apply_settings(&settings_text, overrides)
            .map_err(|message| PlanError::from_file(&settings_path, message))?;
        scenario.read_readings(reader, &find_input_file(directory, "readings.csv")?)?;
        if let Some(faults_path) = find_optional_file(directory, "faults.json")? {
            scenario.faults =
                parse_faults(&read_text(&faults_path, MAX_FAULTS_BYTES)?, &scenario.get_device_names())
                    .map_err(|error| PlanError::from_file(&faults_path, error))?;
        }
        scenario.validate()?;
        Ok(scenario)
    }

    fn apply_settings(&mut self, text: &str, overrides: &[(String, String)]) -> Result<(), String> {
        let settings: Settings = serde_json::from_str(text).map_err(|error| error.to_string())?;
        let convert_seconds = |key, seconds| {
            let duration = Duration::try_from_secs_f64(seconds).ok().filter(|_| seconds <= 1e6);
            duration.ok_or_else(|| format!("{key} is {seconds}; it must be from 0 to 1000000"))
        };
        let policy = &mut self.deployment.workflow.policy;
        policy.period = convert_seconds("cycle_duration_s", settings.cycle_duration_s)?;
        policy.input_window = convert_seconds("input_window_s", settings.input_window_s)?;
        policy.schedule_offset = Duration::ZERO;
        let radio_settings = &mut self.deployment.radio_settings;
        for (key, value) in &settings.other_keys {
            if RadioSettings::KEYS.contains(&key.as_str()) && overrides.iter().all(|(other, _)| other != key)
            {
                radio_settings.set_value(key, value).map_err(|cause| format!("{key}: {cause}"))?;
            }
        }
        self.deployment.radio = radio_settings.build_scenario_radio();
        self.cpu_profile = settings.cpu_profile;
        self.deployment.aggregates_signatures =
            self.deployment.aggregates_signatures.or(self.cpu_profile.get_aggregation_setting());
        for field in &self.deployment.workflow.parameters {
            let name = &field.name;
            let values = match settings.other_keys.get(name) {
                None if field.default.is_some() => continue,
                values => values.and_then(|values| Vec::<f64>::deserialize(values).ok()),
            };
            let values =
                values.ok_or_else(|| format!("{name} must be a list with one number for each cycle"))?;
            self.parameters.insert(name.clone(), values);
        }
        self.cycle_count = self.parameters.values().map(Vec::len).max().unwrap_or(1);
        Ok(())
    }

    /// Without parameters, the readings decide the number of cycles.
    fn read_readings(&mut self, reader: &TableReader, path: &Path) -> Result<(), PlanError> {
        let fields: Vec<_> =
            self.deployment.workflow.inputs.iter().map(|field| field.name.as_str()).collect();
        if fields.is_empty() && path.symlink_metadata().is_err() {
            return Ok(());
        }
        let devices = self.deployment.index_devices();
        let columns = [
            Column::new_number("cycle"),
            Column::new_name("node_id"),
            Column::new_number("at_s").make_optional(),
        ];
        let columns = columns.into_iter().chain(fields.iter().copied().map(Column::new_number));
        let table = reader.read_table(path, columns, &devices)?;
        let is_blank = |row: &Row| fields.iter().any(|field| row.get_optional_text(field).is_none());
        let blank_lines = table.get_rows().filter(is_blank).map(|row| row.get_line());
        table.add_line_note("a value is empty, so the reading is not submitted", blank_lines);
        let is_time_an_input = table.is_heading_shared("at_s");
        let cycle_limit = if self.parameters.is_empty() { MAX_CYCLE_COUNT } else { self.cycle_count };
        for row in table.get_rows().filter(|row| !is_blank(row)) {
            let text = row.get_name("cycle")?;
            let cycle = text.parse().ok().filter(|cycle| *cycle < cycle_limit).ok_or_else(|| {
                row.build_error(format!("cycle is {text}; it must be a whole number below {cycle_limit}"))
            })?;
            let values =
                fields.iter().map(|field| row.get_unchecked_number(field)).collect::<Result<_, _>>()?;
            let at_s = if is_time_an_input { None } else { row.get_optional_number("at_s")? };
            if let Some(at_s) = at_s.filter(|at_s| !(0.0..=Fault::NEVER_S).contains(at_s)) {
                return Err(
                    row.build_error(format!("at_s is {at_s}; it must be from 0 to {}", Fault::NEVER_S))
                );
            }
            self.readings.push(Reading { cycle, at_s, node: row.get_device("node_id", &devices)?, values });
            self.cycle_count = self.cycle_count.max(cycle + 1);
        }
        Ok(())
    }

    /// Checks that the readings, parameters and faults fit the deployment.
    pub fn validate(&self) -> Result<(), PlanError> {
        let (workflow, node_count) = (&self.deployment.workflow, self.get_node_count());
        if !workflow.policy.schedule_offset.is_zero() {
            return Err(PlanError::new("schedule_offset must be 0 in a scenario"));
        }
        for Reading { cycle, node, values, .. } in &self.readings {
            if node.to_index() >= node_count || values.len() != workflow.inputs.len() {
                return Err(PlanError::new(format!(
                    "a reading of cycle {cycle} has node index {} and {} values; \
                     the mesh has {node_count} devices and {} input fields",
                    node.0,
                    values.len(),
                    workflow.inputs.len()
                )));
            }
        }
        if let Some(name) =
            self.parameters.keys().find(|name| workflow.parameters.iter().all(|field| field.name != **name))
        {
            return Err(PlanError::new(format!("the workflow has no parameter named {name}")));
        }
        for (index, fault) in self.faults.iter().enumerate() {
            let describe = |message| PlanError::new(format!("fault at index {index}: {message}"));
            fault.validate(node_count).map_err(describe)?;
            if let FaultKind::FailingSensor(sensor) = &fault.kind
                && sensor.find_field_index(workflow).is_none()
            {
                return Err(describe(format!(
                    "the workflow has no input field {}",
                    sensor.field.as_deref().unwrap_or("at all")
                )));
            }
        }
        Ok(())
    }

    /// Returns the number of devices.
    pub fn get_node_count(&self) -> usize {
        self.deployment.devices.len()
    }

    /// Returns the map between node ids and device names.
    pub fn get_device_names(&self) -> DeviceNames {
        DeviceNames::new(self.deployment.devices.iter().map(|device| device.name.as_str()))
    }

    /// Returns the length of a cycle.
    pub fn get_cycle_duration_s(&self) -> f64 {
        self.deployment.workflow.policy.period.as_secs_f64()
    }

    /// Returns the length of the input window at the start of each cycle.
    pub fn get_input_window_s(&self) -> f64 {
        self.deployment.workflow.policy.input_window.as_secs_f64()
    }

    /// Returns the end of the last cycle.
    pub fn get_end_s(&self) -> f64 {
        self.cycle_count as f64 * self.get_cycle_duration_s()
    }

    /// Returns the earliest Unix time from `earliest` on that can be time 0: a multiple of the cycle length.
    pub fn find_epoch(&self, earliest: Duration) -> Duration {
        let period_ns = self.deployment.workflow.policy.period.as_nanos().max(1);
        Duration::from_nanos_u128(earliest.as_nanos().next_multiple_of(period_ns))
    }
}
