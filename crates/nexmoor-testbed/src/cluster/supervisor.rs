//! Starts, kills, suspends and resumes one device's process as its faults begin and end.

use std::collections::BTreeSet;
use std::os::unix::process::ExitStatusExt;
use std::process::ExitStatus;

use nexmoor_core::NodeId;
use rustix::process::Signal;
use serde::Serialize;

use super::handle::{Device, Shared, UnexpectedExit};
use super::process::{Process, ProcessEvent, read_log_tail};
use super::protocol::{Control, Setup};
use super::{ClusterError, describe_path, disk};
use crate::fault::{DeviceCondition, Fault, FaultKind};

/// The time between an unexpected exit and the restart.
const RESTART_DELAY_S: f64 = 1.0;

/// The state of a device's process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum ProcessState {
    /// It is reading its files.
    Starting,
    /// Its sockets are bound.
    Running,
    /// It is suspended by SIGSTOP.
    Paused,
    /// There is no process.
    Stopped,
}

struct Supervisor<'a> {
    shared: &'a Shared,
    device: &'a Device,
    process: Option<Process>,
    /// The bits of the start and end times of the kill faults whose ends have been handled.
    ended_faults: BTreeSet<[u64; 2]>,
    /// No process starts before this time.
    restart_s: f64,
    has_started: bool,
}

/// Runs until the cluster stops.
pub(super) async fn supervise_device(shared: &Shared, device: &Device) -> Result<(), ClusterError> {
    let mut supervisor = Supervisor {
        shared,
        device,
        process: None,
        ended_faults: BTreeSet::new(),
        restart_s: f64::NEG_INFINITY,
        has_started: false,
    };
    let result = tokio::select! {
        result = supervisor.run_loop() => result,
        () = shared.wait_for_stop() => Ok(()),
    };
    supervisor.kill_process().await?;
    result
}

impl Supervisor<'_> {
    async fn run_loop(&mut self) -> Result<(), ClusterError> {
        let (mut fault_receiver, mut epoch_receiver) =
            (self.device.faults.subscribe(), self.shared.epoch_s.subscribe());
        loop {
            let (faults, epoch_s) =
                (fault_receiver.borrow_and_update().clone(), *epoch_receiver.borrow_and_update());
            let now_s = self.shared.get_time_s();
            self.update_process(&faults, epoch_s, now_s).await?;
            let times_s = faults.iter().flat_map(|fault| match fault.kind {
                FaultKind::StaleDisk { snapshot_at_s } => [fault.at_s, fault.until_s, snapshot_at_s],
                _ => [fault.at_s, fault.until_s, fault.until_s],
            });
            let times_s = times_s.chain([self.restart_s, -self.shared.options.warm_up_s]);
            let next_s = times_s.filter(|time_s| *time_s > now_s).fold(f64::INFINITY, f64::min);
            tokio::select! {
                () = self.shared.sleep_until(next_s) => {}
                _ = fault_receiver.changed() => {}
                _ = epoch_receiver.changed() => {}
                Some(event) = async { Some(self.process.as_mut()?.wait_for_event().await) } => match event? {
                    ProcessEvent::Ready => self.has_started = true,
                    ProcessEvent::Exited(status) => self.handle_exit(status)?,
                },
            }
        }
    }

    fn publish_state(&self, state: ProcessState) {
        self.device.process.send_replace((state, self.process.as_ref().and_then(Process::get_id)));
    }

    async fn kill_process(&mut self) -> Result<(), ClusterError> {
        let process = self.process.take();
        self.publish_state(ProcessState::Stopped);
        if let Some(process) = process {
            process.kill_agent().await?;
        }
        Ok(())
    }

    async fn update_process(
        &mut self,
        faults: &[Fault],
        epoch_s: Option<f64>,
        now_s: f64,
    ) -> Result<(), ClusterError> {
        let (options, directory) = (&self.shared.options, self.device.directory.get_path());
        for fault in faults.iter().filter(|fault| fault.kind.is_kill()) {
            if let FaultKind::StaleDisk { snapshot_at_s } = fault.kind
                && snapshot_at_s <= now_s
            {
                disk::take_snapshot(directory, snapshot_at_s).map_err(describe_path(directory))?;
            }
            // A fault of zero length is never active, but it still restarts the agent.
            if fault.until_s <= now_s
                && self.ended_faults.insert([fault.at_s, fault.until_s].map(f64::to_bits))
            {
                self.kill_process().await?;
                self.restart_s = f64::NEG_INFINITY;
                let seed = options.seed ^ u64::from(self.device.node.0) << 32;
                disk::apply_fault(directory, fault, seed).map_err(describe_path(directory))?;
            }
        }
        let condition = DeviceCondition::compute(faults, now_s, 0.0);
        if condition.is_killed {
            return self.kill_process().await;
        }
        if self.process.is_none() && now_s >= self.restart_s {
            // An agent's clock must not jump when a given start time takes effect.
            let boot_time_s = options
                .start_time_s
                .map_or(now_s.max(-options.warm_up_s), |start_s| super::get_unix_time_s() - start_s);
            let setup =
                Setup { api_address: self.device.api_address, boot_time_s, ..self.shared.setup.clone() };
            self.process =
                Some(Process::spawn(&options.executable, directory, &setup, &self.shared.history).await?);
            self.publish_state(ProcessState::Starting);
        }
        if let Some(process) = self.process.as_mut().filter(|process| process.is_ready()) {
            if let Some(epoch_s) = epoch_s.filter(|_| now_s >= -options.warm_up_s) {
                let nodes: BTreeSet<NodeId> = faults.iter().flat_map(Fault::get_affected_nodes).collect();
                let names = nodes.into_iter().map(|node| (node, self.shared.get_name(node).into())).collect();
                process
                    .apply_control(&Control { epoch_s, faults: faults.into(), names }, condition.is_paused)
                    .await?;
            }
            self.publish_state(if condition.is_paused {
                ProcessState::Paused
            } else {
                ProcessState::Running
            });
        }
        Ok(())
    }

    fn handle_exit(&mut self, status: ExitStatus) -> Result<(), ClusterError> {
        self.process = None;
        let (device, time_s) = (self.shared.get_name(self.device.node).to_owned(), self.shared.get_time_s());
        let is_crash = !status.success() && status.signal() != Some(Signal::KILL.as_raw());
        let log = if is_crash { read_log_tail(self.device.directory.get_path()) } else { String::new() };
        if is_crash && !self.has_started {
            return Err(ClusterError::Start { device, cause: format!("{status}: {log}") });
        }
        self.publish_state(ProcessState::Stopped);
        self.restart_s = match self.shared.epoch_s.borrow().is_some() {
            false => f64::NEG_INFINITY,
            true if self.shared.options.restarts_agents => time_s + RESTART_DELAY_S,
            true => f64::INFINITY,
        };
        let exit = UnexpectedExit { device, time_s, status: status.to_string(), is_crash, log };
        self.shared.exits.send_modify(|exits| exits.push(exit));
        Ok(())
    }
}
