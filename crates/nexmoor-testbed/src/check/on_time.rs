//! Measures a cycle whose faults or inputs never stop: which devices settle its binding round by the deadline.

use nexmoor_core::NodeId;
use serde::Serialize;

use super::CheckOptions;
use super::cycle::Cycle;
use super::index::{HistoryIndex, RoundIndex};
use super::model::{Model, RECOVERY_S, TRANSIT_S};
use crate::workload::find_main_mesh;

/// The deadline if [`CheckOptions::deadline_s`] sets none.
const DEFAULT_DEADLINE_S: f64 = 30.0;
const MIN_ACKNOWLEDGED_SHARE: f64 = 0.95;

/// Counts pairs of a cycle and a device.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OnTimeCounts {
    /// The devices that are honest, running and in the main mesh from 30 s before the cycle until the deadline, less
    /// those that the weak node policy may hold back.
    pub required_count: usize,
    /// Those that settled every stage of the binding round by the deadline, on the cycle's parameters and on their
    /// last input up to 5 s before the window's end, or a newer one. A window of up to 5 s has half its length instead.
    pub on_time_count: usize,
    /// The required devices that submitted such an input in the cycle.
    pub input_count: usize,
    /// Those whose input was acknowledged by the deadline.
    pub acknowledged_count: usize,
}

/// The ratios of pooled [`OnTimeCounts`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize)]
pub struct OnTimeShares {
    /// The share of required devices that were on time, or 0 if none was required.
    pub on_time_share: f64,
    /// The share of their inputs that were acknowledged in time, or 1 if they submitted none.
    pub acknowledged_share: f64,
}

impl OnTimeShares {
    /// Pools `counts`.
    pub fn from_counts(counts: impl Iterator<Item = OnTimeCounts> + Clone) -> Self {
        let compute_sum =
            |get_count: fn(OnTimeCounts) -> usize| counts.clone().map(get_count).sum::<usize>() as f64;
        Self {
            on_time_share: compute_sum(|cycle| cycle.on_time_count)
                / compute_sum(|cycle| cycle.required_count).max(1.0),
            acknowledged_share: match compute_sum(|cycle| cycle.input_count) {
                0.0 => 1.0,
                input_count => compute_sum(|cycle| cycle.acknowledged_count) / input_count,
            },
        }
    }

    pub(super) fn meets_target(&self, min_on_time_share: f64) -> bool {
        self.on_time_share >= min_on_time_share && self.acknowledged_share >= MIN_ACKNOWLEDGED_SHARE
    }
}

impl std::fmt::Display for OnTimeShares {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "on-time share {:.4}, acknowledged share {:.4}",
            self.on_time_share, self.acknowledged_share
        )
    }
}

pub(crate) struct OnTimeMeasurement {
    /// The main mesh, ascending.
    pub nodes: Vec<NodeId>,
    /// Each required device, with its time from the window's end if it settled within the cycle.
    pub delays_s: Vec<(NodeId, Option<f64>)>,
    pub counts: OnTimeCounts,
}

pub(crate) fn measure_on_time(
    model: &Model,
    history: &HistoryIndex,
    options: &CheckOptions,
    cycle: Cycle,
) -> OnTimeMeasurement {
    let deadline_s = if options.deadline_s.is_finite() { options.deadline_s } else { DEFAULT_DEADLINE_S };
    let nodes = find_main_mesh(model.scenario, cycle.start_s - RECOVERY_S, cycle.window_end_s + deadline_s);
    let is_candidate = |round: &&RoundIndex| {
        cycle.contains_time(round.start_s) && round.has_cycle_parameters(model, cycle.index)
    };
    let rounds: Vec<_> = history.rounds.values().filter(is_candidate).collect();
    let window_s = cycle.window_end_s - cycle.start_s;
    let interval_s =
        cycle.start_s..cycle.window_end_s - if window_s > TRANSIT_S { TRANSIT_S } else { window_s / 2.0 };
    let (mut delays_s, mut counts) = (Vec::new(), OnTimeCounts::default());
    for node in cycle.select_required_nodes(model, options, &nodes) {
        let submissions = &history.inputs[node.to_index()];
        let first_index =
            submissions.iter().rposition(|submission| interval_s.contains(&submission.submit_s));
        if let Some(input) = first_index.map(|index| submissions[index]) {
            counts.input_count += 1;
            counts.acknowledged_count +=
                usize::from(input.ack_s.is_some_and(|ack_s| ack_s - cycle.window_end_s <= deadline_s));
        }
        let usable_rounds = rounds.iter().filter(|round| {
            (options.counts_any_round || round.bindings.contains(&(node, cycle.index)))
                && first_index.is_none_or(|index| round.has_any_input(node, &submissions[index..]))
        });
        let time_s =
            usable_rounds.map(|round| round.get_completion_time_s(node)).fold(f64::INFINITY, f64::min);
        let delay_s = (time_s < cycle.end_s).then_some(time_s - cycle.window_end_s);
        counts.required_count += 1;
        counts.on_time_count += usize::from(delay_s.is_some_and(|delay_s| delay_s <= deadline_s));
        delays_s.push((node, delay_s));
    }
    OnTimeMeasurement { nodes, delays_s, counts }
}
