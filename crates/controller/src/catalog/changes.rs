//! The names of the buckets and access keys that the latest commands changed.
//!
//! Invariant: nothing is recorded before [`Command::TrackChanges`], so the log of an earlier release
//! replays to the same rows.

use std::collections::BTreeMap;
use std::io;

use groupstore_consensus::store::ScanStep;
use groupstore_consensus::{Reader, Transaction};
use groupstore_types::codec;
use serde::{Deserialize, Serialize};

use super::{AccessKey, Bucket, BucketCreation, Command, Counters, buckets, keys};

const CHANGE_TAG: u8 = b'g';
const TRACKING_START_KEY: &[u8] = b"h";
/// The change that produced `version` has the slot `version % SLOT_COUNT`.
const SLOT_COUNT: u64 = 1024;

/// A row that gateways cache.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RowName {
    Bucket(String),
    AccessKey(String),
}

impl RowName {
    /// Returns the row in its current encoding.
    pub(super) fn read_value(&self, transaction: &Transaction) -> io::Result<Vec<u8>> {
        Ok(match self {
            Self::Bucket(name) => {
                codec::encode(&transaction.get::<Bucket>(&buckets::encode_row_key(name))?)
            }
            Self::AccessKey(name) => {
                codec::encode(&transaction.get::<AccessKey>(&keys::encode_row_key(name))?)
            }
        })
    }
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct RecentChanges {
    /// The catalog's version.
    pub version: u64,
    /// The changes after this version are complete. `None` before [`Command::TrackChanges`].
    pub base_version: Option<u64>,
    /// The version of each row's latest change.
    pub row_versions: BTreeMap<RowName, u64>,
}

impl RecentChanges {
    /// Whether the value of `row` at `read_version` is certainly as new as at `self.version`.
    pub fn is_row_current(&self, row: &RowName, read_version: u64) -> bool {
        read_version >= self.version
            || self.base_version.is_some_and(|base_version| base_version <= read_version)
                && self.row_versions.get(row).is_none_or(|version| *version <= read_version)
    }
}

/// The row that `command` may change.
pub(super) fn find_changed_row(command: &Command) -> Option<RowName> {
    match command {
        Command::CreateBucket { name }
        | Command::CreateBucketWithoutBlock { name }
        | Command::CreateBucketOnce(BucketCreation { name, .. })
        | Command::ChangeBucket { name, .. }
        | Command::ChangeBucketOnce { name, .. } => Some(RowName::Bucket(name.clone())),
        Command::CreateKey(key) => Some(RowName::AccessKey(key.credential.access_key.clone())),
        Command::ExpireKey { access_key, .. } | Command::ExpireKeyAfter { access_key, .. } => {
            Some(RowName::AccessKey(access_key.clone()))
        }
        Command::AddDataKey { .. }
        | Command::ReplaceFeeds { .. }
        | Command::ReplaceFeedsOnce { .. }
        | Command::RecordRequest { .. }
        | Command::TrackChanges => None,
    }
}

pub(super) fn is_tracking(transaction: &Transaction) -> io::Result<bool> {
    Ok(transaction.get::<u64>(TRACKING_START_KEY)?.is_some())
}

/// Moves to a version that no history before the latest recovery has used, and forgets the changes
/// before it. Every recovery raises `last_deletion_attempt` above its values in those histories.
pub(super) fn restart_tracking(transaction: &mut Transaction, counters: &mut Counters) {
    counters.version = (counters.version + 1).max(u64::from(counters.last_deletion_attempt) << 32);
    transaction.put(TRACKING_START_KEY.to_vec(), &counters.version);
}

pub(super) fn record_change(transaction: &mut Transaction, version: u64, row: RowName) {
    let key = codec::encode_after(vec![CHANGE_TAG], &(version % SLOT_COUNT));
    transaction.put(key, &(version, row));
}

pub(super) fn list_changes(
    reader: &Reader,
    version: u64,
    after_version: u64,
) -> io::Result<RecentChanges> {
    let base_version = (reader.get::<u64>(TRACKING_START_KEY)?)
        .map(|start| start.max(after_version).max(version.saturating_sub(SLOT_COUNT)));
    let mut row_versions = BTreeMap::new();
    if let Some(base_version) = base_version.filter(|base_version| *base_version < version) {
        reader.scan(&[CHANGE_TAG], &[CHANGE_TAG + 1], &mut |_, value| {
            let (row_version, row): (u64, RowName) = codec::decode(value)?;
            if row_version > *row_versions.get(&row).unwrap_or(&base_version) {
                row_versions.insert(row, row_version);
            }
            Ok(ScanStep::Next)
        })?;
    }
    Ok(RecentChanges { version, base_version, row_versions })
}

#[cfg(test)]
mod tests {
    use groupstore_consensus::LogTime;
    use groupstore_consensus::store::MemoryStore;

    use super::*;
    use crate::catalog::{COUNTERS_KEY, apply_command, raise_counters};

    /// Returns the new version.
    fn run_command(transaction: &mut Transaction, command: Command) -> u64 {
        let time = LogTime { elapsed_ms: 0, previous_elapsed_ms: 0, unix_time_ms: 0 };
        apply_command(transaction, time, command).unwrap();
        get_version(transaction)
    }

    fn get_version(transaction: &Transaction) -> u64 {
        transaction.get::<Counters>(COUNTERS_KEY).unwrap().unwrap().version
    }

    #[test]
    fn recovery_reuses_no_version_of_the_lost_history() {
        let store = MemoryStore::default();
        for is_tracked_before in [false, true] {
            let reader = Reader::new(&store, crate::CONTROLLER_RAFT_GROUP_ID, 0);
            let transaction = &mut Transaction::new(reader);
            assert_eq!(run_command(transaction, Command::CreateBucket { name: "a".into() }), 1);
            if is_tracked_before {
                run_command(transaction, Command::TrackChanges);
            }
            raise_counters(transaction, |id| id + 7).unwrap();
            match is_tracked_before {
                true => assert_eq!(get_version(transaction), 7 << 32),
                // The entry may come from the log of an earlier release.
                false => assert_eq!(get_version(transaction), 1),
            }
            assert!(run_command(transaction, Command::TrackChanges) > 7 << 32);
        }
    }

    #[test]
    fn command_that_leaves_its_row_unchanged_records_nothing() {
        let store = MemoryStore::default();
        let reader = Reader::new(&store, crate::CONTROLLER_RAFT_GROUP_ID, 0);
        let transaction = &mut Transaction::new(reader);
        run_command(transaction, Command::TrackChanges);
        for expected in [Some(RowName::Bucket("a".into())), None] {
            let version = run_command(transaction, Command::CreateBucket { name: "a".into() });
            let key = codec::encode_after(vec![CHANGE_TAG], &version);
            assert_eq!(transaction.get(&key).unwrap(), expected.map(|row| (version, row)));
        }
    }

    #[test]
    fn row_is_current_only_if_every_later_change_is_known() {
        let [changed, unchanged] = ["a", "b"].map(|name| RowName::Bucket(name.into()));
        let row_versions = [(changed.clone(), 7)].into();
        let mut changes = RecentChanges { version: 9, base_version: Some(5), row_versions };
        let find_oldest_current = |changes: &RecentChanges, row| {
            (0..20).find(|read_version| changes.is_row_current(row, *read_version))
        };
        assert_eq!(find_oldest_current(&changes, &changed), Some(7));
        assert_eq!(find_oldest_current(&changes, &unchanged), Some(5));
        changes.base_version = None;
        assert_eq!(find_oldest_current(&changes, &unchanged), Some(9));
    }
}
