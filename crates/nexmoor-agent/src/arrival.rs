//! The time at which a request reached this device.
//!
//! The server reads its connections in any order, above all after a pause. The kernel's receive timestamps still show
//! which request came first.

use std::io::{self, IoSliceMut};
use std::os::fd::{AsFd, AsRawFd};
use std::time::{Duration, Instant, SystemTime};

use nix::sys::socket::{ControlMessageOwned, MsgFlags, recvmsg, setsockopt, sockopt};
use nix::sys::time::TimeVal;

/// The longest tick of the kernel's clock, which is the resolution of [`read_idle_time`].
const MAX_TICK: Duration = Duration::from_millis(10);
/// The difference beyond which [`read_idle_time`] alone orders two arrivals, although ticks can be late under load.
const MAX_TICK_LAG: Duration = Duration::from_secs(1);

/// When some bytes of a connection arrived.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// The kernel's timestamp, if it has one.
    wall_time: Option<SystemTime>,
    /// `wall_time` on the monotonic clock, or else the time of the read.
    instant: Instant,
    /// Whether the connection's idle time bounds the error of `instant`, so that no step of the wall clock has moved it.
    is_measured: bool,
}

impl Arrival {
    /// Returns the arrival of bytes that are read now, and that the kernel has stamped with `wall_time`. `idle_time` is the
    /// monotonic time since their connection has received data.
    pub fn new(wall_time: Option<SystemTime>, idle_time: Option<Duration>) -> Self {
        let (now, delay) =
            (Instant::now(), wall_time.and_then(|time| time.elapsed().ok()).unwrap_or_default());
        let delay =
            idle_time.map_or(delay, |idle| delay.clamp(idle.saturating_sub(MAX_TICK), idle + MAX_TICK));
        Self { wall_time, instant: now.checked_sub(delay).unwrap_or(now), is_measured: idle_time.is_some() }
    }

    /// Returns the arrival of the bytes that were just read from `socket`.
    fn from_socket(socket: &impl AsFd, wall_time: Option<SystemTime>) -> Self {
        // A pause of the process between the readings of the clocks would add to `instant`.
        loop {
            let start = Instant::now();
            let arrival = Self::new(wall_time, read_idle_time(socket));
            if start.elapsed() <= MAX_TICK {
                return arrival;
            }
        }
    }

    /// Returns whether this arrival is before `other`. A step of the wall clock between the two falsifies `wall_time`, and
    /// `instant` is imprecise, so both have to agree unless the measured difference is large.
    pub fn is_before(&self, other: &Self) -> bool {
        let is_stamped_before = match (self.wall_time, other.wall_time) {
            (Some(time), Some(other_time)) => time < other_time,
            (time, other_time) => time == other_time,
        };
        (is_stamped_before && self.instant < other.instant)
            || (self.is_measured && other.is_measured && self.instant + MAX_TICK_LAG < other.instant)
    }
}

/// Returns the monotonic time since the TCP `socket` has received data.
#[cfg(target_os = "linux")]
fn read_idle_time(socket: &impl AsFd) -> Option<Duration> {
    use nix::{getsockopt_impl, libc, sockopt_impl};

    /// The index of `tcpi_last_data_recv` in `struct tcp_info`, whose later fields depend on the kernel's version.
    const FIELD_INDEX: usize = 13;
    sockopt_impl!(TcpInfo, GetOnly, libc::IPPROTO_TCP, libc::TCP_INFO, [u32; FIELD_INDEX + 1]);
    Some(Duration::from_millis(nix::sys::socket::getsockopt(socket, TcpInfo).ok()?[FIELD_INDEX].into()))
}

#[cfg(not(target_os = "linux"))]
fn read_idle_time(_: &impl AsFd) -> Option<Duration> {
    None
}

/// Makes the kernel stamp what the connections of `listener` receive, also before they are accepted.
pub(crate) fn enable_timestamps(listener: &impl AsFd) -> io::Result<()> {
    Ok(setsockopt(listener, sockopt::ReceiveTimestamp, &true)?)
}

/// Reads from `socket` into `buffer`. Returns the number of bytes, and the arrival of the last one.
pub(crate) fn receive_bytes(socket: &impl AsFd, buffer: &mut [u8]) -> io::Result<(usize, Arrival)> {
    let (mut slices, mut control) = ([IoSliceMut::new(buffer)], nix::cmsg_space!(TimeVal));
    let message =
        recvmsg::<()>(socket.as_fd().as_raw_fd(), &mut slices, Some(&mut control), MsgFlags::empty())?;
    let wall_time = message.cmsgs().into_iter().flatten().find_map(|control| {
        let ControlMessageOwned::ScmTimestamp(time) = control else { return None };
        let microseconds = Duration::from_micros(time.tv_usec().try_into().ok()?);
        SystemTime::UNIX_EPOCH.checked_add(Duration::from_secs(time.tv_sec().try_into().ok()?) + microseconds)
    });
    Ok((message.bytes, Arrival::from_socket(socket, wall_time)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_clock_step_never_puts_a_later_request_first() {
        let (wall_time, instant, step) = (SystemTime::now(), Instant::now(), Duration::from_secs(60));
        let first = Arrival { wall_time: Some(wall_time), instant: instant + step, is_measured: false };
        for (wall_time, instant, expected) in [
            (Some(wall_time - step), instant + step * 2, false),
            (Some(wall_time + step), instant, false),
            (None, instant, false),
            (Some(wall_time - step), instant, true),
        ] {
            assert_eq!(Arrival { wall_time, instant, is_measured: false }.is_before(&first), expected);
        }
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_clock_step_between_two_unread_requests_keeps_their_order() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let send_request = |pause| {
            let mut client = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
            io::Write::write_all(&mut client, b"POST").unwrap();
            let wall_time = SystemTime::now();
            std::thread::sleep(pause);
            (client, listener.accept().unwrap().0, wall_time)
        };
        let (_client, first, first_time) = send_request(MAX_TICK_LAG * 3 / 2);
        let (_client, second, second_time) = send_request(MAX_TICK_LAG * 2);
        // By the clock of the read, a backward step puts the earlier timestamp ahead.
        for step in [2, 3600].map(Duration::from_secs) {
            for first_time in
                [first_time + (second_time.duration_since(first_time).unwrap() + step), first_time - step]
            {
                let first = Arrival::from_socket(&first, Some(first_time));
                let second = Arrival::from_socket(&second, Some(second_time));
                assert_eq!(
                    (first.is_before(&second), second.is_before(&first)),
                    (true, false),
                    "step {step:?}"
                );
            }
        }
    }
}
