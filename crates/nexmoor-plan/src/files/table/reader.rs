//! Opens CSV files in one encoding, and collects notes on what was ignored, converted or defaulted in them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use super::{Column, Table};
use crate::files::text::decode_file;
use crate::files::{DeviceIndex, MAX_DATA_FILE_BYTES, quote_text};
use crate::{PlanError, format_list};

/// A text encoding, parsed from a label such as `windows-1252`. The default is UTF-8.
#[derive(Clone, Copy, Debug)]
pub struct Encoding(&'static encoding_rs::Encoding);

impl Default for Encoding {
    fn default() -> Self {
        Self(encoding_rs::UTF_8)
    }
}

impl FromStr for Encoding {
    type Err = PlanError;

    fn from_str(label: &str) -> Result<Self, PlanError> {
        encoding_rs::Encoding::for_label_no_replacement(label.as_bytes()).map(Self).ok_or_else(|| {
            PlanError::new("expected an encoding such as utf-8, windows-1252, utf-16le or shift_jis")
        })
    }
}

#[derive(Debug, Default)]
struct FileNotes {
    /// The headings by column index. One that was read is cleared, so several reads of a file add up.
    unused_headings: Vec<String>,
    notes: Vec<String>,
}

/// Reads CSV files, and collects notes on them for the user.
#[derive(Debug, Default)]
pub struct TableReader {
    encoding: Encoding,
    files: RefCell<BTreeMap<PathBuf, FileNotes>>,
}

fn format_note(path: &Path, lines: &[usize], message: &str) -> String {
    let name = path.file_name().unwrap_or_default().display();
    match lines {
        [] => format!("{name}: {message}"),
        [line] => format!("{name}, line {line}: {message}"),
        _ => format!("{name}, lines {}: {message}", format_list(lines.iter())),
    }
}

impl TableReader {
    /// Returns a reader of files that are in `encoding` unless they have a byte order mark.
    pub fn new(encoding: Encoding) -> Self {
        Self { encoding, ..Self::default() }
    }

    /// Reads `columns` of a table whose rows refer to `devices`.
    pub fn read_table(
        &self,
        path: &Path,
        columns: impl IntoIterator<Item = Column>,
        devices: &DeviceIndex,
    ) -> Result<Table<'_>, PlanError> {
        let mut table = self.read_table_with_summary_rows(path, columns)?;
        table.check_title_rows(|name| devices.get_node(name).is_some())?;
        table.remove_summary_rows(|name| devices.get_node(name).is_some());
        Ok(table)
    }

    pub(crate) fn read_table_with_summary_rows(
        &self,
        path: &Path,
        columns: impl IntoIterator<Item = Column>,
    ) -> Result<Table<'_>, PlanError> {
        let (text, invalid_line) = decode_file(path, self.encoding.0, MAX_DATA_FILE_BYTES)?;
        if let Some(line) = invalid_line {
            let message = format!(
                "the text is not {}; save the file as CSV in UTF-8, or name its encoding, as in --encoding \
                 windows-1252",
                self.encoding.0.name()
            );
            return Err(PlanError::from_line(path, line, message));
        }
        Table::parse_text(self, path, &text, columns.into_iter().collect())
    }

    /// Returns one line for each set of ignored columns or rows, each conversion and each default that was used.
    pub fn list_notes(&self) -> Vec<String> {
        let mut notes = Vec::new();
        for (path, file) in self.files.borrow().iter() {
            let unused = file.unused_headings.iter().filter(|heading| !heading.is_empty());
            let unused: Vec<_> = unused.map(|heading| quote_text(heading)).collect();
            if !unused.is_empty() {
                notes.push(format_note(path, &[], &format!("ignored columns: {}", unused.join(", "))));
            }
            notes.extend_from_slice(&file.notes);
        }
        notes
    }

    pub(super) fn add_headings(&self, path: &Path, headings: &[String]) {
        let file = FileNotes { unused_headings: headings.into(), notes: Vec::new() };
        self.files.borrow_mut().entry(path.into()).or_insert(file);
    }

    pub(super) fn mark_heading_used(&self, path: &Path, index: usize) {
        let mut files = self.files.borrow_mut();
        if let Some(heading) = files.get_mut(path).and_then(|file| file.unused_headings.get_mut(index)) {
            heading.clear();
        }
    }

    pub(crate) fn add_note(&self, path: &Path, lines: &[usize], message: &str) {
        let (note, mut files) = (format_note(path, lines, message), self.files.borrow_mut());
        let notes = &mut files.entry(path.into()).or_default().notes;
        if !notes.contains(&note) {
            notes.push(note);
        }
    }
}
