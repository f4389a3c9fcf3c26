//! Fetches the decision that a committee member has missed.

use alloc::vec::Vec;

use super::Fetch;
use crate::crypto::Digest;
use crate::runtime::Runtime;
use crate::timer::Timer;
use crate::transport::Audience;
use crate::wire::Item;
use crate::{Instant, Round};

#[derive(Default)]
pub(crate) struct DecisionSync {
    /// When an unproven suspicion may next cause a fetch.
    next_query: Instant,
    /// Since when this device has held the outcome of a round that it has no decision of.
    lagging_since: Option<Instant>,
}

impl DecisionSync {
    /// Asks the first proposer whether this member has missed a decision, as when another site has released it during a
    /// partition. A false announcement can cause this, so it happens once in a round timeout.
    pub fn query_proposer(&mut self, runtime: &mut Runtime) {
        if self.next_query <= runtime.environment.now {
            self.next_query = runtime.environment.now + runtime.environment.timing.get_round_timeout();
            let mut proposers = runtime.get_configuration().list_proposers();
            proposers.retain(|proposer| *proposer != runtime.environment.node);
            let item = Item::Fetch(Vec::from([runtime.describe_lacking_decision()]));
            runtime.send_item(Audience::Any, &proposers, &item);
        }
    }

    /// Fetches the decision of `shown_round`, which a certified outcome proves, once the proposer's copy is overdue. That copy
    /// leaves when the round no longer needs the radio.
    pub fn advance_fetch(&mut self, runtime: &mut Runtime, shown_round: Option<Round>) -> Option<()> {
        let (now, next_round, timing) =
            (runtime.environment.now, runtime.get_next_round(), runtime.environment.timing);
        self.lagging_since = (shown_round >= Some(next_round)).then(|| self.lagging_since.unwrap_or(now));
        let deadline = self.lagging_since? + timing.get_phase_timeout() + timing.get_local_timeout();
        runtime.environment.poll_deadline(Timer::DecisionFetch, deadline).then_some(())?;
        let configuration = runtime.get_configuration();
        let fetch = Fetch {
            id: Digest::compute("decision", &next_round),
            dependencies: Vec::from([runtime.describe_lacking_decision()]),
            holders: [configuration.list_proposers(), configuration.council.members.clone()].concat(),
            data: Vec::new(),
        };
        fetch.publish_fetch(runtime);
        Some(())
    }
}
