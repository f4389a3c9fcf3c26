//! Random histories of operator commands, outages, rotations, limits and recoveries. An acknowledged value stays in force until a
//! later command replaces it or a manifest refuses it, and a refused or superseded one never takes effect.

use std::collections::BTreeMap;

use nexmoor_core::Event;
use nexmoor_core::agent::{Receipt, Ticket};
use nexmoor_core::command::{Assignment, OperatorCommand};
use nexmoor_core::crypto::SigningKey;
use nexmoor_plan::NewEpoch;
use nexmoor_testbed::random::{Generator, create_generator};
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use super::*;
use crate::schedules::isolate_nodes;
use crate::support::get_seeds;

const DEVICES: Range<u32> = 0..9;
const DEFAULT_LIMIT: f64 = 1.0;
const NARROW_MAXIMUM: f64 = 1000.0;

#[derive(Debug)]
struct Submission {
    device: u32,
    ticket: Ticket,
    /// The version that it replaces.
    version: u64,
    value: f64,
    receipt: Receipt,
    /// Whether a later plan has refused the value.
    is_droppable: bool,
    /// Whether it was in force before an epoch, which supersedes it, and after which the operator signs its value again.
    is_signed_again: bool,
}

struct History {
    simulation: Simulation,
    deployment: Deployment,
    generator: Generator,
    /// The key that signs the commands, by the first manifest version with it.
    keys: BTreeMap<u32, SigningKey>,
    planned_version: u32,
    submitted_version: u32,
    /// The latest version that has narrowed the range.
    narrowing_version: u32,
    outage_ends_s: BTreeMap<u32, f64>,
    submissions: Vec<Submission>,
    handled_event_count: usize,
    /// The index of the latest submission that was acknowledged or in force.
    decided_index: Option<usize>,
    /// That index when a round last used the default.
    dropped_index: Option<usize>,
}

impl History {
    fn new(seed: u64) -> Self {
        let scenario = create_small_scenario(DEVICES.end);
        let simulation = start_simulation(&scenario, seed);
        Self {
            keys: [(1, simulation.get_plan().operator_key.clone())].into(),
            simulation,
            deployment: scenario.deployment,
            generator: create_generator(seed, "order history", 0),
            planned_version: 1,
            submitted_version: 1,
            narrowing_version: 0,
            outage_ends_s: BTreeMap::new(),
            submissions: Vec::new(),
            handled_event_count: 0,
            decided_index: None,
            dropped_index: None,
        }
    }

    fn list_available_devices(&self) -> Vec<u32> {
        DEVICES.filter(|device| !self.outage_ends_s.contains_key(device)).collect()
    }

    fn choose_available_device(&mut self) -> u32 {
        *self.list_available_devices().choose(&mut self.generator).unwrap()
    }

    fn read_receipts(&mut self) {
        for (_, node, event) in &self.simulation.get_other_events()[self.handled_event_count..] {
            let Event::Submission { ticket, receipt } = event else { continue };
            let is_answered = |other: &Submission| other.device == node.0 && other.ticket == *ticket;
            // The other commands sign the values again after an epoch.
            let Some(index) = self.submissions.iter().rposition(is_answered) else { continue };
            self.submissions[index].receipt = *receipt;
            let acknowledged = (*receipt == Receipt::Acknowledged).then_some(index).into_iter();
            self.decided_index =
                acknowledged.chain(self.decided_index).max_by_key(|index| self.submissions[*index].version);
        }
        self.handled_event_count = self.simulation.get_other_events().len();
    }

    /// Signs a unique value as the clients do, at any running device.
    fn submit_command(&mut self) {
        self.read_receipts();
        let device = self.generator.random_range(DEVICES);
        let Some(agent) = self.simulation.get_agent(NodeId(device)) else { return };
        let (Some(log_id), Some(version)) =
            (agent.get_log_id(), agent.get_command_status().values[0].version)
        else {
            return;
        };
        let manifest = agent.get_mesh().get_manifest();
        let offset = if self.generator.random_bool(0.4) { NARROW_MAXIMUM } else { 0.0 };
        let value = offset + 2.0 + self.submissions.len() as f64;
        let is_droppable = value > NARROW_MAXIMUM && manifest.version < self.narrowing_version;
        let (_, key) = self.keys.range(..=manifest.version).next_back().unwrap();
        let command =
            OperatorCommand::sign(key, log_id, version, Assignment::Parameter("limit".into(), Some(value)));
        let result = self.simulation.update_agent(NodeId(device), |agent, now| {
            agent.submit_command(now, command).inspect(|_| agent.request_round(now))
        });
        println!("device {device} submits {value} with version {version}: {result:?}");
        if let Some(Ok(ticket)) = result {
            let receipt = Receipt::Stored;
            self.submissions.push(Submission {
                device,
                ticket,
                version,
                value,
                receipt,
                is_droppable,
                is_signed_again: false,
            });
        }
        let duration_s = if self.generator.random() { 15.0 } else { self.generator.random_range(0.0..1.5) };
        self.simulation.run_for(duration_s);
    }

    fn start_outage(&mut self) {
        if self.outage_ends_s.len() == 2 {
            return;
        }
        let (device, duration_s) = (self.choose_available_device(), self.generator.random_range(5.0..200.0));
        let is_crash = self.generator.random();
        println!("device {device} is unavailable for {duration_s:.0} s; crash: {is_crash}");
        self.outage_ends_s.insert(device, self.simulation.get_time_s() + duration_s);
        match is_crash {
            true => add_fault(&mut self.simulation, FaultKind::Crash, device, duration_s),
            false => isolate_nodes(&mut self.simulation, &[NodeId(device)], duration_s),
        }
    }

    fn plan_rotation(&mut self) {
        let plan = self.simulation.plan_rotation(&[]).unwrap();
        self.planned_version += 1;
        println!("version {} rotates the daily key", self.planned_version);
        self.keys.insert(self.planned_version, plan.issued_keys[0].1.clone());
    }

    /// Narrows the range of the parameter, or widens it again.
    fn plan_limits(&mut self) {
        let maximum = &mut self.deployment.workflow.parameters[0].maximum;
        *maximum = if *maximum == NARROW_MAXIMUM { 2.0 * NARROW_MAXIMUM } else { NARROW_MAXIMUM };
        self.submissions.iter_mut().for_each(|command| command.is_droppable |= command.value > *maximum);
        self.planned_version += 1;
        if *maximum == NARROW_MAXIMUM {
            self.narrowing_version = self.planned_version;
        }
        println!("version {} has the maximum {maximum}", self.planned_version);
        self.simulation.plan_update(&self.deployment, &[]).unwrap();
    }

    fn submit_manifest(&mut self) {
        let device = self.choose_available_device();
        self.submitted_version = self.planned_version;
        println!("device {device} gets version {}", self.planned_version);
        assert_eq!(self.simulation.submit_manifest(NodeId(device), self.planned_version), Some(Ok(())));
        self.check_limit();
    }

    /// Wipes six disks. Of the other three, only one need have followed the rounds.
    fn recover_mesh(&mut self) {
        self.check_limit();
        if let Some(index) = self.decided_index {
            self.submissions[index].is_signed_again = true;
        }
        let mut wiped = self.list_available_devices();
        wiped.shuffle(&mut self.generator);
        wiped.truncate(6);
        println!("devices {wiped:?} lose their disks");
        wiped.iter().for_each(|device| add_fault(&mut self.simulation, FaultKind::WipeDisk, *device, 0.1));
        self.simulation.run_for(0.11);
        let new_epoch = Some(NewEpoch { unix_time: self.simulation.get_unix_time(), lost: Vec::new() });
        self.simulation.plan_update(&Deployment { new_epoch, ..self.deployment.clone() }, &[]).unwrap();
        self.planned_version += 1;
        self.submit_manifest();
    }

    /// Waits until every device without an outage has the outcome of a new round, and returns the limit of one.
    fn run_round(&mut self) -> f64 {
        let now_s = self.simulation.get_time_s();
        self.outage_ends_s.retain(|_, end_s| *end_s + 1.0 > now_s);
        let devices = Vec::from_iter(self.list_available_devices().into_iter().map(NodeId));
        let has_switched = |mesh: &Simulation| {
            devices.iter().all(|device| mesh.get_manifest_version(*device) == self.submitted_version)
        };
        assert!(self.simulation.wait_until(600.0, has_switched), "the mesh has not switched");
        let request_round = |device: &NodeId| {
            (
                *device,
                self.simulation.update_agent(*device, |agent, now| agent.request_fresh_round(now)).unwrap(),
            )
        };
        let tokens = Vec::from_iter(devices.iter().map(request_round));
        let has_outcomes = |mesh: &Simulation| {
            tokens.iter().all(|(device, token)| {
                let agent = mesh.get_agent(*device).unwrap();
                let answer = &agent.get_answers()[0];
                agent.get_fresh_round(*token).is_some_and(|round| answer.round >= round)
                    && answer.reason != Some(nexmoor_core::Reason::UnknownValues)
            })
        };
        assert!(self.simulation.wait_until(600.0, has_outcomes), "no round is decided");
        self.simulation.get_agent(devices[0]).unwrap().get_answers()[0].parameters[0].unwrap()
    }

    fn check_limit(&mut self) {
        self.read_receipts();
        let (decided_index, limit) = (self.decided_index, self.run_round());
        println!("the limit at {:.0} s is {limit}", self.simulation.get_time_s());
        let decided = decided_index.map(|index| &self.submissions[index]);
        if limit == DEFAULT_LIMIT {
            let may_have_dropped = |command: &Submission| {
                command.is_droppable && decided.is_some_and(|decided| command.version >= decided.version)
            };
            assert!(
                decided.is_none() || self.submissions.iter().any(may_have_dropped),
                "{decided:?} is lost"
            );
            self.dropped_index = decided_index;
            return;
        }
        let index = self.submissions.iter().position(|command| command.value == limit).unwrap();
        let used = &self.submissions[index];
        assert!(
            decided.is_none_or(|decided| used.version > decided.version)
                || (Some(index) == decided_index && self.dropped_index != decided_index),
            "{used:?} has returned after {decided:?}"
        );
        self.decided_index = Some(index);
        assert!(used.is_signed_again || used.receipt != Receipt::Superseded, "{used:?} is in force");
    }
}

#[test]
fn an_acknowledged_command_stays_in_force_in_random_histories() {
    for seed in get_seeds(0..12) {
        println!("seed {seed}");
        let mut history = History::new(seed);
        history.plan_rotation();
        history.submit_manifest();
        for _ in 0..40 {
            match history.generator.random_range(0..14) {
                0..5 => history.submit_command(),
                5..8 => history.start_outage(),
                8 => history.plan_rotation(),
                9 => history.plan_limits(),
                10 | 11 => history.submit_manifest(),
                12 => history.recover_mesh(),
                _ => history.check_limit(),
            }
        }
        history.simulation.run_for(200.0);
        history.check_limit();
    }
}
