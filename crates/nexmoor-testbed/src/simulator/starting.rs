//! The operator's `nexmoor start`, by the product's rules.
//!
//! By default the operator reads the council's disks and hands the start to the devices without the radio, so a run
//! begins at the moment of its start. [`Simulation::start_mesh`] and [`starts_over_radio`](super::SimulationOptions::starts_over_radio)
//! go through one agent, as the command does.

use std::sync::Arc;

use nexmoor_core::founding::{CouncilDisks, RecordedStart, SignedStart, StartPlan, StartRefusal, plan_start};
use nexmoor_core::{Agent, LogId, NodeId};

use super::Simulation;
use super::fleet::Fleet;
use crate::time::Microseconds;

/// The time between two attempts to start a manifest.
const RETRY_INTERVAL_US: Microseconds = 100_000;

#[derive(Default)]
pub(super) struct StartState {
    /// The plan directory's record.
    recorded: Option<RecordedStart>,
    /// The manifest that may still need a start, and the time of the next attempt.
    pending: Option<(Arc<Fleet>, Microseconds)>,
    /// The device whose agent polls the council's disks for the first start.
    polling_device: Option<NodeId>,
    /// The first start, which the command sends again until a quorum of the council has it.
    signed: Option<Arc<SignedStart>>,
}

impl StartState {
    pub fn get_next_time(&self) -> Microseconds {
        self.pending.as_ref().map_or(Microseconds::MAX, |(_, time)| *time)
    }

    /// Records and returns what `disks` need under the manifest of `fleet`.
    fn sign_start(
        &mut self,
        fleet: &Fleet,
        disks: &CouncilDisks,
    ) -> Result<(LogId, Option<Arc<SignedStart>>), StartRefusal> {
        let manifest = fleet.plan.mesh.get_manifest();
        let (log_id, start) = match plan_start(&fleet.plan.mesh, self.recorded, disks)? {
            StartPlan::Unneeded(log_id) => (log_id, None),
            StartPlan::Sign(list) => (
                list.compute_log_id(),
                Some(Arc::new(SignedStart::sign(list, manifest, &fleet.plan.operator_key))),
            ),
        };
        self.recorded = Some(RecordedStart { log_id, manifest_version: manifest.version });
        Ok((log_id, start))
    }
}

impl Simulation {
    /// Has the operator start the manifest of `fleet` as soon as a quorum of its council runs it.
    pub(super) fn schedule_start(&mut self, fleet: Arc<Fleet>) {
        let pending_version = self.start.pending.as_ref().map(|(pending, _)| pending.get_version());
        if self.environment.options.starts_mesh && pending_version <= Some(fleet.get_version()) {
            self.start.pending = Some((fleet, self.now));
        }
    }

    /// Returns the agent of `node` in `fleet`, if it runs that manifest and is not paused.
    fn find_running_agent(&self, fleet: &Fleet, node: NodeId) -> Option<&Agent> {
        let device = self.scheduler.get_device(fleet.get_device(node));
        let agent = device.agent.as_ref().filter(|_| !device.condition.is_paused);
        agent.filter(|agent| agent.get_mesh().get_digest() == fleet.plan.mesh.get_digest())
    }

    /// Takes the next step of the launcher's `nexmoor start`, which prefers the agent of a council member. Returns whether the
    /// command has ended, as it does once a quorum of the council can vote.
    fn advance_start_command(&mut self, fleet: &Fleet) -> bool {
        let (mesh, polling_device) = (&fleet.plan.mesh, self.start.polling_device.take());
        let council = &mesh.get_first_configuration().council;
        let reply = polling_device.and_then(|device| {
            Some((device, self.update_agent(device, |agent, now| agent.get_council_disks(now))?))
        });
        match reply {
            Some((device, (_, false))) => {
                self.start.polling_device = Some(device);
                return false;
            }
            Some((_, (disks, true))) if disks.has_voting_quorum(council) => return true,
            Some((device, (disks, true))) => {
                if self.start.signed.is_none() {
                    self.start.signed =
                        self.start.sign_start(fleet, &disks).ok().and_then(|(_, start)| start);
                }
                if let Some(start) = self.start.signed.clone() {
                    self.update_agent(device, |agent, now| agent.submit_start(now, &start));
                }
            }
            None => {}
        }
        let running = mesh.get_nodes().filter(|node| self.find_running_agent(fleet, *node).is_some());
        self.start.polling_device = running.min_by_key(|node| !council.contains(*node));
        if let Some(device) = self.start.polling_device {
            self.update_agent(device, Agent::start_disk_poll);
        }
        false
    }

    pub(super) fn advance_start(&mut self) {
        let Some((fleet, _)) = self.start.pending.take_if(|(_, time)| *time <= self.now) else { return };
        if self.environment.options.starts_over_radio
            && Arc::ptr_eq(&fleet, &self.environment.fleets.get_first())
        {
            if !self.advance_start_command(&fleet) {
                self.start.pending = Some((fleet, self.now + RETRY_INTERVAL_US));
            }
            return;
        }
        let mesh = &fleet.plan.mesh;
        let describe_disk = |node| Some((node, self.find_running_agent(&fleet, node)?.describe_disk()));
        let council = &mesh.get_first_configuration().council;
        // The command's poll waits for every member that can reply.
        let is_switching = council.members.iter().any(|node| {
            let agent = self.scheduler.get_device(fleet.get_device(*node)).agent.as_ref();
            agent
                .and_then(Agent::get_update_status)
                .is_some_and(|status| status.version == fleet.get_version())
        });
        let mut disks =
            CouncilDisks { reports: council.members.iter().copied().filter_map(describe_disk).collect() };
        if is_switching || disks.reports.len() < council.quorum.into() {
            self.start.pending = Some((fleet, self.now + RETRY_INTERVAL_US));
            return;
        }
        disks
            .reports
            .extend(mesh.get_nodes().filter_map(describe_disk).find(|(_, report)| report.nonce.is_none()));
        let nodes =
            Vec::from_iter(mesh.get_nodes().filter(|node| self.find_running_agent(&fleet, *node).is_some()));
        match self.start.sign_start(&fleet, &disks) {
            Ok((_, Some(start))) => {
                for node in nodes {
                    self.update_agent(fleet.get_device(node), |agent, now| agent.submit_start(now, &start));
                }
            }
            Err(StartRefusal::NoQuorum | StartRefusal::NeedsEpoch(_)) => {
                self.start.pending = Some((fleet, self.now + RETRY_INTERVAL_US))
            }
            _ => {}
        }
    }

    /// Runs `nexmoor start` at `device` for the manifest that it runs, and returns once its agent holds the start.
    ///
    /// # Panics
    ///
    /// If that agent is killed or paused.
    pub fn start_mesh(&mut self, device: NodeId) -> Result<LogId, StartRefusal> {
        const STOPPED: &str = "the agent runs";
        self.update_agent(device, Agent::start_disk_poll).expect(STOPPED);
        let disks = loop {
            match self.update_agent(device, |agent, now| agent.get_council_disks(now)).expect(STOPPED) {
                (disks, true) => break disks,
                _ => self.run_for(0.01),
            }
        };
        let fleet = self.scheduler.get_device(device).membership.running.clone();
        let (log_id, start) = self.start.sign_start(&fleet, &disks)?;
        if let Some(start) = start {
            let result = self.update_agent(device, |agent, now| agent.submit_start(now, &start));
            result.expect(STOPPED).expect("the agent's own report has shown no conflict");
        }
        Ok(log_id)
    }

    /// Replaces the plan directory by a copy from before any start.
    pub fn delete_start_record(&mut self) {
        self.start = StartState::default();
    }
}
