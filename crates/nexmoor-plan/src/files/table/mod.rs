//! A CSV table as people save it: any common delimiter, title rows, a units row, total rows, and headings in any
//! case, order or convertible unit. Whatever is skipped or reinterpreted becomes a note of the [`TableReader`].

mod column;
mod header;
mod number;
mod reader;
mod records;
mod row;
mod unit;

use std::path::{Path, PathBuf};

pub use self::column::Column;
use self::column::{MatchRank, Role};
use self::header::{Binding, Header};
use self::number::{NumberFormat, has_any_reading, is_quantity};
pub use self::reader::{Encoding, TableReader};
use self::records::{Cells, Record, check_line_lengths, split_records};
pub use self::row::Row;
pub(crate) use self::row::is_missing_value;
use self::unit::{Conversion, Unit, split_quantity, split_words};
use super::quote_text;
use crate::PlanError;

const MAX_ROW_COUNT: usize = 4_000_000;
/// What a units row has in a column without a unit, apart from punctuation.
const UNITS_ROW_LABELS: [&str; 3] = ["", "unit", "units"];
/// The first or last word of a summary row's label, as in `Grand Total`.
const SUMMARY_WORDS: [&str; 7] = ["total", "totals", "subtotal", "sum", "average", "mean", "count"];

/// The data rows of a CSV file.
#[derive(Debug)]
pub struct Table<'a> {
    reader: &'a TableReader,
    path: PathBuf,
    header: Header,
    bindings: Vec<Binding>,
    cells: Cells,
    /// The rows above the header.
    title_records: Vec<Record>,
    units_record: Option<Record>,
    records: Vec<Record>,
    number_format: NumberFormat,
}

impl<'a> Table<'a> {
    fn parse_text(
        reader: &'a TableReader,
        path: &Path,
        text: &str,
        mut columns: Vec<Column>,
    ) -> Result<Self, PlanError> {
        check_line_lengths(path, text)?;
        let header = Header::find_in_text(path, text, &columns)?;
        let (cells, mut records, error) = split_records(path, text, header.delimiter, MAX_ROW_COUNT + 1);
        error.map_or(Ok(()), Err)?;
        if records.len() > MAX_ROW_COUNT {
            return Err(PlanError::from_file(
                path,
                format!("the file exceeds the limit of {MAX_ROW_COUNT} rows"),
            ));
        }
        // Concatenated exports repeat the header.
        let is_header = |record: &mut Record| cells.list_cells(record).eq(&header.headings);
        let header_lines = Vec::from_iter(records.extract_if(.., is_header).map(|record| record.line));
        let title_records = Vec::from_iter(records.extract_if(.., |record| record.line < header.line));
        let all_cells = records.iter().flat_map(|record| cells.list_cells(record));
        let number_format = NumberFormat::from_cells(all_cells, header.delimiter);
        let (path, bindings, units_record) = (path.into(), Vec::new(), None);
        let mut table = Self {
            reader,
            path,
            header,
            bindings,
            cells,
            title_records,
            units_record,
            records,
            number_format,
        };
        table.check_row_widths()?;
        if table.records.first().is_some_and(|record| table.is_units_record(record, &columns)) {
            table.units_record = Some(table.records.remove(0));
        }
        reader.add_headings(&table.path, &table.header.headings);
        table.add_line_note("ignored as a title row", table.title_records.iter().map(|record| record.line));
        table.add_line_note(
            "ignored as a repeated header",
            header_lines.into_iter().filter(|line| *line != table.header.line),
        );
        let continued = table.cells.multiline_records.iter().map(|(line, _)| *line);
        table.add_line_note(
            "a quoted cell continues on the next line, which is no row",
            continued.filter(|line| *line > table.header.line),
        );
        table.add_line_note("read as the units row", table.units_record.iter().map(|record| record.line));
        // Absent columns come last, so that the heading of a present one is not taken for their near miss.
        columns.sort_by_key(|column| !table.header.has_match(column));
        columns.into_iter().try_for_each(|column| table.add_column(column))?;
        let mut numeric = table.bindings.iter().filter(|binding| binding.column.is_numeric());
        numeric.try_for_each(|binding| table.check_split_numbers(binding.index))?;
        table.check_multiline_records(text)?;
        Ok(table)
    }

    /// Refuses a record of which several lines would be rows if their quotation marks were text. Such a line has all
    /// required cells, and either one of those is a number or it has a ditto mark.
    fn check_multiline_records(&self, text: &str) -> Result<(), PlanError> {
        let required = self.bindings.iter().filter(|binding| binding.column.role == Role::Required);
        let has_number = required.clone().any(|binding| binding.column.is_numeric());
        let is_row = |line: &&str| {
            let cells = Vec::from_iter(line.split(char::from(self.header.delimiter)).map(str::trim));
            let has_value = |binding: &Binding| {
                let cell = cells.get(binding.index).map_or("", |cell| cell.trim_matches('"'));
                let is_number = is_quantity(cell) || is_missing_value(cell);
                if binding.column.is_numeric() && !cells.contains(&"\"") {
                    is_number
                } else {
                    !cell.is_empty()
                }
            };
            (has_number || cells.contains(&"\"")) && required.clone().all(has_value)
        };
        let mut records = self.cells.multiline_records.iter();
        let ambiguous = records.find(|(_, bytes)| text[bytes.clone()].lines().filter(is_row).count() > 1);
        ambiguous.map_or(Ok(()), |(line, _)| {
            let message = "a quotation mark starts a cell that contains a later row; \
                           replace ditto marks by their text, and remove other stray quotation marks";
            Err(PlanError::from_line(&self.path, *line, message))
        })
    }

    /// Refuses a row with more cells than the header, in which values may have shifted.
    fn check_row_widths(&self) -> Result<(), PlanError> {
        let expected_count = self.header.cell_count;
        let wide = self.records.iter().find(|record| self.cells.list_cells(record).len() > expected_count);
        wide.map_or(Ok(()), |record| Err(self.build_width_error(record)))
    }

    fn build_width_error(&self, record: &Record) -> PlanError {
        let message = format!(
            "the row has {} cells, but the header has {}; quote values that contain the delimiter",
            record.cell_count, self.header.cell_count
        );
        PlanError::from_line(&self.path, record.line, message)
    }

    /// Refuses a row above the header that could be data: its required cells are numbers, and names that pass `is_name`.
    pub(crate) fn check_title_rows(&self, is_name: impl Fn(&str) -> bool) -> Result<(), PlanError> {
        let is_required = |binding: &Binding| binding.column.role == Role::Required;
        let is_value = |record: &Record, binding: &Binding| match self.cells.get_cell(record, binding.index) {
            "" => !is_required(binding),
            cell if binding.column.is_numeric() => !is_required(binding) || is_quantity(cell),
            cell => is_name(cell),
        };
        let is_data = |record: &&Record| {
            self.bindings.iter().any(is_required)
                && self.bindings.iter().all(|binding| is_value(record, binding))
        };
        self.title_records.iter().find(is_data).map_or(Ok(()), |record| {
            let message = format!(
                "the row looks like data, but is above the header on line {}; keep one header, in the first line",
                self.header.line
            );
            Err(PlanError::from_line(&self.path, record.line, message))
        })
    }

    /// Refuses a row whose surplus of empty cells may come from a comma in the number at `index`. Some exports end every
    /// row with a delimiter, so the row must also be wider than another, or have digits in a column that is not read.
    fn check_split_numbers(&self, index: usize) -> Result<(), PlanError> {
        let min_cell_count = self.records.iter().map(|record| record.cell_count).min().unwrap_or(0);
        let is_next_read = self.bindings.iter().any(|binding| binding.index == index + 1);
        let is_joinable = |[first, second]: [&str; 2]| {
            [first, second].into_iter().all(is_quantity) && is_quantity(&format!("{first},{second}"))
        };
        let is_split = |record: &&Record| {
            self.header.delimiter == b','
                && record.cell_count > self.header.cell_count
                && (record.cell_count > min_cell_count || !is_next_read)
                && is_joinable([index, index + 1].map(|index| self.cells.get_cell(record, index)))
        };
        self.records.iter().find(is_split).map_or(Ok(()), |record| Err(self.build_width_error(record)))
    }

    /// A units row has no number. It also has no device name, or has a unit in a numeric column, so it is never
    /// a valid data row.
    fn is_units_record(&self, record: &Record, columns: &[Column]) -> bool {
        let is_number = |cell| has_any_reading(split_quantity(cell).0);
        let bindings =
            columns.iter().filter_map(|column| self.header.bind_column(column.clone(), &[]).ok()?);
        let mut spellings = bindings.map(|binding| {
            (binding.column, split_words(self.cells.get_cell(record, binding.index)).concat())
        });
        let has_name = spellings.clone().any(|(column, spelling)| {
            !column.is_numeric()
                && column.role == Role::Required
                && !UNITS_ROW_LABELS.contains(&spelling.as_str())
        });
        !self.cells.list_cells(record).any(is_number)
            && (!has_name || spellings.any(|(column, spelling)| column.find_conversion(&spelling).is_some()))
    }

    /// Makes `column` readable through [`Row`].
    pub(crate) fn add_column(&mut self, column: Column) -> Result<(), PlanError> {
        let binding = self.header.bind_column(column, &self.bindings);
        let binding = binding.map_err(|cause| PlanError::from_line(&self.path, self.header.line, cause))?;
        let Some(mut binding) = binding else { return Ok(()) };
        self.apply_units_record(&mut binding)?;
        let detail = match binding.conversion {
            Some(Conversion::IDENTITY) | None => String::new(),
            Some(conversion) => format!(", multiplied by {}", conversion.convert_value(1.0)),
        };
        if binding.rank > MatchRank::SameLetters || !detail.is_empty() {
            let heading = quote_text(&self.header.headings[binding.index]);
            self.add_note(format!("read the column {heading} as {}{detail}", binding.column.name));
        }
        if binding.column.is_numeric() {
            self.number_format
                .add_read_cells(self.records.iter().map(|record| self.cells.get_cell(record, binding.index)));
        }
        self.reader.mark_heading_used(&self.path, binding.index);
        self.bindings.push(binding);
        Ok(())
    }

    fn apply_units_record(&self, binding: &mut Binding) -> Result<(), PlanError> {
        let Some(record) = &self.units_record else { return Ok(()) };
        let text = self.cells.get_cell(record, binding.index);
        let spelling = split_words(text).concat();
        if !binding.column.is_numeric()
            || is_missing_value(text)
            || UNITS_ROW_LABELS.contains(&spelling.as_str())
        {
            return Ok(());
        }
        let heading_conversion = binding
            .conversion
            .filter(|conversion| *conversion != Conversion::IDENTITY || binding.column.has_unit_suffix());
        binding.conversion = binding.column.find_conversion(&spelling);
        let cause = match binding.conversion {
            None => "which cannot be converted; clear the cell if the values need no conversion",
            conversion if heading_conversion.is_some() && conversion != heading_conversion => {
                "but its heading names another"
            }
            Some(_) => return Ok(()),
        };
        let message = format!("the unit of {} is {}, {cause}", binding.column.name, quote_text(text));
        Err(PlanError::from_line(&self.path, record.line, message))
    }

    /// Removes the rows with a label such as `Total` that cannot be data, since a required cell is empty or is the
    /// label itself. `is_device` protects a device that has such a name.
    pub(crate) fn remove_summary_rows(&mut self, is_device: impl Fn(&str) -> bool) {
        let is_label = |cell: &str| {
            let mut words = cell.split_whitespace().map(|word| word.trim_end_matches(':'));
            let mut ends = [words.next(), words.next_back()].into_iter().flatten();
            ends.any(|word| SUMMARY_WORDS.iter().any(|expected| word.eq_ignore_ascii_case(expected)))
        };
        let is_summary = |record: &&Record| {
            let required = self.bindings.iter().filter(|binding| binding.column.role == Role::Required);
            let required = required
                .map(|binding| (binding.column.is_numeric(), self.cells.get_cell(record, binding.index)));
            self.cells.list_cells(record).any(is_label)
                && required.clone().any(|(is_numeric, cell)| is_label(cell) || !is_numeric && cell.is_empty())
                && required
                    .clone()
                    .any(|(is_numeric, cell)| if is_numeric { is_label(cell) } else { !is_device(cell) })
        };
        let lines: Vec<_> = self.records.iter().filter(is_summary).map(|record| record.line).collect();
        self.records.retain(|record| lines.binary_search(&record.line).is_err());
        self.add_line_note("ignored as a summary row", lines);
    }

    fn find_binding(&self, column: &str) -> Option<&Binding> {
        self.bindings.iter().find(|binding| binding.column.name == column)
    }

    /// Returns whether `column` was asked for and is in the file.
    pub fn has_column(&self, column: &str) -> bool {
        self.find_binding(column).is_some()
    }

    /// Returns the first heading that no column reads, that has a unit of volume or a word with one of `prefixes`, and whose
    /// column has a number. A price per volume is no volume.
    pub(crate) fn find_unread_volume(&self, prefixes: &[&str]) -> Option<&str> {
        let volume = Unit::from_symbol("m3")?;
        let is_volume = |heading: &&String| {
            let words = split_words(&heading.replace('/', " per "));
            let starts = (1..words.len()).filter(|start| words[start - 1] != "per");
            let mut suffixes = starts.map(|start| words[start..].concat());
            suffixes.any(|suffix| volume.find_conversion(&suffix).is_some())
                || words.iter().any(|word| prefixes.iter().any(|prefix| word.starts_with(prefix)))
        };
        let headings = self.header.headings.iter().enumerate();
        let unread =
            headings.filter(|(index, _)| self.bindings.iter().all(|binding| binding.index != *index));
        let has_number = |(index, _): &(usize, &String)| {
            let mut cells = self.records.iter().map(|record| self.cells.get_cell(record, *index));
            cells.any(|cell| cell.chars().find(|first| first.is_alphanumeric()).is_some_and(char::is_numeric))
        };
        unread.filter(has_number).map(|(_, heading)| heading).find(is_volume).map(String::as_str)
    }

    /// Returns whether another column that was asked for has the same heading as `column`.
    pub fn is_heading_shared(&self, column: &str) -> bool {
        self.find_binding(column).is_some_and(|binding| {
            self.bindings.iter().filter(|other| other.index == binding.index).count() > 1
        })
    }

    /// Returns the rows in file order.
    pub fn get_rows(&self) -> impl ExactSizeIterator<Item = Row<'_>> {
        self.records.iter().map(|record| Row::new(self, record))
    }

    /// Returns an error that names the file.
    pub(crate) fn build_error(&self, message: String) -> PlanError {
        PlanError::from_file(&self.path, message)
    }

    pub(crate) fn add_note(&self, message: String) {
        self.reader.add_note(&self.path, &[], &message);
    }

    /// Adds a note about `lines`, unless there are none.
    pub fn add_line_note(&self, message: &str, lines: impl IntoIterator<Item = usize>) {
        let lines = Vec::from_iter(lines);
        if !lines.is_empty() {
            self.reader.add_note(&self.path, &lines, message);
        }
    }

    /// Adds a note that ends with `consequence` if `column` is absent or has empty cells.
    pub(crate) fn add_default_note(&self, column: &str, consequence: &str) {
        if !self.has_column(column) {
            return self.add_note(format!("there is no column {column}, so {consequence}"));
        }
        let rows = self.get_rows().filter(|row| row.get_optional_text(column).is_none());
        self.add_line_note(&format!("{column} is empty, so {consequence}"), rows.map(|row| row.get_line()));
    }
}
