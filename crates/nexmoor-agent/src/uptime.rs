//! Reads the monotonic clock that outlasts this process.

use nexmoor_core::time::Uptime;

/// Returns `None` if the system does not identify its boots.
#[cfg(target_os = "linux")]
pub(crate) fn read_uptime() -> Option<Uptime> {
    use rustix::time::{ClockId, clock_gettime};

    let boot_id = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
    // A time namespace shifts the clock.
    let offsets = std::fs::read("/proc/self/timens_offsets").unwrap_or_default();
    let clock_id = nexmoor_core::crypto::Digest::compute("system clock", &(boot_id, offsets)).to_prefix();
    Some(Uptime { clock_id, elapsed: clock_gettime(ClockId::Boottime).try_into().ok()? })
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn read_uptime() -> Option<Uptime> {
    None
}
