//! Finds a table's delimiter and header row, and the heading of each column that a reader asks for.

use std::cmp::Reverse;
use std::path::Path;

use super::column::{Column, MatchRank, Role};
use super::records::split_records;
use super::unit::{Conversion, split_words};
use crate::PlanError;
use crate::files::quote_text;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must be among this many non-empty rows.
const MAX_HEADER_ROW_COUNT: usize = 20;

#[derive(Debug)]
pub(super) struct Header {
    pub(super) delimiter: u8,
    pub(super) line: usize,
    /// The number of cells, with trailing empty ones.
    pub(super) cell_count: usize,
    pub(super) headings: Vec<String>,
    words: Vec<Vec<String>>,
}

/// A column and its position in a table.
#[derive(Debug)]
pub(super) struct Binding {
    pub(super) column: Column,
    pub(super) index: usize,
    pub(super) rank: MatchRank,
    /// The conversion of numbers without a unit, or `None` if the file does not give their unit.
    pub(super) conversion: Option<Conversion>,
}

impl Header {
    /// Returns the first row that has the most required `columns`, and of those the most optional ones.
    pub(super) fn find_in_text(path: &Path, text: &str, columns: &[Column]) -> Result<Self, PlanError> {
        let (mut candidates, mut first_error) = (Vec::new(), None);
        for delimiter in DELIMITERS {
            let (cells, records, error) = split_records(path, text, delimiter, MAX_HEADER_ROW_COUNT);
            first_error = first_error.or(error);
            candidates.extend(records.iter().map(|record| Self {
                delimiter,
                line: record.line,
                cell_count: record.cell_count,
                headings: cells.list_cells(record).map(String::from).collect(),
                words: cells.list_cells(record).map(split_words).collect(),
            }));
        }
        let count_matches = |header: &Self| {
            let matched = columns.iter().filter(|column| header.has_match(column));
            let roles: Vec<_> = matched.map(|column| column.role).collect();
            (roles.iter().filter(|role| **role == Role::Required).count(), roles.len())
        };
        let best_index = (0..candidates.len())
            .min_by_key(|index| (Reverse(count_matches(&candidates[*index])), candidates[*index].line));
        let best = best_index.map(|index| candidates.swap_remove(index));
        // A title may hold one heading, but a row with several required ones and rows below it starts another table.
        let starts_table = |other: &&Self, best: &Self| {
            count_matches(other).0 >= count_matches(best).0.max(2)
                && candidates.iter().any(|row| (other.line + 1..best.line).contains(&row.line))
        };
        if let Some(best) = &best
            && let Some(other) = candidates.iter().find(|other| starts_table(other, best))
        {
            let message = format!(
                "this row and those below it are above the header on line {}, as another header; keep one, in the first line",
                best.line
            );
            return Err(PlanError::from_line(path, other.line, message));
        }
        best.filter(|header| first_error.is_none() || count_matches(header).0 > 0)
            .ok_or_else(|| first_error.unwrap_or_else(|| PlanError::from_file(path, "the file is empty")))
    }

    pub(super) fn has_match(&self, column: &Column) -> bool {
        self.list_matches(column).next().is_some()
    }

    fn list_matches(&self, column: &Column) -> impl Iterator<Item = (MatchRank, usize, Option<Conversion>)> {
        self.words.iter().enumerate().filter_map(|(index, words)| {
            column.match_heading(words).map(|(rank, conversion)| (rank, index, conversion))
        })
    }

    /// Returns the position of `column`, `None` if it may be and is absent, or the cause of a refusal.
    pub(super) fn bind_column(&self, column: Column, others: &[Binding]) -> Result<Option<Binding>, String> {
        let mut matches: Vec<_> = self.list_matches(&column).collect();
        matches.sort_by_key(|entry| entry.0);
        let (name, quote_heading) = (&column.name, |index: usize| quote_text(&self.headings[index]));
        match matches[..] {
            [first, second, ..] if first.0 == second.0 => {
                let [first, second] = [first.1, second.1].map(quote_heading);
                return Err(format!(
                    "the header has two columns for {name}, {first} and {second}; rename one"
                ));
            }
            [(rank, index, conversion), ..] => return Ok(Some(Binding { column, index, rank, conversion })),
            [] => {}
        }
        let mut unused =
            (0..self.words.len()).filter(|index| others.iter().all(|other| other.index != *index));
        match (column.role, unused.find(|index| column.is_near_miss(&self.words[*index])).map(quote_heading))
        {
            (Role::Optional, _) | (Role::Limit, None) => Ok(None),
            (Role::Limit, Some(heading)) => Err(format!(
                "the column {heading} resembles {name}, which sets a limit, but has another name or unit; rename \
                 it to {name}, or add an empty column {name} if no device has that limit"
            )),
            (Role::Required, Some(heading)) => Err(format!(
                "the header has no column {name}; if {heading} is that column and needs no conversion, rename it"
            )),
            (Role::Required, None) => Err(format!("the header has no column {name}")),
        }
    }
}
