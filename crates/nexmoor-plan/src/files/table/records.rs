//! Splits CSV text into records of trimmed cells. Memory is the text and 4 bytes for each cell.

use std::ops::Range;
use std::path::Path;

use crate::PlanError;

const MAX_ROW_BYTES: usize = 64 << 10;
const MAX_COLUMN_COUNT: usize = 1024;

/// A non-empty row.
#[derive(Clone, Debug)]
pub(super) struct Record {
    pub(super) line: usize,
    /// The number of cells, with trailing empty ones.
    pub(super) cell_count: usize,
    /// The indexes in [`Cells`], without trailing empty cells.
    indexes: Range<u32>,
}

/// The cells of all records.
#[derive(Debug)]
pub(super) struct Cells {
    text: String,
    offsets: Vec<u32>,
    /// The first line, and the bytes in the file's text, of each record that has a line break within quotes.
    pub(super) multiline_records: Vec<(usize, Range<usize>)>,
}

impl Cells {
    pub(super) fn get_cell(&self, record: &Record, column_index: usize) -> &str {
        record.indexes.clone().nth(column_index).map_or("", |index| {
            &self.text[self.offsets[index as usize] as usize..self.offsets[index as usize + 1] as usize]
        })
    }

    /// Returns the cells of `record` up to its last non-empty one.
    pub(super) fn list_cells(&self, record: &Record) -> impl ExactSizeIterator<Item = &str> {
        (0..record.indexes.len()).map(move |column_index| self.get_cell(record, column_index))
    }
}

/// Refuses a line that exceeds the limit, before the CSV parser allocates for each of its cells.
pub(super) fn check_line_lengths(path: &Path, text: &str) -> Result<(), PlanError> {
    text.lines().position(|line| line.len() > MAX_ROW_BYTES).map_or(Ok(()), |index| {
        let message = format!("the row exceeds the limit of {MAX_ROW_BYTES} bytes");
        Err(PlanError::from_line(path, index + 1, message))
    })
}

fn trim_cell(cell: &str) -> &str {
    cell.trim_matches(|character: char| character.is_whitespace() || "\u{200b}\u{feff}".contains(character))
}

/// Returns at most `max_count` non-empty records of `text`, and the error that ended them early, if any.
pub(super) fn split_records(
    path: &Path,
    text: &str,
    delimiter: u8,
    max_count: usize,
) -> (Cells, Vec<Record>, Option<PlanError>) {
    let mut builder = csv::ReaderBuilder::new();
    let mut reader =
        builder.has_headers(false).flexible(true).delimiter(delimiter).from_reader(text.as_bytes());
    let (mut cells, mut records) =
        (Cells { text: String::new(), offsets: vec![0], multiline_records: Vec::new() }, Vec::new());
    let mut record = csv::StringRecord::new();
    // Reading flexible records from a string cannot fail.
    while records.len() < max_count && reader.read_record(&mut record).unwrap_or(false) {
        let Some(trailing_count) = record.iter().rev().position(|cell| !trim_cell(cell).is_empty()) else {
            continue;
        };
        let stored_count = record.len() - trailing_count;
        let (offset, line) = record.position().map_or((0, 1), |start| (start.byte(), start.line()));
        let source = &text[offset as usize..reader.position().byte() as usize];
        // The reader reports the position before any blank lines that it skipped.
        let line = line as usize + source.bytes().take_while(|byte| *byte == b'\n').count();
        // The reader takes an unclosed quote as one cell that holds the later rows, up to any other mark. RFC 4180 allows
        // no text after the closing one.
        let is_closed = |cell: &str| {
            let is_quoted = |content: &str| source.contains(&format!("\"{}\"", content.replace('"', "\"\"")));
            is_quoted(cell) || is_quoted(cell.trim_end_matches(' '))
        };
        let has_unclosed_quote = record.as_slice().len() > MAX_ROW_BYTES
            || record.iter().any(|cell| cell.contains('\n') && !is_closed(cell));
        if has_unclosed_quote || stored_count > MAX_COLUMN_COUNT {
            let message = match has_unclosed_quote {
                true => "a cell starts with a quotation mark that is not closed".into(),
                false => format!("the row has {stored_count} cells; the limit is {MAX_COLUMN_COUNT}"),
            };
            return (cells, records, Some(PlanError::from_line(path, line, message)));
        }
        if record.as_slice().contains('\n') {
            cells.multiline_records.push((line, offset as usize..offset as usize + source.len()));
        }
        let start = cells.offsets.len() as u32 - 1;
        for cell in record.iter().take(stored_count) {
            cells.text.push_str(trim_cell(cell));
            cells.offsets.push(cells.text.len() as u32);
        }
        records.push(Record { line, cell_count: record.len(), indexes: start..start + stored_count as u32 });
    }
    (cells, records, None)
}
