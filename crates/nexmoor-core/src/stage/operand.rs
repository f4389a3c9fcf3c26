//! The per-device values that a stage reads: input fields, upstream stages and constants.

use alloc::format;
use alloc::string::String;
use alloc::vec;
use alloc::vec::Vec;
use core::slice;

use super::settings::join_names;
use super::{Bounded, Member, StageError};
use crate::manifest::{Setting, StageSpec};
use crate::{Mesh, Reason};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Source {
    Field {
        index: usize,
        minimum: f64,
        maximum: f64,
    },
    /// An index into [`Member::upstream`].
    Upstream(usize),
    /// The last binding result of the stage with this index in the workflow.
    Previous(usize),
    Constant(f64),
}

/// One or several input fields, arrays, upstream stages, previous results or constants, read in order as one vector. The array `x` is
/// the input fields `x_0`, `x_1` and so on.
#[derive(Clone, Debug, PartialEq)]
pub struct Operand {
    /// The sources of each item of the setting. Only an array has more than one.
    items: Vec<Vec<Source>>,
}

impl From<f64> for Operand {
    fn from(value: f64) -> Self {
        Self { items: vec![vec![Source::Constant(value)]] }
    }
}

fn parse_source(mesh: &Mesh, spec: &StageSpec, setting: &Setting) -> Result<Source, String> {
    let name = match setting {
        Setting::Number(number) if number.is_finite() => return Ok(Source::Constant(*number)),
        Setting::Text(name) => name.as_str(),
        _ => {
            return Err(
                "expected an input field, an upstream stage, a finite number or a list of these".into()
            );
        }
    };
    let workflow = &mesh.get_manifest().workflow;
    if let Some(stage) = name.strip_prefix("previous.") {
        let index = workflow.find_stage_index(stage);
        return (index
            .filter(|index| workflow.list_previous_indexes(spec).contains(index))
            .map(Source::Previous))
        .ok_or_else(|| match index {
            Some(_) => format!("{name} needs previous = [\"{stage}\"] in this stage"),
            None => format!(
                "unknown stage in {name}; the stages are {}",
                join_names(workflow.stages.iter().map(|stage| stage.name.as_str()))
            ),
        });
    }
    let upstream_stages = spec.upstream.iter().filter_map(|index| workflow.stages.get(usize::from(*index)));
    let mut upstream_names = upstream_stages.map(|stage| stage.name.as_str());
    let field = workflow.inputs.iter().enumerate().find(|(_, field)| field.name == name);
    match (field, upstream_names.clone().position(|upstream_name| upstream_name == name)) {
        (Some((index, field)), None) => {
            Ok(Source::Field { index, minimum: field.minimum, maximum: field.maximum })
        }
        (None, Some(index)) => Ok(Source::Upstream(index)),
        (Some(_), Some(_)) => Err(format!("{name} is both an input field and an upstream stage; rename one")),
        (None, None) => Err(format!(
            "unknown name {name}; the input fields are {}, and the stages listed in upstream are {}",
            join_names(workflow.inputs.iter().map(|field| field.name.as_str())),
            join_names(&mut upstream_names),
        )),
    }
}

/// Returns the source that `setting` names or, if there is none, the elements of the array of that name.
fn parse_item(mesh: &Mesh, spec: &StageSpec, setting: &Setting) -> Result<Vec<Source>, String> {
    parse_source(mesh, spec, setting).map(|source| vec![source]).or_else(|error| {
        let Setting::Text(name) = setting else { return Err(error) };
        let parse_element =
            |index: usize| parse_source(mesh, spec, &Setting::Text(format!("{name}_{index}"))).ok();
        let elements: Vec<Source> = (0..).map_while(parse_element).collect();
        if elements.is_empty() { Err(error) } else { Ok(elements) }
    })
}

impl Source {
    fn read<'a>(&'a self, member: &'a Member<'_>) -> Result<(&'a [f64], f64), StageError> {
        match self {
            Self::Field { index, .. } => {
                let value = member.input.and_then(|input| input.get(*index));
                value
                    .map(|value| (slice::from_ref(value), 0.0))
                    .ok_or_else(|| "the device has no input".into())
            }
            Self::Upstream(index) => {
                let estimate = member.upstream.get(*index).filter(|value| value.is_available());
                estimate.map(|estimate| (estimate.values.as_slice(), estimate.absolute_error)).ok_or_else(
                    || StageError::new(Reason::WaitingForUpstream, "the upstream value is not available"),
                )
            }
            Self::Previous(index) => match member.stored.get_previous(*index) {
                [] => Err(StageError::new(Reason::StateLost, "the device has no previous value")),
                values => Ok((values, 0.0)),
            },
            Self::Constant(value) => Ok((slice::from_ref(value), 0.0)),
        }
    }
}

impl Operand {
    pub(super) fn parse(mesh: &Mesh, spec: &StageSpec, setting: &Setting) -> Result<Self, String> {
        let items = if let Setting::List(items) = setting { items } else { slice::from_ref(setting) };
        if items.is_empty() {
            return Err("the list is empty; expected at least one input field or upstream stage".into());
        }
        Ok(Self { items: items.iter().map(|item| parse_item(mesh, spec, item)).collect::<Result<_, _>>()? })
    }

    /// Returns the operand that reads the stage at `index` in [`StageSpec::upstream`].
    pub fn from_upstream(index: usize) -> Self {
        Self { items: vec![vec![Source::Upstream(index)]] }
    }

    /// Returns the length of the operand's longest array, or 1 if it has none.
    pub fn get_array_length(&self) -> usize {
        self.items.iter().map(Vec::len).fold(1, usize::max)
    }

    /// Returns the operand with each array replaced by its element at `index`, or `None` if an array's length is not
    /// `sample_count`. If `sample_count` is 1, the only sample is the whole operand.
    pub fn select_sample(&self, index: usize, sample_count: usize) -> Option<Self> {
        let select_sources = |item: &Vec<Source>| match item.len() {
            length if length == 1 || sample_count == 1 => Some(item.clone()),
            length => item.get(index).filter(|_| length == sample_count).map(|source| vec![*source]),
        };
        Some(Self { items: self.items.iter().map(select_sources).collect::<Option<_>>()? })
    }

    /// Returns whether the operand reads an upstream stage, and so is unknown during input collection.
    pub fn has_upstream(&self) -> bool {
        self.items.iter().flatten().any(|source| matches!(source, Source::Upstream(_)))
    }

    /// Returns the index of the stage whose last binding result is the whole operand.
    pub fn find_previous_index(&self) -> Option<usize> {
        if let [Source::Previous(index)] = self.items.concat()[..] { Some(index) } else { None }
    }

    /// Returns whether the operand reads a stage's last binding result.
    pub fn has_previous(&self) -> bool {
        self.items.iter().flatten().any(|source| matches!(source, Source::Previous(_)))
    }

    /// Returns the smallest and largest valid value of each element, or `None` if the operand reads an upstream
    /// stage or a previous result, whose length and limits are unknown when planning.
    pub fn get_limits(&self) -> Option<Vec<(f64, f64)>> {
        let limits = self.items.iter().flatten().map(|source| match *source {
            Source::Field { minimum, maximum, .. } => Some((minimum, maximum)),
            Source::Upstream(_) | Source::Previous(_) => None,
            Source::Constant(value) => Some((value, value)),
        });
        limits.collect()
    }

    /// Returns the elements at `member`. Fails on an input field of a device that is not a contributor.
    pub fn read_vector(&self, member: &Member<'_>) -> Result<Vec<Bounded>, StageError> {
        let mut elements = Vec::with_capacity(self.items.len());
        for source in self.items.iter().flatten() {
            let (values, absolute_error) = source.read(member)?;
            elements.extend(values.iter().map(|value| Bounded { value: *value, absolute_error }));
        }
        Ok(elements)
    }

    /// Returns the only element at `member`, and fails if there are several.
    pub fn read_scalar(&self, member: &Member<'_>) -> Result<Bounded, StageError> {
        if let [item] = self.items.as_slice()
            && let [source] = item.as_slice()
            && let (&[value], absolute_error) = source.read(member)?
        {
            return Ok(Bounded { value, absolute_error });
        }
        let message = format!("the operand has {} elements; expected 1", self.read_vector(member)?.len());
        Err(StageError::new(Reason::ProcessorError, message))
    }
}
