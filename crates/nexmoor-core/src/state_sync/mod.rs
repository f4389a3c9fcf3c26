//! Brings a device up to date in the same way after a loss, a restart or a partition.
//!
//! Invariant: whatever is fetched is named by a hash or carries a certificate, so any holder may serve it.

mod backups;
mod decisions;
mod dependencies;
pub(crate) mod outcomes;
mod server;
mod tables;

use alloc::vec::Vec;

use crate::NodeId;
use crate::crypto::Digest;
use crate::rpc::{OutboundRequest, RetryPolicy, Topic};
use crate::runtime::Runtime;
use crate::transport::Audience;
use crate::wire::{Dependency, Item};

pub(crate) use self::backups::Backups;
pub(crate) use self::decisions::DecisionSync;
pub(crate) use self::dependencies::{DependencyState, DependencySync};
pub(crate) use self::server::{FetchServer, Holdings};
pub(crate) use self::tables::TableSync;

/// A fetch that is repeated until its caller stops publishing it. It turns to the next holder after a refusal or silence.
pub(crate) struct Fetch {
    /// The hash by which a holder refuses it.
    pub id: Digest,
    pub dependencies: Vec<Dependency>,
    /// They may repeat, and include this device.
    pub holders: Vec<NodeId>,
    /// What a holder may need before it can reply.
    pub data: Vec<Item>,
}

impl Fetch {
    /// Keeps the fetch published in this pass. Returns whether every reachable holder has been tried.
    pub fn publish_fetch(self, runtime: &mut Runtime) -> bool {
        let topic = Topic::Fetch(self.id);
        self.publish_topic(runtime, topic)
    }

    fn publish_topic(self, runtime: &mut Runtime, topic: Topic) -> bool {
        let Runtime { environment, rpc, .. } = &mut *runtime;
        rpc.publish_topic(topic, self.id, || {
            let mut holders = Vec::new();
            for holder in self.holders {
                holders.extend((holder != environment.node && !holders.contains(&holder)).then_some(holder));
            }
            let is_long = self.dependencies.iter().any(|dependency| {
                matches!(
                    dependency,
                    Dependency::Table(_) | Dependency::TableDelta(..) | Dependency::Details(..)
                )
            });
            let response_time = match topic {
                // A repetition would draw a second copy onto a long route.
                Topic::SpareFetch(_, false) => environment.timing.get_round_timeout() / 2,
                _ => environment.timing.get_local_timeout() * is_long.into(),
            };
            OutboundRequest {
                data: self.data,
                policy: RetryPolicy { response_time, ..RetryPolicy::DEFAULT },
                ..OutboundRequest::new(Audience::Any, holders, Item::Fetch(self.dependencies))
            }
        });
        runtime.has_tried_all(topic)
    }
}
