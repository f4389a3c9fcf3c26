//! Real Matrix Market files: coordinate or array, and general, symmetric or skew-symmetric.

use std::path::Path;

use nexmoor_core::manifest::{MAX_MANIFEST_BYTES, SparseMatrix};

use super::text::decode_file;
use super::{MAX_DATA_FILE_BYTES, quote_text};
use crate::PlanError;

/// The largest row or column count. It bounds the memory that a size line can request.
const MAX_DIMENSION: usize = 1_000_000;
/// The most non-zero entries. A manifest cannot hold more values.
pub(crate) const MAX_VALUE_COUNT: usize = MAX_MANIFEST_BYTES / size_of::<f64>();

/// The non-zero entries of a file, with symmetry expanded, sorted by row and column, and duplicates summed.
struct Entries {
    row_count: usize,
    column_count: usize,
    size_line: usize,
    entries: Vec<(u32, u32, f64)>,
    period_s: Option<f64>,
}

struct Banner {
    is_array: bool,
    /// The factor from an entry to its transpose, if the file stores only one triangle.
    mirror_factor: Option<f64>,
}

/// Returns the fields of `line`, up to one more than any valid line has.
fn split_fields(line: &str) -> Vec<&str> {
    line.split_whitespace().take(6).collect()
}

fn parse_banner(line: &str) -> Result<Banner, String> {
    let line = line.to_lowercase();
    let ["%%matrixmarket", "matrix", format, field, symmetry] = split_fields(&line)[..] else {
        return Err("expected a banner such as \"%%MatrixMarket matrix coordinate real general\"".into());
    };
    if !matches!(field, "real" | "double" | "integer" | "unsigned-integer") {
        return Err(format!("the field is {}; expected real or integer", quote_text(field)));
    }
    if !matches!(format, "coordinate" | "array") {
        return Err(format!("the format is {}; expected coordinate or array", quote_text(format)));
    }
    let mirror_factor = match symmetry {
        "general" => None,
        "symmetric" | "hermitian" => Some(1.0),
        "skew-symmetric" => Some(-1.0),
        _ => {
            return Err(format!(
                "the symmetry is {}; expected general, symmetric or skew-symmetric",
                quote_text(symmetry)
            ));
        }
    };
    Ok(Banner { is_array: format == "array", mirror_factor })
}

/// Returns the row count, the column count and the number of entries that the file stores.
fn parse_size(line: &str, banner: &Banner) -> Result<(usize, usize, u64), String> {
    let numbers: Result<Vec<usize>, _> = split_fields(line).into_iter().map(str::parse).collect();
    let line = quote_text(line);
    let (row_count, column_count, entry_count) = match (numbers.as_deref(), banner.is_array) {
        (Ok(&[rows, columns]), true) => (rows, columns, None),
        (Ok(&[rows, columns, entries]), false) => (rows, columns, Some(entries as u64)),
        (_, true) => return Err(format!("the size line is {line}; expected the row and column counts")),
        (_, false) => {
            return Err(format!("the size line is {line}; expected the row, column and entry counts"));
        }
    };
    if ![row_count, column_count].iter().all(|count| (1..=MAX_DIMENSION).contains(count)) {
        return Err(format!(
            "the size is {row_count} x {column_count}; each must be from 1 to {MAX_DIMENSION}"
        ));
    }
    if banner.mirror_factor.is_some() && row_count != column_count {
        return Err(format!(
            "the size is {row_count} x {column_count}, but a symmetric matrix must be square"
        ));
    }
    let (rows, columns) = (row_count as u64, column_count as u64);
    let array_count = match banner.mirror_factor {
        None => rows * columns,
        Some(1.0) => rows * (rows + 1) / 2,
        Some(_) => rows * (rows - 1) / 2,
    };
    Ok((row_count, column_count, entry_count.unwrap_or(array_count)))
}

fn parse_value(text: &str) -> Result<f64, String> {
    // Fortran writes the exponent of a double with `D`.
    let value = text.replace(['D', 'd'], "e").parse().ok().filter(|value: &f64| value.is_finite());
    value.ok_or_else(|| format!("the value {} is not a finite number", quote_text(text)))
}

fn parse_coordinate(line: &str, row_count: usize, column_count: usize) -> Result<(u32, u32, f64), String> {
    let [row, column, value] = split_fields(line)[..] else {
        return Err(format!("the entry is {}; expected a row, a column and a value", quote_text(line)));
    };
    let parse_index = |text: &str, name: &str, count: usize| match text.parse::<u32>() {
        Ok(index) if (1..=count).contains(&(index as usize)) => Ok(index - 1),
        _ => Err(format!("the {name} is {}; it must be from 1 to {count}", quote_text(text))),
    };
    Ok((
        parse_index(row, "row", row_count)?,
        parse_index(column, "column", column_count)?,
        parse_value(value)?,
    ))
}

/// Returns the period that a comment such as `% nexmoor format_version=1 period_s=300` states, if `line` is one.
fn parse_period(line: &str) -> Result<Option<f64>, String> {
    match split_fields(line.trim_start_matches('%'))[..] {
        ["nexmoor", "format_version=1", field] if let Some(text) = field.strip_prefix("period_s=") => {
            parse_value(text).map(Some)
        }
        ["nexmoor", field, ..] if field.starts_with("format_version=") => Err(format!(
            "the comment is {}; expected \"% nexmoor format_version=1 period_s=SECONDS\"",
            quote_text(line)
        )),
        _ => Ok(None),
    }
}

fn read_entries(path: &Path) -> Result<Entries, PlanError> {
    // Only comments can hold other characters than ASCII, so their encoding does not matter.
    let (text, _) = decode_file(path, encoding_rs::UTF_8, MAX_DATA_FILE_BYTES)?;
    let locate = |line: usize| move |message: String| PlanError::from_line(path, line, message);
    let mut lines = (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty());
    let (banner_line, banner) =
        lines.next().ok_or_else(|| PlanError::from_file(path, "the file is empty"))?;
    let banner = parse_banner(banner).map_err(locate(banner_line))?;
    let mut comments = lines.clone().take_while(|(_, line)| line.starts_with('%'));
    let period_s = comments
        .find_map(|(line, comment)| parse_period(comment).map_err(locate(line)).transpose())
        .transpose()?;
    let mut lines = lines.filter(|(_, line)| !line.starts_with('%'));
    let (size_line, size) =
        lines.next().ok_or_else(|| PlanError::from_file(path, "there is no size line"))?;
    let (row_count, column_count, expected_count) = parse_size(size, &banner).map_err(locate(size_line))?;
    let actual_count = lines.clone().count() as u64;
    if actual_count != expected_count {
        let message =
            format!("the size line announces {expected_count} entries, but the file has {actual_count}");
        return Err(PlanError::from_line(path, size_line, message));
    }

    let mut array_positions = (0..column_count as u32).flat_map(|column| {
        let first_row = banner.mirror_factor.map_or(0, |factor| column + u32::from(factor < 0.0));
        (first_row..row_count as u32).map(move |row| (row, column))
    });
    let mut entries = Vec::new();
    let mut is_lower_triangle = None;
    for (line, content) in lines {
        let (row, column, value) = match array_positions.next().filter(|_| banner.is_array) {
            Some((row, column)) => parse_value(content).map(|value| (row, column, value)),
            None => parse_coordinate(content, row_count, column_count),
        }
        .map_err(locate(line))?;
        if value == 0.0 {
            continue;
        }
        if entries.len() >= MAX_VALUE_COUNT {
            let message = format!("the matrix exceeds the limit of {MAX_VALUE_COUNT} non-zero entries");
            return Err(PlanError::from_line(path, line, message));
        }
        entries.push((row, column, value));
        if let Some(factor) = banner.mirror_factor.filter(|_| row != column) {
            if *is_lower_triangle.get_or_insert(row > column) != (row > column) {
                let message =
                    "the matrix is declared symmetric, but both triangles are listed; declare it general";
                return Err(PlanError::from_line(path, line, message));
            }
            entries.push((column, row, factor * value));
        }
    }
    entries.sort_by_key(|entry| (entry.0, entry.1));
    entries.dedup_by(|next, kept| {
        let is_duplicate = (next.0, next.1) == (kept.0, kept.1);
        kept.2 += if is_duplicate { next.2 } else { 0.0 };
        is_duplicate
    });
    entries.retain(|entry| entry.2 != 0.0);
    Ok(Entries { row_count, column_count, size_line, entries, period_s })
}

/// Reads a square matrix. Duplicate entries are summed, and zeros are dropped.
pub fn read_matrix(path: &Path) -> Result<SparseMatrix, PlanError> {
    Ok(read_matrix_with_period(path)?.0)
}

/// Like [`read_matrix`], and returns the period in seconds for which the file was imported, if it states one.
pub(crate) fn read_matrix_with_period(path: &Path) -> Result<(SparseMatrix, Option<f64>), PlanError> {
    let Entries { row_count, column_count, size_line, entries, period_s } = read_entries(path)?;
    if row_count != column_count {
        let message = format!("the size is {row_count} x {column_count}; the matrix must be square");
        return Err(PlanError::from_line(path, size_line, message));
    }
    Ok((SparseMatrix::from_entries(row_count, entries), period_s))
}

/// Reads a matrix with one column or one row as a dense vector.
pub fn read_vector(path: &Path) -> Result<Vec<f64>, PlanError> {
    let Entries { row_count, column_count, size_line, entries, .. } = read_entries(path)?;
    if row_count.min(column_count) != 1 {
        let message = format!("the size is {row_count} x {column_count}; a vector has one column or one row");
        return Err(PlanError::from_line(path, size_line, message));
    }
    let mut vector = vec![0.0; row_count.max(column_count)];
    entries.into_iter().for_each(|(row, column, value)| vector[row.max(column) as usize] = value);
    Ok(vector)
}
