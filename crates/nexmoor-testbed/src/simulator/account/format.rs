//! The text form of a [`RoundAccount`]. Devices appear by their ids.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter, Result};

use super::{BytesByKind, PathStep, RoundAccount, Step};

/// The kinds that are listed for each of the busiest devices.
const DEVICE_KIND_COUNT: usize = 7;
/// A step lists its regions if it has sources in at least this many.
const MIN_REGION_COUNT: usize = 2;

fn format_regions(times_s: &BTreeMap<usize, f64>) -> String {
    Vec::from_iter(times_s.iter().map(|(index, time_s)| format!("{index}:{time_s:.1}"))).join(" ")
}

fn format_kilobytes(byte_counts: [usize; 3]) -> String {
    byte_counts.map(|count| format!("{:.1}", count as f64 / 1e3)).join("/")
}

fn sum_kinds(messages: &BytesByKind) -> [usize; 3] {
    [0, 1, 2].map(|index| messages.values().map(|counts| counts[index]).sum())
}

fn sort_kinds(messages: &BytesByKind) -> Vec<(&String, &[usize; 3])> {
    let mut kinds = Vec::from_iter(messages);
    kinds.sort_by_key(|(_, counts)| std::cmp::Reverse(counts.iter().sum::<usize>()));
    kinds
}

impl Display for Step {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        let Self { kind, arrival_s, arrival_count, byte_count, hop_count, .. } = self;
        let first_send = self.first_send_s.map_or("-".into(), |time_s| format!("{time_s:.1}"));
        write!(
            formatter,
            "{kind:<34} {first_send:>7} {:7.1} {:7.1} {arrival_count:7}",
            arrival_s.p50, arrival_s.max
        )?;
        write!(
            formatter,
            " {:6} {:6} {:4} {:4}",
            byte_count.p50, byte_count.max, hop_count.p50, hop_count.max
        )
    }
}

impl Display for PathStep {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        write!(formatter, "{:7.2} at {:<5} {}", self.time_s, self.node.0, self.cause)?;
        let Some((source, send_s, hop_count, byte_count)) = self.transit else { return Ok(()) };
        let transit_s = self.time_s - send_s;
        write!(formatter, " from {}: {transit_s:.2} s, {hop_count} hops, {byte_count} B", source.0)
    }
}

impl RoundAccount {
    fn write_rounds(&self, formatter: &mut Formatter<'_>) -> Result {
        for (round, summary) in &self.rounds {
            write!(formatter, "  round {round}{}:", if summary.is_binding { " (binding)" } else { "" })?;
            for (time_s, node) in &summary.proposals {
                write!(formatter, " proposed at {time_s:.1} by {},", node.0)?;
            }
            write!(formatter, " {} settled", summary.settled_count)?;
            if let Some(settle_s) = summary.settle_s {
                write!(formatter, " (p50 {:.1}, last {:.1})", settle_s.p50, settle_s.max)?;
            }
            writeln!(formatter, ", {} absent, {} excluded", summary.absent_count, summary.excluded_count)?;
        }
        writeln!(formatter, "  last binding answer by region: {}", format_regions(&self.settle_s_by_region))
    }

    fn write_steps(&self, formatter: &mut Formatter<'_>) -> Result {
        let heading = "first send, arrival p50 and last, count, bytes p50 and max, hops p50 and max";
        writeln!(formatter, "  items until the last binding answer: {heading}")?;
        self.steps.iter().try_for_each(|step| writeln!(formatter, "    {step}"))?;
        writeln!(formatter, "  last arrival by the source's region, for the kinds on the critical path:")?;
        for Step { kind, last_arrival_s_by_source_region: times_s, .. } in &self.steps {
            if times_s.len() >= MIN_REGION_COUNT && self.critical_path.iter().any(|step| step.cause == *kind)
            {
                writeln!(formatter, "    {kind:<24} {}", format_regions(times_s))?;
            }
        }
        writeln!(formatter, "  critical path of the slowest device:")?;
        self.critical_path.iter().try_for_each(|step| writeln!(formatter, "    {step}"))
    }

    fn write_traffic(&self, formatter: &mut Formatter<'_>) -> Result {
        writeln!(
            formatter,
            "  busiest devices: kB by radio, and kB of messages in the window/the binding round/the rest"
        )?;
        for device in &self.busiest_devices {
            let (radio_kb, totals) =
                (device.radio_byte_count / 1000, format_kilobytes(sum_kinds(&device.messages)));
            write!(formatter, "    {:<5} {radio_kb:4} {totals:<16}", device.node.0)?;
            for (kind, counts) in sort_kinds(&device.messages).into_iter().take(DEVICE_KIND_COUNT) {
                write!(formatter, " {kind} {};", format_kilobytes(*counts))?;
            }
            writeln!(formatter)?;
        }
        writeln!(formatter, "  mesh: {} kB of messages", format_kilobytes(sum_kinds(&self.mesh_messages)))?;
        let mut kinds = sort_kinds(&self.mesh_messages).into_iter();
        kinds.try_for_each(|(kind, counts)| {
            writeln!(formatter, "    {kind:<34} {}", format_kilobytes(*counts))
        })
    }
}

impl Display for RoundAccount {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> Result {
        self.write_rounds(formatter)?;
        self.write_steps(formatter)?;
        self.write_traffic(formatter)
    }
}
