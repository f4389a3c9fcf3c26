//! Turns the events of one agent into the lines of a history.
//!
//! A settled binding answer gets a line even if a newer input or a later round hides it in the current answers. One
//! that may follow a later round's line of its stage is marked as superseded, since the other lines' rounds never decrease.

use nexmoor_core::{Answer, Event, NodeId, Round};

use super::{AnswerEvent, HistoryEvent, SealEvent};

/// The recorder of one device. It depends only on the order of the events, not on when they are polled.
#[derive(Default)]
pub struct EventRecorder {
    /// The round of the latest current answer.
    current_round: Round,
    stages: Vec<StageLines>,
}

/// The rounds of one stage's lines.
#[derive(Clone, Copy, Default)]
struct StageLines {
    /// That of the latest line which is not superseded, if it is settled.
    settled_round: Option<Round>,
    /// The highest of a settled line.
    max_settled_round: Round,
    /// That of the latest settled binding line, and whether it is superseded.
    binding: Option<(Round, bool)>,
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
            Event::BindingAnswer(answer) => answer,
            event => return Err(Box::new(event)),
        };
        Ok(self.record_answer(AnswerEvent::new(node, time_s, first_cycle, answer)).map(HistoryEvent::Answer))
    }

    /// Returns `None` if `answer` repeats a line.
    fn record_answer(&mut self, mut answer: AnswerEvent) -> Option<AnswerEvent> {
        let (stage_index, round) = (answer.stage_index, answer.round);
        self.stages.resize(self.stages.len().max(stage_index + 1), StageLines::default());
        // An ordinary line of the upstream stage also shows that no earlier boot has settled a later round.
        let has_upstream_line = self.stages[..stage_index]
            .last()
            .is_some_and(|upstream| upstream.binding == Some((round, false)));
        let (stage, settled_round) = (&mut self.stages[stage_index], answer.is_settled().then_some(round));
        if round < self.current_round {
            if stage.binding.is_some_and(|(recorded_round, _)| recorded_round == round) {
                return None;
            }
            answer.is_late = true;
            answer.is_superseded = !has_upstream_line || stage.max_settled_round > round;
        }
        if answer.is_settled() {
            stage.max_settled_round = stage.max_settled_round.max(round);
            stage.binding = answer.binding_cycle.map(|_| (round, answer.is_superseded)).or(stage.binding);
        }
        let is_repeated = !answer.is_superseded
            && std::mem::replace(&mut stage.settled_round, settled_round) == Some(round)
            && answer.is_settled();
        (!is_repeated).then_some(answer)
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
    fn a_binding_answer_is_recorded_once_also_after_a_later_round() {
        let (binding, later) =
            (create_answer(4, Some(100), None), Event::Answer(create_answer(5, None, None)));
        let event = Event::BindingAnswer(binding.clone());
        assert_eq!(list_lines([event.clone(), Event::Answer(binding)]), [(4, true)]);
        assert_eq!(list_lines([event.clone(), later.clone()]), [(4, true), (5, true)]);
        assert_eq!(list_lines([later, event.clone(), event]), [(5, true), (4, true)]);
    }

    #[test]
    fn a_binding_answer_is_superseded_if_a_later_round_may_have_settled_its_stage() {
        let is_last_superseded = |earlier_lines: &[(usize, u64)]| {
            let (mut recorder, mut line) = (EventRecorder::default(), None);
            for &(stage_index, round) in earlier_lines.iter().chain(&[(1, 4)]) {
                let answer =
                    Answer { stage_index, ..create_answer(round, (round == 4).then_some(100), None) };
                let event = if round == 4 { Event::BindingAnswer(answer) } else { Event::Answer(answer) };
                line = recorder.record_event(NodeId(0), 0.0, 100, event).unwrap();
            }
            let Some(HistoryEvent::Answer(answer)) = line else { panic!("no line after {earlier_lines:?}") };
            answer.is_superseded
        };
        assert!(!is_last_superseded(&[(0, 4), (0, 5)]));
        assert!(is_last_superseded(&[(0, 4), (0, 5), (1, 5)]));
        assert!(is_last_superseded(&[(0, 5), (0, 4)]));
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
