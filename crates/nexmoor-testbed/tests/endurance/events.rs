//! Draws the faults and the operator's changes. Each stays within what the contract covers without a new epoch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nexmoor_core::manifest::{Committee, Configuration};
use nexmoor_core::wire::Threshold;
use nexmoor_core::{Mesh, NodeId};
use nexmoor_plan::Deployment;
use nexmoor_testbed::fault::{Fault, FaultKind};
use nexmoor_testbed::random::{Generator, create_generator};
use nexmoor_testbed::scenario::Scenario;
use nexmoor_testbed::simulator::Simulation;
use rand::Rng;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::PERIOD_S;
use crate::oracle::Oracle;
use crate::survivors::find_survivors;

/// An event costs at most its own cycle, or the next one if it follows the binding round.
const RECOVERY_CYCLE_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum EventKind {
    Death,
    FarmOutage,
    Outage,
    FullDisk,
    ClockStep,
    Wipe,
    Suspension,
    Replacement,
    Rotation,
    /// The operator hands the manifest to devices that have no key of any up-to-date neighbor.
    DirectUpdate,
    /// The end of a fault.
    Recovery,
}

const DRAWN_KINDS: [EventKind; 12] = {
    use EventKind::*;
    [
        Death,
        Death,
        FarmOutage,
        Outage,
        Outage,
        FullDisk,
        ClockStep,
        Wipe,
        Suspension,
        Suspension,
        Replacement,
        Rotation,
    ]
};

/// The condition of the devices, by their ids in the manifest.
pub struct Fleet {
    deployment: Deployment,
    /// The first plan. Every later one has the same links.
    mesh: Arc<Mesh>,
    generator: Generator,
    cycle_count: usize,
    /// The version of the latest manifest.
    version: u32,
    /// The simulated device behind each id.
    devices: Vec<NodeId>,
    /// Each faulty device's fault, and the cycle in which it ends.
    faults: BTreeMap<NodeId, (EventKind, usize)>,
    /// The suspension list before the latest event, and after it.
    suspended: [BTreeSet<NodeId>; 2],
    events: Vec<(usize, EventKind, Vec<NodeId>)>,
}

impl Fleet {
    pub fn new(scenario: &Scenario, mesh: Arc<Mesh>, seed: u64, cycle_count: usize) -> Self {
        let (faults, suspended, events) = Default::default();
        Self {
            deployment: scenario.deployment.clone(),
            mesh,
            generator: create_generator(seed, "events", 0),
            cycle_count,
            version: 1,
            devices: (0..scenario.deployment.devices.len() as u32).map(NodeId).collect(),
            faults,
            suspended,
            events,
        }
    }

    pub fn get_device(&self, node: NodeId) -> NodeId {
        self.devices[node.to_index()]
    }

    pub fn find_node(&self, device: NodeId) -> Option<NodeId> {
        self.devices.iter().position(|other| *other == device).map(|index| NodeId(index as u32))
    }

    /// Returns whether a current round may leave out the input of `node`, and whether one may count it.
    pub fn get_participation(&self, node: NodeId) -> [bool; 2] {
        let [before, after] = self.suspended.each_ref().map(|nodes| nodes.contains(&node));
        [before || after, !(before && after)]
    }

    pub fn is_quiet(&self, cycle: usize) -> bool {
        self.events.last().is_none_or(|(start, ..)| cycle >= start + RECOVERY_CYCLE_COUNT)
    }

    pub fn describe_events(&self) -> String {
        format!("{:?} with the faults {:?}", &self.events[self.events.len().saturating_sub(4)..], self.faults)
    }

    pub fn count_events(&self) -> BTreeMap<EventKind, usize> {
        let mut counts = BTreeMap::new();
        self.events.iter().for_each(|(_, kind, _)| *counts.entry(*kind).or_default() += 1);
        counts
    }

    /// Returns the devices without a fault that are connected to the most others, given `faults`.
    fn find_healthy_nodes(&self, faults: &BTreeMap<NodeId, (EventKind, usize)>) -> BTreeSet<NodeId> {
        let is_off = |kind: &EventKind| !matches!(kind, EventKind::ClockStep | EventKind::FullDisk);
        let dead = faults.iter().filter(|(_, (kind, _))| is_off(kind)).map(|(node, _)| *node).collect();
        let mut largest = find_survivors(&self.mesh, &dead);
        largest.retain(|node| !faults.contains_key(node));
        largest
    }

    /// Returns the devices that are owed a binding answer.
    pub fn list_working_nodes(&self) -> Vec<NodeId> {
        let mut nodes = self.find_healthy_nodes(&self.faults);
        nodes.retain(|node| !self.get_participation(*node)[0]);
        nodes.into_iter().collect()
    }

    fn get_configuration(&self, simulation: &Simulation) -> Arc<Configuration> {
        simulation.get_status(self.get_device(self.list_working_nodes()[0])).unwrap().configuration
    }

    /// Returns whether `faults` leave a quorum of the devices and of the council, a root, and a holder of each table.
    /// A small cut can take more than that with it.
    fn is_tolerated(&self, simulation: &Simulation, faults: &BTreeMap<NodeId, (EventKind, usize)>) -> bool {
        let (mesh, configuration, healthy) =
            (simulation.get_mesh(), self.get_configuration(simulation), self.find_healthy_nodes(faults));
        let list_signers = |committee: &Committee| {
            Vec::from_iter(committee.members.iter().copied().filter(|node| healthy.contains(node)))
        };
        3 * healthy.len() >= 2 * mesh.get_node_count()
            && list_signers(&configuration.council).len() >= configuration.council.quorum.into()
            && configuration
                .roots
                .iter()
                .any(|root| Threshold::for_root_value(mesh, root).is_met(mesh, &list_signers(root)))
            && configuration
                .regions
                .iter()
                .all(|sites| sites.list_members().iter().any(|node| healthy.contains(node)))
    }

    /// Draws up to five healthy devices, most of them members.
    fn draw_victims(&mut self, simulation: &Simulation) -> Vec<NodeId> {
        let (configuration, healthy) =
            (self.get_configuration(simulation), self.find_healthy_nodes(&self.faults));
        let committees = Vec::from_iter(configuration.list_committees().chain([&configuration.council]));
        let members =
            (committees.choose_multiple(&mut self.generator, 2)).flat_map(|committee| &committee.members);
        let pool = BTreeSet::from_iter(members.chain(healthy.iter().choose(&mut self.generator)).copied());
        let count = self.generator.random_range(1..=5);
        pool.intersection(&healthy).copied().choose_multiple(&mut self.generator, count)
    }

    fn inject_fault(
        &mut self,
        simulation: &mut Simulation,
        kind: EventKind,
        cycle: usize,
    ) -> Option<Vec<NodeId>> {
        let mut nodes = self.draw_victims(simulation);
        let short_count = self.generator.random_range(1..30);
        let (fault_kind, duration) = match kind {
            EventKind::Death => (FaultKind::Crash, 10 * self.cycle_count),
            EventKind::FullDisk => (FaultKind::FailingWrites, short_count),
            EventKind::Wipe => (FaultKind::WipeDisk, 1),
            EventKind::ClockStep => {
                let offset_s =
                    *[-86_400.0, -400.0, -20.0, 20.0, 400.0, 86_400.0].choose(&mut self.generator)?;
                (FaultKind::ClockJump { offset_s }, short_count)
            }
            EventKind::FarmOutage => {
                let farm = &self.deployment.devices.choose(&mut self.generator)?.group;
                let is_in_farm = |node: &NodeId| {
                    self.deployment.devices[node.to_index()].group == *farm && !self.faults.contains_key(node)
                };
                nodes = simulation.get_mesh().get_nodes().filter(is_in_farm).collect();
                (FaultKind::Crash, self.generator.random_range(1..self.cycle_count / 3))
            }
            _ => (FaultKind::Crash, short_count),
        };
        // A fault ends at the time of its cycle at which it began, and only after the previous event has had its cycles.
        let end = (cycle + duration.max(RECOVERY_CYCLE_COUNT)..).find(|end| {
            self.faults.values().all(|(_, other)| other.abs_diff(*end) >= RECOVERY_CYCLE_COUNT)
        })?;
        let mut faults = self.faults.clone();
        faults.extend(nodes.iter().map(|node| (*node, (kind, end))));
        (!nodes.is_empty() && self.is_tolerated(simulation, &faults)).then_some(())?;
        let (devices, now_s) = (nodes.iter().map(|node| self.get_device(*node).0), simulation.get_time_s());
        simulation
            .inject_fault(&Fault::new(
                fault_kind,
                devices,
                now_s,
                end as f64 * PERIOD_S + 1.0 + now_s % PERIOD_S * 0.9,
            ))
            .unwrap();
        self.faults = faults;
        Some(nodes)
    }

    fn replace_suspension(&mut self, simulation: &mut Simulation, entry: NodeId) -> Vec<NodeId> {
        let nodes = if self.suspended[1].is_empty() { self.draw_victims(simulation) } else { Vec::new() };
        let names = nodes.iter().map(|node| self.deployment.devices[node.to_index()].name.clone()).collect();
        simulation.submit_suspension(entry, names).unwrap();
        self.suspended[1] = nodes.iter().copied().collect();
        nodes
    }

    /// Plans the next manifest as the operator's tools do, which avoid the devices that are down, and hands it to `entry`.
    fn change_manifest(&mut self, simulation: &mut Simulation, entry: NodeId, replaced: &[NodeId]) {
        let get_name = |node: &NodeId| self.deployment.devices[node.to_index()].name.clone();
        let (healthy, mut deployment) = (self.find_healthy_nodes(&self.faults), self.deployment.clone());
        let down = simulation
            .get_mesh()
            .get_nodes()
            .filter(|node| !healthy.contains(node) && !replaced.contains(node));
        deployment.avoided = down.map(|node| get_name(&node)).collect();
        let plan = match replaced {
            [] => simulation.plan_rotation(&deployment.avoided),
            _ => simulation.plan_update(&deployment, &Vec::from_iter(replaced.iter().map(get_name))),
        };
        let version = plan.unwrap().mesh.get_manifest().version;
        assert_eq!(simulation.submit_manifest(entry, version), Some(Ok(())));
        (self.devices, self.version) = (simulation.list_devices(version), version);
    }

    /// Hands the manifest to each device that cannot get it, since its up-to-date neighbors have all been replaced.
    fn update_isolated_devices(&mut self, simulation: &mut Simulation, cycle: usize) {
        let healthy = self.find_healthy_nodes(&self.faults);
        let is_isolated = |node: &NodeId| {
            let version = simulation.get_manifest_version(self.get_device(*node));
            let known = simulation.list_devices(version);
            let neighbors =
                self.mesh.get_neighbors(*node).iter().filter(|other| healthy.contains(&other.node));
            let mut devices = neighbors.map(|other| self.get_device(other.node));
            version < self.version
                && !devices.any(|device| {
                    known.contains(&device) && simulation.get_manifest_version(device) == self.version
                })
        };
        let isolated = Vec::from_iter(healthy.iter().copied().filter(is_isolated));
        assert!(
            2 * isolated.len() < healthy.len(),
            "the mesh has not switched after {}",
            self.describe_events()
        );
        for node in &isolated {
            simulation.submit_manifest(self.get_device(*node), self.version).unwrap().unwrap();
        }
        self.events.extend((!isolated.is_empty()).then_some((cycle, EventKind::DirectUpdate, isolated)));
    }

    /// Ends the faults of `cycle`, or may draw a new event.
    pub fn apply_events(&mut self, simulation: &mut Simulation, oracle: &mut Oracle, cycle: usize) {
        if self.is_quiet(cycle) {
            self.suspended[0] = self.suspended[1].clone();
            self.update_isolated_devices(simulation, cycle);
        }
        let recovered =
            Vec::from_iter(self.faults.extract_if(.., |_, (_, end)| *end == cycle).map(|(node, _)| node));
        if !recovered.is_empty() {
            self.events.push((cycle, EventKind::Recovery, recovered));
        }
        let has_time = cycle > 1
            && self.is_quiet(cycle - 1)
            && self.faults.values().all(|(_, end)| *end >= cycle + RECOVERY_CYCLE_COUNT);
        if !has_time || !self.generator.random_bool(0.3) {
            return;
        }
        let (kind, entry) = (
            *DRAWN_KINDS.choose(&mut self.generator).unwrap(),
            *self.list_working_nodes().choose(&mut self.generator).unwrap(),
        );
        let entry = self.get_device(entry);
        let nodes = match kind {
            EventKind::Suspension => Some(self.replace_suspension(simulation, entry)),
            EventKind::Rotation => {
                self.change_manifest(simulation, entry, &[]);
                Some(Vec::new())
            }
            EventKind::Replacement => {
                let dead = Vec::from_iter(
                    self.faults
                        .iter()
                        .filter(|(_, (kind, _))| *kind == EventKind::Death)
                        .map(|(node, _)| *node),
                );
                (!dead.is_empty()).then(|| {
                    self.change_manifest(simulation, entry, &dead);
                    self.faults.retain(|node, _| !dead.contains(node));
                    dead.iter().for_each(|node| oracle.replace_node(*node));
                    dead
                })
            }
            _ => self.inject_fault(simulation, kind, cycle),
        };
        self.events.extend(nodes.map(|nodes| (cycle, kind, nodes)));
    }
}
