//! The export with totals for each day or month. A cycle belongs to the one in which it began, in UTC.

use std::collections::BTreeMap;
use std::io::{self, Write};

use nexmoor_core::manifest::Workflow;
use nexmoor_plan::GroupNames;
use rusqlite::types::Value;

use super::output::CsvOutput;
use super::{Exporter, Grouping, MAX_UNIX_S, format_time};
use crate::{BilledCycle, CycleAssessment, Gap, GapState, UnlistedDevice, Volumes};

const DAY_S: f64 = 86_400.0;
/// It exceeds the rounding error of a Unix time.
const TIME_TOLERANCE_S: f64 = 1e-3;

/// The time that one total covers.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum BillingPeriod {
    Day,
    Month,
}

impl BillingPeriod {
    /// Returns the period that holds `unix_s`, as in `2027-06-01` or `2027-06`.
    fn format_period(self, unix_s: f64) -> String {
        let example = if self == Self::Day { "2027-06-01" } else { "2027-06" };
        format_time(unix_s)[..example.len()].into()
    }

    fn find_end_s(self, unix_s: f64) -> f64 {
        let (name, mut end_s) = (self.format_period(unix_s), (unix_s / DAY_S).floor() * DAY_S + DAY_S);
        while end_s < MAX_UNIX_S && self.format_period(end_s) == name {
            end_s += DAY_S;
        }
        end_s
    }
}

#[derive(Default)]
struct PeriodTotals {
    /// By the values of the name columns.
    volumes: BTreeMap<Vec<String>, Volumes>,
    not_recorded_count: u64,
}

pub(super) struct PeriodExporter<W: Write> {
    output: CsvOutput<W>,
    grouping: Grouping,
    period: BillingPeriod,
    farm_names: GroupNames,
    totals: BTreeMap<String, PeriodTotals>,
}

fn list_name_columns(grouping: Grouping) -> &'static [&'static str] {
    match grouping {
        Grouping::Device => &["device", "farm"],
        Grouping::Farm => &["farm"],
        Grouping::Cycle => &[],
    }
}

impl<W: Write> PeriodExporter<W> {
    pub fn new(output: W, is_plain: bool, grouping: Grouping, period: BillingPeriod) -> io::Result<Self> {
        let period_column = if period == BillingPeriod::Day { "day" } else { "month" };
        let header =
            [&[period_column], list_name_columns(grouping), &Volumes::COLUMNS, &["not_recorded_count"]]
                .concat();
        let output = CsvOutput::new(output, is_plain, header.into_iter().map(String::from))?;
        Ok(Self { output, grouping, period, farm_names: GroupNames::default(), totals: BTreeMap::new() })
    }

    fn add_volumes(&mut self, unix_s: f64, [device, farm]: [&str; 2], volumes: Volumes) {
        let mut names = vec![device.to_string(), self.farm_names.unify_name(farm).to_string()];
        let names = names.split_off(2 - list_name_columns(self.grouping).len());
        *self
            .totals
            .entry(self.period.format_period(unix_s))
            .or_default()
            .volumes
            .entry(names)
            .or_default() += volumes;
    }
}

impl<W: Write> Exporter for PeriodExporter<W> {
    fn add_gap(&mut self, gap: &Gap) -> io::Result<()> {
        let cycle_count = gap.cycles.end - gap.cycles.start;
        let (length_s, mut index) = ((gap.end_unix_s - gap.start_unix_s) / cycle_count as f64, 0);
        while index < cycle_count {
            let start_s = gap.start_unix_s + index as f64 * length_s + TIME_TOLERANCE_S;
            let remaining_s = self.period.find_end_s(start_s) - start_s;
            let count = ((remaining_s / length_s).ceil() as u64).clamp(1, cycle_count - index);
            let totals = self.totals.entry(self.period.format_period(start_s)).or_default();
            totals.not_recorded_count += if gap.state == GapState::NotRecorded { count } else { 0 };
            index += count;
        }
        Ok(())
    }

    fn add_recorded_cycle(
        &mut self,
        _: &Workflow,
        cycle: &BilledCycle,
        _: &CycleAssessment,
    ) -> io::Result<()> {
        for device in &cycle.devices {
            self.add_volumes(cycle.row.start_unix_s, [&device.device, &device.farm], device.volumes);
        }
        self.add_unrecorded_cycle((cycle.row.cycle, cycle.row.start_unix_s), &cycle.unlisted_devices)
    }

    fn add_unrecorded_cycle(
        &mut self,
        (_, start_s): (u64, f64),
        devices: &[UnlistedDevice],
    ) -> io::Result<()> {
        devices
            .iter()
            .for_each(|device| self.add_volumes(start_s, [&device.device, &device.farm], device.volumes));
        Ok(())
    }

    fn finish_export(mut self: Box<Self>) -> io::Result<()> {
        for (period, PeriodTotals { mut volumes, not_recorded_count }) in self.totals {
            if volumes.is_empty() {
                volumes
                    .insert(vec![String::new(); list_name_columns(self.grouping).len()], Volumes::default());
            }
            for (names, volumes) in volumes {
                let values =
                    (names.into_iter().map(Value::Text).chain(volumes.list_values().map(Value::Real)))
                        .chain([Value::Integer(not_recorded_count as i64)]);
                self.output.write_line(std::slice::from_ref(&period), values)?;
            }
        }
        self.output.finish_file()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::parse_time;

    #[test]
    fn splits_a_gap_and_the_volumes_at_the_ends_of_days_and_months() {
        let start_unix_s = parse_time("2028-02-28 23:50").unwrap();
        let gap = Gap {
            cycles: 0..293,
            start_unix_s,
            end_unix_s: start_unix_s + 293.0 * 300.0,
            state: GapState::NotRecorded,
        };
        let volumes = Volumes { delivered: 1.5, ..Volumes::default() };
        let build_device = |farm: &str| [UnlistedDevice { device: "V-1".into(), farm: farm.into(), volumes }];
        let export_totals = |period| {
            let mut bytes = Vec::new();
            let mut exporter =
                Box::new(PeriodExporter::new(&mut bytes, true, Grouping::Farm, period).unwrap());
            exporter.add_gap(&gap).unwrap();
            exporter.add_unrecorded_cycle((1, start_unix_s + 300.0), &build_device("North")).unwrap();
            exporter.add_unrecorded_cycle((2, start_unix_s + 600.0), &build_device("NORTH")).unwrap();
            exporter.finish_export().unwrap();
            String::from_utf8(bytes).unwrap()
        };
        assert_eq!(
            export_totals(BillingPeriod::Day),
            "day,farm,allocated,released,delivered,unconfirmed,not_recorded_count\n\
            2028-02-28,North,0,0,1.5,0,2\n2028-02-29,North,0,0,1.5,0,288\n2028-03-01,,0,0,0,0,3\n"
        );
        assert!(
            export_totals(BillingPeriod::Month)
                .ends_with("\n2028-02,North,0,0,3,0,290\n2028-03,,0,0,0,0,3\n")
        );
    }
}
