//! Writes an irrigation scenario as the files that [`Scenario::read_directory`] reads.

use std::fmt::Write as _;
use std::fs;
use std::path::Path;

use nexmoor_core::NodeId;
use nexmoor_core::manifest::{Radio, Setting, SparseMatrix};
use nexmoor_plan::{PlanError, RADIO_PROFILES};

use crate::fault::format_faults;
use crate::scenario::Scenario;

/// Writes `scenario` into `directory`, which is created if needed. No workflow.toml is written, so the files
/// describe the built-in workflow with its defaults. Without `overwrites`, an existing file is an error.
pub fn write_scenario(scenario: &Scenario, directory: &Path, overwrites: bool) -> Result<(), PlanError> {
    let files = format_files(scenario)?;
    let mut paths = files.iter().map(|(name, _)| directory.join(name));
    if let Some(path) = paths.find(|path| !overwrites && path.symlink_metadata().is_ok()) {
        return Err(PlanError::from_file(
            &path,
            "the file exists; choose another directory or pass --overwrite",
        ));
    }
    fs::create_dir_all(directory).map_err(|error| PlanError::from_file(directory, error))?;
    files.into_iter().try_for_each(|(name, content)| {
        let path = directory.join(name);
        fs::write(&path, content).map_err(|error| PlanError::from_file(&path, error))
    })
}

fn format_files(scenario: &Scenario) -> Result<[(&'static str, Vec<u8>); 7], PlanError> {
    let deployment = &scenario.deployment;
    let find_setting = |key| deployment.workflow.stages.iter().find_map(|stage| stage.settings.get(key));
    let profile = RADIO_PROFILES
        .iter()
        .find(|profile| Radio { medium: deployment.radio.medium, ..profile.1 } == deployment.radio);
    let (Some(Setting::Matrix(aquifer)), Some(Setting::Vector(recharge)), Some((radio_profile, ..))) =
        (find_setting("matrix"), find_setting("constant"), profile)
    else {
        return Err(PlanError::new(
            "only a scenario with the irrigation workflow and a named radio profile can be written",
        ));
    };
    let get_name = |node: NodeId| &deployment.devices[node.to_index()].name;
    let nodes = deployment.devices.iter().map(|device| (&device.name, &device.group, device.position));
    let links = deployment.links.iter().map(|link| (link.nodes.map(get_name), link.loss, link.delay_ms));
    let recharges = deployment.devices.iter().map(|device| &device.name).zip(recharge.iter());
    let readings =
        scenario.readings.iter().map(|reading| (reading.cycle, get_name(reading.node), &reading.values));
    let header = "cycle,node_id,moisture,priority,min_m3,max_m3";
    let times_s = scenario.readings.iter().map(|reading| reading.at_s);
    let readings_table = match times_s.clone().any(|at_s| at_s.is_some()) {
        true => format_table(&format!("{header},at_s"), readings.zip(times_s))?,
        false => format_table(header, readings)?,
    };
    let settings = serde_json::json!({
        "cycle_duration_s": scenario.get_cycle_duration_s(),
        "input_window_s": scenario.get_input_window_s(),
        "radio_profile": radio_profile,
        "medium": deployment.radio.medium,
        "cpu_profile": scenario.cpu_profile,
        "quota_m3": scenario.parameters.get("quota_m3"),
    });
    Ok([
        ("nodes.csv", format_table("node_id,farm,x_m,y_m", nodes)?),
        ("links.csv", format_table("node_a,node_b,loss,delay_ms", links)?),
        ("recharge.csv", format_table("node_id,recharge", recharges)?),
        ("readings.csv", readings_table),
        ("aquifer.mtx", format_matrix(aquifer).into()),
        ("faults.json", format_faults(&scenario.faults, &scenario.get_device_names()).into()),
        ("scenario.json", format!("{settings:#}\n").into()),
    ])
}

fn format_table(
    header: &str,
    mut rows: impl Iterator<Item = impl serde::Serialize>,
) -> Result<Vec<u8>, PlanError> {
    let mut writer =
        csv::WriterBuilder::new().has_headers(false).from_writer(format!("{header}\n").into_bytes());
    rows.try_for_each(|row| writer.serialize(row)).map_err(|error| PlanError::new(error.to_string()))?;
    writer.into_inner().map_err(|error| PlanError::new(error.to_string()))
}

fn format_matrix(matrix: &SparseMatrix) -> String {
    let size = matrix.row_offsets.len() - 1;
    let mut text =
        format!("%%MatrixMarket matrix coordinate real general\n{size} {size} {}\n", matrix.values.len());
    for (row, offsets) in (1..).zip(matrix.row_offsets.windows(2)) {
        for index in offsets[0] as usize..offsets[1] as usize {
            let _ = writeln!(text, "{row} {} {}", matrix.columns[index] + 1, matrix.values[index]);
        }
    }
    text
}
