//! Scales a device's limits by its value of the last binding round, such as the head at its well.

use alloc::format;
use alloc::sync::Arc;

use nexmoor_core::manifest::StageSpec;
use nexmoor_core::stage::{Member, SettingError, Settings};

const SOURCE_KEY: &str = "curtail.by";
const THRESHOLD_KEYS: [&str; 2] = ["curtail.zero_at", "curtail.full_at"];

pub(super) struct Curtailment {
    /// The stage whose last binding result is read.
    stage_index: usize,
    /// The values at which the factor is 0 and 1: one for all devices, or one for each.
    thresholds: [Arc<[f64]>; 2],
}

impl Curtailment {
    pub fn from_settings(settings: &mut Settings<'_>) -> Result<Option<Self>, SettingError> {
        let source = settings.get_scalar_operand(SOURCE_KEY)?;
        let [zero_at, full_at] = THRESHOLD_KEYS.map(|key| settings.get_setting(key));
        if (&source, zero_at, full_at) == (&None, None, None) {
            return Ok(None);
        }
        let stage_index = source.and_then(|source| source.find_previous_index()).ok_or_else(|| {
            let message =
                format!("expected \"{}.STAGE\", such as \"previous.groundwater\"", StageSpec::PREVIOUS_KEY);
            settings.build_error(SOURCE_KEY, message)
        })?;
        let devices = &settings.get_mesh().get_manifest().devices;
        let [zero_at, full_at] =
            THRESHOLD_KEYS.map(|key| match settings.require(key, Settings::get_vector)? {
                values if [1, devices.len()].contains(&values.len()) => Ok(values),
                values => {
                    let message = format!(
                        "found {} values; expected one, or one for each of {} devices",
                        values.len(),
                        devices.len()
                    );
                    Err(settings.build_error(key, message))
                }
            });
        let curtailment = Self { stage_index, thresholds: [zero_at?, full_at?] };
        for (index, device) in devices.iter().enumerate() {
            let [zero_at, full_at] = curtailment.get_thresholds(index);
            if zero_at >= full_at {
                let message =
                    format!("it is {full_at} at device {}; expected above zero_at, {zero_at}", device.name);
                return Err(settings.build_error(THRESHOLD_KEYS[1], message));
            }
        }
        Ok(Some(curtailment))
    }

    fn get_thresholds(&self, device_index: usize) -> [f64; 2] {
        self.thresholds.each_ref().map(|values| values[device_index.min(values.len() - 1)])
    }

    /// Returns the range beyond which no value of the stage at `stage_index` changes a factor, if that is the one read.
    pub fn find_range(&self, stage_index: usize) -> Option<[f64; 2]> {
        let [zero_at, full_at] = self.thresholds.each_ref().map(|values| values.iter().copied());
        (stage_index == self.stage_index)
            .then(|| [zero_at.fold(f64::MAX, f64::min), full_at.fold(f64::MIN, f64::max)])
    }

    /// Returns the factor of `member`, from its lowest value. It is 1 without a value.
    pub fn compute_factor(&self, member: &Member<'_>) -> f64 {
        let [zero_at, full_at] = self.get_thresholds(member.node.to_index());
        let lowest = member.stored.get_previous(self.stage_index).iter().copied().fold(full_at, f64::min);
        (lowest.max(zero_at) - zero_at) / (full_at - zero_at)
    }
}
