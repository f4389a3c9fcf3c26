//! The map-and-merge interface for certified stages, and its adapter onto [`Algorithm`].
//!
//! Terms are merged in the fixed order of the zone tree, so every committee member computes the same bits even if
//! `merge` rounds. A term that the adapter decodes was certified, so a reducer need not validate it.

use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::{
    Algorithm, Context, Estimate, Member, Payload, PayloadReader, PayloadValue, Query, Reduction, StageError,
    Step, Survey, sanitize_result,
};
use crate::manifest::StageSpec;
use crate::{Reason, ZoneId};

/// What follows a phase of a [`Reducer`].
#[derive(Clone, Debug, PartialEq)]
pub enum Outcome<Q, O> {
    /// Another phase with this query.
    Sweep(Q),
    /// The output, which every device receives.
    Done(O),
}

/// A certified computation over all contributors. Every method must be a pure function that gives
/// bit-identical results on every device: use `libm`, and no randomness, clock or hash map order.
///
/// ```
/// use nexmoor_core::stage::{Bounded, Context, Estimate, Member, Operand, Outcome, Reducer, StageError};
///
/// /// The largest magnitude of an operand.
/// struct Peak(Operand);
///
/// impl Reducer for Peak {
///     type Query = ();
///     type Term = Bounded;
///     type Output = Bounded;
///
///     fn map(&self, _: &Context<'_>, _: &(), member: &Member<'_>) -> Result<Bounded, StageError> {
///         let element = self.0.read_scalar(member)?;
///         Ok(Bounded { value: element.value.abs(), ..element })
///     }
///
///     fn merge(&self, _: &(), left: Bounded, right: Bounded) -> Result<Bounded, StageError> {
///         let absolute_error = left.absolute_error.max(right.absolute_error);
///         Ok(Bounded { value: left.value.max(right.value), absolute_error })
///     }
///
///     fn finish(&self, _: &Context<'_>, _: (), total: Bounded) -> Result<Outcome<(), Bounded>, StageError> {
///         Ok(Outcome::Done(total))
///     }
///
///     fn evaluate(&self, _: &Context<'_>, output: Bounded, _: &Member<'_>) -> Result<Estimate, StageError> {
///         Ok(Estimate::from_elements(&[output], "peak"))
///     }
/// }
/// ```
pub trait Reducer: Send + Sync + 'static {
    /// The state from one phase to the next, which every region receives. Use `()` for a single phase.
    type Query: PayloadValue + Default;
    /// A summary of one or more contributors.
    type Term: PayloadValue;
    /// The result, which every device receives.
    type Output: PayloadValue;

    /// Returns the term of one contributor.
    fn map(
        &self,
        context: &Context<'_>,
        query: &Self::Query,
        member: &Member<'_>,
    ) -> Result<Self::Term, StageError>;

    /// Combines the terms of two disjoint sets of contributors.
    fn merge(
        &self,
        query: &Self::Query,
        left: Self::Term,
        right: Self::Term,
    ) -> Result<Self::Term, StageError>;

    /// Turns the term of all contributors into the output, or asks for another phase.
    fn finish(
        &self,
        context: &Context<'_>,
        query: Self::Query,
        total: Self::Term,
    ) -> Result<Outcome<Self::Query, Self::Output>, StageError>;

    /// Returns the value at `member`, which need not be a contributor.
    fn evaluate(
        &self,
        context: &Context<'_>,
        output: Self::Output,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError>;

    /// Returns whether `map` reads nothing of its [`Context`] but the mesh. If so, and the stage has no upstream, the
    /// first phase is a pre-aggregation and takes no time of its own. The other fields are not yet known then.
    fn allows_pre_aggregation(&self) -> bool {
        false
    }

    /// Returns whether `map` reads any field of its [`Context`] but the mesh, or `begin` is overridden. That overrides
    /// `allows_pre_aggregation`, which a manifest of a release before 0.4.0 takes as true.
    fn needs_census(&self) -> bool {
        false
    }

    /// Returns whether the reducer needs one phase, and `evaluate` ignores its `member`. If that phase is a
    /// pre-aggregation, the stages that read this one can [speculate](super::Speculation).
    fn has_common_value(&self) -> bool {
        false
    }

    /// Returns a pre-aggregation, whose result `begin` receives.
    fn get_survey(&self) -> Option<&dyn Survey> {
        None
    }

    /// Returns the query of the first phase. See `needs_census`.
    fn begin(&self, _context: &Context<'_>, _survey: Option<&Payload>) -> Result<Self::Query, StageError> {
        Ok(Self::Query::default())
    }

    /// See [`Algorithm::list_group_values`].
    fn list_group_values(&self, _context: &Context<'_>, _output: Self::Output) -> Vec<(String, Vec<f64>)> {
        Vec::new()
    }

    /// See [`Algorithm::get_answer_reason`].
    fn get_answer_reason(&self, certified_reason: Reason) -> Reason {
        certified_reason
    }

    /// Returns the algorithm that runs this reducer as the stage `spec`.
    fn into_algorithm(self, spec: &StageSpec) -> Arc<dyn Algorithm>
    where
        Self: Sized,
    {
        let is_in_census = spec.upstream.is_empty() && !self.needs_census() && self.get_survey().is_none();
        Arc::new(Adapter { reducer: self, is_in_census })
    }
}

impl<Q: PayloadValue, O: PayloadValue> PayloadValue for Outcome<Q, O> {
    fn write_to(&self, payload: &mut Payload) {
        matches!(self, Self::Done(_)).write_to(payload);
        match self {
            Self::Sweep(query) => query.write_to(payload),
            Self::Done(output) => output.write_to(payload),
        }
    }

    fn read_from(reader: &mut PayloadReader<'_>) -> Result<Self, StageError> {
        if reader.read_value()? {
            reader.read_value().map(Self::Done)
        } else {
            reader.read_value().map(Self::Sweep)
        }
    }
}

impl<Q: PayloadValue, O: PayloadValue> From<Outcome<Q, O>> for Step {
    fn from(outcome: Outcome<Q, O>) -> Self {
        match outcome {
            Outcome::Sweep(query) => Self::Sweep(Query { data: query.to_payload(), iteration: None }),
            Outcome::Done(output) => Self::Done(output.to_payload()),
        }
    }
}

/// Runs a reducer. Every upward payload is an `Option<R::Term>`, since a zone may have no contributor.
struct Adapter<R> {
    reducer: R,
    is_in_census: bool,
}

impl<R: Reducer> Adapter<R> {
    /// Returns whether the first phase is the pre-aggregation. If not, that carries only empty payloads.
    fn is_pre_aggregated(&self, context: &Context<'_>) -> bool {
        self.is_in_census
            && (self.reducer.allows_pre_aggregation() || context.mesh.get_policy().has_legacy_numerics())
    }

    fn merge_terms(
        &self,
        query: &R::Query,
        mut terms: impl Iterator<Item = Result<R::Term, StageError>>,
    ) -> Result<Payload, StageError> {
        let first = terms.next().transpose()?;
        let total =
            first.map(|first| terms.try_fold(first, |left, right| self.reducer.merge(query, left, right?)));
        Ok(total.transpose()?.to_payload())
    }

    fn merge_payloads<'a>(
        &self,
        query: &R::Query,
        payloads: impl Iterator<Item = &'a Payload>,
    ) -> Result<Payload, StageError> {
        self.merge_terms(query, payloads.filter_map(|payload| Option::from_payload(payload).transpose()))
    }

    fn finish_sweep(
        &self,
        context: &Context<'_>,
        query: R::Query,
        total: &Payload,
    ) -> Result<Outcome<R::Query, R::Output>, StageError> {
        let total = Option::from_payload(total)?
            .ok_or_else(|| StageError::new(Reason::NoContributors, "no device has an input"))?;
        self.reducer.finish(context, query, total)
    }
}

impl<R: Reducer> Survey for Adapter<R> {
    fn map(&self, context: &Context<'_>, member: &Member<'_>) -> Result<Payload, StageError> {
        if !self.is_pre_aggregated(context) {
            return Ok(Payload::default());
        }
        match self.reducer.map(context, &R::Query::default(), member) {
            Err(StageError { reason: Reason::MissingParameter, message }) => Err(StageError::new(
                Reason::ProcessorError,
                format!("map reads a parameter, so Reducer::needs_census must return true ({message})"),
            )),
            term => Ok(Some(term?).to_payload()),
        }
    }

    fn merge(&self, context: &Context<'_>, terms: &[&Payload]) -> Result<Payload, StageError> {
        if !self.is_pre_aggregated(context) {
            return Ok(Payload::default());
        }
        self.merge_payloads(&R::Query::default(), terms.iter().copied())
    }

    fn finish(&self, context: &Context<'_>, total: Payload) -> Result<Payload, StageError> {
        if !self.is_pre_aggregated(context) {
            return Ok(total);
        }
        Ok(self.finish_sweep(context, R::Query::default(), &total)?.to_payload())
    }
}

impl<R: Reducer> Algorithm for Adapter<R> {
    fn get_survey(&self) -> Option<&dyn Survey> {
        if self.is_in_census { Some(self) } else { self.reducer.get_survey() }
    }

    fn has_common_value(&self) -> bool {
        self.is_in_census && self.reducer.allows_pre_aggregation() && self.reducer.has_common_value()
    }

    fn begin(&self, context: &Context<'_>, survey: Option<&Payload>) -> Result<Step, StageError> {
        let outcome: Outcome<R::Query, R::Output> = match survey {
            Some(survey) if self.is_pre_aggregated(context) => Outcome::from_payload(survey)?,
            _ => Outcome::Sweep(self.reducer.begin(context, survey.filter(|_| !self.is_in_census))?),
        };
        Ok(outcome.into())
    }

    fn reduce_cell(
        &self,
        context: &Context<'_>,
        query: &Query,
        _cell: ZoneId,
        members: &[Member<'_>],
        _commits: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let query = R::Query::from_payload(&query.data)?;
        let contributors = members.iter().filter(|member| member.input.is_some());
        // A `merge` with `f64::max` would drop a NaN, and with it a contributor.
        let is_legacy = context.mesh.get_policy().has_legacy_numerics();
        let terms = contributors.map(|member| match self.reducer.map(context, &query, member) {
            Ok(term) if !is_legacy => sanitize_result(Ok(term), |term| term.to_payload().is_valid()),
            term => term,
        });
        Ok(Reduction { upward: self.merge_terms(&query, terms)?, detail: None })
    }

    fn reduce_zone(
        &self,
        _context: &Context<'_>,
        query: &Query,
        _zone: ZoneId,
        children: &[Option<&Payload>],
    ) -> Result<Reduction, StageError> {
        let query = R::Query::from_payload(&query.data)?;
        Ok(Reduction {
            upward: self.merge_payloads(&query, children.iter().flatten().copied())?,
            detail: None,
        })
    }

    fn finish(&self, context: &Context<'_>, query: &Query, total: Payload) -> Result<Step, StageError> {
        Ok(self.finish_sweep(context, R::Query::from_payload(&query.data)?, &total)?.into())
    }

    fn evaluate(
        &self,
        context: &Context<'_>,
        result: &Payload,
        _cell_result: &Payload,
        member: &Member<'_>,
    ) -> Result<Estimate, StageError> {
        self.reducer.evaluate(context, R::Output::from_payload(result)?, member)
    }

    fn list_group_values(&self, context: &Context<'_>, result: &Payload) -> Vec<(String, Vec<f64>)> {
        R::Output::from_payload(result)
            .map(|output| self.reducer.list_group_values(context, output))
            .unwrap_or_default()
    }

    fn get_answer_reason(&self, certified_reason: Reason) -> Reason {
        self.reducer.get_answer_reason(certified_reason)
    }
}
