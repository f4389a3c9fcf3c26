//! Lets a stage compute before its upstream values and parameters are final, so that it takes no phase.
//!
//! A guess is a box of possible values, such as a mean and a price. Each region reduces its devices to functions on that
//! box, and the root evaluates them at the true values. A guess is untrusted, so it may decide only whether a round hits.

use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::{Bounded, Context, Member, Payload, StageError};
use crate::{NodeId, ZoneId};

/// One device during the input window.
pub struct InputSample<'a> {
    /// The device with its latest decided input, if any.
    pub previous: Member<'a>,
    /// The device with its input of this window, if that has arrived.
    pub current: Member<'a>,
}

/// A scalar stage's value at each device of a region, as an affine function of the coordinates in the region's box.
///
/// An element holds the constant, and then one slope for each coordinate. It may omit trailing zeros.
pub type Expansion = Vec<Vec<Bounded>>;

/// The point at which a hit evaluates the [`Expansion`]s.
#[derive(Default)]
pub struct Resolution {
    /// For each region: the coordinates, each from -1 to 1.
    pub coordinates: Vec<Vec<f64>>,
    /// What to add to the functions of the devices that are not affine on the box.
    pub corrections: Vec<(NodeId, Bounded)>,
    /// A bound on the error of each device's value, besides those of its coefficients and its correction.
    pub absolute_error: f64,
}

/// What the root knows of a stage once every region has answered.
pub struct SpeculatedTerms<'a> {
    /// For each region: its guess and its output of [`Speculation::reduce_region`], if it has one.
    pub regions: Vec<Option<(&'a Payload, &'a Payload)>>,
    /// The finished pre-aggregation. A guess from a forecast replaces it.
    pub survey: Option<&'a Payload>,
    /// A device without an input, which has the upstream values that are common to all devices.
    pub common: Member<'a>,
    /// The hit of the only upstream stage. In the stage's own retry that one is done, and its expansion is constant.
    pub upstream: Option<&'a Resolution>,
    /// Whether the guess is that of a [`Verdict::Retry`].
    pub is_retry: bool,
}

/// What follows a guess.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum Verdict {
    /// The stage is done, with this result.
    Hit(Payload),
    /// A phase repeats the reduction with this guess, together with the stages that read this one.
    Retry(Payload),
    /// The stage runs its phases from [`Algorithm::begin`](super::Algorithm::begin).
    #[default]
    Miss,
    /// The stage runs its phases from this query.
    Resume(Payload),
}

/// The root's result of a speculated reduction. The council decides it, so keep it small.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Conclusion {
    /// What follows.
    pub verdict: Verdict,
    /// What [`Speculation::evaluate_region`] and the next [`Speculation::guess`] read. No device receives it.
    pub state: Payload,
}

/// The optional speculation of an [`Algorithm`](super::Algorithm). Each upstream stage must have a common value, unless the
/// only one speculates too. All methods except those of the forecast must be pure functions.
pub trait Speculation: Send + Sync {
    /// Predicts the final inputs of `samples`. A forecast is not certified, and its context has the pre-aggregations of
    /// the latest round.
    fn forecast(&self, _context: &Context<'_>, _samples: &[InputSample<'_>]) -> Option<Payload> {
        None
    }

    /// Combines the forecasts of disjoint sets of devices, and drops malformed ones.
    fn merge_forecasts(&self, _context: &Context<'_>, _forecasts: &[&Payload]) -> Option<Payload> {
        None
    }

    /// Returns the next guess, from the latest [`Conclusion::state`] and the mesh's forecast. The context has a
    /// contributor count only if the guess is for the retry of an upstream stage.
    fn guess(
        &self,
        context: &Context<'_>,
        state: Option<&Payload>,
        forecast: Option<&Payload>,
    ) -> Option<Payload>;

    /// Returns the part of `guess` that `region` reads, which its summary repeats. Restricting that again must not change it.
    fn restrict_guess(&self, _context: &Context<'_>, guess: &Payload, _region: ZoneId) -> Option<Payload> {
        Some(guess.clone())
    }

    /// Reduces all devices of `region`, in the order of its zone. Like a pre-aggregation, it sees neither parameters nor
    /// upstream values. `upstream` is the expansion of the only upstream stage, unless that has a common value.
    fn reduce_region(
        &self,
        context: &Context<'_>,
        guess: &Payload,
        region: ZoneId,
        members: &[Member<'_>],
        upstream: Option<&Expansion>,
    ) -> Option<(Payload, Option<Expansion>)>;

    /// Decides whether the guess has hit. A hit may resolve the expansions for the stages that read this one.
    fn conclude(
        &self,
        context: &Context<'_>,
        terms: &SpeculatedTerms<'_>,
    ) -> (Conclusion, Option<Resolution>);

    /// After a hit: returns the `cell_result` of [`Algorithm::evaluate`](super::Algorithm::evaluate) for each cell of
    /// `region`, or nothing if that needs none. `list_members` returns the region's devices with their upstream values.
    fn evaluate_region<'a>(
        &self,
        _context: &Context<'_>,
        _conclusion: &Conclusion,
        _region: ZoneId,
        _list_members: &dyn Fn() -> Result<Vec<Member<'a>>, StageError>,
    ) -> Result<Vec<Payload>, StageError> {
        Ok(Vec::new())
    }
}
