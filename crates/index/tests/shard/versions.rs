use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};

use groupstore_consensus::store::{MemoryStore, RowVisitor, StoreReader};
use groupstore_consensus::{LogTime, RaftGroupId, Reader, StateMachine, Transaction};
use groupstore_index::ShardStateMachine;
use groupstore_index::expiry::{ExpiryRule, ExpiryTarget};
use groupstore_index::maintenance;
use groupstore_index::protocol::{Command, ListQuery, Mutation, Query, Receipt, Rejection};
use groupstore_types::object::ObjectFilter;
use groupstore_types::{BlobId, Chunk, ChunkOwner, VersionId, Versioning, codec};

use crate::versioned_shard::{create_chunk_put, create_command, create_object, get_version_id};
use crate::{BUCKET_ID, Shard};

const DAY_MS: u64 = 24 * 3_600_000;

impl Shard {
    /// Each version is written at the time that equals its size.
    fn put_versions(&mut self, sizes: impl IntoIterator<Item = u64>) -> Vec<VersionId> {
        let put_version = |size| {
            self.unix_time_ms = size;
            get_version_id(self.mutate_key("photo", create_chunk_put(size)))
        };
        sizes.into_iter().map(put_version).collect()
    }

    fn list_restorable(&self, at_unix_ms: u64) -> Vec<VersionId> {
        self.scan_restorable(at_unix_ms).iter().map(|version| version.version_id).collect()
    }
}

fn create_noncurrent_rule(retained_count: u32, cutoff_unix_ms: u64) -> ExpiryRule {
    let target = ExpiryTarget::Noncurrent { retained_count };
    ExpiryRule { target, filter: ObjectFilter::default(), cutoff_unix_ms }
}

#[test]
fn delayed_configuration_changes_nothing() {
    let mut shard = Shard::default();
    shard.configure_bucket(2, Versioning::Enabled);
    shard.configure_bucket(1, Versioning::Suspended);
    shard.configure_bucket(3, Versioning::Unversioned);
    assert_ne!(shard.put_versions([1]), [VersionId::Null]);
}

#[test]
fn retry_returns_its_version_id_after_that_version_is_noncurrent_or_removed() {
    let mut shard = Shard::create_versioned();
    let put = create_command(1, "photo", create_chunk_put(1));
    let version_id = get_version_id(shard.run_command(put.clone()));
    shard.put_versions([2]);
    assert_eq!(get_version_id(shard.run_command(put.clone())), version_id);
    shard.mutate_key("photo", Mutation::DeleteVersion(version_id)).unwrap();
    assert_eq!(get_version_id(shard.run_command(put)), version_id);
    assert_eq!(shard.list_sizes(), [Some(2)]);
}

#[test]
fn duplicate_that_outlived_its_record_adds_no_second_reference() {
    let mut shard = Shard::create_versioned();
    let put = create_command(1, "photo", create_chunk_put(1));
    shard.run_command(put.clone()).unwrap();
    shard.put_versions([2]);
    shard.elapsed_ms += 2 * DAY_MS;
    assert_eq!(shard.run_command(put), Err(Rejection::BlobClosed));
    assert_eq!(shard.mutate_key("photo", create_chunk_put(2)), Err(Rejection::BlobClosed));
    assert_eq!(shard.list_sizes(), [Some(2), Some(1)]);
}

#[test]
fn unversioned_bucket_has_nothing_to_restore() {
    let mut shard = Shard::default();
    shard.mutate_key("photo", create_chunk_put(1)).unwrap();
    let outcome = shard.mutate_key("photo", Mutation::RestoreVersion(VersionId::Null));
    assert_eq!(outcome, Err(Rejection::NoSuchVersion));
}

#[test]
fn tags_of_a_noncurrent_version_change_only_that_version() {
    let mut shard = Shard::create_versioned();
    let version_id = shard.put_versions([1, 2])[0];
    let tags = vec![("album".to_string(), "summer".to_string())];
    let set_tags = |version_id| Mutation::SetVersionTags { version_id, tags: tags.clone() };
    assert_eq!(get_version_id(shard.mutate_key("photo", set_tags(version_id))), version_id);
    let get_tags = |id| shard.get_version("photo", id).unwrap().into_object().unwrap();
    assert_eq!(get_tags(Some(version_id)).value.attributes.tags, tags);
    assert_eq!(get_tags(None).value.attributes.tags, []);
    let marker_id = get_version_id(shard.mutate_key("photo", Mutation::Delete));
    assert_eq!(shard.mutate_key("photo", set_tags(marker_id)), Err(Rejection::DeleteMarker));
    assert_eq!(shard.mutate_key("photo", set_tags(VersionId::Null)), Err(Rejection::NoSuchVersion));
}

#[test]
fn chunk_scan_misses_no_version_that_becomes_noncurrent_or_current_between_pages() {
    const KEY_COUNT: u64 = 600;
    let mut shard = Shard::create_versioned();
    for number in 1..=KEY_COUNT {
        shard.mutate_key(&number.to_string(), create_chunk_put(number)).unwrap();
    }
    let mut marker_ids = Vec::new();
    let offsets = shard.scan_fragments(|shard| {
        let previous_ids = std::mem::take(&mut marker_ids);
        for (index, key) in (1..=KEY_COUNT).map(|number| number.to_string()).enumerate() {
            match previous_ids.get(index) {
                Some(id) => drop(shard.mutate_key(&key, Mutation::DeleteVersion(*id)).unwrap()),
                None => marker_ids.push(get_version_id(shard.mutate_key(&key, Mutation::Delete))),
            }
        }
    });
    assert_eq!(offsets, (1..=KEY_COUNT).collect());
}

#[test]
fn chunk_of_a_noncurrent_version_is_found_by_its_owner_and_can_be_relocated() {
    let mut shard = Shard::create_versioned();
    let version_id = shard.put_versions([1, 2])[0];
    let blob_id = BlobId(1u128.to_be_bytes());
    let owner = ChunkOwner { object: create_object("photo"), blob_id, chunk_index: 0 };
    let query = maintenance::Query::FindChunks(vec![owner.clone()]);
    let expected = shard.query_maintenance::<Vec<Option<Chunk>>>(query).remove(0).unwrap();
    let mut relocated = expected.clone();
    relocated.locations[0].offset = 7;
    let relocation = maintenance::Relocation { owner, expected, relocated };
    shard
        .run_commands(vec![Command::Maintenance(maintenance::Command::Relocate(vec![relocation]))]);
    assert_eq!(shard.scan_fragments(|_| {}), [2, 7].into());
    shard.mutate_key("photo", Mutation::DeleteVersion(version_id)).unwrap();
    assert_eq!(shard.list_released(), [1, 7]);
}

#[test]
fn noncurrent_expiry_spans_pages_and_keeps_the_retained_versions() {
    let mut shard = Shard::create_versioned();
    shard.put_versions(1..=1000);
    shard.run_commands(shard.plan_expiry(&create_noncurrent_rule(2, u64::MAX)));
    assert_eq!(shard.list_sizes(), [1000, 999, 998].map(Some));
}

#[test]
fn noncurrent_expiry_skips_versions_that_are_no_longer_expired_at_apply() {
    // Removing version 3 makes version 2 current, or one of the retained ones.
    for (sizes, retained_count) in [(1..=3, 0), (1..=4, 1)] {
        let mut shard = Shard::create_versioned();
        let latest_id = *shard.put_versions(sizes).last().unwrap();
        let commands = shard.plan_expiry(&create_noncurrent_rule(retained_count, u64::MAX));
        shard.mutate_key("photo", Mutation::DeleteVersion(latest_id)).unwrap();
        shard.run_commands(commands);
        assert!(shard.list_sizes().contains(&Some(2)), "retained_count={retained_count}");
    }
}

#[test]
fn expiry_applies_its_filter_in_the_scan_and_at_apply() {
    let mut shard = Shard::default();
    let tags = vec![("state".to_string(), "temporary".to_string())];
    for size in 1..=6 {
        shard.mutate_key(&size.to_string(), create_chunk_put(size)).unwrap();
        if size != 4 {
            shard.mutate_key(&size.to_string(), Mutation::SetTags(tags.clone())).unwrap();
        }
    }
    let filter = ObjectFilter { tags, size_greater_than: Some(1), size_less_than: Some(6) };
    let rule = ExpiryRule { target: ExpiryTarget::Current, filter, cutoff_unix_ms: 1 };
    let commands = shard.plan_expiry(&rule);
    shard.mutate_key("3", Mutation::SetTags(Vec::new())).unwrap();
    shard.run_commands(commands);
    assert_eq!(shard.list_sizes(), [1, 3, 4, 6].map(Some));
}

#[test]
fn restorable_version_is_the_one_that_was_current_and_is_restored_once() {
    let mut shard = Shard::create_versioned();
    let version_ids = shard.put_versions([10, 20]);
    shard.unix_time_ms = 30;
    shard.mutate_key("photo", Mutation::Delete).unwrap();
    for (at_unix_ms, indexes) in [(9, 0..0), (10, 0..1), (19, 0..1), (29, 1..2), (30, 0..0)] {
        assert_eq!(shard.list_restorable(at_unix_ms), version_ids[indexes]);
    }
    shard.unix_time_ms = 40;
    let outcome = shard.mutate_key("photo", Mutation::RestoreVersion(version_ids[0]));
    assert!(matches!(outcome, Ok(Receipt::Version(_))), "outcome={outcome:?}");
    assert_eq!(shard.list_restorable(19), []);
    assert_eq!(shard.list_sizes(), [Some(10), None, Some(20), Some(10)]);
}

/// Counts the rows that are looked up or scanned.
struct CountingReader<'a> {
    store: &'a MemoryStore,
    row_count: AtomicUsize,
}

impl StoreReader for CountingReader<'_> {
    fn get(&self, key: &[u8]) -> io::Result<Option<Vec<u8>>> {
        self.row_count.fetch_add(1, Ordering::Relaxed);
        self.store.get(key)
    }

    fn scan(&self, start: &[u8], end: &[u8], visit: &mut RowVisitor) -> io::Result<()> {
        self.store.scan(start, end, &mut |key, value| {
            // A request filter is loaded once, and not for each command.
            self.row_count.fetch_add(usize::from(key[4] != b'r'), Ordering::Relaxed);
            visit(key, value)
        })
    }
}

#[test]
fn rows_read_by_writes_reads_and_listings_do_not_depend_on_the_version_count() {
    let count_rows = |version_count| {
        let mut shard = Shard::create_versioned();
        let oldest_id = shard.put_versions(1..=version_count)[0];
        let store = CountingReader { store: &shard.store, row_count: 0.into() };
        let create_reader = || Reader::new(&store, RaftGroupId(1), 0);
        for query in [
            Query::GetVersion { object: create_object("photo"), version_id: None },
            Query::GetVersion { object: create_object("photo"), version_id: Some(oldest_id) },
            Query::ListObjects(ListQuery::new(BUCKET_ID, "", 1000)),
            Query::ListVersions(ListQuery::new(BUCKET_ID, "", 5)),
        ] {
            ShardStateMachine.query(&create_reader(), &codec::encode(&query)).unwrap();
        }
        for mutation in [create_chunk_put(0), Mutation::Delete, Mutation::DeleteVersion(oldest_id)]
        {
            let time = LogTime { elapsed_ms: 0, previous_elapsed_ms: 0, unix_time_ms: 0 };
            let command = codec::encode(&create_command(1, "photo", mutation));
            let mut transaction = Transaction::new(create_reader());
            ShardStateMachine.apply(&mut transaction, time, &[&command]).unwrap();
        }
        store.row_count.into_inner()
    };
    assert_eq!(count_rows(1000), count_rows(10));
}
