//! Matches the state machine's receipts to the requests that wait for them, and keeps inputs in the order of their arrival.

use nexmoor_core::agent::{Receipt, Ticket};
use tokio::sync::oneshot;

use crate::arrival::Arrival;
use crate::types::RefusalReport;

/// The outcome of a submission's local write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum WriteOutcome {
    Stored,
    Failed,
    /// It has failed, but a restart may read the value.
    Uncertain,
}

/// The two outcomes of one submission.
pub(crate) struct Receipts {
    pub write: oneshot::Receiver<WriteOutcome>,
    /// [`Receipt::Acknowledged`] or [`Receipt::Superseded`].
    pub decision: oneshot::Receiver<Receipt>,
}

struct Waiter {
    ticket: Ticket,
    /// `None` once the submission is stored.
    write: Option<oneshot::Sender<WriteOutcome>>,
    decision: oneshot::Sender<Receipt>,
}

/// The latest input or deletion that the state machine has taken from a request.
#[derive(Clone, Copy)]
struct LatestInput {
    arrival: Arrival,
    ticket: Ticket,
    /// The outcomes of its write and of its round, once they are known.
    receipts: [Option<Receipt>; 2],
}

#[derive(Default)]
pub(crate) struct Submissions {
    waiters: Vec<Waiter>,
    latest_input: Option<LatestInput>,
    /// Whether a restart may read the state of the latest write, although that write has failed.
    pub may_hold_refused_state: bool,
    /// The inputs that were refused since the latest valid one.
    pub refused_inputs: Option<RefusalReport>,
    /// Whether the decided input has replaced the stored one, and none was submitted since.
    pub is_input_superseded: bool,
}

impl Submissions {
    /// Calls `submit` for an input whose request had its `arrival`, and returns its ticket. If a later request has overtaken
    /// it, it counts as replaced by that one, and shares its ticket.
    pub fn order_input<E>(
        &mut self,
        arrival: Arrival,
        submit: impl FnOnce() -> Result<Ticket, E>,
    ) -> Result<Ticket, E> {
        if let Some(latest) = self.latest_input.filter(|latest| arrival.is_before(&latest.arrival)) {
            return Ok(latest.ticket);
        }
        let ticket = submit()?;
        self.latest_input = Some(LatestInput { arrival, ticket, receipts: [None; 2] });
        Ok(ticket)
    }

    /// Returns the outcomes of the submission that has just returned `ticket`.
    pub fn watch_ticket(&mut self, ticket: Ticket) -> Receipts {
        // Without contact no acknowledgment arrives, so answered requests would otherwise accumulate.
        if self.waiters.len() == self.waiters.capacity() {
            self.waiters.retain(|waiter| !waiter.decision.is_closed());
        }
        let ((write_sender, write), (sender, decision)) = (oneshot::channel(), oneshot::channel());
        self.waiters.push(Waiter { ticket, write: Some(write_sender), decision: sender });
        if let Some(latest) = self.latest_input.filter(|latest| latest.ticket == ticket) {
            latest.receipts.into_iter().flatten().for_each(|receipt| self.handle_receipt(ticket, receipt));
        }
        Receipts { write, decision }
    }

    /// Returns whether a request waits for its local write.
    pub fn has_pending_write(&self) -> bool {
        self.waiters.iter().filter_map(|waiter| waiter.write.as_ref()).any(|sender| !sender.is_closed())
    }

    pub fn handle_receipt(&mut self, ticket: Ticket, receipt: Receipt) {
        let is_answered = |waiter: &mut Waiter| waiter.ticket.is_answered_by(ticket);
        let is_decision = matches!(receipt, Receipt::Acknowledged | Receipt::Superseded);
        if let Some(latest) = self.latest_input.as_mut().filter(|latest| latest.ticket.is_answered_by(ticket))
        {
            latest.receipts[usize::from(is_decision)].get_or_insert(receipt);
        }
        if is_decision {
            self.waiters.extract_if(.., is_answered).for_each(|waiter| _ = waiter.decision.send(receipt));
            return;
        }
        let outcome = match receipt {
            Receipt::Stored => WriteOutcome::Stored,
            _ if self.may_hold_refused_state => WriteOutcome::Uncertain,
            _ => WriteOutcome::Failed,
        };
        self.waiters.retain_mut(|waiter| {
            let Some(sender) = is_answered(waiter).then(|| waiter.write.take()).flatten() else {
                return true;
            };
            sender.send(outcome).is_ok() && outcome == WriteOutcome::Stored
        });
    }

    /// Records an input that was accepted, or refused with `error`.
    pub fn record_input(&mut self, error: Option<&str>) {
        let count = self.refused_inputs.as_ref().map_or(0, |refusals| refusals.count) + 1;
        self.refused_inputs = error.map(|error| RefusalReport { count, last_error: error.into() });
        self.is_input_superseded &= error.is_some();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn receipts_answer_only_their_own_submissions() {
        let mut submissions = Submissions::default();
        let [mut stored, mut parameter, mut failed, mut later] =
            [Ticket::Input(1), Ticket::Command(2), Ticket::Input(3), Ticket::Input(5)]
                .map(|ticket| submissions.watch_ticket(ticket));
        submissions.handle_receipt(Ticket::Input(1), Receipt::Stored);
        submissions.handle_receipt(Ticket::Input(3), Receipt::WriteFailed);
        assert_eq!(
            (stored.write.try_recv(), failed.write.try_recv()),
            (Ok(WriteOutcome::Stored), Ok(WriteOutcome::Failed))
        );
        assert!(stored.decision.try_recv().is_err());
        submissions.handle_receipt(Ticket::Input(4), Receipt::Acknowledged);
        assert_eq!(stored.decision.try_recv(), Ok(Receipt::Acknowledged));
        let mut superseded = submissions.watch_ticket(Ticket::Command(6));
        submissions.handle_receipt(Ticket::Command(6), Receipt::Superseded);
        assert_eq!(superseded.decision.try_recv(), Ok(Receipt::Superseded));
        for receipts in [&mut parameter, &mut failed, &mut later] {
            assert!(receipts.decision.try_recv().is_err());
        }
    }

    #[test]
    fn unacknowledged_submissions_use_bounded_memory() {
        let mut submissions = Submissions::default();
        for index in 0..10_000 {
            let _receipts = submissions.watch_ticket(Ticket::Input(index));
            submissions.handle_receipt(Ticket::Input(index), Receipt::Stored);
        }
        assert!(submissions.waiters.capacity() <= 8);
    }
}
