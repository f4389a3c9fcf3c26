//! Writes lines of CSV, for a spreadsheet or for a program.

use std::io::{self, Write};

use rusqlite::types::Value;

use super::spreadsheet::protect_text;

pub(super) struct CsvOutput<W: Write> {
    writer: csv::Writer<W>,
    is_plain: bool,
}

/// Keeps the kind of an I/O error, by which a closed pipe is recognized.
fn convert_csv_error(error: csv::Error) -> io::Error {
    if let csv::ErrorKind::Io(cause) = error.kind() {
        io::Error::new(cause.kind(), error.to_string())
    } else {
        error.into()
    }
}

impl<W: Write> CsvOutput<W> {
    /// Starts the file with the header `columns`.
    pub fn new(mut output: W, is_plain: bool, columns: impl IntoIterator<Item = String>) -> io::Result<Self> {
        output.write_all(if is_plain { "" } else { "\u{feff}" }.as_bytes())?;
        let mut output = Self { writer: csv::Writer::from_writer(output), is_plain };
        output.write_line(&[], columns.into_iter().map(Value::Text))?;
        Ok(output)
    }

    /// Writes `times`, which a spreadsheet may convert, and then `values`.
    pub fn write_line(
        &mut self,
        times: &[String],
        values: impl IntoIterator<Item = Value>,
    ) -> io::Result<()> {
        let fields = values.into_iter().map(|value| match value {
            Value::Integer(integer) => integer.to_string(),
            Value::Real(real) => real.to_string(),
            Value::Text(text) if self.is_plain => text,
            Value::Text(text) => protect_text(&text),
            Value::Null | Value::Blob(_) => String::new(),
        });
        self.writer.write_record(times.iter().cloned().chain(fields)).map_err(convert_csv_error)
    }

    pub fn finish_file(mut self) -> io::Result<()> {
        self.writer.flush()
    }
}
