//! Fetches the results that a stored cycle lacks, since the holders that had them were unreachable when it was recorded.

use std::collections::VecDeque;
use std::ops::Range;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::ZoneId;
use nexmoor_core::archive::{PartStatus, RoundReplay};
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::PartKey;

use crate::fetch::{PartFetch, SAMPLE_COUNT, compute_pause_s};
use crate::ledger::Evidence;
use crate::manifest::has_offers;
use crate::receipts::RECEIPT_REGION;
use crate::recorder::list_names;
use crate::{ArchiveSource, LedgerError, LedgerManifest};

pub(crate) struct ResultFetch {
    cycle: u64,
    /// The indexes of the stages whose results the stored cycle lacks.
    unfinished_stages: Vec<usize>,
    /// The holders of all regions that have not given their copy of the certificates.
    holders: VecDeque<String>,
    /// How many more copies are fetched.
    remaining_count: usize,
    failure_count: usize,
    /// The Unix times between which no holder is asked.
    pause_s: Range<f64>,
    /// The round with more results, and the parts of it that have arrived.
    replacement: Option<(RoundReplay, Evidence)>,
    /// Its regions whose stored parts lack the details of an iteration.
    parts: Vec<(ZoneId, PartFetch)>,
}

fn list_unfinished_stages(manifest: &LedgerManifest, replay: &RoundReplay) -> Vec<usize> {
    let indexes = 0..manifest.mesh.get_manifest().workflow.stages.len();
    indexes.filter(|index| replay.is_stage_unfinished(*index)).collect()
}

impl ResultFetch {
    /// Returns `None` if `stored` has the result of every stage.
    pub fn new(manifest: &LedgerManifest, cycle: u64, stored: &RoundReplay) -> Option<Self> {
        stored.find_unfinished_stage()?;
        let mut nodes = Vec::from_iter(stored.get_round().holders.values().flatten().copied());
        nodes.sort_unstable();
        nodes.dedup();
        let unfinished_stages = list_unfinished_stages(manifest, stored);
        Some(Self {
            cycle,
            unfinished_stages,
            remaining_count: nodes.len().min(SAMPLE_COUNT),
            holders: list_names(&manifest.mesh, nodes).map(String::from).collect(),
            failure_count: 0,
            // Each holder gives one copy, and may still finish the round within its cycle.
            pause_s: 0.0..manifest.mesh.get_policy().get_cycle_start(cycle.saturating_add(1)).as_secs_f64(),
            replacement: None,
            parts: Vec::new(),
        })
    }

    /// Returns whether enough holders have given a copy without further results.
    pub fn is_exhausted(&self) -> bool {
        self.remaining_count == 0 && self.replacement.is_none()
    }

    /// Starts to fetch the regions of `certificates`, if those are valid and have more results than the stored ones.
    fn handle_certificates(
        &mut self,
        (manifest, registry): (&LedgerManifest, &Registry),
        (stored, agent): (&Evidence, &str),
        certificates: Vec<u8>,
    ) {
        let Ok(mut replay) = manifest.start_replay(registry, self.cycle, &certificates) else { return };
        let stages = list_unfinished_stages(manifest, &replay);
        if stages == self.unfinished_stages
            || stages.iter().any(|index| !self.unfinished_stages.contains(index))
            || has_offers(&certificates) != has_offers(&stored.certificates)
        {
            return;
        }
        let (regions, outdated): (Vec<_>, Vec<_>) =
            stored.regions.iter().cloned().partition(|(region, bytes)| {
                *region == RECEIPT_REGION || replay.insert_region(*region, bytes).is_ok()
            });
        for (region, _) in outdated {
            let holders = replay.get_round().holders.get(&region).into_iter().flatten().copied();
            let key = PartKey { cycle: self.cycle, region: Some(region) };
            self.parts.push((region, PartFetch::new(key, list_names(&manifest.mesh, holders), agent)));
        }
        self.replacement = Some((replay, Evidence { certificates, regions }));
    }

    /// Polls one holder, and returns the round and the parts that replace the `stored` ones once all have arrived.
    pub fn poll_evidence(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        report: &ArchiveReport,
        (manifest, stored): (&LedgerManifest, &Evidence),
        poll_budget: &mut usize,
    ) -> Result<Option<(RoundReplay, Evidence)>, LedgerError> {
        let unix_s = report.mesh_unix_s;
        if let Some((replay, evidence)) = &mut self.replacement {
            if let Some((region, part)) = self.parts.last_mut()
                && *poll_budget > 0
                && part.is_due(unix_s)
            {
                *poll_budget -= 1;
                let verify_part = |bytes: &[u8]| Ok(replay.insert_region(*region, bytes)?);
                if let Some((bytes, _)) = part.poll_part(source, (unix_s, true), verify_part, |_| true)? {
                    evidence.regions.push((*region, bytes));
                    self.parts.pop();
                }
            }
        } else if let Some(holder) = self.holders.front()
            && self.remaining_count > 0
            && *poll_budget > 0
            && !self.pause_s.contains(&unix_s)
        {
            *poll_budget -= 1;
            match source.poll_part(holder, PartKey { cycle: self.cycle, region: None })? {
                PartStatus::Pending => {}
                PartStatus::Unavailable => {
                    self.holders.rotate_left(1);
                    self.failure_count += 1;
                    if self.failure_count.is_multiple_of(self.holders.len()) {
                        self.pause_s =
                            unix_s..unix_s + compute_pause_s(self.failure_count / self.holders.len() - 1);
                    }
                }
                PartStatus::Complete(certificates) => {
                    self.holders.pop_front();
                    (self.remaining_count, self.failure_count) = (self.remaining_count - 1, 0);
                    self.handle_certificates((manifest, registry), (stored, &report.device.0), certificates);
                }
            }
        }
        Ok(self.replacement.take_if(|_| self.parts.is_empty()))
    }
}
