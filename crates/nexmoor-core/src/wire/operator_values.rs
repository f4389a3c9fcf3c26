//! The operator's values as decisions and headers state them.
//!
//! The **version** of a value is the round of its last change, or 0. Releases up to 0.4.0 let the clients choose the
//! versions. Those values keep their encoding, and get the next round as their version before any command applies.

use alloc::string::String;
use alloc::vec::Vec;
use core::fmt;

use serde::de::{self, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::Round;
use crate::wire::NodeSet;

/// Why a value is unknown: the devices that an epoch has lost may have acknowledged another one than the survivors hold.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ValueLoss {
    /// The round of the log migration.
    pub round: Round,
    /// The latest round in which a reporter has seen a value change. A device that has missed it offers no former value.
    pub latest_change: Round,
}

/// The decided state of one workflow parameter. The first two variants encode as the `Option` of earlier releases.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum ParameterState {
    /// It has never been set, so its default applies.
    #[default]
    Initial,
    /// An earlier release has set it, with a version that a client chose.
    Inherited(u64, f64),
    /// Since this round it has this value, or with `None` its default.
    Known(Round, Option<f64>),
    /// An epoch may have lost the value. No default applies.
    Unknown(ValueLoss),
}

impl ParameterState {
    /// Returns the round of the last change, or 0.
    pub fn get_version(self) -> u64 {
        match self {
            Self::Initial | Self::Inherited(..) => 0,
            Self::Known(round, _) | Self::Unknown(ValueLoss { round, .. }) => round.0,
        }
    }

    /// Returns the value that the operator has set.
    pub fn get_value(self) -> Option<f64> {
        match self {
            Self::Inherited(_, value) => Some(value),
            Self::Known(_, value) => value,
            Self::Initial | Self::Unknown(_) => None,
        }
    }

    /// Returns why the value is unknown, if it is.
    pub fn get_loss(self) -> Option<ValueLoss> {
        if let Self::Unknown(loss) = self { Some(loss) } else { None }
    }

    /// Returns whether an epoch has made the value unknown.
    pub fn is_unknown(self) -> bool {
        matches!(self, Self::Unknown(_))
    }
}

/// The names of input fields, ascending, each with the devices that submit the mean in its place.
pub type IgnoredInputs = Vec<(String, NodeSet)>;

/// The decided state of the list of suspended devices, apart from the devices that it suspends.
#[derive(Clone, Debug, PartialEq)]
pub enum SuspensionState {
    /// The version and the hash of an earlier release's list. Both are 0 if no list has been set.
    Inherited(u64, u64),
    /// The list is known since this round. In a header, the set has the devices that only `absence_timeout` suspends.
    Known(Round, NodeSet, IgnoredInputs),
    /// An epoch may have lost the list.
    Unknown(ValueLoss),
}

/// These take the position of an earlier release's 64-bit hash.
const KNOWN_TAG: u64 = 1;
const UNKNOWN_TAG: u64 = 2;
const IGNORED_INPUTS_TAG: u64 = 3;

impl Default for SuspensionState {
    fn default() -> Self {
        Self::Inherited(0, 0)
    }
}

impl SuspensionState {
    /// Returns the state of a list that `round` has changed.
    pub fn new(round: Round) -> Self {
        Self::Known(round, NodeSet::default(), Vec::new())
    }

    /// Returns the inputs that the list ignores.
    pub fn list_ignored_inputs(&self) -> IgnoredInputs {
        if let Self::Known(.., ignored) = self { ignored.clone() } else { Vec::new() }
    }

    /// Returns the round of the last change, or 0.
    pub fn get_version(&self) -> u64 {
        match self {
            Self::Inherited(..) => 0,
            Self::Known(round, ..) | Self::Unknown(ValueLoss { round, .. }) => round.0,
        }
    }

    /// Returns why the list is unknown, if it is.
    pub fn get_loss(&self) -> Option<ValueLoss> {
        if let Self::Unknown(loss) = self { Some(*loss) } else { None }
    }

    /// Returns whether an epoch has made the list unknown.
    pub fn is_unknown(&self) -> bool {
        matches!(self, Self::Unknown(_))
    }
}

impl Serialize for SuspensionState {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Inherited(version, hash) => (version, hash).serialize(serializer),
            Self::Known(round, timed_out, ignored) if ignored.is_empty() => {
                (round.0, KNOWN_TAG, timed_out).serialize(serializer)
            }
            Self::Known(round, timed_out, ignored) => {
                (round.0, IGNORED_INPUTS_TAG, (timed_out, ignored)).serialize(serializer)
            }
            Self::Unknown(loss) => (loss.round.0, UNKNOWN_TAG, loss.latest_change).serialize(serializer),
        }
    }
}

struct SuspensionVisitor;

impl<'de> Visitor<'de> for SuspensionVisitor {
    type Value = SuspensionState;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a version, a tag or hash, and the field that the tag announces")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Self::Value, A::Error> {
        let build_error = |index| de::Error::invalid_length(index, &self);
        let version = elements.next_element()?.ok_or_else(|| build_error(0))?;
        Ok(match elements.next_element()?.ok_or_else(|| build_error(1))? {
            KNOWN_TAG => SuspensionState::Known(
                Round(version),
                elements.next_element()?.ok_or_else(|| build_error(2))?,
                Vec::new(),
            ),
            IGNORED_INPUTS_TAG => {
                let fields: Option<(NodeSet, IgnoredInputs)> = elements.next_element()?;
                let (timed_out, ignored) =
                    fields.filter(|(_, ignored)| !ignored.is_empty()).ok_or_else(|| build_error(2))?;
                SuspensionState::Known(Round(version), timed_out, ignored)
            }
            UNKNOWN_TAG => SuspensionState::Unknown(ValueLoss {
                round: Round(version),
                latest_change: elements.next_element()?.ok_or_else(|| build_error(2))?,
            }),
            hash => SuspensionState::Inherited(version, hash),
        })
    }
}

impl<'de> Deserialize<'de> for SuspensionState {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_tuple(3, SuspensionVisitor)
    }
}

/// The operator's parameters and suspensions in one round.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct OperatorValues {
    /// The state of each workflow parameter. Missing trailing elements are [`ParameterState::Initial`].
    pub parameters: Vec<ParameterState>,
    /// The state of `suspended`.
    pub suspension: SuspensionState,
    /// The devices that the operator has suspended.
    pub suspended: NodeSet,
}

impl OperatorValues {
    /// Returns the state of the parameter at `index`.
    pub fn get_parameter(&self, index: usize) -> ParameterState {
        self.parameters.get(index).copied().unwrap_or_default()
    }

    /// Returns whether the operator has yet to sign a value after an epoch.
    pub fn has_unknown_values(&self) -> bool {
        self.suspension.is_unknown() || self.parameters.iter().any(|parameter| parameter.is_unknown())
    }

    /// Gives the version `round` to each value that an earlier release has set. Version 0 then means that a key has
    /// never been set, so a command whose author has missed a change under that release does not apply.
    pub(crate) fn assign_inherited_versions(&mut self, round: Round) {
        for state in &mut self.parameters {
            if let ParameterState::Inherited(_, value) = *state {
                *state = ParameterState::Known(round, Some(value));
            }
        }
        if matches!(self.suspension, SuspensionState::Inherited(..)) && self.suspension != Default::default()
        {
            self.suspension = SuspensionState::new(round);
        }
    }

    /// Returns the state of the list for a header in which the devices `all_suspended` are suspended.
    pub(crate) fn describe_suspension(&self, all_suspended: &NodeSet) -> SuspensionState {
        let timed_out: NodeSet =
            all_suspended.iter().filter(|node| !self.suspended.contains(*node)).collect();
        match timed_out.is_empty() || self.suspension.is_unknown() {
            true => self.suspension.clone(),
            false => SuspensionState::Known(
                Round(self.suspension.get_version()),
                timed_out,
                self.suspension.list_ignored_inputs(),
            ),
        }
    }
}

impl super::RoundHeader {
    /// Returns the operator's values in this round.
    pub fn to_operator_values(&self) -> OperatorValues {
        let is_listed = |node: &crate::NodeId| match &self.suspension {
            SuspensionState::Inherited(..) => true,
            SuspensionState::Known(_, timed_out, _) => !timed_out.contains(*node),
            SuspensionState::Unknown(_) => false,
        };
        OperatorValues {
            parameters: self.parameters.clone(),
            suspension: self.suspension.clone(),
            suspended: self.membership.suspended.iter().filter(is_listed).collect(),
        }
    }

    /// Returns whether the operator has yet to sign a value after an epoch. No stage runs until then.
    pub fn has_unknown_values(&self) -> bool {
        self.suspension.is_unknown() || self.parameters.iter().any(|parameter| parameter.is_unknown())
    }

    /// Returns whether no stage runs until the operator has signed the values or accepted an estimated state.
    pub fn needs_operator(&self) -> bool {
        self.has_unknown_values() || self.state.find_estimate().is_some()
    }

    /// Returns whether the stages can run.
    pub fn has_result(&self) -> bool {
        self.membership.has_result() && !self.needs_operator()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::NodeId;
    use crate::crypto::{decode_value, encode_value};
    use crate::wire::RoundHeader;

    fn build_set(ids: &[u32]) -> NodeSet {
        ids.iter().copied().map(NodeId).collect()
    }

    #[test]
    fn the_values_of_an_earlier_release_keep_their_bytes_and_have_version_0() {
        let bytes =
            encode_value(&(Vec::from([None, Some((1u64 << 50, 8.0))]), (7u64, u64::MAX), build_set(&[3])));
        let values: OperatorValues = decode_value(&bytes).unwrap();
        assert_eq!(encode_value(&values), bytes);
        assert_eq!(
            (values.get_parameter(1).get_version(), values.get_parameter(1).get_value()),
            (0, Some(8.0))
        );
        assert_eq!((values.suspension.get_version(), values.suspended), (0, build_set(&[3])));
    }

    #[test]
    fn a_header_tells_the_list_from_the_devices_that_a_timeout_suspends() {
        for suspension in [SuspensionState::Inherited(7, 99), SuspensionState::new(Round(5))] {
            let values = OperatorValues { suspension, suspended: build_set(&[3]), ..Default::default() };
            let mut header = RoundHeader::default();
            header.membership.suspended = build_set(&[3, 4]);
            header.suspension = values.describe_suspension(&header.membership.suspended);
            let received = decode_value::<RoundHeader>(&encode_value(&header)).unwrap().to_operator_values();
            assert_eq!(received.suspended, values.suspended);
            assert_eq!(received.suspension.get_version(), values.suspension.get_version());
        }
    }
}
