//! A typed reader of a stage's settings.
//!
//! Every `get_*` call records its key as known, so [`Settings::refuse_unknown_keys`] can name a misspelled one.
//! Each returns `None` for an absent key; use [`Settings::require`] for a setting without a default.

use alloc::format;
use alloc::string::String;
use alloc::sync::Arc;
use alloc::vec::Vec;
use core::ops::RangeInclusive;

use super::{Operand, SettingError};
use crate::Mesh;
use crate::manifest::{Setting, SparseMatrix, StageSpec};

/// Reads the settings of one stage.
///
/// ```
/// # use nexmoor_core::{Mesh, manifest::StageSpec, stage::{SettingError, Settings}};
/// # fn read(mesh: &Mesh, spec: &StageSpec) -> Result<(), SettingError> {
/// let mut settings = Settings::new(mesh, spec);
/// let field = settings.require("field", Settings::get_operand)?;
/// let fraction = settings.get_number_in("fraction", 0.0..=0.5)?.unwrap_or(0.1);
/// settings.refuse_unknown_keys()
/// # }
/// ```
pub struct Settings<'a> {
    mesh: &'a Mesh,
    spec: &'a StageSpec,
    known_keys: Vec<&'static str>,
}

type Optional<T> = Result<Option<T>, SettingError>;

pub(super) fn join_names<'a>(names: impl Iterator<Item = &'a str>) -> String {
    let list = names.collect::<Vec<_>>().join(", ");
    if list.is_empty() { "(none)".into() } else { list }
}

fn describe_setting(setting: &Setting) -> String {
    match setting {
        Setting::Flag(flag) => format!("{flag}"),
        Setting::Number(number) => format!("{number}"),
        Setting::Text(text) => format!("{text:?}"),
        Setting::List(items) => format!("a list of {} items", items.len()),
        Setting::Vector(values) => format!("a vector of {} values", values.len()),
        Setting::Matrix(_) => "a matrix".into(),
    }
}

fn to_number(setting: &Setting) -> Option<f64> {
    match setting {
        Setting::Number(number) if number.is_finite() => Some(*number),
        _ => None,
    }
}

fn to_text(setting: &Setting) -> Option<&str> {
    if let Setting::Text(text) = setting { Some(text) } else { None }
}

impl<'a> Settings<'a> {
    /// Returns a reader of the settings of `spec`.
    pub fn new(mesh: &'a Mesh, spec: &'a StageSpec) -> Self {
        Self { mesh, spec, known_keys: Vec::new() }
    }

    /// Returns the mesh that the stage runs on.
    pub fn get_mesh(&self) -> &'a Mesh {
        self.mesh
    }

    /// Returns the stage.
    pub fn get_spec(&self) -> &'a StageSpec {
        self.spec
    }

    /// Returns an error about the setting `key`.
    pub fn build_error(&self, key: &str, message: impl Into<String>) -> SettingError {
        SettingError::new(self.spec, key, message)
    }

    /// Reads `key` with one of the `get_*` methods, and fails if it is absent.
    pub fn require<T>(
        &mut self,
        key: &'static str,
        get_value: impl FnOnce(&mut Self, &'static str) -> Optional<T>,
    ) -> Result<T, SettingError> {
        get_value(self, key)?.ok_or_else(|| {
            let keys = join_names(self.spec.settings.keys().map(String::as_str));
            let processor = &self.spec.processor;
            self.build_error(
                key,
                format!("processor {processor} requires this setting; the stage has {keys}"),
            )
        })
    }

    /// Returns the setting `key`, of any type.
    pub fn get_setting(&mut self, key: &'static str) -> Option<&'a Setting> {
        if !self.known_keys.contains(&key) {
            self.known_keys.push(key);
        }
        self.spec.settings.get(key)
    }

    fn convert_setting<T>(
        &mut self,
        key: &'static str,
        expected: &str,
        convert: impl FnOnce(&'a Setting) -> Option<T>,
    ) -> Optional<T> {
        let Some(setting) = self.get_setting(key) else { return Ok(None) };
        convert(setting).map(Some).ok_or_else(|| {
            self.build_error(key, format!("found {}; expected {expected}", describe_setting(setting)))
        })
    }

    /// Returns a boolean.
    pub fn get_flag(&mut self, key: &'static str) -> Optional<bool> {
        self.convert_setting(key, "true or false", |setting| match setting {
            Setting::Flag(flag) => Some(*flag),
            _ => None,
        })
    }

    /// Returns a finite number.
    pub fn get_number(&mut self, key: &'static str) -> Optional<f64> {
        self.convert_setting(key, "a finite number", to_number)
    }

    /// Returns a finite number above 0.
    pub fn get_positive_number(&mut self, key: &'static str) -> Optional<f64> {
        self.convert_setting(key, "a finite number above 0", |setting| {
            to_number(setting).filter(|number| *number > 0.0)
        })
    }

    /// Returns a finite number within `range`.
    pub fn get_number_in(&mut self, key: &'static str, range: RangeInclusive<f64>) -> Optional<f64> {
        let expected = format!("a finite number from {} to {}", range.start(), range.end());
        self.convert_setting(key, &expected, |setting| {
            to_number(setting).filter(|number| range.contains(number))
        })
    }

    /// Returns an integer within `range`.
    pub fn get_integer_in(&mut self, key: &'static str, range: RangeInclusive<u32>) -> Optional<u32> {
        let expected = format!("an integer from {} to {}", range.start(), range.end());
        self.convert_setting(key, &expected, |setting| {
            let number = to_number(setting)?;
            Some(number as u32).filter(|integer| f64::from(*integer) == number && range.contains(integer))
        })
    }

    /// Returns a string.
    pub fn get_text(&mut self, key: &'static str) -> Optional<&'a str> {
        self.convert_setting(key, "a string", to_text)
    }

    /// Returns the value that `choices` pairs with the setting's string.
    pub fn get_choice<T: Clone>(&mut self, key: &'static str, choices: &[(&str, T)]) -> Optional<T> {
        let expected = format!("one of {}", join_names(choices.iter().map(|(name, _)| *name)));
        self.convert_setting(key, &expected, |setting| {
            let text = to_text(setting)?;
            choices.iter().find(|(name, _)| *name == text).map(|(_, value)| value.clone())
        })
    }

    /// Returns a vector of finite numbers, given as a file, a list or one number.
    pub fn get_vector(&mut self, key: &'static str) -> Optional<Arc<[f64]>> {
        self.convert_setting(key, "a vector file, or a list of finite numbers", |setting| match setting {
            Setting::Vector(values) => values.iter().all(|value| value.is_finite()).then(|| values.clone()),
            Setting::List(items) => items.iter().map(to_number).collect(),
            _ => to_number(setting).map(|number| [number].into()),
        })
    }

    /// Returns a sparse matrix.
    pub fn get_matrix(&mut self, key: &'static str) -> Optional<Arc<SparseMatrix>> {
        self.convert_setting(key, "a matrix, as { matrix_file = \"name.mtx\" }", |setting| match setting {
            Setting::Matrix(matrix) => Some(matrix.clone()),
            _ => None,
        })
    }

    /// Returns the index of the workflow parameter that the setting names, for
    /// [`Context::get_parameter`](super::Context::get_parameter).
    pub fn get_parameter(&mut self, key: &'static str) -> Optional<usize> {
        let parameters = &self.mesh.get_manifest().workflow.parameters;
        let names = join_names(parameters.iter().map(|parameter| parameter.name.as_str()));
        self.convert_setting(key, &format!("the name of a parameter: {names}"), |setting| {
            let name = to_text(setting)?;
            parameters.iter().position(|parameter| parameter.name == name)
        })
    }

    /// Returns an operand, given as an input field's name, an upstream stage's name, a number, or a list of these.
    pub fn get_operand(&mut self, key: &'static str) -> Optional<Operand> {
        let Some(setting) = self.get_setting(key) else { return Ok(None) };
        Operand::parse(self.mesh, self.spec, setting)
            .map(Some)
            .map_err(|message| self.build_error(key, message))
    }

    /// Returns an operand that is neither a list nor an array, for [`Operand::read_scalar`].
    pub fn get_scalar_operand(&mut self, key: &'static str) -> Optional<Operand> {
        self.convert_setting(key, "one input field, upstream stage or number", |setting| {
            matches!(setting, Setting::Text(_) | Setting::Number(_)).then_some(())
        })?;
        match self.get_operand(key)? {
            Some(operand) if operand.get_array_length() > 1 => {
                Err(self.build_error(key, "found an array; expected one of its elements, such as NAME_0"))
            }
            operand => Ok(operand),
        }
    }

    /// Fails if the stage has a setting that no `get_*` call asked for.
    pub fn refuse_unknown_keys(&self) -> Result<(), SettingError> {
        let workflow = &self.mesh.get_manifest().workflow;
        let is_read_later = (workflow.find_stage_index(&self.spec.name))
            .is_some_and(|index| workflow.list_previous_readers(index).next().is_some());
        let is_known = |key: &str| {
            self.known_keys.contains(&key)
                || [StageSpec::PREVIOUS_KEY, StageSpec::STATE_VERSION_KEY, StageSpec::STATE_HISTORY_KEY]
                    .contains(&key)
                || (key == StageSpec::INITIAL_KEY && is_read_later)
        };
        let Some(key) = self.spec.settings.keys().find(|key| !is_known(key)) else {
            return Ok(());
        };
        let (processor, keys) = (&self.spec.processor, join_names(self.known_keys.iter().copied()));
        Err(self.build_error(key, format!("unknown setting; processor {processor} takes {keys}")))
    }
}
