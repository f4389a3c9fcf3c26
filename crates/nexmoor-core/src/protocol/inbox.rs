//! The items that have arrived and not been handled.
//!
//! Links do not preserve order, so an item may overtake one that it depends on. It is then tried again whenever
//! something else has happened, until it expires. Its sender repeats it if it still matters.

use alloc::collections::{BTreeMap, VecDeque};

use crate::Instant;
use crate::crypto::encode_value;
use crate::environment::Environment;
use crate::state_sync::DependencyState;
use crate::transport::Arrival;
use crate::wire::{Item, RequestBody};

const MAX_BYTES: usize = 256_000;

pub(super) struct Pending {
    pub arrival: Arrival,
    time: Instant,
    pub dependencies: DependencyState,
    /// The size, once the item has been deferred.
    byte_count: Option<usize>,
}

/// Returns whether `new` repeats `old`, or prepares a later view of the same proposer. Opening the view that a proposer
/// has left would lengthen its wait for the next one.
fn is_superseded(old: &Item, new: &Item) -> bool {
    let get_view = |item: &Item| {
        let Item::Request(signed) = item else { return None };
        let RequestBody::Prepare { view, justification } = &signed.content.body else { return None };
        Some(((signed.content.author, justification.get_proposal().round), *view))
    };
    old == new || get_view(old).zip(get_view(new)).is_some_and(|(old, new)| old.0 == new.0 && old.1 < new.1)
}

#[derive(Default)]
pub(super) struct Inbox(VecDeque<Pending>);

impl Inbox {
    pub fn push_arrival(&mut self, now: Instant, arrival: Arrival) {
        let item_count = self.0.len();
        self.0.retain(|pending| {
            pending.arrival.source != arrival.source || !is_superseded(&pending.arrival.item, &arrival.item)
        });
        self.0.push_back(Pending {
            arrival,
            time: now,
            dependencies: DependencyState::Awaited {
                count: 0,
                since: now,
                is_first_copy: self.0.len() == item_count,
            },
            byte_count: None,
        });
    }

    /// Removes and returns the items that have not expired, oldest first.
    pub fn take_items(&mut self, environment: &Environment) -> VecDeque<Pending> {
        self.0.retain(|pending| environment.now < pending.time + environment.timing.get_local_timeout() * 3);
        core::mem::take(&mut self.0)
    }

    /// Keeps an item for another try. Past the limit, the source with the most items loses its oldest.
    pub fn defer_item(&mut self, mut pending: Pending) {
        let is_new = pending.byte_count.is_none();
        pending
            .byte_count
            .get_or_insert_with(|| encode_value(&pending.arrival.item).len() + size_of::<Pending>());
        self.0.push_back(pending);
        while is_new && self.0.iter().filter_map(|pending| pending.byte_count).sum::<usize>() > MAX_BYTES {
            let mut item_counts = BTreeMap::new();
            self.0.iter().for_each(|pending| *item_counts.entry(pending.arrival.source).or_insert(0) += 1);
            let count_items = |index: &usize| item_counts[&self.0[*index].arrival.source];
            self.0.remove((0..self.0.len()).rev().max_by_key(count_items).unwrap_or(0));
        }
    }
}
