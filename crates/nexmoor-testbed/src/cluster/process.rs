//! One agent's operating system process, as the launcher sees it.

use std::fs::{self, OpenOptions};
use std::io;
use std::path::{Path, PathBuf};
use std::process::{ExitStatus, Stdio};

use rustix::process::{Pid, Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde::Serialize;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::process::{Child, ChildStdin, ChildStdout, Command};
use tokio::task::JoinSet;

use super::history_file::HistoryWriter;
use super::protocol::{Control, Setup};
use super::{ClusterError, describe_path};

/// The launcher holds two pipes, a process descriptor and an HTTP connection for each agent.
const FILES_PER_AGENT: u64 = 4;
const SPARE_FILE_COUNT: u64 = 256;

pub(super) enum ProcessEvent {
    /// The agent's sockets are bound, and it waits for its first [`Control`].
    Ready,
    Exited(ExitStatus),
}

pub(super) struct Process {
    child: Child,
    /// The agent exits when this closes.
    input: ChildStdin,
    /// Moves to `relay` when the agent is ready.
    output: Option<ChildStdout>,
    history: HistoryWriter,
    /// Holds at most one task, which copies the agent's events to the history.
    relay: JoinSet<io::Result<()>>,
    control: Option<Control>,
    is_paused: bool,
}

/// Raises the soft limit on open files to what `agent_count` agents need.
pub(super) fn raise_file_limit(agent_count: usize) -> Result<(), ClusterError> {
    let needed_count = FILES_PER_AGENT * agent_count as u64 + SPARE_FILE_COUNT;
    let limit = getrlimit(Resource::Nofile);
    match limit.maximum {
        Some(maximum) if maximum < needed_count => Err(ClusterError::Invalid(format!(
            "{agent_count} agents need {needed_count} open files, and the hard limit is {maximum}; \
             raise it with `ulimit -Hn`"
        ))),
        // One process may hold several clusters, so the limit goes as high as it can.
        _ => {
            Ok(setrlimit(Resource::Nofile, Rlimit { current: limit.maximum.or(Some(needed_count)), ..limit })
                .map_err(io::Error::from)?)
        }
    }
}

fn get_log_path(device_directory: &Path) -> PathBuf {
    device_directory.join("agent.log")
}

/// Returns the last lines that the device's agents wrote to standard error.
pub(super) fn read_log_tail(device_directory: &Path) -> String {
    let content = fs::read(get_log_path(device_directory)).unwrap_or_default();
    String::from_utf8_lossy(&content[content.len().saturating_sub(1000)..]).trim().into()
}

impl Process {
    /// The kernel kills the agent when the calling thread ends, so that thread must live as long as the cluster.
    pub async fn spawn(
        executable: &Path,
        device_directory: &Path,
        setup: &Setup,
        history: &HistoryWriter,
    ) -> Result<Self, ClusterError> {
        let log_path = get_log_path(device_directory);
        let log =
            OpenOptions::new().create(true).append(true).open(&log_path).map_err(describe_path(&log_path))?;
        // An agent holds this lock through its standard error, so this waits for the exit of a killed launcher's agent.
        log.lock().map_err(describe_path(&log_path))?;
        let mut command = Command::new(executable);
        command.args(["cluster", "device"]).arg(device_directory);
        // In its own process group, the agent does not get the terminal's SIGINT before the launcher has.
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(log).process_group(0).kill_on_drop(true);
        let mut child = command.spawn().map_err(describe_path(executable))?;
        let input = child.stdin.take().ok_or_else(|| io::Error::other("the agent has no standard input"))?;
        let mut process = Self {
            output: child.stdout.take(),
            child,
            input,
            history: history.clone(),
            relay: JoinSet::new(),
            control: None,
            is_paused: false,
        };
        process.send_message(setup).await?;
        Ok(process)
    }

    async fn send_message(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut line = serde_json::to_vec(message)?;
        line.push(b'\n');
        // A write fails only if the agent has exited, which `wait_for_event` reports.
        let _ = self.input.write_all(&line).await;
        Ok(())
    }

    pub fn get_id(&self) -> Option<u32> {
        self.child.id()
    }

    pub fn is_ready(&self) -> bool {
        self.output.is_none()
    }

    /// Sends `control` if it is new, and suspends or resumes the agent, which must be ready.
    pub async fn apply_control(&mut self, control: &Control, is_paused: bool) -> io::Result<()> {
        if self.is_paused != is_paused {
            self.is_paused = is_paused;
            // The child has not been reaped, so the id is still its own.
            if let Some(id) = self.get_id().and_then(|id| Pid::from_raw(id as i32)) {
                kill_process(id, if is_paused { Signal::STOP } else { Signal::CONT })?;
            }
        }
        // A suspended agent does not read, so the pipe could fill.
        if !is_paused && self.control.as_ref() != Some(control) {
            self.send_message(control).await?;
            self.control = Some(control.clone());
        }
        Ok(())
    }

    /// It is safe to cancel.
    pub async fn wait_for_event(&mut self) -> io::Result<ProcessEvent> {
        if let Some(output) = &mut self.output
            && output.read_u8().await.is_ok()
        {
            if let Some(output) = self.output.take() {
                self.relay.spawn(self.history.clone().relay_events(output));
            }
            return Ok(ProcessEvent::Ready);
        }
        let status = self.child.wait().await?;
        self.finish_relay().await.map(|()| ProcessEvent::Exited(status))
    }

    /// Waits until the history holds every event that the exited agent wrote.
    async fn finish_relay(&mut self) -> io::Result<()> {
        self.relay.join_next().await.transpose()?.unwrap_or(Ok(()))
    }

    /// Sends SIGKILL, and waits until the ports and the data directory are released.
    pub async fn kill_agent(mut self) -> io::Result<()> {
        self.child.kill().await?;
        self.finish_relay().await
    }
}
