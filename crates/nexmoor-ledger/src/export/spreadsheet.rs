//! Keeps users' names as text when a spreadsheet opens a CSV file.

use std::borrow::Cow;

/// The list separators of other locales and of import dialogs, and line ends. A spreadsheet that splits at one of
/// these ignores the quotes around a comma-separated field.
const SEPARATORS: [char; 6] = [';', '\t', '|', ',', '\n', '\r'];
const FORMULA_PREFIXES: [char; 8] = ['=', '+', '-', '@', '＝', '＋', '－', '＠'];
const MONTH_NAMES: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september",
    "october",
    "november",
    "december",
];

/// Puts an apostrophe before a name that a spreadsheet would run as a formula, or change into a number or a date.
fn protect_start(text: &str) -> Cow<'_, str> {
    let word =
        text.split(|character: char| !character.is_alphabetic()).next().unwrap_or_default().to_lowercase();
    let is_exact_integer = text.parse::<u32>().is_ok_and(|number| number.to_string() == text);
    let is_date = word.len() >= 3
        && word.len() < text.len()
        && MONTH_NAMES.iter().any(|month| month.starts_with(&word));
    let is_boolean = word.len() == text.len() && ["true", "false"].contains(&word.as_str());
    if text.is_empty() || is_exact_integer || !(word.is_empty() || is_date || is_boolean) {
        text.into()
    } else {
        format!("'{text}").into()
    }
}

/// Protects the start of `text`, and puts an apostrophe after each separator that a formula follows.
pub(super) fn protect_text(text: &str) -> String {
    let is_formula = |part: &str| {
        part.trim_start_matches(|character: char| character.is_whitespace() || character == '"')
            .starts_with(FORMULA_PREFIXES)
    };
    let text = protect_start(text);
    text.split_inclusive(SEPARATORS)
        .flat_map(|part| [if is_formula(part) { "'" } else { "" }, part])
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn protects_only_the_names_that_a_spreadsheet_would_change() {
        for name in [
            "=1+1",
            "+1",
            "-2",
            "@SUM(A1)",
            " =1",
            "0412",
            "1E5",
            "3-4",
            "MAR-1",
            "Sept2",
            "TRUE",
            "12345678901234567",
        ] {
            assert_eq!(protect_text(name), format!("'{name}"));
        }
        for name in ["", "17", "V-0412", "Martin 2", "May", "مزرعة", "北"] {
            assert_eq!(protect_text(name), name);
        }
    }

    #[test]
    fn protects_a_formula_after_any_separator() {
        for (name, expected) in [
            ("North;=1+1", "North;'=1+1"),
            ("North; \"@A1;+1", "North;' \"@A1;'+1"),
            ("\t=1", "'\t'=1"),
            ("North\t-1", "North\t'-1"),
            ("North\r\n=1", "North\r\n'=1"),
            ("=1|＝2", "'=1|'＝2"),
            ("North; South, East-1", "North; South, East-1"),
        ] {
            assert_eq!(protect_text(name), expected);
        }
    }
}
