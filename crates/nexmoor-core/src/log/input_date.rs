//! Corrects the date of the stored input, which an unchecked clock may have given it.

use crate::runtime::Runtime;

/// The start of 2024, which precedes every release. A clock that shows an earlier time is unset.
const MIN_DATE_S: u64 = 1_704_067_200;

/// Returns the date of an input that an earlier boot has dated `date_s` by an unchecked clock. This boot started at the mesh
/// time `boot_s`, when that clock showed `wall_s`. The true date is between `earliest_s` and `boot_s`, so the result is the
/// first of these in that range: `date_s`, the date if the clock has kept its error, and the nearest possible date, or
/// `boot_s` for an unset clock. If the range is empty, the mesh time is behind and proves nothing.
pub(super) fn estimate_date_s(date_s: u64, earliest_s: u64, boot_s: u64, wall_s: u64) -> u64 {
    let range = earliest_s.max(MIN_DATE_S)..=boot_s;
    let shifted_s = date_s.saturating_add(boot_s).saturating_sub(wall_s);
    let nearest_s = if date_s < MIN_DATE_S { boot_s } else { date_s.max(earliest_s).min(boot_s) };
    [date_s, shifted_s, nearest_s].into_iter().find(|date_s| range.contains(date_s)).unwrap_or(date_s)
}

/// Gives the stored input the date `date_s`, which is by the current mesh time.
pub(super) fn set_input_date(runtime: &mut Runtime, date_s: u64) {
    let device = &mut runtime.store.modify_state().device;
    if let Some(input) = device.input.as_mut().filter(|input| input.reading.submitted_s != date_s) {
        input.reading.submitted_s = date_s;
        device.ancestry.redated_s = runtime.environment.get_mesh_time().as_secs();
        runtime.environment.request_pass();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_impossible_date_changes() {
        const BOOT_S: u64 = 1_800_000_000;
        for (case, date_s, earliest_s, wall_s, expected_s) in [
            ("a saved clock", BOOT_S - 900, BOOT_S - 1000, BOOT_S - 890, BOOT_S - 900),
            ("a clock that is behind", BOOT_S - 7250, BOOT_S - 1000, BOOT_S - 7200, BOOT_S - 50),
            ("a clock that is ahead", BOOT_S + 7150, BOOT_S - 1000, BOOT_S + 7200, BOOT_S - 50),
            ("an unset clock and no earlier input", 100, 0, 150, BOOT_S - 50),
            ("a clock that was reset again", 100, BOOT_S - 1000, 20, BOOT_S),
            ("a clock that was set between the boots", 100, BOOT_S - 1000, BOOT_S, BOOT_S),
            ("a slow clock that was set", BOOT_S - 1015, BOOT_S - 1000, BOOT_S, BOOT_S - 1000),
            ("a mesh time that is behind", BOOT_S + 900, BOOT_S + 800, BOOT_S, BOOT_S + 900),
        ] {
            assert_eq!(estimate_date_s(date_s, earliest_s, BOOT_S, wall_s), expected_s, "{case}");
        }
    }
}
