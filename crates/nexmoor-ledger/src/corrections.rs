//! Fetches the receipts and results that stored cycles lack, for as long as the devices keep them, and corrects those cycles' rows.
//!
//! It starts from the file, so a restarted recorder continues.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::archive::CertifiedRound;
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::PartKey;

use crate::ledger::{CycleRecord, Evidence};
use crate::receipts::{MIN_THOROUGH_PERIOD, ReceiptFetch, Receipts};
use crate::record::compute_rows;
use crate::result_fetch::ResultFetch;
use crate::writer::LedgerWriter;
use crate::{ArchiveSource, Ledger, LedgerError, LedgerManifest, RecorderEvent};

/// The time after which a cycle that could not be read or written is read again.
const RETRY_INTERVAL_S: f64 = 30.0;

/// A stored cycle with devices that its receipts do not decide, or without the result of a stage.
struct Correction {
    manifest: Arc<LedgerManifest>,
    round: CertifiedRound,
    /// The encoded receipts that the file held.
    stored_bytes: Vec<u8>,
    receipts: Receipts,
    fetches: Vec<ReceiptFetch>,
    /// The other parts that the file held.
    stored_evidence: Evidence,
    /// The parts with more results that `result_fetch` has returned.
    new_evidence: Option<Evidence>,
    result_fetch: Option<ResultFetch>,
}

enum CorrectionState {
    /// The cycle is read from the file at a Unix time outside `pause_s`.
    Unread {
        pause_s: Range<f64>,
    },
    Fetching(Box<Correction>),
    /// No device can give a further receipt or result that is needed.
    Finished,
}

impl CorrectionState {
    fn schedule_retry(unix_s: f64) -> Self {
        Self::Unread { pause_s: unix_s..unix_s + RETRY_INTERVAL_S }
    }
}

impl Correction {
    /// Returns `None` if `cycle` lacks no receipt or result. `agent` is the name of the recorder's device.
    fn read_cycle(
        ledger: &mut Ledger,
        registry: &Registry,
        cycle: u64,
        agent: &str,
    ) -> Result<Option<Box<Self>>, LedgerError> {
        let Some(stored_bytes) = ledger.read_incomplete_receipts(cycle)? else { return Ok(None) };
        let (manifest, certificates) = ledger.read_certificates(cycle)?;
        let replay = manifest.start_replay(registry, cycle, &certificates)?;
        let round = replay.get_round().clone();
        let Some(receipts) = Receipts::decode_receipts(&manifest.mesh, &round, &stored_bytes)? else {
            return Ok(None);
        };
        let fetches = Vec::from_iter(
            round
                .holders
                .keys()
                .filter_map(|region| ReceiptFetch::new((&manifest.mesh, &round), *region, agent, &receipts))
                .chain(ReceiptFetch::create_for_absent_nodes(&round, &receipts)),
        );
        let offered_stages = receipts.list_offers(&manifest.mesh, &round).stage_indexes;
        let result_fetch = ResultFetch::new(&manifest, cycle, &replay, &offered_stages);
        let mut regions = ledger.read_regions(cycle)?;
        regions.retain(|(region, _)| round.holders.contains_key(region));
        let stored_evidence = Evidence { certificates, regions };
        let correction = Self {
            manifest,
            round,
            stored_bytes,
            receipts,
            fetches,
            stored_evidence,
            new_evidence: None,
            result_fetch,
        };
        Ok((!correction.is_finished()).then(|| Box::new(correction)))
    }

    fn is_finished(&self) -> bool {
        self.fetches.is_empty() && self.result_fetch.as_ref().is_none_or(ResultFetch::is_exhausted)
    }

    /// Polls at most one holder, and returns whether further results have arrived.
    fn poll_results(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        report: &ArchiveReport,
        poll_budget: &mut usize,
    ) -> Result<bool, LedgerError> {
        if let Some(fetch) = &mut self.result_fetch {
            let stored = (&*self.manifest, &self.stored_evidence);
            self.new_evidence = fetch.poll_evidence((source, registry), report, stored, poll_budget)?;
        }
        Ok(self.new_evidence.is_some())
    }

    /// Polls up to `poll_budget` devices, and returns whether a region's fetch or pass has ended with new receipts.
    fn poll_receipts(
        &mut self,
        source: &mut impl ArchiveSource,
        (unix_s, absent_devices): (f64, &BTreeSet<&str>),
        poll_budget: &mut usize,
    ) -> Result<bool, LedgerError> {
        let (context, mut has_pass_ended) = ((&*self.manifest.mesh, &self.round), false);
        for index in (0..self.fetches.len()).rev() {
            let fetch = &mut self.fetches[index];
            if *poll_budget == 0 || !fetch.is_due(unix_s) {
                continue;
            }
            fetch.skip_absent_devices(context, unix_s, absent_devices);
            let has_ended =
                fetch.poll_receipts(source, context, unix_s, (&mut self.receipts, poll_budget))?;
            has_pass_ended |= has_ended || !fetch.is_due(unix_s);
            if has_ended {
                self.fetches.remove(index);
            }
        }
        Ok(has_pass_ended && self.receipts.encode_receipts() != self.stored_bytes)
    }

    /// Recomputes and stores the rows of `cycle`. Returns `false` if another recorder has changed it first.
    fn write_cycle(&self, ledger: &mut Ledger, registry: &Registry, cycle: u64) -> Result<bool, LedgerError> {
        let mut evidence = self.new_evidence.as_ref().unwrap_or(&self.stored_evidence).clone();
        let mut replay = self.manifest.start_replay(registry, cycle, &evidence.certificates)?;
        for (region, content) in &evidence.regions {
            replay.insert_region(*region, content)?;
        }
        evidence.regions.push((PartKey::RECEIPT_REGION, self.receipts.encode_receipts()));
        let mesh = &self.manifest.mesh;
        let (row, devices) =
            compute_rows(mesh, cycle, replay, Some(&self.receipts.list_offers(mesh, &self.round)))?;
        let record = CycleRecord { manifest: self.manifest.clone(), row, devices, evidence };
        ledger.replace_cycle([&self.stored_evidence.certificates, &self.stored_bytes], &record)
    }

    /// Calls [`Self::write_cycle`] on the file of `writer`, and returns the event that reports it.
    fn store_cycle(&self, writer: &LedgerWriter, registry: &Registry, cycle: u64) -> Option<RecorderEvent> {
        match writer.open_ledger(true).and_then(|mut ledger| self.write_cycle(&mut ledger, registry, cycle)) {
            Ok(is_written) => is_written.then_some(RecorderEvent::Corrected { cycle }),
            Err(error) => Some(RecorderEvent::Delayed {
                cycle,
                cause: format!("its correction cannot be stored: {error}"),
            }),
        }
    }
}

/// The state of each recent cycle of the file.
#[derive(Default)]
pub(crate) struct Corrections {
    states: BTreeMap<u64, CorrectionState>,
    /// The size of each cycle's evidence when it was read.
    evidence_sizes: BTreeMap<u64, u64>,
    /// The sizes are compared with the file at a Unix time outside this interval.
    comparison_pause_s: Range<f64>,
}

impl Corrections {
    /// Removes the state of each cycle whose evidence has changed in the file, as by the restore of a backup.
    fn remove_outdated_states(&mut self, writer: &LedgerWriter, unix_s: f64) {
        if self.comparison_pause_s.contains(&unix_s) {
            return;
        }
        self.comparison_pause_s = unix_s..unix_s + RETRY_INTERVAL_S;
        let Ok(ledger) = writer.open_ledger(false) else { return };
        for (cycle, expected_size) in &self.evidence_sizes {
            let Ok(size) = ledger.count_evidence_bytes(*cycle) else { return };
            if size != *expected_size
                && !matches!(self.states.get(cycle), Some(CorrectionState::Unread { .. }))
            {
                self.states.remove(cycle);
            }
        }
    }

    /// Reads at most one cycle from the file, polls up to `poll_budget` devices, and stores the receipts that they gave.
    /// Below [`MIN_THOROUGH_PERIOD`], it polls only if `is_recorder_idle`. `absent_devices` are those of the latest round.
    pub fn poll_cycles(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        (report, absent_devices): (&ArchiveReport, &BTreeSet<&str>),
        (writer, events): (&LedgerWriter, &mut VecDeque<RecorderEvent>),
        (mut poll_budget, is_recorder_idle): (usize, bool),
    ) -> Result<(), LedgerError> {
        let Some(stored) = writer.get_stored_cycles() else { return Ok(()) };
        let (unix_s, initial_budget, mut may_read) = (report.mesh_unix_s, poll_budget, true);
        self.states.retain(|cycle, _| stored.contains_key(cycle));
        self.evidence_sizes.retain(|cycle, _| stored.contains_key(cycle));
        self.remove_outdated_states(writer, unix_s);
        for &cycle in stored.keys() {
            let state = self.states.entry(cycle).or_insert(CorrectionState::Unread { pause_s: 0.0..0.0 });
            match state {
                CorrectionState::Unread { pause_s } if may_read && !pause_s.contains(&unix_s) => {
                    may_read = false;
                    let read_cycle = |mut ledger: Ledger| {
                        self.evidence_sizes.insert(cycle, ledger.count_evidence_bytes(cycle)?);
                        Correction::read_cycle(&mut ledger, registry, cycle, &report.device.0)
                    };
                    *state = match writer.open_ledger(false).and_then(read_cycle) {
                        Ok(correction) => {
                            correction.map_or(CorrectionState::Finished, CorrectionState::Fetching)
                        }
                        // The writer reports a file that is unavailable, and `verify` a cycle that is invalid.
                        Err(_) => CorrectionState::schedule_retry(unix_s),
                    };
                }
                CorrectionState::Fetching(correction)
                    if is_recorder_idle
                        || correction.manifest.mesh.get_policy().period >= MIN_THOROUGH_PERIOD =>
                {
                    if correction.poll_receipts(source, (unix_s, absent_devices), &mut poll_budget)? {
                        events.extend(correction.store_cycle(writer, registry, cycle));
                        *state = CorrectionState::schedule_retry(unix_s);
                    } else if correction.is_finished() {
                        *state = CorrectionState::Finished;
                    }
                }
                _ => {}
            }
        }
        // No bill depends on a later result, so those are fetched one at a time, and only while nothing else is.
        for (&cycle, state) in self.states.iter_mut().filter(|_| is_recorder_idle) {
            if let CorrectionState::Fetching(correction) = state
                && poll_budget == initial_budget
                && correction.poll_results((source, registry), report, &mut poll_budget)?
            {
                events.extend(correction.store_cycle(writer, registry, cycle));
                *state = CorrectionState::schedule_retry(unix_s);
            }
        }
        Ok(())
    }
}
