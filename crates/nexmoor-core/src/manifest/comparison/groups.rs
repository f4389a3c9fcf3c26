//! Caps and allotments. A set value and a usage belong to the parameter's name, so that name must stay with its group.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::vec::Vec;

use super::Loss;
use crate::manifest::{Device, Manifest, Setting, StageSpec};

/// One item of an allocation's `caps`, or of the `groups` of an `allotment` stage.
pub struct GroupLimit<'a> {
    /// The parameter that holds the limit.
    pub parameter: &'a str,
    /// When an allotment's usage returns to 0.
    pub resets: Option<&'a str>,
    /// The name of an allotment's group.
    pub label: Option<&'a str>,
    /// The group's devices.
    pub devices: Vec<&'a Device>,
}

impl GroupLimit<'_> {
    fn shares_device(&self, other: &Self) -> bool {
        let names = BTreeSet::from_iter(self.devices.iter().map(|device| &device.name));
        other.devices.iter().any(|device| names.contains(&device.name))
    }

    /// A group stays the same while it keeps a device or its name. A cap has no name but the farms of its devices.
    fn is_same_group(&self, other: &Self) -> bool {
        let list_farms =
            |limit: &Self| BTreeSet::from_iter(limit.devices.iter().map(|device| device.group.clone()));
        self.shares_device(other)
            || self
                .label
                .zip(other.label)
                .map_or_else(|| list_farms(self) == list_farms(other), |(own, other)| own == other)
    }
}

fn list_limits<'a>(manifest: &'a Manifest, stage: &'a StageSpec, key: &str) -> Vec<GroupLimit<'a>> {
    let Some(Setting::List(items)) = stage.settings.get(key) else { return Vec::new() };
    let parse_item = |item: &'a Setting| {
        let Setting::List(fields) = item else { return None };
        let get_text = |index: usize| match fields.get(index)? {
            Setting::Text(text) => Some(text.as_str()),
            _ => None,
        };
        let devices = match fields.get(1)? {
            Setting::Vector(indexes) => {
                indexes.iter().filter_map(|index| manifest.devices.get(*index as usize)).collect()
            }
            Setting::List(names) => names.iter().filter_map(|name| find_device(manifest, name)).collect(),
            _ => return None,
        };
        Some(GroupLimit { parameter: get_text(0)?, resets: get_text(2), label: get_text(3), devices })
    };
    items.iter().filter_map(parse_item).collect()
}

fn find_device<'a>(manifest: &'a Manifest, name: &Setting) -> Option<&'a Device> {
    manifest.devices.iter().find(|device| match name {
        Setting::Text(name) => device.name == name,
        Setting::Number(number) => device.name.parse() == Ok(*number),
        _ => false,
    })
}

/// Returns the allotments whose usage `stage` of `manifest` stores.
pub fn list_allotments<'a>(manifest: &'a Manifest, stage: &'a StageSpec) -> Vec<GroupLimit<'a>> {
    if stage.processor == "allotment" { list_limits(manifest, stage, "groups") } else { Vec::new() }
}

fn list_caps(manifest: &Manifest) -> BTreeMap<&str, GroupLimit<'_>> {
    let caps = manifest.workflow.stages.iter().flat_map(|stage| list_limits(manifest, stage, "caps"));
    caps.map(|cap| (cap.parameter, cap)).collect()
}

/// Lists the usages that end or pass to another group in a stage whose state continues.
pub(super) fn list_ended_allotments(
    earlier: (&Manifest, &StageSpec),
    later: (&Manifest, &StageSpec),
) -> Vec<Loss> {
    let successors = list_allotments(later.0, later.1).into_iter();
    let successors = BTreeMap::from_iter(successors.map(|allotment| (allotment.parameter, allotment)));
    let find_loss = |allotment: GroupLimit<'_>| {
        let name = allotment.parameter;
        let cause = match successors.get(name) {
            Some(successor) if successor.is_same_group(&allotment) => return None,
            Some(_) => format!(
                "the usage of {name} would pass to another group; give that group another parameter name"
            ),
            None => format!(
                "the usage of {name} ends; to keep it for a renamed group, write its former name in the column parameter"
            ),
        };
        Some(Loss { name: name.into(), cause })
    };
    list_allotments(earlier.0, earlier.1).into_iter().filter_map(find_loss).collect()
}

/// Lists the caps that are renamed, or whose names pass to other groups. Lifting a cap loses nothing.
pub(super) fn list_reassigned_caps(earlier: &Manifest, later: &Manifest) -> Vec<Loss> {
    let (caps, successors) = (list_caps(earlier), list_caps(later));
    let added = Vec::from_iter(successors.values().filter(|cap| !caps.contains_key(cap.parameter)));
    let find_loss = |cap: &GroupLimit<'_>| {
        let name = cap.parameter;
        let cause = match successors.get(name) {
            Some(successor) if successor.is_same_group(cap) => return None,
            Some(_) => format!(
                "a value that was set for {name} would pass to another group; give that group another parameter name"
            ),
            None => format!(
                "{} replaces {name}, and drops a value that was set; to keep it, write {name} in the column parameter",
                added.iter().find(|other| other.shares_device(cap))?.parameter
            ),
        };
        Some(Loss { name: name.into(), cause })
    };
    caps.values().filter_map(find_loss).collect()
}
