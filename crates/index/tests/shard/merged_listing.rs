//! Listings of several shards in one query.

use groupstore_consensus::StateMachine;
use groupstore_index::protocol::{
    Command, ListItem, ListPage, ListQuery, MergedListing, Rejection,
};
use groupstore_index::rows::{BucketState, ObjectSummary, VersionSummary};
use groupstore_index::{Listable, ShardStateMachine};
use groupstore_types::codec;

use crate::versioned_shard::{create_chunk_put, create_object};
use crate::{BUCKET_ID, Shard};

const SHARD_COUNT: u16 = 5;
const SEGMENTS: [&str; 6] = ["a", "a\0", "ab", "/", "b/", "é"];

/// Many keys are prefixes of others, and each has one to three versions.
fn create_shards() -> Vec<Shard> {
    let mut shards: Vec<_> = (0..SHARD_COUNT).map(|_| Shard::create_versioned()).collect();
    let pairs = SEGMENTS.iter().flat_map(|first| SEGMENTS.map(|last| format!("{first}{last}")));
    for (key, number) in pairs.chain(SEGMENTS.map(String::from)).zip(0..) {
        let shard = &mut shards[usize::from(create_object(&key).compute_shard(SHARD_COUNT).0)];
        for version in 0..=number % 3 {
            shard.mutate_key(&key, create_chunk_put(3 * number + version)).unwrap();
        }
    }
    shards
}

fn list_page<T: Listable>(
    shards: &[Shard],
    query: &ListQuery,
    max_items: usize,
) -> Result<ListPage<T>, Rejection> {
    let readers: Vec<_> = shards.iter().map(Shard::create_reader).collect();
    let listing = MergedListing { shard_query: T::create_query(query.clone()), max_items };
    let response = ShardStateMachine.query_groups(&readers, &codec::encode(&listing));
    codec::decode(&response.unwrap()).unwrap()
}

fn assert_pages_cover_all_items<T: Listable + PartialEq + std::fmt::Debug>() {
    let shards = create_shards();
    for (prefix, delimiter) in [("", ""), ("", "/"), ("a", "b"), ("b/", "a\0")] {
        let query =
            ListQuery { delimiter: delimiter.into(), ..ListQuery::new(BUCKET_ID, prefix, 1000) };
        let list_shard = |shard| list_page(shard, &query, 1000).unwrap().items;
        let mut expected: Vec<ListItem<T>> = shards.chunks(1).flat_map(list_shard).collect();
        expected.sort_by(|left, right| left.name.cmp(&right.name));
        expected.dedup();
        assert!(expected.len() > 5, "query={query:?} has only items={expected:?}");
        for (shard_page_size, max_items) in [(1, 1), (1, 10), (2, 3), (4, 10), (1000, 7)] {
            let mut query = ListQuery { max_items: shard_page_size, ..query.clone() };
            let mut items = Vec::new();
            loop {
                let page = list_page::<T>(&shards, &query, max_items).unwrap();
                assert!((1..=max_items).contains(&page.items.len()), "query={query:?}");
                items.extend(page.items);
                if !page.is_truncated {
                    break;
                }
                query.start = items.last().unwrap().get_successor();
            }
            assert_eq!(items, expected, "query={query:?}, max_items={max_items}");
        }
    }
}

#[test]
fn pages_hold_every_object_of_every_shard_once_and_in_order() {
    assert_pages_cover_all_items::<ObjectSummary>();
}

#[test]
fn pages_hold_every_version_of_every_shard_once_and_in_order() {
    assert_pages_cover_all_items::<VersionSummary>();
}

#[test]
fn deletion_of_the_bucket_in_any_shard_rejects_the_listing() {
    for shard_index in 0..usize::from(SHARD_COUNT) {
        let mut shards = create_shards();
        let command = Command::AdvanceBucket { bucket_id: BUCKET_ID, state: BucketState::Deleted };
        shards[shard_index].run_command(command).unwrap();
        let page = list_page::<ObjectSummary>(&shards, &ListQuery::new(BUCKET_ID, "", 1), 1);
        assert_eq!(page, Err(Rejection::BucketDeleted));
    }
}
