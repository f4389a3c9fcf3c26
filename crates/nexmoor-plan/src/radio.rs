//! The named radio profiles.

use nexmoor_core::manifest::Radio;

use crate::PlanError;

/// Every profile with its name. The default is first.
pub const RADIO_PROFILES: [(&str, Radio); 6] = [
    ("wisun_fsk_150", Radio::new(Some(150_000), 1200)),
    ("wisun_fsk_50", Radio::new(Some(50_000), 200)),
    ("wisun_ofdm_1200", Radio::new(Some(1_200_000), 1200)),
    ("digimesh_900", Radio::new(Some(90_000), 256)),
    ("ieee802154_250", Radio::new(Some(250_000), 63)),
    ("unlimited", Radio::new(None, 1200)),
];

/// The name of the profile that applies when none is given.
pub const DEFAULT_RADIO_PROFILE: &str = RADIO_PROFILES[0].0;

/// Returns the profile called `name`.
pub fn get_radio_profile(name: &str) -> Result<Radio, PlanError> {
    RADIO_PROFILES.iter().find(|profile| profile.0 == name).map(|profile| profile.1).ok_or_else(|| {
        let names = RADIO_PROFILES.map(|profile| profile.0).join(", ");
        PlanError::new(format!("unknown radio profile {name:?}; expected one of {names}"))
    })
}
