//! Turns the events of one agent into the lines of a history.
//!
//! A settled binding answer gets a line even if a newer input or a later round hides it in the current answers. One
//! that arrives after a later round gets none, since a history's rounds never decrease.

use nexmoor_core::{Answer, Event, NodeId, Round};

use super::{AnswerEvent, HistoryEvent, SealEvent};

/// The recorder of one device. It depends only on the order of the events, not on when they are polled.
#[derive(Default)]
pub struct EventRecorder {
    /// The round of the latest current answer.
    current_round: Round,
    /// For each stage whose latest line is settled: its round.
    settled_rounds: Vec<Option<Round>>,
}

impl EventRecorder {
    /// Returns the line for an event at `node`, `None` if that repeats the previous one, or the event itself if a
    /// history does not record it. `first_cycle` is the agents' number for cycle 0.
    pub fn record_event(
        &mut self,
        node: NodeId,
        time_s: f64,
        first_cycle: u64,
        event: Event,
    ) -> Result<Option<HistoryEvent>, Box<Event>> {
        let answer = match event {
            Event::Sealed { round, input } => {
                return Ok(Some(HistoryEvent::Seal(SealEvent { node, round, time_s, input })));
            }
            Event::Answer(answer) => {
                self.current_round = answer.round;
                answer
            }
            // A wrong clock can bind a cycle before cycle 0, which a line cannot name.
            Event::BindingAnswer(Answer { reason, binding_cycle, .. })
                if reason.is_some() || binding_cycle < Some(first_cycle) =>
            {
                return Ok(None);
            }
            Event::BindingAnswer(answer) if answer.round >= self.current_round => answer,
            event => return Err(Box::new(event)),
        };
        let (stage_index, settled_round) =
            (answer.stage_index, answer.reason.is_none().then_some(answer.round));
        self.settled_rounds.resize(self.settled_rounds.len().max(stage_index + 1), None);
        let previous = std::mem::replace(&mut self.settled_rounds[stage_index], settled_round);
        Ok((settled_round.is_none() || previous != settled_round)
            .then(|| HistoryEvent::Answer(AnswerEvent::new(node, time_s, first_cycle, answer))))
    }
}

#[cfg(test)]
mod tests {
    use nexmoor_core::Reason;

    use super::*;

    fn create_answer(round: u64, binding_cycle: Option<u64>, reason: Option<Reason>) -> Answer {
        Answer { binding_cycle, ..Answer::new(0, Round(round), reason) }
    }

    /// Returns the round of each line, and whether it is settled.
    fn list_lines(events: impl IntoIterator<Item = Event>) -> Vec<(u64, bool)> {
        let mut recorder = EventRecorder::default();
        let record_line = |event| match recorder.record_event(NodeId(0), 0.0, 100, event) {
            Ok(Some(HistoryEvent::Answer(answer))) => Some((answer.round.0, answer.is_settled())),
            _ => None,
        };
        events.into_iter().filter_map(record_line).collect()
    }

    #[test]
    fn a_binding_answer_is_recorded_once_unless_a_later_round_precedes_it() {
        let (binding, later) =
            (create_answer(4, Some(100), None), Event::Answer(create_answer(5, None, None)));
        let event = Event::BindingAnswer(binding.clone());
        assert_eq!(list_lines([event.clone(), Event::Answer(binding)]), [(4, true)]);
        assert_eq!(list_lines([event.clone(), later.clone()]), [(4, true), (5, true)]);
        assert_eq!(list_lines([later, event]), [(5, true)]);
    }

    #[test]
    fn a_newer_input_hides_only_the_binding_answer_of_a_cycle_before_the_run() {
        let list_events = |cycle| {
            let current = create_answer(4, Some(cycle), Some(Reason::NewerInput));
            [Event::BindingAnswer(create_answer(4, Some(cycle), None)), Event::Answer(current)]
        };
        assert_eq!(list_lines(list_events(100)), [(4, true), (4, false)]);
        assert_eq!(list_lines(list_events(99)), [(4, false)]);
    }
}
