//! What a disk stores about the start of its log. Once it names a log, it never names another.

use alloc::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{LogId, SignedStart, StartList};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) enum LogIdentity {
    /// The device has received no start.
    #[default]
    Unknown,
    /// The device took part in its log under a release without `nexmoor start`.
    EarlierRelease,
    /// The start of the latest manifest that has had one.
    Started(Arc<SignedStart>),
}

/// How a received start relates to a [`LogIdentity`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Merge {
    /// It replaces the identity.
    Newer,
    /// It belongs to the same log, and adds nothing.
    Known,
    /// It starts another log, or the running manifest a second time.
    Conflict,
}

impl LogIdentity {
    pub fn get_start(&self) -> Option<&Arc<SignedStart>> {
        if let Self::Started(start) = self { Some(start) } else { None }
    }

    /// `earlier_log_id` is [`LogId::from_earlier_release`].
    pub fn find_log_id(&self, earlier_log_id: LogId) -> Option<LogId> {
        match self {
            Self::Unknown => None,
            Self::EarlierRelease => Some(earlier_log_id),
            Self::Started(start) => Some(start.list.compute_log_id()),
        }
    }

    /// Compares `list` at a device that runs the manifest with `running_version`. Of two lists for an earlier manifest, the
    /// hash selects one, so that a later epoch ends their conflict.
    pub fn compare_list(&self, list: &StartList, earlier_log_id: LogId, running_version: u32) -> Merge {
        let get_rank = |list: &StartList| (list.manifest_version, list.compute_digest());
        let held = self.get_start().map(|start| &start.list);
        let is_second_start = held.is_some_and(|held| {
            held != list && [held.manifest_version, list.manifest_version] == [running_version; 2]
        });
        if is_second_start || self.find_log_id(earlier_log_id).is_some_and(|id| id != list.compute_log_id()) {
            Merge::Conflict
        } else if list.manifest_version <= running_version && held.map(get_rank) < Some(get_rank(list)) {
            Merge::Newer
        } else {
            Merge::Known
        }
    }

    /// Returns the hash by which neighbors notice that they hold different starts.
    pub fn compute_hash(&self) -> [u8; 4] {
        self.get_start().map_or([0; 4], |start| start.list.compute_digest().to_prefix())
    }
}

#[cfg(test)]
mod tests {
    use alloc::vec::Vec;

    use super::*;
    use crate::crypto::Digest;

    const EARLIER_LOG_ID: LogId = LogId(Digest([1; 20]));

    fn create_list(manifest_version: u32, continued_log_id: Option<LogId>, nonce: u64) -> StartList {
        StartList {
            manifest_version,
            manifest_digest: Digest::default(),
            continued_log_id,
            nonces: Vec::from([nonce]),
            late_members: Default::default(),
        }
    }

    fn compare_lists(held: &StartList, received: &StartList, running_version: u32) -> Merge {
        let identity = LogIdentity::Started(Arc::new(SignedStart::without_signature(held.clone())));
        identity.compare_list(received, EARLIER_LOG_ID, running_version)
    }

    #[test]
    fn a_device_takes_only_later_starts_of_its_own_log() {
        let first = create_list(1, None, 1);
        let epoch = create_list(2, Some(first.compute_log_id()), 2);
        assert_eq!(LogIdentity::Unknown.compare_list(&first, EARLIER_LOG_ID, 2), Merge::Newer);
        assert_eq!(compare_lists(&first, &first, 1), Merge::Known);
        assert_eq!(compare_lists(&first, &epoch, 1), Merge::Known);
        assert_eq!(compare_lists(&first, &epoch, 2), Merge::Newer);
        assert_eq!(compare_lists(&epoch, &first, 2), Merge::Known);
        assert_eq!(compare_lists(&first, &create_list(1, None, 3), 1), Merge::Conflict);
        assert_eq!(compare_lists(&first, &create_list(2, None, 3), 2), Merge::Conflict);
    }

    #[test]
    fn two_starts_of_one_epoch_conflict_until_the_next_manifest() {
        let [first, second] = [1, 2].map(|nonce| create_list(2, Some(EARLIER_LOG_ID), nonce));
        assert_eq!(compare_lists(&first, &second, 2), Merge::Conflict);
        let merges = [compare_lists(&first, &second, 3), compare_lists(&second, &first, 3)];
        assert!(merges.contains(&Merge::Newer) && merges.contains(&Merge::Known));
    }

    #[test]
    fn an_upgraded_device_takes_an_epoch_and_no_new_log() {
        let compare_list = |list| LogIdentity::EarlierRelease.compare_list(&list, EARLIER_LOG_ID, 2);
        assert_eq!(compare_list(create_list(2, Some(EARLIER_LOG_ID), 1)), Merge::Newer);
        assert_eq!(compare_list(create_list(2, None, 1)), Merge::Conflict);
    }
}
