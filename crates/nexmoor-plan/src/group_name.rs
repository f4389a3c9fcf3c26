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

/// A name, prepared for comparison with others.
pub(crate) struct Spelling {
    pub(crate) skeleton: Skeleton,
    words: Vec<String>,
}

impl Spelling {
    pub(crate) fn new(name: &str) -> Self {
        let [words, numbers] = split_name(name);
        let numbers = numbers.iter().map(|number| number.trim_start_matches('0').into()).collect();
        Self { skeleton: Skeleton { letters: words.concat(), numbers }, words }
    }

    /// Returns whether one name may be a mistyped, reordered or shortened form of the other.
    pub(crate) fn resembles(&self, other: &Self) -> bool {
        let (first, second) = (&self.skeleton, &other.skeleton);
        if first.numbers != second.numbers && !first.numbers.is_empty() && !second.numbers.is_empty() {
            return false;
        }
        let list_extra_words = |own: &Self, other: &Self| -> Vec<usize> {
            own.words
                .iter()
                .filter(|word| !other.words.contains(word))
                .map(|word| word.chars().count())
                .collect()
        };
        let extra_lengths = [list_extra_words(self, other), list_extra_words(other, self)];
        // Words of up to two letters are labels, as in `Canal A` and `Canal B`.
        if extra_lengths.iter().all(|lengths| lengths.iter().max().is_some_and(|length| *length <= 2)) {
            return false;
        }
        let length = first.letters.chars().count().min(second.letters.chars().count());
        let max_distance = [4, 12].iter().filter(|threshold| length >= **threshold).count();
        length > 0 && extra_lengths.iter().any(Vec::is_empty)
            || length >= 6
                && (first.letters.contains(&second.letters) || second.letters.contains(&first.letters))
            || strsim::osa_distance(&first.letters, &second.letters) <= max_distance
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
    fn misspellings_resemble_a_name_and_labels_do_not() {
        let resembles = |first, second| Spelling::new(first).resembles(&Spelling::new(second));
        for name in [
            "Pena Alta",
            "PeñaAlta",
            "Peña-Alta.",
            "Peña Atla",
            "PeÃ±a Alta",
            "Pe?a Alta",
            "Alta Peña",
            "Peña",
            "Finca Peña Alta",
            "Peña Alta SA",
            "Peña Alta²",
            "Peña A1ta",
            "[32mPeña Alta[0m",
        ] {
            assert!(resembles(name, "Peña Alta") && resembles("Peña Alta", name), "{name}");
        }
        assert!(resembles("OBrien and Sons", "O'Brien & Sons") && resembles("01", "1"));
        for (first, second) in [
            ("Peña Alta", "Peña Baja"),
            ("North", "South"),
            ("North 1", "North 2"),
            ("Canal A", "Canal B"),
            ("Canal I", "Canal II"),
            ("1-2", "12"),
            ("A", "B"),
            ("東農場", "西農場"),
        ] {
            assert!(!resembles(first, second), "{first}, {second}");
        }
    }
}
