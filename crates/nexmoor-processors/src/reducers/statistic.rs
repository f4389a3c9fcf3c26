//! The shape that most reducers share: one phase, and the same vector at every device.

use alloc::format;
use alloc::sync::Arc;
use alloc::vec::Vec;

use nexmoor_core::Reason;
use nexmoor_core::stage::{
    Algorithm, Bounded, Context, Estimate, Member, Operand, Outcome, PayloadValue, Reducer, SettingError,
    Settings, StageError,
};

use super::Ball;
use super::grouping::{Grouping, build_grouped};
use crate::samples::{check_element_count, check_weight_limits};

/// The longest vector of an elementwise statistic, which keeps its term within one payload.
const MAX_ELEMENT_COUNT: usize = 256;

pub(super) type BuildResult = Result<Arc<dyn Algorithm>, SettingError>;

pub(super) trait Statistic: Send + Sync + Sized + 'static {
    type Term: PayloadValue;

    fn map(&self, member: &Member<'_>) -> Result<Self::Term, StageError>;

    fn merge(&self, left: Self::Term, right: Self::Term) -> Result<Self::Term, StageError>;

    fn finish(&self, contributor_count: u32, total: Self::Term) -> Result<Vec<Ball>, StageError>;

    fn get_answer_reason(&self, certified_reason: Reason) -> Reason {
        certified_reason
    }

    fn into_algorithm(self, mut settings: Settings<'_>) -> BuildResult {
        build_grouped(SingleSweep(self), Grouping::from_settings(&mut settings)?, &settings)
    }
}

struct SingleSweep<S>(S);

impl<S: Statistic> Reducer for SingleSweep<S> {
    type Query = ();
    type Term = S::Term;
    type Output = Vec<Ball>;

    fn allows_pre_aggregation(&self) -> bool {
        true
    }

    fn has_common_value(&self) -> bool {
        true
    }

    fn map(&self, _: &Context<'_>, _: &(), member: &Member<'_>) -> Result<S::Term, StageError> {
        self.0.map(member)
    }

    fn merge(&self, _: &(), left: S::Term, right: S::Term) -> Result<S::Term, StageError> {
        self.0.merge(left, right)
    }

    fn finish(
        &self,
        context: &Context<'_>,
        _: (),
        total: S::Term,
    ) -> Result<Outcome<(), Vec<Ball>>, StageError> {
        self.0.finish(context.contributor_count, total).map(round_output)
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        output: Vec<Ball>,
        _: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        Ok(build_estimate(context, &output))
    }

    fn get_answer_reason(&self, certified_reason: Reason) -> Reason {
        self.0.get_answer_reason(certified_reason)
    }
}

/// Rounds each element to one `f64`, since the output is sent to every device.
pub(super) fn round_output<Q>(elements: Vec<Ball>) -> Outcome<Q, Vec<Ball>> {
    Outcome::Done(elements.into_iter().map(|element| element.to_bounded().into()).collect())
}

pub(super) fn build_estimate(context: &Context<'_>, output: &[Ball]) -> Estimate {
    let elements: Vec<Bounded> = output.iter().map(|element| element.to_bounded()).collect();
    Estimate::from_elements_with_tolerance(&elements, 0.0, context.mesh.get_policy().tolerance, "certified")
}

/// Returns the operand `key`, refusing more than `max_count` elements where the planner can count them.
pub(super) fn require_operand(
    settings: &mut Settings<'_>,
    key: &'static str,
    max_count: usize,
) -> Result<Operand, SettingError> {
    let operand = settings.require(key, Settings::get_operand)?;
    check_element_count(settings, key, &operand, max_count)?;
    Ok(operand)
}

pub(super) fn require_field(settings: &mut Settings<'_>) -> Result<Operand, SettingError> {
    require_operand(settings, "field", MAX_ELEMENT_COUNT)
}

pub(super) fn read_elements(operand: &Operand, member: &Member<'_>) -> Result<Vec<Ball>, StageError> {
    Ok(operand.read_vector(member)?.into_iter().map(Ball::from).collect())
}

/// The setting `weight`: a non-negative scalar that defaults to 1.
pub(super) struct Weight(pub Operand);

impl Weight {
    pub(super) fn from_settings(settings: &mut Settings<'_>) -> Result<Self, SettingError> {
        let operand = settings.get_scalar_operand("weight")?.unwrap_or(1.0.into());
        check_weight_limits(settings, &operand)?;
        Ok(Self(operand))
    }

    pub(super) fn read_weight(&self, member: &Member<'_>) -> Result<Ball, StageError> {
        let weight = Ball::from(self.0.read_scalar(member)?);
        if weight.is_negative() {
            let message = format!("weight is {}; expected at least 0", weight.get_value());
            return Err(StageError::new(Reason::ProcessorError, message));
        }
        Ok(weight)
    }
}

pub(super) fn check_total_weight(weight: Ball) -> Result<Ball, StageError> {
    if weight.is_positive() {
        Ok(weight)
    } else {
        Err(StageError::new(Reason::Infeasible, "all weights are 0"))
    }
}

/// Combines two vectors element by element.
pub(super) fn merge_elements<T>(
    left: Vec<T>,
    right: Vec<T>,
    mut combine: impl FnMut(T, T) -> T,
) -> Result<Vec<T>, StageError> {
    if left.len() != right.len() {
        return Err("the operand has different lengths at different devices".into());
    }
    Ok(left.into_iter().zip(right).map(|(left, right)| combine(left, right)).collect())
}
