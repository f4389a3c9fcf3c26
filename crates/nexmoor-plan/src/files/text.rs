//! Reads a file as text, in memory that is bounded by the caller's size limit.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use encoding_rs::{Encoding, UTF_8};
use flate2::read::MultiGzDecoder;
use unicode_normalization::UnicodeNormalization;

use crate::PlanError;

/// The longest part of a file's text that a message repeats.
const MAX_QUOTED_CHARACTER_COUNT: usize = 70;

/// Returns the content, decompressed if the name ends in `.gz`, or `None` if it exceeds `max_bytes`.
fn read_bytes(path: &Path, max_bytes: u64) -> io::Result<Option<Vec<u8>>> {
    let file = File::open(path)?;
    let is_compressed = path.extension().is_some_and(|extension| extension.eq_ignore_ascii_case("gz"));
    let source: Box<dyn Read> =
        if is_compressed { Box::new(MultiGzDecoder::new(file)) } else { Box::new(file) };
    let mut bytes = Vec::new();
    source.take(max_bytes + 1).read_to_end(&mut bytes)?;
    Ok(Some(bytes).filter(|bytes| bytes.len() as u64 <= max_bytes))
}

/// Returns the text with LF line ends, and the first line with an invalid byte sequence, which becomes U+FFFD.
/// A byte order mark overrides `encoding`.
pub(super) fn decode_file(
    path: &Path,
    encoding: &'static Encoding,
    max_bytes: u64,
) -> Result<(String, Option<usize>), PlanError> {
    let bytes = read_bytes(path, max_bytes).map_err(|error| PlanError::from_file(path, error))?;
    let bytes = bytes.ok_or_else(|| {
        PlanError::from_file(path, format!("the content exceeds the limit of {} MiB", max_bytes >> 20))
    })?;
    let (text, _, has_errors) = encoding.decode(&bytes);
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let invalid_line =
        has_errors.then(|| count_lines(&text, text.find(char::REPLACEMENT_CHARACTER).unwrap_or(0)));
    Ok((text, invalid_line))
}

/// Reads a file of at most `max_bytes` in UTF-8, or in the encoding that its byte order mark names.
pub fn read_text(path: &Path, max_bytes: u64) -> Result<String, PlanError> {
    match decode_file(path, UTF_8, max_bytes)? {
        (text, None) => Ok(text),
        (_, Some(line)) => {
            Err(PlanError::from_line(path, line, "the text is not UTF-8; save the file as UTF-8"))
        }
    }
}

/// Returns the line, counted from 1, that holds the byte at `offset`.
pub(crate) fn count_lines(text: &str, offset: usize) -> usize {
    1 + text.bytes().take(offset).filter(|byte| *byte == b'\n').count()
}

/// Returns one spelling for labels that look alike: composed accents, single plain spaces, and ASCII quotes and dashes.
pub(crate) fn normalize_label(text: &str) -> String {
    let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
    let replace_character = |character| match character {
        '‘' | '’' => '\'',
        '“' | '”' => '"',
        '\u{2010}'..='\u{2014}' | '\u{2212}' => '-',
        _ => character,
    };
    text.nfc().filter(|character| !character.is_control()).map(replace_character).collect()
}

/// Returns `text` for a message: quoted, truncated, and with control characters escaped.
pub(crate) fn quote_text(text: &str) -> String {
    match text.char_indices().nth(MAX_QUOTED_CHARACTER_COUNT) {
        Some((offset, _)) => format!("{:?}...", &text[..offset]),
        None => format!("{text:?}"),
    }
}
