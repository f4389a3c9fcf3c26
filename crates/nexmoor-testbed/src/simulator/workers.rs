//! Runs the devices of one window on several threads.
//!
//! A window holds about as much work as it takes to wake a sleeping thread, so idle workers poll for a while before
//! they park. The calling thread works too, and waits only for devices that a worker has started. See
//! `journal/decisions/simulator.md` for the comparison with a general thread pool.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_queue::SegQueue;

use super::device::Device;
use crate::time::Microseconds;

/// How long an idle worker polls before it parks.
const POLL_DURATION: Duration = Duration::from_micros(1000);
/// One more worker is woken for this many devices in a window.
const DEVICES_PER_WAKE: usize = 4;

#[derive(Default)]
struct Queues {
    /// Each device comes with the end of its window.
    pending: SegQueue<(Box<Device>, Microseconds)>,
    finished: SegQueue<thread::Result<Box<Device>>>,
    is_stopping: AtomicBool,
}

impl Queues {
    /// Runs one pending device. Returns false if there is none.
    fn run_next_device(&self) -> bool {
        let Some((mut device, end)) = self.pending.pop() else { return false };
        let result = catch_unwind(AssertUnwindSafe(|| device.run_until(end)));
        self.finished.push(result.map(|()| device));
        true
    }

    fn run_worker(&self) {
        let mut idle_start = None;
        while !self.is_stopping.load(Ordering::Acquire) {
            if self.run_next_device() {
                idle_start = None;
            } else if idle_start.get_or_insert_with(Instant::now).elapsed() < POLL_DURATION {
                thread::yield_now();
            } else {
                thread::park();
                idle_start = None;
            }
        }
    }
}

pub(super) struct WorkerPool {
    queues: Arc<Queues>,
    workers: Vec<JoinHandle<()>>,
}

impl WorkerPool {
    /// `thread_count` includes the calling thread.
    pub fn new(thread_count: usize) -> std::io::Result<Self> {
        let mut pool = Self { queues: Arc::default(), workers: Vec::new() };
        for _ in 1..thread_count {
            let queues = pool.queues.clone();
            pool.workers.push(thread::Builder::new().spawn(move || queues.run_worker())?);
        }
        Ok(pool)
    }

    /// Handles the events of `devices` before `end`, and leaves the devices in any order.
    #[allow(clippy::vec_box, reason = "a device is too large to move")]
    pub fn run_devices(&self, devices: &mut Vec<Box<Device>>, end: Microseconds) {
        let device_count = devices.len();
        if self.workers.is_empty() || device_count == 1 {
            return devices.iter_mut().for_each(|device| device.run_until(end));
        }
        devices.drain(..).for_each(|device| self.queues.pending.push((device, end)));
        self.workers.iter().take(device_count / DEVICES_PER_WAKE).for_each(|worker| worker.thread().unpark());
        while self.queues.run_next_device() {}
        while devices.len() < device_count {
            match self.queues.finished.pop() {
                Some(result) => devices.push(result.unwrap_or_else(|payload| resume_unwind(payload))),
                None => thread::yield_now(),
            }
        }
    }
}

impl Drop for WorkerPool {
    fn drop(&mut self) {
        self.queues.is_stopping.store(true, Ordering::Release);
        for worker in self.workers.drain(..) {
            worker.thread().unpark();
            // A worker forwards its devices' panics, so it has none of its own.
            let _ = worker.join();
        }
    }
}
