//! The figures of one simulated cycle, for any workflow. They measure time and traffic, not correctness.

use std::collections::BTreeMap;

use nexmoor_core::manifest::StageSpec;
use nexmoor_core::{Mesh, NodeId, Reason};
use serde::Serialize;

use super::flood::Flood;
use crate::check::{
    CheckOptions, Cycle, HistoryIndex, Model, OnTimeCounts, Percentiles, QuietPeriod, measure_on_time,
};
use crate::history::HistoryEvent;
use crate::scenario::Scenario;

/// One stage in one cycle.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct StageSummary {
    /// The stage's name.
    pub stage: String,
    /// The devices that settled in a round that reflects the cycle's final inputs.
    pub settled_count: usize,
    /// Their times to settle, from [`CycleSummary::quiet_s`].
    pub settle_s: Option<Percentiles>,
    /// The other devices, counted by the last reason that they gave in the cycle.
    pub partial_counts: BTreeMap<Reason, usize>,
}

/// One cycle, over the largest connected set of devices that are honest and, at its end, running.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CycleSummary {
    /// The cycle.
    pub cycle: usize,
    /// The size of that set.
    pub honest_count: usize,
    /// The end of the input window, the last acknowledged submission or the last outage, whichever is latest.
    pub quiet_s: f64,
    /// The rounds with a seal or a replica read.
    pub round_count: usize,
    /// The stages.
    pub stages: Vec<StageSummary>,
    /// The bytes that a device sent, idle time included.
    pub sent_bytes: Option<Percentiles>,
    /// The time that one small frame needs to flood across the set, from `quiet_s`.
    pub flood_s: Option<f64>,
    /// The longest time to settle divided by `flood_s`.
    pub flood_ratio: Option<f64>,
    /// The cycle's part of the on-time share, with a deadline of 30 s.
    #[serde(flatten)]
    pub on_time: OnTimeCounts,
}

impl StageSummary {
    fn compute(stage_index: usize, stage: &StageSpec, period: &QuietPeriod, events: &[HistoryEvent]) -> Self {
        let find_reason = |event: &HistoryEvent| match event {
            HistoryEvent::Answer(answer) if answer.stage_index == stage_index => {
                Some((answer.node, answer.reason?))
            }
            _ => None,
        };
        let last_reasons: BTreeMap<_, _> = events.iter().filter_map(find_reason).collect();
        let (mut delays_s, mut partial_counts) = (Vec::new(), BTreeMap::new());
        for node in &period.nodes {
            let delay_s = period.find_delay_s(|round| round.settle_times_s[stage_index][node.to_index()]);
            delays_s.extend(delay_s);
            if let (None, Some(reason)) = (delay_s, last_reasons.get(node)) {
                *partial_counts.entry(*reason).or_default() += 1;
            }
        }
        Self {
            stage: stage.name.clone(),
            settled_count: delays_s.len(),
            settle_s: Percentiles::compute(delays_s),
            partial_counts,
        }
    }
}

impl CycleSummary {
    /// Measures `cycle` from the `events` that a simulation with `seed` produced during it.
    pub fn compute(
        scenario: &Scenario,
        mesh: &Mesh,
        seed: u64,
        cycle: usize,
        events: &[HistoryEvent],
    ) -> Self {
        let (model, times) = (Model::new(scenario), Cycle::new(scenario, cycle));
        let history = HistoryIndex::new(&model, events);
        let period = QuietPeriod::new(&model, &history, times);
        let (nodes, quiet_s) = (&period.nodes, period.start_s);
        let summarize_stage = |(index, stage)| StageSummary::compute(index, stage, &period, events);
        let stages: Vec<_> =
            mesh.get_manifest().workflow.stages.iter().enumerate().map(summarize_stage).collect();
        let flood =
            Flood { mesh, faults: &scenario.faults, seed, nodes, start_s: quiet_s, end_s: times.end_s };
        let flood_s = flood.measure_crossing_time();
        let get_sent_bytes =
            |node: &NodeId| history.sent_bytes.get(&(cycle, *node)).map(|count| *count as f64);
        let settle_max_s =
            stages.iter().try_fold(0f64, |longest_s, stage| Some(longest_s.max(stage.settle_s?.max)));
        Self {
            cycle,
            honest_count: nodes.len(),
            quiet_s,
            round_count: history.rounds.len(),
            on_time: measure_on_time(&model, &history, &CheckOptions::default(), times).counts,
            stages,
            sent_bytes: Percentiles::compute(nodes.iter().filter_map(get_sent_bytes).collect()),
            flood_s,
            flood_ratio: settle_max_s
                .zip(flood_s)
                .map(|(settle_s, flood_s)| settle_s / flood_s)
                .filter(|ratio| ratio.is_finite()),
        }
    }
}
