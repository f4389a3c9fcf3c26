//! The state that stages keep between cycles. Each region's table holds that of its devices.
//!
//! Invariant: a binding round reads the state that includes every earlier binding round exactly once (S1 to S3 in
//! `docs/internals/state.md`).

mod agreement;
mod codec;
mod delivery;
mod initial;
mod migration;

use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::Serialize;

pub(crate) use self::agreement::{agree_on_state, find_state_error};
pub(crate) use self::codec::{decode_states, encode_states};
pub(crate) use self::delivery::{decode_device_values, encode_device_values};
pub use self::initial::{compute_layout_hash, list_initial_elements};
pub(crate) use self::initial::{create_state, label_values};
pub(crate) use self::migration::{StateSources, derive_state};
use crate::environment::Environment;
use crate::manifest::StageSpec;
use crate::stage::{StageValues, StoredValues};
use crate::table::Table;
use crate::wire::{Dependency, StateHeader, StateStatus};
use crate::{NodeId, Round, ZoneId};

/// The key and the value of each element of one device.
pub type Elements = Vec<(u64, f64)>;

/// One stage's state in one region. It names its stage and its elements, so it has a meaning under any manifest.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Series {
    /// The stage's name.
    pub stage: String,
    /// [`StateHistory::first_manifest`](crate::manifest::StateHistory::first_manifest).
    pub first_manifest: u32,
    /// It is never [`StateStatus::Pending`].
    pub status: StateStatus,
    /// The elements of each device, in the order of the table's entries. It is empty if the state is lost.
    pub devices: Vec<Elements>,
}

/// The state of all stages in one region.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct RegionState {
    /// [`StateHeader::round`].
    pub round: Round,
    /// One for each stage with state. It is empty if the region's table has been lost.
    pub series: Vec<Series>,
}

/// What a site member has of the state that its region's next table should add.
pub(crate) enum NextState {
    Ready(Arc<RegionState>),
    /// The member needs these to finish the latest binding round.
    Lacking(Vec<Dependency>),
}

impl Series {
    /// Returns the state of the stage `spec` with `status` and `devices`.
    pub(crate) fn new(spec: &StageSpec, status: StateStatus, devices: Vec<Elements>) -> Self {
        let first_manifest = spec.find_state_history().map_or(0, |history| history.first_manifest);
        Self { stage: spec.name.clone(), first_manifest, status, devices }
    }
}

impl RegionState {
    /// Returns the state of the stage `spec`, even a lost one.
    pub(crate) fn find_series(&self, spec: &StageSpec) -> Option<&Series> {
        self.series
            .iter()
            .find(|series| series.stage == spec.name && spec.continues_series(series.first_manifest))
    }

    /// Returns the latest cycle whose binding round has changed the state.
    pub(crate) fn find_latest_cycle(&self) -> Option<u64> {
        self.series.iter().filter_map(|series| Some(series.status.get_time()?.get_latest_cycle())).max()
    }

    /// Returns what a summary states.
    pub(crate) fn build_header(&self, environment: &Environment) -> StateHeader {
        let get_status = |spec: &StageSpec| match self.find_series(spec) {
            Some(series) => series.status,
            None if spec.find_state_history().is_some() => StateStatus::Lost,
            None => StateStatus::Initial,
        };
        let stages = &environment.mesh.get_manifest().workflow.stages;
        StateHeader {
            round: self.round,
            abandoned_round: None,
            statuses: stages.iter().map(get_status).collect(),
        }
    }

    /// Returns the values of each device of `region`, as the stages read them.
    pub(crate) fn list_device_values(&self, environment: &Environment, region: ZoneId) -> Vec<StoredValues> {
        let specs = &environment.mesh.get_manifest().workflow.stages;
        let stages =
            Vec::from_iter(environment.stages.iter().zip(specs.iter().map(|spec| self.find_series(spec))));
        let read_device = |(position, node): (usize, NodeId)| {
            let stages = stages.iter().map(|(algorithm, series)| {
                let Some(elements) = series.and_then(|series| series.devices.get(position)) else {
                    return StageValues::default();
                };
                let elements = Vec::from_iter(elements.iter().map(|(_, value)| *value));
                match algorithm.get_state() {
                    Some(stage) => StageValues { previous: stage.select_previous(node, &elements), elements },
                    None => StageValues { previous: elements, elements: Vec::new() },
                }
            });
            StoredValues::from(Vec::from_iter(stages))
        };
        environment.mesh.get_zone_nodes(region).iter().copied().enumerate().map(read_device).collect()
    }
}

/// Returns the state in `table` that includes the binding `round`, or with `None` the newest. A workflow without state
/// has none.
pub(crate) fn read_state(
    environment: &Environment,
    (region, table): (ZoneId, &Table),
    round: Option<Round>,
) -> Option<Arc<RegionState>> {
    let manifest = environment.mesh.get_manifest();
    manifest.workflow.has_state().then_some(())?;
    let stored = table.get_states().iter().rfind(|state| round.is_none_or(|round| state.round == round));
    // Only the tables of the first manifest begin without a state, and need no holder for it.
    let is_initial =
        round.is_none_or(|round| round == Round(0)) && !manifest.has_earlier_log() && !table.is_replacement();
    Some(stored.cloned().unwrap_or_else(|| {
        Arc::new(if is_initial { create_state(environment, region) } else { RegionState::default() })
    }))
}
