//! Claims of a cycle's allocation, and reports of the delivered volume.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Asks for this device's allocation in one cycle.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClaimRequest {
    /// 1 to 128 bytes that identify one delivery. Draw it at random, and repeat it only to retry a request.
    pub claim_id: String,
    /// Claims only this cycle, and waits for it if it has not begun. The default is the cycle that is current at the grant.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cycle: Option<u64>,
}

/// How long a claim waits.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ClaimOptions {
    /// The longest wait for a settled binding allocation, in seconds. The write of the claim follows it.
    #[param(default = 30, minimum = 0, maximum = 3600)]
    pub timeout_s: f64,
}

impl Default for ClaimOptions {
    fn default() -> Self {
        Self { timeout_s: 30.0 }
    }
}

/// The permission to deliver in one cycle. No other `claim_id` gets that cycle.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GrantReport {
    /// The id of the request.
    pub claim_id: String,
    /// The allocation stage.
    pub stage: String,
    /// The cycle.
    pub cycle: u64,
    /// Its binding round.
    pub round: u64,
    /// The device's share in that round.
    pub allocated: f64,
    /// The volume that may be delivered: `allocated`, or less if the latest stored input allows less.
    pub granted: f64,
    /// The end of the cycle, in mesh time.
    pub valid_until_unix_s: f64,
    /// The seconds from this reply until then, or 0 if the cycle has ended.
    pub valid_for_s: f64,
}

/// States the final volume of one delivery.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct DeliveryRequest {
    /// The id of the claim, or with `age_s` a new id for water without one.
    pub claim_id: String,
    /// The volume, which may be 0.
    pub delivered: f64,
    /// The cycle of the grant. The agent's own record of the claim takes precedence.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cycle: Option<u64>,
    /// Instead of `cycle`: the seconds since the delivery. It declares water without a claim.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub age_s: Option<f64>,
}

impl DeliveryRequest {
    /// Returns the report that `delivered` has flowed under `grant`.
    pub fn from_grant(grant: &GrantReport, delivered: f64) -> Self {
        Self { claim_id: grant.claim_id.clone(), delivered, cycle: Some(grant.cycle), age_s: None }
    }
}

/// A delivery that is durable at the agent.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct DeliveryReceipt {
    /// The id of the request.
    pub claim_id: String,
    /// The cycle in which the ledger bills it.
    pub cycle: u64,
    /// The volume.
    pub delivered: f64,
    /// The volume of its claim, if the agent remembers one.
    pub granted: Option<f64>,
    /// Whether another device has stored it too. Until then, it is lost with this device's disk.
    #[serde(default)]
    pub is_replicated: bool,
}
