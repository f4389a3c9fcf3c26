//! Signs the next manifest of a mesh with nothing changed but the operator's keys and the keys that they have issued.

use std::time::{Duration, SystemTime};

use nexmoor_core::Manifest;
use nexmoor_core::crypto::SigningKey;
use nexmoor_core::manifest::{
    Loss, OperatorCertificate, SignedManifest, UnacceptedLosses, VERSIONS_PER_GENERATION,
};

use super::{KeyRole, compute_next_version, generate_key, get_public_key, issue_aggregation_keys};
use crate::lineage::{build_available_lineage, list_forgotten_devices};
use crate::plan::sign_manifest;
use crate::{DEFAULT_SCHEDULE_DELAY, NewEpoch, PlanError};

/// What an agent has reported about the running mesh. The default stands for no agent.
#[derive(Default)]
pub struct RunningState {
    /// The manifest, which a stolen operator key or a later copy of the plan directory may have signed.
    pub manifest: Option<Manifest>,
    /// Whether the plan directory shows that `manifest` is an ancestor of its own, so that no thief has signed it.
    pub is_ancestor: bool,
    /// The archived manifests that the mesh may run before the rotation, apart from `manifest`.
    pub pending_ancestors: Vec<Manifest>,
    /// The manifest of an agent that is out of contact, which may be outdated.
    pub unconfirmed_manifest: Option<Manifest>,
    /// The names of the devices that are down.
    pub unavailable: Vec<String>,
    /// The names of the [losses](Loss) since `manifest` that the operator accepts.
    pub accepted_losses: Vec<String>,
    /// The time of the rotation. The default is this computer's.
    pub unix_time: Option<Duration>,
}

impl RunningState {
    fn get_unix_time(&self) -> Duration {
        self.unix_time.unwrap_or_else(|| SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default())
    }
}

/// The result of a key rotation.
pub struct Rotation {
    /// The manifest that revokes the former keys.
    pub signed_manifest: SignedManifest,
    /// The keys that have a new role.
    pub issued_keys: Vec<(KeyRole, SigningKey)>,
}

/// Replaces the daily key. With `keeps_values`, the decided parameters and suspensions stay in force.
pub fn rotate_daily_key(
    previous: &Manifest,
    operator_key: &SigningKey,
    keeps_values: bool,
    running: &RunningState,
) -> Result<Rotation, PlanError> {
    let manifest = Manifest { version: compute_next_version(operator_key, previous)?, ..previous.clone() };
    issue_daily_key(previous, manifest, operator_key, keeps_values, running)
}

/// Replaces the operator key and the daily key in a new epoch, which continues the cycle numbers of `running`.
/// The other parameters are as for [`rotate_daily_key`].
pub fn rotate_operator_key(
    previous: &Manifest,
    recovery_key: &SigningKey,
    keeps_values: bool,
    running: &RunningState,
) -> Result<Rotation, PlanError> {
    if get_public_key(recovery_key) != previous.get_recovery_key() {
        return Err(PlanError::new(
            "the operator key can be rotated only with the recovery key; pass --recovery-key",
        ));
    }
    let generation = previous.version / VERSIONS_PER_GENERATION + 1;
    let base_version = (generation.checked_mul(VERSIONS_PER_GENERATION))
        .ok_or_else(|| PlanError::new("the manifest version overflows"))?;
    let operator_key = generate_key()?;
    let mut manifest = Manifest {
        version: base_version + 1,
        operator_key: get_public_key(&operator_key),
        ..previous.clone()
    };
    if let Some(Manifest { workflow, .. }) = &running.manifest {
        let unix_time = running.get_unix_time();
        let times = [unix_time, unix_time + DEFAULT_SCHEDULE_DELAY];
        manifest.workflow.policy.take_over_schedule(&workflow.policy, manifest.version, times);
    }
    manifest.delegation.certificate =
        Some(OperatorCertificate::sign(recovery_key, manifest.operator_key, generation));
    // Whoever has stolen the operator key from the planner's computer may have seen an issuer's secret there.
    if previous.has_aggregation_keys() {
        issue_aggregation_keys(&mut manifest, None, &generate_key()?);
    }
    let mut rotation = issue_daily_key(previous, manifest, &operator_key, keeps_values, running)?;
    rotation.issued_keys.push((KeyRole::Operator, operator_key));
    if previous.delegation.certificate.is_none() {
        rotation.issued_keys.push((KeyRole::Recovery, recovery_key.clone()));
    }
    Ok(rotation)
}

fn issue_daily_key(
    previous: &Manifest,
    mut manifest: Manifest,
    operator_key: &SigningKey,
    keeps_values: bool,
    running: &RunningState,
) -> Result<Rotation, PlanError> {
    let daily_key = generate_key()?;
    manifest.delegation.daily_key = Some(get_public_key(&daily_key));
    manifest.workflow.policy.absence_timeout = previous.get_absence_timeout();
    // No device can refuse a new operator key, whatever the manifest omits. As an epoch it stops every earlier log.
    let new_epoch = (manifest.get_generation() > previous.get_generation()).then(|| NewEpoch {
        unix_time: running.get_unix_time(),
        lost: previous
            .lineage
            .lost
            .iter()
            .map(|node| previous.devices[node.to_index()].name.to_string())
            .collect(),
    });
    manifest.lineage =
        build_available_lineage(previous, &manifest, new_epoch.as_ref(), &running.unavailable)?;
    // `previous` has not run, so the cycles to keep are those of its ancestor.
    if let Some(ancestor) = running.manifest.as_ref().filter(|_| running.is_ancestor)
        && let Some(reset) =
            manifest.lineage.cycle_reset.as_mut().filter(|reset| reset.version == manifest.version)
        && let digest = ancestor.compute_digest()
        && !previous.lineage.resets_cycles(ancestor.version, digest)
    {
        reset.trusted_digest = Some(digest);
    }
    // Only a late change of schedule uses the numbers of future cycles.
    if !previous.workflow.policy.segments.is_empty() {
        for ancestor in running.pending_ancestors.iter().chain([previous]) {
            let (version, digest) = (ancestor.version, ancestor.compute_digest());
            if manifest.lineage.resets_cycles(version, digest)
                && !previous.lineage.resets_cycles(version, digest)
            {
                manifest.lineage.trusted_digests.push(digest);
            }
        }
    }
    if let Some(running) = &running.manifest {
        let mut history = manifest.lineage.parameter_history.clone();
        history.add_restrictions(running, &manifest);
        manifest.lineage.parameter_history = history;
    }
    if let Some(running) = running.manifest.as_ref().or(running.unconfirmed_manifest.as_ref()) {
        manifest.lineage.formerly_lost.extend(list_forgotten_devices(&manifest, running));
    }
    if !keeps_values {
        manifest.lineage.parameter_history.drop_values(manifest.version);
    }
    manifest.delegation.retained_signatures.clear();
    manifest.lineage.ancestry.accept_losses(running.accepted_losses.iter().cloned(), manifest.version);
    // An agent refuses any other rotation from an older copy, with a remedy that loses nothing.
    if let Some(earlier) = running.manifest.as_ref().filter(|_| new_epoch.is_some() || running.is_ancestor) {
        check_losses(&manifest, previous, earlier, running.is_ancestor)?;
    }
    let signed_manifest = sign_manifest(&manifest, operator_key)?;
    Ok(Rotation { signed_manifest, issued_keys: vec![(KeyRole::Daily, daily_key)] })
}

/// Refuses a rotation that loses or resets anything of `running` without its own consent. It copies `previous`, which
/// the operator may have abandoned.
fn check_losses(
    manifest: &Manifest,
    previous: &Manifest,
    running: &Manifest,
    is_ancestor: bool,
) -> Result<(), PlanError> {
    let mut losses = manifest.list_losses(running, &[]);
    for (index, history) in running.workflow.list_state_histories() {
        let name = &running.workflow.stages[index].name;
        let mut stages = manifest.workflow.stages.iter();
        if !stages.any(|stage| stage.name == *name && stage.continues_series(history.first_manifest))
            && losses.iter().all(|loss| loss.name != *name)
        {
            let cause = format!("the state of stage {name} begins with the initial values");
            losses.push(Loss { name: name.clone(), cause });
        }
    }
    // `plan` records the consent for an option that has moved to the input files, so any plan since `running` counts.
    let reverted = manifest.check_consent(running, manifest.list_omitted_overrides(running)).err();
    losses.extend(reverted.into_iter().flat_map(|error| error.losses));
    let Err(error) = manifest.check_consent(previous, losses) else { return Ok(()) };
    let remedy = match is_ancestor {
        true => format!(
            "The rotation includes version {}, which the mesh has not run. Submit that plan first, or plan the running \
             version's files again,",
            previous.version
        ),
        false => format!(
            "If you have signed version {} yourself, save `GET /v1/archive/manifest` as manifest.bin in the plan \
             directory instead,",
            running.version
        ),
    };
    let error = UnacceptedLosses { earlier_version: running.version, ..error };
    Err(PlanError::new(format!("{error}. {remedy} and rotate again")))
}
