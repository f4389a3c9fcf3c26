//! The fault search: each seed is a random mesh under a random schedule of faults.
//!
//! A run is judged by the history checker, by the simulator's monitors, and by whether the mesh settles in time
//! both when the faults have stopped and in a later cycle. See `journal/decisions/fault-search.md`.

mod assumptions;
mod case;
mod disturbance;
mod metastability;
mod recovery;
mod schedule;

use std::panic::{AssertUnwindSafe, catch_unwind};

use nexmoor_plan::PlanError;
use serde::Serialize;

pub use self::assumptions::are_faults_tolerated;
pub use self::case::{Call, Case, MeshSize, Request};
pub use self::disturbance::Disturbance;
pub use self::metastability::{CycleCost, MetastabilityCase};
use self::recovery::Recovery;
use crate::check::{CheckOptions, Rule, check_history};
use crate::scenario::Scenario;
use crate::simulator::{Simulation, SimulationOptions};

/// The time before the first test of whether the mesh has settled. It doubles with each further test.
const FIRST_WAIT_S: f64 = 6.0;

/// The check that a run failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum FailureKind {
    /// The planner, the checker or an agent returned an error or panicked.
    Error,
    /// A monitor of the simulator reported a violation.
    Monitor,
    /// The history checker reported a violation.
    History(Rule),
    /// The mesh did not settle in time after the last fault.
    Recovery,
    /// The mesh did not settle in time in the last cycle.
    LastCycle,
    /// The second cycle after a disturbance took too much time or traffic.
    Metastable,
}

impl FailureKind {
    /// Returns whether the run kept every safety rule, and was only late or did not settle.
    pub fn is_liveness(self) -> bool {
        matches!(self, Self::Recovery | Self::LastCycle | Self::Metastable)
    }
}

/// The first check that a run failed.
#[derive(Clone, Debug, PartialEq, Serialize, thiserror::Error)]
#[error("{kind:?}: {message}")]
#[allow(missing_docs)]
pub struct Failure {
    pub kind: FailureKind,
    pub message: String,
}

impl Failure {
    fn new(kind: FailureKind, message: impl ToString) -> Self {
        Self { kind, message: message.to_string() }
    }
}

impl From<PlanError> for Failure {
    fn from(error: PlanError) -> Self {
        Self::new(FailureKind::Error, error)
    }
}

/// Returns the first violation that the monitors or the history checker find in a run of `scenario`.
fn check_safety(scenario: &Scenario, simulation: &Simulation) -> Result<(), Failure> {
    if let Some(violation) = simulation.get_violations().first() {
        return Err(Failure::new(FailureKind::Monitor, violation));
    }
    let report = check_history(scenario, simulation.get_history(), &CheckOptions::for_safety_only())
        .map_err(|error| Failure::new(FailureKind::Error, error))?;
    report.violations.first().map_or(Ok(()), |violation| {
        Err(Failure::new(FailureKind::History(violation.rule), &violation.message))
    })
}

impl Case {
    /// Runs the case until the last cycle has settled or a time limit has passed. Also returns the time to settle
    /// after the last fault, unless the permanent faults forbid settling.
    pub fn run_simulation(&self) -> Result<(Simulation, Result<Option<f64>, Failure>), PlanError> {
        let options = SimulationOptions { panics_on_violation: false, ..SimulationOptions::new(self.seed) };
        let mut simulation = Simulation::with_options(&self.scenario, options)?;
        for Call { at_s, node, request } in &self.calls {
            simulation.run_until(*at_s);
            // The history records a refusal.
            let _ = match request {
                Request::Input(values) => simulation.submit_input(*node, values),
                Request::Quota(value) => simulation.submit_parameter(*node, "quota_m3", *value),
                Request::Wait => {
                    simulation.update_agent(*node, |agent, now| agent.request_round(now));
                    Ok(())
                }
                Request::FreshRound => {
                    simulation.update_agent(*node, |agent, now| agent.request_fresh_round(now));
                    Ok(())
                }
            };
        }
        let recovery_s = self.await_recovery(&mut simulation, self.quiet_s, FailureKind::Recovery);
        let start_s = self.find_last_cycle_start_s(simulation.get_time_s());
        simulation.run_until(start_s);
        for (node, values) in &self.last_inputs {
            let _ = simulation.submit_input(*node, values);
        }
        let window_end_s = start_s + self.scenario.get_input_window_s();
        let last_cycle_s = self.await_recovery(&mut simulation, window_end_s, FailureKind::LastCycle);
        simulation.abandon_submissions();
        Ok((simulation, recovery_s.and_then(|recovery_s| last_cycle_s.and(Ok(recovery_s)))))
    }

    /// Runs until the mesh has settled after `start_s`, and returns how long that took.
    fn await_recovery(
        &self,
        simulation: &mut Simulation,
        start_s: f64,
        kind: FailureKind,
    ) -> Result<Option<f64>, Failure> {
        let mut wait_s = FIRST_WAIT_S;
        loop {
            simulation.run_until(start_s + wait_s);
            let recovery = Recovery::new(self, simulation, start_s);
            let result = recovery.map(|recovery| recovery.measure_time()).transpose();
            if result.is_ok() || wait_s >= self.get_settle_limit_s() {
                return result.map_err(|message| Failure::new(kind, message));
            }
            wait_s *= 2.0;
        }
    }

    /// Runs and judges the case. Returns the time to settle after the last fault, unless the permanent faults
    /// forbid settling.
    pub fn check_promises(&self) -> Result<Option<f64>, Failure> {
        let (simulation, recovery_s) = catch_unwind(AssertUnwindSafe(|| self.run_simulation()))
            .map_err(|_| Failure::new(FailureKind::Error, "the simulation panicked"))??;
        check_safety(&self.scenario, &simulation)?;
        recovery_s
    }

    /// Removes each fault and call without which the case still fails with `kind`.
    pub fn minimize_schedule(mut self, kind: FailureKind) -> Self {
        loop {
            let (fault_count, call_count) = (self.scenario.faults.len(), self.calls.len());
            for index in (0..fault_count + call_count).rev() {
                let mut smaller = self.clone();
                match index.checked_sub(fault_count) {
                    Some(call_index) => drop(smaller.calls.remove(call_index)),
                    None => drop(smaller.scenario.faults.remove(index)),
                }
                if smaller.check_promises().is_err_and(|failure| failure.kind == kind) {
                    self = smaller;
                }
            }
            if (fault_count, call_count) == (self.scenario.faults.len(), self.calls.len()) {
                return self;
            }
        }
    }
}

/// Generates, runs and judges the case of `seed`, as [`Case::check_promises`] does.
pub fn check_seed(seed: u64, size: MeshSize) -> Result<Option<f64>, Failure> {
    Case::generate(seed, size)?.check_promises()
}
