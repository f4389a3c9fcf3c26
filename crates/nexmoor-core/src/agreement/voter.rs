//! The voting rules of one council member in one round. They alone make the decision unique.

use serde::{Deserialize, Serialize};

/// What a member has promised. It must be durable before a vote is sent.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter<V> {
    view: u64,
    /// The latest view in which the member has prepared a value, and that value.
    prepared: Option<(u64, V)>,
    /// The same for the commit phase.
    lock: Option<(u64, V)>,
}

impl<V> Default for Voter<V> {
    fn default() -> Self {
        Self { view: 0, prepared: None, lock: None }
    }
}

impl<V: PartialEq> Voter<V> {
    /// Returns the lowest view in which the member still votes.
    pub fn get_view(&self) -> u64 {
        self.view
    }

    /// Returns the value that the member has committed, unless a later lock has shown that commit to be void.
    pub fn get_locked_value(&self) -> Option<&V> {
        self.lock.as_ref().map(|(_, value)| value)
    }

    /// Returns whether the member has voted in either phase.
    pub fn has_voted(&self) -> bool {
        self.prepared.is_some() || self.lock.is_some()
    }

    /// Gives up all views below `view`.
    pub fn enter_view(&mut self, view: u64) {
        self.view = self.view.max(view);
    }

    /// Returns whether the member prepares `value` in `view`. `lock_view` is a view in which a quorum prepared it.
    pub fn prepare_value(&mut self, view: u64, value: V, lock_view: Option<u64>) -> bool {
        let is_allowed = view >= self.view
            && self
                .prepared
                .as_ref()
                .is_none_or(|(prepared_view, prepared)| *prepared_view < view || *prepared == value)
            && self
                .lock
                .as_ref()
                .is_none_or(|(own_view, locked)| *locked == value || lock_view > Some(*own_view));
        if is_allowed {
            // Members that kept superseded locks could leave a log migration without an agreeing quorum.
            self.lock.take_if(|(_, locked)| *locked != value);
            (self.view, self.prepared) = (view, Some((view, value)));
        }
        is_allowed
    }

    /// Returns whether the member locks and commits `value`, which a quorum has prepared in `view`.
    pub fn commit_value(&mut self, view: u64, value: V) -> bool {
        let is_allowed = view >= self.view;
        if is_allowed {
            (self.view, self.lock) = (view, Some((view, value)));
        }
        is_allowed
    }
}

/// From which round on a member's disk has every vote that the member has cast. An empty disk has neither field.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct DiskHistory {
    /// The first round of the operator's start that lists the nonce of one of this disk's boots.
    pub admitted_round: Option<crate::Round>,
    /// The round after the first decision that holds one of its boots.
    pub complete_from: Option<crate::Round>,
}

impl DiskHistory {
    /// Returns the first round in which the member may vote.
    pub fn get_first_round(self) -> Option<crate::Round> {
        self.admitted_round.or(self.complete_from)
    }

    /// Returns whether the member may vote in `round`, whose predecessor's decision it holds.
    pub fn allows_vote(self, round: crate::Round) -> bool {
        self.get_first_round().is_some_and(|first_round| first_round <= round)
    }
}
