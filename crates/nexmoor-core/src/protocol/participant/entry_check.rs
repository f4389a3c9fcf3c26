//! Reads this device's entry before its boot is confirmed, to learn whether its first-start token counts.

use crate::runtime::Runtime;
use crate::transport::{Audience, OutboundRequest, Topic};
use crate::wire::{Certificate, Certified, Item, Outcome, OutcomePart, RecordVersion};
use alloc::sync::Arc;

#[derive(Default)]
pub(super) struct EntryCheck {
    /// An outcome of the latest decision that waits for its part.
    outcome: Option<Certified<Outcome>>,
}

impl EntryCheck {
    pub fn handle_outcome(&mut self, runtime: &Runtime, certificate: &Arc<Certificate<Outcome>>) {
        if runtime.needs_entry_check()
            && certificate.content.progress.round == runtime.get_latest_proposal().round
        {
            let (environment, configuration) = (&runtime.environment, runtime.get_configuration());
            let sites = configuration
                .get_sites(&environment.mesh, environment.mesh.get_node_region(environment.node));
            self.outcome = environment.verify_site_certificate(sites, certificate).or(self.outcome.take());
        }
    }

    /// Sets [`Runtime::entry_check`] if `part` shows the entry.
    pub fn handle_part(&self, runtime: &mut Runtime, part: &OutcomePart) -> Option<()> {
        let outcome =
            self.outcome.as_ref().filter(|outcome| outcome.parts.contains(&Outcome::hash_part(part)))?;
        let mut entries = part.iter().flat_map(|cell| &cell.entries);
        let (_, entry) = entries.find(|(node, _)| *node == runtime.environment.node)?;
        let is_blank =
            entry.record_version == RecordVersion::default() && entry.input.is_none() && !entry.is_unknown;
        runtime.entry_check = Some((outcome.progress.round, is_blank));
        Some(())
    }

    pub fn advance_fetch(&mut self, runtime: &mut Runtime) {
        if !runtime.needs_entry_check() {
            self.outcome = None;
            return;
        }
        let (environment, held) = (&runtime.environment, [None; 2]);
        let region = environment.mesh.get_node_region(environment.node);
        let members = runtime.get_configuration().get_sites(&environment.mesh, region).list_members();
        runtime.transport.publish_topic(Topic::FetchOutcome, Item::compute_fetch_id(&held, &members), || {
            OutboundRequest {
                response_time: environment.timing.get_local_timeout(),
                ..OutboundRequest::new(Audience::Any, members, Item::FetchOutcome { held })
            }
        });
    }
}
