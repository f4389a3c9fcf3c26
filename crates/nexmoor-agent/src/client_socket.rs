//! The socket of an HTTP client, shared so that any thread can tell whether that client has left.

use std::sync::{Arc, Mutex, MutexGuard, PoisonError, Weak};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use tokio::net::TcpStream;

/// The event of a peer that has closed the connection, even if its bytes are unread.
#[cfg(target_os = "linux")]
const PEER_CLOSED: PollFlags = PollFlags::RDHUP;
#[cfg(not(target_os = "linux"))]
const PEER_CLOSED: PollFlags = PollFlags::HUP;

tokio::task_local! {
    /// The client whose connection the current task serves.
    pub(crate) static CURRENT_CLIENT: ClientMonitor;
}

/// Owns the socket.
pub(crate) struct ClientSocket(Arc<Mutex<TcpStream>>);

impl ClientSocket {
    pub fn new(stream: TcpStream) -> Self {
        Self(Arc::new(Mutex::new(stream)))
    }

    pub fn lock_stream(&self) -> MutexGuard<'_, TcpStream> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn create_monitor(&self) -> ClientMonitor {
        ClientMonitor(Arc::downgrade(&self.0))
    }
}

/// Observes a [`ClientSocket`] without keeping it open.
#[derive(Clone)]
pub(crate) struct ClientMonitor(Weak<Mutex<TcpStream>>);

impl ClientMonitor {
    /// Returns whether either side has closed the connection.
    pub fn is_closed(&self) -> bool {
        let Some(socket) = self.0.upgrade().map(ClientSocket) else { return true };
        let stream = socket.lock_stream();
        let mut descriptors = [PollFd::new(&*stream, PEER_CLOSED)];
        rustix::io::retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default())))
            .is_ok_and(|ready_count| ready_count > 0)
    }
}
