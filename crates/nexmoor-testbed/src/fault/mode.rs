//! The modes of corrupt firmware.

use serde::{Deserialize, Serialize};

/// How corrupt firmware alters what its device sends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "mode", rename_all = "snake_case")]
#[allow(missing_docs)]
pub enum FirmwareMode {
    /// Every real becomes NaN.
    Nan,
    /// Every real becomes `magnitude`.
    Huge { magnitude: f64 },
    /// Every real is multiplied by a uniform sample of `relative_range`.
    Random { relative_range: [f64; 2] },
    /// Every real is multiplied by 1 + `relative_bias`.
    SubtleBias { relative_bias: f64 },
    /// Every real becomes the first one that the device sent.
    Stuck,
    /// Each neighbor gets a different value, within `relative_spread`.
    Equivocate { relative_spread: f64 },
    /// Each message is replaced by one that is `age_s` old.
    Replay { age_s: f64 },
    /// The device sends nothing.
    Silent,
    /// Records and relayed messages stay correct; what the device computes is multiplied by 1 + `relative_bias`.
    Covert { relative_bias: f64 },
    /// As `covert`, but the device computes the known-answer test correctly.
    Stealth { relative_bias: f64 },
    /// The devices of the fault share their keys, and certify biased copies of the computed values that they relay.
    Collude { relative_bias: f64 },
    /// The device votes for several false contents, in its own name and in its neighbors' names.
    FalseWitness,
    /// The device's record accuses all its neighbors.
    FalseAccusation,
    /// The device's record is valid, but its first input field is multiplied by 1 + `relative_bias`.
    FalseInput { relative_bias: f64 },
    /// The device signs its true record and that of `false_input`, and sends them on different routes.
    TwoRecords { relative_bias: f64 },
    /// The device also sends each message, validly signed, for rounds far in the future.
    HugeRound,
    /// The device's inputs and values carry the highest version.
    HugeVersion,
    /// Each message comes with `message_count` requests for outcomes and for data that does not exist.
    InterestFlood { message_count: u16 },
    /// Each message comes with `message_count` validly signed items for slots that nobody uses.
    ItemFlood { message_count: u16 },
    /// Each message comes with `message_count` signed publications of tags that nobody subscribes to.
    PubsubFlood { message_count: u16 },
    /// The device requests a new round with every message.
    StartFlood,
    /// The values and commits of the rows that it hosts alternate between too high and too low.
    OscillatingHost { relative_amplitude: f64 },
    /// The values and commits of the rows that it hosts are NaN.
    NanHost,
    /// Each receiver gets different values and commits for the rows that it hosts.
    EquivocatingHost { relative_spread: f64 },
    /// The device is honest in each round until an iteration starts or `sweep_count` phases have ended, and then
    /// doubles every real.
    Sleeper { sweep_count: usize },
    /// The device's link acknowledges the messages that it should route, and then drops them.
    DropRouted,
    /// The device falsifies the route, trail and failed links of the messages that it routes.
    Misroute,
    /// With `probability`, a message is followed by a validly signed copy with random changes to its structure.
    Mutate { probability: f64 },
}
