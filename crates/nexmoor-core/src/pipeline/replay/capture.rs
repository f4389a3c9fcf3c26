//! Turns the binding rounds that a site member follows into parts.
//!
//! A later decision may keep a round's input snapshot, with other tables, before its stages have finished. So the round's own
//! decision and tables are captured when they arrive, and encoded once the result is complete. A round that is
//! replaced earlier is encoded with the phase results that it has, since devices may have acted on its finished stages.
//! For the same reason, each finished stage yields provisional parts, which count if the member restarts before the end.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use serde::{Deserialize, Serialize};

use super::parts::{CertificatePart, PART_FORMAT_VERSION, RegionPart};
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::pipeline::Computations;
use crate::pipeline::computation::Computation;
use crate::runtime::Runtime;
use crate::table::Table;
use crate::time::Duration;
use crate::wire::{PartKey, StageState};
use crate::{Instant, Mesh, ZoneId};

/// One version of a part.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct EncodedPart {
    pub key: PartKey,
    pub bytes: Vec<u8>,
    /// The number of the round's phase results that the member held.
    pub phase_result_count: u32,
    /// Whether the round was complete or had been replaced. Otherwise the part is provisional.
    pub is_final: bool,
}

/// One binding round whose parts are not all encoded yet, or were while its computation is still kept.
struct CapturedRound {
    cycle: u64,
    /// The digest of each region's table.
    digests: Vec<Digest>,
    /// `None` once it has been encoded, as is each region's.
    certificates: Option<CertificatePart>,
    regions: BTreeMap<ZoneId, Option<CapturedRegion>>,
    phase_result_count: u32,
    /// The number of finished stages in the latest provisional parts.
    finished_stage_count: usize,
}

struct CapturedRegion {
    table: Arc<Table>,
    /// The part without its table and time. It is `None` while the details of a concluded iteration are lacking.
    part: Option<RegionPart>,
    /// Whether a provisional part with the same details has been encoded.
    has_provisional_part: bool,
}

/// The binding rounds among a member's computations, by the digest of their input snapshot.
#[derive(Default)]
pub(crate) struct RoundCapture {
    rounds: BTreeMap<Digest, CapturedRound>,
    /// The first poll of this boot.
    start: Option<Instant>,
}

/// Returns a part with the details of the concluded iterations.
fn collect_details(mesh: &Mesh, computation: &Computation, region: ZoneId) -> Option<RegionPart> {
    let (state, mut part) = (computation.regions.get(&region)?, RegionPart::default());
    let last_phases =
        (0..computation.evaluator.stages.len()).filter_map(|index| computation.get_last_phase(index));
    for (_, phase_result) in last_phases.filter(|(phase, _)| phase.query.iteration.is_some()) {
        for (zone, digest) in phase_result.details.iter().filter(|(zone, _)| mesh.is_subzone(region, *zone)) {
            match *zone == region {
                true => {
                    part.region_details.push(state.find_details((phase_result.phase, Some(*digest)))?.clone())
                }
                false => part.upper_details.push(computation.find_detail(phase_result, *zone)?.clone()),
            }
        }
    }
    Some(part)
}

impl CapturedRound {
    /// Returns `None` unless `computation` holds the decision that first named its input snapshot, and the chain holds its proof.
    fn new(runtime: &Runtime, computation: &Computation) -> Option<Self> {
        let round = computation.snapshot.header.round;
        let decision =
            computation.decision.clone().filter(|decision| decision.content.proposal.round == round)?;
        let configuration_round = computation.snapshot.header.configuration_round;
        let certificates = CertificatePart {
            manifest_version: runtime.environment.mesh.get_manifest().version,
            configurations: runtime.get_chain().list_proof(&runtime.environment.mesh, configuration_round)?,
            decision,
            phase_results: Vec::new(),
        };
        let digests = certificates.decision.content.proposal.tables.clone();
        let cycle = computation.snapshot.header.binding_cycle?;
        Some(Self {
            cycle,
            digests,
            certificates: Some(certificates),
            regions: BTreeMap::new(),
            phase_result_count: 0,
            finished_stage_count: 0,
        })
    }

    /// Copies the tables, phase results and details that `computation` has gained.
    fn follow_computation(&mut self, mesh: &Mesh, computation: &Computation) {
        self.phase_result_count = computation.count_phase_results();
        let is_outdated = |part: &&mut CertificatePart| {
            part.phase_results.len() != computation.count_phase_results() as usize
        };
        let outdated = self.certificates.as_mut().filter(is_outdated);
        let has_new_phase_result = outdated.is_some();
        if let Some(part) = outdated {
            let phases = computation.history.iter().flatten();
            part.phase_results = phases.map(|(_, phase_result)| phase_result.to_certificate()).collect();
        }
        for (region, state) in &computation.regions {
            let digest = mesh.find_region_index(*region).and_then(|index| self.digests.get(index));
            if digest == Some(&state.table.get_digest()) {
                let capture_region = || {
                    Some(CapturedRegion {
                        table: state.table.clone(),
                        part: None,
                        has_provisional_part: false,
                    })
                };
                self.regions.entry(*region).or_insert_with(capture_region);
            }
            if let Some(Some(held)) = self.regions.get_mut(region)
                && (has_new_phase_result || held.part.is_none())
            {
                let part = collect_details(mesh, computation, *region);
                held.has_provisional_part &= part == held.part;
                held.part = part;
            }
        }
    }

    /// Encodes the parts that are ready and have not been encoded yet.
    fn encode_parts(&mut self, finish_time: Option<Duration>) -> Vec<EncodedPart> {
        let mut contents = Vec::from_iter(self.certificates.take().map(|part| (None, encode_part(&part))));
        for (region, held) in &mut self.regions {
            let held = held.take_if(|held| held.part.is_some());
            contents.extend(held.and_then(|held| Some((Some(*region), held.encode_region(finish_time)?))));
        }
        self.label_parts(contents, true)
    }

    /// Encodes the parts of an incomplete round that have changed with its finished stages.
    fn encode_provisional_parts(&mut self, computation: &Computation) -> Vec<EncodedPart> {
        let is_finished = |state: &&StageState| matches!(state, StageState::Done(_) | StageState::Failed(_));
        let (stage_count, mut contents) =
            (computation.evaluator.stages.iter().filter(is_finished).count(), Vec::new());
        if stage_count == 0 {
            return Vec::new();
        }
        if core::mem::replace(&mut self.finished_stage_count, stage_count) != stage_count {
            contents.extend(self.certificates.as_ref().map(|part| (None, encode_part(part))));
        }
        for (region, held) in &mut self.regions {
            if let Some(held) = held.as_mut().filter(|held| !held.has_provisional_part)
                && let Some(bytes) = held.encode_region(None)
            {
                held.has_provisional_part = true;
                contents.push((Some(*region), bytes));
            }
        }
        self.label_parts(contents, false)
    }

    fn label_parts(&self, contents: Vec<(Option<ZoneId>, Vec<u8>)>, is_final: bool) -> Vec<EncodedPart> {
        let (cycle, phase_result_count) = (self.cycle, self.phase_result_count);
        let label_part = |(region, bytes)| EncodedPart {
            key: PartKey { cycle, region },
            bytes,
            phase_result_count,
            is_final,
        };
        contents.into_iter().map(label_part).collect()
    }
}

fn encode_part(part: &impl Serialize) -> Vec<u8> {
    encode_value(&(PART_FORMAT_VERSION, part))
}

impl CapturedRegion {
    /// Returns `None` while the details of a concluded iteration are lacking.
    fn encode_region(&self, finish_time: Option<Duration>) -> Option<Vec<u8>> {
        let (part, finished_unix_ms) =
            (self.part.clone()?, finish_time.unwrap_or_default().as_millis() as u64);
        Some(encode_part(&RegionPart { finished_unix_ms, table: self.table.encode_entries(), ..part }))
    }
}

impl RoundCapture {
    /// Returns the parts of the rounds that have become complete or have been replaced, each once, and the new
    /// provisional parts of the others.
    pub fn poll_parts(&mut self, runtime: &Runtime, computations: &Computations) -> Vec<EncodedPart> {
        let (environment, mut parts) = (&runtime.environment, Vec::new());
        let (time, start) = (environment.get_mesh_time(), *self.start.get_or_insert(environment.now));
        let start_s = time.saturating_sub(environment.now - start).as_secs();
        self.rounds.retain(|digest, round| {
            let is_kept = computations.0.iter().any(|computation| computation.digest == *digest);
            if !is_kept {
                parts.extend(round.encode_parts(None));
            }
            is_kept
        });
        for computation in computations.0.iter().filter(|computation| !computation.regions.is_empty()) {
            if computation.snapshot.header.binding_cycle.is_some()
                && !self.rounds.contains_key(&computation.digest)
            {
                self.rounds.extend(
                    CapturedRound::new(runtime, computation).map(|round| (computation.digest, round)),
                );
            }
            let Some(round) = self.rounds.get_mut(&computation.digest) else { continue };
            round.follow_computation(&environment.mesh, computation);
            if computation.evaluator.is_complete() {
                // After a restart the member may be recomputing a result that the devices have long had.
                let has_followed_round = start_s <= computation.snapshot.header.inputs_fixed_s;
                // A member that does not lead may finish its own computation after the outcome has reached its device.
                let arrival = runtime.transport.find_completion_time(round.cycle).unwrap_or(environment.now);
                let finish_time = time.saturating_sub(environment.now - arrival);
                parts.extend(round.encode_parts(has_followed_round.then_some(finish_time)));
            } else {
                parts.extend(round.encode_provisional_parts(computation));
            }
        }
        parts
    }
}

impl Computations {
    /// Returns whether the binding round of `cycle` has made progress here within the phase timeout, and is incomplete.
    pub fn is_cycle_running(&self, environment: &Environment, cycle: u64) -> bool {
        self.0.iter().any(|computation| {
            computation.snapshot.header.binding_cycle == Some(cycle)
                && !computation.evaluator.is_complete()
                && environment.now < computation.last_progress + environment.timing.get_phase_timeout()
        })
    }
}
