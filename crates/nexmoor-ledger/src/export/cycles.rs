//! The export with lines for each cycle.

use std::collections::BTreeMap;
use std::io::{self, Write};

use nexmoor_core::manifest::Workflow;
use nexmoor_plan::GroupNames;
use rusqlite::types::Value;

use super::output::CsvOutput;
use super::{Exporter, Grouping, format_time};
use crate::rows::{format_variant, join_columns};
use crate::totals::Totals;
use crate::{
    BilledCycle, CycleAssessment, CycleRow, DeviceRow, Gap, UnlistedDevice, Volumes, find_allocation_stage,
};

const GAP_COLUMNS: [&str; 2] = ["gap_state", "gap_cycle_count"];
/// Only [`Grouping::Cycle`] has these.
const OUTCOME_COLUMNS: [&str; 2] = ["outcome", "settling_s"];
const COUNT_COLUMNS: [&str; 8] = [
    "device_count",
    "settled_count",
    "partial_count",
    "absent_count",
    "suspended_count",
    "excluded_count",
    "no_input_count",
    "stale_input_count",
];

/// Returns the names of the columns after `cycle` and `start_utc`. The values of a stage cannot take a volume's name.
pub(super) fn list_columns(workflow: &Workflow, grouping: Grouping) -> Vec<String> {
    let volumes = if find_allocation_stage(workflow).is_some() { &Volumes::COLUMNS[..] } else { &[] };
    let totals = COUNT_COLUMNS.iter().chain(volumes).map(|name| name.to_string());
    match grouping {
        Grouping::Device => {
            let mut columns = join_columns(volumes, DeviceRow::list_columns(workflow).into_iter().skip(2));
            columns.rotate_left(volumes.len());
            columns
        }
        Grouping::Farm => ["farm".into()].into_iter().chain(totals).collect(),
        Grouping::Cycle => totals.chain(CycleRow::list_columns(workflow).split_off(2)).collect(),
    }
}

/// Returns the sums of each farm, or with [`Grouping::Cycle`] those of all devices.
fn sum_groups(
    grouping: Grouping,
    listed: Option<(&Workflow, u64, &[DeviceRow])>,
    unlisted_devices: &[UnlistedDevice],
) -> BTreeMap<Option<String>, Totals> {
    let (mut groups, mut farm_names) = (BTreeMap::<_, Totals>::new(), GroupNames::default());
    let mut get_key =
        |farm: &str| (grouping == Grouping::Farm).then(|| farm_names.unify_name(farm).to_string());
    if let Some((workflow, cycle, devices)) = listed {
        devices.iter().for_each(|device| {
            groups.entry(get_key(&device.farm)).or_default().add_device(workflow, cycle, device)
        });
    }
    for device in unlisted_devices {
        groups.entry(get_key(&device.farm)).or_default().volumes += device.volumes;
    }
    groups
}

pub(super) struct CycleExporter<W: Write> {
    output: CsvOutput<W>,
    grouping: Grouping,
    /// The names after `cycle` and `start_utc`.
    columns: Vec<String>,
}

impl<W: Write> CycleExporter<W> {
    /// `columns` is the union of [`list_columns`] over the exported manifests.
    pub fn new(output: W, is_plain: bool, grouping: Grouping, mut columns: Vec<String>) -> io::Result<Self> {
        columns.extend(GAP_COLUMNS.map(String::from));
        if grouping == Grouping::Cycle {
            columns.extend(OUTCOME_COLUMNS.map(String::from));
        }
        let header = ["cycle".into(), "start_utc".into()].into_iter().chain(columns.clone());
        Ok(Self { output: CsvOutput::new(output, is_plain, header)?, grouping, columns })
    }

    /// Writes one line of `cycle`, in which only the columns `names` have `values`.
    fn write_line(
        &mut self,
        (cycle, start_unix_s): (u64, f64),
        names: &[impl AsRef<str>],
        values: &[Value],
    ) -> io::Result<()> {
        let find_value = |column: &String| {
            let index = names.iter().position(|name| name.as_ref() == column);
            index.and_then(|index| values.get(index)).cloned().unwrap_or(Value::Null)
        };
        self.output
            .write_line(&[cycle.to_string(), format_time(start_unix_s)], self.columns.iter().map(find_value))
    }

    /// Writes a line that has only names and reported volumes.
    fn write_volumes(
        &mut self,
        time: (u64, f64),
        [device, farm]: [Option<String>; 2],
        volumes: &Volumes,
    ) -> io::Result<()> {
        let values = [device.into(), farm.into(), volumes.delivered.into(), volumes.unconfirmed.into()];
        self.write_line(time, &["device", "farm", "delivered", "unconfirmed"], &values)
    }
}

impl<W: Write> Exporter for CycleExporter<W> {
    fn add_gap(&mut self, gap: &Gap) -> io::Result<()> {
        let values =
            [format_variant(gap.state).into(), Value::Integer((gap.cycles.end - gap.cycles.start) as i64)];
        self.write_line((gap.cycles.start, gap.start_unix_s), &GAP_COLUMNS, &values)
    }

    fn add_recorded_cycle(
        &mut self,
        workflow: &Workflow,
        cycle: &BilledCycle,
        assessment: &CycleAssessment,
    ) -> io::Result<()> {
        let BilledCycle { row, devices, unlisted_devices } = cycle;
        let (time, names) = ((row.cycle, row.start_unix_s), list_columns(workflow, self.grouping));
        let has_allocation = find_allocation_stage(workflow).is_some();
        let list_volumes =
            |volumes: &Volumes| volumes.list_values().into_iter().filter(|_| has_allocation).map(Value::Real);
        if self.grouping == Grouping::Device {
            for device in devices {
                let values =
                    device.list_values(row.cycle, 0).into_iter().skip(2).chain(list_volumes(&device.volumes));
                self.write_line(time, &names, &Vec::from_iter(values))?;
            }
            return self.add_unrecorded_cycle(time, unlisted_devices);
        }
        let names = [names, OUTCOME_COLUMNS.map(String::from).into()].concat();
        let outcome = [format_variant(assessment.outcome).into(), assessment.duration_s.into()];
        for (farm, totals) in
            sum_groups(self.grouping, Some((workflow, row.cycle, devices)), unlisted_devices)
        {
            let counts = ([totals.device_count].into_iter().chain(totals.state_counts))
                .chain([totals.no_input_count, totals.stale_input_count]);
            let sums = counts.map(|count| Value::Integer(count as i64)).chain(list_volumes(&totals.volumes));
            let values: Vec<Value> = match farm {
                Some(farm) => [farm.into()].into_iter().chain(sums).collect(),
                None => sums.chain(row.list_values().split_off(2)).chain(outcome.clone()).collect(),
            };
            self.write_line(time, &names, &values)?;
        }
        Ok(())
    }

    fn add_unrecorded_cycle(&mut self, time: (u64, f64), devices: &[UnlistedDevice]) -> io::Result<()> {
        if self.grouping == Grouping::Device {
            return devices.iter().try_for_each(|UnlistedDevice { device, farm, volumes }| {
                self.write_volumes(time, [device, farm].map(|name| Some(name.clone())), volumes)
            });
        }
        let mut groups = sum_groups(self.grouping, None, devices).into_iter();
        groups.try_for_each(|(farm, totals)| self.write_volumes(time, [None, farm], &totals.volumes))
    }

    fn finish_export(self: Box<Self>) -> io::Result<()> {
        self.output.finish_file()
    }
}
