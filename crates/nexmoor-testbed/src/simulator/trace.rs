//! What each device sends, receives and waits for, from which a [`RoundAccount`](super::RoundAccount) is computed.
//!
//! A kind's name is derived from the variant of its message, so a new variant needs no change here.

use std::collections::BTreeMap;

use nexmoor_core::crypto::{Digest, decode_value, encode_value};
use nexmoor_core::metering::run_unmetered;
use nexmoor_core::wire::{Fragment, Item, Message, RequestBody, Summary};
use nexmoor_core::{Event, Mesh, NodeId, Round};

use super::messages::{describe_item, describe_kind};

/// Identifies an item at its source and at its targets.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct ItemId(u64);

impl ItemId {
    fn compute(item: &Item) -> Self {
        Self(run_unmetered(|| Digest::compute("traced item", item)).to_short())
    }
}

/// A message that an agent has handed to one link.
pub(super) struct Transmission {
    pub kind: String,
    pub byte_count: usize,
    neighbor: NodeId,
    /// Set for a routed item.
    item: Option<ItemId>,
    /// Set if the device is the source of a routed item.
    pub own_item: Option<ItemId>,
    /// Set until [`resolve_fragments`] has found the kind.
    fragment: Option<Box<Fragment>>,
}

impl Transmission {
    pub fn new(mesh: &Mesh, neighbor: NodeId, message: &Message) -> Self {
        let envelope = if let Message::Routed(envelope) = message { Some(envelope) } else { None };
        let item = envelope.map(|envelope| ItemId::compute(&envelope.item));
        let fragment = match envelope.map(|envelope| &envelope.item) {
            Some(Item::Fragment(fragment)) => Some(Box::new(fragment.clone())),
            _ => None,
        };
        Self {
            kind: describe_kind(message),
            byte_count: message.encode(mesh).len(),
            neighbor,
            item,
            own_item: item.filter(|_| envelope.is_some_and(|envelope| envelope.trail.is_empty())),
            fragment,
        }
    }
}

/// A whole item that has reached one of its targets over the radio.
pub(super) struct Arrival {
    pub kind: String,
    pub item: ItemId,
    pub source: NodeId,
    pub hop_count: usize,
    pub byte_count: usize,
    fields: String,
}

/// Returns the fields of `item` that decide when rounds run.
fn describe_fields(item: &Item) -> String {
    match item {
        Item::Record { record, .. } => format!("node {} {:?}", record.content.node.0, record.content.trigger),
        Item::Batch(batch, _) => format!("round {} {:?}", batch.content.round.0, batch.content.header),
        Item::Summary(summary, _) => {
            let Summary { round, region, batch, record_count, membership, .. } = &summary.content;
            let absent_count = membership.absent.get_count();
            format!("round {} {region:?} records {record_count} absent {absent_count} {batch:?}", round.0)
        }
        Item::Request(signed) => match &signed.content.body {
            RequestBody::Notice(notice) => format!("{notice:?}"),
            body => body.get_round().map_or_else(String::new, |round| format!("round {}", round.0)),
        },
        _ => String::new(),
    }
}

pub(super) enum TraceEvent {
    Transmission(Transmission),
    Arrival(Arrival),
    /// The expiry of a timer, or a submission.
    LocalCause(String),
    Proposal(Round),
}

impl TraceEvent {
    /// Returns the trace's form of an agent's `event`, if it has one.
    pub fn from_event(event: &Event) -> Option<Self> {
        Some(match event {
            Event::ItemArrived { source, hop_count, is_repetition, item } => Self::Arrival(Arrival {
                kind: describe_item(item, *is_repetition),
                item: ItemId::compute(item),
                source: *source,
                hop_count: *hop_count,
                byte_count: encode_value(item).len(),
                fields: describe_fields(item),
            }),
            Event::TimerExpired(timer) => Self::LocalCause(format!("timer {timer:?}")),
            Event::Submission { receipt: nexmoor_core::agent::Receipt::Stored, .. } => {
                Self::LocalCause("submission stored".into())
            }
            Event::RoundProposed { round, .. } => Self::Proposal(*round),
            _ => return None,
        })
    }
}

/// The events of one device with their times, in causal order.
pub(super) type DeviceTrace = Vec<(f64, TraceEvent)>;

/// Returns the rows of `traces` in the format of `nexmoor simulate --trace-file`, which `docs/guides/testbed.md` describes.
pub(super) fn format_traces(cycle: usize, traces: &[DeviceTrace]) -> String {
    let format_event = |event: &TraceEvent| match event {
        TraceEvent::Transmission(Transmission { kind, byte_count, neighbor, item, own_item, .. }) => {
            let (action, id) = (own_item.map_or("relay", |_| "send"), item.map_or(0, |id| id.0));
            format!("{action}\t{kind}\t{}\t{byte_count}\t{id:x}\t\t", neighbor.0)
        }
        TraceEvent::Arrival(Arrival { kind, item, source, hop_count, byte_count, fields }) => {
            format!("arrive\t{kind}\t{}\t{byte_count}\t{:x}\t{hop_count}\t{fields}", source.0, item.0)
        }
        TraceEvent::LocalCause(cause) => format!("local\t{cause}\t\t\t\t\t"),
        TraceEvent::Proposal(round) => format!("local\tproposal {}\t\t\t\t\t", round.0),
    };
    let events =
        traces.iter().enumerate().flat_map(|(index, trace)| trace.iter().map(move |event| (index, event)));
    events
        .map(|(index, (time_s, event))| format!("{cycle}\t{time_s:.3}\t{index}\t{}\n", format_event(event)))
        .collect()
}

/// Gives each relayed fragment the kind of its item, if the traces hold all of that item's fragments.
pub(super) fn resolve_fragments(traces: &mut [DeviceTrace]) {
    let mut slices = BTreeMap::<_, BTreeMap<_, _>>::new();
    let mut kinds = Vec::new();
    for (_, event) in traces.iter_mut().flatten() {
        if let TraceEvent::Transmission(Transmission { kind, fragment, .. }) = event
            && let Some(fragment) = fragment.take()
        {
            slices.entry(fragment.id).or_default().insert(fragment.index, fragment.bytes);
            kinds.push((fragment.id, kind));
        }
    }
    let describe_slices = |(id, slices): (_, BTreeMap<_, Vec<u8>>)| {
        let item: Item = decode_value(&Vec::from_iter(slices.into_values().flatten()))?;
        Some((id, describe_item(&item, false)))
    };
    let names = BTreeMap::from_iter(slices.into_iter().filter_map(describe_slices));
    for (id, kind) in kinds {
        if let Some(name) = names.get(&id) {
            *kind = kind.replace("Fragment", name);
        }
    }
}
