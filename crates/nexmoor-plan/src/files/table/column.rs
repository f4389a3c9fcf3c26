//! A column that a reader asks for, and the headings that match it.

use super::unit::{Conversion, Unit, split_words};

/// Words that mark a heading as an upper limit.
const LIMIT_WORDS: [&str; 3] = ["max", "maximum", "limit"];
/// The normalized edit similarity from which a word is a misspelling or cognate, as `capacidad` is of `capacity`.
const MIN_SIMILARITY: f64 = 0.65;
/// The same, in a heading whose unit also fits, as in `Kapazität (m³)`.
const MIN_SIMILARITY_WITH_UNIT: f64 = 0.5;

/// Other headings of the standard columns, without units or separators.
const SYNONYMS: [(&str, &[&str]); 10] = [
    ("node_id", &["node", "device", "deviceid", "id"]),
    ("node_a", &["devicea", "from", "source"]),
    ("node_b", &["deviceb", "to", "target", "destination"]),
    ("address", &["ipaddress", "udpaddress"]),
    ("loss", &["packetloss", "frameloss", "lossrate", "packetlossrate"]),
    ("delay_ms", &["latency", "onewaydelay"]),
    ("x_m", &["easting"]),
    ("y_m", &["northing"]),
    ("latitude", &["lat"]),
    ("longitude", &["lon", "long", "lng"]),
];

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Role {
    Required,
    Optional,
    /// Optional, but overlooking or misreading it would remove a limit.
    Limit,
}

/// A column that a reader asks for.
#[derive(Clone, Debug)]
pub struct Column {
    pub(super) name: String,
    pub(super) role: Role,
    words: Vec<String>,
    /// The concatenated `words`, without a unit.
    stem: String,
    /// `None` for a text column.
    unit: Option<Unit>,
}

/// How closely a heading matches a column, best first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum MatchRank {
    SameWords,
    SameLetters,
    SameStem,
    Synonym,
}

impl Column {
    /// Returns a required column of device names or other text.
    pub fn new_name(name: &str) -> Self {
        let words = split_words(name);
        Self { name: name.into(), role: Role::Required, stem: words.concat(), words, unit: None }
    }

    /// Returns a required numeric column. If `name` is a word and a unit, as `delay_ms` is, values in other units
    /// are converted.
    pub fn new_number(name: &str) -> Self {
        let column = Self::new_name(name);
        if let [stem, spelling] = &column.words[..]
            && let Some(unit) = Unit::from_symbol(spelling)
        {
            return Self { stem: stem.clone(), unit: Some(unit), ..column };
        }
        let symbol = match name {
            "latitude" | "longitude" => "deg",
            "recharge" => "m3",
            _ => "fraction",
        };
        Self { unit: Unit::from_symbol(symbol), ..column }
    }

    /// Lets the table omit the column.
    pub fn make_optional(self) -> Self {
        Self { role: Role::Optional, ..self }
    }

    /// Lets the table omit the column, unless it has a heading that resembles it. The last of any number of words may be
    /// a unit, as in `min_head_m`.
    pub(crate) fn make_limit(self) -> Self {
        if let [stem @ .., spelling] = &self.words[..]
            && stem.len() > 1
            && let Some(unit) = Unit::from_symbol(spelling)
        {
            return Self { role: Role::Limit, stem: stem.concat(), unit: Some(unit), ..self };
        }
        Self { role: Role::Limit, ..self }
    }

    pub(crate) fn get_name(&self) -> &str {
        &self.name
    }

    pub(super) fn is_numeric(&self) -> bool {
        self.unit.is_some()
    }

    pub(super) fn has_unit_suffix(&self) -> bool {
        self.stem != self.words.concat()
    }

    /// Returns the conversion from the unit with `spelling`. The end of the name is a valid unit even if it is
    /// unknown, as `kw` is for `power_kw`.
    pub(super) fn find_conversion(&self, spelling: &str) -> Option<Conversion> {
        self.unit?.find_conversion(spelling).or_else(|| {
            let mut suffixes = (1..self.words.len()).map(|start| self.words[start..].concat());
            suffixes.any(|suffix| suffix == spelling).then_some(Conversion::IDENTITY)
        })
    }

    /// Returns how the heading with `words` matches, and the conversion from its unit, unless it lacks one.
    pub(super) fn match_heading(&self, words: &[String]) -> Option<(MatchRank, Option<Conversion>)> {
        let letters = words.concat();
        if letters == self.words.concat() {
            let rank = if words == self.words { MatchRank::SameWords } else { MatchRank::SameLetters };
            return Some((rank, Some(Conversion::IDENTITY)));
        }
        let synonyms = SYNONYMS.iter().filter(|entry| entry.0 == self.name).flat_map(|entry| entry.1);
        let synonyms = synonyms.map(|synonym| (MatchRank::Synonym, *synonym));
        [(MatchRank::SameStem, self.stem.as_str())].into_iter().chain(synonyms).find_map(|(rank, stem)| {
            let spelling = letters.strip_prefix(stem)?;
            if spelling.is_empty() {
                return Some((rank, (!self.has_unit_suffix()).then_some(Conversion::IDENTITY)));
            }
            Some((rank, Some(self.unit?.find_conversion(spelling.strip_prefix("in").unwrap_or(spelling))?)))
        })
    }

    /// Returns whether the heading with `words`, which does not match, was probably meant as this column.
    pub(super) fn is_near_miss(&self, words: &[String]) -> bool {
        let is_unit = |word: &String| self.find_conversion(word).is_some();
        let has_unit = words.iter().any(is_unit);
        let min_similarity = if has_unit { MIN_SIMILARITY_WITH_UNIT } else { MIN_SIMILARITY };
        let is_similar = |actual: &str, expected: &str| {
            actual.len() >= 3 && expected.starts_with(actual)
                || expected.len() >= 3 && actual.contains(expected)
                || strsim::normalized_damerau_levenshtein(actual, expected) >= min_similarity
        };
        if let [stem @ .., _] = &self.words[..]
            && stem.len() > 1
            && self.has_unit_suffix()
        {
            // Too many words are within one edit of `min` or `max`.
            let is_match = |word: &String, expected: &String| {
                word.starts_with(expected) || expected.len() > 3 && is_similar(word, expected)
            };
            return stem.iter().all(|expected| words.iter().any(|word| is_match(word, expected)));
        }
        let is_limit = words.iter().any(|word| LIMIT_WORDS.contains(&word.as_str()));
        let first_word = self.words.first().map_or("", String::as_str);
        words.iter().any(|word| is_similar(word, first_word))
            || is_similar(&words.concat(), &self.words.concat())
            || self.role == Role::Limit && is_limit && (has_unit || words.len() == 1)
    }
}
