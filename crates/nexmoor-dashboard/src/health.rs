//! The links' conditions, the devices' own problems and the causes of the late cycles, from a ledger.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nexmoor_agent::describe_problem;
use nexmoor_core::NodeId;
use nexmoor_core::health::LinkCondition;
use nexmoor_ledger::{CycleOutcome, FleetHealth, Ledger, LedgerError};
use serde_json::{Value, json};

use crate::layout::Layout;
use crate::observation::{CycleResult, HISTORY_CYCLE_COUNT};

/// The latest late cycles whose causes are shown.
const MAX_EXPLAINED_COUNT: usize = 3;

/// The reports up to the end of one cycle.
pub(crate) struct HealthView {
    fleet: FleetHealth,
    /// The snapshot's field `health`.
    pub summary: Value,
}

impl HealthView {
    /// Returns the field `health` of the card of `node`, which is null if the device has not reported.
    pub fn build_device_detail(&self, node: NodeId) -> Value {
        json!(self.fleet.reports[node.to_index()].as_ref().map(|report| {
            let problems =
                Vec::from_iter(report.problems.iter().map(|code| describe_problem(code).unwrap_or(code)));
            json!({
                "time_s": report.unix_s, "release": report.release, "staged_release": report.staged_release,
                "problems": problems, "links": report.links,
            })
        }))
    }
}

/// The shown cycle, the late ones, and [`Ledger::read_health_revision`].
type ViewKey = (u64, Vec<u64>, (Option<i64>, Option<u64>));

#[derive(Default)]
pub(crate) struct HealthReader {
    cached_view: Option<(ViewKey, Arc<HealthView>)>,
}

fn build_view(
    ledger: &mut Ledger,
    layout: &Layout,
    (cycle, late_cycles, _): &ViewKey,
) -> Result<HealthView, LedgerError> {
    let fleet = ledger
        .read_fleet_health(&layout.mesh, layout.mesh.get_policy().get_cycle_start(cycle + 1).as_secs_f64())?;
    let (links, mut explanations) = (fleet.list_links(), Vec::new());
    for cycle in late_cycles {
        explanations.extend(ledger.explain_cycle(*cycle)?.map(|explanation| {
            json!({ "start_s": explanation.start_unix_s, "duration_s": explanation.duration_s.filter(|_| explanation.failure.is_none()), "cause": explanation.cause, "steps": explanation.steps })
        }));
    }
    let faulty_links = links.iter().filter(|link| link.condition != LinkCondition::Good).map(|link| {
        json!({ "nodes": link.nodes, "condition": link.condition, "measured": link.measured, "planned": link.planned })
    });
    let summary = json!({
        "link_count": links.len(),
        "reported_link_count": links.iter().filter(|link| link.reported_unix_s.is_some()).count(),
        "faulty_links": Vec::from_iter(faulty_links),
        "problem_nodes": Vec::from_iter(fleet.list_device_problems().iter().map(|device| device.node)),
        "late_cycles": explanations,
    });
    Ok(HealthView { fleet, summary })
}

impl HealthReader {
    /// Returns the view at `cycle`, unless the ledger has no reports. `results` has the recorded cycles of its history.
    pub fn read_view(
        &mut self,
        ledger: &mut Ledger,
        layout: &Layout,
        cycle: u64,
        results: &BTreeMap<u64, CycleResult>,
    ) -> Result<Option<Arc<HealthView>>, LedgerError> {
        let revision @ (Some(_), _) = ledger.read_health_revision()? else { return Ok(None) };
        let is_late = |result: &CycleResult| result.recorded_outcome.is_some_and(CycleOutcome::is_late);
        let mut late_cycles = BTreeSet::from_iter(
            results.iter().filter(|(_, result)| is_late(result)).map(|(cycle, _)| *cycle),
        );
        // No result is due before the mesh's first binding round.
        let first_cycle = ledger.find_next_cycle(0.0)?.map_or(u64::MAX, |row| row.cycle);
        let history = first_cycle.max(cycle.saturating_sub(HISTORY_CYCLE_COUNT - 1))..cycle + 1;
        for (cycle, time_s) in ledger.list_settling_times(history)? {
            let outcome = CycleOutcome::from_duration(Some(time_s), layout.mesh.get_policy().deadline);
            late_cycles.extend((!results.contains_key(&cycle) && outcome.is_late()).then_some(cycle));
        }
        let key = (cycle, late_cycles.into_iter().rev().take(MAX_EXPLAINED_COUNT).collect(), revision);
        if self.cached_view.as_ref().is_none_or(|(cached_key, _)| *cached_key != key) {
            let view = Arc::new(build_view(ledger, layout, &key)?);
            self.cached_view = Some((key, view));
        }
        Ok(self.cached_view.as_ref().map(|(_, view)| view.clone()))
    }
}
