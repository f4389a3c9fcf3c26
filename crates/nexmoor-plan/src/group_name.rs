//! The one rule by which caps, suspensions, exports and the dashboard decide that two names mean the same group.

use std::collections::HashMap;

use unicode_normalization::UnicodeNormalization;

use crate::files::normalize_label;

/// Returns a key that is equal for names which differ only in letter case, spacing or typography.
pub fn build_group_key(name: &str) -> String {
    // Upper case first, so that ß equals SS and ς equals σ.
    normalize_label(&name.to_uppercase().to_lowercase())
}

/// Gives each group one spelling: the first that it sees.
#[derive(Debug, Default)]
pub struct GroupNames(HashMap<String, String>);

impl GroupNames {
    /// Returns the spelling of the group that `name` belongs to.
    pub fn unify_name(&mut self, name: &str) -> &str {
        self.0.entry(build_group_key(name)).or_insert_with(|| name.into())
    }
}

/// The parts of a name that a misspelling keeps.
#[derive(Debug, PartialEq, Eq, Hash)]
pub(crate) struct Skeleton {
    /// The letters, without case and accents.
    letters: String,
    /// The numbers without leading zeros, which tell `North 1` from `North 2`.
    numbers: Vec<String>,
}

/// Returns the runs of letters and the runs of digits of `name`.
fn split_name(name: &str) -> [Vec<String>; 2] {
    let text = build_group_key(name).replace('&', " and ").replace('\'', "");
    let text: String = text.nfkd().filter(|character| !('\u{300}'..='\u{36f}').contains(character)).collect();
    let is_letter: fn(char) -> bool =
        |character| character.is_alphabetic() || unicode_normalization::char::is_combining_mark(character);
    [is_letter, char::is_numeric].map(|is_part| {
        text.split(|character| !is_part(character))
            .filter(|part| !part.is_empty())
            .map(String::from)
            .collect()
    })
}

impl Skeleton {
    pub(crate) fn new(name: &str) -> Self {
        let [words, numbers] = split_name(name);
        let numbers = numbers.iter().map(|number| number.trim_start_matches('0').into()).collect();
        Self { letters: words.concat(), numbers }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_spacing_and_typography_do_not_matter_but_accents_do() {
        for (first, second) in
            [("Peña Alta", " pen\u{303}a\u{a0} ALTA"), ("O’Brien", "o'brien"), ("Großhof", "GROSSHOF")]
        {
            assert_eq!(build_group_key(first), build_group_key(second));
        }
        assert_ne!(build_group_key("Peña Alta"), build_group_key("Pena Alta"));
    }

    #[test]
    fn a_skeleton_ignores_accents_punctuation_and_leading_zeros() {
        for (first, second) in
            [("Peña-Alta.", "PenaAlta"), ("OBrien and Sons", "O'Brien & Sons"), ("01", "1")]
        {
            assert_eq!(Skeleton::new(first), Skeleton::new(second));
        }
        for (first, second) in [("North 1", "North 2"), ("1-2", "12"), ("東農場", "西農場")] {
            assert_ne!(Skeleton::new(first), Skeleton::new(second));
        }
    }
}
