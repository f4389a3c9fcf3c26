//! Records every cycle that the replicas still hold and the ledger lacks, newest first.
//!
//! Invariant: nothing is stored that has not been verified and recomputed, so no agent or replica is trusted.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use nexmoor_agent::types::ArchiveReport;
use nexmoor_core::archive::{MAX_DOWNLOAD_COUNT, RETENTION_TIME, RoundReplay};
use nexmoor_core::stage::Registry;
use nexmoor_core::wire::{PartKey, Proposal};
use nexmoor_core::{Mesh, NodeId, ZoneId};
use serde::Serialize;

use crate::fetch::PartFetch;
use crate::ledger::Evidence;
use crate::record::compute_rows;
use crate::{ArchiveSource, CycleRow, Ledger, LedgerError, LedgerManifest};

/// The time between two calls of [`Recorder::advance_recording`].
pub const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// What a recorder has to report.
#[derive(Clone, Debug, PartialEq, Serialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum RecorderEvent {
    /// A cycle is in the ledger.
    Recorded(CycleRow),
    /// A cycle's binding round cannot be fetched now. The recorder keeps trying while the replicas may hold it.
    #[allow(missing_docs)]
    Delayed { cycle: u64, cause: String },
}

/// A cycle whose certificates have been verified.
struct RegionFetches {
    manifest: Arc<LedgerManifest>,
    replay: RoundReplay,
    evidence: Evidence,
}

struct CycleFetch {
    /// The certificates, and after those the regions that have not arrived.
    parts: Vec<PartFetch>,
    verified: Option<Box<RegionFetches>>,
    is_delay_reported: bool,
}

/// The latest round that has been verified under the agent's manifest.
struct LatestRound {
    proposal: Proposal,
    /// Its replicas of the agent's region.
    replicas: Vec<NodeId>,
}

/// Fills a ledger through one agent.
pub struct Recorder {
    ledger: Ledger,
    /// The agent's manifest.
    manifest: Option<Arc<LedgerManifest>>,
    latest_round: Option<LatestRound>,
    fetches: BTreeMap<u64, CycleFetch>,
}

fn find_agent_region(mesh: &Mesh, report: &ArchiveReport) -> ZoneId {
    let node =
        mesh.get_nodes().find(|node| mesh.get_manifest().devices[node.to_index()].name == report.device.0);
    mesh.get_node_region(node.unwrap_or_default())
}

impl Recorder {
    /// Returns a recorder that writes to `ledger`.
    pub fn new(ledger: Ledger) -> Self {
        Self { ledger, manifest: None, latest_round: None, fetches: BTreeMap::new() }
    }

    /// Returns the ledger.
    pub fn get_ledger(&mut self) -> &mut Ledger {
        &mut self.ledger
    }

    fn follow_manifest(
        &mut self,
        source: &mut impl ArchiveSource,
        report: &ArchiveReport,
    ) -> Result<Arc<LedgerManifest>, LedgerError> {
        let is_current = |manifest: &&Arc<LedgerManifest>| {
            (manifest.get_version(), manifest.mesh.get_manifest().get_recovery_key())
                == (report.manifest_version, report.recovery_key)
        };
        if let Some(manifest) = self.manifest.as_ref().filter(is_current) {
            return Ok(manifest.clone());
        }
        self.latest_round = None;
        Ok(self
            .manifest
            .insert(self.ledger.insert_manifest(report.recovery_key, source.read_manifest()?)?)
            .clone())
    }

    /// Every replica holds the certificates, so the nearest are asked first.
    fn create_fetch(&self, mesh: &Mesh, report: &ArchiveReport, cycle: u64) -> CycleFetch {
        let planned = mesh.get_first_configuration();
        let holders = (self.latest_round.iter().flat_map(|round| &round.replicas))
            .chain(&planned.get_terms(mesh, find_agent_region(mesh, report))[0].committee.members)
            .chain(planned.regions.iter().map(|terms| &terms[0].committee.members[0]));
        let certificates = PartFetch::new(PartKey { cycle, region: None }, mesh, holders.copied());
        CycleFetch { parts: vec![certificates], verified: None, is_delay_reported: false }
    }

    /// Returns the cycles, ascending, that the replicas may hold and the ledger lacks.
    fn list_missing_cycles(&self, mesh: &Mesh, report: &ArchiveReport) -> Result<Vec<u64>, LedgerError> {
        let first_cycle = report
            .finished_cycle
            .saturating_sub(RETENTION_TIME.div_duration_f64(mesh.get_policy().period).ceil() as u64);
        let recorded: Vec<u64> = self.ledger.query_rows(
            "SELECT cycle FROM certificates WHERE cycle >= ? ORDER BY cycle",
            [first_cycle],
            |row| row.get(0),
        )?;
        // A decision lists the cycles that have had a binding round, but only those under its own manifest.
        let mut is_under_manifest = report.manifest_version == 1;
        let mut may_have_round = |cycle: u64| {
            self.latest_round.as_ref().is_none_or(|LatestRound { proposal, .. }| {
                is_under_manifest |= proposal.used_cycles.contains(cycle);
                proposal.used_cycles.contains(cycle)
                    || Some(cycle) > proposal.binding_cycle
                    || !is_under_manifest
            })
        };
        Ok((first_cycle..=report.finished_cycle)
            .filter(|cycle| may_have_round(*cycle) && recorded.binary_search(cycle).is_err())
            .collect())
    }

    fn poll_certificates(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        report: &ArchiveReport,
        fetch: &mut CycleFetch,
    ) -> Result<(), LedgerError> {
        let cycle = fetch.parts[0].key.cycle;
        let verify_part = |bytes: &[u8]| {
            let manifest = self.ledger.read_manifest(RoundReplay::read_manifest_version(bytes)?)?;
            Ok((manifest.start_replay(registry, cycle, bytes)?, manifest))
        };
        let Some((certificates, (replay, manifest))) =
            fetch.parts[0].poll_part(source, report.mesh_unix_s, verify_part)?
        else {
            return Ok(());
        };
        let (mesh, proposal) = (&manifest.mesh, replay.get_proposal());
        if manifest.get_version() == report.manifest_version
            && self.latest_round.as_ref().is_none_or(|latest| latest.proposal.round < proposal.round)
        {
            let replicas = replay.list_replicas(find_agent_region(mesh, report));
            self.latest_round = Some(LatestRound { proposal: proposal.clone(), replicas });
        }
        let regions = mesh.get_regions().iter().copied();
        fetch.parts = regions
            .map(|region| {
                PartFetch::new(PartKey { cycle, region: Some(region) }, mesh, replay.list_replicas(region))
            })
            .collect();
        let evidence = Evidence { certificates, regions: Vec::new() };
        fetch.verified = Some(Box::new(RegionFetches { manifest, replay, evidence }));
        Ok(())
    }

    /// Polls up to `poll_budget` parts of a cycle, and subtracts their number from it.
    fn poll_parts(
        &mut self,
        (source, registry): (&mut impl ArchiveSource, &Registry),
        report: &ArchiveReport,
        fetch: &mut CycleFetch,
        poll_budget: &mut usize,
    ) -> Result<(), LedgerError> {
        let Some(RegionFetches { replay, evidence, .. }) = fetch.verified.as_deref_mut() else {
            if *poll_budget == 0 || !fetch.parts[0].is_due(report.mesh_unix_s) {
                return Ok(());
            }
            // Until a decision shows which cycles have had a round, they are tried one by one.
            *poll_budget = if self.latest_round.is_some() { *poll_budget - 1 } else { 0 };
            return self.poll_certificates((source, registry), report, fetch);
        };
        for index in (0..fetch.parts.len()).rev() {
            let part = &mut fetch.parts[index];
            let Some(region) =
                part.key.region.filter(|_| *poll_budget > 0 && part.is_due(report.mesh_unix_s))
            else {
                continue;
            };
            *poll_budget -= 1;
            if let Some((bytes, ())) =
                part.poll_part(source, report.mesh_unix_s, |bytes| Ok(replay.insert_region(region, bytes)?))?
            {
                evidence.regions.push((region, bytes));
                fetch.parts.remove(index);
            }
        }
        Ok(())
    }

    /// Returns the event for a cycle that is known to have a round, the first time that one of its parts has failed.
    fn report_delay(&self, cycle: u64, fetch: &mut CycleFetch) -> Option<RecorderEvent> {
        let has_round = fetch.verified.is_some()
            || self.latest_round.as_ref().is_some_and(|latest| latest.proposal.used_cycles.contains(cycle));
        let cause = fetch
            .parts
            .iter()
            .find_map(PartFetch::describe_failure)
            .filter(|_| has_round && !fetch.is_delay_reported)?;
        fetch.is_delay_reported = true;
        Some(RecorderEvent::Delayed { cycle, cause })
    }

    /// Polls the agent once, and returns the next event if there is one. After [`LedgerError::Agent`], a later call
    /// continues where this one stopped.
    pub fn advance_recording(
        &mut self,
        source: &mut impl ArchiveSource,
        registry: &Registry,
    ) -> Result<Option<RecorderEvent>, LedgerError> {
        let report = source.read_archive()?;
        let agent_mesh = self.follow_manifest(source, &report)?.mesh.clone();
        let cycles = self.list_missing_cycles(&agent_mesh, &report)?;
        self.fetches.retain(|cycle, _| cycles.binary_search(cycle).is_ok());
        // Half of the agent's downloads stay free for another observer.
        let mut poll_budget = MAX_DOWNLOAD_COUNT / 2;
        for cycle in cycles.into_iter().rev() {
            if poll_budget == 0 {
                break;
            }
            let mut fetch =
                self.fetches.remove(&cycle).unwrap_or_else(|| self.create_fetch(&agent_mesh, &report, cycle));
            let result = self.poll_parts((source, registry), &report, &mut fetch, &mut poll_budget);
            if let Some(verified) = fetch.verified.take_if(|_| fetch.parts.is_empty()) {
                let RegionFetches { manifest, replay, evidence } = *verified;
                let (row, devices) = compute_rows(&manifest.mesh, cycle, replay)?;
                self.ledger.insert_cycle(
                    &manifest.mesh.get_manifest().workflow,
                    &row,
                    &devices,
                    &evidence,
                )?;
                return Ok(Some(RecorderEvent::Recorded(row)));
            }
            let event = result.map(|()| self.report_delay(cycle, &mut fetch));
            self.fetches.insert(cycle, fetch);
            if let Some(event) = event? {
                return Ok(Some(event));
            }
        }
        Ok(None)
    }
}
