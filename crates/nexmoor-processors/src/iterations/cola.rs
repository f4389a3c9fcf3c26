//! COLA (He, Bian and Jaggi, arXiv 1808.04883): each contributor owns one column a of A and one element of x in
//! minimize |A x - target|^2 / 2 + ridge / 2 * |x|^2 + lasso * |x|_1.
//!
//! Devices track the misfit w = A x - target by push-sum, and each solves its local subproblem exactly. At the
//! optimum x = -shrink(a . w) / ridge, so the checked candidate is w and every answer follows from it. The dual
//! cost is 1-strongly convex in w, with the gradient w + target - A x(w), whose norm thus bounds the error of w.

use alloc::format;
use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use nexmoor_core::Mesh;
use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{
    Algorithm, Candidate, Context, Device, Inbox, Member, Processor, Progress, Residual, Scope, SettingError,
    Settings, StageError,
};

use super::mixing::{Mixer, RunningSums};
use super::{
    Fields, MAX_DIMENSION, add_scaled, compute_dot, compute_norm, get_rounding_factor, scale_vector,
};
use crate::reducers::Ball;

pub(super) fn build_cola(mesh: &Mesh, spec: &StageSpec) -> Result<Arc<dyn Algorithm>, SettingError> {
    let mut settings = Settings::new(mesh, spec);
    let column = Fields::from_setting(&mut settings, "column", MAX_DIMENSION)?;
    let target = settings.require("target", Settings::get_vector)?;
    if target.len() != column.limits.len() {
        let message = format!("found {} elements; column has {}", target.len(), column.limits.len());
        return Err(settings.build_error("target", message));
    }
    let ridge = settings.require("ridge", Settings::get_positive_number)?;
    let lasso = settings.get_number_in("lasso", 0.0..=f64::MAX)?.unwrap_or(0.0);
    Cola { column, target, ridge, lasso }.into_algorithm(settings)
}

struct Cola {
    column: Fields,
    target: Arc<[f64]>,
    ridge: f64,
    lasso: f64,
}

struct State {
    column: Vec<f64>,
    element: f64,
    /// The weights add up to 1 for each contributor, so an estimate is A x / `contributor_count`.
    products: Mixer<RunningSums>,
    contributor_count: f64,
    misfit_change: f64,
}

impl Cola {
    fn read_column(&self, member: &Member<'_>) -> Result<Vec<f64>, StageError> {
        Ok(self.column.read_values(member)?.unwrap_or_else(|| vec![0.0; self.target.len()]))
    }

    fn shrink_value(&self, value: f64) -> f64 {
        value - value.clamp(-self.lasso, self.lasso)
    }

    fn compute_element(&self, column: &[f64], misfit: &[f64]) -> f64 {
        self.shrink_value(-compute_dot(column, misfit)) / self.ridge
    }

    /// Returns whether `misfit` is exactly that of x = 0.
    fn is_misfit_of_zero(&self, misfit: &[f64]) -> bool {
        misfit == scale_vector(-1.0, &self.target)
    }

    fn estimate_misfit(&self, state: &State) -> Vec<f64> {
        let mut misfit = scale_vector(state.contributor_count, state.products.get_estimate());
        add_scaled(&mut misfit, -1.0, &self.target);
        misfit
    }

    fn solve_subproblem(&self, state: &mut State) {
        let Some(weight) = state.products.get_mass().pop().filter(|weight| *weight > 1e-6) else { return };
        // The paper's sigma' is the number of devices, for a device that holds one unit of weight.
        let gain = state.contributor_count / weight;
        let curvature = gain * compute_dot(&state.column, &state.column);
        let slope = compute_dot(&state.column, &self.estimate_misfit(state));
        let element = self.shrink_value(curvature * state.element - slope) / (curvature + self.ridge);
        state.misfit_change = gain * compute_norm(&state.column) * (element - state.element).abs();
        state.element = element;
        state.products.set_source(&scale_vector(element, &state.column));
    }
}

impl Processor for Cola {
    type State = State;
    const SCOPE: Scope = Scope::Common;

    fn get_method(&self) -> &'static str {
        "cola"
    }

    fn get_dimension(&self) -> usize {
        self.target.len()
    }

    fn get_message_length(&self) -> usize {
        Mixer::<RunningSums>::get_message_length(self.get_dimension())
    }

    fn start(&self, context: &Context<'_>, device: &Device<'_>) -> Result<State, StageError> {
        let column = self.read_column(device.member)?;
        let weight = f64::from(device.member.input.is_some());
        let products = Mixer::new(device, &vec![0.0; column.len()], weight);
        let contributor_count = f64::from(context.contributor_count);
        Ok(State { column, element: 0.0, products, contributor_count, misfit_change: f64::INFINITY })
    }

    fn update(&self, state: &mut State, inbox: &Inbox<'_>) -> Result<Progress, StageError> {
        for message in inbox.messages.iter().filter(|message| message.is_new) {
            state.products.receive(message.publisher, message.values);
        }
        self.solve_subproblem(state);
        let distance = state.misfit_change.max(state.contributor_count * state.products.get_disagreement());
        Ok(Progress {
            value: self.estimate_misfit(state),
            distance,
            messages: Some(state.products.send_shares()),
        })
    }

    fn check(&self, context: &Context<'_>, candidate: &Candidate<'_>) -> Result<Residual, StageError> {
        if candidate.member.input.is_none() {
            return Ok(Residual::default());
        }
        let (column, misfit) = (self.read_column(candidate.member)?, candidate.value);
        let fraction = 1.0 / f64::from(context.contributor_count);
        let mut sums = scale_vector(-self.compute_element(&column, misfit), &column);
        add_scaled(&mut sums, fraction, misfit);
        add_scaled(&mut sums, fraction, &self.target);
        let (column_norm, misfit_norm) = (compute_norm(&column), compute_norm(misfit));
        let product_magnitude = column_norm * column_norm * misfit_norm / self.ridge;
        sums.push(product_magnitude + fraction * (misfit_norm + compute_norm(&self.target)));
        let mut maximums = vec![column_norm];
        // A second maximum reports an element that may be 0 only by rounding.
        let products = column.iter().zip(misfit).map(|(left, right)| Ball::from(*left) * Ball::from(*right));
        let product = products.fold(Ball::ZERO, |sum, product| sum + product);
        let margin = Ball::from(self.lasso) - product.max(-product);
        if self.is_misfit_of_zero(misfit)
            && compute_dot(&column, misfit).abs() <= self.lasso
            && margin.get_lower_bound() < 0.0
        {
            maximums.push(margin.get_max_magnitude());
        }
        Ok(Residual { sums, maximums })
    }

    fn get_error_bound(&self, context: &Context<'_>, total: &Residual) -> f64 {
        let (Some((magnitude, gradient)), [column_norm]) = (total.sums.split_last(), &total.maximums[..])
        else {
            return f64::INFINITY;
        };
        let rounding_factor = get_rounding_factor(context.mesh) + self.get_dimension() as f64 * f64::EPSILON;
        (compute_norm(gradient) + 2.0 * rounding_factor * magnitude) * column_norm / self.ridge
    }

    /// x = 0 is the optimum if no |a . target| exceeds `lasso`.
    fn is_zero_exact(&self, misfit: &[f64], total: &Residual) -> bool {
        self.is_misfit_of_zero(misfit) && total.maximums.len() == 1
    }

    fn get_answer(&self, member: &Member<'_>, misfit: &[f64]) -> Result<Vec<f64>, StageError> {
        Ok(vec![self.compute_element(&self.read_column(member)?, misfit)])
    }
}
