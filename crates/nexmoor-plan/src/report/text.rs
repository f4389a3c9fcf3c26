//! The report as text for a terminal. Long lists are truncated; the serialized report holds all entries.

use std::fmt::{self, Display, Formatter};

use super::committees::compute_mesh_wide_probability;
use super::{CommitteeReport, Prediction, Report, SuggestedLink};

const MAX_LISTED_COUNT: usize = 10;

/// Joins the first few `items` with commas, and counts the rest.
pub fn format_list(items: impl ExactSizeIterator<Item = impl Display>) -> String {
    let omitted_count = items.len().saturating_sub(MAX_LISTED_COUNT);
    let listed = items.take(MAX_LISTED_COUNT).map(|item| item.to_string()).collect::<Vec<_>>().join(", ");
    match omitted_count {
        0 if listed.is_empty() => "none".into(),
        0 => listed,
        _ => format!("{listed} and {omitted_count} more"),
    }
}

impl<Name: Display> Display for Prediction<Name> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { radius_s, sweep_s, round_s, busiest_device, .. } = self;
        let describe = |bytes: u64, duty_cycle: f64| {
            format!("{:.1} kB per round, duty cycle {:.2}%", bytes as f64 / 1e3, 100.0 * duty_cycle)
        };
        writeln!(formatter, "Prediction, for all stages and no failures:")?;
        writeln!(
            formatter,
            "  time: {round_s:.1} s per round, {sweep_s:.1} s per phase, mesh radius {radius_s:.1} s"
        )?;
        writeln!(formatter, "  median device: {}", describe(self.median_sent_bytes, self.median_duty_cycle))?;
        writeln!(
            formatter,
            "  busiest device, {busiest_device}: {}",
            describe(self.busiest_sent_bytes, self.busiest_duty_cycle)
        )
    }
}

impl Display for CommitteeReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            kind,
            committee_count,
            member_count,
            max_corrupt_count,
            max_unavailable_count,
            collusion_probability,
        } = self;
        match (*kind, committee_count) {
            ("site", _) => write!(formatter, "site ({committee_count} for each region)")?,
            (_, 1) => write!(formatter, "{kind}")?,
            _ => write!(formatter, "{kind} ({committee_count} of them)")?,
        }
        write!(
            formatter,
            ": of {member_count} members, {max_corrupt_count} may be corrupt or on a rolled-back disk, and \
             {max_unavailable_count} may be unavailable (collusion: {collusion_probability:.0e})"
        )
    }
}

impl<Name: Display> Display for SuggestedLink<Name> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self {
            devices: [first, second],
            distance_m,
            protected_count,
            avoided_exposure,
            saved_round_s,
            ..
        } = self;
        let repeater = if self.needs_repeater { ", with a repeater midway" } else { "" };
        write!(formatter, "{first} to {second} ({distance_m:.0} m{repeater}): ")?;
        let saving = (*saved_round_s >= 0.05 || *avoided_exposure == 0)
            .then(|| format!("saves about {saved_round_s:.1} s per round"));
        let exposure = (*avoided_exposure > 0).then(|| format!("lowers the exposure by {avoided_exposure}"));
        let protection = match protected_count {
            0 => None,
            1 => Some("gives 1 device a second path".into()),
            _ => Some(format!("gives {protected_count} devices a second path")),
        };
        formatter
            .write_str(&protection.into_iter().chain(exposure).chain(saving).collect::<Vec<_>>().join(", "))
    }
}

impl<Name: Display> Display for Report<Name> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let Self { manifest_version, device_count, link_count, cell_count, level_count, .. } = self;
        let standby = match self.standby_link_count {
            0 => String::new(),
            count => format!(" and {count} standby links"),
        };
        writeln!(
            formatter,
            "Manifest version {manifest_version} ({:.1} kB): {device_count} devices, {link_count} links{standby}, {cell_count} \
             cells, {level_count} zone levels\n",
            self.manifest_bytes as f64 / 1e3
        )?;
        write!(formatter, "{}\n{}", self.prediction, self.device_budget)?;
        for stage in self.stages.iter().filter(|stage| !stage.notes.is_empty()) {
            writeln!(formatter, "\nStage {} ({}):", stage.name, stage.processor)?;
            stage.notes.iter().try_for_each(|note| writeln!(formatter, "  {note}"))?;
        }
        writeln!(formatter, "\nCommittees:")?;
        self.committees.iter().try_for_each(|committee| writeln!(formatter, "  {committee}"))?;
        writeln!(
            formatter,
            "  \"collusion\" is the probability that a random 2% of the devices exceed one committee's tolerance.\n  \
             They can forge or double a mesh-wide value with a probability of {:.0e}.",
            compute_mesh_wide_probability(&self.committees, 1 + self.alternate_center_count)
        )?;
        writeln!(formatter, "\nWeak devices: {} of {device_count}", self.weak_devices.len())?;
        if !self.weak_devices.is_empty() {
            writeln!(
                formatter,
                "  in no provably 3-robust region: {}",
                format_list(self.weak_devices.iter())
            )?;
            writeln!(
                formatter,
                "  with fewer than 3 neighbors: {}",
                format_list(self.low_degree_devices.iter())
            )?;
            writeln!(
                formatter,
                "  By default a weak device settles unless a neighbor is corrupt; see the weak_nodes setting.\n  \
                 A mesh with at most 6 neighbors per device is usually weak almost everywhere."
            )?;
        }
        writeln!(
            formatter,
            "\nCut vertices, whose failure disconnects other devices: {}",
            self.cut_vertices.len()
        )?;
        if !self.cut_vertices.is_empty() {
            let entries = self
                .cut_vertices
                .iter()
                .map(|cut| format!("{} (disconnects {})", cut.device, cut.disconnected_count));
            writeln!(formatter, "  {}", format_list(entries))?;
            writeln!(formatter, "  The exposure, which is the sum of those counts, is {}.", self.exposure)?;
        }
        if !self.suggested_links.is_empty() {
            writeln!(formatter, "\nExtra links that would help most, each with the earlier ones in place:")?;
            self.suggested_links.iter().try_for_each(|link| writeln!(formatter, "  {link}"))?;
        }
        self.warnings.iter().try_for_each(|warning| writeln!(formatter, "\nWarning: {warning}"))
    }
}
