//! Combines the regions' states into what a round reads.

use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use crate::environment::Environment;
use crate::manifest::Loss;
use crate::stage::StageError;
use crate::wire::{RoundHeader, StateEstimate, StateHeader, StateStatus};
use crate::{Reason, Round, ZoneId};

/// Returns the state of a round that must read the binding `round`, and the regions whose tables lack that round.
/// `regions` has the newest state of each table, or `None` if that is unreadable.
pub(crate) fn agree_on_state(
    round: Round,
    regions: &[(ZoneId, Option<StateHeader>)],
    unsaved_regions: &[ZoneId],
    has_state: &[bool],
) -> (StateHeader, Vec<ZoneId>) {
    let is_unsaved = |(region, header): &&(ZoneId, Option<StateHeader>)| {
        header.as_ref().map_or(unsaved_regions.contains(region), |header| header.round != round)
    };
    let unsaved_regions = Vec::from_iter(regions.iter().filter(is_unsaved).map(|(region, _)| *region));
    let agree_on_stage = |(index, has_state): (usize, &bool)| {
        let mut statuses = regions.iter().filter_map(|(_, header)| header.as_ref()?.statuses.get(index));
        match () {
            _ if !has_state => StateStatus::Initial,
            _ if statuses.clone().any(|status| *status == StateStatus::Lost) => StateStatus::Lost,
            _ if !unsaved_regions.is_empty() => StateStatus::Pending,
            // A region that a new manifest has added begins with the initial values.
            _ => statuses.find(|status| **status != StateStatus::Initial).copied().unwrap_or_default(),
        }
    };
    (
        StateHeader {
            round,
            abandoned_round: None,
            statuses: has_state.iter().enumerate().map(agree_on_stage).collect(),
        },
        unsaved_regions,
    )
}

fn describe_estimate(environment: &Environment, estimate: StateEstimate) -> String {
    let get_end_s =
        |cycle: u64| environment.mesh.get_policy().get_cycle_start(cycle.saturating_add(1)).as_secs();
    let start =
        estimate.exact_cycle.map_or("its start".into(), |cycle| format!("Unix time {}", get_end_s(cycle)));
    format!(
        "the state since {start} is an estimate; set it, or plan with --accept-loss {}",
        Loss::EXACT_STATE
    )
}

/// Returns why the stage at `stage_index` lacks a state that it reads in the round of `header`. An estimate stops every
/// stage, since it could not include their results.
pub(crate) fn find_state_error(
    environment: &Environment,
    header: &RoundHeader,
    stage_index: usize,
) -> Option<StageError> {
    let (workflow, statuses) = (&environment.mesh.get_manifest().workflow, &header.state.statuses);
    statuses.first()?;
    if let Some(estimate) = header.state.find_estimate() {
        return Some(StageError::new(Reason::StateLost, describe_estimate(environment, estimate)));
    }
    let own = environment.stages[stage_index].get_state().map(|_| stage_index);
    own.into_iter().chain(workflow.list_previous_indexes(&workflow.stages[stage_index])).find_map(|index| {
        let name = &workflow.stages[index].name;
        match statuses.get(index)? {
            StateStatus::Initial
            | StateStatus::After(_)
            | StateStatus::Timed(_)
            | StateStatus::Estimated(_) => None,
            StateStatus::Pending => Some(StageError::new(
                Reason::StatePending,
                format!(
                    "the state of stage {name} does not include binding round {} yet",
                    header.state.abandoned_round.unwrap_or(header.state.round).0
                ),
            )),
            StateStatus::Lost => {
                Some(StageError::new(Reason::StateLost, format!("the state of stage {name} is lost")))
            }
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use StateStatus::{After, Initial, Lost, Pending};

    /// Returns the status of a stateful stage that must read round 7, and the number of unsaved regions.
    fn agree(regions: [Option<(u64, StateStatus)>; 2], unsaved_regions: &[ZoneId]) -> (StateStatus, usize) {
        let build_header = |(round, status)| StateHeader {
            round: Round(round),
            abandoned_round: None,
            statuses: [Initial, status].into(),
        };
        let regions = Vec::from_iter((0..).map(ZoneId).zip(regions.map(|region| region.map(build_header))));
        let (header, unsaved_regions) = agree_on_state(Round(7), &regions, unsaved_regions, &[false, true]);
        assert_eq!((header.round, header.statuses[0]), (Round(7), Initial));
        (header.statuses[1], unsaved_regions.len())
    }

    #[test]
    fn a_state_is_read_only_once_every_region_includes_the_binding_round() {
        assert_eq!(agree([Some((7, After(3))); 2], &[ZoneId(1)]), (After(3), 0));
        assert_eq!(agree([Some((7, After(3))), Some((5, After(2)))], &[]), (Pending, 1));
        assert_eq!(agree([Some((7, After(3))), None], &[ZoneId(1)]), (Pending, 1));
        assert_eq!(agree([Some((7, After(3))), None], &[]), (After(3), 0));
    }

    #[test]
    fn a_state_that_one_region_has_lost_is_lost_everywhere() {
        assert_eq!(agree([Some((7, After(3))), Some((0, Lost))], &[]), (Lost, 1));
    }
}
