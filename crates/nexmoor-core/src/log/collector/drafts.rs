//! One leader's batches of one round: announces each to the root, closes it, has it certified, and offers it to a
//! computing site.
//!
//! The root takes one batch of a region. So each batch unites the pool with the other leaders' batches, or every further
//! leader would cost a further round.

use alloc::collections::BTreeSet;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::FullPoll;
use super::shards::list_followers;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::log::batches::{Batches, build_item};
use crate::log::chunks::Chunk;
use crate::log::find_expired_cycle;
use crate::log::pool::RecordPool;
use crate::log::rank::{find_full_poll_cycle, is_current_full_poll};
use crate::log::time_checks::is_batch_signable;
use crate::manifest::{Committee, Sites};
use crate::pipeline::has_quorum;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::table::{Entry, Table, TableStore};
use crate::time::Duration;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{
    Batch, BatchHeader, ChunkId, ChunkSelection, Dependency, Item, NodeSet, Notice, RequestBody,
    RoundTrigger, Statement, Threshold,
};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// A longer delta goes only to the members that fetch it. The others fetch the decided one after the round.
const MAX_PUSHED_DELTA_BYTES: usize = 200;

/// A closed batch.
struct Draft {
    batch: Batch,
    merged: Vec<Digest>,
    chunks: Vec<(ChunkId, Chunk)>,
    selection: ChunkSelection,
    unheard: NodeSet,
    certified: Option<(Digest, Item)>,
    /// Whether it repeats a table that the signers hold, and so does not count against their limit.
    is_repeated: bool,
    close_time: Instant,
    /// The members of another site that have been asked to build its table.
    followers: Vec<NodeId>,
}

impl Draft {
    fn build_request(&self) -> RequestBody {
        let Batch { round, region, header, .. } = self.batch;
        let (merged, chunks, unheard) = (self.merged.clone(), self.selection.clone(), self.unheard.clone());
        RequestBody::SignBatch { round, region, header, merged, chunks, unheard }
    }
}

/// The records with a trigger that the latest batch lacks.
#[derive(Clone, Copy)]
struct Pending {
    /// Their most urgent trigger.
    trigger: RoundTrigger,
    /// When the first and the latest arrived. Beside more urgent records, those with only a new input do not count.
    times: [Instant; 2],
}

#[derive(Default)]
pub(super) struct Drafts {
    region: ZoneId,
    round: Round,
    /// The most urgent trigger of the round's records.
    trigger: RoundTrigger,
    pending: Option<Pending>,
    /// The trigger that the root has been told of since the latest batch.
    announced_trigger: RoundTrigger,
    /// Whether the root may wait for a batch of this leader.
    is_awaited: bool,
    /// The best certified batch of each leader, the best of all first.
    rivals: Vec<Batch>,
    latest: Option<Draft>,
    /// The digests of the tables of the batches so far.
    tables: BTreeSet<Digest>,
    /// The batches of this round, also of earlier boots.
    count: usize,
    /// The member that has the latest offer.
    summarizer: Option<NodeId>,
    /// The earliest time of the next report that the sites cannot store the latest batch.
    next_report: Instant,
}

/// Returns whether two tables have the same boots and inputs, and without replicas the same present devices. Each poll
/// gets a new record, so their record versions often differ.
fn has_same_content(mesh: &Mesh, first: &Table, second: &Table) -> bool {
    let get_content = |entry: &Entry| {
        let presence = Some(entry.record_round).filter(|_| mesh.get_policy().input_replicas == 0);
        (entry.record_version.boot, entry.input.as_ref().map(|input| input.id), presence)
    };
    first.get_entries().iter().map(get_content).eq(second.get_entries().iter().map(get_content))
}

/// Returns how many batches of a round may answer a trigger. The full poll keeps the rest of those that the signers allow.
fn get_batch_limit(has_full_poll: bool) -> usize {
    TableStore::MAX_TABLES_PER_LEADER - if has_full_poll { 1 } else { 3 }
}

impl Drafts {
    /// Returns the state for the next round of `region`.
    pub fn start_round(&self, runtime: &Runtime, region: ZoneId) -> Self {
        let is_awaited =
            self.is_awaited && (self.announced_trigger > RoundTrigger::None || !self.is_decided(runtime));
        let round = runtime.get_next_round();
        let count = runtime.get_member_state().tables.count_tables(region, round, runtime.environment.node);
        Self { region, round, is_awaited, count, ..Self::default() }
    }

    /// Returns whether the latest decision holds any of this round's batches.
    pub fn has_decided_batch(&self, runtime: &Runtime) -> bool {
        self.tables.iter().any(|table| runtime.get_latest_proposal().tables.contains(table))
    }

    /// Returns whether the latest decision holds the latest batch.
    fn is_decided(&self, runtime: &Runtime) -> bool {
        self.latest
            .as_ref()
            .is_some_and(|draft| runtime.get_latest_proposal().tables.contains(&draft.batch.table))
    }

    /// Starts anew if the latest batch has expired, and returns whether it has.
    pub fn poll_expiry(&mut self, environment: &Environment) -> bool {
        let is_expired = self
            .latest
            .take_if(|draft| find_expired_cycle(environment, draft.close_time).is_some())
            .is_some();
        if is_expired {
            self.clear_trigger();
        }
        is_expired
    }

    pub fn is_certified(&self) -> bool {
        self.latest.as_ref().is_some_and(|draft| draft.certified.is_some())
    }

    /// Returns the trigger of the records that call for another batch.
    pub fn get_pending_trigger(&self) -> Option<RoundTrigger> {
        self.pending.map(|pending| pending.trigger)
    }

    pub fn get_count(&self) -> usize {
        self.count
    }

    /// Returns whether the signers store no further table of this leader in this round.
    pub fn is_exhausted(&self) -> bool {
        self.count >= TableStore::MAX_TABLES_PER_LEADER
    }

    pub fn get_trigger(&self) -> RoundTrigger {
        self.trigger
    }

    /// Returns the tables of the other leaders' full polls since the latest window, and since that of `cycle`.
    pub fn list_other_full_polls<'a>(
        &'a self,
        runtime: &'a Runtime,
        cycle: Option<u64>,
    ) -> impl Iterator<Item = &'a Arc<Table>> {
        let environment = &runtime.environment;
        let others = self.rivals.iter().filter(|batch| batch.header.leader != environment.node);
        others
            .filter(move |batch| is_current_full_poll(environment, &batch.header, cycle))
            .filter_map(|batch| runtime.find_table(self.region, batch.table))
    }

    /// Notes a record with `trigger` that has arrived at `time`.
    pub fn add_trigger(&mut self, time: Instant, trigger: RoundTrigger) {
        if trigger > RoundTrigger::None {
            self.trigger = self.trigger.max(trigger);
            self.pending
                .take_if(|pending| pending.trigger == RoundTrigger::Input && trigger > RoundTrigger::Input);
            let pending = self.pending.get_or_insert(Pending { trigger, times: [time; 2] });
            pending.trigger = pending.trigger.max(trigger);
            if trigger > RoundTrigger::Input || pending.trigger == RoundTrigger::Input {
                pending.times[1] = pending.times[1].max(time);
            }
        }
    }

    /// Forgets the records, which another member has taken over.
    pub fn clear_trigger(&mut self) {
        (self.trigger, self.pending) = (RoundTrigger::None, None);
    }

    pub fn abandon_draft(&mut self) {
        self.latest = None;
    }

    pub fn find_item(&self, runtime: &Runtime, dependency: Dependency) -> Option<Item> {
        let (mesh, draft) = (&runtime.environment.mesh, self.latest.as_ref()?);
        let table = runtime.find_decided_table(self.region).map(|table| &**table);
        match dependency {
            Dependency::Records(id) => {
                Some(draft.chunks.iter().find(|(other, _)| *other == id)?.1.build_reply(
                    mesh,
                    Some(self.round),
                    table,
                ))
            }
            Dependency::Batch(digest) if draft.batch.get_digest(mesh) == digest => {
                Some(draft.certified.as_ref()?.1.clone())
            }
            _ => None,
        }
    }

    /// Takes over the triggers of the certified batches, since the root sees only that of the batch that unites them.
    fn inherit_triggers(&mut self) {
        self.trigger =
            self.rivals.iter().map(|batch| batch.header.trigger).fold(self.trigger, RoundTrigger::max);
    }

    fn list_merged(&self) -> Vec<Digest> {
        self.rivals.iter().map(|batch| batch.table).collect()
    }

    fn send_notice(&mut self, runtime: &mut Runtime, trigger: RoundTrigger) {
        (self.announced_trigger, self.is_awaited) = (trigger, trigger > RoundTrigger::None);
        let time_ms = runtime.environment.get_mesh_time().as_millis() as u64;
        let body = RequestBody::Notice(Notice { region: self.region, time_ms, trigger });
        let request = runtime.sign_request(Digest::default(), body);
        runtime.send_item(Audience::Any, &runtime.get_configuration().list_proposers(), &request);
    }

    /// Withdraws the notice of a batch that will not come.
    pub fn withdraw_notice(&mut self, runtime: &mut Runtime) {
        if self.is_awaited && self.pending.is_none() && self.latest.is_none() {
            self.send_notice(runtime, RoundTrigger::None);
        }
    }

    /// Calls for another batch whenever a certified one arrives and the best lacks something of the others or of `pool`.
    pub fn follow_rivals(
        &mut self,
        runtime: &mut Runtime,
        batches: &Batches,
        pool: &RecordPool,
    ) -> Option<()> {
        runtime.find_decided_table(self.region)?;
        let is_changed =
            core::mem::replace(&mut self.rivals, batches.list_rivals(&runtime.environment)) != self.rivals;
        let best = *self.rivals.first().filter(|_| is_changed && pool.list_records().next().is_some())?;
        let time_ms = runtime.environment.get_mesh_time().as_millis() as u64;
        let united = batches.build_table(runtime, &self.list_merged(), pool.list_records(), time_ms)?;
        self.inherit_triggers();
        let own = self.latest.as_ref().map(|draft| draft.batch);
        let is_best = own.is_some_and(|own| own.table == best.table);
        if self.rivals.len() == 1 && is_best {
            return None;
        }
        if !has_same_content(&runtime.environment.mesh, &united, runtime.find_table(self.region, best.table)?)
            || own.is_some_and(|own| {
                find_full_poll_cycle(&runtime.environment.mesh, &own.header)
                    > find_full_poll_cycle(&runtime.environment.mesh, &best.header)
            })
        {
            // These records have already waited for others, and the scheduled round waits for those of a full poll.
            let has_full_poll = own.is_some_and(|own| own.header.is_full_poll);
            self.add_trigger(
                Instant(0),
                if has_full_poll { RoundTrigger::Straggler } else { self.trigger.max(RoundTrigger::Input) },
            );
        } else if !is_best && self.pending.is_none() && self.is_awaited {
            // Pending records still get a batch, since the other leader may never offer its own.
            self.send_notice(runtime, RoundTrigger::None);
        }
        Some(())
    }

    /// Returns when the records since the latest batch call for another. Inputs wait until they stop arriving, since the
    /// round would otherwise be outdated at once.
    fn find_close_time(
        &self,
        environment: &mut Environment,
        transit_time: Duration,
        has_full_poll: bool,
    ) -> Option<Instant> {
        let Pending { trigger, times: [first, latest] } = self.pending?;
        let is_carried_over = environment.fits_before_scheduled_round()
            && environment.precedes_cycle(if trigger == RoundTrigger::Input { latest } else { first });
        (environment.poll_spare_time() || is_carried_over).then_some(())?;
        let remaining_count = get_batch_limit(has_full_poll).saturating_sub(self.count);
        let quiet_time = transit_time.max(environment.mesh.get_policy().min_round_interval);
        Some(match trigger {
            _ if remaining_count == 0 && self.latest.is_some() => return None,
            // The round may be far off, so the last batches are kept for the final records. A pause in a stream of
            // them, as in a crash loop, may use up one.
            _ if (1..=2).contains(&remaining_count) => latest + quiet_time * 2,
            RoundTrigger::None | RoundTrigger::Input
                if environment.get_due_cycle().is_none() && !is_carried_over =>
            {
                return None;
            }
            RoundTrigger::None | RoundTrigger::Input => latest + quiet_time,
            RoundTrigger::Straggler | RoundTrigger::Recovery => {
                (latest + transit_time / 2).min(first + transit_time * 4)
            }
            RoundTrigger::Client | RoundTrigger::FullPoll if remaining_count == 0 => first,
            RoundTrigger::Client | RoundTrigger::FullPoll => {
                first + environment.timing.get_batch_interval() / 4 * (1 << self.count.saturating_sub(1))
            }
        })
    }

    /// Tells the root of the next batch, and returns whether that is due. `transit_time` is that of the farthest record.
    pub fn poll_trigger(
        &mut self,
        runtime: &mut Runtime,
        transit_time: Duration,
        has_full_poll: bool,
    ) -> bool {
        let Some(time) = self.find_close_time(&mut runtime.environment, transit_time, has_full_poll) else {
            return false;
        };
        let trigger = self.pending.map_or(RoundTrigger::None, |pending| pending.trigger);
        if self.announced_trigger < trigger && trigger < RoundTrigger::Client {
            self.send_notice(runtime, trigger);
        }
        (self.latest.is_none() || self.is_certified())
            && runtime.environment.poll_deadline(Timer::BatchClose, time)
    }

    /// Returns the devices that are present in `table`, although neither `is_confirmed` nor a current full poll has heard them.
    /// Without replicas, the time of a device's answer serves that purpose.
    fn list_unheard(
        &self,
        runtime: &Runtime,
        table: &Table,
        is_confirmed: impl Fn(NodeId) -> bool,
    ) -> NodeSet {
        let (environment, mesh) = (&runtime.environment, &runtime.environment.mesh);
        let current =
            self.rivals.iter().filter(|batch| is_current_full_poll(environment, &batch.header, None));
        let full_polls =
            Vec::from_iter(current.filter_map(|batch| runtime.find_table(self.region, batch.table)));
        let is_unheard = |node: &NodeId| {
            let is_present = |table: &Table| table.get_entry(mesh, *node).record_round == self.round;
            mesh.get_policy().input_replicas > 0
                && is_present(table)
                && !is_confirmed(*node)
                && !full_polls.iter().any(|table| is_present(table))
        };
        mesh.get_zone_nodes(self.region).iter().copied().filter(is_unheard).collect()
    }

    /// Closes a batch of `pool`, all of whose records are in chunks. At the limit, the batch only repeats the best stored
    /// table, so that its trigger starts a round, whose decision resets the limit. In a full poll, only the devices that
    /// `is_confirmed` accepts, and those of the other current full polls, are present.
    pub fn close_batch(
        &mut self,
        runtime: &mut Runtime,
        batches: &Batches,
        pool: &mut RecordPool,
        full_poll: Option<&FullPoll>,
        is_confirmed: impl Fn(NodeId) -> bool,
    ) -> Option<()> {
        let (environment, mut merged) = (&runtime.environment, self.list_merged());
        let is_repeated = full_poll.is_none_or(|full_poll| full_poll.is_closed)
            && self.count >= get_batch_limit(full_poll.is_some());
        if is_repeated {
            merged.truncate(1);
        }
        let closed_ms = environment.get_mesh_time().as_millis() as u64;
        let table =
            batches.build_table(runtime, &merged, pool.list_records().filter(|_| !is_repeated), closed_ms)?;
        let has_inherited = self.rivals[..merged.len()].iter().any(|batch| {
            (is_repeated || batch.header.leader != environment.node)
                && is_current_full_poll(environment, &batch.header, None)
        });
        let is_full_poll = has_inherited
            || (!is_repeated && full_poll.is_some_and(|full_poll| full_poll.is_current(environment)));
        let unheard = match is_full_poll && !is_repeated {
            true => self.list_unheard(runtime, &table, is_confirmed),
            false => NodeSet::default(),
        };
        let table = table.revert_presence(
            &environment.mesh,
            self.region,
            runtime.find_decided_table(self.region)?,
            &unheard,
        );
        self.inherit_triggers();
        let header = BatchHeader {
            leader: environment.node,
            closed_ms,
            depth: self.rivals.iter().map(|batch| batch.header.depth.saturating_add(1)).max().unwrap_or(0),
            is_full_poll,
            trigger: self.trigger,
        };
        let batch = Batch { round: self.round, region: self.region, table: table.get_digest(), header };
        self.tables.insert(batch.table);
        let (chunks, selection) = if is_repeated { Default::default() } else { pool.select_chunks() };
        let followers = list_followers(runtime, self.region);
        let draft = self.latest.insert(Draft {
            followers,
            batch,
            merged,
            chunks,
            selection,
            unheard,
            certified: None,
            is_repeated,
            close_time: environment.now,
        });
        if !draft.followers.is_empty() {
            let request =
                runtime.sign_request(batch.get_digest(&runtime.environment.mesh), draft.build_request());
            runtime.send_item(Audience::Committee, &draft.followers, &request);
        }
        (self.pending, self.count) = (None, self.count + usize::from(!is_repeated));
        (self.announced_trigger, self.is_awaited) = (RoundTrigger::None, self.trigger > RoundTrigger::None);
        let tables = &mut runtime.store.modify_state().member.tables;
        tables.insert_table(Arc::new(table), self.region, self.round, Some(header.leader));
        Some(())
    }

    /// Drops the latest batch if the signers have refused it, and returns whether they have. They have then counted
    /// tables of an earlier boot that this leader's disk lacks.
    pub fn poll_refusal(&mut self, runtime: &Runtime) -> bool {
        let is_refused = |draft: &mut Draft| {
            !draft.is_repeated
                && draft.certified.is_none()
                && runtime.is_call_refused(Topic::SignBatch(self.region))
        };
        let has_refusal = self.latest.take_if(is_refused).is_some();
        if has_refusal {
            self.count = self.count.max(TableStore::MAX_TABLES_PER_LEADER);
            self.add_trigger(Instant(0), self.trigger);
        }
        has_refusal
    }

    /// Drops the latest batch if it is not certified, and either its time is outdated or it merges an expired batch, which
    /// its signers can no longer fetch. Returns whether it has.
    pub fn poll_unsignable_batch(&mut self, runtime: &Runtime, batches: &Batches) -> bool {
        let is_expired = |table: &Digest| batches.find_batch(&runtime.environment.mesh, *table).is_none();
        let is_unsignable = |draft: &mut Draft| {
            draft.certified.is_none()
                && (draft.merged.iter().any(is_expired)
                    || !is_batch_signable(runtime, draft.batch.header.closed_ms))
        };
        let is_dropped = self.latest.take_if(is_unsignable).is_some();
        if is_dropped {
            self.add_trigger(Instant(0), self.trigger);
        }
        is_dropped
    }

    /// Returns whether the latest batch waits for its signers.
    pub fn is_signing(&self) -> bool {
        self.latest.is_some() && !self.is_certified()
    }

    /// Tells the first proposer, once in a phase timeout, while too few sites work to store a batch. No
    /// summary then reaches the root, and only a round can replace the members.
    fn report_failed_sites(&mut self, runtime: &mut Runtime, sites: &Sites) {
        // The member that summarizes a batch learns of its site's failure before the leader.
        let is_first = |site: &Committee| runtime.find_rank(&site.members) == Some(0);
        if self.latest.is_none()
            && (self.rivals.is_empty() || !sites.find_site(runtime.environment.node).is_some_and(is_first))
        {
            return;
        }
        let Runtime { environment, transport, .. } = &*runtime;
        // Until this round's first offer, the call is that of the previous round.
        let is_refused = self.summarizer.is_some() && runtime.has_tried_all(Topic::Offer(self.region));
        let is_suspect = |member| {
            !transport.is_reachable(environment, member)
                || (is_refused && sites.find_index(member) != sites.find_index(environment.node))
        };
        if !environment.mesh.can_replace_members()
            || !runtime.can_reach_council()
            || sites.can_store_table(&environment.mesh, &is_suspect)
        {
            return;
        }
        // A side that cannot settle leaves the repair to its scheduled round.
        let unreachable =
            environment.mesh.get_nodes().filter(|node| !transport.is_reachable(environment, *node));
        if !has_quorum(&environment.mesh, unreachable.count()) {
            return;
        }
        let nodes = sites.list_members().into_iter().filter(|member| is_suspect(*member)).collect();
        if runtime.environment.poll_deadline(Timer::SuspectReport, self.next_report) {
            self.next_report = runtime.environment.now + runtime.environment.timing.get_phase_timeout();
            runtime.environment.poll_deadline(Timer::SuspectReport, self.next_report);
            let request =
                runtime.sign_request(Digest::default(), RequestBody::Suspects { round: self.round, nodes });
            runtime.send_item(Audience::Any, &runtime.partition_proposers().concat(), &request);
        }
    }

    /// Has the closed batch certified, sends it to every site, and asks one to summarize it.
    pub fn advance_draft(
        &mut self,
        runtime: &mut Runtime,
        sites: &Sites,
        threshold: Threshold,
    ) -> Option<()> {
        self.report_failed_sites(runtime, sites);
        let (draft, node) = (self.latest.as_mut()?, runtime.environment.node);
        let (Batch { round, region, .. }, timing) = (draft.batch, runtime.environment.timing);
        let is_other_site =
            |member: &NodeId| sites.0.len() == 1 || sites.find_index(*member) != sites.find_index(node);
        let signers = runtime.list_first_signers(&threshold, node);
        if draft.certified.is_none() {
            let signed =
                runtime.poll_certificate(Topic::SignBatch(region), threshold, &draft.batch, || {
                    draft.build_request()
                })?;
            draft.certified =
                Some((signed.get_digest(&runtime.environment.mesh), build_item(runtime, &signed)?));
        }
        let ((digest, item), previous) = (draft.certified.clone()?, self.summarizer);
        // The members of an only site have computed the table, and only the summary's signers need its certificate.
        let members = match &sites.0[..] {
            [site] => runtime.transport.select_signers(
                &runtime.environment,
                &Threshold::for_region_value(&runtime.environment.mesh, site),
            ),
            _ => sites.list_members(),
        };
        let build_request = || match item {
            Item::Batch(certificate, delta)
                if delta.len() > MAX_PUSHED_DELTA_BYTES && !draft.followers.is_empty() =>
            {
                let builders = [&signers[..], &draft.followers].concat();
                OutboundRequest::new(Audience::Committee, builders, Item::Batch(certificate, Vec::new()))
            }
            item => OutboundRequest::new(Audience::Each, members, item),
        };
        // A member that is cut off gets it when it returns, which is far cheaper than the decided table.
        runtime.rpc.publish_topic(Topic::Batch(region), digest, build_request).record_completion();
        let call = runtime.publish_request(
            Topic::Offer(region),
            digest,
            || RequestBody::Offer { round, region },
            |item| {
                let mut members =
                    Vec::from_iter(sites.list_computing_members().into_iter().filter(is_other_site));
                members.sort_by_key(|member| *member != previous.unwrap_or(node));
                let (work_time, failover_time) = (timing.get_phase_timeout(), timing.get_round_timeout());
                OutboundRequest {
                    policy: RetryPolicy {
                        work_time,
                        failover_time,
                        avoids_detours: true,
                        ..RetryPolicy::DEFAULT
                    },
                    ..OutboundRequest::new(Audience::Any, members, item)
                }
            },
        );
        self.summarizer = call.get_target().or(previous);
        Some(())
    }
}
