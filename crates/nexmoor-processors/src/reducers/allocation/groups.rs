//! The tree of device groups whose total share is limited. The root holds every device, and its cap is the quota.

use alloc::format;
use alloc::string::String;
use alloc::vec;
use alloc::vec::Vec;
use core::cmp::Reverse;
use core::iter::successors;

use nexmoor_core::manifest::{ParameterField, Setting};
use nexmoor_core::stage::{SettingError, Settings};
use nexmoor_core::{Mesh, NodeId};

use super::allotments::{ALLOCATION_KEY, Allotment, PROCESSOR, read_allotments};

pub(super) const ROOT_GROUP: usize = 0;
/// With the root, a group's index fits one byte.
const MAX_CAP_COUNT: usize = 255;
const EXPECTED_FORMAT: &str =
    "expected { caps_file = \"caps.csv\" }, or a list of [parameter name, [device name, ...]]";

pub(super) struct Group {
    /// The index of the parameter that holds the cap.
    pub parameter_index: usize,
    pub parent: Option<usize>,
    /// The positions of the group's allotments among those of [`GroupTree::allotment_stage`].
    pub allotments: Vec<usize>,
}

pub(super) struct GroupTree {
    /// A parent precedes its children.
    pub groups: Vec<Group>,
    /// The innermost group of each device.
    device_groups: Vec<u8>,
    /// The index of the stage whose balances limit the groups too.
    pub allotment_stage: Option<usize>,
    /// Whether minimums that exceed the cap of a group other than the root are scaled down to it.
    pub scales_minimums: bool,
    /// Whether that includes an excess of a rounding error, as from `numerics_version` 3 on.
    pub scales_any_excess: bool,
}

/// Returns the distinct device indexes of a list of names, or of the vector of indexes that the planner writes.
pub(in crate::reducers) fn parse_devices(mesh: &Mesh, setting: &Setting) -> Result<Vec<usize>, String> {
    let devices = &mesh.get_manifest().devices;
    let find_device = |item: &Setting| {
        let name = match item {
            Setting::Text(name) => name.clone(),
            Setting::Number(number) => format!("{number}"),
            _ => return Err(EXPECTED_FORMAT.into()),
        };
        devices.iter().position(|device| device.name == name).ok_or(format!("unknown device {name:?}"))
    };
    let check_index = |value: &f64| {
        let index = Some(*value as usize).filter(|index| *index as f64 == *value && *index < devices.len());
        index.ok_or_else(|| format!("{value} is not a device index below {}", devices.len()))
    };
    let mut indexes: Vec<usize> = match setting {
        Setting::List(items) => items.iter().map(find_device).collect::<Result<_, _>>()?,
        Setting::Vector(values) => values.iter().map(check_index).collect::<Result<_, _>>()?,
        _ => return Err(EXPECTED_FORMAT.into()),
    };
    indexes.sort_unstable();
    indexes.dedup();
    Ok(indexes)
}

fn parse_cap(mesh: &Mesh, setting: &Setting) -> Result<(usize, Vec<usize>), String> {
    let Setting::List(items) = setting else { return Err(EXPECTED_FORMAT.into()) };
    let [Setting::Text(name), devices] = items.as_slice() else { return Err(EXPECTED_FORMAT.into()) };
    parse_group(mesh, name, devices)
}

/// Returns the index of the parameter `name`, and the indexes of `devices`, of which there is at least one.
pub(super) fn parse_group(mesh: &Mesh, name: &str, devices: &Setting) -> Result<(usize, Vec<usize>), String> {
    let parameter_index = (mesh.get_manifest().workflow.parameters.iter())
        .position(|parameter| parameter.name == name)
        .ok_or_else(|| format!("unknown parameter {name:?}; declare it with [[parameter]]"))?;
    match parse_devices(mesh, devices)? {
        devices if devices.is_empty() => Err(format!("the group of {name} has no device")),
        devices => Ok((parameter_index, devices)),
    }
}

/// Returns the index and the groups of the `allotment` stage that names the stage of `settings`.
fn find_allotments(settings: &Settings<'_>) -> Result<Option<(usize, Vec<Allotment>)>, SettingError> {
    let (mesh, name) = (settings.get_mesh(), Setting::Text(settings.get_spec().name.clone()));
    let stages = mesh.get_manifest().workflow.stages.iter().enumerate();
    let mut stages = stages.filter(|(_, stage)| {
        stage.processor == PROCESSOR && stage.settings.get(ALLOCATION_KEY) == Some(&name)
    });
    let Some((stage_index, spec)) = stages.next() else { return Ok(None) };
    if let Some((_, other)) = stages.next() {
        return Err(SettingError::new(
            other,
            ALLOCATION_KEY,
            format!("stage {} names it too; list all groups in one", spec.name),
        ));
    }
    Ok(Some((stage_index, read_allotments(&mut Settings::new(mesh, spec))?)))
}

impl GroupTree {
    /// Reads the settings `quota` and `caps`.
    pub(super) fn from_settings(settings: &mut Settings<'_>) -> Result<Self, SettingError> {
        let parameter_index = settings.require("quota", Settings::get_parameter)?;
        let (mesh, allotments) = (settings.get_mesh(), find_allotments(settings)?);
        let scales_minimums = (settings
            .get_choice("on_shortage", &[("scale_minimums", true), ("infeasible", false)])?)
        .unwrap_or(mesh.get_policy().numerics_version >= 2);
        if allotments.is_some() && !scales_minimums {
            return Err(settings.build_error(
                "on_shortage",
                "with allotments, one exhausted group would stop all; remove it",
            ));
        }
        let mut tree = Self {
            groups: vec![Group { parameter_index, parent: None, allotments: Vec::new() }],
            device_groups: Vec::new(),
            allotment_stage: allotments.as_ref().map(|(stage_index, _)| *stage_index),
            scales_minimums,
            scales_any_excess: mesh.get_policy().numerics_version >= 3,
        };
        let caps = match settings.get_setting("caps") {
            None => Ok(Vec::new()),
            Some(Setting::List(items)) => items.iter().map(|item| parse_cap(mesh, item)).collect(),
            Some(_) => Err(EXPECTED_FORMAT.into()),
        };
        caps.and_then(|caps| tree.add_caps(mesh, caps, allotments.unwrap_or_default().1))
            .map_err(|cause| settings.build_error("caps", cause))?;
        Ok(tree)
    }

    /// Adds each of `caps`, a parameter's index with devices. An allotment joins the cap on the same devices, or else its
    /// amount serves as one.
    fn add_caps(
        &mut self,
        mesh: &Mesh,
        caps: Vec<(usize, Vec<usize>)>,
        allotments: Vec<Allotment>,
    ) -> Result<(), String> {
        let mut caps = Vec::from_iter(caps.into_iter().map(|(index, devices)| (index, devices, Vec::new())));
        for (position, allotment) in allotments.into_iter().enumerate() {
            match caps.iter_mut().find(|(_, devices, _)| *devices == allotment.devices) {
                Some((.., positions)) => positions.push(position),
                None => caps.push((allotment.parameter_index, allotment.devices, vec![position])),
            }
        }
        if caps.len() > MAX_CAP_COUNT {
            return Err(format!("found {} caps; the limit is {MAX_CAP_COUNT}", caps.len()));
        }
        caps.sort_by_key(|(_, devices, _)| Reverse(devices.len()));
        self.device_groups = vec![ROOT_GROUP as u8; mesh.get_node_count()];
        for (parameter_index, devices, allotments) in caps {
            let (group, first) = (self.groups.len(), devices[0]);
            let parent = self.device_groups[first];
            self.groups.push(Group { parameter_index, parent: Some(parent.into()), allotments });
            if let Some(&other) = devices.iter().find(|device| self.device_groups[**device] != parent) {
                // The later of two groups is not an ancestor of the earlier, so it lacks the earlier one's device.
                let pair = if self.device_groups[other] > parent { [other, first] } else { [first, other] };
                let [inside, outside] = pair.map(|device| &mesh.get_manifest().devices[device].name);
                let [name, larger_name] =
                    [group, self.device_groups[pair[0]].into()].map(|group| self.get_cap_name(mesh, group));
                return Err(format!(
                    "the group of {name} has device {inside} inside the group of {larger_name} and device \
                     {outside} outside it; two groups must be disjoint, or one must contain the other"
                ));
            }
            devices.iter().for_each(|device| self.device_groups[*device] = group as u8);
        }
        Ok(())
    }

    /// Returns whether there is any limit besides the quota.
    pub(super) fn has_caps(&self) -> bool {
        self.groups.len() > 1
    }

    /// Returns the name of the parameter that holds the cap of `group`.
    pub(super) fn get_cap_name<'a>(&self, mesh: &'a Mesh, group: usize) -> &'a str {
        &mesh.get_manifest().workflow.parameters[self.groups[group].parameter_index].name
    }

    /// Returns the planner's lines: each cap with all its devices, and then the devices under the quota alone.
    pub(super) fn describe_caps(&self, mesh: &Mesh) -> Vec<String> {
        if !self.has_caps() {
            return Vec::new();
        }
        let (devices, parameters) = (&mesh.get_manifest().devices, &mesh.get_manifest().workflow.parameters);
        let list_devices = |is_listed: &dyn Fn(NodeId) -> bool| {
            let nodes = mesh.get_nodes().filter(|node| is_listed(*node));
            let names: Vec<_> = nodes.map(|node| devices[node.to_index()].name.as_str()).collect();
            let separator = if names.is_empty() { "" } else { ": " };
            format!("{} of {} devices{separator}{}", names.len(), devices.len(), names.join(", "))
        };
        let describe_cap = |group: usize| {
            let ParameterField { name, default, .. } = &parameters[self.groups[group].parameter_index];
            let value = default.map(|cap| format!(" = {cap}")).unwrap_or_default();
            format!("{name}{value} limits {}", list_devices(&|node| self.is_in_group(node, group)))
        };
        let uncapped = list_devices(&|node| self.get_innermost_group(node) == ROOT_GROUP);
        (1..self.groups.len()).map(describe_cap).chain([format!("no cap limits {uncapped}")]).collect()
    }

    pub(super) fn get_innermost_group(&self, node: NodeId) -> usize {
        self.device_groups.get(node.to_index()).map_or(ROOT_GROUP, |group| usize::from(*group))
    }

    /// Returns `group` and its ancestors.
    pub(super) fn list_path(&self, group: usize) -> impl Iterator<Item = usize> {
        successors(Some(group), |inner| self.groups[*inner].parent)
    }

    pub(super) fn is_in_group(&self, node: NodeId, group: usize) -> bool {
        self.list_path(self.get_innermost_group(node)).any(|ancestor| ancestor == group)
    }
}
