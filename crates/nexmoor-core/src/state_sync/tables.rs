//! Fetches the tables that a site member needs and lacks, from the nearest member that holds them.

use alloc::sync::Arc;
use alloc::vec::Vec;

use super::Fetch;
use super::backups::list_backup_members;
use crate::crypto::Digest;
use crate::environment::Environment;
use crate::manifest::Configuration;
use crate::rpc::Topic;
use crate::runtime::{Runtime, Verdict};
use crate::table::Table;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Dependency, Item, UsedCycles};
use crate::{Instant, Mesh, NodeId, Round, ZoneId};

/// Returns the members that may hold the state of `region`, in the order in which they are asked: this device's own site,
/// the other sites, the backups, and then the former members, which may not have been superseded yet.
fn list_region_holders(runtime: &Runtime, region: ZoneId) -> Vec<NodeId> {
    let (mesh, node) = (&runtime.environment.mesh, runtime.environment.node);
    let list_members = |configuration: &Configuration| {
        let sites = configuration.get_sites(mesh, region);
        [
            sites.find_site(node).map_or_else(Vec::new, |site| site.members.clone()),
            sites.list_computing_members(),
            list_backup_members(mesh, configuration, region),
        ]
        .concat()
    };
    let configurations = runtime.get_chain().list_configurations(mesh);
    configurations.flat_map(|(_, configuration)| list_members(configuration)).collect()
}

pub(crate) struct TableSync {
    region: ZoneId,
    entry_count: usize,
    /// The tables that are being fetched, each with the round that names it.
    lacking: Vec<(Digest, Round)>,
    /// The last two decided tables that this member has held, the later one first. Fetches use them as the base of a delta.
    decided: [Option<Arc<Table>>; 2],
    /// Whether this member has been asked for work since a table has been lacking.
    pub is_urgent: bool,
    /// Since when a spare member has been free to fetch.
    idle_since: Option<Instant>,
    /// Since when a spare member has lacked a table without interruption.
    lacking_since: Option<Instant>,
}

impl TableSync {
    pub fn new(mesh: &Mesh, region: ZoneId) -> Self {
        Self {
            region,
            entry_count: mesh.get_zone_nodes(region).len(),
            lacking: Vec::new(),
            decided: [None, None],
            is_urgent: false,
            idle_since: None,
            lacking_since: None,
        }
    }

    /// Notes which of the `needed` tables are not stored, and stores the blank ones.
    pub fn update_needs(&mut self, runtime: &mut Runtime, needed: impl Iterator<Item = (Digest, Round)>) {
        if let Some(table) =
            runtime.find_decided_table(self.region).filter(|table| self.decided[0].as_ref() != Some(table))
        {
            self.decided = [Some(table.clone()), self.decided[0].take()];
        }
        let previous = core::mem::take(&mut self.lacking);
        let absent =
            Vec::from_iter(needed.filter(|(digest, _)| runtime.find_table(self.region, *digest).is_none()));
        for (digest, round) in absent {
            if !previous.contains(&(digest, round))
                && let Some(table) = Table::find_blank(self.entry_count, digest)
            {
                let tables = &mut runtime.store.modify_state().member.tables;
                tables.insert_table(Arc::new(table), self.region, round, None);
            } else {
                self.lacking.push((digest, round));
            }
        }
        self.is_urgent &= !self.lacking.is_empty();
        self.lacking_since.take_if(|_| self.lacking.is_empty());
    }

    /// Returns the table with `digest` as its difference from the decided one whose digest starts with `base`.
    pub fn find_delta(&self, runtime: &Runtime, digest: Digest, base: [u8; 4]) -> Option<Item> {
        let base = self.decided.iter().flatten().find(|table| table.get_digest().to_prefix() == base)?;
        Some(Item::TableDelta(digest, runtime.find_table(self.region, digest)?.encode_delta(base)))
    }

    /// Returns whether this member is fetching the table of `dependency` itself, and so answers `requester`, a later member of its
    /// site, once that has arrived. After a refusal, that member would ask again only a timeout later.
    pub fn is_fetching_for(&self, runtime: &Runtime, requester: NodeId, dependency: Dependency) -> bool {
        let (Dependency::Table(id) | Dependency::TableDelta(id, _)) = dependency else { return false };
        let (configuration, node) = (runtime.get_configuration(), runtime.environment.node);
        let site = configuration.get_sites(&runtime.environment.mesh, self.region).find_site(node);
        let mut later = site.into_iter().flat_map(|site| &site.members).skip_while(|member| **member != node);
        let has_call = |is_in_site| runtime.rpc.find_call(Topic::SpareFetch(id, is_in_site)).is_some();
        // Another region's site may order the same two members in reverse, and each would then wait for the other.
        later.any(|member| *member == requester)
            && self.lacking.iter().any(|(digest, _)| *digest == id)
            && runtime.find_table(self.region, id).is_none()
            && (has_call(false) || has_call(true))
    }

    /// Returns whether this member has yet to hold a table, in a site that this cycle's move may have added. Only the leader
    /// of such a site fetches the whole table from afar, and passes it on.
    fn is_moving(&self, runtime: &Runtime) -> bool {
        let cycle = runtime.environment.get_cycle_position().cycle;
        self.decided[0].is_none()
            && runtime
                .get_configuration()
                .relocation
                .as_ref()
                .is_some_and(|relocation| relocation.cycle == cycle)
    }

    /// Stores the table in `bytes` if it is a lacking one.
    pub fn handle_table(
        &mut self,
        runtime: &mut Runtime,
        digest: Digest,
        bytes: &[u8],
        is_delta: bool,
    ) -> Verdict {
        let Some(round) =
            self.lacking.iter().filter(|(other, _)| *other == digest).map(|(_, round)| *round).max()
        else {
            return Verdict::Done;
        };
        let patched =
            self.decided.iter().flatten().filter(|_| is_delta).filter_map(|base| base.apply_delta(bytes));
        let whole = (!is_delta).then(|| Table::decode_entries(self.entry_count, bytes)).flatten();
        let Some(table) = patched.chain(whole).find(|table| table.get_digest() == digest) else {
            return Verdict::Garbled;
        };
        let (configuration, node) = (runtime.get_configuration(), runtime.environment.node);
        if let Some(site) = configuration.get_sites(&runtime.environment.mesh, self.region).find_site(node)
            && self.is_moving(runtime)
            && runtime.select_leader(&site.members) == Some(node)
        {
            let others = Vec::from_iter(site.members.iter().copied().filter(|member| *member != node));
            runtime.send_item(Audience::Committee, &others, &Item::Table(digest, table.encode_entries()));
        }
        runtime.store.modify_state().member.tables.insert_table(Arc::new(table), self.region, round, None);
        Verdict::Done
    }

    /// Returns whether a spare member leaves the radio to the rounds. A table is the longest item, and is outdated if it
    /// arrives after the next decision.
    fn poll_pause(&mut self, runtime: &mut Runtime) -> bool {
        let has_bound_cycle = runtime.get_latest_proposal().used_cycles != UsedCycles::default();
        let Runtime { environment, transport, .. } = runtime;
        let (start, position) =
            (*self.lacking_since.get_or_insert(environment.now), environment.get_cycle_position());
        // The first table is never outdated, since it has the boots, which are half of every later one.
        let is_time_left = !position.is_in_window
            && position.elapsed + environment.timing.get_local_timeout() < position.period;
        let is_round_near = !environment.fits_before_scheduled_round()
            && (has_bound_cycle || !is_time_left)
            && (position.is_in_window || position.elapsed * 2 > position.period + position.window);
        let congestion_end = environment.congestion.excuse_wait(start, position.period);
        transport.poll_binding_round(environment)
            || is_round_near
            || !environment.poll_deadline(Timer::SpareTableFetch, congestion_end)
    }

    /// Also asks for any later decision, since every member has then deleted the table.
    pub fn advance_fetches(&mut self, runtime: &mut Runtime) {
        // In a region of several shards, most members lack the table of each binding round, and no answer waits for them.
        let is_idle = !self.is_urgent && runtime.environment.mesh.get_region_shards(self.region).len() > 1;
        let is_spare = is_idle && self.decided[0].is_some();
        if self.lacking.is_empty() || (is_spare && self.poll_pause(runtime)) {
            self.idle_since = None;
            return;
        }
        // The first member of a site brings the table there, and the others get it from that member.
        let (configuration, node) = (runtime.get_configuration(), runtime.environment.node);
        let site = configuration.get_sites(&runtime.environment.mesh, self.region).find_site(node);
        let Environment { mesh, timing, now, .. } = &runtime.environment;
        let leader = site.and_then(|site| runtime.select_leader(&site.members));
        let is_later = site.is_some() && leader != Some(node);
        // The regions fetch in turn, since their third sites share the center's relays, and colliding frames are sent many times.
        let (index, count) = (mesh.find_region_index(self.region).unwrap_or(0), mesh.get_regions().len());
        let (start, position) =
            (*self.idle_since.get_or_insert(*now), runtime.environment.get_cycle_position());
        // The last fetch starts within a third of the time that is left until the next window.
        let remaining = position.period.saturating_sub(position.elapsed) + (*now - start);
        let turn = timing.get_local_timeout().min(remaining / (3 * count as u32));
        let rank = site.and_then(|site| runtime.find_rank(&site.members)).unwrap_or(0);
        let delay = turn * index as u32 + timing.get_timeout(0) / 2 * rank;
        let is_moving = self.is_moving(runtime);
        let time = start + if is_moving { timing.get_round_timeout() } else { delay };
        if (is_spare || (is_moving && is_later))
            && !runtime.environment.poll_deadline(Timer::SpareTableFetch, time)
        {
            return;
        }
        // An adjacent earlier member relieves the leader, which would otherwise send every copy.
        let members = site.map_or_else(Vec::new, |site| {
            runtime.transport.list_reachable(&runtime.environment, &site.members)
        });
        let earlier = members.into_iter().take_while(|member| *member != node);
        let source =
            earlier.filter(|member| runtime.environment.mesh.are_neighbors(node, *member)).last().or(leader);
        // A source that refuses is usually still fetching, and each member's own copy would share that route.
        let leader_end = time + runtime.environment.timing.get_round_timeout() * 2;
        let source = source.filter(|_| {
            is_idle
                && !is_moving
                && is_later
                && !runtime.environment.poll_deadline(Timer::SpareTableFetch, leader_end)
        });
        let base = self.decided[0].as_ref().map(|base| base.get_digest().to_prefix());
        let is_background = is_idle && !is_moving;
        let mut lacking = self.lacking.clone();
        lacking.sort_by_key(|(_, round)| core::cmp::Reverse(*round));
        for (id, _) in lacking {
            let table = base.map_or(Dependency::Table(id), |base| Dependency::TableDelta(id, base));
            let dependencies = Vec::from([runtime.describe_lacking_decision(), table]);
            let (topic, holders) = match source {
                Some(source) => (Topic::SpareFetch(id, true), Vec::from([source])),
                None if is_background => {
                    (Topic::SpareFetch(id, false), list_region_holders(runtime, self.region))
                }
                None => (Topic::Fetch(id), list_region_holders(runtime, self.region)),
            };
            let is_refused =
                Fetch { id, dependencies, holders, data: Vec::new() }.publish_topic(runtime, topic);
            // An earlier table is either outdated once the latest has arrived, or a short difference from it.
            if is_background && (!is_refused || source.is_some()) {
                break;
            }
            // A repetition would queue a second copy behind the first.
            if let Some(call) = runtime.rpc.get_call(topic).filter(|_| is_moving) {
                call.record_progress(time);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::storage::{Store, StoredState};

    #[test]
    fn a_member_defers_no_fetch_of_another_regions_table() {
        let mut runtime = Runtime::new(Environment::for_ring(7), Store::new(StoredState::default()));
        let mesh = runtime.environment.mesh.clone();
        let members = mesh.get_first_configuration().regions[0].0[0].members.clone();
        runtime.environment.node = members[0];
        let (own_id, other_id) = (Digest([1; 20]), Digest([2; 20]));
        let mut tables = TableSync::new(&mesh, mesh.get_regions()[0]);
        tables.update_needs(&mut runtime, [(own_id, Round(1))].into_iter());
        let is_deferred = [own_id, other_id].map(|id| {
            let dependency = Dependency::Table(id);
            Fetch { id, dependencies: Vec::from([dependency]), holders: members.clone(), data: Vec::new() }
                .publish_topic(&mut runtime, Topic::SpareFetch(id, true));
            tables.is_fetching_for(&runtime, members[1], dependency)
        });
        assert_eq!(is_deferred, [true, false]);
    }
}
