//! The files of a `linear_solve` stage that refer to the rows of its matrix, and so are read after it.

mod constant;
mod previous_rows;
mod row_order;
mod wells;

use std::fs::File;
use std::io::Write as _;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use nexmoor_core::manifest::{Manifest, Setting, StageSpec};
use serde::Deserialize;

use self::constant::{Constant, read_constant};
use self::previous_rows::derive_wells;
use self::row_order::{ROW_ORDER_REMEDY, find_order_evidence};
use self::wells::Wells;
use super::WorkflowLines;
use super::document::Document;
use crate::PlanError;
use crate::files::{DeviceIndex, FilePeriods, TableReader, find_input_file, find_optional_file};
use crate::layout::assign_rows;

const DEFAULT_WELLS_FILE: &str = "wells.csv";

/// The value of the setting `wells`. `true` requires the default file.
#[derive(Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "expected { wells_file = \"...\" }, true or false")]
pub(super) enum WellsReference {
    Flag(bool),
    File { wells_file: String },
}

/// The settings of one stage that [`SystemReader`] resolves.
pub(super) struct SystemFiles {
    pub(super) wells: Option<WellsReference>,
    /// The file name and the column of a `constant` in a CSV file.
    pub(super) constant: Option<(String, String)>,
}

/// An input file that was derived from the previous plan. Later plans need it, so it must be saved with this one.
#[derive(Clone, Debug)]
pub struct DerivedFile {
    /// Where to save it. No file exists there.
    pub path: PathBuf,
    bytes: Vec<u8>,
}

impl DerivedFile {
    /// Creates the file durably. It replaces no other file.
    pub fn write_file(&self) -> Result<(), PlanError> {
        File::create_new(&self.path)
            .and_then(|mut file| {
                // A truncated file would pass for the operator's own in the next plan.
                let result = file.write_all(&self.bytes).and_then(|()| file.sync_all());
                result.inspect_err(|_| drop(std::fs::remove_file(&self.path)))
            })
            .map_err(|error| {
                PlanError::from_file(&self.path, format!("cannot save the devices' matrix rows: {error}"))
            })
    }
}

pub(crate) struct SystemReader<'a> {
    pub(crate) directory: &'a Path,
    pub(crate) reader: &'a TableReader,
    pub(crate) devices: &'a DeviceIndex,
    pub(crate) positions: Vec<[f32; 2]>,
    /// Whether the operator has declared that the k-th device pumps at row k.
    pub(crate) has_rows_in_node_order: bool,
    pub(crate) previous: Option<&'a Manifest>,
}

/// Adds the `setting` that a data file states, and refuses another value of `key` in the workflow.
fn add_file_setting(
    spec: &mut StageSpec,
    lines: &WorkflowLines,
    key: &str,
    setting: Option<Setting>,
) -> Result<(), PlanError> {
    match setting {
        Some(setting) if *spec.settings.entry(key.into()).or_insert_with(|| setting.clone()) != setting => {
            let message = "a data file of this stage also sets it, to another value; remove one of them";
            Err(lines.build_error(&format!("stage.{}.{key}", spec.name), message))
        }
        _ => Ok(()),
    }
}

impl SystemReader<'_> {
    /// Adds the settings `wells`, `row_devices`, `constant`, `storage`, `initial`, `valid_ranges`, `row_ranges`, `dry_heads`,
    /// `head_tolerance_m` and `period_s` to the stages of `document`.
    pub(crate) fn read_systems(
        &self,
        document: &mut Document,
        periods: &mut FilePeriods,
    ) -> Result<Option<DerivedFile>, PlanError> {
        let mut derived_file = None;
        for spec in &mut document.workflow.stages {
            if let Some(files) = document.systems.get(&spec.name) {
                derived_file =
                    derived_file.or(self.read_system(spec, files, &mut document.lines, periods)?);
            }
        }
        Ok(derived_file)
    }

    fn read_system(
        &self,
        spec: &mut StageSpec,
        files: &SystemFiles,
        lines: &mut WorkflowLines,
        periods: &mut FilePeriods,
    ) -> Result<Option<DerivedFile>, PlanError> {
        // The processor refuses a stage without a matrix.
        let Some(Setting::Matrix(matrix)) = spec.settings.get("matrix").cloned() else { return Ok(None) };
        // Without a wells file, the k-th of these has row k.
        let pumps = self.devices.remove_repeaters();
        let (row_count, device_count) = (matrix.get_row_count(), pumps.get_names().len());
        let path = match &files.wells {
            Some(WellsReference::File { wells_file }) => find_input_file(self.directory, wells_file)?,
            Some(WellsReference::Flag(false)) => self.directory.join(DEFAULT_WELLS_FILE),
            _ => find_optional_file(self.directory, DEFAULT_WELLS_FILE)?
                .unwrap_or_else(|| self.directory.join(DEFAULT_WELLS_FILE)),
        };
        let refuse = |cause: String| PlanError::from_file(&path, cause);
        let is_implicit = files.wells.is_none() && path.symlink_metadata().is_err();
        let wells = match (&files.wells, is_implicit, self.previous) {
            (Some(WellsReference::Flag(false)), ..) | (_, true, None) => None,
            (_, true, Some(previous)) => match derive_wells(previous, spec, &pumps) {
                Err(_) if self.has_rows_in_node_order => None,
                wells => wells.map_err(refuse)?,
            },
            (_, false, _) => Some(Wells::read_file(self.reader, &path, self.devices, row_count)?),
        };
        // The processor would give row k to device k, which may be a repeater.
        let ordered_wells = (self.devices.has_repeaters()
            && row_count == device_count
            && !spec.settings.contains_key("row_devices"))
        .then(|| Wells::from_names(pumps.get_names().iter().map(String::as_str)));
        if let Some(wells) = wells.as_ref().or(ordered_wells.as_ref()) {
            let shares = wells.to_matrix(self.devices).map_err(|index| {
                let name = &self.devices.get_names()[index];
                refuse(match is_implicit {
                    _ if self.devices.is_repeater(index) => {
                        format!("device {name} is a repeater, and has a well; remove its line, or give it a share of 0")
                    }
                    true => format!(
                        "device {name} is new, and others were retired or reordered, so its row is ambiguous; plan \
                         without it first, which writes this file, and then add its well"
                    ),
                    false => format!("device {name} has no well; add a line, with a share of 0 if it does not pump"),
                })
            })?;
            spec.settings.entry("row_devices".into()).or_insert_with(|| {
                Setting::Vector(assign_rows(&matrix, &shares).into_iter().map(f64::from).collect())
            });
            spec.settings.insert("wells".into(), Setting::Matrix(Arc::new(shares)));
            let ranges = wells.list_valid_ranges(self.devices.get_names());
            add_file_setting(
                spec,
                lines,
                "valid_ranges",
                ranges.map(|limits| Setting::Vector(limits.into())),
            )?;
        } else if is_implicit && row_count != device_count && !spec.settings.contains_key("row_devices") {
            let exception = if self.devices.has_repeaters() { " that are no repeaters" } else { "" };
            let message = format!(
                "the matrix has {row_count} rows and nodes.csv has {device_count} devices{exception}; list each node_id and its \
                 row in {DEFAULT_WELLS_FILE}, or, after a retirement, plan with the previous plan as --out"
            );
            return Err(lines.build_error(&format!("stage.{}.matrix", spec.name), message));
        }
        // An earlier plan with this matrix has settled the order.
        let is_order_assumed = is_implicit
            && wells.is_none()
            && !self.has_rows_in_node_order
            && (ordered_wells.is_some() || !spec.settings.contains_key("row_devices"))
            && !self
                .previous
                .into_iter()
                .flat_map(|previous| &previous.workflow.stages)
                .any(|stage| stage.settings.get("matrix") == spec.settings.get("matrix"));
        let refuse_order = |evidence: &str| {
            refuse(format!(
                "the file is missing, so the order of nodes.csv assigns the matrix rows, but {evidence}; list each \
                 node_id and its row in this file. {ROW_ORDER_REMEDY}"
            ))
        };
        let positions =
            self.positions.iter().enumerate().filter(|(index, _)| !self.devices.is_repeater(*index));
        let positions = Vec::from_iter(positions.map(|(_, position)| *position));
        if is_order_assumed
            && let Some(evidence) = find_order_evidence(&matrix, pumps.get_names(), &positions)
        {
            return Err(refuse_order(evidence));
        }
        if let Some((name, column)) = &files.constant {
            let path = find_input_file(self.directory, name)?;
            let Constant {
                values,
                valid_ranges,
                dry_heads,
                transient,
                has_unread_initial_heads,
                has_other_order,
                head_tolerance_m,
            } = read_constant(
                self.reader,
                &path,
                column,
                if wells.is_some() { self.devices } else { &pumps },
                wells.as_ref(),
                row_count,
                periods,
            )?;
            if has_unread_initial_heads && !spec.settings.contains_key(StageSpec::INITIAL_KEY) {
                return Err(PlanError::from_file(
                    &path,
                    "the column initial_head_m needs a column storage_m2, in square meters; rename that column, or \
                     remove initial_head_m for a steady aquifer",
                ));
            }
            if is_order_assumed && has_other_order {
                return Err(refuse_order(&format!("{name} lists the devices in another order")));
            }
            add_file_setting(spec, lines, "head_tolerance_m", head_tolerance_m.map(Setting::Number))?;
            for (key, values) in ["storage", "initial"].into_iter().zip(transient.into_iter().flatten()) {
                add_file_setting(spec, lines, key, Some(Setting::Vector(values.into())))?;
            }
            spec.settings.insert("constant".into(), Setting::Vector(values.into()));
            add_file_setting(
                spec,
                lines,
                "row_ranges",
                valid_ranges.map(|limits| Setting::Vector(limits.into())),
            )?;
            add_file_setting(spec, lines, "dry_heads", dry_heads.map(|heads| Setting::Vector(heads.into())))?;
            lines.data_files.insert(format!("stage.{}.constant", spec.name), path);
        }
        let find_period_s =
            |key| periods.find_period_s(lines.data_files.get(&format!("stage.{}.{key}", spec.name))?);
        let period_s = ["matrix", "constant"].into_iter().find_map(find_period_s);
        add_file_setting(spec, lines, "period_s", period_s.map(Setting::Number))?;
        // The next plan cannot tell these wells from those of a lost file.
        let Some(wells) = wells.or(ordered_wells).filter(|_| is_implicit) else { return Ok(None) };
        let bytes = wells.format_file().map_err(|error| refuse(error.to_string()))?;
        Ok(Some(DerivedFile { path, bytes }))
    }
}
