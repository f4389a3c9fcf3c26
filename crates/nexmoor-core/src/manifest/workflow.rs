//! The workflow part of a manifest: inputs, parameters, stages and policy.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::ScheduleSegment;
use crate::time::Duration;

/// A configured pipeline.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Workflow {
    /// The fields of a device's input, in order.
    pub inputs: Vec<InputField>,
    /// The operator-signed parameters, in order.
    pub parameters: Vec<ParameterField>,
    /// The stages. Each follows all of its upstream stages.
    pub stages: Vec<StageSpec>,
    /// Timing and labeling rules.
    pub policy: Policy,
}

impl Workflow {
    /// Returns the value of each parameter in `states`, or its default.
    pub(crate) fn resolve_parameters(&self, states: &[crate::wire::ParameterState]) -> Vec<Option<f64>> {
        let resolve_parameter = |(index, field): (usize, &ParameterField)| {
            let state = states.get(index).copied().unwrap_or_default();
            state.get_value().or(field.default.filter(|_| !state.is_unknown()))
        };
        self.parameters.iter().enumerate().map(resolve_parameter).collect()
    }

    /// Returns whether another stage reads the values of `spec`.
    pub fn has_downstream(&self, spec: &StageSpec) -> bool {
        let mut upstream = self.stages.iter().flat_map(StageSpec::get_upstream_indexes);
        upstream.any(|index| self.stages[index].name == spec.name)
    }

    /// Returns the index of the first stage that shares out a quota. One with a custom cost has its own processor's name.
    pub fn find_allocation_stage(&self) -> Option<usize> {
        (self.stages.iter().position(|stage| stage.processor == "allocation"))
            .or_else(|| self.stages.iter().position(|stage| stage.settings.contains_key("quota")))
    }

    /// Returns the index of the first stage that computes the mean of the input `field`.
    pub fn find_mean_stage(&self, field: &str) -> Option<usize> {
        self.inputs.iter().find(|input| input.name == field)?;
        self.stages.iter().position(|stage| {
            matches!(stage.processor.as_str(), "mean" | "trimmed_mean")
                && matches!(stage.settings.get("field"), Some(Setting::Text(name)) if name == field)
        })
    }

    /// Returns the most devices in a region: [`Policy::region_size`], scaled down for large inputs.
    pub fn get_region_limit(&self) -> usize {
        self.policy.region_size as usize * 4 / self.inputs.len().max(4)
    }
}

/// One real-valued field of a device's input.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct InputField {
    /// The field's name.
    pub name: String,
    /// The smallest valid value.
    pub minimum: f64,
    /// The largest valid value.
    pub maximum: f64,
    /// The index of another field that this one must not exceed.
    pub at_most_field: Option<u16>,
}

/// One operator-signed parameter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ParameterField {
    /// The parameter's name.
    pub name: String,
    /// The smallest valid value.
    pub minimum: f64,
    /// The largest valid value.
    pub maximum: f64,
    /// The value until the operator sets one.
    pub default: Option<f64>,
}

/// One stage of a workflow.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StageSpec {
    /// The stage's unique name.
    pub name: String,
    /// The name of its processor in the [`Registry`](crate::stage::Registry).
    pub processor: String,
    /// The indexes of the stages whose settled values it reads.
    pub upstream: Vec<u16>,
    /// The processor's settings, with files replaced by their content.
    pub settings: BTreeMap<String, Setting>,
}

impl StageSpec {
    /// Returns `upstream` as slice indexes.
    pub fn get_upstream_indexes(&self) -> impl Iterator<Item = usize> + '_ {
        self.upstream.iter().copied().map(usize::from)
    }
}

/// The value of one stage setting.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Setting {
    /// A boolean.
    Flag(bool),
    /// A number.
    Number(f64),
    /// A string.
    Text(String),
    /// A list of settings.
    List(Vec<Setting>),
    /// A dense vector, read from a file or computed by the planner.
    Vector(Arc<[f64]>),
    /// A sparse matrix, read from a file.
    Matrix(Arc<SparseMatrix>),
}

/// A matrix in compressed sparse row form, with ascending columns in each row.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SparseMatrix {
    /// The offset of each row in `columns` and `values`, followed by their length.
    pub row_offsets: Vec<u32>,
    /// The column of each entry.
    pub columns: Vec<u32>,
    /// The value of each entry.
    pub values: Vec<f64>,
}

impl SparseMatrix {
    /// Builds a matrix from `(row, column, value)` entries at distinct positions, in any order.
    pub fn from_entries(row_count: usize, mut entries: Vec<(u32, u32, f64)>) -> Self {
        entries.sort_unstable_by_key(|entry| (entry.0, entry.1));
        let find_offset = |row| entries.partition_point(|entry| entry.0 < row) as u32;
        Self {
            row_offsets: (0..=row_count as u32).map(find_offset).collect(),
            columns: entries.iter().map(|entry| entry.1).collect(),
            values: entries.iter().map(|entry| entry.2).collect(),
        }
    }

    /// Returns the number of rows.
    pub fn get_row_count(&self) -> usize {
        self.row_offsets.len().saturating_sub(1)
    }

    /// Returns the indexes of the entries of `row` in `columns` and `values`.
    pub fn get_row_range(&self, row: u32) -> core::ops::Range<usize> {
        self.row_offsets[row as usize] as usize..self.row_offsets[row as usize + 1] as usize
    }

    /// Returns the column and value of each entry of `row`. It panics if `row` or its offsets are out of range.
    pub fn get_row_entries(&self, row: u32) -> impl Iterator<Item = (u32, f64)> + Clone + '_ {
        self.get_row_range(row).map(|index| (self.columns[index], self.values[index]))
    }
}

/// How a device without a provably 3-robust region labels its answers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum WeakNodePolicy {
    /// Partial while a neighbor is excluded or has sent corrupt data, and is not suspended.
    #[default]
    PartialIfExposed,
    /// Always partial.
    AlwaysPartial,
    /// As any other device.
    SettleIfVerified,
}

/// Timing and labeling rules of a workflow.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Policy {
    /// The cycle length. Cycles start when Unix time is `schedule_offset` modulo `period`.
    pub period: Duration,
    /// See `period`.
    pub schedule_offset: Duration,
    /// The scheduled round starts this long into each cycle. Inputs before then start no early round.
    pub input_window: Duration,
    /// The shortest time between the starts of two rounds.
    pub min_round_interval: Duration,
    /// How many extra rounds one device's waiting clients may start in one period.
    pub rounds_per_device: u16,
    /// The time after which a missing device is suspended, which drops its acknowledged input. With `None`, only
    /// the operator suspends devices.
    pub absence_timeout: Option<Duration>,
    /// The age after which an input no longer counts, or `None` for no limit.
    pub max_input_age: Option<Duration>,
    /// The fraction of devices that must be present for a round to settle. At least 2/3.
    pub quorum: f64,
    /// Each region has one site for every 3, and at least two. With 0, an input is acknowledged after the local write,
    /// and every round waits for every device.
    pub input_replicas: u8,
    /// The labels of weak devices.
    pub weak_nodes: WeakNodePolicy,
    /// The signatures on a region's computed value. A mesh-wide value has one more. Neither exceeds the quorum of
    /// its committee.
    pub witness_count: u8,
    /// The most devices in a region, for inputs of up to four fields, and proportionally fewer for more.
    /// Larger regions load their sites more and the root less. With 0, each cell has its own sites.
    pub region_size: u32,
    /// The most devices in a shard, whose records one site collects. A larger cell is a shard too. With 0, as in
    /// every manifest before format 5, each region is one shard.
    #[serde(skip)]
    pub shard_size: u32,
    /// Lets stages settle that cannot be verified against corrupt devices. It is off because one corrupt device can
    /// then make a settled answer wrong. Turn it on only for a custom processor without a check, on a mesh whose
    /// devices are all trusted. See `journal/decisions/processor-trait.md`.
    pub assume_no_corrupt_devices: bool,
    /// The largest relative error bound of a settled answer. At most 1e-6.
    pub tolerance: f64,
    /// The time in which a round should settle. Processors use it to choose a method.
    pub deadline: Duration,
    /// The mesh's schedules, of which the last is this policy's. It is empty if `period` and `schedule_offset` have
    /// never changed. The planner sets it. Before the last one starts, `period` and `input_window` do not describe the
    /// current cycle, so use [`Self::get_cycle_lengths`].
    #[serde(skip)]
    pub segments: Vec<ScheduleSegment>,
    /// Selects how stages compute. A ledger must recompute the recorded rounds of a manifest bit for bit, so every change
    /// of a result raises it. It is 0 before release 0.4.0, 1 in that release, and [`Self::NUMERICS_VERSION`] in a new plan.
    #[serde(skip)]
    pub numerics_version: u8,
}

impl Policy {
    /// The [`Self::numerics_version`] of every new plan.
    pub const NUMERICS_VERSION: u8 = 3;

    /// Returns whether a stage's state has a [`StateTime`](crate::stage::StateTime), as from [`Self::numerics_version`] 3 on.
    pub fn has_timed_state(&self) -> bool {
        self.numerics_version >= 3
    }

    /// Returns whether stages compute as in the releases before 0.4.0. See [`Self::numerics_version`].
    pub fn has_legacy_numerics(&self) -> bool {
        self.numerics_version == 0
    }

    /// Returns the number of a region's sites in a mesh that is large enough. They compute for the region even if inputs
    /// need no replicas.
    pub fn get_site_count(&self) -> usize {
        let replica_count =
            if self.input_replicas == 0 { Self::default().input_replicas } else { self.input_replicas };
        usize::from(replica_count / 3).max(2)
    }
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            period: Duration::from_secs(300),
            schedule_offset: Duration::ZERO,
            input_window: Duration::from_secs(20),
            min_round_interval: Duration::from_secs(2),
            rounds_per_device: 10,
            absence_timeout: None,
            max_input_age: None,
            quorum: 2.0 / 3.0,
            input_replicas: 9,
            weak_nodes: WeakNodePolicy::default(),
            witness_count: 3,
            region_size: 625,
            shard_size: 80,
            assume_no_corrupt_devices: false,
            tolerance: 1e-6,
            deadline: Duration::from_secs(30),
            segments: Vec::new(),
            numerics_version: Self::NUMERICS_VERSION,
        }
    }
}
