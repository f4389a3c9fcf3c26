//! Computes how many corrupt and how many unavailable members the planned committees tolerate.

use nexmoor_core::manifest::{Committee, Sites};
use nexmoor_core::wire::Threshold;
use nexmoor_core::{Mesh, NodeId};
use serde::Serialize;

/// The share of the devices that collude, chosen at random, in [`CommitteeReport::collusion_probability`].
const COLLUDING_SHARE: f64 = 0.02;

/// The least that the committees of one kind tolerate.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CommitteeReport {
    /// `collecting site`, `site` (which stores a table), `root` or `council`.
    pub kind: &'static str,
    /// The number of such committees; of sites, in one region.
    pub committee_count: usize,
    /// The number of members of each.
    pub member_count: usize,
    /// How many members may be corrupt or on a rolled-back disk without a wrong answer or a lost input.
    pub max_corrupt_count: usize,
    /// How many members may be unavailable, whichever they are, without stopping it.
    pub max_unavailable_count: usize,
    /// The probability that a random 2% of the devices hold more than `max_corrupt_count` seats of one given committee.
    pub collusion_probability: f64,
}

/// Returns the probability that more than `max_corrupt_count` of `member_count` members collude.
fn compute_collusion_probability(member_count: usize, max_corrupt_count: usize) -> f64 {
    let (mut probability, mut tail) = ((1.0 - COLLUDING_SHARE).powi(member_count as i32), 0.0);
    for count in 1..=member_count {
        probability *=
            (member_count + 1 - count) as f64 / count as f64 * COLLUDING_SHARE / (1.0 - COLLUDING_SHARE);
        tail += if count > max_corrupt_count { probability } else { 0.0 };
    }
    tail
}

/// Returns an upper bound on the probability that a random 2% of the devices can forge or double a mesh-wide value.
/// `center_count` includes the alternate centers, since colluders may be able to cause a move.
pub(super) fn compute_mesh_wide_probability(reports: &[CommitteeReport], center_count: usize) -> f64 {
    let mesh_wide = reports.iter().filter(|report| ["root", "council"].contains(&report.kind));
    mesh_wide
        .map(|report| (center_count * report.committee_count) as f64 * report.collusion_probability)
        .sum()
}

/// Returns whether `signers` meet `threshold` without any `removed_count` of those from `first_index` on.
fn survives_removal(
    mesh: &Mesh,
    threshold: &Threshold,
    signers: &[NodeId],
    first_index: usize,
    removed_count: usize,
) -> bool {
    if removed_count == 0 {
        return threshold.is_met(mesh, signers);
    }
    (first_index..signers.len()).all(|index| {
        let remaining = [&signers[..index], &signers[index + 1..]].concat();
        survives_removal(mesh, threshold, &remaining, index, removed_count - 1)
    })
}

/// Returns the tolerances of a committee that signs with the `smallest` and with the `largest` threshold. The first
/// limits the corrupt members, and the second the unavailable ones. `has_state` says that its quorums must intersect.
fn compute_tolerances(
    mesh: &Mesh,
    committee: &Committee,
    [smallest, largest]: [Threshold; 2],
    has_state: bool,
) -> [usize; 2] {
    let corrupt_limit = if has_state { committee.get_fault_tolerance() } else { usize::MAX };
    let removed_counts = 1..=committee.members.len().saturating_sub(largest.count);
    let survived =
        removed_counts.take_while(|count| survives_removal(mesh, &largest, &committee.members, 0, *count));
    [corrupt_limit.min(smallest.count.saturating_sub(1)), survived.count()]
}

fn build_report<'a>(
    kind: &'static str,
    committee_count: usize,
    committees: impl Iterator<Item = (&'a Committee, [usize; 2])>,
) -> Option<CommitteeReport> {
    let figures =
        committees.map(|(committee, [corrupt, unavailable])| [committee.members.len(), corrupt, unavailable]);
    let [member_count, max_corrupt_count, max_unavailable_count] =
        figures.reduce(|left, right| std::array::from_fn(|index| left[index].min(right[index])))?;
    let collusion_probability = compute_collusion_probability(member_count, max_corrupt_count);
    Some(CommitteeReport {
        kind,
        committee_count,
        member_count,
        max_corrupt_count,
        max_unavailable_count,
        collusion_probability,
    })
}

/// Returns the reports of the sites, the roots and the council of the first round.
pub(super) fn list_committee_reports(mesh: &Mesh) -> Vec<CommitteeReport> {
    let configuration = mesh.get_first_configuration();
    let sites = configuration.regions.iter().flat_map(|sites| {
        sites.0.iter().map(move |site| {
            let thresholds =
                [Threshold::for_region_value(mesh, site), Threshold::for_batch(mesh, sites, site)];
            (site, compute_tolerances(mesh, site, thresholds, sites.0.len() == 1))
        })
    });
    let collecting_sites = configuration.collecting_sites.values().map(|site| {
        let threshold = Threshold::for_region_value(mesh, site);
        (site, compute_tolerances(mesh, site, [threshold.clone(), threshold], false))
    });
    let roots = configuration.roots.iter().map(|root| {
        let thresholds = [Threshold::for_root_value(mesh, root), Threshold::for_computing_quorum(root)];
        (root, compute_tolerances(mesh, root, thresholds, true))
    });
    let council = &configuration.council;
    let council_tolerances = [council.get_fault_tolerance(), council.get_spare_count()];
    let site_count = configuration.regions.iter().map(|Sites(sites)| sites.len()).min().unwrap_or(0);
    let reports = [
        build_report("collecting site", configuration.collecting_sites.len(), collecting_sites),
        build_report("site", site_count, sites),
        build_report("root", configuration.roots.len(), roots),
        build_report("council", 1, [(council, council_tolerances)].into_iter()),
    ];
    reports.into_iter().flatten().collect()
}
