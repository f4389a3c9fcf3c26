//! Finds a round that provably began after a client's call.
//!
//! Either the round names a nonce that was made after the call, or the council has attested after the call that an
//! earlier round was still undecided.

use crate::Round;
use crate::agreement::poll_attestation;
use crate::runtime::Runtime;
use crate::wire::{Nonce, RoundHeader};

struct Request {
    nonce: Nonce,
    /// The latest call before the nonce was made.
    call: u64,
    /// Every round after this one began after the nonce was made.
    attested_round: Option<Round>,
}

#[derive(Default)]
pub(crate) struct Freshness {
    call_count: u64,
    request: Option<Request>,
    /// The latest call that has a fresh round, and that round.
    answered: (u64, Round),
}

impl Freshness {
    /// Continues the calls of the previous manifest.
    pub fn inherit_state(&mut self, predecessor: &Self) {
        (self.call_count, self.answered) = (predecessor.call_count, predecessor.answered);
    }

    /// Returns a token for [`Self::get_fresh_round`].
    pub fn add_call(&mut self) -> u64 {
        self.call_count += 1;
        self.call_count
    }

    pub fn get_fresh_round(&self, call: u64) -> Option<Round> {
        (call <= self.answered.0).then_some(self.answered.1)
    }

    /// Returns the nonce that a call still waits for. `latest` is the header of the latest outcome.
    pub fn poll_nonce(&mut self, runtime: &mut Runtime, latest: Option<&RoundHeader>) -> Option<Nonce> {
        if let Some(header) = latest
            && let Some(request) = self.request.take_if(|request| {
                header.nonce == Some(request.nonce)
                    || request.attested_round.is_some_and(|round| round < header.round)
            })
        {
            self.answered = (request.call, header.round);
        }
        (self.call_count > self.answered.0).then_some(())?;
        let request = self.request.get_or_insert_with(|| Request {
            nonce: runtime.environment.generate_random(),
            call: self.call_count,
            attested_round: None,
        });
        if request.attested_round.is_none() {
            request.attested_round =
                poll_attestation(runtime, &[request.nonce], false).map(|attestation| attestation.round);
        }
        Some(request.nonce)
    }
}
