//! The agent's calls for a client that acts on the allocation: claims and delivery reports.

use alloc::vec::Vec;
use core::task::Poll;

use super::Agent;
use crate::delivery::{
    Allocation, ClaimError, CycleView, Deliveries, Delivery, DeliveryTime, Grant, ReportError,
    compute_share_limit, get_cycle_bounds_ms, list_holders, read_maximums,
};
use crate::protocol::Protocol;
use crate::stage::Member;
use crate::{Answer, Instant, NodeId};

impl Agent {
    /// Returns the settled binding answer of the allocation stage, or of any stage if the workflow has no allocation.
    fn find_offered_answer(&self) -> Option<&Answer> {
        let answers = self.get_binding_answers();
        let mut settled = answers.iter().filter(|answer| answer.reason.is_none()).peekable();
        settled.peek()?;
        let stage_index = self.get_binding_mesh().get_manifest().workflow.find_allocation_stage();
        settled.find(|answer| stage_index.is_none_or(|index| index == answer.stage_index))
    }

    fn build_cycle_view(&self) -> CycleView {
        let Protocol { runtime, participant, .. } = &self.protocol;
        let cycle = runtime.environment.get_cycle_position().cycle;
        let answer = self.find_offered_answer().filter(|answer| answer.binding_cycle == Some(cycle));
        let neighbors = runtime.transport.forwarder.detector.neighbors.as_slice();
        let is_time_unchecked = !participant.clock.is_time_corroborated();
        CycleView {
            cycle,
            bounds_ms: get_cycle_bounds_ms(runtime.environment.mesh.get_policy(), cycle),
            times: [runtime.environment.now, runtime.environment.get_cycle_start()],
            manifest_version: answer
                .map_or(self.get_mesh(), |_| self.get_binding_mesh())
                .get_manifest()
                .version,
            confirmed_round: participant.client.get_confirmed_round().filter(|_| !is_time_unchecked),
            is_time_unchecked,
            allocation: answer.map(|answer| Allocation {
                round: answer.round,
                share: answer.value.iter().flatten().next().copied().unwrap_or(0.0),
                is_absent: self.find_previous_binding().is_none()
                    && answer.absent.binary_search(&self.get_node()).is_ok(),
            }),
            is_accusing: neighbors.iter().any(|neighbor| neighbor.has_sent_corrupt_data()),
            is_unallocated: answer.is_none()
                && participant.outcomes.find_complete_cycle(runtime).is_some()
                && !participant.labels.is_binding_withheld(runtime),
        }
    }

    /// Lets the delivery layer follow what the clients can read now.
    pub(super) fn observe_cycle(&mut self) -> CycleView {
        let view = self.build_cycle_view();
        let Protocol { runtime, deliveries, .. } = &mut self.protocol;
        let schedule = (runtime.environment.mesh.get_policy(), runtime.environment.get_mesh_time());
        if deliveries.observe_cycle(&mut runtime.store, &view, schedule)
            && deliveries.has_backlog(&runtime.store)
        {
            runtime.environment.request_pass();
        }
        view
    }

    /// Prepares the next report frame, if this device's deliveries get no acknowledgment.
    pub(super) fn advance_report_frames(&mut self) {
        let Protocol { runtime, deliveries, archive, .. } = &mut self.protocol;
        let slots = &self.slots;
        self.report_frames.advance_sending(runtime, (deliveries, archive), || {
            let neighbors = slots.neighbors.iter().enumerate();
            neighbors.filter(|(index, _)| !slots.links.is_responsive(*index)).map(|(_, node)| *node).collect()
        });
    }

    /// Handles a frame for which [`is_report_frame`](crate::delivery::is_report_frame) holds, from any sender.
    pub fn handle_report_frame(&mut self, now: Instant, frame: &[u8]) {
        self.run_protocol(now, |agent| {
            let Protocol { runtime, archive, .. } = &mut agent.protocol;
            agent.report_frames.handle_frame(&mut runtime.environment, archive, frame);
        });
    }

    /// Returns the most that the latest stored input allows, or `None` if the binding round does not count that input
    /// and no limit follows for it. That round's results, such as a price, are evaluated for the latest input.
    fn compute_claim_limit(&self) -> Option<f64> {
        let (mesh, input) = (self.get_mesh(), self.protocol.runtime.get_device_state().input.as_ref());
        let Some(values) = input.and_then(|input| input.reading.values.as_deref()) else { return Some(0.0) };
        let is_counted = self.find_offered_answer().is_some_and(|answer| {
            !answer.is_input_outdated || answer.counted_input.as_deref() == Some(values)
        });
        if is_counted {
            return Some(f64::INFINITY);
        }
        let workflow = &mesh.get_manifest().workflow;
        let Protocol { runtime, participant, .. } = &self.protocol;
        let (index, node) = (workflow.find_allocation_stage()?, self.get_node());
        // The binding round of the previous manifest has left only its answers.
        let evaluator = participant.outcomes.get_binding(runtime).map(|view| &view.evaluator);
        let member = evaluator
            .and_then(|evaluator| {
                evaluator.build_member(&runtime.environment, index, node, Some(values)).ok()
            })
            .unwrap_or_else(|| Member::new(node, Some(values)));
        let limit = compute_share_limit(mesh, &workflow.stages[index], &member).or_else(|| {
            let estimate = evaluator?.evaluate_stage(&runtime.environment, index, node, Some(values)).ok()?;
            estimate.values.first().copied()
        });
        Some(limit?.max(0.0))
    }

    /// Lets the delivery layer follow what the latest stored input and the manifest state about this device's valve.
    fn update_capacity(&mut self) {
        let Protocol { runtime, deliveries, .. } = &mut self.protocol;
        let (mesh, node) = (&runtime.environment.mesh, runtime.environment.node);
        let workflow = &mesh.get_manifest().workflow;
        let input =
            runtime.get_device_state().input.as_ref().and_then(|input| input.reading.values.as_deref());
        let maximums = workflow
            .find_allocation_stage()
            .map(|index| read_maximums(mesh, &workflow.stages[index], node, input));
        deliveries.update_capacity(&mut runtime.store, maximums.unwrap_or_default());
    }

    /// Claims this device's binding allocation in the current cycle, which must be `cycle` if that is given. The agent
    /// grants each cycle to one `claim_id`. Repeat the call after each write until it is ready.
    pub fn claim_cycle(
        &mut self,
        now: Instant,
        claim_id: &str,
        cycle: Option<u64>,
    ) -> Result<Poll<Grant>, ClaimError> {
        if self.protocol.deliveries.is_retired {
            return Err(ClaimError::Retired);
        }
        self.run_protocol(now, |_| ());
        let workflow = &self.get_binding_mesh().get_manifest().workflow;
        workflow.find_allocation_stage().ok_or(ClaimError::NoAllocationStage)?;
        self.update_capacity();
        let (view, limit) = (self.observe_cycle(), self.compute_claim_limit());
        let Protocol { runtime, deliveries, .. } = &mut self.protocol;
        let (environment, store) = (&runtime.environment, &mut runtime.store);
        let context = (&view, environment.mesh.get_policy(), environment.get_mesh_time());
        deliveries.claim_cycle(store, context, (claim_id, cycle), limit)
    }

    /// Reports the final `volume` of the claim `claim_id`, or of outage water with its age under a new id. Repeat the call
    /// after each write until it is ready.
    pub fn report_delivery(
        &mut self,
        now: Instant,
        claim_id: &str,
        volume: f64,
        time: DeliveryTime,
    ) -> Result<Poll<Delivery>, ReportError> {
        if self.protocol.deliveries.is_retired {
            return Err(ReportError::Retired);
        }
        self.update_capacity();
        let Protocol { runtime, deliveries, archive, .. } = &mut self.protocol;
        runtime.environment.now = now;
        let mesh = &runtime.environment.mesh;
        let context = (mesh.get_manifest().version, mesh.get_policy(), runtime.environment.get_mesh_time());
        deliveries.report_delivery(
            (&mut runtime.store, &archive.history),
            context,
            now,
            (claim_id, volume),
            time,
        )
    }

    /// Returns whether the agent remembers the report of `claim_id`, and another device has stored it.
    pub fn is_delivery_replicated(&self, claim_id: &str) -> bool {
        Deliveries::is_replicated(&self.protocol.runtime.store, claim_id)
    }

    /// Returns whether the reply to the durable report of `claim_id` should wait, since a neighbor is about to store it. A caller
    /// waits for at most [`MAX_COPY_WAIT`](crate::delivery::MAX_COPY_WAIT).
    pub fn poll_delivery_copy(&mut self, now: Instant, claim_id: &str) -> bool {
        self.run_protocol(now, |agent| agent.protocol.runtime.environment.request_pass());
        !self.is_delivery_replicated(claim_id)
            && self.protocol.deliveries.is_copy_pending(&self.protocol.runtime)
    }

    /// Returns whether a claim or a delivery report waits for a write.
    pub fn is_delivery_write_pending(&self) -> bool {
        self.protocol.deliveries.is_write_pending(&self.protocol.runtime.store)
    }

    /// Returns the devices that a recorder asks for delivery reports.
    pub fn list_report_holders(&self) -> Vec<NodeId> {
        list_holders(&self.protocol.runtime.get_configuration())
    }

    /// Returns the memory that the delivery reports of other devices take here.
    pub fn count_replica_bytes(&self) -> usize {
        self.protocol.archive.replica.count_bytes()
    }
}
