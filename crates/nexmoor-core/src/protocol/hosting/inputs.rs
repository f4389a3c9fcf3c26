//! Fetches the inputs of a zone whose iteration this device hosts or checks.
//!
//! They normally arrive with the census. Nothing else repeats them if they went to an earlier boot or to another
//! site, or if the census overtook them.

use alloc::vec::Vec;

use super::HostView;
use crate::crypto::Digest;
use crate::ids::collect_unique_nodes;
use crate::protocol::Protocol;
use crate::protocol::environment::Environment;
use crate::protocol::pipeline::Sweep;
use crate::protocol::sites::get_active_witnesses;
use crate::wire::{Fetch, Item};
use crate::{Instant, Mesh, NodeId, ZoneId};

/// The most fetches at one time, since a neighbor relays only a few for one device.
const MAX_FETCH_COUNT: usize = 6;

/// Returns the [`Fetch::detail`] that asks for the inputs of `zone`.
fn encode_zone_key(zone: ZoneId) -> Digest {
    let mut key = Digest([0xff; 20]);
    key.0[..4].copy_from_slice(&zone.0.to_le_bytes());
    key
}

fn decode_zone_key(mesh: &Mesh, key: Digest) -> Option<ZoneId> {
    let zone = ZoneId(u32::from_le_bytes(key.to_prefix()));
    (encode_zone_key(zone) == key && mesh.has_zone(zone)).then_some(zone)
}

#[derive(Default)]
pub(super) struct InputFetcher {
    /// The time of the next fetch, while inputs are lacking.
    due: Option<Instant>,
    attempt: u8,
}

impl InputFetcher {
    /// Returns what to fetch for a `cell` of `unit`, and from whom: in turn, a certified census with the cell's
    /// roster from the two sites that should hold one, and the cell's records.
    fn select_source(&self, environment: &Environment, unit: ZoneId, cell: ZoneId) -> (ZoneId, Vec<NodeId>) {
        let mesh = &environment.mesh;
        let child = mesh.get_path_to_root(cell).take_while(|zone| *zone != unit).last();
        match (child, self.attempt % 3) {
            (Some(child), 0) => (child, get_active_witnesses(environment, unit)),
            (Some(child), 1) => (child, get_active_witnesses(environment, child)),
            _ => {
                let zone = mesh.get_zone(cell);
                (cell, collect_unique_nodes(zone.members.iter().chain(&zone.site).copied()))
            }
        }
    }

    /// Fetches the inputs that this device has lacked for a while, for each of `units` in its sweep.
    pub fn send_fetches(
        &mut self,
        environment: &mut Environment,
        view: &HostView<'_>,
        units: &[(&Sweep, ZoneId)],
    ) {
        let interval = environment.timing.get_retry_interval(0, self.attempt / 3);
        if units.is_empty() {
            return *self = Self::default();
        }
        if !environment.is_due(*self.due.get_or_insert(environment.now + interval)) {
            return;
        }
        let mut sources = Vec::new();
        for (sweep, unit) in units {
            let sweep_view = view.witness.get_sweep_view(environment, view.pipeline, view.details, sweep);
            let is_lacking =
                |cell: &ZoneId| sweep_view.as_ref().is_some_and(|view| view.get_cell_inputs(*cell).is_err());
            let cells = environment.mesh.get_zone_cells(*unit).filter(is_lacking);
            sources.extend(cells.map(|cell| self.select_source(environment, *unit, cell)));
        }
        sources.dedup();
        for (zone, targets) in sources.iter().take(MAX_FETCH_COUNT) {
            let fetch = Fetch {
                round: view.round,
                detail: encode_zone_key(*zone),
                cell_result: None,
                requester: environment.node,
            };
            environment.route_item(targets, None, &Item::Fetch(environment.sign(fetch).into()), 0);
        }
        self.attempt = self.attempt.wrapping_add(u8::from(!sources.is_empty()));
        self.due = Some(environment.now + interval);
        environment.is_due(environment.now + interval);
    }
}

impl Protocol {
    /// Sends the requester of a zone's inputs the certified census and the records that this device holds.
    pub(in crate::protocol) fn answer_input_fetch(&mut self, fetch: &Fetch) {
        let (mesh, node) = (self.environment.mesh.clone(), self.environment.node);
        let Some(zone) = decode_zone_key(&mesh, fetch.detail).filter(|_| fetch.requester != node) else {
            return;
        };
        let (witness, census_query) = (&self.current.witness, self.current.pipeline.census_query);
        let census = witness.get_certified(census_query, zone).filter(|_| zone != ZoneId::ROOT);
        let own_record = self.current.get_record().filter(|_| zone == mesh.get_cell(node));
        let mut items = witness.evidence.get_cell_records(&mesh, zone);
        items.extend(census.map(|census| Item::Aggregate(census.get_signed().clone())));
        items.extend(own_record.cloned().map(Item::Record));
        for item in &items {
            self.environment.route_item(&[fetch.requester], None, item, 0);
        }
    }
}
