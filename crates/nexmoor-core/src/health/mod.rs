//! Shows observers the condition of each device and link, and the steps of each round.
//!
//! Invariant: no round depends on this layer. A device sends at most one report in a cycle, after the binding round, and
//! only while it has a fault or after a change. Everything else leaves only when an observer asks.

mod links;
mod report;
mod steps;
mod store;

use alloc::sync::Arc;
use alloc::vec;
use alloc::vec::Vec;

use self::links::LinkMonitor;
pub use self::report::{DeviceHealth, HealthPage, HealthReport, LinkCondition, LinkHealth};
use self::steps::StepLogs;
pub use self::steps::{Step, StepArrival, StepKind, StepLog};
use self::store::ReportStore;
use crate::archive::poll_pause;
use crate::crypto::{Digest, encode_value};
use crate::environment::Environment;
use crate::link::Links;
use crate::manifest::Configuration;
use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::{Item, PartKey, Signed};
use crate::{Instant, Mesh, NodeId};

/// A device with a fault repeats its report after this many cycles, since its holder may have restarted.
const RENEWAL_CYCLE_COUNT: u64 = 12;

/// Returns the devices that may hold the reports of `node`: the members of its region's first site.
fn list_holders<'a>(mesh: &Mesh, configuration: &'a Configuration, node: NodeId) -> &'a [NodeId] {
    let sites = &configuration.get_sites(mesh, mesh.get_node_region(node)).0;
    sites.first().map_or(&[], |site| &site.members)
}

/// Returns the failure detector's current verdict on each link.
fn list_verdicts(runtime: &Runtime) -> impl Iterator<Item = LinkCondition> {
    let neighbors = &runtime.get_detector().neighbors;
    let poor_mask = neighbors.compute_poor_mask();
    neighbors.as_slice().iter().enumerate().map(move |(index, neighbor)| match () {
        _ if neighbor.is_failed() => LinkCondition::Failed,
        _ if poor_mask >> index & 1 == 1 => LinkCondition::Degraded,
        _ => LinkCondition::Good,
    })
}

/// Where a device is in its cycle of reports.
enum Phase {
    /// The binding round needs the radio.
    AwaitingRound,
    /// The links are sampled, and a change is sent, at this time.
    AwaitingTurn(Instant),
    /// This cycle has had its sample.
    Sampled(u64),
}

pub(crate) struct Health {
    pub device: DeviceHealth,
    links: Vec<LinkMonitor>,
    phase: Phase,
    /// Before the first sample, a link may have failed only because its ends start at different times.
    has_sample: bool,
    /// The latest report that was sent, and its cycle.
    latest: Option<(u64, Arc<Signed<HealthReport>>)>,
    /// The device that it has gone to.
    holder: Option<NodeId>,
    store: ReportStore,
    steps: StepLogs,
    boot_time: Instant,
}

impl Health {
    pub fn new(environment: &Environment, generation: [u8; 4]) -> Self {
        Self {
            device: DeviceHealth::default(),
            links: vec![LinkMonitor::default(); environment.mesh.get_neighbors(environment.node).len()],
            phase: Phase::AwaitingRound,
            has_sample: false,
            latest: None,
            holder: None,
            store: ReportStore::new(generation),
            steps: StepLogs::new(environment.now),
            boot_time: environment.now,
        }
    }

    /// Takes the driver's part of the report, without the last problems if it is too long.
    pub fn set_device_health(&mut self, mut device: DeviceHealth) {
        while !device.has_valid_size() && device.problems.pop().is_some() {}
        self.device = if device.has_valid_size() { device } else { DeviceHealth::default() };
    }

    pub fn build_report(&self, environment: &Environment) -> HealthReport {
        HealthReport {
            node: environment.node,
            unix_ms: environment.get_mesh_time().as_millis() as u64,
            device: self.device.clone(),
            links: self.links.iter().map(LinkMonitor::get_health).collect(),
        }
    }

    /// Returns the part `key` if it is one of this layer.
    pub fn find_part(&self, environment: &Environment, key: PartKey) -> Option<Vec<u8>> {
        Some(match key.region? {
            PartKey::HEALTH_REGION => encode_value(&environment.sign_value(self.build_report(environment))),
            PartKey::HEALTH_PAGE_REGION => encode_value(&self.store.build_page(key.cycle)),
            PartKey::STEP_REGION => {
                encode_value(&environment.sign_value(self.steps.find_log(key.cycle)?.clone()))
            }
            _ => return None,
        })
    }

    pub fn record_arrival(&mut self, environment: &Environment, item: &Item, trail: &[u8]) {
        self.steps.record_arrival(environment, item, trail);
    }

    /// Logs the items that this device is about to originate.
    pub fn record_departures(&mut self, runtime: &Runtime) {
        runtime
            .transport
            .list_outgoing_items()
            .for_each(|item| self.steps.record_departure(&runtime.environment, item));
    }

    /// Stores the report of a device of this region, if observers ask this device.
    pub fn handle_report(&mut self, runtime: &Runtime, signed: &Signed<HealthReport>) {
        let (configuration, environment) = (runtime.get_configuration(), &runtime.environment);
        if signed.content.is_well_formed(&environment.mesh)
            && list_holders(&environment.mesh, &configuration, signed.content.node)
                .contains(&environment.node)
            && environment.verify_value(signed)
        {
            self.store.insert_report(signed.clone());
        }
    }

    /// Samples the links if this device's turn has come, and signs a report if observers need one.
    pub fn sample_links(&mut self, runtime: &mut Runtime, links: &Links) {
        if !matches!(self.phase, Phase::AwaitingTurn(time) if time <= runtime.environment.now) {
            return;
        }
        let verdicts = Vec::from_iter(list_verdicts(runtime));
        let environment = &mut runtime.environment;
        let (cycle, manifest) = (environment.get_cycle_position().cycle, environment.mesh.get_manifest());
        let is_first_period = environment.now < self.boot_time + environment.get_cycle_position().period;
        (self.phase, self.has_sample) = (Phase::Sampled(cycle), true);
        for (index, neighbor) in environment.mesh.get_neighbors(environment.node).iter().enumerate() {
            let attempt_count = f32::from(manifest.radio.mac_retry_count) + 1.0;
            let planned_loss = libm::powf(manifest.links[neighbor.link_index as usize].loss, attempt_count);
            let (verdict, statistics) = (verdicts[index], links.get_link_statistics(index));
            // The ends of a link start, and switch to a manifest, at different times, so it stays unmeasured.
            if !(is_first_period && verdict == LinkCondition::Failed && statistics.frame_count == 0) {
                self.links[index].take_sample(verdict, statistics, planned_loss);
            }
        }
        let report = self.build_report(environment);
        let is_notable = report.has_fault() || report.device.staged_release.is_some();
        let is_due = self.latest.as_ref().map_or(is_notable, |(sent_cycle, sent)| {
            let list_conditions =
                |report: &HealthReport| Vec::from_iter(report.links.iter().map(|link| link.condition));
            sent.content.device != report.device
                || list_conditions(&sent.content) != list_conditions(&report)
                || (report.has_fault() && sent_cycle.abs_diff(cycle) >= RENEWAL_CYCLE_COUNT)
        });
        if is_due {
            (self.latest, self.holder) = (Some((cycle, Arc::new(environment.sign_value(report)))), None);
            environment.request_pass();
        }
    }

    /// Sends the latest report, unless it has gone to a holder that is still reachable. An acknowledgment would double the
    /// traffic, and the relay before a dead holder reports that failure.
    fn send_report(&mut self, runtime: &mut Runtime) {
        let is_sent =
            self.holder.is_some_and(|holder| runtime.transport.is_reachable(&runtime.environment, holder));
        let Some((_, signed)) = self.latest.as_ref().filter(|_| !is_sent) else { return };
        let (configuration, Runtime { environment, transport, .. }) = (runtime.get_configuration(), runtime);
        let holders = transport
            .list_reachable(environment, list_holders(&environment.mesh, &configuration, environment.node));
        self.holder = holders.iter().find(|holder| **holder == environment.node).or(holders.first()).copied();
        transport.send_item(
            environment,
            Audience::Any,
            self.holder.as_slice(),
            &Item::HealthReport(signed.clone()),
        );
    }

    /// Follows the cycle, and sends the latest report outside the binding round.
    pub fn advance_reports(
        &mut self,
        runtime: &mut Runtime,
        is_binding_round_complete: bool,
        is_confirmed: bool,
    ) {
        let position = runtime.environment.get_cycle_position();
        if is_binding_round_complete {
            self.steps.record_step(&runtime.environment, StepKind::Settled);
        } else if self.has_sample && !position.is_in_window && matches!(self.phase, Phase::AwaitingRound) {
            self.links
                .iter_mut()
                .zip(list_verdicts(runtime))
                .for_each(|(link, verdict)| link.record_verdict(verdict));
        }
        // Devices that restart together would otherwise report to the storing leader while it gathers their records.
        let boot_end = self.boot_time + runtime.environment.timing.get_round_timeout();
        let is_paused = poll_pause(runtime, is_binding_round_complete)
            || (!is_confirmed
                && runtime.environment.mesh.has_collecting_sites()
                && !runtime.environment.poll_deadline(Timer::HealthReportDelay, boot_end));
        match self.phase {
            _ if is_paused => self.phase = Phase::AwaitingRound,
            Phase::Sampled(cycle) if cycle == position.cycle => self.send_report(runtime),
            Phase::AwaitingTurn(time) => {
                _ = runtime.environment.poll_deadline(Timer::HealthReportDelay, time)
            }
            Phase::AwaitingRound | Phase::Sampled(_) => {
                // Other devices may still wait for their outcomes, and the neighbors of a failure all report it.
                let environment = &mut runtime.environment;
                let turn = Digest::compute("health turn", &environment.node).0[0];
                let delay = environment.timing.get_round_time().min(position.period / 8)
                    + position.period / 8 / 256 * u32::from(turn);
                let time = environment.now + delay.min(position.period.saturating_sub(position.elapsed) / 2);
                environment.poll_deadline(Timer::HealthReportDelay, time);
                self.phase = Phase::AwaitingTurn(time);
            }
        }
    }
}
