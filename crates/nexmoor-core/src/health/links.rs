//! Derives a link's condition in each cycle from its frame counters and the failure detector's verdict.

use super::{LinkCondition, LinkHealth};
use crate::link::LinkStatistics;

/// The frames of earlier cycles count as at most this many, so that an idle link recovers within a few cycles.
const MAX_RECENT_FRAME_COUNT: f32 = 8.0;
/// A link is lossy while its loss exceeds the planned one by this much. Collisions explain a smaller excess.
const MAX_EXCESS_LOSS: f32 = 0.2;
/// A link becomes lossy only beyond a further margin of the square root of this over the frame count. By Hoeffding's
/// inequality, chance alone rarely exceeds both margins.
const MARGIN_VARIANCE: f32 = 1.5;

/// A count of frames in which the older ones have less weight.
#[derive(Clone, Copy, Default)]
struct LossWindow {
    frame_count: f32,
    lost_count: f32,
}

impl LossWindow {
    fn add_frames(self, other: Self) -> Self {
        Self {
            frame_count: self.frame_count + other.frame_count,
            lost_count: self.lost_count + other.lost_count,
        }
    }

    fn limit_weight(self, max_frame_count: f32) -> Self {
        let factor = max_frame_count / self.frame_count.max(max_frame_count);
        Self { frame_count: self.frame_count * factor, lost_count: self.lost_count * factor }
    }
}

#[derive(Clone, Default)]
pub(super) struct LinkMonitor {
    /// The link's counters at the latest sample.
    sampled: LinkStatistics,
    recent: LossWindow,
    /// The frames since `condition` last changed.
    total: LossWindow,
    is_lossy: bool,
    /// The failure detector's worst verdict since the latest sample.
    worst_verdict: LinkCondition,
    condition: LinkCondition,
}

impl LinkMonitor {
    /// Takes the failure detector's verdict during the round.
    pub fn record_verdict(&mut self, verdict: LinkCondition) {
        let verdict = if verdict == LinkCondition::Failed { LinkCondition::Interrupted } else { verdict };
        self.worst_verdict = self.worst_verdict.max(verdict);
    }

    /// Ends a cycle's measurement. `planned_loss` is the expected loss of a frame after the MAC's retries.
    pub fn take_sample(&mut self, verdict: LinkCondition, statistics: LinkStatistics, planned_loss: f32) {
        let added = LossWindow {
            frame_count: statistics.frame_count.saturating_sub(self.sampled.frame_count) as f32,
            lost_count: statistics.lost_frame_count.saturating_sub(self.sampled.lost_frame_count) as f32,
        };
        self.sampled = statistics;
        self.recent = self.recent.limit_weight(MAX_RECENT_FRAME_COUNT).add_frames(added);
        let frame_count = self.recent.frame_count.max(1.0);
        let margin = if self.is_lossy { 0.0 } else { libm::sqrtf(MARGIN_VARIANCE / frame_count) };
        self.is_lossy = self.recent.lost_count / frame_count > planned_loss + MAX_EXCESS_LOSS + margin;
        self.record_verdict(if self.is_lossy { LinkCondition::Degraded } else { LinkCondition::Good });
        // A link with much loss alternates between failing and working.
        let is_flapping = self.is_lossy && added.lost_count < added.frame_count;
        let verdict = if is_flapping { verdict.min(LinkCondition::Degraded) } else { verdict };
        let condition = core::mem::take(&mut self.worst_verdict).max(verdict);
        if core::mem::replace(&mut self.condition, condition) != condition {
            self.total = LossWindow::default();
        }
        self.total = self.total.add_frames(added).limit_weight(u8::MAX.into());
    }

    pub fn get_health(&self) -> LinkHealth {
        LinkHealth {
            condition: self.condition,
            frame_count: libm::roundf(self.total.frame_count) as u8,
            lost_frame_count: libm::roundf(self.total.lost_count) as u8,
            round_trip_ms: u16::try_from(self.sampled.recent_round_trip_time.as_millis()).unwrap_or(u16::MAX),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::LinkCondition::{Degraded, Failed, Good, Interrupted};
    use super::*;

    fn add_cycle(monitor: &mut LinkMonitor, frame_count: u64, lost_count: u64) -> LinkCondition {
        let mut statistics = monitor.sampled;
        statistics.frame_count += frame_count;
        statistics.lost_frame_count += lost_count;
        monitor.take_sample(Good, statistics, 0.2);
        monitor.get_health().condition
    }

    #[test]
    fn loss_degrades_a_link_only_with_enough_frames_and_an_idle_link_recovers() {
        let mut monitor = LinkMonitor::default();
        let conditions = [(4, 3), (300, 90), (40, 28), (4, 0), (4, 0)]
            .map(|(frame_count, lost_count)| add_cycle(&mut monitor, frame_count, lost_count));
        assert_eq!(conditions, [Good, Good, Degraded, Degraded, Good]);
        assert_eq!((monitor.get_health().frame_count, monitor.get_health().lost_frame_count), (4, 0));
    }

    #[test]
    fn a_failure_during_the_round_shows_for_one_cycle() {
        let mut monitor = LinkMonitor::default();
        [Failed, Good].into_iter().for_each(|verdict| monitor.record_verdict(verdict));
        assert_eq!([(); 2].map(|()| add_cycle(&mut monitor, 10, 2)), [Interrupted, Good]);
    }
}
