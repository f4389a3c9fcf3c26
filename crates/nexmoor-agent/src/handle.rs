//! How HTTP handlers reach the event loop, which owns the state machine.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tokio::sync::{mpsc, oneshot, watch};

use crate::client_socket::{CURRENT_CLIENT, ClientMonitor};
use crate::driver::Driver;

pub(crate) type Command = Box<dyn FnOnce(&mut Driver) + Send>;

/// The agent is shutting down.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stopping;

#[derive(Clone)]
pub(crate) struct AgentHandle {
    pub commands: mpsc::Sender<Command>,
    /// Changes after every event other than a submission's outcome.
    pub changes: watch::Receiver<()>,
    pub is_stopping: watch::Receiver<bool>,
    /// The replies to valid submissions, indexed by `Receipt as usize`.
    pub reply_counts: Arc<[AtomicU64; 4]>,
}

impl AgentHandle {
    /// Runs `function` on the event loop, which then drains the state machine's outputs.
    ///
    /// It does not run once the client has closed its connection. Connections are served in any order, so that request
    /// could otherwise undo one that the client has sent after it.
    pub async fn call_driver<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut Driver) -> T + Send + 'static,
    ) -> Result<T, Stopping> {
        let (sender, receiver) = oneshot::channel();
        let client = CURRENT_CLIENT.try_with(ClientMonitor::clone).ok();
        let command = Box::new(move |driver: &mut Driver| {
            let is_abandoned = client.is_some_and(|client| client.is_closed());
            drop(sender.send((!is_abandoned).then(|| function(driver))));
        });
        self.commands.send(command).await.map_err(|_| Stopping)?;
        if let Some(result) = receiver.await.map_err(|_| Stopping)? {
            return Ok(result);
        }
        // An abandoned request gets no reply: the server drops this future with the connection.
        self.clone().wait_for_shutdown().await;
        Err(Stopping)
    }

    /// Waits for an event that this handle has not seen. Any number of events cost one wakeup and no memory.
    pub async fn wait_for_change(&mut self) -> Result<(), Stopping> {
        tokio::select! {
            biased;
            _ = self.is_stopping.wait_for(|is_stopping| *is_stopping) => Err(Stopping),
            result = self.changes.changed() => result.map_err(|_| Stopping),
        }
    }

    pub async fn wait_for_shutdown(&mut self) {
        let _ = self.is_stopping.wait_for(|is_stopping| *is_stopping).await;
    }
}
