//! The settings that every stage may have for its feedback edges and its stored state.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Manifest, Setting, StageSpec, Workflow};

/// What the planner records in each stage that has stored state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateHistory {
    /// The version of the manifest whose initial values began the state.
    pub first_manifest: u32,
    /// The Unix time of the latest plan, at which its initial values were current. Only `nexmoor plan` records it.
    pub first_time_s: Option<u64>,
    /// What `first_manifest` was before any [`StageSpec::STATE_VERSION_KEY`] was raised.
    pub original_manifest: u32,
    /// The highest [`StageSpec::STATE_VERSION_KEY`] so far.
    pub state_version: u32,
    /// The version of the manifest since which every region has held the same elements.
    pub layout_manifest: u32,
    /// 48 bits of a hash of those regions and elements.
    pub layout_hash: u64,
}

impl From<StateHistory> for Setting {
    fn from(history: StateHistory) -> Self {
        let versions =
            [history.first_manifest, history.state_version, history.layout_manifest].map(f64::from);
        let has_extension = history.state_version > 0 || history.first_time_s.is_some();
        let extension = has_extension.then_some(history.original_manifest.into()).into_iter();
        let extension = extension.chain(history.first_time_s.map(|time_s| time_s as f64));
        Self::Vector(versions.into_iter().chain([history.layout_hash as f64]).chain(extension).collect())
    }
}

impl StageSpec {
    /// The setting that lists the stages whose last binding results this one reads.
    pub const PREVIOUS_KEY: &str = "previous";
    /// The setting with the stage's value before the first binding round.
    pub const INITIAL_KEY: &str = "initial";
    /// The setting that the operator raises to replace the stored state by the initial one.
    pub const STATE_VERSION_KEY: &str = "state_version";
    /// The setting in which the planner stores the [`StateHistory`].
    pub const STATE_HISTORY_KEY: &str = "state_history";
    /// The setting that makes a linear system transient.
    pub const STORAGE_KEY: &str = "storage";

    /// Returns `None` if the stage has no stored state.
    pub fn find_state_history(&self) -> Option<StateHistory> {
        let Setting::Vector(values) = self.settings.get(Self::STATE_HISTORY_KEY)? else { return None };
        let (&[first_manifest, state_version, layout_manifest, layout_hash], rest) =
            values.split_first_chunk()?;
        // A manifest of format 5 does not record it.
        let default_original = if state_version == 0.0 { first_manifest } else { 1.0 };
        Some(StateHistory {
            first_time_s: rest.get(1).map(|time_s| *time_s as u64),
            original_manifest: rest.first().copied().unwrap_or(default_original) as u32,
            first_manifest: first_manifest as u32,
            state_version: state_version as u32,
            layout_manifest: layout_manifest as u32,
            layout_hash: layout_hash as u64,
        })
    }

    /// Returns the setting [`Self::STATE_VERSION_KEY`], or 0.
    pub fn get_state_version(&self) -> u32 {
        match self.settings.get(Self::STATE_VERSION_KEY) {
            Some(Setting::Number(number)) => *number as u32,
            _ => 0,
        }
    }

    /// Returns what gives the stored elements their meaning. A stage of another kind cannot continue them.
    pub fn get_state_kind(&self) -> String {
        let suffix = if self.settings.contains_key(Self::STORAGE_KEY) { " with storage" } else { "" };
        format!("{}{suffix}", self.processor)
    }

    /// Returns the lowest [`StateHistory::first_manifest`] whose state this stage continues. If the stage no longer has the
    /// `state_version` of an earlier plan, it continues the state whether or not the mesh has run that plan.
    pub fn find_oldest_continued_manifest(&self) -> Option<u32> {
        let history = self.find_state_history()?;
        let is_reset_withdrawn = self.get_state_version() < history.state_version;
        Some(if is_reset_withdrawn { history.original_manifest } else { history.first_manifest })
    }

    /// Returns whether this stage continues the state of its name that began with `first_manifest`.
    pub fn continues_series(&self, first_manifest: u32) -> bool {
        (self.find_oldest_continued_manifest().zip(self.find_state_history()))
            .is_some_and(|(oldest, history)| (oldest..=history.first_manifest).contains(&first_manifest))
    }
}

impl Manifest {
    /// Returns whether some stage continues the state that it has under `previous`. An epoch continues none.
    pub(crate) fn keeps_state_of(&self, previous: &Self) -> bool {
        self.version > previous.version
            && self.get_epoch_version() <= previous.version
            && previous.workflow.list_state_histories().any(|(index, history)| {
                (self.workflow.find_stage_index(&previous.workflow.stages[index].name))
                    .is_some_and(|index| self.workflow.stages[index].continues_series(history.first_manifest))
            })
    }
}

impl Workflow {
    /// Returns whether any stage has stored state.
    pub fn has_state(&self) -> bool {
        self.list_state_histories().next().is_some()
    }

    /// Returns the index of each stage that has stored state, with its history.
    pub fn list_state_histories(&self) -> impl Iterator<Item = (usize, StateHistory)> {
        self.stages.iter().enumerate().filter_map(|(index, spec)| Some((index, spec.find_state_history()?)))
    }

    /// Returns the index of the stage `name`.
    pub fn find_stage_index(&self, name: &str) -> Option<usize> {
        self.stages.iter().position(|stage| stage.name == name)
    }

    /// Returns the indexes of the stages whose last binding results `spec` reads.
    pub fn list_previous_indexes(&self, spec: &StageSpec) -> Vec<usize> {
        // A custom processor of an earlier release may have its own setting of this name.
        let setting =
            spec.settings.get(StageSpec::PREVIOUS_KEY).filter(|_| self.policy.numerics_version >= 2);
        let Some(Setting::List(items)) = setting else { return Vec::new() };
        let find_index =
            |item: &Setting| if let Setting::Text(name) = item { self.find_stage_index(name) } else { None };
        items.iter().filter_map(find_index).collect()
    }

    /// Returns the indexes of the stages that read the last binding result of the stage at `stage_index`.
    pub fn list_previous_readers(&self, stage_index: usize) -> impl Iterator<Item = usize> {
        (0..self.stages.len())
            .filter(move |index| self.list_previous_indexes(&self.stages[*index]).contains(&stage_index))
    }
}
