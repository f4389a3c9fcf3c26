//! Every device's part in a round: receives the certified outcome, evaluates it, and labels the answers.

mod labels;
mod outcomes;
mod shard_fetches;

pub(crate) use self::labels::Labels;
pub(crate) use self::outcomes::{Outcomes, View};
pub(crate) use self::shard_fetches::{ShardFetches, relay_reply};
