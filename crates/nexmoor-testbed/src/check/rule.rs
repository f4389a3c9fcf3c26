//! The rules that a history must keep.

use serde::Serialize;

/// What a history can violate.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// An input outside the limits was acknowledged.
    InvalidInput,
    /// An answer ignores an input that was acknowledged before its round or at its own device.
    StaleInput,
    /// A round counts an older input than an earlier round.
    InputOrder,
    /// An answer uses a quota that was superseded or never submitted.
    StaleQuota,
    /// An answer counts a device that has neither a seal nor a replica read.
    MissingRecord,
    /// An answer's relative error exceeds 1e-6, or its stage has no solution.
    WrongValue,
    /// An answer's error bound is below its error or above 1e-6.
    ErrorBound,
    /// An answer's contributor count is wrong.
    ContributorCount,
    /// An honest device is excluded.
    HonestExcluded,
    /// An acknowledged input is left out, although its device is reachable or the absence timeout has not passed.
    Absence,
    /// Too many devices are absent.
    Quorum,
    /// A stage settled before its upstream stage.
    UpstreamOrder,
    /// A stage settled in an earlier round than before.
    RoundOrder,
    /// A round settled on two results.
    Finality,
    /// A cycle has two binding rounds.
    BindingRound,
    /// A weak device settled against the policy.
    WeakNode,
    /// Too few devices acknowledged an input in a cycle.
    Availability,
    /// A device has no traffic event for a cycle.
    MissingTraffic,
    /// The run did not apply the scenario's kills, medium, CPU profile or reading times.
    Conditions,
}

/// One broken promise.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Violation {
    /// The rule.
    pub rule: Rule,
    /// The device, the round and the values.
    pub message: String,
}
