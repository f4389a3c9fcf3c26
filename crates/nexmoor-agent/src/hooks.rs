//! The points at which a test harness can wrap an agent. Every default leaves the agent unchanged.

use std::task::Waker;
use std::time::{Duration, SystemTime};

use nexmoor_core::{Agent, Event, Instant, Mesh, NodeId};

/// Which way a frame travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the socket to the state machine.
    Inbound,
    /// From the state machine to the socket.
    Outbound,
}

/// One frame between the state machine and the socket.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Frame {
    /// Which way it travels.
    pub direction: Direction,
    /// The sender of an inbound frame, or the destination of an outbound one.
    pub neighbor: NodeId,
    /// The UDP payload.
    pub bytes: Vec<u8>,
}

/// Wraps an agent. All methods run on the event loop, and `now` counts from the start of the agent.
pub trait Hooks {
    /// Returns the wall clock's reading.
    fn get_unix_time(&mut self) -> Duration {
        SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
    }

    /// Returns the monotonic time at which the event loop starts, if [`Self::get_unix_time`] has not followed the real time
    /// since the agent was built. The agent would otherwise see a step of its wall clock.
    fn get_loop_start_time(&mut self) -> Option<Instant> {
        None
    }

    /// Returns the UDP address of `node`, as `host:port`.
    fn get_address(&self, mesh: &Mesh, node: NodeId) -> Option<String> {
        mesh.get_manifest().devices[node.to_index()].address.as_deref().map(String::from)
    }

    /// Runs before the state machine handles anything, and again after each change of the manifest.
    fn configure_agent(&mut self, _agent: &mut Agent, _mesh: &Mesh, _node: NodeId) {}

    /// Runs once, before the event loop. Another thread can use `waker` to cause a call of [`Self::poll_frame`].
    fn register_waker(&mut self, _waker: &Waker) {}

    /// Returns whether a write that starts now fails, as on a full disk.
    fn has_failing_writes(&self) -> bool {
        false
    }

    /// Returns further HTTP routes, which get the API's access checks.
    fn build_routes(&mut self) -> axum::Router {
        axum::Router::new()
    }

    /// Observes every event, before any client does and before the frames that follow from it are sent.
    fn observe_event(&mut self, _now: Instant, _agent: &Agent, _event: &Event) {}

    /// Returns the frame to forward at once, or `None` to drop it or to hold it for [`Self::poll_frame`].
    fn filter_frame(&mut self, _now: Instant, frame: Frame) -> Option<Frame> {
        Some(frame)
    }

    /// Releases a held frame. It is called until it returns `None`, on every pass of the event loop.
    fn poll_frame(&mut self, _now: Instant) -> Option<Frame> {
        None
    }

    /// Returns the latest time for the next call of [`Self::poll_frame`].
    fn poll_timeout(&self) -> Option<Instant> {
        None
    }
}

/// The hooks of a production agent.
#[derive(Clone, Copy, Debug, Default)]
pub struct NoHooks;

impl Hooks for NoHooks {}
