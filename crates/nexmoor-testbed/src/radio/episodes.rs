//! Episodes of fixed duration at exponential intervals: stalls and loss bursts.
//!
//! The episodes depend only on the generator, never on the queries, so a restarted device sees the same ones.

use std::collections::VecDeque;

use crate::fault::Fault;
use crate::random::{Generator, sample_exponential};

#[derive(Clone)]
pub(super) struct Episodes {
    generator: Generator,
    duration_s: f64,
    mean_interval_s: f64,
    until_s: f64,
    /// The starts of the episodes that had not ended at the last query, ascending.
    starts_s: VecDeque<f64>,
    next_start_s: f64,
}

impl Episodes {
    pub(super) fn new(
        fault: &Fault,
        duration_ms: f64,
        mean_interval_s: f64,
        mut generator: Generator,
    ) -> Self {
        let next_start_s = fault.at_s + sample_exponential(&mut generator, mean_interval_s);
        let (duration_s, until_s) = (duration_ms / 1e3, fault.until_s);
        Self { generator, duration_s, mean_interval_s, until_s, starts_s: VecDeque::new(), next_start_s }
    }

    /// Returns the end of an episode that covers `time_s`. No later call may ask about a time before `now_s`.
    pub(super) fn find_end(&mut self, now_s: f64, time_s: f64) -> Option<f64> {
        while self.next_start_s <= time_s.min(self.until_s) {
            if self.next_start_s + self.duration_s > now_s {
                self.starts_s.push_back(self.next_start_s);
            }
            self.next_start_s += sample_exponential(&mut self.generator, self.mean_interval_s);
        }
        while self.starts_s.pop_front_if(|start_s| *start_s + self.duration_s <= now_s).is_some() {}
        let start_s = self.starts_s.iter().rev().find(|start_s| **start_s <= time_s)?;
        Some((start_s + self.duration_s).min(self.until_s)).filter(|end_s| *end_s > time_s)
    }
}

/// Returns the first time from `time_s` on that no episode covers.
pub(super) fn skip_episodes(sources: &mut [Episodes], now_s: f64, mut time_s: f64) -> f64 {
    while let Some(end_s) = sources.iter_mut().find_map(|episodes| episodes.find_end(now_s, time_s)) {
        time_s = end_s;
    }
    time_s
}
