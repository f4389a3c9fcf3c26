//! Asynchronous gradient tracking (ASY-SONATA: Tian, Sun and Scutari, arXiv 1803.10359).
//!
//! A device averages its point with its neighbors' and steps against its share of the mesh's total gradient. The
//! shares move by push-sum, so they add up to the sum of the current local gradients even after a restart.

use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::{Setting, StageSpec};
use nexmoor_core::stage::{
    Algorithm, Candidate, Context, Device, Factory, Inbox, Processor, Progress, Residual, Scope,
    SettingError, Settings, StageError,
};

use super::mixing::{Mixer, RunningSums};
use super::regression::{Cost, Regression};
use super::{add_scaled, compute_distance, scale_vector};

/// Without tracking, the step size falls as 1 / (1 + steps / this).
const STEP_DECAY_COUNT: f64 = 200.0;

#[derive(Clone, Copy, PartialEq)]
enum Method {
    /// The surrogate is the device's own cost, tilted to the tracked gradient.
    Sonata,
    /// The surrogate is linear, which gives a plain gradient step on the tracked gradient.
    TrackedGradient,
    /// Plain decentralized gradient descent on the local gradient. Its messages are under a third as long, but its bias
    /// falls only with the step size, so it settles only if the devices' own optimums nearly agree. Use it for a
    /// rough partial answer or for comparison; see journal/decisions/neighbor-iterations.md.
    GradientDescent,
}

const METHODS: [(&str, Method); 3] = [
    ("sonata", Method::Sonata),
    ("tracked_gradient", Method::TrackedGradient),
    ("gradient_descent", Method::GradientDescent),
];

/// The planner tries these multiples of the default step size. journal/decisions/iteration-forecast.md has the gain.
const STEP_SIZE_FACTORS: [f64; 6] = [1.0, 0.5, 0.7, 1.4, 2.0, 2.8];
/// No step size settles a larger mesh within minutes, so trying them would only slow the planner.
const MAX_TUNED_NODE_COUNT: usize = 64;
/// The largest step size that is chosen, as a multiple of the inverse curvature limit.
const MAX_RELATIVE_STEP_SIZE: f64 = 0.3;

/// The best step size falls with the mesh's spectral gap, about 1 / n; see journal/decisions/neighbor-iterations.md.
fn compute_step_size(mesh: &Mesh, problem: &Regression, factor: f64) -> f64 {
    (factor * 4.0 / mesh.get_node_count() as f64).min(MAX_RELATIVE_STEP_SIZE) / problem.get_curvature_limit()
}

pub(super) struct TrackingFactory;

impl TrackingFactory {
    /// Returns the step size with the fewest predicted iterations, if they can be predicted.
    fn choose_step_size(&self, mesh: &Mesh, spec: &StageSpec) -> Option<f64> {
        let problem = Regression::from_settings(&mut Settings::new(mesh, spec)).ok()?;
        let trials = STEP_SIZE_FACTORS.into_iter().filter_map(|factor| {
            let (step_size, mut trial_spec) = (compute_step_size(mesh, &problem, factor), spec.clone());
            trial_spec.settings.insert("step_size".into(), Setting::Number(step_size));
            let forecast =
                self.build(mesh, &trial_spec).ok()?.forecast_iterations(mesh, &trial_spec).ok()??;
            Some((forecast.iteration_count, step_size))
        });
        trials.min_by(|left, right| left.0.total_cmp(&right.0)).map(|(_, step_size)| step_size)
    }
}

impl Factory for TrackingFactory {
    fn prepare(&self, mesh: &Mesh, spec: &mut StageSpec) -> Result<Vec<String>, SettingError> {
        Regression::check_default_tuning(mesh, spec, "step_size")?;
        if Settings::new(mesh, spec).get_choice("method", &METHODS)? == Some(Method::GradientDescent) {
            let warning = "warning: gradient_descent is biased, so it cannot settle unless all devices have the \
                           same optimum; use method = \"sonata\" or processor = \"admm\"";
            return Ok(vec![warning.into()]);
        }
        let is_tunable =
            !spec.settings.contains_key("step_size") && mesh.get_node_count() <= MAX_TUNED_NODE_COUNT;
        let Some(step_size) = is_tunable.then(|| self.choose_step_size(mesh, spec)).flatten() else {
            return Ok(Vec::new());
        };
        spec.settings.insert("step_size".into(), Setting::Number(step_size));
        Ok(vec![format!("step_size is {step_size:.3e}, which needs the fewest iterations on this mesh")])
    }

    fn build(&self, mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
        let mut settings = Settings::new(mesh, spec);
        let problem = Regression::from_settings(&mut settings)?;
        let method = settings.get_choice("method", &METHODS)?.unwrap_or(Method::Sonata);
        let step_size =
            settings.get_positive_number("step_size")?.unwrap_or(compute_step_size(mesh, &problem, 1.0));
        Tracking { problem, method, step_size }.into_algorithm(settings)
    }
}

struct Tracking {
    problem: Regression,
    method: Method,
    step_size: f64,
}

struct State {
    cost: Cost,
    point: Vec<f64>,
    gradients: Mixer<RunningSums>,
    step_count: f64,
    step_length: f64,
}

impl Tracking {
    fn take_step(&self, state: &mut State, inbox: &Inbox<'_>) {
        let dimension = self.get_dimension();
        let fraction = 1.0 / (inbox.messages.len() + 1) as f64;
        let mut point = scale_vector(fraction, &state.point);
        inbox
            .messages
            .iter()
            .for_each(|message| add_scaled(&mut point, fraction, &message.values[..dimension]));
        let local_gradient = state.cost.compute_gradient(&point);
        state.gradients.set_source(&local_gradient);
        let tracked_gradient = state.gradients.get_mass();
        match self.method {
            Method::Sonata => {
                let mut linear = local_gradient;
                add_scaled(&mut linear, -1.0, &tracked_gradient);
                add_scaled(&mut linear, 1.0 / self.step_size, &point);
                point = state.cost.minimize_proximal(1.0 / self.step_size, &linear);
            }
            Method::TrackedGradient => add_scaled(&mut point, -self.step_size, &tracked_gradient),
            Method::GradientDescent => {
                // Averaging with equal fractions weights a device by its number of neighbors plus one.
                let step_size = 4.0 * fraction * self.step_size / (1.0 + state.step_count / STEP_DECAY_COUNT);
                add_scaled(&mut point, -step_size, &local_gradient);
            }
        }
        state.gradients.set_source(&state.cost.compute_gradient(&point));
        state.step_length = compute_distance(&point, &state.point);
        state.step_count += 1.0;
        state.point = point;
    }
}

impl Processor for Tracking {
    type State = State;
    const SCOPE: Scope = Scope::Common;

    fn get_method(&self) -> &'static str {
        METHODS.iter().find(|(_, method)| *method == self.method).map_or("", |(name, _)| name)
    }

    fn get_dimension(&self) -> usize {
        self.problem.get_dimension()
    }

    fn get_message_length(&self) -> usize {
        let dimension = self.get_dimension();
        let is_tracking = self.method != Method::GradientDescent;
        dimension + if is_tracking { Mixer::<RunningSums>::get_message_length(dimension) } else { 0 }
    }

    fn start(&self, _context: &Context<'_>, device: &Device<'_>) -> Result<State, StageError> {
        let cost = self.problem.read_cost(device.member)?;
        let zero = vec![0.0; self.get_dimension()];
        // Only a message triggers a step, so a device without neighbors starts at the minimum of its own cost.
        let (point, step_length) = match device.neighbors {
            [] => (cost.minimize_proximal(0.0, &zero), 0.0),
            _ => (device.previous_value.map_or(zero, <[f64]>::to_vec), f64::INFINITY),
        };
        let gradients = Mixer::new(device, &cost.compute_gradient(&point), 1.0);
        Ok(State { cost, point, gradients, step_count: 0.0, step_length })
    }

    fn update(&self, state: &mut State, inbox: &Inbox<'_>) -> Result<Progress, StageError> {
        let dimension = self.get_dimension();
        let mut has_news = false;
        for message in inbox.messages.iter().filter(|message| message.is_new) {
            state.gradients.receive(message.publisher, &message.values[dimension..]);
            has_news = true;
        }
        if has_news {
            self.take_step(state, inbox);
        }
        let messages = (self.method != Method::GradientDescent).then(|| {
            let shares = state.gradients.send_shares().into_iter();
            shares.map(|(node, share)| (node, [state.point.as_slice(), &share].concat())).collect()
        });
        let distances = inbox.messages.iter().map(|message| compute_distance(&state.point, message.values));
        Ok(Progress {
            value: state.point.clone(),
            distance: distances.fold(state.step_length, f64::max),
            messages,
        })
    }

    fn check(&self, _context: &Context<'_>, candidate: &Candidate<'_>) -> Result<Residual, StageError> {
        self.problem.check(candidate)
    }

    fn get_error_bound(&self, context: &Context<'_>, total: &Residual) -> f64 {
        self.problem.get_error_bound(context, total)
    }
}
