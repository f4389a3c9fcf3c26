//! Computes how many corrupt and how many unavailable members the planned committees tolerate.

use nexmoor_core::manifest::{Committee, Sites};
use nexmoor_core::wire::Threshold;
use nexmoor_core::{Mesh, NodeId};
use serde::Serialize;

/// The least that the committees of one kind tolerate.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct CommitteeReport {
    /// `site`, `root` or `council`.
    pub kind: &'static str,
    /// The number of such committees; of sites, in one region. Any of them can do another's job.
    pub committee_count: usize,
    /// The number of members of each.
    pub member_count: usize,
    /// How many members may be corrupt or on a rolled-back disk without a wrong answer or a lost input.
    pub max_corrupt_count: usize,
    /// How many members may be unavailable, whichever they are, without stopping it.
    pub max_unavailable_count: usize,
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
    Some(CommitteeReport { kind, committee_count, member_count, max_corrupt_count, max_unavailable_count })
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
    let roots = configuration.roots.iter().map(|root| {
        let thresholds = [Threshold::for_root_value(mesh, root), Threshold::for_computing_quorum(root)];
        (root, compute_tolerances(mesh, root, thresholds, true))
    });
    let council = &configuration.council;
    let council_tolerances = [council.get_fault_tolerance(), council.get_spare_count()];
    let site_count = configuration.regions.iter().map(|Sites(sites)| sites.len()).min().unwrap_or(0);
    let reports = [
        build_report("site", site_count, sites),
        build_report("root", configuration.roots.len(), roots),
        build_report("council", 1, [(council, council_tolerances)].into_iter()),
    ];
    reports.into_iter().flatten().collect()
}
