//! Every device's part in a round: receives the certified outcome, evaluates it, and labels the answers.

mod labels;
mod outcomes;

pub(crate) use self::labels::Labels;
pub(crate) use self::outcomes::{Outcomes, View};
