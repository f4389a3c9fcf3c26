//! Converts lists of devices to and from JSON. All answers of a round repeat the same long lists, so the most
//! recent conversions are cached.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, PoisonError};

use nexmoor_core::NodeId;
use serde_json::value::{RawValue, to_raw_value};

use crate::names::{DeviceName, DeviceNames};

const CACHE_ENTRY_COUNT: usize = 16;

type Entry = (Arc<[NodeId]>, Arc<RawValue>);

/// The most recently used entry is first.
#[derive(Clone, Debug, Default)]
pub(super) struct ListCache(Arc<Mutex<VecDeque<Entry>>>);

impl ListCache {
    fn get_entry<E>(
        &self,
        is_match: impl Fn(&Entry) -> bool,
        create_entry: impl FnOnce() -> Result<Entry, E>,
    ) -> Result<Entry, E> {
        let mut entries = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        let cached = entries.iter().position(is_match).and_then(|index| entries.remove(index));
        let entry = cached.map_or_else(create_entry, Ok)?;
        entries.truncate(CACHE_ENTRY_COUNT - 1);
        entries.push_front(entry.clone());
        Ok(entry)
    }

    pub fn format_list(
        &self,
        names: &DeviceNames,
        nodes: &Arc<[NodeId]>,
    ) -> serde_json::Result<Arc<RawValue>> {
        let create_entry = || Ok((nodes.clone(), to_raw_value(&names.get_names(nodes))?.into()));
        self.get_entry(|entry| entry.0 == *nodes, create_entry).map(|entry| entry.1)
    }

    pub fn parse_list(&self, names: &DeviceNames, text: &RawValue) -> Result<Arc<[NodeId]>, String> {
        let create_entry = || {
            let list: Vec<DeviceName> =
                serde_json::from_str(text.get()).map_err(|error| error.to_string())?;
            Ok((names.find_nodes(&list)?.into(), text.to_owned().into()))
        };
        self.get_entry(|entry| entry.1.get() == text.get(), create_entry).map(|entry| entry.0)
    }
}
