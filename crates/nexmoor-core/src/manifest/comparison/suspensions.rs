//! Suspensions and ignored inputs. Both belong to a device's name, and a log migration carries them over by its key.

use alloc::collections::{BTreeMap, BTreeSet};
use alloc::format;
use alloc::string::String;
use alloc::vec::Vec;

use super::Loss;
use crate::manifest::{Device, Manifest};

/// Lists the `items` of the suspension list that end, although `later` has their device: under its name, or under a new name
/// at its address.
pub(super) fn list_ended_suspensions(earlier: &Manifest, later: &Manifest, items: &[String]) -> Vec<Loss> {
    let [earlier_devices, devices] = [earlier, later].map(|manifest| {
        BTreeMap::from_iter(manifest.devices.iter().map(|device| (device.name.as_str(), device)))
    });
    let added = later.devices.iter().filter(|device| !earlier_devices.contains_key(device.name.as_str()));
    let added = BTreeMap::from_iter(added.filter_map(|device| Some((device.address.as_ref()?, device))));
    let replaced_keys = later.lineage.replaced_keys.iter().map(|(key, _)| *key);
    let keys = BTreeSet::from_iter(replaced_keys.chain(later.devices.iter().map(Device::get_key_prefix)));
    let find_loss = |item: &String| {
        let (name, field) =
            match item.rsplit_once(':').filter(|_| !earlier_devices.contains_key(item.as_str())) {
                Some((name, field)) => (name, Some(field)),
                None => (item.as_str(), None),
            };
        let device = earlier_devices.get(name)?;
        let successor = &devices.get(name).or_else(|| added.get(device.address.as_ref()?))?.name;
        let cause = if keys.contains(&device.get_key_prefix()) {
            let field = field.filter(|field| later.workflow.find_mean_stage(field).is_none())?;
            format!("the input {item} is no longer ignored, since no stage computes the mean of {field}")
        } else {
            format!(
                "the suspension of {item} does not pass to the new device {successor}; repeat it after the switch"
            )
        };
        Some(Loss { name: format!("{item}.suspension"), cause })
    };
    BTreeSet::from_iter(items).into_iter().filter_map(find_loss).collect()
}
