//! Units in headings, in a units row and in cells, and the conversions between them.

use unicode_normalization::UnicodeNormalization;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Dimension {
    Ratio,
    Time,
    Length,
    Volume,
    Angle,
}

/// A unit of `factor * 10^exponent` base units. Powers of ten are separate so that they convert without rounding.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Unit {
    dimension: Dimension,
    factor: f64,
    exponent: i32,
}

/// The spellings of each unit, as concatenated [`split_words`]. Gallons and `ML` are omitted as ambiguous.
const UNITS: [(&[&str], Dimension, f64, i32); 14] = [
    (&["fraction", "ratio", "01", "m3m3"], Dimension::Ratio, 1.0, 0),
    (&["percent", "pct", "percentage"], Dimension::Ratio, 1.0, -2),
    (&["s", "sec", "seconds"], Dimension::Time, 1.0, 0),
    (&["ms", "msec", "milliseconds"], Dimension::Time, 1.0, -3),
    (&["us", "μs", "microseconds"], Dimension::Time, 1.0, -6),
    (&["m", "meters", "metres"], Dimension::Length, 1.0, 0),
    (&["km"], Dimension::Length, 1.0, 3),
    (&["ft", "feet"], Dimension::Length, 0.3048, 0),
    (&["m3", "cubicmeters", "cubicmetres"], Dimension::Volume, 1.0, 0),
    (&["l", "liter", "liters", "litre", "litres"], Dimension::Volume, 1.0, -3),
    (&["ft3", "cubicfeet"], Dimension::Volume, 0.028_316_846_592, 0),
    (&["acft", "acreft", "acrefeet"], Dimension::Volume, 1_233.481_837_547_52, 0),
    (&["deg", "degrees", "n", "e", "degn", "dege"], Dimension::Angle, 1.0, 0),
    (&["degs", "degw", "s", "w"], Dimension::Angle, -1.0, 0),
];

/// Returns the words of `text` in lower case and compatibility form: `Capacity (m³)` gives `capacity` and `m3`.
pub(super) fn split_words(text: &str) -> Vec<String> {
    let text = text.nfkc().collect::<String>().to_lowercase().replace('%', " percent ").replace('°', " deg ");
    let words = text.split(|character: char| !character.is_alphanumeric());
    words.filter(|word| !word.is_empty()).map(String::from).collect()
}

/// Splits a cell such as `27 ms` into its number and its unit, which may be empty.
pub(super) fn split_quantity(text: &str) -> (&str, &str) {
    let starts_unit = |&(offset, character): &(usize, char)| match character {
        'e' | 'E' => {
            !text[offset + 1..].starts_with(|next: char| next.is_ascii_digit() || "+-−".contains(next))
        }
        _ => character.is_alphabetic() || "%％°".contains(character),
    };
    match text.char_indices().find(starts_unit).map(|(offset, _)| text.split_at(offset)) {
        Some((number, unit)) if number.contains(|character: char| character.is_ascii_digit()) => {
            (number.trim_end(), unit)
        }
        _ => (text, ""),
    }
}

/// Returns whether `text` is empty or a known unit.
pub(super) fn is_unit_or_empty(text: &str) -> bool {
    text.is_empty() || {
        let spelling = split_words(text).concat();
        UNITS.iter().any(|entry| entry.0.contains(&spelling.as_str()))
    }
}

impl Unit {
    /// Returns the unit whose first spelling is `symbol`.
    pub(super) fn from_symbol(symbol: &str) -> Option<Self> {
        let &(_, dimension, factor, exponent) = UNITS.iter().find(|entry| entry.0[0] == symbol)?;
        Some(Self { dimension, factor, exponent })
    }

    /// Returns the conversion to this unit from the one with `spelling`, if both have the same dimension.
    pub(super) fn find_conversion(self, spelling: &str) -> Option<Conversion> {
        let (_, _, factor, exponent) =
            UNITS.iter().find(|entry| entry.1 == self.dimension && entry.0.contains(&spelling))?;
        Some(Conversion { factor: factor / self.factor, exponent: exponent - self.exponent })
    }
}

/// A multiplication by `factor * 10^exponent`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Conversion {
    factor: f64,
    exponent: i32,
}

impl Conversion {
    pub(super) const IDENTITY: Self = Self { factor: 1.0, exponent: 0 };

    pub(super) fn convert_value(self, value: f64) -> f64 {
        // Shifting the decimal digits makes `12.3%` the same float as `0.123`, which a division does not.
        let shifted = match self.exponent {
            0 => value,
            exponent => format!("{value}e{exponent}").parse().unwrap_or(value),
        };
        shifted * self.factor
    }
}
