//! The named radio profiles, and the settings that change them.

use std::fmt::Display;
use std::ops::RangeInclusive;

use nexmoor_core::link::MIN_FRAME_BYTES;
use nexmoor_core::manifest::{Medium, Radio};
use serde::{Deserialize, Deserializer};

use crate::PlanError;

/// A Wi-SUN FAN stack at 150 kbit/s. It acknowledges and retries every unicast frame, and adds about 100 bytes.
const WISUN: Radio = Radio {
    medium: Medium::Hopping,
    mac_retry_count: 7,
    frame_overhead_bytes: 100,
    ..Radio::new(Some(150_000), 1200)
};

/// Every profile's name, its radio in a scenario, and its medium in a deployment. The default of scenarios is first.
pub const RADIO_PROFILES: [(&str, Radio, Medium); 7] = [
    ("wisun_fsk_150", Radio::new(Some(150_000), 1200), Medium::Hopping),
    ("wisun_fsk_50", Radio::new(Some(50_000), 200), Medium::Hopping),
    ("wisun_ofdm_1200", Radio::new(Some(1_200_000), 1200), Medium::Hopping),
    ("digimesh_900", Radio::new(Some(90_000), 256), Medium::Shared),
    ("ieee802154_250", Radio::new(Some(250_000), 63), Medium::Shared),
    ("unlimited", Radio::new(None, 1200), Medium::Ideal),
    ("wisun", WISUN, Medium::Hopping),
];

/// The name of the profile of a scenario that names none.
pub const DEFAULT_RADIO_PROFILE: &str = RADIO_PROFILES[0].0;
/// The largest UDP payload in the minimum MTU of IPv6.
const MAX_FRAME_BYTES: u16 = 1232;

fn find_profile_index(name: &str) -> Result<usize, String> {
    RADIO_PROFILES.iter().position(|profile| profile.0 == name).ok_or_else(|| {
        let names = RADIO_PROFILES.map(|profile| profile.0).join(", ");
        format!("unknown radio profile {name:?}; expected one of {names}")
    })
}

/// Returns the profile called `name`, as a scenario has it.
pub fn get_radio_profile(name: &str) -> Result<Radio, PlanError> {
    find_profile_index(name).map(|index| RADIO_PROFILES[index].1).map_err(PlanError::new)
}

/// A named profile, and the values that replace its own.
#[derive(Clone, Copy, Debug, Default)]
pub struct RadioSettings {
    profile_index: Option<usize>,
    bits_per_second: Option<u32>,
    max_frame_bytes: Option<u16>,
    frame_overhead_bytes: Option<u16>,
    medium: Option<Medium>,
    mac_retry_count: Option<u8>,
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
            "radio_profile" => {
                self.profile_index = Some(find_profile_index(&convert_value::<String>(value)?)?)
            }
            "bits_per_second" => self.bits_per_second = Some(convert_bounded(value, 1_000..=1_000_000_000)?),
            "max_frame_bytes" => {
                self.max_frame_bytes = Some(convert_bounded(value, MIN_FRAME_BYTES as u16..=MAX_FRAME_BYTES)?)
            }
            "frame_overhead_bytes" => self.frame_overhead_bytes = Some(convert_bounded(value, 0..=1000)?),
            "medium" => self.medium = Some(convert_value(value)?),
            "mac_retry_count" => self.mac_retry_count = Some(convert_bounded(value, 0..=31)?),
            "duty_cycle" => self.duty_cycle = Some(convert_bounded(value, 1e-4..=1.0)?),
            _ => return Err(format!("unknown key; expected one of {}", Self::KEYS.join(", "))),
        }
        Ok(())
    }

    /// Returns the radio that the settings describe.
    pub fn build_radio(&self) -> Radio {
        let (_, profile, medium) = RADIO_PROFILES[self.profile_index.unwrap_or(0)];
        self.apply_to_profile(Radio { medium, ..profile })
    }

    /// Returns the radio of a scenario, in which only the profile `wisun` implies collisions.
    pub fn build_scenario_radio(&self) -> Radio {
        self.apply_to_profile(RADIO_PROFILES[self.profile_index.unwrap_or(0)].1)
    }

    /// Returns the radio of real devices. Without a profile it is `wisun`, with the MAC of the `previous` plan if any.
    pub fn build_planned_radio(&self, previous: Option<Radio>) -> Radio {
        if self.profile_index.is_some() {
            return self.build_radio();
        }
        let Radio { mac_retry_count, frame_overhead_bytes, .. } = previous.unwrap_or(WISUN);
        self.apply_to_profile(Radio { mac_retry_count, frame_overhead_bytes, ..WISUN })
    }

    fn apply_to_profile(&self, profile: Radio) -> Radio {
        Radio {
            bits_per_second: self.bits_per_second.or(profile.bits_per_second),
            max_frame_bytes: self.max_frame_bytes.unwrap_or(profile.max_frame_bytes),
            frame_overhead_bytes: self.frame_overhead_bytes.unwrap_or(profile.frame_overhead_bytes),
            medium: self.medium.unwrap_or(profile.medium),
            mac_retry_count: self.mac_retry_count.unwrap_or(profile.mac_retry_count),
            duty_cycle_ppm: self.duty_cycle.map(|share| (share * 1e6).round() as u32),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_first_plan_is_for_wisun_and_a_later_one_keeps_its_mac() {
        let mut settings = RadioSettings::default();
        let earlier = settings.build_radio();
        assert_eq!((earlier.mac_retry_count, settings.build_scenario_radio().medium), (0, Medium::Ideal));
        assert_eq!(
            [None, Some(earlier)].map(|previous| settings.build_planned_radio(previous)),
            [WISUN, earlier]
        );
        settings.profile_index = find_profile_index("wisun").ok();
        assert_eq!(
            [settings.build_planned_radio(Some(earlier)), settings.build_scenario_radio()],
            [WISUN; 2]
        );
    }
}
