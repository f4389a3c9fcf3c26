//! Reads the devices of nodes.csv.

use std::collections::HashMap;

use super::groups::{check_merged_cells, list_groups, read_group_name};
use super::positions::read_positions;
use crate::address::Address;
use crate::files::{Column, Row, Table, quote_text};
use crate::{DeviceSpec, PlanError};

const MAX_NAME_BYTES: usize = 64;
const MAX_GROUP_BYTES: usize = 256;

pub(super) fn list_columns() -> impl Iterator<Item = Column> {
    let optional = [["farm", "address"].map(Column::new_name), ["x_m", "y_m"].map(Column::new_number)];
    let optional = optional.into_iter().flatten().chain([Column::new_name("repeater")]);
    [Column::new_name("node_id")].into_iter().chain(optional.map(Column::make_optional))
}

fn read_name<'a>(row: &Row<'a>) -> Result<&'a str, PlanError> {
    let name = row.get_name("node_id")?;
    if name.len() > MAX_NAME_BYTES || name.contains(char::is_control) {
        let limits = format!("at most {MAX_NAME_BYTES} bytes and no control characters");
        return Err(row.build_error(format!("node_id is {}; it must have {limits}", quote_text(name))));
    }
    Ok(name)
}

pub(super) fn read_devices(table: &mut Table) -> Result<Vec<DeviceSpec>, PlanError> {
    let positions = read_positions(table)?;
    let (mut name_lines, mut address_lines) = (HashMap::new(), HashMap::new());
    let mut devices = Vec::new();
    for (row, position) in table.get_rows().zip(positions) {
        let name = read_name(&row)?;
        if let Some(line) = name_lines.insert(name, row.get_line()) {
            return Err(row.build_error(format!("node_id {name} is already listed on line {line}")));
        }
        let address = row.get_optional_text("address");
        if let Some(text) = address {
            let describe = |cause| row.build_error(format!("address is {}; {cause}", quote_text(text)));
            let parsed: Address = text.parse().map_err(describe)?;
            if let Some(line) = address_lines.insert(parsed, row.get_line()) {
                return Err(row.build_error(format!("address {text} is already listed on line {line}")));
            }
        }
        let group = row.get_optional_text("farm").unwrap_or_default();
        if group.len() > MAX_GROUP_BYTES {
            return Err(
                row.build_error(format!("farm has {} bytes; the limit is {MAX_GROUP_BYTES}", group.len()))
            );
        }
        devices.push(DeviceSpec {
            name: name.into(),
            group: read_group_name(&row, "farm"),
            position,
            address: address.map(String::from),
            is_repeater: row.get_flag("repeater")?,
            ..DeviceSpec::default()
        });
    }
    if devices.iter().all(|device| device.is_repeater) {
        return Err(table.build_error("every device is a repeater, so none has an input".into()));
    }
    check_merged_cells(table, "farm", &list_groups(table, "farm")?)?;
    if table.has_column("farm") {
        table.add_default_note("farm", "the device is in no farm");
    }
    Ok(devices)
}
