//! What this device's clients wait for, and the rounds that provably began after their calls.
//!
//! A round that admits a record from after the call is decided after the call, so it counts every input that was
//! acknowledged by then. Without replicas, only the round after that one has polled every device after the call.

use crate::Round;
use crate::wire::RoundTrigger;

#[derive(Clone, Default)]
pub(crate) struct RoundRequests {
    /// Whether a client waits for a round that holds what was submitted here.
    is_client_waiting: bool,
    call_count: u64,
    /// Without replicas: a call, and the round that admitted a record from after it.
    admitted: Option<(u64, Round)>,
    /// The latest call that has a fresh round, and that round.
    answered: (u64, Round),
}

impl RoundRequests {
    pub fn add_waiting_client(&mut self) {
        self.is_client_waiting = true;
    }

    /// Returns a token for [`Self::get_fresh_round`].
    pub fn add_call(&mut self) -> u64 {
        self.call_count += 1;
        self.call_count
    }

    pub fn get_latest_call(&self) -> u64 {
        self.call_count
    }

    pub fn get_fresh_round(&self, call: u64) -> Option<Round> {
        (call <= self.answered.0).then_some(self.answered.1)
    }

    /// Handles an outcome on the input snapshot of `round`. `call` preceded the record that it has newly shown.
    pub fn handle_outcome(&mut self, round: Round, call: Option<u64>, has_replicas: bool) {
        let admitted = call.filter(|call| *call > self.answered.0).map(|call| (call, round));
        let answered = match has_replicas {
            true => admitted,
            false => self.admitted.take_if(|(_, earlier)| *earlier < round),
        };
        self.answered = answered.map_or(self.answered, |(call, _)| (call, round));
        self.admitted = self.admitted.or(admitted.filter(|(call, _)| *call > self.answered.0));
    }

    /// Ends the wait of the clients once no submission `is_pending`, and returns the trigger for the next record.
    pub fn update_trigger(&mut self, is_pending: bool) -> RoundTrigger {
        self.is_client_waiting &= is_pending;
        match () {
            _ if self.call_count > self.answered.0 => RoundTrigger::FullPoll,
            _ if self.is_client_waiting => RoundTrigger::Urgent,
            _ => RoundTrigger::None,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_is_answered_only_by_a_record_from_after_it() {
        let mut requests = RoundRequests::default();
        let [first, second] = [requests.add_call(), requests.add_call()];
        requests.handle_outcome(Round(4), None, true);
        requests.handle_outcome(Round(5), Some(first), true);
        assert_eq!([first, second].map(|call| requests.get_fresh_round(call)), [Some(Round(5)), None]);
        assert_eq!(requests.update_trigger(false), RoundTrigger::FullPoll);
        requests.handle_outcome(Round(6), Some(second), true);
        assert_eq!(requests.update_trigger(false), RoundTrigger::None);
    }

    #[test]
    fn without_replicas_a_call_takes_a_second_round() {
        let mut requests = RoundRequests::default();
        let call = requests.add_call();
        requests.handle_outcome(Round(5), Some(call), false);
        requests.handle_outcome(Round(5), None, false);
        assert_eq!(requests.get_fresh_round(call), None);
        requests.handle_outcome(Round(6), Some(call), false);
        assert_eq!(requests.get_fresh_round(call), Some(Round(6)));
    }
}
