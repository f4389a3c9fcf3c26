//! Records every cycle that the sites still hold and the ledger lacks, newest first, and the devices' reports.
//!
//! Invariant: nothing is stored that has not been verified and recomputed, so no agent or site member is trusted.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::archive::{
    CertifiedRound, MAX_DOWNLOAD_COUNT, PartStatus, RETENTION_TIME, RoundReplay, count_old_cycles,
    read_manifest_version, remove_last_phase_result,
};
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::{PartKey, UsedCycles};
use nexmoor_core::{Mesh, NodeId, ZoneId};
use serde::Serialize;

use crate::corrections::Corrections;
use crate::fetch::PartFetch;
use crate::health::HealthRecorder;
use crate::ledger::{CycleRecord, Evidence};
use crate::report_fetch::ReportRecorder;
use crate::writer::LedgerWriter;
use crate::{ArchiveSource, CycleRow, LedgerError, LedgerManifest, format1};

/// The time between two calls of [`Recorder::advance_recording`].
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The versions before the agent's whose manifests are requested from it.
pub(crate) const FORMER_VERSION_COUNT: usize = 32;
/// While reports are being fetched, the pause after a failed probe is this multiple of its duration.
const PROBE_PAUSE_FACTOR: f64 = 3.0;

/// At each end of a gap of old cycles, this many are probed. Each certificate that arrives names the round before it.
const PROBED_GAP_END_COUNT: usize = 3;
/// The least time between two searches of the cycles inside those gaps, where an epoch has broken that chain.
const SEARCH_INTERVAL_S: f64 = 3600.0;

/// What a recorder has to report.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum RecorderEvent {
    /// A cycle is in the ledger.
    Recorded(CycleRow),
    /// Late results have been added to a cycle in the ledger, and its rows recomputed.
    #[allow(missing_docs)]
    Corrected { cycle: u64 },
    /// A cycle's binding round cannot be fetched now. The recorder keeps trying while the sites may hold it.
    #[allow(missing_docs)]
    Delayed { cycle: u64, cause: String },
    /// The mesh had no binding round in these cycles, as when a round outlasts the period.
    #[allow(missing_docs)]
    NoRound { first_cycle: u64, last_cycle: u64 },
    /// Delivery reports were not stored, since no device of a known manifest has signed them.
    #[allow(missing_docs)]
    ReportsRefused { report_count: usize },
    /// The file cannot be written now. The recorder keeps trying.
    #[allow(missing_docs)]
    FileUnavailable { cause: String },
    /// The file has lost cycles, since it was deleted, moved or overwritten. The recorder fetches the recent ones again.
    FileReplaced,
    /// The agent runs another manifest than the one with the same version that the ledger holds, as after a rollback.
    #[allow(missing_docs)]
    VersionReissued { version: u32 },
}

/// A cycle whose certificates have been verified.
struct RegionFetches {
    manifest: Arc<LedgerManifest>,
    replay: RoundReplay,
    evidence: Evidence,
}

impl RegionFetches {
    /// Removes the phase results from the last iteration on, since a region's holders may have stopped before they had its
    /// details. Returns `None` if there is no iteration that the round can be stored without.
    fn remove_last_iteration(&mut self, registry: &Registry) -> Option<()> {
        let (cycle, mut certificates) =
            (self.replay.get_round().binding_cycle?, self.evidence.certificates.clone());
        let max_iteration_count = self.replay.count_iterations().checked_sub(1)?;
        let mut replay = loop {
            certificates = remove_last_phase_result(&certificates)?;
            let replay = self.manifest.start_replay(registry, cycle, &certificates).ok()?;
            if replay.count_iterations() <= max_iteration_count {
                break replay;
            }
        };
        for (region, bytes) in &self.evidence.regions {
            replay.insert_region(*region, bytes).ok()?;
        }
        (self.replay, self.evidence.certificates) = (replay, certificates);
        Some(())
    }
}

struct CycleFetch {
    /// The certificates, and after those the regions that have not arrived.
    parts: Vec<PartFetch>,
    verified: Option<Box<RegionFetches>>,
    /// Whether the cycle was known to have a round when the fetch began.
    has_known_round: bool,
    is_delay_reported: bool,
}

/// Fills a ledger through one agent.
pub struct Recorder {
    writer: LedgerWriter,
    /// The agent's manifest.
    manifest: Option<Arc<LedgerManifest>>,
    /// The latest round that has been verified under the agent's manifest.
    latest_round: Option<CertifiedRound>,
    /// The holders of the agent's region in the latest round that was verified under an earlier manifest.
    former_holders: Vec<String>,
    /// The same for the file's latest cycle under an earlier manifest, followed by the planned holders of the agent's
    /// former manifests. It is `None` until those have been read.
    stored_holders: Option<Vec<String>>,
    /// The oldest cycle that the sites may hold in memory, where a new ledger starts.
    first_cycle: u64,
    /// The oldest cycle that they may hold on disk.
    oldest_cycle: u64,
    /// The one cycle for which a holder is being asked although no certificate shows that it had a round.
    probed_cycle: Option<u64>,
    /// The Unix time at which that began.
    probe_start_s: f64,
    /// Whether that holder has failed, so that the next poll selects the newest cycle again.
    has_probe_failed: bool,
    /// The Unix times between which no probe starts while reports are being fetched. The agent serves a probe first.
    probe_pause_s: Range<f64>,
    /// The holders that have failed while there has been no `latest_round`. A newer cycle's fetch starts with the next holder.
    probe_failure_count: usize,
    /// The cycles that provably had no binding round. A later decision may not show that, since its list is a superset.
    roundless_cycles: BTreeSet<u64>,
    /// The cycles inside old gaps for which every holder has been asked since the Unix time `search_start_s`.
    searched_cycles: BTreeSet<u64>,
    search_start_s: f64,
    /// For the cycle of each verified round: the cycle of the binding round before it.
    previous_cycles: BTreeMap<u64, u64>,
    /// For the cycle of each verified round: its list of used cycles.
    used_cycles: BTreeMap<u64, UsedCycles>,
    /// The cycles that a verified round binds, or names as that of the binding round before it.
    bound_cycles: BTreeSet<u64>,
    fetches: BTreeMap<u64, CycleFetch>,
    corrections: Corrections,
    reports: ReportRecorder,
    /// `None` after a change of the manifest or of the file.
    health: Option<HealthRecorder>,
    events: VecDeque<RecorderEvent>,
}

fn find_agent_region(mesh: &Mesh, report: &ArchiveReport) -> ZoneId {
    let node =
        mesh.get_nodes().find(|node| mesh.get_manifest().devices[node.to_index()].name == report.device.0);
    mesh.get_node_region(node.unwrap_or_default())
}

pub(crate) fn list_names(mesh: &Mesh, nodes: impl IntoIterator<Item = NodeId>) -> impl Iterator<Item = &str> {
    nodes.into_iter().map(|node| mesh.get_manifest().devices[node.to_index()].name.as_str())
}

/// Returns the agent's copy of the manifest with `version`, if it has a valid one.
pub(crate) fn read_former_manifest(
    source: &mut impl ArchiveSource,
    report: &ArchiveReport,
    version: u32,
) -> Result<Option<LedgerManifest>, LedgerError> {
    let key = PartKey { cycle: version.into(), region: Some(PartKey::MANIFEST_REGION) };
    Ok(match source.poll_part(&report.device.0, key)? {
        PartStatus::Complete(bytes) => LedgerManifest::decode(bytes, &report.recovery_key).ok(),
        _ => None,
    })
}

/// Returns the planned holders of the agent's region in the recent manifests that it still holds.
fn read_planned_holders(
    source: &mut impl ArchiveSource,
    report: &ArchiveReport,
) -> Result<Vec<String>, LedgerError> {
    let mut names = Vec::new();
    for version in (1..report.manifest_version).rev().take(FORMER_VERSION_COUNT) {
        if let Some(LedgerManifest { mesh, .. }) = read_former_manifest(source, report, version)? {
            let sites = mesh.get_first_configuration().get_sites(&mesh, find_agent_region(&mesh, report));
            names.extend(list_names(&mesh, sites.list_members()).map(String::from));
        }
    }
    Ok(names)
}

/// Returns the names of the holders of the agent's region in `round`.
fn list_region_holders(mesh: &Mesh, round: &CertifiedRound, report: &ArchiveReport) -> Vec<String> {
    let holders = round.holders.get(&find_agent_region(mesh, report)).into_iter().flatten();
    list_names(mesh, holders.copied()).map(String::from).collect()
}

/// Returns the cycles that the sites may hold: those up to the finished one by the agent's clock, and, since that may be
/// wrong, those up to the latest binding one. A round in the next cycle by that clock is still running.
fn list_retained_cycles(mesh: &Mesh, report: &ArchiveReport) -> BTreeSet<u64> {
    let policy = mesh.get_policy();
    let latest_cycle =
        report.latest_binding_cycle.filter(|cycle| *cycle != report.finished_cycle.saturating_add(1));
    let list_cycles =
        |last: u64| policy.locate_cycle(policy.get_cycle_start(last).saturating_sub(RETENTION_TIME)).0..=last;
    latest_cycle.into_iter().chain([report.finished_cycle]).flat_map(list_cycles).collect()
}

impl Recorder {
    /// Returns a recorder that writes to the ledger at `path`, and creates that if there is none.
    pub fn open(path: &Path) -> Result<Self, LedgerError> {
        Ok(Self {
            writer: LedgerWriter::open(path)?,
            manifest: None,
            latest_round: None,
            former_holders: Vec::new(),
            stored_holders: None,
            first_cycle: 0,
            oldest_cycle: 0,
            probed_cycle: None,
            probe_start_s: 0.0,
            has_probe_failed: false,
            probe_pause_s: 0.0..0.0,
            probe_failure_count: 0,
            roundless_cycles: BTreeSet::new(),
            searched_cycles: BTreeSet::new(),
            search_start_s: 0.0,
            previous_cycles: BTreeMap::new(),
            used_cycles: BTreeMap::new(),
            bound_cycles: BTreeSet::new(),
            fetches: BTreeMap::new(),
            corrections: Corrections::default(),
            reports: ReportRecorder::default(),
            health: None,
            events: VecDeque::new(),
        })
    }

    /// Reads the agent's report, and its manifest if that has changed.
    fn follow_agent(
        &mut self,
        source: &mut impl ArchiveSource,
    ) -> Result<(ArchiveReport, Arc<LedgerManifest>), LedgerError> {
        let report = source.read_archive()?;
        // The file names the agent of another mesh as that.
        if self
            .manifest
            .as_ref()
            .is_none_or(|held| held.mesh.get_manifest().get_recovery_key() == report.recovery_key)
        {
            report.log_id.iter().try_for_each(|log_id| self.writer.set_log_id(log_id))?;
        }
        let manifest = match self.manifest.clone().filter(|manifest| report.has_manifest(&manifest.mesh)) {
            Some(manifest) => manifest,
            None => {
                let manifest =
                    Arc::new(LedgerManifest::decode(source.read_manifest()?, &report.recovery_key)?);
                self.writer.cache_manifest(manifest.clone());
                if let Some((former, latest)) = self.manifest.as_ref().zip(self.latest_round.take()) {
                    self.former_holders = list_region_holders(&former.mesh, &latest, &report);
                }
                self.stored_holders = None;
                self.reports.restart_fetch();
                self.health = None;
                self.manifest.insert(manifest).clone()
            }
        };
        self.first_cycle = list_retained_cycles(&manifest.mesh, &report).first().copied().unwrap_or_default();
        self.oldest_cycle =
            self.first_cycle.saturating_sub(count_old_cycles(manifest.mesh.get_policy(), self.first_cycle));
        self.used_cycles = self.used_cycles.split_off(&self.oldest_cycle);
        self.bound_cycles = self.bound_cycles.split_off(&self.oldest_cycle);
        self.roundless_cycles = self.roundless_cycles.split_off(&self.oldest_cycle);
        self.previous_cycles = self.previous_cycles.split_off(&self.oldest_cycle);
        Ok((report, manifest))
    }

    fn synchronize_file(&mut self) -> Result<(), LedgerError> {
        self.writer.synchronize_file(
            self.manifest.as_deref(),
            [self.oldest_cycle, self.first_cycle],
            &mut self.events,
        )?;
        self.health.take_if(|_| self.events.contains(&RecorderEvent::FileReplaced));
        Ok(())
    }

    /// Returns the file's part of `stored_holders`. A switch while no recorder ran may have replaced all holders.
    fn read_stored_holders(&self, registry: &Registry, report: &ArchiveReport) -> Option<Vec<String>> {
        self.writer.get_stored_cycles()?;
        let mut ledger = self.writer.open_ledger(false).ok()?;
        let row = ledger.find_latest_cycle_before(report.manifest_version).ok()?;
        match row.map(|row| ledger.start_replay(registry, row.cycle)) {
            Some(Ok((manifest, replay))) => {
                Some(list_region_holders(&manifest.mesh, replay.get_round(), report))
            }
            Some(Err(LedgerError::Locked)) => None,
            // `verify` reports a cycle that is invalid.
            _ => Some(Vec::new()),
        }
    }

    /// Every site member holds the certificates, so those of the agent's region are asked first.
    fn create_fetch(&self, mesh: &Mesh, report: &ArchiveReport, cycle: u64) -> CycleFetch {
        let (planned, region) = (mesh.get_first_configuration(), find_agent_region(mesh, report));
        let verified =
            self.latest_round.iter().filter_map(|latest| latest.holders.get(&region)).flatten().copied();
        let planned = (planned.get_sites(mesh, region).list_members().into_iter())
            .chain(planned.regions.iter().map(|sites| sites.0[0].members[0]));
        let holders = (list_names(mesh, verified).chain(report.holders.iter().map(|name| name.0.as_str())))
            .chain(list_names(mesh, planned))
            .chain(
                self.former_holders.iter().chain(self.stored_holders.iter().flatten()).map(String::as_str),
            );
        let mut certificates = PartFetch::new(PartKey { cycle, region: None }, holders, &report.device.0);
        certificates.rotate_holders(self.probe_failure_count);
        let has_known_round = self.has_known_round(cycle, report);
        CycleFetch { parts: vec![certificates], verified: None, has_known_round, is_delay_reported: false }
    }

    /// Returns whether `fetch` began before the agent learned of its cycle's round or of a holder, and has had no success.
    fn is_outdated(&self, fetch: &CycleFetch, report: &ArchiveReport) -> bool {
        let Some(part) = fetch.parts.first().filter(|_| fetch.verified.is_none()) else { return false };
        !part.is_due(report.mesh_unix_s)
            && ((!fetch.has_known_round && self.has_known_round(part.key.cycle, report))
                || (report.holders.iter().map(|name| &name.0).chain(self.stored_holders.iter().flatten()))
                    .any(|name| !part.has_holder(name)))
    }

    /// Returns the list of used cycles of the earliest round from which every binding round up to the latest is verified.
    /// A cycle that it lacks has had no binding round unless one of those names it.
    fn find_earliest_used_cycles(&self) -> Option<&UsedCycles> {
        let find_previous = |cycle: &u64| self.previous_cycles.get(cycle).copied();
        let cycles = std::iter::successors(self.latest_round.as_ref()?.binding_cycle, find_previous);
        cycles.take(self.used_cycles.len()).map_while(|cycle| self.used_cycles.get(&cycle)).last()
    }

    /// Returns the cycles, ascending, that the sites may hold and the ledger lacks. It reports those among the
    /// saved ones that had no binding round.
    fn poll_missing_cycles(&mut self, mesh: &Mesh, report: &ArchiveReport) -> Vec<u64> {
        let (saved, mut missing) = (self.writer.list_saved_cycles(), Vec::new());
        let (used_cycles, latest_cycle) = (
            self.find_earliest_used_cycles().cloned(),
            self.latest_round.as_ref().and_then(|latest| latest.binding_cycle),
        );
        // Either the agent's clock is behind, or all were set back, and the cycles before the latest may still get a round.
        let is_latest_ahead = latest_cycle > Some(report.finished_cycle.saturating_add(1));
        let mut cycles = list_retained_cycles(mesh, report);
        // What precedes the ledger's first cycle belongs to another ledger.
        cycles.extend(saved.keys().take(1).flat_map(|first| self.oldest_cycle.max(*first)..self.first_cycle));
        cycles.extend(self.previous_cycles.values().filter(|cycle| **cycle > report.finished_cycle));
        // A decision lists the cycles that have had a binding round, but only those under its own manifest.
        let mut has_earlier_round = false;
        for cycle in cycles {
            let is_used = used_cycles.as_ref().is_none_or(|used_cycles| used_cycles.contains(cycle));
            has_earlier_round |= is_used && used_cycles.is_some();
            let is_under_manifest = has_earlier_round || report.manifest_version == 1;
            let has_round = self.has_known_round(cycle, report);
            if saved.contains_key(&cycle) || (self.roundless_cycles.contains(&cycle) && !has_round) {
                continue;
            }
            if has_round || is_used || !is_under_manifest || Some(cycle) >= latest_cycle {
                missing.push(cycle);
            } else if !is_latest_ahead && saved.range(..cycle).next().is_none() {
                // The list of a later epoch also has the cycles before the mesh's start.
                self.roundless_cycles.extend((!has_earlier_round).then_some(cycle));
            } else if !is_latest_ahead {
                self.roundless_cycles.insert(cycle);
                match self.events.back_mut() {
                    Some(RecorderEvent::NoRound { last_cycle, .. }) if *last_cycle + 1 == cycle => {
                        *last_cycle = cycle
                    }
                    _ => self
                        .events
                        .push_back(RecorderEvent::NoRound { first_cycle: cycle, last_cycle: cycle }),
                }
            }
        }
        let is_probed = |gap: &[u64], index: usize| index.min(gap.len() - 1 - index) < PROBED_GAP_END_COUNT;
        let gaps = missing.chunk_by(|first, second| first + 1 == *second);
        let cycles =
            gaps.flat_map(|gap| gap.iter().enumerate().map(|(index, cycle)| (*cycle, is_probed(gap, index))));
        let is_due = |cycle: u64| {
            cycle + PROBED_GAP_END_COUNT as u64 >= self.first_cycle || self.has_known_round(cycle, report)
        };
        let (due, inner): (Vec<_>, Vec<_>) =
            cycles.partition(|(cycle, is_probed)| *is_probed || is_due(*cycle));
        let searched =
            self.poll_searched_cycle(inner.into_iter().map(|(cycle, _)| cycle), report.mesh_unix_s);
        BTreeSet::from_iter(due.into_iter().map(|(cycle, _)| cycle).chain(searched)).into_iter().collect()
    }

    /// Returns the one of `cycles` that is probed now, until each holder has been asked for it. The order bisects a gap, so a
    /// long run of rounds is found early.
    fn poll_searched_cycle(&mut self, cycles: impl Iterator<Item = u64>, unix_s: f64) -> Option<u64> {
        let unsearched = cycles.filter(|cycle| !self.searched_cycles.contains(cycle));
        let Some(cycle) = unsearched.max_by_key(|cycle| cycle.trailing_zeros()) else {
            if (unix_s - self.search_start_s).abs() >= SEARCH_INTERVAL_S {
                self.searched_cycles.clear();
            }
            return None;
        };
        if self.searched_cycles.is_empty() {
            self.search_start_s = unix_s;
        }
        if self
            .fetches
            .get(&cycle)
            .and_then(|fetch| fetch.parts.first())
            .is_some_and(PartFetch::has_asked_all)
        {
            self.searched_cycles.insert(cycle);
        }
        Some(cycle)
    }

    /// Caches the agent's copy of the manifest with `version`, if it has one, so that the next holder's part verifies.
    fn fetch_former_manifest(
        &mut self,
        source: &mut impl ArchiveSource,
        report: &ArchiveReport,
        version: u32,
    ) -> Result<(), LedgerError> {
        if let Some(manifest) = read_former_manifest(source, report, version)? {
            self.writer.cache_manifest(Arc::new(manifest));
        }
        Ok(())
    }

    fn poll_certificates(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        report: &ArchiveReport,
        fetch: &mut CycleFetch,
        may_use_radio: bool,
    ) -> Result<(), LedgerError> {
        let (cycle, mut unknown_version) = (fetch.parts[0].key.cycle, None);
        let verify_part = |bytes: &[u8]| {
            if bytes.first() == Some(&format1::FORMAT_VERSION) {
                return Err(LedgerError::Invalid(
                    "it has format version 1, so the device needs an upgrade".into(),
                ));
            }
            let version = read_manifest_version(bytes)?;
            let manifest =
                self.writer.read_manifest(version).inspect_err(|_| unknown_version = Some(version))?;
            let replay = manifest.start_replay(registry, cycle, bytes)?;
            // An unfinished copy is accepted only after other holders have been asked, and no later round may name this one.
            self.bound_cycles.insert(cycle);
            Ok((replay, manifest))
        };
        let is_complete = |(replay, _): &(RoundReplay, _)| replay.find_unfinished_stage().is_none();
        let Some((certificates, (replay, manifest))) = fetch.parts[0].poll_part(
            source,
            (report.mesh_unix_s, may_use_radio),
            verify_part,
            is_complete,
        )?
        else {
            return unknown_version
                .map_or(Ok(()), |version| self.fetch_former_manifest(source, report, version));
        };
        let round = replay.get_round();
        self.previous_cycles
            .extend(round.previous_binding_cycle.map(|previous_cycle| (cycle, previous_cycle)));
        self.used_cycles.insert(cycle, round.used_cycles.clone());
        self.bound_cycles.extend(round.previous_binding_cycle.into_iter().chain([cycle]));
        if manifest.get_version() == report.manifest_version
            && self.latest_round.as_ref().is_none_or(|latest| latest.round < round.round)
        {
            // After the clocks were set back, the cycles from this one on may still get a round.
            self.roundless_cycles.split_off(&cycle);
            self.latest_round = Some(round.clone());
        }
        let create_fetch = |(region, holders): (&ZoneId, &Vec<_>)| {
            PartFetch::new(
                PartKey { cycle, region: Some(*region) },
                list_names(&manifest.mesh, holders.iter().copied()),
                &report.device.0,
            )
        };
        fetch.parts = round.holders.iter().map(create_fetch).collect();
        let evidence = Evidence { certificates, regions: Vec::new() };
        fetch.verified = Some(Box::new(RegionFetches { manifest, replay, evidence }));
        Ok(())
    }

    /// Returns whether a certificate, here or at the agent, shows that `cycle` had a binding round.
    fn has_known_round(&self, cycle: u64, report: &ArchiveReport) -> bool {
        self.bound_cycles.contains(&cycle) || report.latest_binding_cycle == Some(cycle)
    }

    /// Polls up to `poll_budget` parts of a cycle, and subtracts their number from it.
    fn poll_parts(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        report: &ArchiveReport,
        fetch: &mut CycleFetch,
        poll_budget: &mut usize,
    ) -> Result<(), LedgerError> {
        let is_refused = |part: &PartFetch| part.is_due(report.mesh_unix_s) && part.has_only_refused_copies();
        if let Some(verified) = &mut fetch.verified
            && fetch.parts.iter().any(is_refused)
            && verified.remove_last_iteration(registry).is_some()
        {
            fetch.parts.iter_mut().for_each(PartFetch::reset_failures);
        }
        let Some(RegionFetches { replay, evidence, .. }) = fetch.verified.as_deref_mut() else {
            if *poll_budget == 0 || !fetch.parts[0].is_due(report.mesh_unix_s) {
                return Ok(());
            }
            *poll_budget -= 1;
            let (cycle, failure_count) = (fetch.parts[0].key.cycle, fetch.parts[0].failure_count);
            // If each new cycle displaced the probed one, a fetch that takes longer than the period would never end.
            let is_known = self.has_known_round(cycle, report);
            let is_paused = cycle < report.finished_cycle
                && self.probe_pause_s.contains(&report.mesh_unix_s)
                && self.reports.is_fetching();
            if !is_known && !is_paused && self.probed_cycle.is_none() {
                (self.probed_cycle, self.probe_start_s) = (Some(cycle), report.mesh_unix_s);
            }
            let is_probed = !is_known && self.probed_cycle == Some(cycle);
            self.poll_certificates((source, registry), report, fetch, is_known || is_probed)?;
            let has_failed = fetch.parts[0].failure_count > failure_count;
            self.probed_cycle.take_if(|probed| *probed == cycle && (is_known || fetch.verified.is_some()));
            if is_probed && has_failed {
                let (now_s, duration_s) = (report.mesh_unix_s, report.mesh_unix_s - self.probe_start_s);
                self.has_probe_failed = true;
                self.probe_pause_s = now_s..now_s + PROBE_PAUSE_FACTOR * duration_s;
            }
            self.probe_failure_count = if self.latest_round.is_some() {
                0
            } else {
                self.probe_failure_count + usize::from(has_failed)
            };
            return Ok(());
        };
        for index in (0..fetch.parts.len()).rev() {
            let part = &mut fetch.parts[index];
            let Some(region) =
                part.key.region.filter(|_| *poll_budget > 0 && part.is_due(report.mesh_unix_s))
            else {
                continue;
            };
            *poll_budget -= 1;
            let verify_part = |bytes: &[u8]| Ok(replay.insert_region(region, bytes)?);
            if let Some((bytes, _)) =
                part.poll_part(source, (report.mesh_unix_s, true), verify_part, |is_complete| *is_complete)?
            {
                evidence.regions.push((region, bytes));
                fetch.parts.remove(index);
            }
        }
        Ok(())
    }

    /// Returns the event for a cycle that is known to have a round, the first time that one of its parts has failed.
    fn report_delay(&self, cycle: u64, fetch: &mut CycleFetch) -> Option<RecorderEvent> {
        // From an epoch on, the list has every cycle since 1970, and so shows nothing.
        let is_listed =
            |latest: &CertifiedRound| latest.used_cycles.contains(cycle) && !latest.used_cycles.contains(0);
        let has_round = fetch.verified.is_some()
            || fetch.has_known_round
            || self.latest_round.as_ref().is_some_and(is_listed);
        let cause = fetch
            .parts
            .iter()
            .find_map(PartFetch::describe_failure)
            .filter(|_| has_round && !fetch.is_delay_reported)?;
        fetch.is_delay_reported = true;
        Some(RecorderEvent::Delayed { cycle, cause })
    }

    /// Returns a key that is highest for the cycle to poll first. Among the cycles after the latest known round, each gets
    /// one holder's answer before any gets another, since they may all lack a round. An earlier one gets its first answer so.
    /// A cycle that leaves a gap in the file precedes those before the file's first, which may predate the mesh.
    fn rank_cycle(&self, cycle: u64, report: &ArchiveReport) -> impl Ord + use<> {
        let failure_count = self
            .fetches
            .get(&cycle)
            .and_then(|fetch| fetch.parts.first())
            .map_or(0, |part| part.failure_count);
        let is_urgent =
            self.probed_cycle == Some(cycle) || (report.finished_cycle == cycle && failure_count == 0);
        let is_after_latest =
            self.latest_round.as_ref().is_some_and(|latest| latest.binding_cycle < Some(cycle));
        (
            report.latest_binding_cycle == Some(cycle),
            is_urgent,
            self.has_known_round(cycle, report),
            is_after_latest.then_some(Reverse(failure_count)),
            self.writer.get_stored_cycles().is_some_and(|stored| stored.range(..cycle).next().is_some()),
            failure_count == 0,
        )
    }

    /// Advances the fetches until one is complete. Corrections proceed only while no fetch does. The polls for past cycles
    /// without a known round do not count: such a cycle may never have had one, and only the probed one uses the radio.
    fn poll_cycles(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        report: &ArchiveReport,
        agent_mesh: &Mesh,
    ) -> Result<(), LedgerError> {
        let mut cycles = self.poll_missing_cycles(agent_mesh, report);
        self.fetches.retain(|cycle, _| cycles.binary_search(cycle).is_ok());
        let has_probe_failed = std::mem::take(&mut self.has_probe_failed);
        self.probed_cycle.take_if(|cycle| has_probe_failed || !self.fetches.contains_key(cycle));
        cycles.sort_by_cached_key(|cycle| self.rank_cycle(*cycle, report));
        // Half of the agent's downloads stay free for another observer.
        let (mut poll_budget, mut speculative_poll_count) = (MAX_DOWNLOAD_COUNT / 2, 0);
        while let Some(cycle) = cycles.pop().filter(|_| poll_budget > 0 && self.writer.has_capacity()) {
            let mut fetch = self
                .fetches
                .remove(&cycle)
                .filter(|fetch| !self.is_outdated(fetch, report))
                .unwrap_or_else(|| self.create_fetch(agent_mesh, report, cycle));
            fetch.parts.iter_mut().for_each(|part| part.is_old = cycle < self.first_cycle);
            let previous_budget = poll_budget;
            let result = self.poll_parts((source, registry), report, &mut fetch, &mut poll_budget);
            if cycle < report.finished_cycle && !self.has_known_round(cycle, report) {
                speculative_poll_count += previous_budget - poll_budget;
            }
            if let Some(verified) = fetch.verified.take_if(|_| fetch.parts.is_empty()) {
                let RegionFetches { manifest, replay, evidence } = *verified;
                self.writer.enqueue_cycle(CycleRecord::from_replay(manifest, cycle, replay, evidence)?);
                return self.synchronize_file();
            }
            let event = self.report_delay(cycle, &mut fetch);
            self.events.extend(event);
            self.fetches.insert(cycle, fetch);
            result?;
        }
        if poll_budget + speculative_poll_count < MAX_DOWNLOAD_COUNT / 2 {
            return Ok(());
        }
        self.corrections.poll_cycles(
            (source, registry),
            (report, self.first_cycle),
            (&self.writer, &mut self.events),
        )
    }

    /// Returns the next event without polling, for a caller whose [`Self::advance_recording`] has failed.
    pub fn take_event(&mut self) -> Option<RecorderEvent> {
        self.events.pop_front()
    }

    /// Polls the file and the agent once, and returns the next event if there is one. After [`LedgerError::Agent`], a
    /// later call continues where this one stopped.
    pub fn advance_recording(
        &mut self,
        source: &mut impl ArchiveSource,
        registry: &Registry,
    ) -> Result<Option<RecorderEvent>, LedgerError> {
        let agent = self.follow_agent(source);
        self.synchronize_file()?;
        let (report, manifest) = agent?;
        if self.stored_holders.is_none()
            && let Some(holders) = self.read_stored_holders(registry, &report)
        {
            self.stored_holders = Some([holders, read_planned_holders(source, &report)?].concat());
        }
        self.poll_cycles((source, registry), &report, &manifest.mesh)?;
        self.reports.poll_reports(
            source,
            (&report, &manifest, self.first_cycle),
            (&mut self.writer, &mut self.events),
        )?;
        (self
            .health
            .get_or_insert_with(|| HealthRecorder::new(&self.writer, &manifest.mesh, self.first_cycle)))
        .poll_health(source, &report, &self.writer, self.reports.is_fetching_histories())?;
        Ok(self.events.pop_front())
    }
}
