//! Fetches the details whose push did not arrive, and answers such fetches.
//!
//! A fetch names a detail, and also the cell result that would make the detail unnecessary. If no witnesses
//! certify that result, the device thus collects the details on its path and evaluates its cell itself.

use alloc::collections::BTreeMap;
use alloc::sync::Arc;
use alloc::vec::Vec;

use super::{Details, get_evaluating_zone};
use crate::crypto::Digest;
use crate::protocol::environment::Environment;
use crate::protocol::sites::get_active_witnesses;
use crate::timing::{FIRST_FLOOD_ATTEMPT, get_next_attempt};
use crate::wire::{Fetch, Item};
use crate::{Instant, NodeId, Round, ZoneId};

/// Many devices fetch the same detail at once, so they start to flood this many attempts later than others.
const FETCH_FLOOD_DELAY: u8 = 2;

/// A detail that a certified root names and this device lacks.
#[derive(Clone, Copy)]
pub(crate) struct MissingDetail {
    pub(super) zone: ZoneId,
    pub(super) digest: Digest,
    /// The cell whose path it is on.
    pub(super) cell: ZoneId,
    /// The key of that cell's result, if it would serve instead.
    pub(super) cell_result: Option<Digest>,
}

impl MissingDetail {
    /// Returns the devices to ask at `attempt`: first the neighbors, then the witnesses of one site.
    fn get_fetch_targets(&self, environment: &Environment, attempt: u8) -> Vec<NodeId> {
        let mesh = &environment.mesh;
        if attempt == 0 {
            return mesh.get_neighbors(environment.node).iter().map(|neighbor| neighbor.node).collect();
        }
        let region =
            get_evaluating_zone(mesh, if self.cell_result.is_some() { self.cell } else { self.zone });
        let sites: Vec<ZoneId> = mesh.get_path_to_root(self.cell).collect();
        // Any site on the cell's path may have stood in for the detail's own.
        let zone = match usize::from(attempt) {
            attempt if attempt % 4 == 1 => region.unwrap_or(self.zone),
            attempt if attempt % 4 == 2 => self.zone,
            attempt => sites[(attempt - 3).div_ceil(2) % sites.len()],
        };
        get_active_witnesses(environment, zone)
    }
}

struct Request {
    missing: MissingDetail,
    attempt: u8,
    due: Instant,
}

/// The details that this device waits for, by digest.
#[derive(Default)]
pub(super) struct Requests {
    pending: BTreeMap<Digest, Request>,
    /// The attempt at which a new request starts at once, if the latest detail came after a fetch. The push has
    /// then failed and is not worth waiting for.
    first_attempt: Option<u8>,
}

impl Requests {
    pub fn add_request(&mut self, environment: &Environment, missing: MissingDetail) {
        let (attempt, due) = match self.first_attempt {
            Some(attempt) => (attempt, environment.now),
            None => (0, environment.now + environment.timing.get_detail_timeout(&environment.mesh)),
        };
        let request = self.pending.entry(missing.digest).or_insert(Request { missing, attempt, due });
        // One cell's result does not serve a device that needs the detail for other cells too.
        request.missing.cell_result.take_if(|key| missing.cell_result != Some(*key));
    }

    /// Ends the requests that the detail or cell result with `key` answers.
    pub fn complete_requests(&mut self, key: Digest) {
        let is_answered = |digest: &Digest, request: &mut Request| {
            *digest == key || request.missing.cell_result == Some(key)
        };
        for (_, request) in self.pending.extract_if(.., is_answered) {
            self.first_attempt = request.attempt.checked_sub(1).map(|attempt| attempt.min(1));
        }
    }
}

impl Details {
    /// Sends the fetches that are due. Each is answered by the first device on its way that can.
    pub fn send_fetches(&mut self, environment: &mut Environment, round: Round) {
        for Request { missing, attempt, due } in self.requests.pending.values_mut() {
            if !environment.is_due(*due) {
                continue;
            }
            let (targets, requester) = (missing.get_fetch_targets(environment, *attempt), environment.node);
            let fetch = Fetch { round, detail: missing.digest, cell_result: missing.cell_result, requester };
            let item = Item::Fetch(environment.sign(fetch).into());
            // Relays drop a repetition with the same attempt number, so the early ones must differ.
            let number =
                (*attempt).min(FIRST_FLOOD_ATTEMPT - 1).max(attempt.saturating_sub(FETCH_FLOOD_DELAY));
            environment.route_or_flood_item(&targets, None, &item, number);
            let interval = environment.timing.get_retry_interval(environment.count_hops(&targets), *attempt);
            (*attempt, *due) = (get_next_attempt(*attempt), environment.now + interval);
            environment.is_due(*due);
        }
    }

    /// Replies with the requested cell result, or else with the detail and those beneath it on the requester's
    /// path. Returns false if this device holds neither.
    pub fn answer_fetch(&self, environment: &mut Environment, fetch: &Fetch, attempt: u8) -> bool {
        let mut keys = fetch.cell_result.iter().chain([&fetch.detail]);
        let Some(first) = keys.find_map(|key| self.held.get(key)) else { return false };
        let (mesh, mut targets) = (environment.mesh.clone(), Vec::from([fetch.requester]));
        let is_member = mesh.is_in_zone(fetch.requester, first.zone);
        let scope = if is_member { mesh.get_cell(fetch.requester) } else { first.zone };
        // If the neighbors could not help, the whole cell asks. Its replies are then equal, and only one is sent.
        if is_member && (1..FIRST_FLOOD_ATTEMPT).contains(&attempt) {
            let members = mesh.get_zone_nodes(scope).iter().copied();
            targets =
                members.filter(|node| *node == fetch.requester || !environment.is_avoided(*node)).collect();
        }
        let mut path = Vec::from([first]);
        for zone in mesh
            .get_path_to_root(scope)
            .take_while(|zone| *zone != first.zone)
            .collect::<Vec<_>>()
            .iter()
            .rev()
        {
            let digest = path[path.len() - 1].detail.get_child_digest(&mesh, *zone);
            let Some(held) = digest.and_then(|digest| self.held.get(&digest)) else { break };
            path.push(held);
        }
        path.dedup_by_key(|held| held.signed.header);
        for held in path {
            let reply = Item::Detail(Arc::new(held.signed.select_details(&mesh, scope)));
            environment.route_or_flood_item(&targets, None, &reply, attempt);
        }
        true
    }
}
