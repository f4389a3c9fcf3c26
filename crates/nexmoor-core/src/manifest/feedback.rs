//! The settings that every stage may have for its feedback edges and its stored state.

use alloc::vec::Vec;

use super::{Manifest, Setting, StageSpec, Workflow};

/// What the planner records in each stage that has stored state.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct StateHistory {
    /// The version of the manifest whose initial values began the state.
    pub first_manifest: u32,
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
        Self::Vector(versions.into_iter().chain([history.layout_hash as f64]).collect())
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

    /// Returns `None` if the stage has no stored state.
    pub fn find_state_history(&self) -> Option<StateHistory> {
        let Setting::Vector(values) = self.settings.get(Self::STATE_HISTORY_KEY)? else { return None };
        let &[first_manifest, state_version, layout_manifest, layout_hash] = &values[..] else { return None };
        Some(StateHistory {
            first_manifest: first_manifest as u32,
            state_version: state_version as u32,
            layout_manifest: layout_manifest as u32,
            layout_hash: layout_hash as u64,
        })
    }
}

impl Manifest {
    /// Returns whether some stage continues the state that it has under `previous`. An epoch continues none.
    pub(crate) fn keeps_state_of(&self, previous: &Self) -> bool {
        self.version > previous.version
            && self.get_epoch_version() <= previous.version
            && self
                .workflow
                .list_state_histories()
                .any(|(_, history)| history.first_manifest <= previous.version)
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
