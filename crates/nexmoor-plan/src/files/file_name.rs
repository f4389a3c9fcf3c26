//! Finds an input file by name, so that one which was saved under a slightly different name is not overlooked.

use std::path::{Path, PathBuf};

use crate::PlanError;

/// The extensions that editors and spreadsheets give a file in place of the expected one, or after it.
const MISTAKEN_EXTENSIONS: [&str; 8] = ["", "txt", "tsv", "xls", "xlsx", "xlsm", "ods", "numbers"];

/// Returns the paths beside `path` whose lower-case names match, in sorted order.
fn list_siblings(path: &Path, is_match: impl Fn(&str, &str) -> bool) -> Vec<PathBuf> {
    let get_name = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
    let expected = get_name(path);
    let entries = path.with_file_name(".").read_dir().into_iter().flatten().flatten();
    let paths = entries.map(|entry| path.with_file_name(entry.file_name()));
    let mut paths: Vec<_> = paths.filter(|other| is_match(&get_name(other), &expected)).collect();
    paths.sort();
    paths
}

/// Returns whether `name` is `expected` in the singular or plural, as a numbered copy, or with a mistaken extension.
/// Google Sheets names a download `WORKBOOK - SHEET.csv`, where either part may be the expected one.
fn is_near_miss(name: &str, expected: &str) -> bool {
    let split_name = |name: &str| {
        let stem = name.split('.').next().unwrap_or_default();
        let words = stem.split(|character: char| !character.is_alphabetic());
        let stem: String = words.filter(|word| !["copy", "of"].contains(word)).collect();
        let extension = name.rsplit_once('.').map_or("", |parts| parts.1.trim());
        (stem.trim_end_matches('s').to_string(), extension.to_string())
    };
    let ((_, extension), expected) = (split_name(name), split_name(expected));
    let has_expected_stem = |part: &str| split_name(part).0 == expected.0;
    let is_sheet = ["csv", "tsv"].contains(&extension.as_str());
    (has_expected_stem(name) || (is_sheet && name.split(" - ").any(has_expected_stem)))
        && (extension == expected.1 || MISTAKEN_EXTENSIONS.contains(&extension.as_str()))
}

/// Returns the file `name` in any letter case, or else `name.gz`.
fn find_file(directory: &Path, name: &str) -> Result<Option<PathBuf>, PlanError> {
    for path in [directory.join(name), directory.join(format!("{name}.gz"))] {
        match &list_siblings(&path, |name, expected| name == expected)[..] {
            // A directory may be searchable without being readable.
            [] if path.symlink_metadata().is_ok() => return Ok(Some(path)),
            [] => {}
            [found] => return Ok(Some(found.clone())),
            [first, second, ..] => {
                let message = format!("{} differs only in letter case; remove one of them", second.display());
                return Err(PlanError::from_file(first, message));
            }
        }
    }
    Ok(None)
}

/// Returns the path of the required file `name`, in any letter case and possibly gzipped. It may not exist.
pub fn find_input_file(directory: &Path, name: &str) -> Result<PathBuf, PlanError> {
    Ok(find_file(directory, name)?.unwrap_or_else(|| directory.join(name)))
}

/// Like [`find_input_file`], for a file that may be absent. It is an error if a file was probably meant as this one.
pub fn find_optional_file(directory: &Path, name: &str) -> Result<Option<PathBuf>, PlanError> {
    let found = find_file(directory, name)?;
    let similar = list_siblings(&directory.join(name), is_near_miss).into_iter().find(|path| path.is_file());
    match similar.filter(|_| found.is_none()) {
        None => Ok(found),
        Some(path) => Err(PlanError::from_file(
            &path,
            format!(
                "the name resembles {name}, which is absent; save the file as {name}, or move it if it is unrelated"
            ),
        )),
    }
}
