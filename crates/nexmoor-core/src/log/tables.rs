//! Fetches the tables that a site member needs and lacks, from the nearest member that holds them.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::{Runtime, Verdict};
use crate::table::Table;
use crate::transport::Audience;
use crate::wire::{Dependency, Item};
use crate::{Mesh, Round, ZoneId};

pub(crate) struct TableFetcher {
    region: ZoneId,
    entry_count: usize,
    /// The tables that are being fetched, each with the round that names it.
    lacking: Vec<(Digest, Round)>,
    /// The last two decided tables that this member has held, the later one first. Fetches use them as the base of a delta.
    decided: [Option<Arc<Table>>; 2],
    /// Whether this member has been asked for work since a table has been lacking.
    pub is_urgent: bool,
}

impl TableFetcher {
    pub fn new(mesh: &Mesh, region: ZoneId) -> Self {
        Self {
            region,
            entry_count: mesh.get_zone_nodes(region).len(),
            lacking: Vec::new(),
            decided: [None, None],
            is_urgent: false,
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
    }

    /// Returns the table with `digest` as its difference from the decided one whose digest starts with `base`.
    pub fn find_delta(&self, runtime: &Runtime, digest: Digest, base: [u8; 4]) -> Option<Item> {
        let base = self.decided.iter().flatten().find(|table| table.get_digest().to_prefix() == base)?;
        Some(Item::TableDelta(digest, runtime.find_table(self.region, digest)?.encode_delta(base)))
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
        runtime.store.modify_state().member.tables.insert_table(Arc::new(table), self.region, round, None);
        Verdict::Done
    }

    /// Asks the own site, then the others, and then the former members, which may not have been superseded yet. It also asks for
    /// any later decision, since every member has then deleted the table.
    pub fn advance_fetches(&self, runtime: &mut Runtime) {
        // In a region of several shards, most members lack the table of each binding round, and no answer waits for them.
        let is_spare = !self.is_urgent
            && self.decided[0].is_some()
            && runtime.environment.mesh.get_region_shards(self.region).len() > 1
            && runtime.environment.get_due_cycle().is_some();
        if self.lacking.is_empty()
            || (is_spare && runtime.transport.poll_binding_round(&mut runtime.environment))
        {
            return;
        }
        let decision = runtime.describe_lacking_decision();
        let Runtime { environment, rpc, store, .. } = runtime;
        let (mesh, node) = (&environment.mesh, environment.node);
        for (digest, _) in &self.lacking {
            rpc.publish_topic(Topic::FetchTable(*digest), *digest, || {
                let mut holders = Vec::new();
                for (_, configuration) in store.get_state().member.chain.list_configurations(mesh) {
                    let sites = configuration.get_sites(mesh, self.region);
                    let own = sites.find_site(node).into_iter().flat_map(|site| site.members.clone());
                    for member in own.chain(sites.list_computing_members()) {
                        holders.extend((member != node && !holders.contains(&member)).then_some(member));
                    }
                }
                let base = self.decided[0].as_ref().map(|base| base.get_digest().to_prefix());
                let table =
                    base.map_or(Dependency::Table(*digest), |base| Dependency::TableDelta(*digest, base));
                let request = Item::Fetch(Vec::from([decision, table]));
                let response_time = environment.timing.get_local_timeout();
                OutboundRequest {
                    policy: RetryPolicy { response_time, ..RetryPolicy::DEFAULT },
                    ..OutboundRequest::new(Audience::Any, holders, request)
                }
            });
        }
    }
}
