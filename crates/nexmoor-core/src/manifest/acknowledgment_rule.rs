//! Keeps the meaning of an acknowledgment the same under all manifests of a mesh.

use super::Manifest;

/// A manifest changes `input_replicas` to or from 0. A device on an old disk cannot learn of that change, so it would
/// acknowledge local writes for which no round waits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "input_replicas cannot change from {earlier} to {planned}, since 0 changes what an acknowledged input is; keep \
     input_replicas = {earlier}, or plan a new mesh into an empty directory"
)]
pub struct ReplicaChangeError {
    earlier: u8,
    planned: u8,
}

impl Manifest {
    /// Checks that a local write acknowledges an input under both this manifest and `earlier`, or under neither.
    pub fn check_acknowledgment_rule(&self, earlier: &Self) -> Result<(), ReplicaChangeError> {
        let [earlier, planned] = [earlier, self].map(|manifest| manifest.workflow.policy.input_replicas);
        if (earlier == 0) == (planned == 0) { Ok(()) } else { Err(ReplicaChangeError { earlier, planned }) }
    }
}
