//! The documents of application pubsub.

use std::fmt;
use std::str::FromStr;

use base64::prelude::{BASE64_STANDARD, Engine};
use nexmoor_core::pubsub::{Delivery, SubscriptionState, TagValue};
use nexmoor_core::{Mesh, Version};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};
use utoipa::{IntoParams, ToSchema};

use super::{DeviceName, WaitOptions};

/// A version. Versions compare by incarnation and then by sequence. As text it is `INCARNATION.SEQUENCE`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
pub struct VersionReport {
    /// Increases at every start of the publisher's agent.
    pub incarnation: u64,
    /// Increases within one incarnation. It may skip numbers.
    pub sequence: u64,
}

impl From<Version> for VersionReport {
    fn from(Version { incarnation, sequence }: Version) -> Self {
        Self { incarnation, sequence }
    }
}

impl fmt::Display for VersionReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}.{}", self.incarnation, self.sequence)
    }
}

impl FromStr for VersionReport {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_parts = |(incarnation, sequence): (&str, &str)| {
            Some(Self { incarnation: incarnation.parse().ok()?, sequence: sequence.parse().ok()? })
        };
        let version = text.split_once('.').and_then(parse_parts);
        version.ok_or_else(|| {
            format!("{text:?} is not a version; expected INCARNATION.SEQUENCE, such as 1800000000000.7")
        })
    }
}

/// The reply to a publication or a deletion.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PublicationReport {
    /// This device.
    pub publisher: DeviceName,
    /// The tag.
    pub tag: String,
    /// The value's version. It is null after a deletion, and while the agent is catching up after a start.
    pub version: Option<VersionReport>,
}

/// How [`DeliveryReport::value`] holds the published bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ValueEncoding {
    /// It is the published JSON.
    Json,
    /// It is a string in standard Base64.
    Base64,
}

/// The newest value of a (publisher, tag).
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DeliveryReport {
    /// The device that signed the value.
    pub publisher: DeviceName,
    /// The tag.
    pub tag: String,
    /// The version.
    pub version: VersionReport,
    /// An upper bound on the seconds from the publication to this report.
    pub age_s: f64,
    /// The form of `value`.
    pub encoding: ValueEncoding,
    /// The value.
    #[schema(value_type = serde_json::Value)]
    pub value: Box<RawValue>,
}

/// The most nested arrays and objects in a value. Recursive parsers fail on more, `serde_json` from 128 on.
const MAX_JSON_DEPTH: usize = 100;

/// Returns the deepest nesting in valid JSON `text`. A parser would also refuse numbers that exceed its range.
fn measure_depth(text: &str) -> usize {
    let (mut depth, mut max_depth, mut is_in_string, mut bytes) = (0, 0, false, text.bytes());
    while let Some(byte) = bytes.next() {
        match byte {
            b'\\' => _ = bytes.next(),
            b'"' => is_in_string = !is_in_string,
            b'[' | b'{' if !is_in_string => depth += 1,
            b']' | b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
        max_depth = max_depth.max(depth);
    }
    max_depth
}

/// Returns `bytes` on one line if they are JSON text, in which a line break can only be whitespace.
pub(crate) fn parse_json_text(bytes: &[u8]) -> serde_json::Result<Box<RawValue>> {
    let text = serde_json::from_slice::<&RawValue>(bytes)?.get();
    if measure_depth(text) > MAX_JSON_DEPTH {
        return Err(serde::de::Error::custom(format_args!(
            "it nests more than {MAX_JSON_DEPTH} arrays and objects"
        )));
    }
    RawValue::from_string(text.replace(['\n', '\r'], " "))
}

impl DeliveryReport {
    /// Describes `delivery`. A value that a faulty publisher wrongly declares to be JSON is shown as bytes.
    pub fn from_delivery(mesh: &Mesh, delivery: &Delivery) -> Self {
        let TagValue { is_json, bytes } = &delivery.value;
        let (encoding, value) = match is_json.then(|| parse_json_text(bytes)) {
            Some(Ok(value)) => (ValueEncoding::Json, value),
            _ => (ValueEncoding::Base64, to_raw_value(&BASE64_STANDARD.encode(bytes)).unwrap_or_default()),
        };
        Self {
            publisher: DeviceName::from_node(mesh, delivery.publisher),
            tag: delivery.tag.clone(),
            version: delivery.version.into(),
            age_s: delivery.age.as_secs_f64(),
            encoding,
            value,
        }
    }

    /// Returns the JSON text or the decoded bytes, or `None` if the report holds invalid Base64.
    pub fn to_bytes(&self) -> Option<Vec<u8>> {
        match self.encoding {
            ValueEncoding::Json => Some(self.value.get().into()),
            ValueEncoding::Base64 => {
                BASE64_STANDARD.decode(serde_json::from_str::<String>(self.value.get()).ok()?).ok()
            }
        }
    }
}

/// The options of a read.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[serde(default, deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ReadOptions {
    /// Wait for a version above this one, given as `INCARNATION.SEQUENCE`.
    #[param(required = false)]
    pub after: Option<String>,
    /// The longest wait, in seconds.
    #[param(required = false)]
    pub timeout_s: f64,
}

impl Default for ReadOptions {
    fn default() -> Self {
        Self { after: None, timeout_s: WaitOptions::default().timeout_s }
    }
}

/// A tag that this device publishes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TagReport {
    /// The tag.
    pub tag: String,
    /// The version of its value, or null while the agent is catching up.
    pub version: Option<VersionReport>,
    /// The number of other devices that subscribe to it.
    pub subscriber_count: usize,
}

/// A subscription of this device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SubscriptionReport {
    /// The publisher.
    pub publisher: DeviceName,
    /// The tag.
    pub tag: String,
    /// `connecting`, `active` or `refused`.
    #[schema(value_type = String)]
    pub state: SubscriptionState,
    /// The newest delivered version.
    pub version: Option<VersionReport>,
}

/// What this device publishes and subscribes to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct TagList {
    /// This device.
    pub device: DeviceName,
    /// Its tags.
    pub tags: Vec<TagReport>,
    /// Its subscriptions.
    pub subscriptions: Vec<SubscriptionReport>,
}
