//! How the feed names an object that was written before its bucket was versioned.

use groupstore_index::feed::{self, Action, ConsumerId, EntryContent, FeedPage, ReadFeed};
use groupstore_index::protocol::{Command, Mutation, Query};
use groupstore_types::{VersionId, Versioning};

use crate::versioned_shard::create_chunk_put;
use crate::{BUCKET_ID, Shard};

/// Returns the version IDs in the feed entries of a change of tags and of a deletion.
fn list_reported_ids(versioning: Versioning, is_format_4: bool) -> Vec<Option<VersionId>> {
    let mut shard = Shard::default();
    shard.mutate_key("photo", create_chunk_put(1)).unwrap();
    shard.configure_bucket(1, versioning);
    if is_format_4 {
        shard.switch_to_format_4();
    }
    let action = Action::SetConsumers { revision: 1, consumer_ids: vec![ConsumerId(1)] };
    shard.run_command(Command::Feed(feed::Command { bucket_id: BUCKET_ID, action })).unwrap();
    let read_feed = |shard: &Shard, position| -> FeedPage {
        let query = ReadFeed { bucket_id: BUCKET_ID, position, max_entry_count: 10 };
        shard.run_query(Query::Feed(feed::Query::ReadFeed(query)))
    };
    let start = read_feed(&shard, None).next_position;
    shard.mutate_key("photo", Mutation::SetTags(Vec::new())).unwrap();
    shard.mutate_key("photo", Mutation::DeleteVersion(VersionId::Null)).unwrap();
    let entries = read_feed(&shard, Some(start)).entries.into_iter();
    let version_ids = entries.filter_map(|entry| match entry.content {
        EntryContent::Change(change) => Some(change.version_id),
        _ => None,
    });
    version_ids.collect()
}

#[test]
fn feed_names_the_null_version_once_the_bucket_has_been_versioned() {
    assert_eq!(list_reported_ids(Versioning::Unversioned, true), [None; 2]);
    for versioning in [Versioning::Enabled, Versioning::Suspended] {
        assert_eq!(list_reported_ids(versioning, true), [Some(VersionId::Null); 2]);
    }
}

#[test]
fn log_of_format_3_replays_to_its_original_entries() {
    assert_eq!(list_reported_ids(Versioning::Enabled, false), [None; 2]);
}
