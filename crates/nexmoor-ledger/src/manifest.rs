//! A manifest that the mesh's recovery key attests.

use std::sync::{Arc, OnceLock};

use nexmoor_core::Mesh;
use nexmoor_core::archive::{CertifiedRound, RegionReader, ReplayError, RoundReplay, verify_certificates};
use nexmoor_core::crypto::PublicKey;
use nexmoor_core::manifest::{ManifestError, SignedManifest};
use nexmoor_core::stage::{Algorithm, Registry};

use crate::{LedgerError, find_allocation_stage, format1};

/// The first format of parts whose rows follow from the devices' accusations and statements too.
const OFFER_FORMAT_VERSION: u8 = 3;

/// Returns whether the devices that ran the round with `certificates` state their offers, in receipts or in reports.
pub(crate) fn has_offers(certificates: &[u8]) -> bool {
    certificates.first() >= Some(&OFFER_FORMAT_VERSION)
}

/// One verified manifest.
pub struct LedgerManifest {
    /// The indexed manifest.
    pub mesh: Arc<Mesh>,
    pub(crate) signed: Arc<SignedManifest>,
    /// Built at the first replay, since reading a ledger needs no processors.
    stages: OnceLock<Arc<[Arc<dyn Algorithm>]>>,
}

impl LedgerManifest {
    pub(crate) fn decode(bytes: Vec<u8>, recovery_key: &PublicKey) -> Result<Self, ManifestError> {
        let signed = SignedManifest::decode(bytes, recovery_key)?;
        let manifest = signed.to_manifest()?;
        // An operator key also opens a manifest, but a stolen one must not pass for the mesh's identity.
        if manifest.get_recovery_key() != *recovery_key {
            return Err(ManifestError::BadSignature);
        }
        Ok(Self { mesh: Arc::new(Mesh::new(manifest)?), signed: Arc::new(signed), stages: OnceLock::new() })
    }

    pub(crate) fn get_version(&self) -> u32 {
        self.mesh.get_manifest().version
    }

    /// Verifies the signatures in `certificates`, which cover the manifest's digest.
    pub(crate) fn verify_certificates(
        &self,
        certificates: &[u8],
    ) -> Result<(CertifiedRound, Box<dyn RegionReader>), ReplayError> {
        match certificates.first() {
            Some(&format1::FORMAT_VERSION) => format1::verify_certificates(&self.mesh, certificates),
            _ => verify_certificates(&self.mesh, certificates),
        }
    }

    /// Verifies that `certificates` are those of the binding round of `cycle`.
    pub(crate) fn start_replay(
        &self,
        registry: &Registry,
        cycle: u64,
        certificates: &[u8],
    ) -> Result<RoundReplay, LedgerError> {
        let stages = self.stages.get().cloned().map_or_else(|| registry.build_stages(&self.mesh), Ok)?;
        let stages = self.stages.get_or_init(|| stages).clone();
        let (round, reader) = self.verify_certificates(certificates)?;
        let replay = RoundReplay::new(self.mesh.clone(), stages, round, reader)?;
        if replay.get_round().binding_cycle != Some(cycle) {
            return Err(LedgerError::Invalid("the certificates belong to another cycle".into()));
        }
        // The first byte is not signed. No release without receipts can run a manifest with a placement version.
        if !has_offers(certificates) && self.mesh.get_manifest().lineage.placement_version > 0 {
            return Err(ReplayError::UnsupportedFormat(certificates[0]).into());
        }
        // Nothing certifies that a round was replaced. So a copy that omits phase results must not hide the allocation.
        let workflow = &self.mesh.get_manifest().workflow;
        let has_result = |index: usize| !replay.is_stage_unfinished(index);
        let is_sufficient = match find_allocation_stage(workflow) {
            // Earlier releases did not recognize an allocation with a custom cost.
            Some(index) if has_offers(certificates) || workflow.stages[index].processor == "allocation" => {
                has_result(index)
            }
            _ => (0..workflow.stages.len()).any(has_result),
        };
        if !is_sufficient {
            return Err(ReplayError::InvalidCertificate("result").into());
        }
        Ok(replay)
    }
}
