//! The named radio profiles, and the settings that change them.

use std::fmt::Display;
use std::ops::RangeInclusive;

use nexmoor_core::link::MIN_FRAME_BYTES;
use nexmoor_core::manifest::{Medium, Radio};
use serde::{Deserialize, Deserializer};

use crate::PlanError;

/// Every profile with its name, on the ideal medium, and the medium of the real radio. The default is first.
pub const RADIO_PROFILES: [(&str, Radio, Medium); 6] = [
    ("wisun_fsk_150", Radio::new(Some(150_000), 1200), Medium::Hopping),
    ("wisun_fsk_50", Radio::new(Some(50_000), 200), Medium::Hopping),
    ("wisun_ofdm_1200", Radio::new(Some(1_200_000), 1200), Medium::Hopping),
    ("digimesh_900", Radio::new(Some(90_000), 256), Medium::Shared),
    ("ieee802154_250", Radio::new(Some(250_000), 63), Medium::Shared),
    ("unlimited", Radio::new(None, 1200), Medium::Ideal),
];

/// The name of the profile that applies when none is given.
pub const DEFAULT_RADIO_PROFILE: &str = RADIO_PROFILES[0].0;
/// The largest UDP payload in the minimum MTU of IPv6.
const MAX_FRAME_BYTES: u16 = 1232;

fn find_profile_index(name: &str) -> Result<usize, String> {
    RADIO_PROFILES.iter().position(|profile| profile.0 == name).ok_or_else(|| {
        let names = RADIO_PROFILES.map(|profile| profile.0).join(", ");
        format!("unknown radio profile {name:?}; expected one of {names}")
    })
}

/// Returns the profile called `name`, on the ideal medium.
pub fn get_radio_profile(name: &str) -> Result<Radio, PlanError> {
    find_profile_index(name).map(|index| RADIO_PROFILES[index].1).map_err(PlanError::new)
}

/// A named profile, and the values that replace its own.
#[derive(Clone, Copy, Debug, Default)]
pub struct RadioSettings {
    profile_index: usize,
    bits_per_second: Option<u32>,
    max_frame_bytes: Option<u16>,
    frame_overhead_bytes: Option<u16>,
    /// `None` selects the medium of the real radio.
    pub medium: Option<Medium>,
    mac_retry_count: u8,
    duty_cycle: Option<f64>,
}

fn convert_value<'de, T: Deserialize<'de>>(value: impl Deserializer<'de>) -> Result<T, String> {
    T::deserialize(value).map_err(|error| error.to_string().trim_end().into())
}

/// Converts a number that must lie in `range`, or returns the cause.
pub(crate) fn convert_bounded<'de, T: Deserialize<'de> + PartialOrd + Display>(
    value: impl Deserializer<'de>,
    range: RangeInclusive<T>,
) -> Result<T, String> {
    match convert_value(value)? {
        number if range.contains(&number) => Ok(number),
        number => Err(format!("{number} is not from {} to {}", range.start(), range.end())),
    }
}

impl RadioSettings {
    /// The keys, in workflow.toml and scenario.json alike.
    pub const KEYS: [&str; 7] = [
        "radio_profile",
        "bits_per_second",
        "max_frame_bytes",
        "frame_overhead_bytes",
        "medium",
        "mac_retry_count",
        "duty_cycle",
    ];

    /// Sets one of [`Self::KEYS`], or returns the cause.
    pub fn set_value<'de>(&mut self, key: &str, value: impl Deserializer<'de>) -> Result<(), String> {
        match key {
            "radio_profile" => self.profile_index = find_profile_index(&convert_value::<String>(value)?)?,
            "bits_per_second" => self.bits_per_second = Some(convert_bounded(value, 1_000..=1_000_000_000)?),
            "max_frame_bytes" => {
                self.max_frame_bytes = Some(convert_bounded(value, MIN_FRAME_BYTES as u16..=MAX_FRAME_BYTES)?)
            }
            "frame_overhead_bytes" => self.frame_overhead_bytes = Some(convert_bounded(value, 0..=1000)?),
            "medium" => self.medium = Some(convert_value(value)?),
            "mac_retry_count" => self.mac_retry_count = convert_bounded(value, 0..=31)?,
            "duty_cycle" => self.duty_cycle = Some(convert_bounded(value, 1e-4..=1.0)?),
            _ => return Err(format!("unknown key; expected one of {}", Self::KEYS.join(", "))),
        }
        Ok(())
    }

    /// Returns the radio that the settings describe.
    pub fn build_radio(&self) -> Radio {
        let (_, profile, medium) = RADIO_PROFILES[self.profile_index];
        Radio {
            bits_per_second: self.bits_per_second.or(profile.bits_per_second),
            max_frame_bytes: self.max_frame_bytes.unwrap_or(profile.max_frame_bytes),
            frame_overhead_bytes: self.frame_overhead_bytes.unwrap_or(profile.frame_overhead_bytes),
            medium: self.medium.unwrap_or(medium),
            mac_retry_count: self.mac_retry_count,
            duty_cycle_ppm: self.duty_cycle.map(|share| (share * 1e6).round() as u32),
        }
    }
}
