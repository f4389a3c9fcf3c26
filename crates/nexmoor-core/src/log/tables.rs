//! Fetches the tables that a site member needs and lacks, from the nearest member that holds them.

use alloc::sync::Arc;
use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::runtime::{Runtime, Verdict};
use crate::table::Table;
use crate::transport::{Audience, OutboundRequest, Topic};
use crate::wire::{Dependency, Item};
use crate::{Mesh, Round, ZoneId};

pub(crate) struct TableFetcher {
    region: ZoneId,
    entry_count: usize,
    /// The tables that are being fetched, each with the round that names it.
    lacking: Vec<(Digest, Round)>,
}

impl TableFetcher {
    pub fn new(mesh: &Mesh, region: ZoneId) -> Self {
        Self { region, entry_count: mesh.get_zone_nodes(region).len(), lacking: Vec::new() }
    }

    /// Notes which of the `needed` tables are not stored, and stores the blank ones.
    pub fn update_needs(&mut self, runtime: &mut Runtime, needed: impl Iterator<Item = (Digest, Round)>) {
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
    }

    /// Stores the table in `bytes` if it is a lacking one.
    pub fn handle_table(&mut self, runtime: &mut Runtime, digest: Digest, bytes: &[u8]) -> Verdict {
        let Some(round) =
            self.lacking.iter().filter(|(other, _)| *other == digest).map(|(_, round)| *round).max()
        else {
            return Verdict::Done;
        };
        let table = Table::decode_entries(self.entry_count, bytes);
        let Some(table) = table.filter(|table| table.get_digest() == digest) else { return Verdict::Garbled };
        runtime.store.modify_state().member.tables.insert_table(Arc::new(table), self.region, round, None);
        Verdict::Done
    }

    /// Asks the own site, then the others, and then the former members, which may not have been superseded yet. It also asks for
    /// any later decision, since every member has then deleted the table.
    pub fn advance_fetches(&self, runtime: &mut Runtime) {
        let decision = runtime.describe_lacking_decision();
        let Runtime { environment, transport, store, .. } = runtime;
        let (mesh, node) = (&environment.mesh, environment.node);
        for (digest, _) in &self.lacking {
            transport.publish_topic(Topic::FetchTable(*digest), *digest, || {
                let mut holders = Vec::new();
                for (_, configuration) in store.get_state().member.chain.list_configurations(mesh) {
                    let sites = configuration.get_sites(mesh, self.region);
                    let own = sites.find_site(node).into_iter().flat_map(|site| site.members.clone());
                    for member in own.chain(sites.list_computing_members()) {
                        holders.extend((member != node && !holders.contains(&member)).then_some(member));
                    }
                }
                let request = Item::Fetch(Vec::from([decision, Dependency::Table(*digest)]));
                let response_time = environment.timing.get_local_timeout();
                OutboundRequest { response_time, ..OutboundRequest::new(Audience::Any, holders, request) }
            });
        }
    }
}
