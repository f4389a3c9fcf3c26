//! Runs a [`Store`] on its own thread, so a slow disk delays no frame.

use std::io;
use std::task::{Context, Poll};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use tokio::sync::mpsc;

use super::Store;

/// The outcome of one write.
pub(crate) struct WriteResult {
    pub result: io::Result<()>,
    pub duration: Duration,
    /// Whether a restart may read the state of a failed write, since only one slot has failed, or its erasure too.
    pub may_hold_refused_state: bool,
}

/// The state machine has at most one write outstanding, which bounds both channels.
pub(crate) struct Writer {
    states: mpsc::UnboundedSender<Vec<u8>>,
    results: mpsc::UnboundedReceiver<WriteResult>,
    thread: JoinHandle<()>,
}

impl Writer {
    pub fn spawn(mut store: Store) -> io::Result<Self> {
        let (states, mut state_receiver) = mpsc::unbounded_channel::<Vec<u8>>();
        let (result_sender, results) = mpsc::unbounded_channel();
        let thread = thread::Builder::new().name("storage".into()).spawn(move || {
            while let Some(state) = state_receiver.blocking_recv() {
                let start = Instant::now();
                let (result, may_hold_refused_state) =
                    (store.write_state(&state), store.may_restore_refused_state());
                let _ = result_sender.send(WriteResult {
                    result,
                    duration: start.elapsed(),
                    may_hold_refused_state,
                });
            }
        })?;
        Ok(Self { states, results, thread })
    }

    pub fn start_write(&self, state: Vec<u8>) {
        let _ = self.states.send(state);
    }

    /// Returns `None` only if the thread has panicked.
    pub fn poll_result(&mut self, context: &mut Context<'_>) -> Poll<Option<WriteResult>> {
        self.results.poll_recv(context)
    }

    /// Waits for an outstanding write, and releases the data directory.
    pub async fn stop_thread(self) {
        let Self { states, mut results, thread } = self;
        drop(states);
        while results.recv().await.is_some() {}
        let _ = thread.join();
    }
}
