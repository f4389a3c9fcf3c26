//! Builds the proposal of a log migration, for its leader and again for each council member that checks it.
//!
//! Invariant: a proposal names only tables that two sites have stored, or a quorum of a region's only site (T3).

use alloc::vec::Vec;

use super::selection::{Inheritance, ReportSet};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::input::Order;
use crate::manifest::{Sites, get_log_version};
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::wire::{
    DerivationCertificate, LogMigration, OperatorValues, Proposal, ProposalExtension, Report, Signed,
    Threshold, UsedCycles,
};

/// The sites that must store a table, in a region that has so many.
pub(crate) const REQUIRED_SITE_COUNT: usize = 2;
/// The most councils, and the most checkpoints, in one report. It bounds the work that a corrupt device can cause.
const MAX_LIST_LENGTH: usize = 32;
/// A log migration holds the reports, so larger ones could make it too large to send.
const MAX_REPORT_BYTES: usize = 16_000;

/// Returns the index of the one of `sites` that has signed `certificate`, without verifying the signatures.
pub(super) fn find_signing_site(sites: &Sites, certificate: &DerivationCertificate) -> Option<usize> {
    sites.find_index(certificate.signatures.first()?.0)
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
    let (mesh, Report { councils, checkpoints, site_members, missing_for, .. }) =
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

/// Returns whether `orders` have the `ids`, and the signature of a present or a former key.
pub(super) fn verify_revoked_orders<'a>(
    environment: &Environment,
    orders: &[Order],
    ids: impl IntoIterator<Item = &'a Digest>,
) -> bool {
    orders.iter().map(Order::compute_id).eq(ids.into_iter().copied())
        && orders.iter().all(|order| order.is_storable(environment))
}

/// Returns the latest values among the `revoked_orders` of `inheritance` and this device's valid orders. A former key
/// may be stolen, so its order must be corroborated once a log has run without that key.
fn recover_values(runtime: &Runtime, inheritance: &Inheritance, revoked_orders: &[Order]) -> OperatorValues {
    let (environment, mesh) = (&runtime.environment, &runtime.environment.mesh);
    let orders = revoked_orders.iter().zip(inheritance.revoked_orders.values());
    let trusted = Vec::from_iter(orders.filter(|(order, support)| {
        (support.is_corroborated || order.has_signature_since(environment, support.log_version))
            && (support.is_decided || !order.is_outside_workflow(mesh))
    }));
    let [decided, undecided] = [true, false].map(|is_decided| {
        Order::select_values(mesh, |key| {
            let candidates = trusted
                .iter()
                .filter(|(order, support)| order.get_key() == key && support.is_decided == is_decided);
            candidates.map(|(order, _)| *order).max_by_key(|order| order.get_rank())
        })
    });
    let mut values = decided.merge_values(&runtime.operator_values).merge_values(&undecided);
    // A decided value outside the limits has superseded the earlier ones all the same.
    for (parameter, field) in values.parameters.iter_mut().zip(&mesh.get_manifest().workflow.parameters) {
        parameter.take_if(|(_, value)| !(field.minimum..=field.maximum).contains(value));
    }
    values
}

/// Returns the values of the checkpoint, or else of the `revoked_orders`, and of this device's orders where those are newer.
fn merge_operator_values(
    runtime: &Runtime,
    inheritance: &Inheritance,
    revoked_orders: &[Order],
) -> OperatorValues {
    let Some(checkpoint) = &inheritance.checkpoint else {
        return recover_values(runtime, inheritance, revoked_orders);
    };
    let mut values = checkpoint.operator_values.merge_values(&runtime.operator_values);
    // A round after the first manifest may have refused an outdated list, and its checkpoint holds the acknowledged one.
    let lineage = &runtime.environment.mesh.get_manifest().lineage;
    let ((list_version, _), _) = values.suspension;
    if get_log_version(checkpoint.round) > lineage.key_history.first_version.into()
        && lineage.order_rules.is_list_outdated(list_version)
    {
        values.suspension.clone_from(&checkpoint.operator_values.suspension);
    }
    // The order lists names, which a replaced device keeps.
    if values.suspension.0 == runtime.operator_values.suspension.0 {
        values.suspension.clone_from(&runtime.operator_values.suspension);
    }
    values
}

/// Returns the proposal with `tables`. It also depends on this device's orders and, in a recovery, on its clock.
pub(super) fn build_proposal(
    runtime: &Runtime,
    inheritance: &Inheritance,
    revoked_orders: &[Order],
    tables: Vec<Digest>,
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
        configuration: Some(mesh.get_first_configuration().clone()),
        configuration_round: mesh.get_base_round(),
        used_cycles: UsedCycles::from_intervals(policy, elapsed).merge_cycles(&checkpoint.used_cycles),
        missing_since: inheritance.missing_for.clone(),
        operator_values: merge_operator_values(runtime, inheritance, revoked_orders),
        extension: ProposalExtension {
            empty_disks: inheritance.empty_disks.clone(),
            input_clock: inheritance.input_clock.clone(),
            ..Default::default()
        },
        ..Proposal::clone(mesh.get_initial_proposal())
    }
}

fn recompute_proposal(runtime: &Runtime, log_migration: &LogMigration) -> Option<Proposal> {
    let (mesh, LogMigration { reports, checkpoint, revoked_orders, derivations, .. }) =
        (&*runtime.environment.mesh, log_migration);
    reports.is_sorted_by(|first, second| first.content.node < second.content.node).then_some(())?;
    let find_checkpoint = |id| checkpoint.clone().filter(|checkpoint| checkpoint.compute_id() == id);
    let inheritance = ReportSet::new(mesh, reports).select_inheritance(find_checkpoint)?;
    verify_revoked_orders(&runtime.environment, revoked_orders, inheritance.revoked_orders.keys())
        .then_some(())?;
    let mut tables = Vec::new();
    for (plan, sites) in inheritance.plans.iter().zip(&mesh.get_first_configuration().regions) {
        let selected = select_derivations(sites, plan.compute_digest(), derivations)?;
        selected
            .iter()
            .all(|certificate| verify_derivation(&runtime.environment, sites, certificate))
            .then_some(())?;
        tables.push(selected.first()?.content.table);
    }
    Some(build_proposal(runtime, &inheritance, revoked_orders, tables))
}

/// Returns whether this device computes the proposal of `log_migration` from its signed parts.
pub(crate) fn verify_log_migration(runtime: &Runtime, log_migration: &LogMigration) -> bool {
    runtime.is_awaiting_log_migration()
        && log_migration.reports.iter().all(|signed| verify_report(&runtime.environment, signed))
        && recompute_proposal(runtime, log_migration)
            .is_some_and(|proposal| proposal == *log_migration.proposal)
}
