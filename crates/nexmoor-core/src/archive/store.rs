//! A device's archive. Every site member that follows a round until it ends or is replaced keeps a copy of its parts.
//!
//! It is served from memory. The driver gets each change as an [`ArchiveWrite`], and returns those after a restart.

use alloc::borrow::Cow;
use alloc::collections::{BTreeMap, VecDeque};
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::binding::BindingLog;
use super::log::{LogEntry, decode_entries, encode_entry};
use super::old_rounds::OldRounds;
use super::{
    ArchiveWrite, CHUNK_BYTES, LogKind, MAX_ARCHIVE_BYTES, MAX_FORMER_MANIFEST_BYTES, MAX_MANIFEST_COUNT,
    RETENTION_TIME, StoredArchive, get_chunk_interval,
};
use crate::crypto::encode_value;
use crate::delivery::{Accounts, History, Replica, bundle_reports, get_write_interval};
use crate::environment::Environment;
use crate::health::Health;
use crate::manifest::SignedManifest;
use crate::pipeline::{Computations, EncodedPart, RoundCapture};
use crate::runtime::Runtime;
use crate::wire::{Chunk, Item, PartKey};
use crate::{Answer, Instant, Mesh, NodeId};

/// The chunks that may be sent at once after a pause.
const MAX_BURST_CHUNK_COUNT: u32 = 32;
/// Beyond this size, the oldest parts expire. The rest of [`MAX_ARCHIVE_BYTES`] holds them until they are written.
const MAX_UNEXPIRED_BYTES: usize = MAX_ARCHIVE_BYTES / 8 * 7;

struct Part {
    content: EncodedPart,
    expiry: Instant,
    is_saved: bool,
}

#[derive(Default)]
pub(crate) struct Archive {
    /// Oldest first. The provisional ones are those of earlier boots.
    parts: VecDeque<Part>,
    has_unsaved_parts: bool,
    old_rounds: OldRounds,
    /// The provisional parts of this boot that the driver has not taken yet.
    provisional_parts: BTreeMap<PartKey, EncodedPart>,
    capture: RoundCapture,
    pub binding: BindingLog,
    pub replica: Replica,
    pub history: History,
    /// The running manifest, and whether the driver has taken it.
    running_manifest: Option<(Arc<SignedManifest>, bool)>,
    /// Oldest first, each with its expiry.
    former_manifests: Vec<(Arc<SignedManifest>, Instant)>,
    /// When the chunks sent so far are within the rate limit.
    budget_time: Option<Instant>,
}

impl Archive {
    /// Returns the empty archive of the boot with the random id `boot`.
    pub fn new(boot: [u8; 6]) -> Self {
        Self { replica: Replica::new(boot), ..Self::default() }
    }

    pub fn count_bytes(&self) -> usize {
        self.parts.iter().map(|part| size_of::<Part>() + part.content.bytes.len()).sum::<usize>()
            + self.old_rounds.count_bytes()
    }

    /// Stores `content`, unless the stored version of that part states at least as much.
    fn insert_part(&mut self, now: Instant, mut content: EncodedPart, is_saved: bool) {
        let get_rank = |part: &EncodedPart| (part.phase_result_count, part.is_final);
        self.parts
            .retain(|part| part.content.key != content.key || get_rank(&part.content) >= get_rank(&content));
        if self.parts.iter().all(|part| part.content.key != content.key) {
            content.bytes.shrink_to_fit();
            self.has_unsaved_parts |= !is_saved;
            self.parts.push_back(Part { content, expiry: now + RETENTION_TIME, is_saved });
            let mut byte_count = 0;
            for part in self.parts.iter_mut().rev() {
                byte_count += size_of::<Part>() + part.content.bytes.len();
                part.expiry =
                    if byte_count > MAX_UNEXPIRED_BYTES { part.expiry.min(now) } else { part.expiry };
            }
            while byte_count > MAX_ARCHIVE_BYTES
                && let Some(oldest) = self.parts.pop_front()
            {
                byte_count -= size_of::<Part>() + oldest.content.bytes.len();
            }
        }
    }

    /// Returns the write that moves the cycle of the oldest part out of memory, if that part has expired.
    fn poll_expired_round(&mut self, environment: &Environment) -> Option<ArchiveWrite> {
        let cycle = self.parts.front().filter(|part| environment.now >= part.expiry)?.content.key.cycle;
        let is_expired = |part: &Part| part.content.key.cycle == cycle;
        let parts =
            self.parts.iter().filter(|part| is_expired(part)).map(|part| part.content.clone()).collect();
        self.parts.retain(|part| !is_expired(part));
        self.old_rounds.build_write(environment, cycle, parts)
    }

    /// Stores the parts of the binding rounds that have become complete or have been replaced, and the device's older entries.
    pub fn store_rounds(&mut self, runtime: &Runtime, computations: &Computations) {
        self.history.build_pages(&runtime.environment, &runtime.get_device_state().accounts);
        let now = runtime.environment.now;
        for part in self.capture.poll_parts(runtime, computations) {
            self.provisional_parts.remove(&part.key);
            if part.is_final {
                self.insert_part(now, part, false);
            } else {
                self.provisional_parts.insert(part.key, part);
            }
        }
        // The latest ones have the addresses of neighbors that have been off since.
        let older_count = self.former_manifests.len().saturating_sub(MAX_MANIFEST_COUNT - 1);
        self.former_manifests.extract_if(..older_count, |(_, expiry)| now >= *expiry).for_each(drop);
    }

    /// Keeps the previous running manifest for [`RETENTION_TIME`], since its cycles may not be recorded yet.
    pub fn set_running_manifest(&mut self, now: Instant, manifest: &Arc<SignedManifest>) {
        self.old_rounds.drop_deferred_fetches();
        if let Some((former, _)) = self.running_manifest.replace((manifest.clone(), false)) {
            self.insert_former_manifest(now, former);
        }
    }

    fn insert_former_manifest(&mut self, now: Instant, manifest: Arc<SignedManifest>) {
        if self.find_manifest(manifest.get_header().version.into()).is_none() {
            self.former_manifests.push((manifest, now + RETENTION_TIME));
            self.former_manifests.sort_by_key(|(manifest, _)| manifest.get_header().version);
            while self.former_manifests.len() >= MAX_MANIFEST_COUNT
                && self.list_former_manifests().map(|manifest| manifest.get_bytes().len()).sum::<usize>()
                    > MAX_FORMER_MANIFEST_BYTES
            {
                self.former_manifests.remove(0);
            }
        }
    }

    pub fn list_former_manifests(&self) -> impl Iterator<Item = &Arc<SignedManifest>> {
        self.former_manifests.iter().map(|(manifest, _)| manifest)
    }

    pub fn find_manifest(&self, version: u64) -> Option<&Arc<SignedManifest>> {
        let former = self.list_former_manifests();
        let mut manifests = self.running_manifest.iter().map(|(manifest, _)| manifest).chain(former);
        manifests.find(|manifest| u64::from(manifest.get_header().version) == version)
    }

    /// Adds what earlier boots have written. It expires [`RETENTION_TIME`] from now, since the clock may have been reset.
    pub fn restore_archive(&mut self, environment: &Environment, mut stored: StoredArchive) {
        let (mut changes, mut format1_changes) = (Vec::new(), Vec::new());
        for entry in stored.logs.iter_mut().flat_map(|log| decode_entries(environment, log)) {
            match entry {
                LogEntry::Part(part) => self.insert_part(environment.now, part, true),
                LogEntry::Reserved => {}
                LogEntry::Binding(binding) => self.binding.restored = Some(binding),
                LogEntry::Format1Replica(change) => format1_changes.push(change),
                LogEntry::Replica(change) => changes.push(change),
                LogEntry::History(page) => self.history.insert_page(environment, page),
            }
        }
        self.old_rounds.file_sizes.extend(stored.old_rounds);
        self.replica.restore_changes(environment.get_mesh_time(), changes, format1_changes);
        stored
            .manifests
            .into_iter()
            .for_each(|manifest| self.insert_former_manifest(environment.now, manifest));
    }

    /// Returns, once, the binding answers of the current cycle that an earlier boot held under a former manifest, and the
    /// mesh of their ids. `latest_cycle` is the latest one that the running log has bound.
    pub fn take_former_binding(
        &mut self,
        environment: &Environment,
        latest_cycle: Option<u64>,
    ) -> Option<(Arc<Mesh>, Vec<Answer>)> {
        let stored = self.binding.restored.take_if(|stored| {
            stored.manifest_version < environment.mesh.get_manifest().version
                && stored.cycle == environment.get_cycle_position().cycle
                && latest_cycle < Some(stored.cycle)
        })?;
        let mesh = Mesh::new(self.find_manifest(stored.manifest_version.into())?.to_manifest().ok()?).ok()?;
        let answers = stored.into_answers(&mesh)?;
        Some((Arc::new(mesh), answers))
    }

    /// Returns what has changed since the previous call, whose write must have ended.
    pub fn poll_write(&mut self, environment: &Environment, accounts: &mut Accounts) -> Option<ArchiveWrite> {
        let build_write = |kind, entries: Vec<LogEntry>| {
            let bytes = Vec::from_iter(entries.iter().flat_map(|entry| encode_entry(environment, entry)));
            (!bytes.is_empty()).then_some(ArchiveWrite::Log(kind, bytes))
        };
        let pages = self.history.take_unsaved_pages(accounts);
        if let Some(write) = build_write(LogKind::History, pages.into_iter().map(LogEntry::History).collect())
        {
            return Some(write);
        }
        let changes = self.replica.take_changes(environment.now, get_write_interval(&environment.mesh));
        if let Some(write) =
            build_write(LogKind::Reports, changes.into_iter().map(LogEntry::Replica).collect())
        {
            return Some(write);
        }
        let mut entries = Vec::from_iter(self.binding.unsaved.take().map(LogEntry::Binding));
        entries.extend(core::mem::take(&mut self.provisional_parts).into_values().map(LogEntry::Part));
        if core::mem::take(&mut self.has_unsaved_parts) {
            for part in self.parts.iter_mut().filter(|part| !part.is_saved) {
                part.is_saved = true;
                entries.push(LogEntry::Part(part.content.clone()));
            }
        }
        if let Some(write) = build_write(LogKind::Rounds, entries) {
            return Some(write);
        }
        if let Some((manifest, is_saved @ false)) = &mut self.running_manifest {
            *is_saved = true;
            return Some(ArchiveWrite::Manifest(manifest.clone()));
        }
        self.poll_expired_round(environment)
    }

    /// Returns a cycle whose file a request waits for.
    pub fn poll_read(&self) -> Option<u64> {
        self.old_rounds.poll_read()
    }

    /// Returns whether [`Self::find_part`] needs a read of the driver for `key`, and has that started.
    pub fn request_read(&mut self, key: PartKey) -> bool {
        self.old_rounds.request_read(key) && self.parts.iter().all(|part| part.content.key != key)
    }

    /// Takes the file that [`Self::poll_read`] has named, and answers the fetches that have waited for it.
    pub fn handle_old_round(&mut self, runtime: &mut Runtime, health: &Health, cycle: u64, bytes: Vec<u8>) {
        for (requester, key, index) in self.old_rounds.handle_read(&runtime.environment, cycle, bytes) {
            self.send_chunk(runtime, health, requester, (key, index));
        }
        runtime.environment.request_pass();
    }

    /// Returns the part `key`.
    pub fn find_part(&mut self, runtime: &Runtime, health: &Health, key: PartKey) -> Option<Cow<'_, [u8]>> {
        let environment = &runtime.environment;
        if let Some(bytes) = health.find_part(environment, key) {
            return Some(bytes.into());
        }
        if key.region == Some(PartKey::REPORT_INDEX_REGION) {
            let schedule = (environment.get_mesh_time(), environment.mesh.get_policy().period);
            return Some(encode_value(&self.replica.read_index_page(key.cycle, schedule)).into());
        }
        if key.region == Some(PartKey::HISTORY_REGION) {
            let reports = self.history.sign_reports(
                environment,
                &runtime.get_device_state().accounts,
                key.cycle,
                usize::MAX,
            );
            return Some(encode_value(&reports).into());
        }
        if key.region == Some(PartKey::REPORT_REGION) {
            return Some(encode_value(&self.replica.select_reports(key.cycle)).into());
        }
        if key.region == Some(PartKey::BUNDLE_REGION) {
            return Some(encode_value(&bundle_reports(self.replica.select_reports(key.cycle))).into());
        }
        let recent = self.parts.iter().map(|part| &part.content).find(|part| part.key == key);
        let part = recent.or_else(|| self.old_rounds.find_part(key))?;
        // Within its cycle, a round may still finish after a restart.
        (part.is_final || key.cycle != environment.get_cycle_position().cycle)
            .then_some(Cow::Borrowed(&part.bytes))
    }

    /// Sends `requester` one chunk. A request past the rate limit is dropped, and its sender repeats it.
    pub fn handle_fetch(
        &mut self,
        runtime: &mut Runtime,
        health: &Health,
        requester: NodeId,
        (key, index): (PartKey, u16),
    ) {
        let (now, interval) = (runtime.environment.now, get_chunk_interval(&runtime.environment.mesh));
        let budget_time = self.budget_time.map_or(now, |time| time.max(now));
        if budget_time > now + interval * MAX_BURST_CHUNK_COUNT {
            return;
        }
        self.budget_time = Some(budget_time + interval);
        match self.request_read(key) {
            true => self.old_rounds.defer_fetch((requester, key, index)),
            false => self.send_chunk(runtime, health, requester, (key, index)),
        }
    }

    fn send_chunk(
        &mut self,
        runtime: &mut Runtime,
        health: &Health,
        requester: NodeId,
        (key, index): (PartKey, u16),
    ) {
        let part = self.find_part(runtime, health, key).unwrap_or_default();
        let mut chunks = part.chunks(CHUNK_BYTES);
        let (chunk_count, bytes) = (chunks.len() as u16, chunks.nth(index.into()).unwrap_or_default().into());
        runtime.send_reply(requester, &Item::Chunk(Chunk { key, index, chunk_count, bytes }));
    }
}
