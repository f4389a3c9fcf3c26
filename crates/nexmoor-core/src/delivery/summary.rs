//! Turns a device's reports into its volumes in each cycle.
//!
//! Invariant: the result depends neither on the order of the reports nor on repetitions.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use super::report::{GRANT_ID, is_grant_id, shorten_id};
use super::{ClaimHash, DeliveryReport, Entry, Event};

/// What a device's reports state about one cycle.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CycleDelivery {
    /// The volume that the agent has granted, if that is known. A batch omits it for a grant that has its delivery.
    pub granted: Option<f64>,
    /// The part of `granted` for which no report is known.
    pub unreported: f64,
    /// The reported volume, with or without a claim.
    pub delivered: f64,
    /// Whether a client has reported a volume, which may be 0.
    pub is_reported: bool,
    /// Whether the device states that it has not granted the cycle.
    pub is_unclaimed: bool,
    /// Whether the agent has offered the allocation within the cycle, if the device states that.
    pub is_offered: Option<bool>,
}

/// Returns `cycle` and the cycles whose entries can change its summary. A repeated report is dated by its age, which may
/// refer to the end of the delivery, and by a clock that no round has confirmed.
pub fn list_adjacent_cycles(cycle: u64) -> RangeInclusive<u64> {
    cycle.saturating_sub(1)..=cycle.saturating_add(1)
}

/// Returns whether `entry` is outage water that repeats one of `entries`, with the same volume: a grant's delivery in an
/// adjacent cycle, or a delivery with the whole id in the previous cycle.
fn is_repetition(entries: &[&Entry], entry: &Entry) -> bool {
    let Event::Delivered { id, volume } = entry.event else { return false };
    let is_original = |other: &&Entry| {
        let has_id = |id| other.event == Event::Delivered { id, volume };
        (has_id(shorten_id(id)) && list_adjacent_cycles(entry.cycle).contains(&other.cycle))
            || (has_id(id) && entry.cycle.checked_sub(1) == Some(other.cycle))
    };
    entry.is_outage_water() && !is_grant_id(id) && entries.iter().any(is_original)
}

/// Returns what the verified `reports` of one device state, by cycle. A delivery that several reports hold counts once. So does
/// one that a client has repeated as outage water to an agent that had forgotten its id, as after a lost disk.
pub fn summarize_reports<'a>(
    reports: impl IntoIterator<Item = &'a DeliveryReport>,
) -> BTreeMap<u64, CycleDelivery> {
    let mut cycles = BTreeMap::<u64, CycleDelivery>::new();
    // The granted and the delivered volume of each claim.
    let mut claims = BTreeMap::<(u64, ClaimHash), [Option<f64>; 2]>::new();
    let raise_volume = |held: &mut Option<f64>, volume: f64| *held = Some(volume.max(held.unwrap_or(0.0)));
    let mut entries = Vec::from_iter(reports.into_iter().flat_map(|report| &report.entries));
    let redated = BTreeSet::from_iter(entries.iter().filter_map(|entry| match entry.event {
        Event::Redated { id } => Some((id, entry.start_ms)),
        _ => None,
    }));
    entries.retain(
        |entry| !matches!(entry.event, Event::Delivered { id, .. } if redated.contains(&(id, entry.start_ms))),
    );
    for entry @ &&Entry { cycle, event, .. } in entries.iter().filter(|entry| !is_repetition(&entries, entry))
    {
        match event {
            Event::Redated { .. } => {}
            Event::Claimed { id, granted } => {
                raise_volume(&mut claims.entry((cycle, id)).or_default()[0], granted)
            }
            Event::Delivered { id, volume } => {
                let id = if is_grant_id(id) { GRANT_ID } else { id };
                raise_volume(&mut claims.entry((cycle, id)).or_default()[1], volume)
            }
            Event::Unclaimed => cycles.entry(cycle).or_default().is_unclaimed = true,
            Event::Offered => cycles.entry(cycle).or_default().is_offered = Some(true),
            Event::Missed { .. } => {
                for cycle in entry.list_cycles() {
                    let delivery = cycles.entry(cycle).or_default();
                    (delivery.is_unclaimed, delivery.is_offered) =
                        (true, delivery.is_offered.or(Some(false)));
                }
            }
        }
    }
    for ((cycle, id), [granted, delivered]) in claims {
        let delivery = cycles.entry(cycle).or_default();
        if let Some(granted) = granted {
            *delivery.granted.get_or_insert(0.0) += granted;
            delivery.unreported += if delivered.is_some() { 0.0 } else { granted };
        }
        if granted.is_some() || id == GRANT_ID {
            (delivery.is_unclaimed, delivery.is_offered) = (false, Some(true));
        }
        delivery.delivered += delivered.unwrap_or(0.0);
        delivery.is_reported |= delivered.is_some();
    }
    cycles
}
