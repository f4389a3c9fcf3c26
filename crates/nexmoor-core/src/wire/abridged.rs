//! Items without the proposal that their recipients have been sent before.
//!
//! A proposal is most of a prepare request, a commit request and a decision, which all leave through the root's radio.

use alloc::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Mesh;
use crate::wire::{
    Ballot, Certificate, Item, Justification, Proposal, Request, RequestBody, Signed, Statement,
};

/// An item in which an empty proposal stands for the one with this digest prefix. Its signatures cover the real one.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Abridged {
    /// The prefix of the proposal's digest.
    pub proposal: [u8; 8],
    /// The item, which cannot be another abridged one.
    pub content: AbridgedContent,
}

/// The items that hold a proposal.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum AbridgedContent {
    Request(Arc<Signed<Request>>),
    Decision(Arc<Certificate<Ballot>>),
}

impl AbridgedContent {
    fn find_proposal(&mut self) -> Option<&mut Arc<Proposal>> {
        let ballot = match self {
            Self::Decision(decision) => decision,
            Self::Request(signed) => match &mut Arc::make_mut(signed).content.body {
                RequestBody::Commit(lock) => lock,
                RequestBody::Prepare { justification: Justification::Endorsed(endorsement), .. } => {
                    return Some(&mut Arc::make_mut(endorsement).content.proposal);
                }
                _ => return None,
            },
        };
        Some(&mut Arc::make_mut(ballot).content.proposal)
    }
}

impl Abridged {
    /// Returns `item` without its proposal, if that is `known`.
    pub(crate) fn abridge_item(mesh: &Mesh, item: &Item, known: &Arc<Proposal>) -> Option<Item> {
        let mut content = match item {
            Item::Request(signed) => AbridgedContent::Request(signed.clone()),
            Item::Decision(decision) => AbridgedContent::Decision(decision.clone()),
            _ => return None,
        };
        *content.find_proposal().filter(|proposal| *proposal == known)? = Arc::default();
        Some(Item::Abridged(Self { proposal: known.get_digest(mesh).to_prefix(), content }))
    }

    /// Returns the item with `proposal`. Nothing about it has been verified.
    pub(crate) fn restore_item(&self, proposal: &Arc<Proposal>) -> Option<Item> {
        let mut content = self.content.clone();
        *content.find_proposal()? = proposal.clone();
        Some(match content {
            AbridgedContent::Request(signed) => Item::Request(signed),
            AbridgedContent::Decision(decision) => Item::Decision(decision),
        })
    }
}
