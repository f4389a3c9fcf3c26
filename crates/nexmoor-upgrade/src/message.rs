//! The channel's frames. Each is [`MAGIC`], one [`Message`], and possibly a [trailer](crate::trailer).

use serde::{Deserialize, Serialize};

use crate::ReleaseId;
use crate::activation::VoteSummary;
use crate::signed::encode_value;
use crate::staged_set::SetSummary;

/// No link version may start a frame with the first of these bytes.
const MAGIC: &[u8; 4] = b"\xbfnr\x01";
/// The most bytes of a [`Message::Data`] frame beside its content, which is under 16 KiB.
pub(crate) const DATA_OVERHEAD_BYTES: usize = MAGIC.len() + 5;

/// Returns whether `frame` belongs to the channel, and not to a link.
pub fn is_channel_frame(frame: &[u8]) -> bool {
    frame.starts_with(MAGIC)
}

/// How many blocks of a release a device has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub id: ReleaseId,
    pub block_count: u32,
}

/// What a device can serve.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Holdings {
    pub decided: Option<Progress>,
    pub is_running_decided: bool,
    pub staged: Option<Progress>,
    /// The activation of `staged`.
    pub votes: Option<VoteSummary>,
    /// The devices that have `staged`, once this one has all its blocks.
    pub staged_set: Option<SetSummary>,
}

/// The unit of a transfer, and of its verification.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Object {
    Metadata(ReleaseId),
    Block(ReleaseId, u32),
    StagedSet,
    /// The metadata of the decided release if that is higher than `decided`, and otherwise no bytes.
    Survey {
        decided: Option<ReleaseId>,
        nonce: [u8; 8],
    },
}

impl Holdings {
    /// Returns the objects that `source` has and this device lacks, the most urgent first.
    pub fn list_missing_objects(&self, source: &Self) -> impl Iterator<Item = Object> + use<> {
        let get_id = |progress: Option<Progress>| progress.map(|progress| progress.id);
        let find_block = |own: Option<Progress>| {
            let (own, offers) = (own?, [source.decided, source.staged]);
            let is_ahead = |offer: &Progress| offer.id == own.id && offer.block_count > own.block_count;
            offers.iter().flatten().any(is_ahead).then_some(Object::Block(own.id, own.block_count))
        };
        let has_same_staged = get_id(source.staged) == get_id(self.staged);
        let has_further_devices =
            source.staged_set.zip(self.staged_set).is_some_and(|(theirs, own)| theirs.is_ahead_of(&own));
        let has_further_votes =
            has_same_staged && source.votes.is_some_and(|votes| votes.is_ahead_of(self.votes));
        let decided = get_id(source.decided).filter(|id| Some(*id) > get_id(self.decided));
        let staged = get_id(source.staged)
            .filter(|id| has_further_votes || Some(*id) > get_id(self.staged).max(get_id(self.decided)));
        let objects = [
            decided.map(Object::Metadata),
            find_block(self.decided),
            staged.map(Object::Metadata),
            find_block(self.staged),
            (has_same_staged && has_further_devices).then_some(Object::StagedSet),
        ];
        objects.into_iter().flatten()
    }

    /// Returns whether `source` runs the release that this device knows to be decided.
    pub fn is_preceded_by(&self, source: &Self) -> bool {
        source.is_running_decided
            && source.decided.zip(self.decided).is_some_and(|(theirs, own)| theirs.id == own.id)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Request {
    /// The reply repeats it.
    pub sequence: u8,
    pub object: Object,
    pub offset: u16,
    pub max_length: u16,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Message {
    Advertisement {
        holdings: Holdings,
        expects_reply: bool,
    },
    Request(Request),
    /// The part of an object from the request's offset on. It is shorter than `max_length` if it ends the object, or if the
    /// source's manifest has smaller frames.
    Data {
        sequence: u8,
        is_last: bool,
        content: Vec<u8>,
    },
}

impl Message {
    pub fn to_frame(&self) -> Vec<u8> {
        [&MAGIC[..], &encode_value(self)].concat()
    }

    /// Returns the message of `frame`, and its trailer, which may be empty.
    pub fn from_frame(frame: &[u8]) -> Option<(Self, &[u8])> {
        postcard::take_from_bytes(frame.strip_prefix(MAGIC)?).ok()
    }
}
