//! Virtual time, and a priority queue of future events.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;

/// Microseconds from time 0.
pub type Microseconds = i64;

/// Rounds up, so that a fault is active at the converted time of its start and over at that of its end.
pub fn to_microseconds(time_s: f64) -> Microseconds {
    let nearest = (time_s * 1e6).round() as Microseconds;
    nearest.saturating_add((to_seconds(nearest) < time_s).into())
}

/// Converts to seconds from time 0.
pub fn to_seconds(time: Microseconds) -> f64 {
    time as f64 / 1e6
}

struct Entry<K, E> {
    order: (Microseconds, K),
    event: E,
}

impl<K: Ord, E> Ord for Entry<K, E> {
    /// The earliest entry is the greatest.
    fn cmp(&self, other: &Self) -> Ordering {
        other.order.cmp(&self.order)
    }
}

impl<K: Ord, E> PartialOrd for Entry<K, E> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl<K: Ord, E> PartialEq for Entry<K, E> {
    fn eq(&self, other: &Self) -> bool {
        self.order == other.order
    }
}

impl<K: Ord, E> Eq for Entry<K, E> {}

/// Events in the order of their time, then of their key. With distinct keys, the order of insertion has no effect.
pub(crate) struct TimeQueue<K, E>(BinaryHeap<Entry<K, E>>);

impl<K: Ord, E> Default for TimeQueue<K, E> {
    fn default() -> Self {
        Self(BinaryHeap::new())
    }
}

impl<K: Ord, E> TimeQueue<K, E> {
    pub fn push_event(&mut self, time: Microseconds, key: K, event: E) {
        self.0.push(Entry { order: (time, key), event });
    }

    /// Returns `Microseconds::MAX` if the queue is empty.
    pub fn get_next_time(&self) -> Microseconds {
        self.0.peek().map_or(Microseconds::MAX, |entry| entry.order.0)
    }

    /// Removes the first event if its time is before `end`.
    pub fn pop_before(&mut self, end: Microseconds) -> Option<(Microseconds, K, E)> {
        let Entry { order: (time, key), event } =
            PeekMut::pop(self.0.peek_mut().filter(|entry| entry.order.0 < end)?);
        Some((time, key, event))
    }
}
