//! The [`Processor`] trait: an update rule on the freshest neighbor values, with a check that decides the label.
//!
//! The iteration is never trusted. The runtime freezes a candidate, has committees run [`Processor::check`] on it
//! and on the signed inputs, and reports that candidate with the bound from [`Processor::get_error_bound`].

mod adapter;
mod attempt;
mod coupled;
mod forecast;
mod runner;
mod summary;

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

pub use self::adapter::compute_target_error;
pub use self::attempt::IterationLimits;
pub use self::forecast::Forecast;
use super::{Algorithm, Context, Member, Payload, SettingError, Settings, StageError};
use crate::time::Duration;
use crate::{NodeId, Version};

/// What the devices' values converge to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// Each device has its own value. The candidate is a snapshot of all of them, and the check needs the
    /// snapshot of every device that is neither excluded nor suspended.
    PerDevice,
    /// All devices converge to one value. The candidate is a median of their values.
    Common,
    /// Each device has its own value, and the values solve equations that are sums of [`Processor::list_terms`].
    /// Excluded and suspended devices take part too, without an input. A device commits as soon as it has converged,
    /// so an attempt is one phase, and a failed check moves the devices at fault to other hosts.
    ///
    /// For an [`Algorithm`] that wraps the stage: its result begins with two reals, the error bound and the largest
    /// magnitude of any answer, and the reals of a cell's detail are its devices' checked values.
    Coupled,
}

impl Scope {
    fn includes_node(self, context: &Context<'_>, node: NodeId) -> bool {
        self == Self::Coupled || context.inactive.binary_search(&node).is_err()
    }
}

/// The device that an iteration starts on.
pub struct Device<'a> {
    /// Its input and upstream values. A device without an input takes part too.
    pub member: &'a Member<'a>,
    /// The output of [`Processor::list_peers`].
    pub neighbors: &'a [NodeId],
    /// Its value at the end of an earlier attempt or round, as a warm start. An answer whose exact value is 0 everywhere
    /// settles only on exactly 0, which an iteration from this value may never reach; [`Scope::Common`] checks 0 itself.
    pub previous_value: Option<&'a [f64]>,
    /// The output of [`Processor::save_state`] at that time, or nothing.
    pub saved_state: &'a [f64],
}

/// The freshest message of one neighbor. Older messages may have been skipped.
#[derive(Clone, Copy, Debug)]
pub struct Message<'a> {
    /// The neighbor.
    pub publisher: NodeId,
    /// Never decreases for one host. A new incarnation means that the neighbor restarted or moved, and lost its state.
    pub version: Version,
    /// The time since the message arrived.
    pub age: Duration,
    /// Whether the message arrived since the previous update.
    pub is_new: bool,
    /// Finite numbers, by default exactly [`Processor::get_message_length`].
    pub values: &'a [f64],
}

/// What an update reads.
pub struct Inbox<'a> {
    /// One message for each neighbor that has published.
    pub messages: &'a [Message<'a>],
    /// The mesh's total in the last failed check of this round.
    pub last_check: Option<&'a Residual>,
    /// The number of failed checks in this round. With [`Scope::Coupled`], every message was sent after as many.
    pub attempt_index: u8,
    /// The device has converged when [`Progress::distance`] is at most this fraction of its value or, with
    /// [`Scope::Coupled`], at most this number.
    pub threshold: f64,
}

/// The outcome of one update.
#[derive(Clone, Debug, PartialEq)]
pub struct Progress {
    /// The device's value, with [`Processor::get_dimension`] elements.
    pub value: Vec<f64>,
    /// The device's own estimate of its distance from a fixed point. It decides only when a check is tried.
    pub distance: f64,
    /// A message for each listed neighbor, or `None` to send `value` to all.
    pub messages: Option<Vec<(NodeId, Vec<f64>)>>,
}

impl Progress {
    /// Returns the outcome of an update that sends `value` to all neighbors.
    pub fn new(value: Vec<f64>, distance: f64) -> Self {
        Self { value, distance, messages: None }
    }
}

/// The frozen values that one device's part of a check reads.
pub struct Candidate<'a> {
    /// The device's signed input and upstream values.
    pub member: &'a Member<'a>,
    /// The device's value.
    pub value: &'a [f64],
    /// With [`Scope::PerDevice`], the value of each of [`Device::neighbors`]. Otherwise empty.
    pub neighbors: &'a [(NodeId, &'a [f64])],
}

/// One device's term of a check, or the total over the mesh. A term may omit trailing elements.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Residual {
    /// Added element by element.
    pub sums: Vec<f64>,
    /// Combined by taking the largest of each element.
    pub maximums: Vec<f64>,
}

crate::impl_payload_value!(Residual { sums, maximums });

impl Residual {
    /// Returns a term with one element in `maximums`.
    pub fn from_maximum(value: f64) -> Self {
        Self { sums: Vec::new(), maximums: vec![value] }
    }
}

/// An asynchronous iteration between radio neighbors. It starts afresh in each round, on that round's inputs.
///
/// All methods except `start` and `update` run at committee members and must give bit-identical results everywhere, so
/// use `libm` for transcendental functions. An error or a non-finite number makes only this stage partial.
pub trait Processor: Send + Sync + Sized + 'static {
    /// One device's state. It is lost when the agent restarts.
    type State: Send;

    /// What the values converge to.
    const SCOPE: Scope;

    /// Returns the name that answers report as their method.
    fn get_method(&self) -> &'static str {
        "iteration"
    }

    /// Returns the number of elements of a device's value.
    fn get_dimension(&self) -> usize {
        1
    }

    /// Returns the number of elements of a message. Messages of any other length are dropped.
    fn get_message_length(&self) -> usize {
        self.get_dimension()
    }

    /// Returns the number of elements of the value of `node`. Only [`Scope::Coupled`] allows it to vary.
    fn get_device_dimension(&self, _node: NodeId) -> usize {
        self.get_dimension()
    }

    /// Returns the devices that `node` exchanges messages with, ascending. The relation must be symmetric. The default
    /// is its radio neighbors that take part; messages for any other device are signed and routed.
    fn list_peers(&self, context: &Context<'_>, node: NodeId) -> Vec<NodeId> {
        let neighbors = context.mesh.get_neighbors(node).iter().map(|neighbor| neighbor.node);
        neighbors.filter(|neighbor| Self::SCOPE.includes_node(context, *neighbor)).collect()
    }

    /// Returns a message as it travels. Override this and `decode_message` to shorten it or to vary its length.
    fn encode_message(&self, message: Vec<f64>) -> Result<Payload, StageError> {
        runner::validate_reals("a message", &message, self.get_message_length()).map(|()| message.into())
    }

    /// Returns the message in `payload`, which a corrupt device may have sent, or `None` to drop it.
    fn decode_message(&self, payload: Payload) -> Option<Vec<f64>> {
        Some(payload.reals).filter(|message| message.len() == self.get_message_length())
    }

    /// Returns the hop times after which a device that has not converged commits, in a round's first attempt.
    fn get_timeout_hops(&self) -> u32 {
        64
    }

    /// Returns the number of failed checks after which the stage gives up, even if the cycle has time for more.
    fn get_max_attempt_count(&self) -> u8 {
        u8::MAX
    }

    /// Returns whether the error bound holds for any candidate, even one chosen by corrupt devices. Return false
    /// if it rests on an invariant of the iteration, such as conserved mass.
    fn is_verifiable(&self) -> bool {
        true
    }

    /// Returns the initial state of `device`.
    fn start(&self, context: &Context<'_>, device: &Device<'_>) -> Result<Self::State, StageError>;

    /// Applies the update rule. It runs at the start, when messages arrive, and again after it sent any.
    fn update(&self, state: &mut Self::State, inbox: &Inbox<'_>) -> Result<Progress, StageError>;

    /// Returns what a later round needs for a warm start, besides the value.
    fn save_state(&self, _state: &Self::State) -> Vec<f64> {
        Vec::new()
    }

    /// With [`Scope::Coupled`]: returns what the device adds to its own equations and to each peer's, at most one term
    /// for each. The first of the total's [`Residual::maximums`] then bounds the magnitude of every device's sum.
    fn list_terms(
        &self,
        _context: &Context<'_>,
        _candidate: &Candidate<'_>,
    ) -> Result<Vec<(NodeId, Vec<f64>)>, StageError> {
        Err("a processor with Scope::Coupled must implement list_terms".into())
    }

    /// Returns one device's term of the check.
    fn check(&self, context: &Context<'_>, candidate: &Candidate<'_>) -> Result<Residual, StageError>;

    /// Returns a bound on the absolute error of every element of every device's answer.
    fn get_error_bound(&self, context: &Context<'_>, total: &Residual) -> f64;

    /// Returns whether the answers have no error, given that all of them are 0 for the common `candidate`, whose check
    /// had `total`. No bound above 0 can settle such answers.
    fn is_zero_exact(&self, _candidate: &[f64], _total: &Residual) -> bool {
        false
    }

    /// With [`Scope::Common`]: returns another candidate to check at once, after the check of `candidate` has missed
    /// `target_error` with `total`. It may have any length if `get_total_answer` gives its answer.
    fn find_next_candidate(
        &self,
        _context: &Context<'_>,
        _candidate: &[f64],
        _total: &Residual,
        _target_error: f64,
    ) -> Option<Vec<f64>> {
        None
    }

    /// Returns a device's answer from its checked value.
    fn get_answer(&self, _member: &Member<'_>, value: &[f64]) -> Result<Vec<f64>, StageError> {
        Ok(value.to_vec())
    }

    /// Returns an answer for all devices that follows from the check's total. It overrides `get_answer`.
    fn get_total_answer(&self, _total: &Residual) -> Option<Vec<f64>> {
        None
    }

    /// Returns the algorithm of the stage that `settings` reads, for a [`Factory`](super::Factory). It reads the
    /// setting `target_error`, and refuses any setting that has not been read.
    fn into_algorithm(self, mut settings: Settings<'_>) -> Result<Arc<dyn Algorithm>, SettingError> {
        let target_error = adapter::read_target_error(&mut settings)?;
        settings.refuse_unknown_keys()?;
        Ok(Arc::new(adapter::Adapter { processor: Arc::new(self), target_error }))
    }
}
