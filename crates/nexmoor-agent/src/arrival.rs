//! The time at which a request reached this device.
//!
//! The server reads its connections in any order, above all after a pause. The kernel's receive timestamps still show
//! which request came first.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeVal;

/// When some bytes of a connection arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// The kernel's timestamp, if it has one.
    wall_time: Option<SystemTime>,
    /// `wall_time` on the monotonic clock, or else the time of the read.
    instant: Instant,
}

impl Arrival {
    /// Returns the arrival of bytes that are read now, and that the kernel has stamped with `wall_time`.
    pub fn new(wall_time: Option<SystemTime>) -> Self {
        let (now, delay) = (Instant::now(), wall_time.and_then(|time| time.elapsed().ok()));
        Self { wall_time, instant: delay.and_then(|delay| now.checked_sub(delay)).unwrap_or(now) }
    }

    /// Returns whether both clocks show this arrival before `other`. A step of the wall clock between two arrivals
    /// falsifies only `wall_time`, and one between an arrival and its read only `instant`.
    pub fn is_before(&self, other: &Self) -> bool {
        self.instant < other.instant
            && match (self.wall_time, other.wall_time) {
                (Some(time), Some(other_time)) => time < other_time,
                (time, other_time) => time == other_time,
            }
    }
}

/// Makes the kernel stamp what the connections of `listener` receive, also before they are accepted.
pub(crate) fn enable_timestamps(listener: &impl AsFd) -> io::Result<()> {
    Ok(setsockopt(listener, sockopt::ReceiveTimestamp, &true)?)
}

/// Reads from `socket` into `buffer`. Returns the number of bytes, and the arrival of the last one.
pub(crate) fn receive_bytes(socket: &impl AsRawFd, buffer: &mut [u8]) -> io::Result<(usize, Arrival)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeVal));
    let message = recvmsg::<()>(socket.as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    let wall_time = message.cmsgs().into_iter().flatten().find_map(|control| {
        let ControlMessageOwned::ScmTimestamp(time) = control else { return None };
        let microseconds = Duration::from_micros(time.tv_usec().try_into().ok()?);
        SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(time.tv_sec().try_into().ok()?) + microseconds)
    });
    Ok((message.bytes, Arrival::new(wall_time)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_step_never_puts_a_later_request_first() {
        let (wall_time, instant, step) = (SystemTime::now(), Instant::now(), Duration::from_secs(60));
        let first = Arrival { wall_time: Some(wall_time), instant: instant + step };
        for (wall_time, instant, expected) in [
            (Some(wall_time - step), instant + step * 2, false),
            (Some(wall_time + step), instant, false),
            (None, instant, false),
            (Some(wall_time - step), instant, true),
        ] {
            assert_eq!(Arrival { wall_time, instant }.is_before(&first), expected);
        }
    }
}
