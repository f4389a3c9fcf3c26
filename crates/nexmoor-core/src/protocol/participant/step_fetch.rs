//! Fetches the latest decision for its clock steps, on which the age of an earlier boot's input depends. Only the
//! committees get every decision.

use alloc::vec::Vec;

use crate::crypto::Digest;
use crate::log::Client;
use crate::runtime::Runtime;
use crate::time::Duration;
use crate::transport::{Audience, OutboundRequest, Topic};
use crate::wire::{Item, RoundHeader};

#[derive(Default)]
pub(super) struct StepFetch {
    /// The offset of the mesh time, and the Unix second since which this boot has seen no step.
    stable_time: Option<(i64, u64)>,
}

impl StepFetch {
    /// Fetches if the round of `header` counts an input that the known steps leave expired, or follows a possible step that
    /// the latest held decision precedes.
    pub fn advance_fetch(
        &mut self,
        runtime: &mut Runtime,
        client: &Client,
        header: &RoundHeader,
    ) -> Option<()> {
        let (environment, held) = (&runtime.environment, runtime.get_latest_proposal());
        let max_age_s = environment.mesh.get_policy().max_input_age?.as_secs();
        let (offset_us, tolerance) =
            (environment.get_mesh_offset_us(), environment.timing.get_timeout(0) * 3);
        self.stable_time
            .take_if(|(held_us, _)| Duration::from_micros(held_us.abs_diff(offset_us)) > tolerance);
        let (_, stable_s) =
            *self.stable_time.get_or_insert((offset_us, environment.get_mesh_time().as_secs()));
        let (input, read_s) =
            (client.find_inherited_input(runtime.get_device_state())?, header.inputs_fixed_s);
        let age_s =
            read_s.saturating_sub(input.reading.submitted_s) - client.compute_skipped_s(runtime, read_s);
        let held_s = held.get_header().map_or(0, |held| held.inputs_fixed_s);
        (held.round < header.round && (age_s > max_age_s || (held_s..read_s).contains(&stable_s)))
            .then_some(())?;
        let region = environment.mesh.get_node_region(environment.node);
        let members = runtime.get_configuration().get_sites(&environment.mesh, region).list_members();
        let item = Item::Fetch(Vec::from([runtime.describe_lacking_decision()]));
        let id = Digest::compute("step fetch", &(&item, &members));
        runtime.transport.publish_topic(Topic::FetchSteps, id, || OutboundRequest {
            response_time: environment.timing.get_local_timeout(),
            ..OutboundRequest::new(Audience::Any, members, item)
        });
        Some(())
    }
}
