//! Fetches the results that stored cycles lack, for as long as the sites keep them, and corrects those cycles' rows.
//!
//! It starts from the file, so a restarted recorder continues.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::archive::RoundReplay;
use nexmoor_core::stage::Registry;

use crate::ledger::{CycleRecord, Evidence};
use crate::result_fetch::ResultFetch;
use crate::writer::LedgerWriter;
use crate::{ArchiveSource, Ledger, LedgerError, LedgerManifest, RecorderEvent};

/// The time after which a cycle that could not be read or written is read again.
const RETRY_INTERVAL_S: f64 = 30.0;

/// A stored cycle without the result of a stage.
struct Correction {
    manifest: Arc<LedgerManifest>,
    /// The parts that the file held.
    stored_evidence: Evidence,
    fetch: ResultFetch,
}

enum CorrectionState {
    /// The cycle is read from the file at a Unix time outside `pause_s`.
    Unread {
        pause_s: Range<f64>,
    },
    Fetching(Box<Correction>),
    /// No holder can give a further result.
    Finished,
}

impl CorrectionState {
    fn schedule_retry(unix_s: f64) -> Self {
        Self::Unread { pause_s: unix_s..unix_s + RETRY_INTERVAL_S }
    }
}

impl Correction {
    /// Returns `None` if `cycle` lacks no result.
    fn read_cycle(
        ledger: &mut Ledger,
        registry: &Registry,
        cycle: u64,
    ) -> Result<Option<Box<Self>>, LedgerError> {
        if ledger.list_reasons(cycle)?.is_empty() {
            return Ok(None);
        }
        let (manifest, certificates) = ledger.read_certificates(cycle)?;
        let replay = manifest.start_replay(registry, cycle, &certificates)?;
        let Some(fetch) = ResultFetch::new(&manifest, cycle, &replay) else { return Ok(None) };
        let stored_evidence = Evidence { certificates, regions: ledger.read_regions(cycle)? };
        Ok(Some(Box::new(Self { manifest, stored_evidence, fetch })))
    }

    /// Replaces `cycle` in the file of `writer`, and returns the event that reports it, unless another recorder was first.
    fn store_cycle(
        &self,
        writer: &LedgerWriter,
        cycle: u64,
        (replay, evidence): (RoundReplay, Evidence),
    ) -> Option<RecorderEvent> {
        let write_cycle = || {
            let record = CycleRecord::from_replay(self.manifest.clone(), cycle, replay, evidence)?;
            writer.open_ledger(true)?.replace_cycle(&self.stored_evidence.certificates, &record)
        };
        match write_cycle() {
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

    /// Reads at most one cycle from `first_cycle` on, polls at most one holder, and stores a cycle whose further results have arrived.
    pub fn poll_cycles(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        (report, first_cycle): (&ArchiveReport, u64),
        (writer, events): (&LedgerWriter, &mut VecDeque<RecorderEvent>),
    ) -> Result<(), LedgerError> {
        let Some(stored) = writer.get_stored_cycles() else { return Ok(()) };
        let (unix_s, mut poll_budget, mut may_read) = (report.mesh_unix_s, 1, true);
        self.states.retain(|cycle, _| *cycle >= first_cycle && stored.contains_key(cycle));
        self.evidence_sizes.retain(|cycle, _| *cycle >= first_cycle && stored.contains_key(cycle));
        self.remove_outdated_states(writer, unix_s);
        for (&cycle, _) in stored.range(first_cycle..) {
            let state = self.states.entry(cycle).or_insert(CorrectionState::Unread { pause_s: 0.0..0.0 });
            match state {
                CorrectionState::Unread { pause_s } if may_read && !pause_s.contains(&unix_s) => {
                    may_read = false;
                    let read_cycle = |mut ledger: Ledger| {
                        self.evidence_sizes.insert(cycle, ledger.count_evidence_bytes(cycle)?);
                        Correction::read_cycle(&mut ledger, registry, cycle)
                    };
                    *state = match writer.open_ledger(false).and_then(read_cycle) {
                        Ok(correction) => {
                            correction.map_or(CorrectionState::Finished, CorrectionState::Fetching)
                        }
                        // The writer reports a file that is unavailable, and `verify` a cycle that is invalid.
                        Err(_) => CorrectionState::schedule_retry(unix_s),
                    };
                }
                CorrectionState::Fetching(correction) if poll_budget > 0 => {
                    let Correction { manifest, stored_evidence, fetch } = &mut **correction;
                    let stored = (&**manifest, &*stored_evidence);
                    if let Some(round) =
                        fetch.poll_evidence((source, registry), report, stored, &mut poll_budget)?
                    {
                        events.extend(correction.store_cycle(writer, cycle, round));
                        *state = CorrectionState::schedule_retry(unix_s);
                    } else if fetch.is_exhausted() {
                        *state = CorrectionState::Finished;
                    }
                }
                _ => {}
            }
        }
        Ok(())
    }
}
