//! Measures for how long this device's records have gone without effect, which is evidence against their leader.

use super::{Context, Need};
use crate::Instant;
use crate::time::Duration;
use crate::wire::RecordVersion;

#[derive(Clone, Copy)]
struct Wait {
    start: Instant,
    /// The device's input at that time.
    input_id: Option<RecordVersion>,
    /// From when the wait is overdue.
    overdue_time: Instant,
    /// When the turn of the first stand-in begins, and the length of each turn.
    turns: (Instant, Duration),
}

#[derive(Default)]
pub(super) struct StallDetector {
    wait: Option<Wait>,
    /// The cycle in which an outcome has last shown a new record.
    admitted_cycle: Option<u64>,
}

impl StallDetector {
    pub fn is_waiting(&self) -> bool {
        self.wait.is_some()
    }

    pub fn record_admission(&mut self, cycle: u64) {
        *self = Self { wait: None, admitted_cycle: Some(cycle) };
    }

    /// Returns the index of the stand-in whose turn it is at `now`, if the wait is overdue.
    pub fn find_turn(&self, now: Instant) -> Option<usize> {
        let (first_time, length) = self.wait.filter(|wait| now >= wait.overdue_time)?.turns;
        Some(((now - first_time).as_micros() / length.as_micros()) as usize)
    }

    /// Continues the wait while the latest record serves a `need`, and returns when the next turn begins. The leader
    /// has announced that it starts no round before `pause_end`.
    pub fn update_wait(&mut self, context: &Context<'_>, need: Need, pause_end: Instant) -> Option<Instant> {
        let (now, position, turn_length) = (context.now, context.position, context.round_timeout * 2);
        // No leader can admit a record without the council, so that time is no evidence against the leader.
        let previous = self.wait.take();
        (need > Need::None && context.can_reach_council).then_some(())?;
        let (start, input_id) =
            previous.map_or((now, context.draft.input_id), |wait| (wait.start, wait.input_id));
        // A collecting site holds a stream of readings although their clients wait.
        let is_streaming =
            context.draft.is_confirmed && input_id != context.draft.input_id && context.is_in_shard();
        let first_turn_time = (context.excuse_wait)(start) + turn_length;
        let mut overdue_time = first_turn_time
            + if need == Need::Round && !is_streaming { Duration::ZERO } else { position.period };
        // Budgets hold back the later rounds of a cycle, so the wait starts anew at the end of the window after an admitted record.
        if self.admitted_cycle.is_some_and(|cycle| cycle + 1 == position.cycle) {
            overdue_time =
                overdue_time.max(now + (position.window + turn_length).saturating_sub(position.elapsed));
        }
        // A leader that feigns a lack of airtime is excused only in a cycle whose binding round it has served.
        if self.admitted_cycle == Some(position.cycle) {
            overdue_time = overdue_time.max(pause_end + turn_length);
        }
        self.wait = Some(Wait { start, input_id, overdue_time, turns: (first_turn_time, turn_length) });
        Some(
            self.find_turn(now)
                .map_or(overdue_time, |turn| first_turn_time + turn_length * (turn as u32 + 1)),
        )
    }
}
