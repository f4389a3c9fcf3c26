//! Puts the event loop's thread to sleep until a datagram, a message from another thread or a deadline.
//!
//! Most of an agent's CPU time goes to waking up with cold caches, so this path is one system call and does not
//! enter the async runtime. See `journal/decisions/footprint.md`.

use std::io::{self, PipeReader, PipeWriter, Read, Write};
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Wake, Waker};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};

struct Notifier {
    pipe: PipeWriter,
    /// Whether the pipe holds a byte or is about to. It never holds more, so a write never blocks.
    is_notified: AtomicBool,
}

impl Wake for Notifier {
    fn wake(self: Arc<Self>) {
        if !self.is_notified.swap(true, Ordering::SeqCst) {
            let _ = (&self.pipe).write_all(&[0]);
        }
    }
}

pub(crate) struct Poller {
    pipe: PipeReader,
    notifier: Arc<Notifier>,
}

impl Poller {
    pub fn new() -> io::Result<Self> {
        let (pipe, writer) = io::pipe()?;
        Ok(Self { pipe, notifier: Arc::new(Notifier { pipe: writer, is_notified: false.into() }) })
    }

    /// Returns a waker that ends the current or the next sleep.
    pub fn create_waker(&self) -> Waker {
        self.notifier.clone().into()
    }

    /// Returns whether `socket` is readable. A waker, a signal or `timeout` also ends the sleep.
    pub fn wait_for_data(&mut self, socket: impl AsFd, timeout: Duration) -> io::Result<bool> {
        let mut descriptors = [PollFd::new(&socket, PollFlags::IN), PollFd::new(&self.pipe, PollFlags::IN)];
        match poll(&mut descriptors, timeout.try_into().ok().as_ref()) {
            Err(rustix::io::Errno::INTR) => return Ok(false),
            result => result?,
        };
        let [is_readable, is_woken] = descriptors.map(|descriptor| !descriptor.revents().is_empty());
        if is_woken {
            self.pipe.read_exact(&mut [0])?;
            self.notifier.is_notified.swap(false, Ordering::SeqCst);
        }
        Ok(is_readable)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn data_or_a_waker_ends_a_sleep_and_a_series_of_wakeups_counts_once() {
        let (mut poller, (reader, mut writer)) = (Poller::new().unwrap(), io::pipe().unwrap());
        let waker = poller.create_waker();
        let mut wait_for_data = |timeout| poller.wait_for_data(&reader, timeout).unwrap();
        for _ in 0..2 {
            std::thread::scope(|scope| {
                scope.spawn(|| waker.wake_by_ref());
                assert!(!wait_for_data(Duration::MAX));
            });
            (0..100_000).for_each(|_| waker.wake_by_ref());
            assert!(!wait_for_data(Duration::MAX));
            let (start, timeout) = (std::time::Instant::now(), Duration::from_millis(20));
            assert!(!wait_for_data(timeout) && start.elapsed() >= timeout);
        }
        writer.write_all(&[0]).unwrap();
        assert!(wait_for_data(Duration::MAX));
    }
}
