//! Builds the proposal of a log migration, for its leader and again for each council member that checks it.
//!
//! Invariant: a proposal names only tables that two sites have stored, or a quorum of a region's only site (T3).

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::derivation::omit_recovered_copies;
use super::operator_values::inherit_values;
use super::selection::{Inheritance, ReportSet};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::manifest::ConfigurationChange;
use crate::manifest::{Configuration, Sites, get_log_version};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::wire::{
    DerivationCertificate, LogMigration, Proposal, ProposalExtension, Report, Signed, Threshold, UsedCycles,
};

/// The sites that must store a table, in a region that has so many.
pub(crate) const REQUIRED_SITE_COUNT: usize = 2;
/// The most councils, and the most checkpoints, in one report. It bounds the work that a corrupt device can cause.
const MAX_LIST_LENGTH: usize = 32;
/// A log migration holds the reports, so larger ones could make it too large to send.
const MAX_REPORT_BYTES: usize = 16_000;

/// Returns the index of the one of `sites` that has signed `certificate`, without verifying the signatures.
pub(super) fn find_signing_site(sites: &Sites, certificate: &DerivationCertificate) -> Option<usize> {
    sites.find_index(certificate.signatures.get_first_signer()?)
}

pub(super) fn verify_derivation(
    environment: &Environment,
    sites: &Sites,
    certificate: &DerivationCertificate,
) -> bool {
    find_signing_site(sites, certificate).is_some_and(|index| {
        let threshold = Threshold::for_batch(&environment.mesh, sites, &sites.0[index]);
        environment.verify_certificate(&threshold, certificate).is_some()
    })
}

pub(super) fn verify_report(environment: &Environment, signed: &Signed<Report>) -> bool {
    let (mesh, Report { councils, checkpoints, site_members, missing_for, unlogged_parameters, .. }) =
        (&environment.mesh, &signed.content);
    councils.len().max(checkpoints.len()) <= MAX_LIST_LENGTH
        && encode_value(signed).len() <= MAX_REPORT_BYTES
        && councils
            .iter()
            .map(|council| &council.members)
            .chain([site_members])
            .chain(missing_for.iter().map(|(_, devices)| devices))
            .all(|members| members.is_within(mesh))
        && environment.verify_value(signed)
        && (unlogged_parameters.iter())
            .all(|parameter| parameter.verify_signature(mesh.get_manifest(), &*environment.verifier))
}

/// Returns enough of `derivations`, each of another of `sites`, that agree on a table for the plan with digest `plan`.
pub(super) fn select_derivations<'a>(
    sites: &Sites,
    plan: Digest,
    derivations: &'a [DerivationCertificate],
) -> Option<Vec<&'a DerivationCertificate>> {
    let required_count = sites.0.len().min(REQUIRED_SITE_COUNT);
    derivations.iter().filter(|first| first.content.plan == plan).find_map(|first| {
        let find_certificate = |index| {
            derivations.iter().find(|other| {
                other.content == first.content && find_signing_site(sites, other) == Some(index)
            })
        };
        let selected = Vec::from_iter((0..sites.0.len()).filter_map(find_certificate).take(required_count));
        (selected.len() == required_count).then_some(selected)
    })
}

/// Lets the reserve among `sites` take the place of the last of the `planned` ones that has signed none of `selected`, if
/// the reserve has signed one. So both holders of the table are sites of the first decision.
pub(super) fn seat_reserve(planned: &mut Sites, sites: &Sites, selected: &[&DerivationCertificate]) {
    let has_signed =
        |index| selected.iter().any(|certificate| find_signing_site(sites, certificate) == Some(index));
    let site_count = planned.0.len();
    if has_signed(site_count)
        && let Some(index) = (0..site_count).rfind(|index| !has_signed(*index))
    {
        planned.0[index] = sites.0[site_count].clone();
    }
}

/// Returns the proposal with `tables` and `configuration`. In a recovery, it also depends on this device's clock.
pub(super) fn build_proposal(
    runtime: &Runtime,
    inheritance: &Inheritance,
    tables: Vec<Digest>,
    configuration: &Configuration,
) -> Proposal {
    let (mesh, checkpoint) = (&runtime.environment.mesh, inheritance.checkpoint.clone().unwrap_or_default());
    let policy = mesh.get_policy();
    let is_reset = mesh.get_manifest().lineage.cycle_reset.is_some_and(|reset| {
        get_log_version(checkpoint.round) < reset.version.into()
            && checkpoint.used_cycles == UsedCycles::default()
    });
    // In a recovery, any cycle so far may have had a binding round.
    let elapsed = (!inheritance.is_complete || inheritance.starts_epoch || is_reset)
        .then(|| Duration::ZERO..policy.get_cycle_start(runtime.environment.get_cycle_position().cycle + 1));
    Proposal {
        round: mesh.get_base_round(),
        tables,
        // A decision with a configuration reaches every device.
        configuration: Some(Arc::new(ConfigurationChange::new(
            mesh.get_first_configuration(),
            configuration,
        ))),
        configuration_round: mesh.get_base_round(),
        used_cycles: UsedCycles::from_intervals(policy, elapsed).merge_cycles(&checkpoint.used_cycles),
        missing_since: inheritance.missing_for.clone(),
        operator_values: inherit_values(mesh, inheritance),
        extension: ProposalExtension { input_clock: inheritance.input_clock.clone(), ..Default::default() },
        ..Proposal::clone(mesh.get_initial_proposal())
    }
}

fn recompute_proposal(runtime: &Runtime, log_migration: &LogMigration) -> Option<Proposal> {
    let (mesh, LogMigration { reports, checkpoint, derivations, .. }) =
        (&*runtime.environment.mesh, log_migration);
    reports.is_sorted_by(|first, second| first.content.node < second.content.node).then_some(())?;
    let find_checkpoint = |id| checkpoint.clone().filter(|checkpoint| checkpoint.compute_id() == id);
    let inheritance = ReportSet::new(mesh, reports).select_inheritance(find_checkpoint)?;
    let (mut tables, mut configuration) = (Vec::new(), Configuration::clone(mesh.get_first_configuration()));
    for (plan, planned) in inheritance.plans.iter().zip(&mut configuration.regions) {
        let select_among = |sites: Sites| {
            let selected = select_derivations(&sites, plan.compute_digest(), derivations).or_else(|| {
                select_derivations(&sites, omit_recovered_copies(mesh, plan)?.compute_digest(), derivations)
            })?;
            Some((sites, selected))
        };
        let (sites, selected) = select_among(planned.clone())
            .or_else(|| select_among(mesh.list_sites_with_reserve(plan.region)))?;
        selected
            .iter()
            .all(|certificate| verify_derivation(&runtime.environment, &sites, certificate))
            .then_some(())?;
        tables.push(selected.first()?.content.table);
        seat_reserve(planned, &sites, &selected);
    }
    Some(build_proposal(runtime, &inheritance, tables, &configuration))
}

/// Returns whether this device computes the proposal of `log_migration` from its signed parts.
pub(crate) fn verify_log_migration(runtime: &Runtime, log_migration: &LogMigration) -> bool {
    runtime.is_awaiting_log_migration()
        && log_migration.reports.iter().all(|signed| verify_report(&runtime.environment, signed))
        && recompute_proposal(runtime, log_migration)
            .is_some_and(|proposal| proposal == *log_migration.proposal)
}
