//! The client of one simulated device. Every submission becomes exactly one history event.

use std::ops::Range;

use nexmoor_core::agent::{Receipt, Ticket};
use rand::Rng;

use crate::history::{HistoryEvent, InputEvent};
use crate::random::Generator;
use crate::time::Microseconds;
use crate::workload::InputSubmission;

/// The time from a client's request until its agent handles it, as measured on 4,000 real agents.
const SUBMISSION_DELAY_US: Range<Microseconds> = 20_000..100_000;

/// The delays of one client's scheduled submissions.
pub(super) struct SubmissionDelays {
    generator: Generator,
    latest_arrival_time: Microseconds,
}

impl SubmissionDelays {
    pub fn new(generator: Generator) -> Self {
        Self { generator, latest_arrival_time: Microseconds::MIN }
    }

    /// Returns when a request that is sent at `send_time` reaches the agent. Requests keep their order.
    pub fn draw_arrival_time(&mut self, send_time: Microseconds) -> Microseconds {
        let arrival_time = send_time + self.generator.random_range(SUBMISSION_DELAY_US);
        self.latest_arrival_time = self.latest_arrival_time.max(arrival_time);
        self.latest_arrival_time
    }
}

#[derive(Default)]
pub(super) struct Client {
    /// The submissions that wait for a reply, each with its event and no acknowledgment time yet.
    /// A stored one also has the time at which its reply is 202.
    outstanding: Vec<(Ticket, HistoryEvent, Option<f64>)>,
    /// How long the agent lets a stored submission wait for its acknowledgment.
    pub timeout_s: f64,
    /// The latest input that became durable. The history gets it only with its reply.
    pub stored_input: Option<InputEvent>,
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
            Some(ticket) => self.outstanding.push((ticket, event, None)),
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
        self.expire_submissions(now_s, history);
        if receipt == Receipt::Stored {
            for (_, event, deadline_s) in
                self.outstanding.iter_mut().filter(|(other, ..)| other.is_answered_by(ticket))
            {
                deadline_s.get_or_insert(now_s + self.timeout_s);
                if let HistoryEvent::Input(input) = event {
                    self.stored_input = Some(input.clone());
                }
            }
            return;
        }
        let is_answered = |(other, _, deadline_s): &mut (Ticket, _, Option<f64>)| {
            other.is_answered_by(ticket) && (receipt != Receipt::WriteFailed || deadline_s.is_none())
        };
        for (ticket, mut event, _) in self.outstanding.extract_if(.., is_answered) {
            self.unanswered.take_if(|(other, _)| *other == Some(ticket));
            let ack_s = (receipt == Receipt::Acknowledged).then_some(now_s);
            match &mut event {
                HistoryEvent::Input(input) => input.ack_s = ack_s,
                HistoryEvent::Parameter(parameter) => parameter.ack_s = ack_s,
                _ => {}
            }
            history.push(event);
        }
    }

    /// Records the submissions that have had a 202 by `now_s`.
    fn expire_submissions(&mut self, now_s: f64, history: &mut Vec<HistoryEvent>) {
        for (ticket, event, _) in self
            .outstanding
            .extract_if(.., |(.., deadline_s)| deadline_s.is_some_and(|deadline_s| deadline_s < now_s))
        {
            self.unanswered.take_if(|(other, _)| *other == Some(ticket));
            history.push(event);
        }
    }

    /// Records the outstanding submissions as unanswered.
    pub fn abandon_submissions(&mut self, now_s: f64, history: &mut Vec<HistoryEvent>) {
        self.expire_submissions(now_s, history);
        history.extend(self.outstanding.drain(..).map(|(_, event, _)| event));
        if let Some((ticket, _)) = &mut self.unanswered {
            *ticket = None;
        }
    }

    /// Returns the input to submit again now that the agent runs.
    pub fn take_retry(&mut self) -> Option<InputSubmission> {
        self.unanswered.take_if(|(ticket, _)| ticket.is_none()).map(|(_, submission)| submission)
    }
}
