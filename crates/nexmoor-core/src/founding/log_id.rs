//! The id that tells a log from any other under the same keys.

use core::fmt;
use core::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::Manifest;
use crate::crypto::{Digest, PublicKey};

/// Identifies a log, across all of its manifests and epochs. Its text form has 40 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LogId(pub Digest);

impl LogId {
    /// Returns the id of a log that a release without `nexmoor start` began. It follows from the recovery key.
    pub fn from_earlier_release(manifest: &Manifest) -> Self {
        Self::from_recovery_key(&manifest.get_recovery_key())
    }

    /// As [`Self::from_earlier_release`], for the mesh with `recovery_key`.
    pub fn from_recovery_key(recovery_key: &PublicKey) -> Self {
        Self(Digest::compute("log of an earlier release", recovery_key))
    }
}

impl fmt::Display for LogId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

/// A text is not a [`LogId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a log id has 40 hexadecimal digits")]
pub struct ParseLogIdError;

impl FromStr for LogId {
    type Err = ParseLogIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let mut digest = Digest::default();
        if text.len() != 2 * digest.0.len() || !text.bytes().all(|digit| digit.is_ascii_hexdigit()) {
            return Err(ParseLogIdError);
        }
        for (index, byte) in digest.0.iter_mut().enumerate() {
            *byte = u8::from_str_radix(&text[2 * index..][..2], 16).map_err(|_| ParseLogIdError)?;
        }
        Ok(Self(digest))
    }
}

#[cfg(test)]
mod tests {
    use alloc::string::ToString;

    use super::*;

    #[test]
    fn only_the_text_form_parses() {
        let log_id = LogId(Digest::compute("test", &1));
        assert_eq!(log_id.to_string().parse(), Ok(log_id));
        for text in ["", "ab", &"+1".repeat(20), &"é".repeat(20), &"0".repeat(42)] {
            assert_eq!(text.parse::<LogId>(), Err(ParseLogIdError));
        }
    }
}
