//! Relaxed ADMM for lossy networks (Bastianello, Carli, Schenato and Todescato, arXiv 1901.09252).
//!
//! A device keeps one auxiliary vector for each link, and changes it only when that link delivers. The iteration
//! converges from any auxiliary vectors, so a loss or a restart breaks no invariant.

use alloc::collections::BTreeMap;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{
    Algorithm, Candidate, Context, Device, Factory, Inbox, Processor, Progress, Residual, Scope,
    SettingError, Settings, StageError,
};
use nexmoor_core::{Mesh, NodeId};

use super::regression::{Cost, Regression};
use super::{add_scaled, compute_distance, scale_vector};

pub(super) struct AdmmFactory;

impl Factory for AdmmFactory {
    fn prepare(&self, mesh: &Mesh, spec: &mut StageSpec) -> Result<Vec<String>, SettingError> {
        Regression::check_default_tuning(mesh, spec, "penalty").map(|()| Vec::new())
    }

    fn build(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
        let mut settings = Settings::new(mesh, spec);
        let problem = Regression::from_settings(&mut settings)?;
        // The best penalty grows slowly with the mesh; see journal/decisions/neighbor-iterations.md.
        let default_penalty = 0.15 * libm::cbrt(mesh.get_node_count() as f64) * problem.get_curvature_limit();
        let penalty = settings.get_positive_number("penalty")?.unwrap_or(default_penalty);
        let relaxation = settings.get_number_in("relaxation", 0.01..=0.99)?.unwrap_or(0.9);
        Admm { problem, penalty, relaxation }.into_algorithm(settings)
    }
}

struct Admm {
    problem: Regression,
    penalty: f64,
    /// 0.5 gives classic ADMM.
    relaxation: f64,
}

struct State {
    cost: Cost,
    auxiliaries: BTreeMap<NodeId, Vec<f64>>,
}

impl Processor for Admm {
    type State = State;
    const SCOPE: Scope = Scope::Common;

    fn get_method(&self) -> &'static str {
        "admm"
    }

    fn get_dimension(&self) -> usize {
        self.problem.get_dimension()
    }

    fn start(&self, _context: &Context<'_>, device: &Device<'_>) -> Result<State, StageError> {
        let zero = vec![0.0; self.get_dimension()];
        let auxiliary = scale_vector(self.penalty, device.previous_value.unwrap_or(&zero));
        let auxiliaries = device.neighbors.iter().map(|node| (*node, auxiliary.clone())).collect();
        Ok(State { cost: self.problem.read_cost(device.member)?, auxiliaries })
    }

    fn update(&self, state: &mut State, inbox: &Inbox<'_>) -> Result<Progress, StageError> {
        let mut distance = 0.0_f64;
        for message in inbox.messages {
            let Some(auxiliary) = state.auxiliaries.get_mut(&message.publisher) else { continue };
            distance = distance.max(compute_distance(auxiliary, message.values) / self.penalty);
            if message.is_new {
                *auxiliary = scale_vector(1.0 - self.relaxation, auxiliary);
                add_scaled(auxiliary, self.relaxation, message.values);
            }
        }
        let mut linear = vec![0.0; self.get_dimension()];
        state.auxiliaries.values().for_each(|auxiliary| add_scaled(&mut linear, 1.0, auxiliary));
        let value = state.cost.minimize_proximal(self.penalty * state.auxiliaries.len() as f64, &linear);
        let messages = state.auxiliaries.iter().map(|(node, auxiliary)| {
            let mut reflection = scale_vector(2.0 * self.penalty, &value);
            add_scaled(&mut reflection, -1.0, auxiliary);
            (*node, reflection)
        });
        Ok(Progress { messages: Some(messages.collect()), value, distance })
    }

    fn check(&self, _context: &Context<'_>, candidate: &Candidate<'_>) -> Result<Residual, StageError> {
        self.problem.check(candidate)
    }

    fn get_error_bound(&self, context: &Context<'_>, total: &Residual) -> f64 {
        self.problem.get_error_bound(context, total)
    }
}
