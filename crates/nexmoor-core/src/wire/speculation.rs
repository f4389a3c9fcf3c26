//! The values of a speculated round: the forecast, the guess, the regions' reductions and the root's conclusions.

use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use crate::stage::{Conclusion, Payload};
use crate::wire::{InputSnapshot, RoundHeader, Surveys};

/// Each stage's uncertified prediction of some devices' inputs at the end of the window.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct InputForecast(pub Vec<Option<Payload>>);

/// What a summary assumes about the round. It is a hint: regions may use different ones, and a wrong one costs a phase.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Guess {
    /// The guess of each stage.
    pub stages: Vec<Option<Payload>>,
    /// Whether it follows from a forecast. A speculated stage then has no pre-aggregation.
    pub has_forecast: bool,
}

/// One region's speculated reductions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RegionSpeculation {
    /// The guess.
    pub guess: Guess,
    /// The reduction of each stage.
    pub reductions: Vec<Option<Payload>>,
}

impl RegionSpeculation {
    /// Returns the guess and the reduction of the stage at `stage_index`.
    pub(crate) fn get_stage(&self, stage_index: usize) -> Option<(&Payload, &Payload)> {
        self.guess.stages.get(stage_index)?.as_ref().zip(self.reductions.get(stage_index)?.as_ref())
    }

    /// Returns whether the reduction of the stage at `stage_index` replaces its pre-aggregation.
    pub(crate) fn replaces_survey(&self, stage_index: usize) -> bool {
        self.guess.has_forecast && self.get_stage(stage_index).is_some()
    }
}

/// What the root has concluded from the regions' speculated reductions.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RoundSpeculation {
    /// Each guess with the number of consecutive regions that have used it, so that a ledger can recompute the round.
    pub guesses: Vec<(Guess, u32)>,
    /// The conclusion of each stage.
    pub conclusions: Vec<Option<Conclusion>>,
}

/// [`InputSnapshot::root_index`] and the speculation. The first two variants are the indexes of earlier releases.
#[derive(Serialize, Deserialize)]
enum EncodedRoot {
    First,
    Second,
    Extended(u8, RoundSpeculation),
}

#[derive(Serialize, Deserialize)]
pub(super) struct EncodedSnapshot(Arc<RoundHeader>, Vec<u64>, Surveys, EncodedRoot);

impl From<InputSnapshot> for EncodedSnapshot {
    fn from(
        InputSnapshot { header, read_offsets_s, surveys, root_index, speculation }: InputSnapshot,
    ) -> Self {
        let root = match (root_index, speculation == RoundSpeculation::default()) {
            (0, true) => EncodedRoot::First,
            (1, true) => EncodedRoot::Second,
            _ => EncodedRoot::Extended(root_index, speculation),
        };
        Self(header, read_offsets_s, surveys, root)
    }
}

impl From<EncodedSnapshot> for InputSnapshot {
    fn from(EncodedSnapshot(header, read_offsets_s, surveys, root): EncodedSnapshot) -> Self {
        let (root_index, speculation) = match root {
            EncodedRoot::First => (0, RoundSpeculation::default()),
            EncodedRoot::Second => (1, RoundSpeculation::default()),
            EncodedRoot::Extended(root_index, speculation) => (root_index, speculation),
        };
        Self { header, read_offsets_s, surveys, root_index, speculation }
    }
}
