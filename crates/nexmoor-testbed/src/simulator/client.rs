//! The client of one simulated device. Every submission becomes exactly one history event.

use nexmoor_core::agent::{Receipt, Ticket};

use crate::history::HistoryEvent;
use crate::workload::InputSubmission;

#[derive(Default)]
pub(super) struct Client {
    /// The submissions that wait for a reply, each with its event and no acknowledgment time yet.
    outstanding: Vec<(Ticket, HistoryEvent)>,
    /// The latest input, while it is one to retry and has no reply. It has a ticket if an agent received it.
    unanswered: Option<(Option<Ticket>, InputSubmission)>,
}

impl Client {
    /// Notes an input. `ticket` is `Ok(None)` if no agent was running, and an error if the agent refused it.
    pub fn note_input<E>(&mut self, submission: InputSubmission, ticket: &Result<Option<Ticket>, E>) {
        self.unanswered =
            ticket.as_ref().ok().filter(|_| submission.is_retried).map(|ticket| (*ticket, submission));
    }

    /// Holds `event` until the reply to `ticket`, or records it at once if there is none to wait for.
    pub fn await_reply(
        &mut self,
        ticket: Option<Ticket>,
        event: HistoryEvent,
        history: &mut Vec<HistoryEvent>,
    ) {
        match ticket {
            Some(ticket) => self.outstanding.push((ticket, event)),
            None => history.push(event),
        }
    }

    pub fn handle_reply(
        &mut self,
        now_s: f64,
        ticket: Ticket,
        receipt: Receipt,
        history: &mut Vec<HistoryEvent>,
    ) {
        self.unanswered.take_if(|(other, _)| other.is_some_and(|other| other.is_answered_by(ticket)));
        for (_, mut event) in self.outstanding.extract_if(.., |(other, _)| other.is_answered_by(ticket)) {
            let ack_s = (receipt == Receipt::Acknowledged).then_some(now_s);
            match &mut event {
                HistoryEvent::Input(input) => input.ack_s = ack_s,
                HistoryEvent::Parameter(parameter) => parameter.ack_s = ack_s,
                _ => {}
            }
            history.push(event);
        }
    }

    /// Records the outstanding submissions as unanswered.
    pub fn abandon_submissions(&mut self, history: &mut Vec<HistoryEvent>) {
        history.extend(self.outstanding.drain(..).map(|(_, event)| event));
        if let Some((ticket, _)) = &mut self.unanswered {
            *ticket = None;
        }
    }

    /// Returns the input to submit again now that the agent runs.
    pub fn take_retry(&mut self) -> Option<InputSubmission> {
        self.unanswered.take_if(|(ticket, _)| ticket.is_none()).map(|(_, submission)| submission)
    }
}
