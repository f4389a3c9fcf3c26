//! Remembers where each key of a workflow.toml was written, so that later errors can name the line.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::path::{Path, PathBuf};

use toml::de::DeTable;

use crate::PlanError;

/// The origin of each key of a workflow. It is empty for a workflow that was built in Rust.
///
/// A top-level key's path is the key. An entry's path is `section.name`, and that of its key `section.name.key`.
#[derive(Clone, Debug, Default)]
pub struct WorkflowLines {
    file: Option<PathBuf>,
    lines: BTreeMap<String, usize>,
    overridden_paths: BTreeSet<String>,
    /// The file that each matrix or vector was read from.
    pub(crate) data_files: BTreeMap<String, PathBuf>,
}

impl WorkflowLines {
    /// Indexes the keys of `text`. An entry without a name has the name `#1`, `#2` and so on.
    pub(super) fn index(text: &str, file: Option<&Path>) -> Self {
        let line_ends: Vec<usize> = text.match_indices('\n').map(|(offset, _)| offset).collect();
        let find_line = |offset| 1 + line_ends.partition_point(|end| *end < offset);
        let mut lines = BTreeMap::new();
        for (section, value) in DeTable::parse_recoverable(text).0.get_ref() {
            lines.insert(section.get_ref().to_string(), find_line(section.span().start));
            for (number, entry) in (1..).zip(value.get_ref().as_array().into_iter().flatten()) {
                let Some(table) = entry.get_ref().as_table() else { continue };
                let name = table.get("name").and_then(|name| name.get_ref().as_str());
                let path =
                    format!("{}.{}", section.get_ref(), name.map_or(format!("#{number}"), String::from));
                for key in table.keys() {
                    lines.insert(format!("{path}.{}", key.get_ref()), find_line(key.span().start));
                }
                lines.insert(path, find_line(entry.span().start));
            }
        }
        Self { file: file.map(Into::into), lines, ..Self::default() }
    }

    /// Records that the value at `path` came from an override and not from the file.
    pub(super) fn mark_overridden(&mut self, path: String) {
        self.overridden_paths.insert(path);
    }

    /// Returns whether the value at `path` came from an override.
    pub fn is_overridden(&self, path: &str) -> bool {
        self.overridden_paths.contains(path)
    }

    /// Returns an error at the data file or the line of `path` or, if that key was not written, of its entry.
    pub(crate) fn build_error(&self, path: &str, message: impl Display) -> PlanError {
        if let Some(file) = self.data_files.get(path) {
            return PlanError::from_file(file, message);
        }
        if self.overridden_paths.contains(path) {
            return PlanError::new(format!(
                "--set {}: {message}",
                path.strip_prefix("stage.").unwrap_or(path)
            ));
        }
        let line = self.lines.get(path).or_else(|| self.lines.get(path.rsplit_once('.')?.0));
        PlanError { file: self.file.clone(), line: line.copied(), message: message.to_string() }
    }
}
