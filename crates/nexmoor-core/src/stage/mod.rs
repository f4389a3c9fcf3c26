//! The traits that processors implement, and the values that they exchange with the runtime.
//!
//! The runtime drives only [`Algorithm`]. Simpler traits are adapters onto it.

mod algorithm;
mod bounded;
mod context;
mod encoding;
mod feedback;
mod iteration;
mod operand;
mod processor;
mod reducer;
mod registry;
mod settings;
mod speculation;
mod state_time;

pub(crate) use self::algorithm::sanitize_result;
pub use self::algorithm::{Algorithm, Estimate, Payload, Query, Reduction, StageError, Step, Survey};
pub use self::bounded::{Bounded, MAGNITUDE_FLOOR, ROUNDING_LIMIT};
pub use self::context::{Context, Member, Settled};
pub use self::encoding::{PayloadReader, PayloadValue};
pub use self::feedback::{FinishedDevice, StageValues, StateElement, StateFacts, Stateful, StoredValues};
pub use self::iteration::{Iteration, IterationPlan, IterationStart, Placement, Publication, Sample, Update};
pub use self::operand::Operand;
pub use self::processor::{
    Candidate, Device, Forecast, Inbox, IterationLimits, Message, Processor, Progress, Residual, Scope,
    compute_target_error,
};
pub use self::reducer::{Outcome, Reducer};
pub use self::registry::{Factory, Preparation, Registry, SettingError, StageCost};
pub use self::settings::Settings;
pub use self::speculation::{
    Conclusion, Expansion, InputSample, Resolution, SpeculatedTerms, Speculation, Verdict,
};
pub use self::state_time::{BackwardStep, StateTime};
