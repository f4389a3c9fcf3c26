//! The samples that each contributor adds to a regression: one, or one for each element of an array `target`.

use alloc::format;
use alloc::vec::Vec;

use nexmoor_core::stage::{Operand, SettingError, Settings};

/// Keeps the normal equations within one payload, and the longest message of an iteration under 800 bytes.
pub(crate) const MAX_FEATURE_COUNT: usize = 32;

pub(crate) struct SampleOperands {
    pub features: Operand,
    pub target: Operand,
    pub weight: Operand,
}

/// Refuses an operand of more than `max_count` elements, where the planner can count them.
pub(crate) fn check_element_count(
    settings: &Settings<'_>,
    key: &str,
    operand: &Operand,
    max_count: usize,
) -> Result<(), SettingError> {
    match operand.get_limits().map(|limits| limits.len()).filter(|count| *count > max_count) {
        Some(count) => {
            Err(settings.build_error(key, format!("found {count} elements; the limit is {max_count}")))
        }
        None => Ok(()),
    }
}

/// Refuses a setting `weight` whose limits allow a negative value.
pub(crate) fn check_weight_limits(settings: &Settings<'_>, weight: &Operand) -> Result<(), SettingError> {
    match weight.get_limits().into_iter().flatten().find(|(minimum, _)| *minimum < 0.0) {
        Some((minimum, _)) => {
            Err(settings.build_error("weight", format!("its minimum is {minimum}; expected at least 0")))
        }
        None => Ok(()),
    }
}

/// Reads the settings `features`, `target` and `weight`, and returns at least one sample.
pub(crate) fn read_sample_operands(settings: &mut Settings<'_>) -> Result<Vec<SampleOperands>, SettingError> {
    let features = settings.require("features", Settings::get_operand)?;
    let target = settings.require("target", Settings::get_operand)?;
    let weight = settings.get_operand("weight")?.unwrap_or(1.0.into());
    check_weight_limits(settings, &weight)?;
    let sample_count = target.get_array_length();
    let build_sample = |index| {
        let select_operand = |key, operand: &Operand, max_count| {
            let sample = operand.select_sample(index, sample_count).ok_or_else(|| {
                settings
                    .build_error(key, format!("every array must have the length of target, {sample_count}"))
            })?;
            check_element_count(settings, key, &sample, max_count).map(|()| sample)
        };
        Ok(SampleOperands {
            features: select_operand("features", &features, MAX_FEATURE_COUNT)?,
            target: select_operand("target", &target, 1)?,
            weight: select_operand("weight", &weight, 1)?,
        })
    };
    (0..sample_count).map(build_sample).collect()
}
