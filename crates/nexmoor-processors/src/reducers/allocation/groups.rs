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

pub(super) const ROOT_GROUP: usize = 0;
/// With the root, a group's index fits one byte.
const MAX_CAP_COUNT: usize = 255;
const EXPECTED_FORMAT: &str =
    "expected { caps_file = \"caps.csv\" }, or a list of [parameter name, [device name, ...]]";

pub(super) struct Group {
    /// The index of the parameter that holds the cap.
    pub parameter_index: usize,
    pub parent: Option<usize>,
}

pub(super) struct GroupTree {
    /// A parent precedes its children.
    pub groups: Vec<Group>,
    /// The innermost group of each device. Empty if the root is the only group.
    device_groups: Vec<u8>,
}

/// Returns the distinct device indexes of a list of names, or of the vector of indexes that the planner writes.
fn parse_devices(mesh: &Mesh, setting: &Setting) -> Result<Vec<usize>, String> {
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

/// Returns a cap's parameter index and its device indexes, of which there is at least one.
fn parse_cap(mesh: &Mesh, setting: &Setting) -> Result<(usize, Vec<usize>), String> {
    let Setting::List(items) = setting else { return Err(EXPECTED_FORMAT.into()) };
    let [Setting::Text(name), devices] = items.as_slice() else { return Err(EXPECTED_FORMAT.into()) };
    let parameter_index = (mesh.get_manifest().workflow.parameters.iter())
        .position(|parameter| parameter.name == *name)
        .ok_or_else(|| format!("unknown parameter {name:?}; declare it with [[parameter]]"))?;
    match parse_devices(mesh, devices)? {
        devices if devices.is_empty() => Err(format!("the group of {name} has no device")),
        devices => Ok((parameter_index, devices)),
    }
}

impl GroupTree {
    /// Reads the settings `quota` and `caps`.
    pub(super) fn from_settings(settings: &mut Settings<'_>) -> Result<Self, SettingError> {
        let parameter_index = settings.require("quota", Settings::get_parameter)?;
        let mut tree =
            Self { groups: vec![Group { parameter_index, parent: None }], device_groups: Vec::new() };
        if let Some(caps) = settings.get_setting("caps") {
            tree.add_caps(settings.get_mesh(), caps).map_err(|cause| settings.build_error("caps", cause))?;
        }
        Ok(tree)
    }

    fn add_caps(&mut self, mesh: &Mesh, setting: &Setting) -> Result<(), String> {
        let Setting::List(items) = setting else { return Err(EXPECTED_FORMAT.into()) };
        if items.len() > MAX_CAP_COUNT {
            return Err(format!("found {} caps; the limit is {MAX_CAP_COUNT}", items.len()));
        }
        let mut caps = items.iter().map(|item| parse_cap(mesh, item)).collect::<Result<Vec<_>, _>>()?;
        caps.sort_by_key(|(_, devices)| Reverse(devices.len()));
        self.device_groups = vec![ROOT_GROUP as u8; mesh.get_node_count()];
        for (parameter_index, devices) in caps {
            let (group, first) = (self.groups.len(), devices[0]);
            let parent = self.device_groups[first];
            self.groups.push(Group { parameter_index, parent: Some(parent.into()) });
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

    pub(super) fn is_in_group(&self, node: NodeId, group: usize) -> bool {
        successors(Some(self.get_innermost_group(node)), |inner| self.groups[*inner].parent)
            .any(|ancestor| ancestor == group)
    }
}
