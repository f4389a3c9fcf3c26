//! Adds fields to a signed value without changing the encoding that earlier releases have signed.

use serde::{Deserialize, Serialize};

/// Takes the position of an `Option<T>` in an encoding, and equals it while the extension `E` has its default.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum ExtendedOption<T, E> {
    #[default]
    None,
    Some(T),
    Extended(Option<T>, E),
}

impl<T, E: Default + PartialEq> ExtendedOption<T, E> {
    pub fn new(value: Option<T>, extension: E) -> Self {
        match extension == E::default() {
            true => value.map_or(Self::None, Self::Some),
            false => Self::Extended(value, extension),
        }
    }

    pub fn into_parts(self) -> (Option<T>, E) {
        match self {
            Self::None => (None, E::default()),
            Self::Some(value) => (Some(value), E::default()),
            Self::Extended(value, extension) => (value, extension),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::crypto::{decode_value, encode_value};

    #[test]
    fn only_an_extension_in_use_changes_the_encoding() {
        for (value, extension) in [(None, 0u8), (Some(7u16), 0), (None, 3), (Some(7), 3)] {
            let bytes = encode_value(&ExtendedOption::new(value, extension));
            assert_eq!(bytes == encode_value(&value), extension == 0);
            assert_eq!(decode_value(&bytes).map(ExtendedOption::into_parts), Some((value, extension)));
        }
    }
}
