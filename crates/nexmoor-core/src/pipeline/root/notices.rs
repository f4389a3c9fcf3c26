//! The batches that collecting leaders have announced.
//!
//! A notice takes one trip, and the summary of its batch two trips and two certificates. So the root learns seconds
//! earlier that a region still changes, and one round can count a whole recovery. No safety property rests on a notice.

use alloc::collections::BTreeMap;

use crate::environment::Environment;
use crate::time::Duration;
use crate::wire::{Notice, RoundTrigger, Summary};
use crate::{Instant, NodeId, ZoneId};

/// Devices that restart together connect up to this far apart, so the notice of the rest may follow a region's batch.
pub(super) const RESTART_SPREAD: Duration = Duration::from_secs(1);

/// Returns how long a round waits for an announced batch. A further round would take about as long.
pub(crate) fn get_notice_lifetime(environment: &Environment) -> Duration {
    let timing = environment.timing;
    (timing.get_round_time() + timing.get_timeout(0) * 2).min(timing.get_round_timeout() / 2)
}

pub(super) struct HeldNotice {
    pub notice: Notice,
    pub leader: NodeId,
    /// When it arrived, or the latest decision if that is later, since the leader builds on that.
    pub start: Instant,
    /// When its leader has last renewed it, or else `start`.
    pub renewal_time: Instant,
    /// Whether a summary of the announced batch, or of a later one, has arrived.
    pub is_fulfilled: bool,
}

/// The latest notice of each region and leader.
#[derive(Default)]
pub(super) struct Notices(BTreeMap<(ZoneId, NodeId), HeldNotice>);

fn fulfills_notice(summary: &Summary, notice: &Notice) -> bool {
    summary.region == notice.region && summary.batch.is_some_and(|header| header.closed_ms >= notice.time_ms)
}

impl Notices {
    /// Stores the notice of `leader`, given the `summaries` that may have overtaken it.
    pub fn insert_notice<'a>(
        &mut self,
        now: Instant,
        (leader, notice): (NodeId, Notice),
        mut summaries: impl Iterator<Item = &'a Summary>,
    ) {
        let key = (notice.region, leader);
        // An urgent round waits only for urgent batches, so the notice of a later input must not end that wait.
        let is_replaced = |held: &HeldNotice| {
            held.notice.time_ms <= notice.time_ms
                && (held.is_fulfilled
                    || notice.trigger == RoundTrigger::None
                    || notice.trigger >= held.notice.trigger)
        };
        if let Some(held) = self.0.get_mut(&key).filter(|held| held.notice == notice) {
            held.renewal_time = now;
        } else if self.0.get(&key).is_none_or(is_replaced) {
            let is_fulfilled = notice.trigger == RoundTrigger::None
                || summaries.any(|summary| fulfills_notice(summary, &notice));
            self.0.insert(key, HeldNotice { notice, leader, start: now, renewal_time: now, is_fulfilled });
        }
    }

    pub fn handle_summary(&mut self, summary: &Summary) {
        self.0.values_mut().for_each(|held| held.is_fulfilled |= fulfills_notice(summary, &held.notice));
    }

    /// Keeps the notices for which `is_current` holds and that the `decided` summaries leave open, for the next round.
    pub fn handle_decision(
        &mut self,
        now: Instant,
        decided: &[&Summary],
        is_current: impl Fn(&HeldNotice) -> bool,
    ) {
        self.0.retain(|_, held| {
            let summary = decided.iter().find(|summary| summary.region == held.notice.region);
            held.notice.trigger > RoundTrigger::None
                && is_current(held)
                && summary.is_some_and(|summary| !fulfills_notice(summary, &held.notice))
        });
        self.0
            .values_mut()
            .for_each(|held| (held.start, held.renewal_time, held.is_fulfilled) = (now, now, false));
    }

    pub fn list_notices(&self) -> impl Iterator<Item = &HeldNotice> {
        self.0.values()
    }
}

#[cfg(test)]
mod tests {
    use alloc::vec::Vec;

    use super::*;
    use crate::Round;
    use crate::crypto::Digest;
    use crate::wire::{BatchHeader, Membership};

    /// Returns a summary of `region`, which is carried unless its batch has a `closed_ms`.
    fn create_summary(region: u32, closed_ms: Option<u64>) -> Summary {
        let create_header = |closed_ms| BatchHeader {
            leader: NodeId(0),
            closed_ms,
            depth: 0,
            is_full_poll: false,
            trigger: RoundTrigger::Background,
        };
        Summary {
            round: Round(1),
            full_poll_round: Round(1),
            region: ZoneId(region),
            batch: closed_ms.map(create_header),
            table: Digest::default(),
            record_count: 0,
            read_s: 0,
            polled_s: None,
            inputs: Digest::default(),
            membership: Membership::default(),
            surveys: Vec::new(),
            speculation: Default::default(),
        }
    }

    /// Inserts a notice of region 1.
    fn add_notice(notices: &mut Notices, leader: u32, time_ms: u64, trigger: RoundTrigger, held: &[Summary]) {
        let notice = Notice { region: ZoneId(1), time_ms, trigger };
        notices.insert_notice(Instant(0), (NodeId(leader), notice), held.iter());
    }

    fn list_awaited_leaders(notices: &Notices) -> Vec<u32> {
        notices.list_notices().filter(|held| !held.is_fulfilled).map(|held| held.leader.0).collect()
    }

    #[test]
    fn only_a_batch_of_its_region_that_closed_no_earlier_fulfills_a_notice_in_either_order() {
        for (region, closed_ms, expected) in
            [(2, Some(10), false), (1, None, false), (1, Some(9), false), (1, Some(10), true)]
        {
            let (summary, [mut earlier, mut later]) =
                (create_summary(region, closed_ms), <[Notices; 2]>::default());
            add_notice(&mut earlier, 3, 10, RoundTrigger::Urgent, &[]);
            earlier.handle_summary(&summary);
            add_notice(&mut later, 3, 10, RoundTrigger::Urgent, &[summary]);
            assert_eq!(
                [earlier, later].map(|notices| list_awaited_leaders(&notices).is_empty()),
                [expected; 2]
            );
        }
    }

    #[test]
    fn a_leader_withdraws_only_its_own_notice_and_a_delayed_one_does_not_return() {
        let mut notices = Notices::default();
        for (leader, time_ms, trigger) in [
            (3, 10, RoundTrigger::Background),
            (4, 10, RoundTrigger::Background),
            (3, 11, RoundTrigger::None),
            (3, 10, RoundTrigger::Background),
        ] {
            add_notice(&mut notices, leader, time_ms, trigger, &[]);
        }
        assert_eq!((list_awaited_leaders(&notices), notices.list_notices().count()), ([4].into(), 2));
    }

    #[test]
    fn an_urgent_notice_stays_until_its_summary_arrives() {
        let mut notices = Notices::default();
        let get_trigger = |notices: &Notices| notices.list_notices().next().unwrap().notice.trigger;
        add_notice(&mut notices, 3, 10, RoundTrigger::Urgent, &[]);
        add_notice(&mut notices, 3, 20, RoundTrigger::Background, &[]);
        assert_eq!(get_trigger(&notices), RoundTrigger::Urgent);
        notices.handle_summary(&create_summary(1, Some(15)));
        add_notice(&mut notices, 3, 30, RoundTrigger::Background, &[]);
        assert_eq!(get_trigger(&notices), RoundTrigger::Background);
    }

    #[test]
    fn a_decision_keeps_only_the_current_notices_that_it_leaves_open() {
        let mut notices = Notices::default();
        for (leader, time_ms, trigger) in [
            (3, 10, RoundTrigger::Background),
            (4, 20, RoundTrigger::Background),
            (5, 20, RoundTrigger::None),
            (6, 20, RoundTrigger::Background),
        ] {
            add_notice(&mut notices, leader, time_ms, trigger, &[create_summary(1, Some(20))]);
        }
        notices.handle_decision(Instant(7), &[&create_summary(1, Some(10))], |held| held.leader != NodeId(6));
        let kept = notices.list_notices().map(|held| (held.leader, held.start, held.is_fulfilled));
        assert_eq!(Vec::from_iter(kept), [(NodeId(4), Instant(7), false)]);
        // An unreadable region has no summary.
        notices.handle_decision(Instant(8), &[], |_| true);
        assert_eq!(notices.list_notices().count(), 0);
    }
}
