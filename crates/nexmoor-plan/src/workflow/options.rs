//! The top-level keys of a workflow.toml: the policy, the radio profile and the layout.

use std::time::Duration;

use nexmoor_core::manifest::{MAX_SITE_SIZE, Policy};
use serde::de::DeserializeOwned;
use toml::Value;

use crate::layout::{CELL_SIZE_RANGE, FAN_OUT_RANGE};
use crate::radio::convert_bounded;
use crate::{LayoutSettings, RadioSettings};

const KEYS: &str = "period, schedule_offset, input_window, min_round_interval, rounds_per_device, absence_timeout, \
    max_input_age, quorum, input_replicas, weak_nodes, witness_count, assume_no_corrupt_devices, tolerance, deadline, \
    cell_size, zone_fan_out, region_size, shard_size, aggregate_signatures, rows_in_node_order, [[input]], [[parameter]], [[stage]]";
/// Keeps sums and multiples of durations far from overflow in the agents.
const MAX_DURATION: Duration = Duration::from_secs(366 * 86_400);

/// The values of the top-level keys.
#[derive(Default)]
pub(crate) struct Options {
    pub(crate) policy: Policy,
    pub(crate) radio: RadioSettings,
    pub(crate) layout: LayoutSettings,
    pub(crate) aggregates_signatures: Option<bool>,
    pub(crate) has_rows_in_node_order: bool,
}

/// Parses a duration such as `300ms`, `20s` or `1h 30m`, of at most 366 days. It refuses `M`, which would be months.
pub fn parse_duration(text: &str) -> Result<Duration, String> {
    if text.contains('M') {
        return Err(format!("{text:?} has the ambiguous unit M; expected \"m\" for minutes, or \"months\""));
    }
    let duration = humantime::parse_duration(text).ok().filter(|duration| *duration <= MAX_DURATION);
    duration
        .ok_or_else(|| format!("{text:?} is not a duration of at most 366 days, such as \"20s\" or \"5m\""))
}

/// Converts a TOML value, or returns the cause.
pub(super) fn convert_value<T: DeserializeOwned>(value: Value) -> Result<T, String> {
    value.try_into().map_err(|error| error.message().into())
}

fn convert_duration(value: &Value) -> Result<Duration, String> {
    parse_duration(&value.as_str().map_or_else(|| value.to_string(), String::from))
}

fn convert_optional_duration(value: &Value) -> Result<Option<Duration>, String> {
    if value.as_str() == Some("never") {
        return Ok(None);
    }
    convert_duration(value).map(Some).map_err(|cause| format!("{cause}, or \"never\""))
}

impl Options {
    /// Sets the top-level `key`, or returns the cause.
    pub(super) fn set_value(&mut self, key: &str, value: Value) -> Result<(), String> {
        let policy = &mut self.policy;
        match key {
            "period" => policy.period = convert_duration(&value)?,
            "schedule_offset" => policy.schedule_offset = convert_duration(&value)?,
            "input_window" => policy.input_window = convert_duration(&value)?,
            "min_round_interval" => policy.min_round_interval = convert_duration(&value)?,
            "region_size" => policy.region_size = convert_value(value)?,
            "shard_size" => policy.shard_size = convert_value(value)?,
            "rounds_per_device" => policy.rounds_per_device = convert_value(value)?,
            "absence_timeout" => policy.absence_timeout = convert_optional_duration(&value)?,
            "max_input_age" => policy.max_input_age = convert_optional_duration(&value)?,
            "quorum" => policy.quorum = convert_bounded(value, 2.0 / 3.0..=1.0)?,
            "weak_nodes" => policy.weak_nodes = convert_value(value)?,
            "input_replicas" => policy.input_replicas = convert_replica_count(value)?,
            "witness_count" => policy.witness_count = convert_bounded(value, 2..=MAX_SITE_SIZE as u8)?,
            "assume_no_corrupt_devices" => policy.assume_no_corrupt_devices = convert_value(value)?,
            "tolerance" => policy.tolerance = convert_bounded(value, 1e-15..=1e-6)?,
            "deadline" => policy.deadline = convert_duration(&value)?,
            _ if RadioSettings::KEYS.contains(&key) => self.radio.set_value(key, value)?,
            "rows_in_node_order" => self.has_rows_in_node_order = convert_value(value)?,
            "aggregate_signatures" => self.aggregates_signatures = Some(convert_value(value)?),
            "cell_size" => self.layout.cell_size = convert_bounded(value, CELL_SIZE_RANGE)?,
            "zone_fan_out" => self.layout.fan_out = convert_bounded(value, FAN_OUT_RANGE)?,
            _ => {
                return Err(format!(
                    "unknown key; expected one of {KEYS}, {}",
                    RadioSettings::KEYS.join(", ")
                ));
            }
        }
        Ok(())
    }
}

/// A region has one site for every 3 replicas, and needs two.
fn convert_replica_count(value: Value) -> Result<u8, String> {
    match convert_value(value)? {
        count @ (0 | 7..=16) => Ok(count),
        count => Err(format!("{count} is invalid; expected 0, or from 7 to 16")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn months_have_to_be_spelled_out() {
        for text in ["5M", "1h 5M"] {
            assert!(parse_duration(text).unwrap_err().contains("\"m\" for minutes"));
        }
        assert_eq!(parse_duration("5m"), Ok(Duration::from_secs(300)));
        assert_eq!(parse_duration("1month"), Ok(Duration::from_secs(2_630_016)));
    }
}
