//! The records and commits that a witness holds, and the verdict on each device that follows from them.
//!
//! A verdict only ever moves up as evidence is added, so witnesses that share their evidence converge.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::protocol::environment::Environment;
use crate::wire::{Commit, Item, Record, Roster, Signable, Signed, Standing};
use crate::{Mesh, NodeId, ZoneId};

/// An honest device signs a second record for one round only after losing its disk, and never a third.
const CONFLICTING_RECORD_COUNT: usize = 3;

const MAX_COMMITS_PER_HOST: usize = 64;

pub(crate) struct HeldRecord {
    pub signed: Arc<Signed<Record>>,
    pub digest: Digest,
    is_valid: bool,
    /// The accused devices whose faults the record proves.
    proven: Vec<NodeId>,
}

/// What the evidence says about one device.
#[derive(Clone, Copy)]
pub(super) enum Verdict<'a> {
    Missing,
    /// `is_replacement` is set if the record supersedes another.
    Counted {
        record: &'a HeldRecord,
        is_replacement: bool,
    },
    Excluded,
}

impl<'a> Verdict<'a> {
    /// Returns a number that grows with the evidence behind the verdict.
    pub fn get_rank(&self) -> u64 {
        match self {
            Self::Missing => 0,
            Self::Counted { is_replacement, .. } => (1 << 24) + u64::from(*is_replacement),
            Self::Excluded => (1 << 24) + 2,
        }
    }

    pub fn get_record(&self) -> Option<&'a Record> {
        if let Self::Counted { record, .. } = self { Some(&record.signed.content) } else { None }
    }

    pub fn get_input(&self) -> Option<&'a [f64]> {
        self.get_record()?.get_input_values()
    }
}

/// Returns the roster of a cell from the verdict on each member.
pub(super) fn build_roster(cell: ZoneId, verdicts: &[Verdict<'_>]) -> Roster {
    let get_standing = |verdict: &Verdict<'_>| match verdict {
        Verdict::Missing => Standing::Missing,
        Verdict::Excluded => Standing::Excluded,
        Verdict::Counted { is_replacement: false, .. } => Standing::Counted,
        Verdict::Counted { is_replacement: true, .. } => Standing::Replaced,
    };
    Roster::encode(cell, verdicts.iter().map(|verdict| (get_standing(verdict), verdict.get_input())))
}

/// Returns the hash of the records beneath a zone, from those of its parts.
pub(super) fn hash_parts(parts: &[Digest]) -> Digest {
    if parts.iter().all(|part| *part == Digest::default()) {
        Digest::default()
    } else {
        Digest::compute("records", parts)
    }
}

#[derive(Default)]
pub(crate) struct Evidence {
    records: BTreeMap<NodeId, Vec<HeldRecord>>,
    commits: BTreeMap<NodeId, Vec<Arc<Signed<Commit>>>>,
}

impl Evidence {
    /// Stores a record whose signature is verified, and returns whether it is new.
    pub fn insert_record(&mut self, environment: &Environment, signed: &Arc<Signed<Record>>) -> bool {
        let Environment { mesh, verifier, .. } = environment;
        let (held, digest) =
            (self.records.entry(signed.content.node).or_default(), signed.content.get_digest(mesh));
        if held.len() >= CONFLICTING_RECORD_COUNT || held.iter().any(|record| record.digest == digest) {
            return false;
        }
        let Record { round, node, failed_tests, .. } = &signed.content;
        let tests = failed_tests.iter().take(mesh.get_neighbors(*node).len());
        let proofs = tests.filter(|test| test.proves_fault(mesh, &**verifier, *round));
        held.push(HeldRecord {
            proven: proofs.map(|test| test.content.node).collect(),
            signed: signed.clone(),
            digest,
            is_valid: signed.content.is_valid(mesh, &**verifier),
        });
        true
    }

    /// Returns the devices of which a record is held.
    pub fn list_signers(&self) -> impl Iterator<Item = NodeId> {
        self.records.keys().copied()
    }

    fn get_records(&self, node: NodeId) -> &[HeldRecord] {
        self.records.get(&node).map_or(&[], Vec::as_slice)
    }

    /// Returns the valid record of `node` with the newest input.
    pub fn get_best_record(&self, node: NodeId) -> Option<&HeldRecord> {
        let valid = self.get_records(node).iter().filter(|record| record.is_valid);
        valid.max_by_key(|record| (record.signed.content.get_input_version(), record.digest))
    }

    /// Returns the record of the same device if its input is newer than that of `record`.
    pub fn find_newer_record(&self, record: &Record) -> Option<&HeldRecord> {
        self.get_best_record(record.node).filter(|held| {
            held.signed.content.get_input_version().filter(|version| version.has_headroom())
                > record.get_input_version()
        })
    }

    /// Removes the valid records that arrived ahead of their round and hold an older input than `earlier` does.
    pub fn remove_outdated_records(&mut self, earlier: &Self) {
        for records in self.records.values_mut() {
            records
                .retain(|held| !held.is_valid || earlier.find_newer_record(&held.signed.content).is_none());
        }
    }

    /// Returns one accusing record for each neighbor that accuses `node`, with a proof if it has one.
    pub fn get_accusations<'a>(
        &'a self,
        mesh: &'a Mesh,
        node: NodeId,
    ) -> impl Iterator<Item = &'a HeldRecord> {
        mesh.get_neighbors(node).iter().filter_map(move |neighbor| {
            self.get_records(neighbor.node)
                .iter()
                .filter(|record| record.signed.content.accused.contains(&node))
                .max_by_key(|record| record.proven.contains(&node))
        })
    }

    /// Returns the verdict on `node` if nothing excludes it.
    pub(super) fn get_record_verdict(&self, node: NodeId) -> Verdict<'_> {
        let is_replacement = self.get_records(node).len() > 1;
        self.get_best_record(node)
            .map_or(Verdict::Missing, |record| Verdict::Counted { record, is_replacement })
    }

    pub(super) fn get_verdict(&self, mesh: &Mesh, node: NodeId) -> Verdict<'_> {
        let records = self.get_records(node);
        let is_same_boot = match records {
            [first, second] => first.signed.content.boot_nonce == second.signed.content.boot_nonce,
            _ => false,
        };
        let has_equivocated = records.len() >= CONFLICTING_RECORD_COUNT || is_same_boot;
        let is_proven = has_equivocated
            || records.iter().any(|record| !record.is_valid)
            || self.get_accusations(mesh, node).any(|record| record.proven.contains(&node));
        if is_proven || self.get_accusations(mesh, node).count() >= 2 {
            return Verdict::Excluded;
        }
        self.get_record_verdict(node)
    }

    /// Returns every record that bears on the verdicts of `cell`.
    pub fn get_cell_records(&self, mesh: &Mesh, cell: ZoneId) -> Vec<Item> {
        let members = mesh.get_zone(cell).members.iter();
        let records =
            members.flat_map(|node| self.get_records(*node).iter().chain(self.get_accusations(mesh, *node)));
        records.map(|record| Item::Record(record.signed.clone())).collect()
    }

    /// Stores a verified commit, and returns whether it is new. Two for one unit already prove a conflict.
    pub fn insert_commit(&mut self, signed: &Arc<Signed<Commit>>) -> bool {
        let Commit { query, zone, host, .. } = signed.content;
        let held: Vec<_> = self.get_commits(query, zone, host).collect();
        if held.len() >= 2 || held.iter().any(|commit| commit.content == signed.content) {
            return false;
        }
        let commits = self.commits.entry(host).or_default();
        commits.truncate(MAX_COMMITS_PER_HOST - 1);
        commits.insert(0, signed.clone());
        true
    }

    pub fn get_commits(
        &self,
        query: Digest,
        zone: ZoneId,
        host: NodeId,
    ) -> impl Iterator<Item = &Arc<Signed<Commit>>> {
        let commits = self.commits.get(&host).into_iter().flatten();
        commits.filter(move |commit| commit.content.query == query && commit.content.zone == zone)
    }

    pub fn remove_commits(&mut self, query: Digest) {
        self.commits.values_mut().for_each(|commits| commits.retain(|commit| commit.content.query != query));
        self.commits.retain(|_, commits| !commits.is_empty());
    }
}
