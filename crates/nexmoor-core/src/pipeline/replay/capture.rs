//! Turns the binding rounds that a site member follows into parts.
//!
//! A later decision may keep a round's basis, with other tables, before its stages have finished. So the round's own
//! decision and tables are captured when they arrive, and encoded once the result is complete.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::parts::{CertificatePart, PART_FORMAT_VERSION, RegionPart};
use crate::ZoneId;
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::pipeline::Computations;
use crate::pipeline::computation::Computation;
use crate::runtime::Runtime;
use crate::table::Table;
use crate::wire::PartKey;

/// One binding round whose parts are not all encoded yet, or were while its computation is still kept.
struct CapturedRound {
    /// The digest of each region's table.
    digests: Vec<Digest>,
    /// `None` once it has been encoded, as is each table.
    certificates: Option<CertificatePart>,
    tables: BTreeMap<ZoneId, Option<Arc<Table>>>,
}

/// The binding rounds among a member's computations, by the digest of their basis.
#[derive(Default)]
pub(crate) struct RoundCapture(BTreeMap<Digest, CapturedRound>);

fn encode_region(
    environment: &Environment,
    computation: &Computation,
    region: ZoneId,
    table: &Table,
) -> Option<Vec<u8>> {
    let (state, mut part) = (computation.regions.get(&region)?, RegionPart::default());
    let last_phases =
        (0..computation.evaluator.stages.len()).filter_map(|index| computation.get_last_phase(index));
    for (_, conclusion) in last_phases.filter(|(phase, _)| phase.query.iteration.is_some()) {
        for (zone, digest) in
            conclusion.details.iter().filter(|(zone, _)| environment.mesh.is_subzone(region, *zone))
        {
            match *zone == region {
                true => {
                    part.region_details.push(state.find_details((conclusion.phase, Some(*digest)))?.clone())
                }
                false => part.upper_details.push(computation.find_detail(conclusion, *zone)?.clone()),
            }
        }
    }
    (part.finished_unix_ms, part.table) =
        (environment.get_mesh_time().as_millis() as u64, table.encode_entries());
    Some(encode_value(&(PART_FORMAT_VERSION, part)))
}

impl CapturedRound {
    /// Returns `None` unless `computation` holds the decision that first named its basis.
    fn new(runtime: &Runtime, computation: &Computation) -> Option<Self> {
        let round = computation.basis.header.round;
        let decision =
            computation.decision.clone().filter(|decision| decision.content.proposal.round == round)?;
        let configurations = runtime.get_chain().list_configuration_decisions();
        let certificates = CertificatePart {
            manifest_version: runtime.environment.mesh.get_manifest().version,
            configurations: configurations
                .filter(|decision| decision.content.proposal.round < round)
                .collect(),
            decision,
            conclusions: Vec::new(),
        };
        let digests = certificates.decision.content.proposal.tables.clone();
        Some(Self { digests, certificates: Some(certificates), tables: BTreeMap::new() })
    }

    /// Returns the parts that have become complete, each with its region.
    fn poll_parts(
        &mut self,
        environment: &Environment,
        computation: &Computation,
    ) -> Vec<(Option<ZoneId>, Vec<u8>)> {
        for (region, state) in &computation.regions {
            let digest =
                environment.mesh.find_region_index(*region).and_then(|index| self.digests.get(index));
            if digest == Some(&state.table.get_digest()) {
                self.tables.entry(*region).or_insert_with(|| Some(state.table.clone()));
            }
        }
        let mut parts = Vec::new();
        if !computation.evaluator.is_complete() {
            return parts;
        }
        if let Some(mut part) = self.certificates.take() {
            let phases = computation.history.iter().flatten();
            part.conclusions = phases.map(|(_, conclusion)| conclusion.to_certificate()).collect();
            parts.push((None, encode_value(&(PART_FORMAT_VERSION, part))));
        }
        for (region, held) in &mut self.tables {
            if let Some(bytes) =
                held.as_ref().and_then(|table| encode_region(environment, computation, *region, table))
            {
                *held = None;
                parts.push((Some(*region), bytes));
            }
        }
        parts
    }
}

impl RoundCapture {
    /// Returns the parts that have become complete. It returns each part once.
    pub fn poll_parts(&mut self, runtime: &Runtime, computations: &Computations) -> Vec<(PartKey, Vec<u8>)> {
        self.0.retain(|digest, _| computations.0.iter().any(|computation| computation.digest == *digest));
        let mut parts = Vec::new();
        for computation in computations.0.iter().filter(|computation| !computation.regions.is_empty()) {
            let Some(cycle) = computation.basis.header.binding_cycle else { continue };
            if !self.0.contains_key(&computation.digest) {
                self.0.extend(
                    CapturedRound::new(runtime, computation).map(|round| (computation.digest, round)),
                );
            }
            let Some(round) = self.0.get_mut(&computation.digest) else { continue };
            let complete = round.poll_parts(&runtime.environment, computation).into_iter();
            parts.extend(complete.map(|(region, bytes)| (PartKey { cycle, region }, bytes)));
        }
        parts
    }
}

impl Computations {
    /// Returns whether the binding round of `cycle` has made progress here within the phase timeout, and is incomplete.
    pub fn is_cycle_running(&self, environment: &Environment, cycle: u64) -> bool {
        self.0.iter().any(|computation| {
            computation.basis.header.binding_cycle == Some(cycle)
                && !computation.evaluator.is_complete()
                && environment.now < computation.last_progress + environment.timing.get_phase_timeout()
        })
    }
}
