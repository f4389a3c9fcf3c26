//! Matches the state machine's receipts to the requests that wait for them.

use nexmoor_core::agent::{Receipt, Ticket};
use tokio::sync::oneshot;

use crate::types::RefusalReport;

/// The two outcomes of one submission.
pub(crate) struct Receipts {
    /// Whether the local write succeeded.
    pub is_stored: oneshot::Receiver<bool>,
    /// [`Receipt::Acknowledged`] or [`Receipt::Superseded`].
    pub decision: oneshot::Receiver<Receipt>,
}

struct Waiter {
    ticket: Ticket,
    /// `None` once the submission is stored.
    is_stored: Option<oneshot::Sender<bool>>,
    decision: oneshot::Sender<Receipt>,
}

#[derive(Default)]
pub(crate) struct Submissions {
    waiters: Vec<Waiter>,
    /// The inputs that were refused since the latest valid one.
    pub refused_inputs: Option<RefusalReport>,
    /// Whether the decided input has replaced the stored one, and none was submitted since.
    pub is_input_superseded: bool,
}

impl Submissions {
    /// Returns the outcomes of the submission that has just returned `ticket`.
    pub fn watch_ticket(&mut self, ticket: Ticket) -> Receipts {
        // Without contact no acknowledgment arrives, so answered requests would otherwise accumulate.
        if self.waiters.len() == self.waiters.capacity() {
            self.waiters.retain(|waiter| !waiter.decision.is_closed());
        }
        let ((write_sender, is_stored), (sender, decision)) = (oneshot::channel(), oneshot::channel());
        self.waiters.push(Waiter { ticket, is_stored: Some(write_sender), decision: sender });
        Receipts { is_stored, decision }
    }

    /// Returns whether a request waits for its local write.
    pub fn has_pending_write(&self) -> bool {
        self.waiters.iter().filter_map(|waiter| waiter.is_stored.as_ref()).any(|sender| !sender.is_closed())
    }

    pub fn handle_receipt(&mut self, ticket: Ticket, receipt: Receipt) {
        let is_answered = |waiter: &mut Waiter| waiter.ticket.is_answered_by(ticket);
        if matches!(receipt, Receipt::Acknowledged | Receipt::Superseded) {
            self.waiters.extract_if(.., is_answered).for_each(|waiter| _ = waiter.decision.send(receipt));
            return;
        }
        let is_stored = receipt == Receipt::Stored;
        self.waiters.retain_mut(|waiter| {
            let Some(sender) = is_answered(waiter).then(|| waiter.is_stored.take()).flatten() else {
                return true;
            };
            sender.send(is_stored).is_ok() && is_stored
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
        assert_eq!((stored.is_stored.try_recv(), failed.is_stored.try_recv()), (Ok(true), Ok(false)));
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
